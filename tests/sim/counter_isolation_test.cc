// Counter requests that wait for a failover, a lock or a slow machine must not get other requests refused.
#include <gtest/gtest.h>

#include "sim/counter_load.h"
#include "sim/requests.h"

namespace twinstore::sim {
namespace {

struct SiteLoss {
  const char* name;
  // For each message and request.
  Duration cpu_cost;
  Duration local_latency = 1200us;
  // Of South's nodes, which the hypervisor pauses for a quarter of the time, and for up to 250 ms at once.
  PeerId stolen_node_count = 0;
  // The lookups then rank below transactions.
  bool has_reader_token = false;
};

class SiteLossTest : public testing::TestWithParam<SiteLoss> {
 protected:
  static constexpr uint32_t kNodesPerSite = 6;

  void steal_cpu(PeerId node) {
    const Duration pause = world.get_random().draw_logarithmic_duration(2ms, 250ms);
    cluster.get_machine(node).pause();
    world.schedule(pause, [this, node] { cluster.get_machine(node).resume(); });
    world.schedule(4 * pause, [this, node] { steal_cpu(node); });
  }

  Scenario scenario{{.nodes_per_site = kNodesPerSite,
                     .groups_per_site = 4,
                     .keyspaces = {{"state", std::nullopt, 4 * kNodesPerSite}},
                     .scrub_interval = 24h,
                     .network = {.local_latency = GetParam().local_latency,
                                 .link_latency = 2400us,
                                 .link_bytes_per_second = 1'250'000'000},
                     .cpu = CpuCosts{GetParam().cpu_cost, GetParam().cpu_cost, GetParam().cpu_cost / 20}}};
  Cluster& cluster = scenario.get_cluster();
  World& world = scenario.get_world();
  CounterLoad load{
      scenario, {.office_count = 8, .value_bytes = 200, .shared_key_count = 1'000'000, .lookup_skew = 0.9}};
};

TEST_P(SiteLossTest, FailsNoCounterRequestThatTheOtherSiteCanCarry) {
  // Each node has the load of one of 48 under 2,000 transactions and 20,000 lookups a second.
  constexpr CounterLoad::ByKind<double> kRates{.transactions = 500, .lookups = 5000};
  if (GetParam().has_reader_token) load.add_lookup_agency("reader", 8);
  for (PeerId index = 1; index <= GetParam().stolen_node_count; ++index) steal_cpu(kNodesPerSite + index);
  const CounterLoad::Phase& healthy = load.run_phase(kRates, 3s);
  for (const PeerId peer : cluster.list_peers(kNorth)) cluster.cut_power(peer);
  const CounterLoad::Phase& outage = load.run_phase(kRates, 4s);
  world.run_for(3s);
  EXPECT_EQ(healthy.transactions.count_failures() + outage.transactions.count_failures(), 0);
  EXPECT_EQ(healthy.lookups.count_failures() + outage.lookups.count_failures(), 0);
  EXPECT_EQ(load.sum_client_statistics().busy_reply_count, 0U);
  EXPECT_EQ(world.get_violation(), std::nullopt);
}

INSTANTIATE_TEST_SUITE_P(
    Sweep, SiteLossTest,
    testing::Values(SiteLoss{.name = "StolenCpus", .cpu_cost = 80us, .stolen_node_count = 3},
                    SiteLoss{.name = "NearlyFullCpus", .cpu_cost = 172us},
                    SiteLoss{.name = "SlowNetwork", .cpu_cost = 80us, .local_latency = 25ms},
                    SiteLoss{.name = "StolenCpusWithReaders",
                             .cpu_cost = 80us,
                             .stolen_node_count = 3,
                             .has_reader_token = true},
                    SiteLoss{
                        .name = "NearlyFullCpusWithReaders", .cpu_cost = 172us, .has_reader_token = true},
                    SiteLoss{.name = "SlowNetworkWithReaders",
                             .cpu_cost = 80us,
                             .local_latency = 25ms,
                             .has_reader_token = true}),
    [](const auto& info) { return info.param.name; });

TEST(CounterIsolationTest, OverloadedKeyRefusesOnlyItsOwnCommits) {
  const ClusterOptions options{.keyspaces = {{"north", kNorth, 6}, {"south", kSouth, 6}},
                               .scrub_interval = 24h};
  Scenario reference(options);
  const double key_capacity = CounterLoad(reference, {.hot_key_probability = 1}).measure_capacity(24, 1s);

  // A third of the transactions need the key, at twice its capacity.
  Scenario scenario(options);
  CounterLoad load(scenario, {.hot_key_probability = 1.0 / 3});
  load.run_phase({.transactions = 2 * key_capacity}, 2s);
  const CounterLoad::ByKind<double> rates{.transactions = 6 * key_capacity, .lookups = key_capacity};
  const CounterLoad::Phase& start = load.run_phase(rates, 2s);
  const CounterLoad::Phase& later = load.run_phase(rates, 3s);
  scenario.get_world().run_for(3s);
  EXPECT_GT(later.transactions.goodput_per_second, 0.98 * 5 * key_capacity);
  EXPECT_LT(later.transactions.compute_percentile(0.6), 50ms);
  EXPECT_EQ(start.transactions.timed_out_count + later.transactions.timed_out_count, 0);
  EXPECT_EQ(start.lookups.count_failures() + later.lookups.count_failures(), 0);
  scenario.require_valid_history();
  EXPECT_EQ(scenario.get_world().get_violation(), std::nullopt);
}

// Twenty offices overload one key with most of the cluster's commits. The others are too few to overtake
// those.
class OverloadedKeyTest : public testing::Test {
 protected:
  static constexpr const char* kHotKey = "south/number";

