// Splits of volumes, and the rules S1 to S8 in journal/decisions/protocol-rules.md.
#include <gmock/gmock.h>

#include "cluster/outvoted_copy.h"
#include "controller/etcd/recovered_map.h"
#include "controller/feed_retention.h"
#include "scan/replica_scrubber.h"
#include "sim/loss_operator.h"
#include "tests/sim/commit_log_test.h"
#include "tests/sim/feed_checker.h"
#include "transaction/snapshot/snapshot_leases.h"

namespace twinstore::sim {
namespace {

// The first split of volume 1 creates this one.
constexpr VolumeId kChild = 4;
constexpr int kKeyCount = 60;

using Records = std::map<std::string, std::string>;

class VolumeSplitTest : public CommitLogTest {
 protected:
  const ClusterMap& get_map() { return get_cluster().get_map(); }

  // `index` is among the `volume_count` volumes that the keyspace will have.
  static std::string find_key(const std::string& prefix, uint32_t index, uint32_t volume_count = 2) {
    for (int number = 0;; ++number) {
      std::string key = fmt::format(fmt::runtime(prefix), number);
      if (get_volume_index(key, volume_count) == index) return key;
    }
  }

  Result<v1::ChangeResponse> request_split(uint32_t volume_count, const std::string& keyspace = "north") {
    v1::SplitKeyspaceRequest request;
    request.set_name(keyspace);
    request.set_volume_count(volume_count);
    Client& client = get_cluster().add_client(kSouth, get_cluster().list_nodes(kSouth));
    return get_scenario().wait_for_call<v1::ChangeResponse>(
        [&](auto done) { client.call_admin<v1::ChangeResponse>("SplitKeyspace", request, {}, done); });
  }

  size_t count_volumes() { return get_map().list_keyspace_volumes(*get_map().find_keyspace("north")).size(); }

  // Returns in the revision that adds the last volume.
  [[nodiscard]] bool start_split(uint32_t volume_count = 2) {
    return request_split(volume_count) && wait_until([&] { return count_volumes() == volume_count; });
  }

  [[nodiscard]] bool wait_for_purges() {
    return wait_until([&] {
      return std::ranges::none_of(get_map().get_volumes(),
                                  [](const auto& entry) { return entry.second.has_foreign_cells(); });
    });
  }

  void write_records(const std::string& text) {
    v1::CommitRequest request;
    request.set_transaction_id(text);
    for (int index = 0; index < kKeyCount; ++index) {
      const std::string key = fmt::format("north/scan/{:02}", index);
      add_put(request, key, records_[key] = text);
    }
    ASSERT_TRUE(is_committed(get_scenario().commit(request)));
  }

  Result<v1::ScanResponse> read_page(const v1::ScanRequest& request, Client* client = nullptr) {
    return get_scenario().wait_for_call<v1::ScanResponse>(
        [&](auto done) { (client != nullptr ? *client : get_client()).scan(request, {}, done); });
  }

  // Follows the page tokens, and expects no key twice.
  Result<Records> scan_records(v1::ScanRequest request, Client* client = nullptr) {
    Records records;
    do {
      const Result<v1::ScanResponse> page = read_page(request, client);
      if (!page) return tl::unexpected(page.error());
      for (const v1::Record& record : page->records())
        EXPECT_TRUE(records.emplace(record.key(), record.value().text()).second) << record.key();
      request.set_page_token(page->next_page_token());
    } while (!request.page_token().empty());
    return records;
  }

  static v1::ScanRequest make_scan(const std::string& page_token = "") {
    v1::ScanRequest request;
    request.set_prefix("north/scan/");
    request.set_limit(kKeyCount / 3);
    request.set_page_token(page_token);
    return request;
  }

  std::vector<std::string> open_partitions(uint32_t count) {
    v1::ScanRequest request = make_scan();
    request.set_partition_count(count);
    const v1::ScanResponse response = read_page(request).value();
    return {response.partition_tokens().begin(), response.partition_tokens().end()};
  }

  void read_feed(FeedChecker& feed, const std::string& prefix, Timestamp version = 0) {
    v1::ReadChangesRequest request;
    request.set_prefix(prefix);
    for (int count = 0; feed.token.empty() || feed.complete_version < version; ++count) {
      ASSERT_LT(count, 100);
      request.set_token(feed.token);
      const auto page = get_scenario().wait_for_call<v1::ReadChangesResponse>(
          [&](auto done) { get_client().read_changes(request, {}, done); });
      ASSERT_TRUE(page) << page.error().message;
      feed.add_page(*page);
      run_for(100ms);
    }
  }

  // Returns a node that owns nothing, and whose map stays as it is.
  NodeId freeze_map_of_one_node() {
    const NodeId node = find_coordinator();
    get_cluster().get_disk(node).fail();
    run_for(3s);
    EXPECT_TRUE(wait_for_full_redundancy());
    map_fault_ = drop_messages(Message::kMapUpdate, {node});
    return node;
  }

  Client& get_client() {
    return *(client_ != nullptr ? client_ : client_ = &get_cluster().add_client(kSouth));
  }

