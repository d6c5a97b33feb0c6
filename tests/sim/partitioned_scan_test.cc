// Scans that read one snapshot in partitions.
#include <gmock/gmock.h>

#include "tests/sim/scenario_test.h"
#include "transaction/snapshot/snapshot_set.h"

namespace twinstore::sim {
namespace {

class PartitionedScanTest : public ScenarioTest {
 protected:
  void SetUp() override {
    start_cluster(1);
    for (const std::string& key : keys) ASSERT_TRUE(put_text("old", key));
  }

  // A batch scan of several pages has a replicated snapshot.
  Result<v1::ScanResponse> scan_page(const std::string& page_token, uint32_t partition_count = 0,
                                     WorkClass priority = WorkClass::kBatch) {
    v1::ScanRequest request;
    request.set_limit(1);
    request.set_page_token(page_token);
    request.set_partition_count(partition_count);
    return get_scenario().wait_for_call<v1::ScanResponse>([&](auto done) {
      get_cluster().add_client(kSouth).scan(request, {.priority = priority, .timeout = 10s}, std::move(done));
    });
  }

  // Sends one attempt, which the client has no time to repeat.
  bool open_snapshot(const std::string& prefix, WorkClass priority, Client* client = nullptr) {
    if (client == nullptr) client = &get_cluster().add_client(kSouth);
    v1::ScanRequest request;
    request.set_prefix(prefix);
    request.set_partition_count(1);
    return get_scenario()
        .wait_for_call<v1::ScanResponse>([&](auto done) {
          client->scan(request, {.priority = priority, .timeout = 900ms}, std::move(done));
        })
        .has_value();
  }

  // Without `client`, each snapshot is another office's.
  int fill_snapshot_slots(const std::string& prefix, WorkClass priority, Client* client = nullptr) {
    int count = 0;
    while (count < 200 && open_snapshot(prefix, priority, client)) ++count;
    return count;
  }

  // Appends the keys of one partition, whose values must be those of the snapshot.
  void scan_partition(std::string page_token, std::vector<std::string>& scanned_keys) {
    while (!page_token.empty()) {
      const v1::ScanResponse page = scan_page(page_token).value();
      for (const v1::Record& record : page.records()) {
        EXPECT_EQ(record.value().text(), "old");
        scanned_keys.push_back(record.key());
      }
      page_token = page.next_page_token();
    }
  }

