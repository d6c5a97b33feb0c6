// Counters' searches: scans that read an owner snapshot.
#include <gmock/gmock.h>

#include "common/page_token.h"
#include "tests/sim/scenario_test.h"

namespace twinstore::sim {
namespace {

using testing::ElementsAre;

// The parameter is the prefix: a tagged one reads one volume, and the other 24.
class OwnerScanTest : public ScenarioTest, public testing::WithParamInterface<std::string> {
 protected:
  void SetUp() override {
    start_cluster({.copies_per_site = 1,
                   .keyspaces = {{"north", kNorth, 24}, {"south", kSouth, 1}, {"state", std::nullopt, 1}},
                   .scrub_interval = 2400h});
    for (const char* name : {"a", "b", "c", "d"}) ASSERT_TRUE(put_text("old", GetParam() + name));
    client = &get_cluster().add_client(kSouth);
  }

  static v1::ScanRequest make_request(const std::string& page_token = "") {
    v1::ScanRequest request;
    request.set_prefix(GetParam());
    request.set_limit(2);
    request.set_page_token(page_token);
    return request;
  }

  Result<v1::ScanResponse> send_request(const v1::ScanRequest& request,
                                        WorkClass priority = WorkClass::kCounter) {
    return get_scenario().wait_for_call<v1::ScanResponse>(
        [&](auto done) { client->scan(request, {.priority = priority, .timeout = 10s}, std::move(done)); });
  }

  std::string read_first_page() { return send_request(make_request()).value().next_page_token(); }

  std::vector<std::string> read_texts(const std::string& page_token) {
    const v1::ScanResponse page = send_request(make_request(page_token)).value();
    std::vector<std::string> texts;
    for (const v1::Record& record : page.records()) texts.push_back(record.value().text());
    return texts;
  }

  Client* client = nullptr;
};

TEST_P(OwnerScanTest, FirstPageSendsMessagesPerNodeAndLogsNothing) {
  run_for(10s);
  const auto step_count = count_messages([](const Message& message) {
    return message.has_snapshot_step() || message.has_scan_read() || message.has_snapshot_lease();
  });
  const auto request_count =
      count_messages([](const Message& message) { return message.has_owner_scan_request(); });
  EXPECT_NE(read_first_page(), "");
  EXPECT_EQ(*step_count, 0);
  // Three rounds to North's three nodes, and at most one refill for each record returned.
  EXPECT_THAT(*request_count, testing::AllOf(testing::Ge(1), testing::Le(3 * 3 + 2)));
}

TEST_P(OwnerScanTest, AbandonedFirstPagesRefuseNothing) {
  for (int index = 0; index < 300; ++index) ASSERT_NE(read_first_page(), "");
  v1::ScanRequest backup = make_request();
  backup.set_partition_count(1);
  EXPECT_TRUE(send_request(backup, WorkClass::kReport));
}

TEST_P(OwnerScanTest, BurstOfScansGetsResultsOrBusyReplies) {
  Client& pinned_client =
      get_cluster().add_client(kNorth, {1}, {.route_to_owners = false, .max_retry_tokens = 0});
  int page_count = 0;
  int busy_count = 0;
  for (int index = 0; index < 100; ++index) {
    pinned_client.scan(make_request(), {}, [&](const Result<v1::ScanResponse>& page) {
      page_count += static_cast<int>(page && page->records_size() == 2);
      busy_count += static_cast<int>(!page && page.error().code == ErrorCode::kResourceExhausted);
    });
  }
  run_for(4s);
  EXPECT_GE(page_count, 32);
  EXPECT_EQ(page_count + busy_count, 100);
}

TEST_P(OwnerScanTest, LaterPageShowsTheSnapshotOfTheFirst) {
  const std::string page_token = read_first_page();
  for (const char* name : {"a", "c"}) ASSERT_TRUE(put_text("new", GetParam() + name));
  run_for(55s);
  EXPECT_THAT(read_texts(page_token), ElementsAre("old", "old"));
}

TEST_P(OwnerScanTest, ContinuedScanOutlastsAnyNumberOfFirstPages) {
  v1::ScanRequest request = make_request(read_first_page());
  request.set_limit(1);
  const std::string page_token = send_request(request).value().next_page_token();
  for (const char* name : {"a", "d"}) ASSERT_TRUE(put_text("new", GetParam() + name));
  // By then the coordinator has dropped what it had read ahead.
  run_for(11s);
  for (int index = 0; index < 300; ++index) read_first_page();
  EXPECT_THAT(read_texts(page_token), ElementsAre("old"));
}

TEST_P(OwnerScanTest, EvictedScanContinuesIfItsEarlierPagesAreUnchanged) {
  const std::string page_token = read_first_page();
  ASSERT_TRUE(put_text("new", GetParam() + "c"));
  for (int index = 0; index < 200; ++index) read_first_page();
  EXPECT_THAT(read_texts(page_token), ElementsAre("new", "old"));
}

TEST_P(OwnerScanTest, FailoverAbortsOnlyAScanWhoseEarlierPagesHaveChanged) {
  const std::string changed_token = read_first_page();
  ASSERT_TRUE(put_text("new", GetParam() + "b"));
  const std::string unchanged_token = read_first_page();
  cut_power(get_cluster().list_peers(kNorth));
  get_scenario().require_progress(kFailoverTimeout);
  EXPECT_EQ(send_request(make_request(changed_token)).error().code, ErrorCode::kAborted);
  EXPECT_THAT(read_texts(unchanged_token), ElementsAre("old", "old"));
}

// The first page is read, its record is overwritten, and the owner is suspended.
class MovedOwnerScanTest : public ScenarioTest {
 protected:
  void SetUp() override {
    start_cluster({.copies_per_site = 2,
                   .scrub_interval = 2400h,
                   .disk = {.trim_probability = 1, .full_trim_probability = 1}});
    for (const char* key : {"north/a", "north/b"}) ASSERT_TRUE(put_text("old", key));
    owner_ = get_owner();
    gateway_ = get_south_member();
    client_ = &get_cluster().add_client(kSouth, {gateway_}, {.route_to_owners = false});
    request_.set_prefix("north/");
    request_.set_limit(1);
    request_.set_page_token(read_page().value().next_page_token());
    for (const char* key : {"north/a", "north/b"}) ASSERT_TRUE(put_text("new", key));
    set_suspended(true);
    ASSERT_TRUE(
        wait_until([&] { return get_cluster().get_map().get_disk(owner_).state() != wire::DISK_STATE_UP; }));
  }