  const std::string parent_key_ = find_key("north/x{}", 0);
  const std::string child_key_ = find_key("north/x{}", 1);
  Records records_;
  FaultId map_fault_ = 0;
  Client* client_ = nullptr;
};

TEST_F(VolumeSplitTest, RoutesFollowTheDocumentedFormula) {
  ASSERT_TRUE(start_split(8));
  std::map<uint32_t, VolumeId> volumes;
  for (int number = 0; number < 200; ++number) {
    const std::string key = fmt::format("north/{}", number);
    const VolumeId volume = get_map().find_key_volume(key);
    EXPECT_EQ(volumes.try_emplace(get_volume_index(key, 8), volume).first->second, volume) << key;
  }
  EXPECT_THAT(
      std::vector(std::views::values(volumes).begin(), std::views::values(volumes).end()),
      testing::UnorderedElementsAreArray(get_map().list_keyspace_volumes(*get_map().find_keyspace("north"))));
}

TEST_F(VolumeSplitTest, RefusesOtherVolumeCounts) {
  for (const uint32_t count : {0U, 3U, 65536U, 1U << 31})
    EXPECT_THAT(request_split(count).error().message,
                testing::HasSubstr("1 times a power of two, up to 32768"));
  EXPECT_EQ(request_split(2, "east").error().code, ErrorCode::kNotFound);
  for (int repetition = 0; repetition < 2; ++repetition) ASSERT_TRUE(request_split(4));
  EXPECT_EQ(get_target_volume_count(*get_map().find_keyspace("north")), 4);
  EXPECT_FALSE(request_split(2));
}

TEST_F(VolumeSplitTest, CommitsOnlyPause) {
  ASSERT_TRUE(request_split(4));
  Duration max_latency{};
  for (int index = 0; count_volumes() < 4 || !get_cluster().is_fully_redundant(); ++index) {
    const Time start_time = get_scenario().get_world().now();
    // Without a client's resends.
    const PendingCommit commit = start_single_call(
        make_increments(fmt::format("add-{}", index), {"north/sum/a", "north/sum/b", "north/sum/c"}),
        1 + (index % 6), 3s);
    ASSERT_TRUE(wait_for_commit(commit));
    max_latency = std::max(max_latency, get_scenario().get_world().now() - start_time);
  }
  EXPECT_LT(max_latency, 150ms);
}

TEST_F(VolumeSplitTest, ResendsFindTheirOutcomes) {
  std::vector<std::pair<v1::CommitRequest, Timestamp>> commits;
  for (int index = 0; index < 16; ++index) {
    v1::CommitRequest request = make_increments(fmt::format("fee-{}", index), {child_key_});
    if (index % 2 == 0) request.set_outcome_key(fmt::format("north/office{}", index));
    commits.emplace_back(request, get_scenario().commit(request).value().version());
  }
  ASSERT_TRUE(start_split(4) && wait_for_purges());
  for (const auto& [request, version] : commits)
    EXPECT_EQ(get_scenario().commit(request).value().version(), version);
  EXPECT_EQ(read_value(child_key_).integer(), 5 * commits.size());
  // Both volumes keep the other's outcomes until they expire, and a backup must get each once.
  v1::ScanRequest request;
  request.set_outcome_keyspace("north");
  EXPECT_EQ(scan_records(request).value().size(), commits.size());
}

TEST_F(VolumeSplitTest, S3_RecordThatTheParentHasNotLoggedReachesBothVolumes) {
  const FaultId decisions = drop_messages(Message::kDecision);
  ASSERT_TRUE(commit_at(find_coordinator(), make_increments("both", {parent_key_, child_key_})));
  // The parent applies the record and reports it, while the child has not asked for it yet.
  const FaultId barrier = drop_selected_messages([](const Message& message) {
    return std::ranges::count(message.barrier_request().volumes(), kChild) > 0;
  });
  ASSERT_TRUE(start_split());
  get_network().remove_fault(decisions);
  run_for(100ms);
  ASSERT_TRUE(fail_owner(1));
  run_for(3s);
  get_network().remove_fault(barrier);
  EXPECT_EQ(read_value(parent_key_).integer(), 5);
  EXPECT_EQ(read_value(child_key_).integer(), 5);
}

TEST_F(VolumeSplitTest, S3_NextOwnerOfTheLogDeliversToBothVolumes) {
  const NodeId coordinator = find_coordinator();
  const FaultId decisions = drop_messages(Message::kDecision);
  ASSERT_TRUE(commit_at(coordinator, make_increments("both", {parent_key_, child_key_})));
  const FaultId barrier = drop_messages(Message::kBarrierRequest);
  ASSERT_TRUE(start_split());
  cut_power({coordinator});
  run_for(3s);
  for (const FaultId fault : {decisions, barrier}) get_network().remove_fault(fault);
  EXPECT_EQ(read_value(child_key_).integer(), 5);
}

TEST_F(VolumeSplitTest, S3_LastCopyOfTheChildShowsTheRecord) {
  drop_messages(Message::kDecision);
  ASSERT_TRUE(commit_at(find_coordinator(), make_put("put", child_key_, "acknowledged")));
  run_for(1s);
  drop_messages(Message::kBarrierRequest);
  ASSERT_TRUE(start_split());
  run_for(1s);
  for (const NodeId node : list_other_nodes(get_owner(kChild))) get_cluster().get_disk(node).fail();
  run_for(5s);
  // The read may fail, since not every log has a copy on that disk.
  if (const Result<v1::Record> record = get_scenario().get(child_key_))
    EXPECT_EQ(record->value().text(), "acknowledged");
}

// The limits have their real proportion, in KiB instead of MiB.
class SmallFrameSplitTest : public VolumeSplitTest {
 protected:
  void SetUp() override {
    CommitLimits limits = get_commit_limits();
    limits.counter.log_bytes = limits.counter.volume_bytes = 48 << 10;
    start_cluster(
        {.commit_limits = limits, .scrub_interval = 24h, .network = {.max_message_bytes = 64 << 10}});
  }
};

TEST_F(SmallFrameSplitTest, S3_BacklogOfBothVolumesExceedsOneMessage) {
  drop_messages(Message::kDecision);
  const std::string text(4000, 'x');
  const NodeId coordinator = find_coordinator();
  for (int index = 0; index < 10; ++index)
    ASSERT_TRUE(
        commit_at(coordinator, make_put(std::to_string(index), fmt::format("north/{}", index), text)));
  const auto omission_count = count_messages(
      [](const Message& message) { return !message.barrier_reply().omitted_volumes().empty(); });
  ASSERT_TRUE(start_split());
  for (int index = 0; index < 10; ++index) EXPECT_EQ(read_value(fmt::format("north/{}", index)).text(), text);
  EXPECT_GT(*omission_count, 0);
}

TEST_F(VolumeSplitTest, S4_ParentIgnoresRequestsOfAnOutdatedMap) {
  ASSERT_TRUE(put_text("old", child_key_));
  const NodeId node = freeze_map_of_one_node();
  ASSERT_TRUE(start_split() && wait_for_purges());
  ASSERT_TRUE(put_text("new", child_key_, &get_scenario().add_client(list_other_nodes(node))));
  RecordingClient& client = get_scenario().add_client({node});
  const Result<v1::Record> record = get_scenario().get(child_key_, 2s, &client);
  EXPECT_FALSE(record) << record->ShortDebugString();

  // Requests that are waiting when the map arrives go to the child.
  const PendingCommit commit =
      start_single_call(make_increments("add", {find_key("north/sum/{}", 1)}), node, 3s);
  std::optional<Result<v1::GetResponse>> response;
  client.get({child_key_}, {}, [&](Result<v1::GetResponse> result) { response = std::move(result); });
  run_for(200ms);
  get_network().remove_fault(map_fault_);
  EXPECT_TRUE(wait_for_commit(commit));
  ASSERT_TRUE(wait_until([&] { return response.has_value(); }));
  EXPECT_EQ(response->value().records(0).value().text(), "new");
}

TEST_F(VolumeSplitTest, S5_ScanOfAnOutdatedMapMissesNoRecord) {
  write_records("old");
  Client& client = get_cluster().add_client(kNorth, {freeze_map_of_one_node()});
  ASSERT_TRUE(start_split() && wait_for_purges());
  v1::ScanRequest request = make_scan();
  request.set_limit(kKeyCount);
  std::optional<Result<v1::ScanResponse>> page;
  client.scan(request, {}, [&](Result<v1::ScanResponse> result) { page = std::move(result); });
  run_for(200ms);
  get_network().remove_fault(map_fault_);
  ASSERT_TRUE(wait_until([&] { return page.has_value(); }));
  EXPECT_EQ(page->value().records_size(), kKeyCount);
}

// The purge reads the disk in the background.
class SlowPurgeTest : public VolumeSplitTest {
 protected:
  void SetUp() override { start_cluster({.scrub_interval = 2400h, .disk = {.background_read_delay = 2s}}); }
};

TEST_F(SlowPurgeTest, S5_ScanOmitsForeignCells) {
  write_records("old");
  ASSERT_TRUE(start_split());
  run_for(300ms);
  write_records("new");
  v1::ScanRequest request = make_scan();
  request.set_limit(2 * kKeyCount);
  EXPECT_EQ(scan_records(request).value(), records_);
}

TEST_F(VolumeSplitTest, S5_SnapshotOutlastsSplitsPurgesAndRestarts) {
  write_records("old");
  const Records snapshot = records_;
  const v1::ScanRequest request = make_scan(open_partitions(1).at(0));
  ASSERT_TRUE(start_split(4) && wait_for_purges());
  // The parent's log has only the purge for the children's keys.
  write_records("new");
  EXPECT_EQ(scan_records(request).value(), snapshot);
  v1::ScanRequest unfinished = request;
  unfinished.set_page_token(read_page(request).value().next_page_token());
  for (const DiskId disk : {get_owner(), get_south_member()}) {
    restart({disk});
    ASSERT_TRUE(wait_for_full_redundancy());
    run_for(4s);
    ASSERT_TRUE(read_page(unfinished));
  }
  EXPECT_EQ(scan_records(request).value(), snapshot);
}

// The scans are a counter's, with small pages, so only the owner has their snapshots.
TEST_F(VolumeSplitTest, OwnerSnapshotOutlastsSplitsAndTheMovesAfterThem) {
  write_records("old");
  const Records snapshot = records_;
  v1::ScanRequest request = make_scan();
  request.set_limit(1);
  const auto step_count = count_messages([](const Message& message) { return message.has_snapshot_step(); });
  Records records;
  const auto read_next_page = [&] {
    const Result<v1::ScanResponse> page = read_page(request);
    ASSERT_TRUE(page) << page.error().message;
    records.emplace(page->records(0).key(), page->records(0).value().text());
    request.set_page_token(page->next_page_token());
  };
  read_next_page();
  ASSERT_EQ(*step_count, 0);
  write_records("new");
  ASSERT_TRUE(request_split(8));
  // The coordinator drops what it has read ahead after 10 s.
  for (int count = 0; count < 10; ++count) {
    run_for(11s);
    ASSERT_NO_FATAL_FAILURE(read_next_page());
  }
  records.merge(scan_records(request).value());
  EXPECT_EQ(records, snapshot);
}

TEST_F(VolumeSplitTest, OwnerSnapshotOutlastsTheMoveOfItsCopy) {
  write_records("old");
  const Records snapshot = records_;
  const v1::ScanResponse first_page = read_page(make_scan()).value();
  write_records("new");
  const DiskId owner = get_owner();
  v1::SetDrainingRequest drain;
  drain.set_node(get_map().get_node(owner).name());
  drain.set_is_draining(true);
  ASSERT_TRUE(get_scenario().wait_for_call<v1::ChangeResponse>(
      [&](auto done) { get_client().call_admin<v1::ChangeResponse>("SetDraining", drain, {}, done); }));
  ASSERT_TRUE(wait_until([&] { return !get_copy_disks(get_volume()).contains(owner); }));
  run_for(5s);
  Records records = scan_records(make_scan(first_page.next_page_token())).value();
  for (const v1::Record& record : first_page.records()) records.emplace(record.key(), record.value().text());
  EXPECT_EQ(records, snapshot);
  run_for(kSnapshotLease);
  EXPECT_EQ(get_cluster().get_disk(owner).get_visible_cells().find_volume(1), nullptr);
}

// The parameter is the time that a disk needs to write cells, and so to fork.
class ScannedSplitTest : public VolumeSplitTest, public testing::WithParamInterface<Duration> {
 protected:
  void SetUp() override {
    start_cluster({.copies_per_site = 1,
                   .keyspaces = {{"north", kNorth, 3}, {"south", kSouth, 1}, {"state", std::nullopt, 1}},
                   .scrub_interval = 24h,
                   .disk = {.write_latency = GetParam()}});
  }
};

INSTANTIATE_TEST_SUITE_P(ForkDurations, ScannedSplitTest, testing::Values<Duration>(1ms, 100ms, 200ms));

TEST_P(ScannedSplitTest, NoFirstPageFails) {
  constexpr size_t kVolumeCount = 48;
  write_records("old");
  ASSERT_TRUE(request_split(kVolumeCount));
  Client& client = get_cluster().add_client(kSouth, {4}, {.route_to_owners = false, .max_retry_tokens = 0});
  v1::ScanRequest request = make_scan();
  request.set_limit(kKeyCount);
  while (count_volumes() < kVolumeCount) {
    // The timeout covers one fork and two attempts, on the slowest disks too.
    const auto page = get_scenario().wait_for_call<v1::ScanResponse>(
        [&](auto done) { client.scan(request, {.timeout = 5s}, done); });
    ASSERT_TRUE(page) << page.error().message;
    ASSERT_EQ(page->records_size(), kKeyCount);
  }
}

// Its first page takes longer than the interval between splits.
TEST_F(SlowPurgeTest, SplitDuringTheFirstPageKeepsTheSnapshot) {
  write_records("old");
  const auto pin_count = count_messages([](const Message& message) {
    return message.has_snapshot_step() && message.snapshot_step().timestamp() == 0 &&
           message.snapshot_step().priority() == static_cast<uint32_t>(WorkClass::kBatch);
  });
  v1::ScanRequest request = make_scan();
  request.set_outcome_keyspace("north");
  request.clear_prefix();
  std::optional<Result<v1::ScanResponse>> page;
  get_client().scan(request, {.priority = WorkClass::kBatch, .timeout = 20s},
                    [&](Result<v1::ScanResponse> result) { page = std::move(result); });
  run_for(100ms);
  ASSERT_TRUE(start_split());
  ASSERT_FALSE(page);
  ASSERT_TRUE(wait_until([&] { return page.has_value(); }));
  EXPECT_EQ(page->value().records_size(), 1);
  EXPECT_EQ(*pin_count, 1);
}

TEST_F(VolumeSplitTest, S6_PartitionsKeepTheirKeys) {
  write_records("old");
  ASSERT_TRUE(start_split(4));
  const auto read_partitions = [&] {
    std::vector<Records> partitions;
    for (const std::string& token : open_partitions(3))
      partitions.push_back(scan_records(make_scan(token)).value());
    return partitions;
  };
  const std::vector<Records> partitions = read_partitions();
  EXPECT_EQ(partitions[0].size() + partitions[1].size() + partitions[2].size(), kKeyCount);
  ASSERT_TRUE(start_split(16));
  EXPECT_EQ(read_partitions(), partitions);
}

TEST_F(VolumeSplitTest, S7_FeedsContinueFromBeforeTheSplits) {
  const std::string tag = find_key("north/{{{}}}/", 3, 4);
  FeedChecker feed;
  FeedChecker tag_feed;
  read_feed(feed, "");
  read_feed(tag_feed, tag);
  std::vector<std::string> keys{tag + "sum", "south/sum"};
  for (uint32_t index = 0; index < 4; ++index) keys.push_back(find_key("north/sum{}", index, 4));
  Timestamp version = 0;
  for (const uint32_t volume_count : {1, 2, 4}) {
    ASSERT_TRUE(start_split(volume_count));
    version =
        get_scenario().commit(make_increments(fmt::format("add-{}", volume_count), keys)).value().version();
    wait_for_volume_logs();
  }
  read_feed(feed, "", version);
  read_feed(tag_feed, tag, version);
  EXPECT_EQ(feed.versions.size(), 3 * keys.size());
  EXPECT_EQ(tag_feed.versions.size(), 3);
  for (const std::string& key : keys) EXPECT_EQ(feed.records[key].value().integer(), 15) << key;
}

TEST_F(VolumeSplitTest, S7_PageOfAnOutdatedMapDoesNotPassTheSplit) {
  FeedChecker feed;
  Client& client = get_cluster().add_client(kNorth, {freeze_map_of_one_node()});
  // A read ends with an epoch, so the position must be the last entry before the split.
  read_feed(feed, "north/");
  read_feed(feed, "north/", get_scenario().put("south/x", "later").value().version());
  ASSERT_TRUE(start_split() && wait_for_purges());
  // The parent's log gets more entries than the child's.
  Timestamp version = 0;
  for (const std::string& key : {child_key_, parent_key_, parent_key_}) {
    version = get_scenario().commit(make_increments("", {key})).value().version();
    wait_for_volume_logs();
  }
  v1::ReadChangesRequest request;
  request.set_prefix("north/");
  request.set_token(feed.token);
  std::optional<Result<v1::ReadChangesResponse>> page;
  client.read_changes(request, {}, [&](auto result) { page = std::move(result); });
  run_for(50ms);
  get_network().remove_fault(map_fault_);
  ASSERT_TRUE(wait_until([&] { return page.has_value(); }));
  feed.add_page(page->value());
  read_feed(feed, "north/", version);
  EXPECT_EQ(feed.versions.size(), 3);
}

TEST_F(VolumeSplitTest, SiteThatMissedTheSplitCanBeSalvaged) {
  write_records("old");
  run_for(3s);
  ASSERT_TRUE(start_split());
  cut_power(get_cluster().list_nodes(kNorth));
  ASSERT_TRUE(put_text("lost", child_key_) && wait_for_purges());
  cut_power(get_cluster().list_nodes(kSouth));
  restart(get_cluster().list_nodes(kNorth));
  run_for(5s);
  Client& client = *(client_ = &get_cluster().add_client(kNorth, get_cluster().list_nodes(kNorth)));
  ASSERT_TRUE(get_scenario().wait_for_call<v1::ChangeResponse>(
      [&](auto done) { declare_lost(client, {"south"}, done); }));
  ASSERT_EQ(get_scenario().get_world().get_violation(), std::nullopt);
  // The invariants assume that no committed entry is lost.
  get_scenario().get_world().ignore_violations();
  end_without_recovery();
  v1::AcceptLossRequest request;
  for (const auto& [id, volume] : get_map().get_all_volumes()) request.add_volumes(id);
  for (const bool is_dry_run : {true, false}) {
    request.set_is_dry_run(is_dry_run);
    const auto response = get_scenario().wait_for_call<v1::ChangeResponse>(
        [&](auto done) { client.call_admin<v1::ChangeResponse>("AcceptLoss", request, {}, done); });
    ASSERT_TRUE(response) << response.error().message;
    request.set_confirmation_code(response->confirmation_code());
  }
  run_for(10s);
  EXPECT_EQ(scan_records(make_scan()).value(), records_);
  EXPECT_TRUE(put_text("written", child_key_));
  // The map shows the purges as finished, but the salvaged copies precede them.
  for (const VolumeId volume : {1U, kChild}) {
    const VolumeCells& stored =
        *get_cluster().get_disk(get_owner(volume)).get_visible_cells().find_volume(volume);
    EXPECT_LT(stored.generations.begin()->second.size(), kKeyCount);
  }
}

class SlowForkTest : public VolumeSplitTest {
 protected:
  void SetUp() override { start_cluster({.disk = {.write_latency = 150ms}}); }
};

TEST_F(SlowForkTest, S1_ForkThatNoDiskHasFinishedIsRepeated) {
  write_records("old");
  run_for(3s);
  ASSERT_TRUE(start_split());
  run_for(50ms);
  restart(get_cluster().list_nodes());
  ASSERT_TRUE(wait_for_full_redundancy());
  EXPECT_EQ(scan_records(make_scan()).value(), records_);
}

class SlowerForkTest : public VolumeSplitTest {
 protected:
  // A fork then outlasts the interval between splits.
  void SetUp() override { start_cluster({.disk = {.write_latency = 700ms}}); }
};

TEST_F(SlowerForkTest, DiskForksOneVolumeAtATime) {
  for (const char* keyspace : {"north", "south", "state"}) ASSERT_TRUE(request_split(2, keyspace));
  int max_paused_count = 0;
  ASSERT_TRUE(wait_until([&] {
    std::map<DiskId, int> paused_counts;
    for (const auto& [id, volume] : get_map().get_volumes()) {
      if (!volume.has_origin() || volume.activated_epoch() >= volume.origin().epoch()) continue;
      for (const wire::Member& member : volume.config().members())
        max_paused_count = std::max(max_paused_count, ++paused_counts[member.disk()]);
    }
    return get_map().get_volumes().size() == 6;
  }));
  EXPECT_EQ(max_paused_count, 1);
}

// The parameter is the number of volumes. Balance begins after 60 s, and moves a parent and its child off
// different disks.
class BalancedSplitTest : public VolumeSplitTest, public testing::WithParamInterface<uint32_t> {
 protected:
  void SetUp() override { start_cluster(1); }
};

INSTANTIATE_TEST_SUITE_P(VolumeCounts, BalancedSplitTest, testing::Values(2, 8));

TEST_P(BalancedSplitTest, S7_FeedContinuesAfterBalanceHasSeparatedTheVolumes) {
  FeedChecker feed;
  read_feed(feed, "north/");
  std::vector<std::string> keys(GetParam());
  for (uint32_t index = 0; index < keys.size(); ++index)
    keys[index] = find_key("north/sum{}", index, GetParam());
  const Timestamp version = get_scenario().commit(make_increments("add", keys)).value().version();
  // A fork copies only the entries that are not applied.
  run_for(2s);
  ASSERT_TRUE(start_split(GetParam()) && wait_for_purges());
  run_for(90s);
  read_feed(feed, "north/", version);
  EXPECT_EQ(feed.versions.size(), keys.size());

  for (const PeerId peer : get_cluster().list_peers())
    get_cluster().get_machine(peer).set_wall_clock_skew(kMinFeedRetention);
  EXPECT_TRUE(wait_until([&] {
    return std::ranges::all_of(get_map().get_volumes(),
                               [](const auto& entry) { return entry.second.stale().empty(); });
  }));
}

class TwoCopySplitTest : public VolumeSplitTest {
 protected:
  void SetUp() override { start_cluster({.copies_per_site = 2, .scrub_interval = 24h}); }
};

// A fork copies the unapplied entries, which are all that a log-only member has.
TEST_F(TwoCopySplitTest, ReturningDiskDeletesAnUnlistedLogThatItHasNoRoomToFork) {
  const DiskId original = get_south_member();
  const DiskId replacement = find_coordinator(1, kSouth);
  cut_power({original});
  ASSERT_TRUE(wait_until([&] { return is_member(replacement) && is_activated(); }));
  // These values are staged, so the commit logs take no space for them.
  for (int index = 0; index < 20; ++index) ASSERT_TRUE(put_text(fmt::format("{:x<500000}", index)));
  run_for(1s);
  ASSERT_TRUE(find_member(get_volume().config(), replacement)->is_log_only());
  Disk& disk = get_cluster().get_disk(replacement);
  disk.set_capacity(disk.measure_usage().used_bytes * 100 / 70);
  cut_power({replacement});
  restart({original});
  ASSERT_TRUE(wait_until([&] { return is_in_sync(original) && get_volume().stale().empty(); }));
  ASSERT_TRUE(start_split() && wait_for_purges());

  restart({replacement});
  run_for(10s);
  EXPECT_TRUE(disk.is_open());
  EXPECT_EQ(disk.get_open_count(), 2);
  EXPECT_TRUE(get_cluster().is_fully_redundant());
}

TEST_F(TwoCopySplitTest, UnlistedCopyForksOnceTheChildHasNoWorkingCopy) {
  ASSERT_TRUE(put_text("old", child_key_));
  run_for(2s);
  const DiskId former = get_south_member();
  get_cluster().get_disk(former).fail();
  ASSERT_TRUE(wait_until([&] { return !get_copy_disks(get_volume()).contains(former); }));
  ASSERT_TRUE(start_split() && wait_for_purges());
  for (const DiskId disk : get_copy_disks(get_volume(kChild))) get_cluster().get_disk(disk).fail();
  run_for(3s);
  get_cluster().get_disk(former).heal();
  EXPECT_TRUE(wait_until(
      [&] { return get_cluster().get_disk(former).get_image().cells.find_volume(kChild) != nullptr; }));
}

// One copy has another value of a key that goes to the child. The map gets the split, but not the result of
// the scrub that has compared that copy just before.
class SplitAfterScrubTest : public VolumeSplitTest {
 protected:
  void SetUp() override {
    start_cluster({.nodes_per_site = 2, .groups_per_site = 2});
    end_without_recovery();
    ASSERT_TRUE(put_text("right", child_key_));
    run_for(5s);
  }