  const std::vector<std::string> keys = {"north/a", "north/b", "south/a", "south/b", "state/a", "state/b"};
};

TEST_F(PartitionedScanTest, SnapshotOutlastsAFinishedPartitionAndASiteFailure) {
  const v1::ScanResponse opened = scan_page("", 2).value();
  ASSERT_EQ(opened.partition_tokens_size(), 2);
  for (const std::string& key : keys) ASSERT_TRUE(put_text("new", key));
  std::vector<std::string> scanned_keys;
  scan_partition(opened.partition_tokens(0), scanned_keys);
  cut_power(get_cluster().list_peers(kNorth));
  run_for(50s);
  scan_partition(opened.partition_tokens(1), scanned_keys);
  EXPECT_THAT(scanned_keys, testing::UnorderedElementsAreArray(keys));
}

TEST_F(PartitionedScanTest, SnapshotExpiresAMinuteAfterTheLastPage) {
  const std::string page_token =
      scan_page(scan_page("", 1).value().partition_tokens(0)).value().next_page_token();
  run_for(67s);
  EXPECT_EQ(scan_page(page_token).error().code, ErrorCode::kAborted);
}

TEST_F(PartitionedScanTest, UnreadPartitionLastsWhileAnotherIsRead) {
  const v1::ScanResponse opened = scan_page("", 2).value();
  for (std::string token = opened.partition_tokens(0); !token.empty(); run_for(50s))
    token = scan_page(token).value().next_page_token();
  EXPECT_TRUE(scan_page(opened.partition_tokens(1)));
}

TEST_F(PartitionedScanTest, LastPageCanBeRequestedAgainForAMinute) {
  std::string token = scan_page("").value().next_page_token();
  for (size_t index = 2; index < keys.size(); ++index) token = scan_page(token).value().next_page_token();
  ASSERT_EQ(scan_page(token).value().next_page_token(), "");
  for (const std::string& key : keys) ASSERT_TRUE(put_text("new", key));
  run_for(55s);
  const Result<v1::ScanResponse> page = scan_page(token);
  ASSERT_TRUE(page) << page.error().message;
  EXPECT_EQ(page->records(0).value().text(), "old");
}

TEST_F(PartitionedScanTest, PageWaitsForTheOnlyCopyWithTheSnapshot) {
  const std::string token = scan_page("", 1).value().partition_tokens(0);
  const wire::VolumeConfig config = get_volume().config();
  for (const wire::Member& member : config.members()) {
    if (member.disk() == config.owner()) continue;
    cut_power({member.disk()});
    restart({member.disk()});
  }
  // The restarted copies may replay the pin, and then hold the initial lease.
  run_for(kInitialSnapshotLease + 10s);
  const FaultId hold = hold_selected_messages(
      [](const Message& message) { return !message.scan_read_reply().records().empty(); });
  get_cluster().add_client(kSouth).get_runtime().schedule(6s, [&] { get_network().remove_fault(hold); });
  const Result<v1::ScanResponse> page = scan_page(token);
  ASSERT_TRUE(page) << page.error().message;
  EXPECT_EQ(page->records(0).key(), "north/a");
}

TEST_F(PartitionedScanTest, ReportSharesNoSnapshotThatOpenedSlowly) {
  Client& client = get_cluster().add_client(kNorth, {1}, {.route_to_owners = false});
  const auto read_staleness_ms = [&](Duration timeout) {
    v1::ScanRequest request;
    request.set_prefix("north/");
    request.set_limit(1);
    return get_scenario()
        .wait_for_call<v1::ScanResponse>([&](auto done) {
          client.scan(request, {.priority = WorkClass::kReport, .timeout = timeout}, std::move(done));
        })
        .value()
        .staleness_ms();
  };
  const FaultId hold = hold_messages(Message::kSnapshotStepReply);
  client.get_runtime().schedule(8s, [&] { get_network().remove_fault(hold); });
  ASSERT_GT(read_staleness_ms(30s), 7000);
  EXPECT_LE(read_staleness_ms(1s), 2000);
}

class SnapshotLimitTest : public PartitionedScanTest {
 protected:
  // A scrub would take one of the snapshots that the tests count.
  void SetUp() override { start_cluster({.copies_per_site = 1, .scrub_interval = 24h}); }
};

TEST_F(SnapshotLimitTest, CountersHaveReservedSnapshots) {
  EXPECT_EQ(fill_snapshot_slots("north/", WorkClass::kBatch), 96);
  EXPECT_EQ(fill_snapshot_slots("north/", WorkClass::kCounter), 32);
  run_for(70s);
}

TEST_F(SnapshotLimitTest, UnreadPartitionsOfReportsBlockOnlyFurtherOnes) {
  for (const char* key : {"north/a", "north/b"}) ASSERT_TRUE(put_text("old", key));
  ASSERT_EQ(fill_snapshot_slots("north/", WorkClass::kReport), 96);
  EXPECT_TRUE(scan_page(""));
  EXPECT_TRUE(open_snapshot("north/", WorkClass::kBatch));
  run_for(70s);
}

// IS6
TEST_F(SnapshotLimitTest, SnapshotsOfOneOfficeUseOnlyItsShare) {
  ASSERT_EQ(fill_snapshot_slots("north/", WorkClass::kCounter, &get_cluster().add_client(kSouth)), 128);
  EXPECT_TRUE(open_snapshot("north/", WorkClass::kReport));
  EXPECT_GE(fill_snapshot_slots("north/", WorkClass::kCounter, &get_cluster().add_client(kSouth)), 60);
  run_for(70s);
}

// IS6
TEST_F(SnapshotLimitTest, ReportsThatAreBeingReadBlockNoBatchScan) {
  for (const char* key : {"north/a", "north/b"}) ASSERT_TRUE(put_text("old", key));
  for (int index = 0; index < 96; ++index) {
    const auto opened = scan_page("", 1, WorkClass::kReport);
    ASSERT_TRUE(scan_page(opened.value().partition_tokens(0), 0, WorkClass::kReport));
  }
  ASSERT_FALSE(open_snapshot("north/", WorkClass::kReport));
  EXPECT_TRUE(open_snapshot("north/", WorkClass::kBatch));
  run_for(70s);
}

TEST_F(SnapshotLimitTest, OlderScansEvictNoNewFirstPage) {
  for (const char* key : {"north/a", "north/b", "north/c"}) ASSERT_TRUE(put_text("old", key));
  for (int index = 0; index < 70; ++index) ASSERT_TRUE(scan_page(scan_page("").value().next_page_token()));
  const std::string token = scan_page("").value().next_page_token();
  ASSERT_TRUE(put_text("new", "north/a"));
  // By then the coordinator has dropped what it had read ahead.
  run_for(11s);
  EXPECT_TRUE(scan_page(token));
  run_for(70s);
}

TEST_F(SnapshotLimitTest, FinishedScansLeaveNoSnapshots) {
  for (int index = 0; index < 50; ++index) {
    std::vector<std::string> scanned_keys;
    const v1::ScanResponse opened = scan_page("", 3).value();
    for (const std::string& token : opened.partition_tokens()) scan_partition(token, scanned_keys);
  }
  run_for(6s);
  EXPECT_EQ(fill_snapshot_slots("north/", WorkClass::kCounter), 128);
  run_for(70s);
}

TEST_F(SnapshotLimitTest, LogReplayRevivesNoSnapshots) {
  cut_power(get_cluster().list_peers(kNorth));
  get_scenario().require_progress(kFailoverTimeout);
  for (int index = 0; index < 50; ++index) ASSERT_TRUE(scan_page("", 1));
  run_for(70s);
  get_cluster().heal();
  ASSERT_TRUE(wait_until([&] { return get_cluster().get_map().get_disk_site(get_owner()) == kNorth; }));
  EXPECT_EQ(fill_snapshot_slots("north/", WorkClass::kCounter), 128);
  run_for(70s);
}

TEST_F(SnapshotLimitTest, RefusedScansLeaveNoSnapshotsOnOtherVolumes) {
  ASSERT_EQ(fill_snapshot_slots("north/", WorkClass::kCounter), 128);
  // The release then arrives well before the pin is committed.
  for (const NodeId node : get_cluster().list_nodes(kSouth)) get_cluster().get_disk(node).slow_down(25ms);
  for (int index = 0; index < 10; ++index) ASSERT_FALSE(open_snapshot("", WorkClass::kCounter));
  get_cluster().heal();
  run_for(200ms);
  EXPECT_EQ(fill_snapshot_slots("south/", WorkClass::kCounter), 128);
  run_for(70s);
}

TEST_F(SnapshotLimitTest, ReleasedReportsLeaveNoSnapshots) {
  for (const char* key : {"north/a", "south/a"}) ASSERT_TRUE(put_text("old", key));
  for (const NodeId node : get_cluster().list_nodes()) {
    Client& client = get_cluster().add_client(kSouth, {node}, {.route_to_owners = false});
    v1::ScanRequest request;
    request.set_limit(1);
    const auto send_request = [&](auto done) {
      client.scan(request, {.priority = WorkClass::kReport}, done);
    };
    request.set_page_token(
        get_scenario().wait_for_call<v1::ScanResponse>(send_request).value().next_page_token());
    request.set_release_snapshot(true);
    ASSERT_TRUE(get_scenario().wait_for_call<v1::ScanResponse>(send_request));
  }
  run_for(1200ms);
  EXPECT_EQ(fill_snapshot_slots("north/", WorkClass::kCounter), 128);
  run_for(70s);
}

TEST_F(SnapshotLimitTest, AbandonedFirstPagesGiveWayToOtherScans) {
  for (const char* key : {"north/a", "north/b", "south/a"}) ASSERT_TRUE(put_text("old", key));
  const std::string evicted_token = scan_page("").value().next_page_token();
  const std::string continued_token =
      scan_page(scan_page("").value().next_page_token()).value().next_page_token();
  ASSERT_TRUE(put_text("new", "north/b"));
  for (int index = 0; index < 300; ++index) ASSERT_TRUE(scan_page(""));
  EXPECT_EQ(fill_snapshot_slots("north/", WorkClass::kCounter), 127);
  EXPECT_EQ(scan_page(continued_token).value().records(0).key(), "south/a");
  EXPECT_EQ(scan_page(evicted_token).value().records(0).value().text(), "new");
  run_for(70s);
}

TEST_F(SnapshotLimitTest, LeaseThatArrivesAfterTheLastPageRevivesNoSnapshot) {
  for (const char* key : {"north/a", "south/a"}) ASSERT_TRUE(put_text("old", key));
  const FaultId hold = get_network().add_fault(
      {.sources = get_cluster().list_peers(),
       .targets = get_cluster().list_peers(),
       .selector = [](const Message& message) { return message.snapshot_lease().duration_ms() > 60'000; },
       .is_buffering = true});
  for (int index = 0; index < 10; ++index) {
    std::vector<std::string> scanned_keys;
    scan_partition(scan_page("").value().next_page_token(), scanned_keys);
  }
  get_network().remove_fault(hold);
  run_for(6s);
  EXPECT_EQ(fill_snapshot_slots("north/", WorkClass::kCounter), 128);
  run_for(70s);
}

TEST_F(SnapshotLimitTest, AbortedScanLeavesNoSnapshotOnOtherVolumes) {
  for (const char* key : {"north/a", "south/a"}) ASSERT_TRUE(put_text("old", key));
  const std::string page_token = scan_page("", 1).value().partition_tokens(0);
  run_for(1s);
  std::vector<PeerId> member_nodes;
  for (const wire::Member& member : get_volume().config().members()) member_nodes.push_back(member.disk());
  cut_power(member_nodes);
  restart(member_nodes);
  // The restarted copies may replay the pin, and then hold the initial lease.
  run_for(kInitialSnapshotLease + 10s);
  const Result<v1::ScanResponse> page = scan_page(page_token);
  ASSERT_TRUE(!page && page.error().code == ErrorCode::kAborted);
  run_for(100ms);
  EXPECT_EQ(fill_snapshot_slots("south/", WorkClass::kCounter), 128);
  run_for(70s);
}

TEST_F(PartitionedScanTest, PartitionCountIsBounded) {
  const v1::ScanResponse opened = scan_page("", 256).value();
  EXPECT_EQ(opened.partition_tokens_size(), 3);
  EXPECT_EQ(scan_page("", 257).error().code, ErrorCode::kInvalidArgument);
  EXPECT_EQ(scan_page(opened.partition_tokens(0), 2).error().code, ErrorCode::kInvalidArgument);
}

using SlowScanTest = ScenarioTest;

TEST_F(SlowScanTest, PageThatCannotBeFilledWithinItsTimeoutIsTruncated) {
  // Each read returns one record, so a full page takes about 7 s.
  start_cluster(1, {.background_read_delay = 100ms, .max_page_bytes = 1});
  std::vector<std::string> keys;
  for (const char* keyspace : {"north", "south", "state"}) {
    for (int index = 10; index < 35; ++index) keys.push_back(fmt::format("{}/{}", keyspace, index));
  }
  ASSERT_TRUE(is_committed(wait_for_commit(start_commit(make_increments("all", keys), 1))));
  // The checkpoints move the records from memory to the disks.
  run_for(5s);
  v1::ScanRequest request;
  // Each page goes to a new client, so some of them continue from the token alone.
  SiteId site = kNorth;
  const auto scan_page = [&] {
    site = 1 - site;
    return get_scenario().wait_for_call<v1::ScanResponse>([&](auto done) {
      get_cluster().add_client(site).scan(request, {.priority = WorkClass::kBatch, .timeout = 2s},
                                          std::move(done));
    });
  };
  request.set_partition_count(1);
  request.set_page_token(scan_page().value().partition_tokens(0));
  request.clear_partition_count();
  std::vector<std::string> scanned_keys;
  while (!request.page_token().empty()) {
    const Result<v1::ScanResponse> page = scan_page();
    ASSERT_TRUE(page) << page.error().message;
    for (const v1::Record& record : page->records()) scanned_keys.push_back(record.key());
    request.set_page_token(page->next_page_token());
  }
  EXPECT_EQ(scanned_keys, keys);
}

}  // namespace
}  // namespace twinstore::sim