  void repeat_call(Duration interval, const std::function<void(Client&)>& start_call) {
    if (world.now() >= end_time_) return;
    start_call(*world.get_random().choose(clients_));
    world.schedule(interval, [=, this] { repeat_call(interval, start_call); });
  }

  void commit(Client& client, v1::CommitRequest request) {
    request.set_transaction_id(client.generate_transaction_id());
    client.commit(request, {}, [this](const Result<v1::CommitResponse>& result) {
      hot_commit_count += result && result->outcome() == v1::OUTCOME_COMMITTED ? 1 : 0;
      if (!result && result.error().code != ErrorCode::kResourceExhausted) ++hot_timeout_count;
    });
  }

  void expect_no_harm_to_others(Duration interval, const std::function<void(Client&)>& start_call) {
    constexpr Duration kDuration = 6s;
    for (int index = 0; index < 20; ++index)
      clients_.push_back(&scenario.get_cluster().add_client(index % 2));
    end_time_ = world.now() + kDuration;
    repeat_call(interval, start_call);
    const CounterLoad::Phase& phase = load.run_phase({.transactions = 60, .batches = 5}, kDuration);
    world.run_for(10s);
    EXPECT_EQ(phase.transactions.count_failures(), 0);
    EXPECT_LT(phase.transactions.compute_percentile(0.95), 50ms);
    EXPECT_EQ(phase.batches.count_failures(), 0);
    EXPECT_EQ(hot_timeout_count, 0);
    EXPECT_EQ(world.get_violation(), std::nullopt);
  }

  Scenario scenario{{.keyspaces = {{"north", kNorth, 6}, {"south", kSouth, 6}}, .scrub_interval = 24h}};
  World& world = scenario.get_world();
  CounterLoad load{scenario, {}};
  int hot_commit_count = 0;
  int hot_timeout_count = 0;

 private:
  std::vector<Client*> clients_;
  Time end_time_{};
};

// The key serves about 200 a second.
TEST_F(OverloadedKeyTest, IS4AddsDelayNoOtherCommit) {
  expect_no_harm_to_others(2ms, [this](Client& client) {
    v1::CommitRequest request;
    add_increment(request, kHotKey, 1, true);
    commit(client, request);
  });
  EXPECT_GT(hot_commit_count, 1100);
}

TEST_F(OverloadedKeyTest, OT13DelayedRepliesToFailedConditionsDelayNoOtherCommit) {
  expect_no_harm_to_others(1ms, [this](Client& client) {
    v1::GetRequest get;
    get.add_keys(kHotKey);
    client.get(get, {}, [this, &client](const Result<v1::GetResponse>& response) {
      ASSERT_TRUE(response);
      v1::CommitRequest request;
      add_condition(request, kHotKey, response->records(0).version());
      add_put(request, kHotKey, "value");
      commit(client, request);
    });
  });
  EXPECT_GT(hot_commit_count, 500);
}

}  // namespace
}  // namespace twinstore::sim