  void alter_cell(DiskId id) {
    Disk& disk = get_cluster().get_disk(id);
    std::string cell = disk.get_visible_cells().find_volume(1)->generations.begin()->second.at(child_key_);
    cell.back() ^= 1;
    disk.alter_cell(1, child_key_, cell);
  }

  void expect_inherited_verdict(DiskId disk) {
    ASSERT_TRUE(wait_until([&] { return is_outvoted(get_volume(kChild), disk); }));
    EXPECT_LT(get_volume(kChild).last_scrub().epoch(), get_volume(kChild).origin().epoch());
  }
};

TEST_F(SplitAfterScrubTest, ChildsCopyOnAnOutvotedMemberIsOutvoted) {
  const DiskId member = get_south_member();
  alter_cell(member);
  // The result is reported once the member has confirmed it.
  const auto is_verdict = [](const Message& message) { return message.scan_read().is_outvoted(); };
  const auto verdict_count = count_messages(is_verdict);
  const FaultId fault = hold_selected_messages(is_verdict);
  ASSERT_TRUE(wait_until([&] { return *verdict_count > 0; }));
  ASSERT_TRUE(start_split());
  get_network().remove_fault(fault);
  expect_inherited_verdict(member);
}

TEST_F(SplitAfterScrubTest, ChildOfAnOutvotedOwnerNeverServesItsCopy) {
  const DiskId owner = get_owner();
  ASSERT_TRUE(start_split());
  // No node has the split yet, so the next scrub still compares the whole volume.
  const FaultId fault = hold_messages(Message::kMapUpdate);
  alter_cell(owner);
  const auto verdict_count = count_messages([](const Message& message) {
    return message.scan_read().volume() == 1 && message.scan_read().passed_snapshot_id() != 0;
  });
  ASSERT_TRUE(wait_until([&] { return *verdict_count > 0; }));
  get_network().remove_fault(fault);
  EXPECT_EQ(read_value(child_key_).text(), "right");
  expect_inherited_verdict(owner);
}

TEST_F(SplitAfterScrubTest, CutOffMemberStopsAnsweringTheChildsScans) {
  const DiskId member = get_south_member();
  alter_cell(member);
  const auto is_verdict = [](const Message& message) { return message.scan_read().is_outvoted(); };
  const auto verdict_count = count_messages(is_verdict);
  drop_selected_messages(is_verdict);
  ASSERT_TRUE(wait_until([&] { return *verdict_count > 0; }));
  ASSERT_TRUE(start_split());
  Client& client = get_cluster().add_client(kSouth, {member});
  v1::ScanRequest request;
  // The second of two partitions is the child.
  request.set_prefix(child_key_);
  request.set_partition_count(2);
  request.set_page_token(read_page(request, &client).value().partition_tokens(1));
  request.clear_partition_count();
  run_for(100ms);
  isolate(member);
  ASSERT_EQ(read_page(request, &client).value().records_size(), 1);
  // Each request renews the snapshot's lease.
  const Time end_time = get_scenario().get_world().now() + kComparedCopyLease;
  for (; get_scenario().get_world().now() < end_time; run_for(1s)) std::ignore = read_page(request, &client);
  const Result<v1::ScanResponse> page = read_page(request, &client);
  EXPECT_FALSE(page) << page->records(0).value().text();
}

// The parameter is the number of the child's four copies that have the parent's records, the owner's first.
class ForkCheckTest : public VolumeSplitTest, public testing::WithParamInterface<size_t> {
 protected:
  void SetUp() override {
    start_cluster({.nodes_per_site = 2, .groups_per_site = 2, .scrub_interval = 24h * 365});
    ASSERT_TRUE(put_text("parent", parent_key_) && put_text("child", child_key_));
    run_for(5s);
    const std::string cell =
        get_cluster().get_disk(1).get_visible_cells().find_volume(1)->generations.begin()->second.at(
            parent_key_);
    const FaultId digests =
        drop_selected_messages([](const Message& message) { return message.scan_read().is_digest(); });
    ASSERT_TRUE(start_split() && wait_for_purges());
    run_for(5s);
    for (size_t index = 0; index < GetParam(); ++index)
      get_cluster().get_disk(1 + ((get_owner(kChild) - 1 + index) % 4)).alter_cell(kChild, parent_key_, cell);
    // The first check, whose snapshot is older, times out.
    run_for(35s);
    get_network().remove_fault(digests);
  }

