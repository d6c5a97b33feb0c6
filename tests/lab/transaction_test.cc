// Counters that use the C++ client's transactions and reports on real processes, while a site fails.
#include <gtest/gtest.h>

#include <atomic>
#include <set>
#include <thread>

#include "common/keys.h"
#include "lab/cluster/faults.h"

namespace twinstore {
namespace {

constexpr Duration kTimeout = 180s;
constexpr CallOptions kOptions{.timeout = 60s};
constexpr int kThreadCount = 6;
constexpr int64_t kFee = 45;

v1::Value make_integer(int64_t integer) {
  v1::Value value;
  value.set_integer(integer);
  return value;
}

// Each customer may have a hold or a renewal, but not both. The two are under different tags, and each
// transaction inserts its own key, so only the range conditions keep them apart.
Result<> insert_unless_excluded(BlockingTransaction& transaction, int customer, int thread) {
  const std::array prefixes{fmt::format("north/{{c{}}}/hold/", customer),
                            fmt::format("south/{{c{}}}/renewal/", customer)};
  return transaction.scan(prefixes.at(1 - (thread % 2))).map([&](const std::vector<v1::Record>& excluding) {
    if (!excluding.empty()) return;
    transaction.put(prefixes.at(thread % 2) + std::to_string(thread), make_integer(kFee));
    transaction.add("state/ledger/" + std::to_string(thread % 2), kFee);
  });
}

Result<> reconcile_ledgers(BlockingClient& client) {
  const std::vector<std::string> prefixes = {"north/", "south/", "state/ledger/"};
  const auto compare_sums = [&](const Snapshot& snapshot) -> Result<> {
    std::vector<int64_t> sums;
    for (const std::string& prefix : prefixes) {
      v1::ScanRequest request;
      request.set_prefix(prefix);
      request.set_page_token(snapshot.token);
      const Result<v1::Totals> totals = client.aggregate(request, kOptions);
      if (!totals) return tl::unexpected(totals.error());
      sums.push_back(std::stoll(totals->sum()));
    }
    EXPECT_EQ(sums[0] + sums[1], sums[2]);
    return {};
  };
  return client.read_snapshot(prefixes, compare_sums, kOptions);
}

TEST(LabTransactionTest, CommitsAndRefusalsHaveRequestIds) {
  const auto cluster =
      LabCluster::start_temporary({.nodes_per_site = 2, .disks_per_node = 1, .disk_groups = 2}).value();
  std::string request_id;
  CallOptions options = kOptions;
  options.request_id = &request_id;
  const auto function = std::bind(insert_unless_excluded, std::placeholders::_1, 0, 0);
  ASSERT_TRUE(cluster->get_client().run_transaction(function, {}, options));
  const std::string commit_request_id = request_id;
  EXPECT_FALSE(commit_request_id.empty());

  v1::GetRequest request;
  request.add_keys("unknown-keyspace/a");
  EXPECT_FALSE(cluster->get_client().get(request, options));
  EXPECT_NE(request_id, commit_request_id);
}

TEST(LabTransactionTest, NoCustomerGetsAHoldAndARenewalAndLedgersReconcileThroughASiteLoss) {
  const auto cluster = LabCluster::start_temporary(
                           {.nodes_per_site = 2, .disks_per_node = 1, .disk_groups = 2, .link_rtt_ms = 4})
                           .value();
  BlockingClient& client = cluster->get_client();
  // The threads all work on the newest customer.
  std::atomic<int> customer_count = 0;
  std::vector<std::jthread> threads;
  threads.reserve(kThreadCount);
  for (int thread = 0; thread < kThreadCount; ++thread) {
    threads.emplace_back([&, thread](const std::stop_token& stop) {
      for (int customer = 0; !stop.stop_requested(); customer = customer_count) {
        const auto function = std::bind(insert_unless_excluded, std::placeholders::_1, customer, thread);
        if (client.run_transaction(function, {}, kOptions))
          customer_count.compare_exchange_strong(customer, customer + 1);
      }
    });
  }
  const auto wait_for_customers = [&] {
    const int target_count = customer_count + 50;
    return wait_until([&] { return reconcile_ledgers(client) && customer_count >= target_count; }, kTimeout);
  };
  ASSERT_TRUE(wait_for_customers());
  ASSERT_TRUE(inject_fault(*cluster, "kill", "site:north"));
  ASSERT_TRUE(wait_for_customers());
  threads.clear();

  std::map<std::string, std::set<std::string>> keyspaces_by_customer;
  const auto add_page = [&](const v1::ScanResponse& page) -> Result<> {
    for (const v1::Record& record : page.records()) {
      if (const auto tag = find_key_tag(record.key()))
        keyspaces_by_customer[std::string(*tag)].emplace(get_keyspace_name(record.key()));
    }
    return {};
  };
  ASSERT_TRUE(wait_until([&] { return client.scan({}, add_page, kOptions).has_value(); }, kTimeout));
  EXPECT_GE(keyspaces_by_customer.size(), 100);
  for (const auto& [customer, keyspaces] : keyspaces_by_customer) EXPECT_EQ(keyspaces.size(), 1) << customer;
}

}  // namespace
}  // namespace twinstore
