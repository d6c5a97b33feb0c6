// Scans that are in progress when the link is cut.
#include "tests/sim/scenario_test.h"

namespace twinstore::sim {
namespace {

using ScanFailoverTest = ScenarioTest;

TEST_F(ScanFailoverTest, BatchScanContinuesThroughTheSiteThatWinsALinkCut) {
  start_cluster(2);
  constexpr int kRecordCount = 30;
  for (int index = 0; index < kRecordCount; ++index)
    ASSERT_TRUE(put_text("text", fmt::format("south/{}", index)));
  Client& client = get_cluster().add_client(kSouth);
  v1::ScanRequest request;
  request.set_prefix("south/");
  request.set_limit(1);
  int record_count = 0;
  do {
    const auto page = get_scenario().wait_for_call<v1::ScanResponse>([&](auto done) {
      client.scan(request, {.priority = WorkClass::kBatch, .timeout = 10s, .node_affinity = 0},
                  std::move(done));
    });
    ASSERT_TRUE(page) << page.error().message;
    request.set_page_token(page->next_page_token());
    record_count += page->records_size();
    if (record_count == 1) {
      cut(get_cluster().list_peers(kNorth), get_cluster().list_peers(kSouth));
      run_for(5s);
    }
  } while (!request.page_token().empty());
  EXPECT_EQ(record_count, kRecordCount);
}

// An isolated node's renewals of the snapshot's lease do not reach the serving site.
class IsolatedScanTest : public ScenarioTest, public testing::WithParamInterface<uint32_t> {
 protected:
  // Reads all pages but the last from North, for 95 s.
  void SetUp() override {
    start_cluster(GetParam());
    constexpr int kRecordCount = 20;
    for (int index = 0; index < kRecordCount; ++index)
      ASSERT_TRUE(put_text("old", fmt::format("north/{:02}", index)));
    client_ = &get_cluster().add_client(kNorth);
    request_.set_prefix("north/");
    request_.set_partition_count(1);
    request_.set_page_token(read_page().value().partition_tokens(0));
    request_.clear_partition_count();
    request_.set_limit(1);
    ASSERT_TRUE(put_text("new", "north/19"));
    cut(get_cluster().list_peers(kNorth), get_cluster().list_peers(kSouth));
    cut(get_cluster().list_peers(kNorth), {kWitness});
    for (int index = 0; index < kRecordCount - 1; ++index) {
      const auto page = read_page();
      ASSERT_TRUE(page) << index << ": " << page.error().message;
      request_.set_page_token(page->next_page_token());
      run_for(5s);
    }
  }

  Result<v1::ScanResponse> read_page() {
    return get_scenario().wait_for_call<v1::ScanResponse>([&](auto done) {
      client_->scan(request_, {.priority = WorkClass::kBatch, .timeout = 10s, .node_affinity = 0},
                    std::move(done));
    });
  }

 private:
  Client* client_ = nullptr;
  v1::ScanRequest request_;
};

TEST_P(IsolatedScanTest, ScanKeepsItsSnapshotInTheOtherSite) {
  cut_power(get_cluster().list_peers(kNorth));
  const auto last_page = read_page();
  ASSERT_TRUE(last_page) << last_page.error().message;
  EXPECT_EQ(last_page->records(0).value().text(), "old");
}

TEST_P(IsolatedScanTest, SnapshotGivesWayToARebuild) {
  cut_power(get_cluster().list_peers(kNorth));
  drop_messages(Message::kFetch);
  cut_power({get_south_member()});
  run_for(70s);
  const auto last_page = read_page();
  ASSERT_FALSE(last_page);
  EXPECT_EQ(last_page.error().code, ErrorCode::kAborted);
}

TEST_P(IsolatedScanTest, SnapshotGivesWayOnFillingDisks) {
  cut_power(get_cluster().list_peers(kNorth));
  for (const DiskId disk : get_cluster().list_nodes(kSouth))
    get_cluster().get_disk(disk).set_used_percent(72);
  run_for(70s);
  const auto last_page = read_page();
  ASSERT_FALSE(last_page);
  EXPECT_EQ(last_page.error().code, ErrorCode::kAborted);
}

TEST_P(IsolatedScanTest, SnapshotExpiresOnceTheSitesAreConnected) {
  get_scenario().heal_cluster();
  run_for(80s);
  const auto last_page = read_page();
  ASSERT_FALSE(last_page);
  EXPECT_EQ(last_page.error().code, ErrorCode::kAborted);
}

INSTANTIATE_TEST_SUITE_P(CopiesPerSite, IsolatedScanTest, testing::Values(1, 2));

TEST_F(ScanFailoverTest, PartitionedScanFailsOverFromAnIsolatedSite) {
  start_cluster(2);
  ASSERT_TRUE(put_text("text", "south/0"));
  cut(get_cluster().list_peers(kNorth), get_cluster().list_peers(kSouth));
  cut(get_cluster().list_peers(kNorth), {kWitness});
  run_for(6s);
  Client& client = get_cluster().add_client(kNorth);
  for (const char* prefix : {"", "north/", "south/"}) {
    v1::ScanRequest request;
    const auto read_page = [&] {
      return get_scenario().wait_for_call<v1::ScanResponse>([&](auto done) {
        client.scan(request, {.priority = WorkClass::kBatch, .timeout = 10s, .node_affinity = 0},
                    std::move(done));
      });
    };
    request.set_prefix(prefix);
    request.set_partition_count(1);
    const Time start_time = get_scenario().get_world().now();
    const auto snapshot = read_page();
    ASSERT_TRUE(snapshot) << prefix << ": " << snapshot.error().message;
    EXPECT_LT(get_scenario().get_world().now() - start_time, 5s) << prefix;
    request.clear_partition_count();
    request.set_page_token(snapshot->partition_tokens(0));
    const auto page = read_page();
    EXPECT_TRUE(page) << prefix << ": " << page.error().message;
  }
}

TEST_F(ScanFailoverTest, ReleaseFailsOverFromAnIsolatedSite) {
  start_cluster(2);
  for (const char* key : {"south/0", "south/1"}) ASSERT_TRUE(put_text("text", key));
  cut(get_cluster().list_peers(kNorth), get_cluster().list_peers(kSouth));
  cut(get_cluster().list_peers(kNorth), {kWitness});
  run_for(6s);
  v1::ScanRequest request;
  const auto send_request = [&](SiteId home_site, Duration timeout) {
    return get_scenario().wait_for_call<v1::ScanResponse>([&](auto done) {
      get_cluster().add_client(home_site).scan(request, {.priority = WorkClass::kBatch, .timeout = timeout},
                                               std::move(done));
    });
  };
  request.set_start_key("south/");
  request.set_end_key("south/z");
  request.set_partition_count(1);
  request.set_page_token(send_request(kSouth, 10s).value().partition_tokens(0));
  request.clear_partition_count();
  request.set_release_snapshot(true);
  ASSERT_TRUE(send_request(kNorth, 1s));
  run_for(6s);
  ASSERT_TRUE(put_text("new", "south/0"));
  request.set_release_snapshot(false);
  const Result<v1::ScanResponse> page = send_request(kSouth, 10s);
  ASSERT_FALSE(page) << "the released snapshot still serves pages";
  EXPECT_EQ(page.error().code, ErrorCode::kAborted);
}

}  // namespace
}  // namespace twinstore::sim
