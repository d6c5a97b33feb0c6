// Known issues of scans. The test of an open one asserts that it shows, and is then reported as skipped.
#include "scan/replica_scrubber.h"
#include "tests/sim/scenario_test.h"

namespace twinstore::sim {
namespace {

class ScanKnownIssueTest : public ScenarioTest {
 protected:
  Result<v1::ScanResponse> read_page(Client& client, WorkClass priority = WorkClass::kBatch) {
    return get_scenario().wait_for_call<v1::ScanResponse>([&](auto done) {
      client.scan(request_, {.priority = priority, .timeout = 10s, .node_affinity = 0}, std::move(done));
    });
  }

  // Opens a snapshot of north/ with one partition, which later calls of read_page() read.
  void open_partition(Client& client) {
    request_.Clear();
    request_.set_prefix("north/");
    request_.set_partition_count(1);
    request_.set_page_token(read_page(client).value().partition_tokens(0));
    request_.clear_partition_count();
    request_.set_limit(1);
  }

  void isolate_north() {
    cut(get_cluster().list_peers(kNorth), get_cluster().list_peers(kSouth));
    cut(get_cluster().list_peers(kNorth), {kWitness});
  }

  Time get_time() { return get_scenario().get_world().now(); }

  v1::ScanRequest request_;
};

// B27
TEST_F(ScanKnownIssueTest, PagesDoNotWaitForAnIsolatedNode) {
  start_cluster(2);
  ASSERT_TRUE(put_text("text"));
  isolate_north();
  run_for(6s);
  Client& client = get_cluster().add_client(kNorth);
  open_partition(client);
  for (int count = 0; count < 2; ++count) {
    const Time start_time = get_time();
    ASSERT_TRUE(read_page(client));
    EXPECT_LT((get_time() - start_time) / 1ms, 100);
  }
}

// S22: without the verdict, each compared copy assumes that it was outvoted.
TEST_F(ScanKnownIssueTest, OwnerFailureDuringAScrubWithoutAQuorumIsExpectedToStopAScan) {
  start_cluster({.nodes_per_site = 2, .groups_per_site = 2});
  ASSERT_TRUE(put_text("text"));
  Client& client = get_cluster().add_client(kSouth, {get_south_member()});
  open_partition(client);
  const auto digest_count = count_messages([](const Message& message) {
    return message.scan_read().is_digest() && message.scan_read().volume() == 1;
  });
  cut_power({kFirstControllerId, kFirstControllerId + 1, kWitness});
  drop_messages(Message::kScanReadReply, {get_owner()});
  ASSERT_TRUE(wait_until([&] { return *digest_count >= 3; }));
  run_for(100ms);
  cut_power({get_owner()});
  ASSERT_TRUE(read_page(client));
  run_for(kVerdictTimeout);
  ASSERT_FALSE(read_page(client)) << "the bug is fixed: require the page";
  GTEST_SKIP() << "expected failure: three intact copies refuse a page after kVerdictTimeout";
}

}  // namespace
}  // namespace twinstore::sim
