// The age that each page of a scan states, and the limit on a report's.
#include "tests/sim/scenario_test.h"

namespace twinstore::sim {
namespace {

// The parameter is the scan's partition count.
class ScanStalenessTest : public ScenarioTest, public testing::WithParamInterface<uint32_t> {
 protected:
  static constexpr Duration kPageInterval = 40s;
  static constexpr int kPageCountWithinLimit = 7;

  void SetUp() override {
    start_cluster(2);
    for (int index = 0; index < 12; ++index) ASSERT_TRUE(put_text("old", fmt::format("north/{:02}", index)));
    request.set_prefix("north/");
    request.set_limit(1);
    request.set_partition_count(GetParam());
  }

  Time get_time() { return get_scenario().get_world().now(); }

  // Advances `request` to the next page.
  Result<v1::ScanResponse> read_page(NodeId node) {
    Result<v1::ScanResponse> page = get_scenario().wait_for_call<v1::ScanResponse>([&](auto done) {
      get_cluster()
          .add_client(kNorth, {node}, {.route_to_owners = false})
          .scan(request, {.priority = priority, .timeout = 10s}, std::move(done));
    });
    if (!page) return page;
    request.set_page_token(request.partition_count() == 0 ? page->next_page_token()
                                                          : page->partition_tokens(0));
    request.clear_partition_count();
    request.clear_allow_stale_pages();
    return page;
  }

  // Each page comes from another node than the previous one.
  void read_pages(int page_count) {
    const Time start_time = get_time();
    ASSERT_TRUE(read_page(1));
    for (int index = 1; index <= page_count; ++index) {
      run_for(kPageInterval);
      const Result<v1::ScanResponse> page = read_page(1 + index % 6);
      ASSERT_TRUE(page) << page.error().message;
      EXPECT_NEAR(page->staleness_ms(), (get_time() - start_time) / 1.0ms, 50);
    }
  }

  v1::ScanRequest request;
  WorkClass priority = WorkClass::kReport;
};

TEST_P(ScanStalenessTest, ReportPageOverFiveMinutesOldNeedsConsent) {
  ASSERT_NO_FATAL_FAILURE(read_pages(kPageCountWithinLimit));
  run_for(kPageInterval);
  const Result<v1::ScanResponse> refused = read_page(1);
  ASSERT_FALSE(refused);
  EXPECT_EQ(refused.error().code, ErrorCode::kFailedPrecondition);
  request.set_allow_stale_pages(true);
  const v1::ScanResponse page = read_page(1).value();
  EXPECT_GT(page.staleness_ms(), 5min / 1ms);
  EXPECT_EQ(page.records(0).key(), GetParam() == 0 ? "north/08" : "north/07");
}

TEST_P(ScanStalenessTest, ConsentOfTheFirstRequestCoversLaterPages) {
  request.set_allow_stale_pages(true);
  read_pages(kPageCountWithinLimit + 2);
}

TEST_P(ScanStalenessTest, BatchScanNeedsNoConsent) {
  priority = WorkClass::kBatch;
  read_pages(kPageCountWithinLimit + 2);
}

TEST_P(ScanStalenessTest, NodeThatHasJustStartedStatesTheAge) {
  run_for(1min);
  cut_power({1});
  run_for(5s);
  const FaultId heartbeats = hold_messages(Message::kHeartbeat, {1});
  restart({1});
  get_scenario().get_world().schedule(500ms, [&] { get_network().remove_fault(heartbeats); });
  const Time start_time = get_time();
  ASSERT_TRUE(read_page(1));
  run_for(10s);
  const uint64_t staleness_ms = read_page(4).value().staleness_ms();
  EXPECT_GE(staleness_ms, 10'000);
  EXPECT_LE(staleness_ms, (get_time() - start_time) / 1ms);
}

INSTANTIATE_TEST_SUITE_P(Partitions, ScanStalenessTest, testing::Values(0, 1));

}  // namespace
}  // namespace twinstore::sim