  const wire::ScrubResult& get_scrub() { return get_volume(kChild).last_scrub(); }
};

TEST_P(ForkCheckTest, MisforkedCopiesAreRebuiltOrReported) {
  ASSERT_TRUE(wait_until([&] { return get_scrub().fork_check_revision() != 0; }));
  EXPECT_EQ(get_scrub().are_all_misforked(), GetParam() == 4);
  EXPECT_EQ(get_scrub().misforked_disks_size(), GetParam() % 4);
  ASSERT_TRUE(wait_until([&] { return get_scrub().mismatched_disks().empty(); }));
  EXPECT_EQ(get_scrub().are_all_misforked(), GetParam() == 4);
  EXPECT_EQ(read_value(child_key_).text(), "child");
  // No further scrub is due.
  const uint64_t seconds = get_scrub().time_seconds();
  run_for(30s);
  EXPECT_EQ(get_scrub().time_seconds(), seconds);
  if (GetParam() == 4) end_without_recovery();
}

INSTANTIATE_TEST_SUITE_P(CopyCounts, ForkCheckTest, testing::Range<size_t>(0, 5));

class AutomaticSplitTest : public VolumeSplitTest {
 protected:
  void SetUp() override { start_cluster({.splits_large_volumes = true}); }
};

TEST_F(AutomaticSplitTest, KeyspaceDoublesOnceForEachGrowth) {
  const auto set_percent = [&](VolumeId volume, uint32_t percent) {
    for (Disk& disk : get_cluster().get_disks()) disk.set_volume_percent(volume, percent);
    run_for(5s);
  };
  set_percent(1, 5);
  EXPECT_EQ(count_volumes(), 1);
  set_percent(1, 6);
  EXPECT_EQ(count_volumes(), 2);
  // The sizes include the foreign cells until their tables are compacted.
  set_percent(kChild, 6);
  EXPECT_EQ(count_volumes(), 2);
  for (const VolumeId volume : {1U, kChild}) set_percent(volume, 3);
  // As from one huge tag.
  set_percent(1, 20);
  EXPECT_EQ(count_volumes(), 2);
  set_percent(kChild, 6);
  EXPECT_EQ(count_volumes(), 4);
}

// The parameter is the time from the split's revision to the fault.
class InterruptedSplitTest : public VolumeSplitTest, public testing::WithParamInterface<Duration> {
 protected:
  void SetUp() override {
    start_cluster({.seed = static_cast<uint64_t>(GetParam() / 1ms),
                   .scrub_interval = 24h,
                   .disk = {.sync_latency = 4ms, .write_latency = 4ms, .flush_interval = 60s}});
    write_records("old");
    start_workload({.client_count = 3, .max_think_time = 20ms});
    base_map_ = get_map().make_complete_update();
    ASSERT_TRUE(start_split());
    run_for(GetParam());
  }