  Result<v1::ScanResponse> read_page() {
    return get_scenario().wait_for_call<v1::ScanResponse>(
        [&](auto done) { client_->scan(request_, {}, done); });
  }

  void set_suspended(bool is_suspended) {
    v1::SetSuspendedRequest request;
    request.set_node(get_cluster().get_map().get_node(owner_).name());
    request.set_is_suspended(is_suspended);
    ASSERT_TRUE(get_scenario().wait_for_call<v1::ChangeResponse>(
        [&](auto done) { client_->call_admin<v1::ChangeResponse>("SetSuspended", request, {}, done); }));
  }

  DiskId owner_ = 0;
  NodeId gateway_ = 0;
  Client* client_ = nullptr;
  v1::ScanRequest request_;
};

TEST_F(MovedOwnerScanTest, SuspendedOwnerServesItsSnapshotAlsoThroughARestartedNode) {
  for (const bool is_restarted : {false, true}) {
    if (is_restarted) restart({gateway_});
    run_for(5s);
    const Result<v1::ScanResponse> page = read_page();
    ASSERT_TRUE(page) << is_restarted << ": " << page.error().message;
    EXPECT_EQ(page->records(0).value().text(), "old");
  }
  set_suspended(false);
}

// K30: the former owner replaces its base, because the others have trimmed the entries that it missed.
TEST_F(MovedOwnerScanTest, RebuiltFormerOwnerIsExpectedToLoseItsSnapshot) {
  for (int count = 0; count < 10; ++count, run_for(1s)) ASSERT_TRUE(put_text("newer", "north/a"));
  ASSERT_TRUE(read_page());
  set_suspended(false);
  ASSERT_TRUE(wait_until([&] { return is_in_sync(owner_); }));
  ASSERT_FALSE(read_page()) << "the bug is fixed: require the page";
  GTEST_SKIP() << "expected failure: a copy drops its owner snapshots when it replaces its base";
}

TEST_P(OwnerScanTest, TokenExpiresAMinuteAfterItsPage) {
  const std::string page_token = read_first_page();
  run_for(70s);
  EXPECT_EQ(send_request(make_request(page_token)).error().code, ErrorCode::kAborted);
}

TEST_P(OwnerScanTest, ReleaseDropsTheSnapshot) {
  v1::ScanRequest request = make_request(read_first_page());
  request.set_release_snapshot(true);
  EXPECT_TRUE(send_request(request).value().records().empty());
  ASSERT_TRUE(put_text("new", GetParam() + "a"));
  EXPECT_EQ(send_request(make_request(request.page_token())).error().code, ErrorCode::kAborted);
}

TEST_P(OwnerScanTest, SinglePageNamesTheNextKeyAndLogsNothingAtAnyPriority) {
  const auto step_count = count_messages([](const Message& message) { return message.has_snapshot_step(); });
  v1::ScanRequest request = make_request();
  request.set_single_page(true);
  const v1::ScanResponse first = send_request(request, WorkClass::kBatch).value();
  EXPECT_EQ(first.next_page_token(), "");
  EXPECT_EQ(first.next_start_key(), GetParam() + "c");
  request.set_start_key(first.next_start_key());
  const v1::ScanResponse second = send_request(request, WorkClass::kReport).value();
  EXPECT_EQ(second.records_size(), 2);
  EXPECT_EQ(second.next_start_key(), "");
  EXPECT_EQ(*step_count, 0);
}

// The write's version comes from a clock that the scanned volume's owner has not heard of.
TEST_P(OwnerScanTest, PageHoldsAnAcknowledgedWriteWhoseDecisionIsDelayed) {
  const std::string key = GetParam() + "a";
  const NodeId coordinator = get_owner(get_cluster().get_map().find_key_volume(key)) % 3 + 1;
  const std::array holds = {hold_messages(Message::kDecision), hold_messages(Message::kHeartbeat)};
  for (const NodeId node : get_cluster().list_nodes(kSouth))
    get_cluster().get_machine(node).set_wall_clock_skew(600s);
  v1::CommitRequest request = make_put("delayed", key, "new");
  add_put(request, "south/x", "new");
  ASSERT_TRUE(is_committed(wait_for_commit(start_commit(request, coordinator))));
  std::optional<Result<v1::ScanResponse>> page;
  client->scan(make_request(), {}, [&](Result<v1::ScanResponse> response) { page = std::move(response); });
  run_for(100ms);
  for (const FaultId hold : holds) get_network().remove_fault(hold);
  ASSERT_TRUE(wait_until([&] { return page.has_value(); }));
  EXPECT_EQ(page.value().value().records(0).value().text(), "new");
}

INSTANTIATE_TEST_SUITE_P(Prefixes, OwnerScanTest, testing::Values("north/{tag}/", "north/name/"),
                         [](const auto& test) { return test.index == 0 ? "Tagged" : "Untagged"; });

using ScanReadAheadTest = ScenarioTest;

// A volume's share of a page is less than one record.
TEST_F(ScanReadAheadTest, ReadsOfALongScanOfManyVolumesGrow) {
  constexpr int kVolumeCount = 32;
  constexpr int kRecordCount = 100 * kVolumeCount;
  start_cluster(
      {.copies_per_site = 1, .keyspaces = {{"north", kNorth, kVolumeCount}}, .scrub_interval = 2400h});
  Client& client = get_cluster().add_client(kNorth, {1});
  v1::CommitRequest commit;
  commit.set_transaction_id("load");
  for (int index = 0; index < kRecordCount; ++index)
    add_put(commit, fmt::format("north/scan/{}", index), "text");
  ASSERT_TRUE(is_committed(
      get_scenario().wait_for_call<v1::CommitResponse>([&](auto done) { client.commit(commit, {}, done); })));
  const auto read_count = count_messages([](const Message& message) { return message.has_scan_read(); });
  v1::ScanRequest request;
  request.set_prefix("north/scan/");
  request.set_limit(20);
  int record_count = 0;
  do {
    const auto page = get_scenario().wait_for_call<v1::ScanResponse>(
        [&](auto done) { client.scan(request, {.priority = WorkClass::kBatch}, done); });
    record_count += page.value().records_size();
    request.set_page_token(page->next_page_token());
  } while (!request.page_token().empty());
  EXPECT_EQ(record_count, kRecordCount);
  EXPECT_LE(*read_count, 6 * kVolumeCount);
}

using OwnerSnapshotMemoryTest = ScenarioTest;

// Each first page finds nearly 1 MB of writes that the store does not have yet.
TEST_F(OwnerSnapshotMemoryTest, ScansBeyondTheLimitContinueOnReplicatedSnapshots) {
  start_cluster({.copies_per_site = 1, .scrub_interval = 2400h});
  Client& client = get_cluster().add_client(kNorth);
  const auto send_request = [&](const std::string& page_token) {
    v1::ScanRequest request;
    request.set_prefix("north/scan/");
    request.set_limit(1);
    request.set_page_token(page_token);
    return get_scenario()
        .wait_for_call<v1::ScanResponse>([&](auto done) { client.scan(request, {}, done); })
        .value();
  };
  std::vector<std::string> tokens;
  for (int round = 0; round < 100; ++round) {
    v1::CommitRequest request;
    request.set_transaction_id(std::to_string(round));
    for (int index = 0; index < 45; ++index)
      add_put(request, fmt::format("north/scan/{:02}", index), fmt::format("{:.<20000}", round));
    ASSERT_TRUE(is_committed(get_scenario().wait_for_call<v1::CommitResponse>(
        [&](auto done) { client.commit(request, {}, done); })));
    tokens.push_back(send_request("").next_page_token());
  }
  const auto is_on_owner = [](const std::string& token) {
    return parse_page_token(token).value().owner_instance() != 0;
  };
  EXPECT_TRUE(is_on_owner(tokens.front()));
  EXPECT_LT(std::ranges::count_if(tokens, is_on_owner) * 45 * 20'000, 65 << 20);
  for (size_t round = 0; round < tokens.size(); ++round)
    EXPECT_EQ(send_request(tokens[round]).records(0).value().text(), fmt::format("{:.<20000}", round));
}

using SlowOwnerScanTest = ScenarioTest;

TEST_F(SlowOwnerScanTest, ScansBeyondTheReadBacklogAreRefusedAtOnce) {
  constexpr int kScanCount = 400;
  // One node's window would keep them from the owner. Those of many nodes would not.
  start_cluster(
      {.copies_per_site = 1, .control = {.admission = AdmissionLaw::kOff}, .scrub_interval = 2400h});
  ASSERT_TRUE(put_text("old"));
  Client& client = get_cluster().add_client(kNorth, {1}, {.route_to_owners = false, .max_retry_tokens = 0});
  get_cluster().get_disk(get_owner()).slow_down(60ms);
  v1::ScanRequest request;
  request.set_prefix("north/");
  int page_count = 0;
  int busy_count = 0;
  for (int index = 0; index < kScanCount; ++index) {
    client.scan(request, {.timeout = 20s}, [&](const Result<v1::ScanResponse>& page) {
      page_count += static_cast<int>(page && page->records_size() == 1);
      busy_count += static_cast<int>(!page && page.error().code == ErrorCode::kResourceExhausted);
    });
  }
  run_for(150ms);
  EXPECT_EQ(busy_count, kScanCount - 64);
  run_for(10s);
  EXPECT_EQ(page_count, 64);
  EXPECT_TRUE(get_scenario().wait_for_call<v1::ScanResponse>(
      [&](auto done) { client.scan(request, {.timeout = 20s}, std::move(done)); }));
}

// IS5. The parameter is the batch scans' prefix: several volumes fill the coordinator, and one fills its
// owner.
class BatchScanFloodTest : public ScenarioTest, public testing::WithParamInterface<std::string> {};

TEST_P(BatchScanFloodTest, LeavesRoomForACounterScanOfSeveralVolumes) {
  start_cluster({.copies_per_site = 1,
                 .keyspaces = {{"north", kNorth, 2}, {"south", kSouth, 1}, {"state", std::nullopt, 1}},
                 .control = {.admission = AdmissionLaw::kOff},
                 .scrub_interval = 2400h,
                 .disk = {.background_read_delay = 4s}});
  ASSERT_TRUE(put_text("old", "north/{tag}/x"));
  Client& client = get_cluster().add_client(kNorth, {1}, {.route_to_owners = false, .max_retry_tokens = 0});
  v1::ScanRequest request;
  request.set_prefix(GetParam());
  request.set_single_page(true);
  const auto busy_count = std::make_shared<int>(0);
  for (int index = 0; index < 100; ++index) {
    client.scan(request, {.priority = WorkClass::kBatch, .timeout = 20s},
                [=](const Result<v1::ScanResponse>& page) { *busy_count += page ? 0 : 1; });
  }
  run_for(1s);
  ASSERT_GT(*busy_count, 0);
  request.set_prefix("north/");
  EXPECT_TRUE(get_scenario().wait_for_call<v1::ScanResponse>(
      [&](auto done) { client.scan(request, {.timeout = 20s}, std::move(done)); }));
  run_for(20s);
}

INSTANTIATE_TEST_SUITE_P(Prefixes, BatchScanFloodTest, testing::Values("north/{tag}/", "north/"),
                         [](const auto& test) { return test.index == 0 ? "Tagged" : "Untagged"; });

TEST_F(SlowOwnerScanTest, CounterScanOfSeveralVolumesPassesBatchReadsWithAFewOnEachDisk) {
  constexpr Duration kBatchReadDelay = 500ms;
  start_cluster({.keyspaces = {{"north", kNorth, 12}, {"south", kSouth, 48}},
                 .scrub_interval = 24h,
                 .disk = {.background_read_delay = kBatchReadDelay, .cache_miss_probability = 1}});
  Client& client = get_cluster().add_client(kNorth);
  const auto measure_latency = [&](const std::string& prefix) {
    EXPECT_TRUE(put_text("text", prefix + "x"));
    run_for(5s);
    v1::ScanRequest request;
    request.set_prefix(prefix);
    request.set_limit(10);
    const Time start_time = get_cluster().get_world().now();
    const auto scan = [&](auto done) { client.scan(request, {.timeout = 10s}, std::move(done)); };
    EXPECT_EQ(get_scenario().wait_for_call<v1::ScanResponse>(scan).value().records_size(), 1);
    return get_cluster().get_world().now() - start_time;
  };
  // The store draws each delay from half of its mean upwards.
  EXPECT_LT(measure_latency("north/"), kBatchReadDelay / 2);
  EXPECT_GE(measure_latency("south/"), kBatchReadDelay / 2);
}

// Batch scans wait 10 to 30 s for the disk, and counters' scans do not.
class OwnerSnapshotEvictionTest : public ScenarioTest {
 protected:
  // The volume gets 64 continued scans, and then the batch scans.
  void SetUp() override {
    start_cluster({.copies_per_site = 1, .scrub_interval = 2400h, .disk = {.background_read_delay = 20s}});
    for (const char* key : {"north/a", "north/b", "north/c"}) ASSERT_TRUE(put_text("old", key));
    client_ = &get_cluster().add_client(kNorth, {1}, {.route_to_owners = false, .max_retry_tokens = 0});
    for (int index = 0; index < 64; ++index) ASSERT_TRUE(read_page(read_page().value().next_page_token()));
    v1::ScanRequest request;
    request.set_prefix("north/");
    // Admission control lets each node start one.
    for (const NodeId node : get_cluster().list_nodes()) {
      Client& client =
          get_cluster().add_client(kNorth, {node}, {.route_to_owners = false, .max_retry_tokens = 0});
      client.scan(request, {.priority = WorkClass::kBatch, .timeout = 60s},
                  [this](const Result<v1::ScanResponse>& page) {
                    batch_texts_.push_back(page ? page->records(2).value().text() : page.error().message);
                  });
    }
    run_for(5s);
  }

  Result<v1::ScanResponse> read_page(const std::string& page_token = "") {
    v1::ScanRequest request;
    request.set_prefix("north/");
    request.set_limit(1);
    request.set_page_token(page_token);
    return get_scenario().wait_for_call<v1::ScanResponse>(
        [&](auto done) { client_->scan(request, {}, std::move(done)); });
  }

  Client* client_ = nullptr;
  // The value of north/c that each finished batch scan read.
  std::vector<std::string> batch_texts_;
};

// N28
TEST_F(OwnerSnapshotEvictionTest, SnapshotOutlasts63NewerScansWhileOlderOnesAreBeingRead) {
  const std::string page_token = read_page().value().next_page_token();
  for (int index = 0; index < 63; ++index) ASSERT_TRUE(read_page());
  ASSERT_TRUE(put_text("new", "north/a"));
  ASSERT_TRUE(batch_texts_.empty());
  EXPECT_TRUE(read_page(page_token));
}

// N16: an evicted scan would open a newer snapshot, and queue its read again.
TEST_F(OwnerSnapshotEvictionTest, OnlyIdleSnapshotsAreEvicted) {
  ASSERT_TRUE(put_text("new", "north/c"));
  const std::string page_token = read_page().value().next_page_token();
  for (int index = 0; index < 200; ++index) ASSERT_TRUE(read_page());
  ASSERT_TRUE(put_text("new", "north/a"));
  const auto page = read_page(page_token);
  ASSERT_FALSE(page);
  EXPECT_EQ(page.error().code, ErrorCode::kAborted);
  ASSERT_TRUE(batch_texts_.empty());
  run_for(40s);
  EXPECT_EQ(batch_texts_, std::vector<std::string>(get_cluster().list_nodes().size(), "old"));
}

}  // namespace
}  // namespace twinstore::sim