  void expect_records() {
    ASSERT_TRUE(wait_for_full_redundancy());
    ASSERT_TRUE(put_text("written", child_key_));
    EXPECT_EQ(scan_records(make_scan()).value(), records_);
  }

  wire::MapUpdate base_map_;
};

INSTANTIATE_TEST_SUITE_P(Delays, InterruptedSplitTest,
                         testing::Values<Duration>(1ms, 8ms, 15ms, 30ms, 60ms, 70ms, 80ms, 120ms));

TEST_P(InterruptedSplitTest, S1_BlackoutLosesNothing) {
  cut_power(get_cluster().list_nodes());
  run_for(1s);
  get_cluster().heal();
  expect_records();
}

TEST_P(InterruptedSplitTest, S2_LossOfTheOwnersSiteLosesNothing) {
  cut_power(get_cluster().list_peers(kNorth));
  get_scenario().require_progress(kFailoverTimeout);
  EXPECT_EQ(scan_records(make_scan()).value(), records_);
}

TEST_P(InterruptedSplitTest, RunningNodeSurvivesARecoveredMapWithoutTheSplit) {
  const NodeId survivor = get_owner(kChild);
  std::vector<PeerId> others = get_cluster().list_peers();
  std::erase(others, survivor);
  const FaultId isolation = isolate(survivor);
  cut_power(others);
  ClusterMap map;
  ASSERT_TRUE(map.apply(base_map_));
  get_cluster().get_metadata().replace_map(make_recovered_map(map, {}, 3, 0));
  // The other nodes start later, because the map would first regain the split from their outlines.
  for (const PeerId peer : others) {
    if (peer >= kFirstControllerId) get_cluster().start(peer);
  }
  run_for(2s);
  start_commit(make_put("pending", find_key("north/pending{}", 1), "pending"), survivor);
  get_network().remove_fault(isolation);
  run_for(2s);
  restart(others);
  expect_records();
}

TEST_P(InterruptedSplitTest, ForcedRecoveryOfAnEarlierMapRegainsTheSplit) {
  cut_power(get_cluster().list_peers());
  ClusterMap map;
  ASSERT_TRUE(map.apply(base_map_));
  get_cluster().get_metadata().replace_map(make_recovered_map(map, {}, 3, 0));
  // Disks report their inventories one after another, perhaps before any node with a later outline does.
  const std::vector<PeerId> peers = get_cluster().list_peers();
  for (const PeerId peer : std::views::reverse(peers)) {
    get_cluster().start(peer);
    run_for(500ms);
  }
  expect_records();
}

}  // namespace
}  // namespace twinstore::sim
