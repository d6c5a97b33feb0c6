// Reads, scans and feeds of the writes that were in progress when all disks but one failed.
#include "tests/sim/feed_checker.h"
#include "tests/sim/scenario_test.h"

namespace twinstore::sim {
namespace {

// Each of the four disks holds every volume and commit log.
class LastDomainTest : public ScenarioTest {
 protected:
  void start_four_disks(uint64_t seed) {
    start_cluster({.seed = seed, .nodes_per_site = 2, .groups_per_site = 2, .copies_per_site = 2});
    reader = &get_cluster().add_client(kNorth);
    ASSERT_TRUE(read_changes());
  }

  void fail_other_disks() {
    for (const DiskId disk : list_other_nodes(survivor)) get_cluster().get_disk(disk).fail();
    ASSERT_TRUE(wait_until([&] { return get_volume().config().members_size() == 1; }));
    run_for(3s);
  }

  // Unless `restarts_node`, its node answers the recovery from memory (L18).
  void replace_last_disk(bool restarts_node) {
    get_cluster().get_disk(survivor).fail();
    if (restarts_node) restart({survivor});
    run_for(1s);
    for (const DiskId disk : list_other_nodes(survivor)) get_cluster().get_disk(disk).heal();
    run_for(10s);
  }

  // Reads until the feed is caught up.
  bool read_changes() {
    for (int count = 0; count < 20; ++count) {
      v1::ReadChangesRequest request;
      request.set_token(feed.token);
      const auto page = get_scenario().wait_for_call<v1::ReadChangesResponse>(
          [&](auto done) { reader->read_changes(request, {}, std::move(done)); });
      if (!page) return false;
      feed.add_page(*page);
      if (page->is_caught_up()) return true;
    }
    return false;
  }

  // After the faults, the feed must have each key's current record.
  void check_feed_after_recovery() {
    get_scenario().heal_cluster();
    get_scenario().require_recovery();
    const Timestamp version = get_scenario().put("north/last", "last").value().version();
    for (int count = 0; count < 20 && feed.complete_version < version; ++count) {
      run_for(1s);
      read_changes();
    }
    ASSERT_GE(feed.complete_version, version);
    for (const auto& [key, record] : feed.records) {
      v1::GetRequest request;
      request.add_keys(key);
      const auto stored = get_scenario().wait_for_call<v1::GetResponse>(
          [&](auto done) { reader->get(request, {}, std::move(done)); });
      EXPECT_EQ(stored.value().records(0).ShortDebugString(), record.ShortDebugString());
    }
  }

  Result<v1::ScanResponse> scan_north() {
    v1::ScanRequest request;
    request.set_prefix("north/");
    request.set_partition_count(1);
    const auto read_page = [&] {
      return get_scenario().wait_for_call<v1::ScanResponse>(
          [&](auto done) { reader->scan(request, {.priority = WorkClass::kBatch}, done); });
    };
    return read_page().and_then([&](const v1::ScanResponse& snapshot) {
      request.clear_partition_count();
      request.set_page_token(snapshot.partition_tokens(0));
      return read_page();
    });
  }

  DiskId survivor = 0;
  Client* reader = nullptr;
  FeedChecker feed;
};

// The parameter says whether the survivor already owns the volume. It never owns the coordinator's log.
class LastDomainWriteTest : public LastDomainTest, public testing::WithParamInterface<bool> {
 protected:
  static constexpr const char* kSumKey = "north/sum";

  void SetUp() override {
    start_four_disks(1);
    survivor = GetParam() ? get_owner() : get_south_member();
    // The other node of its site, so the survivor gets that log's entries directly.
    coordinator = survivor + (survivor % 2 == 1 ? 1 : -1);
    ASSERT_TRUE(put_text("old"));
    ASSERT_TRUE(
        is_committed(wait_for_commit(start_commit(make_increments("first", {kSumKey}), coordinator))));
    run_for(2s);
  }

  static v1::CommitRequest make_write() {
    v1::CommitRequest request = make_increments("pending", {kSumKey});
    add_put(request, kKey, "new");
    return request;
  }

  // Only the commit log has the write. Its members learn that it is committed if `delay` is long enough.
  Timestamp commit_before_the_failure(Duration delay) {
    const FaultId decisions = drop_messages(Message::kDecision);
    const Timestamp version = wait_for_commit(start_commit(make_write(), coordinator)).value().version();
    run_for(delay);
    cut_power({coordinator});
    fail_other_disks();
    get_network().remove_fault(decisions);
    run_for(2s);
    return version;
  }

  void expect_single_delivery(bool restarts_last_node) {
    const Timestamp version = commit_before_the_failure(1s);
    for (int count = 0; count < 2; ++count) ASSERT_TRUE(read_changes());
    EXPECT_GE(feed.complete_version, version);
    EXPECT_EQ(feed.records[kKey].version(), version);
    EXPECT_EQ(feed.records[kSumKey].value().integer(), 10);
    restart({coordinator});
    replace_last_disk(restarts_last_node);
    check_feed_after_recovery();
  }

  NodeId coordinator = 0;
};

TEST_P(LastDomainWriteTest, L17CommittedRecordIsReadFromItsCommitLog) {
  const Timestamp version = commit_before_the_failure(1s);
  EXPECT_EQ(get_scenario().get(kKey).value().value().text(), "new");
  EXPECT_EQ(get_scenario().get(kSumKey).value().value().integer(), 10);
  const auto outcome = get_scenario().wait_for_call<v1::CommitResponse>(
      [&](auto done) { get_scenario().add_client().get_transaction(make_write(), {}, std::move(done)); });
  EXPECT_EQ(outcome.value().version(), version);
  EXPECT_EQ(std::ranges::count(scan_north().value().records(), version, &v1::Record::version), 2);
}

TEST_P(LastDomainWriteTest, L17UncommittedRecordStopsOnlyItsKeysAndVolume) {
  const Timestamp version = commit_before_the_failure(0s);
  EXPECT_FALSE(get_scenario().get(kKey));
  EXPECT_TRUE(get_scenario().get("north/other"));
  EXPECT_FALSE(scan_north());
  read_changes();
  EXPECT_LT(feed.complete_version, version);
  check_feed_after_recovery();
  EXPECT_EQ(feed.records[kKey].version(), version);
}

TEST_P(LastDomainWriteTest, L17AttemptWithoutARecordHoldsNoLock) {
  const FaultId votes = drop_messages(Message::kVote);
  start_commit(make_write(), coordinator);
  run_for(50ms);
  cut_power({coordinator});
  fail_other_disks();
  get_network().remove_fault(votes);
  EXPECT_EQ(get_scenario().get(kKey).value().value().text(), "old");
}

TEST_P(LastDomainWriteTest, L17AttemptIsNotAbortedWhileARecoveryCouldCommitIt) {
  hold_selected_messages([](const Message& message) {
    return std::ranges::any_of(message.node_report().volumes(), &wire::VolumeReport::first_absent_version);
  });
  hold_selected_messages([log = get_commit_log(coordinator), this](const Message& message) {
    return message.append().volume() == log && message.append().disk() == survivor;
  });
  start_commit(make_write(), coordinator);
  run_for(50ms);
  cut_power({coordinator});
  const auto decision_count = count_messages(&Message::has_decision);
  fail_other_disks();
  EXPECT_EQ(*decision_count, 0);
}

TEST_P(LastDomainWriteTest, FeedIsCompleteThroughTheLastCommit) {
  const Timestamp version = get_scenario().put(kKey, "new").value().version();
  run_for(1s);
  fail_other_disks();
  ASSERT_TRUE(read_changes());
  EXPECT_GE(feed.complete_version, version);
  EXPECT_EQ(feed.records[kKey].version(), version);
  check_feed_after_recovery();
}

TEST_P(LastDomainWriteTest, FeedDeliversARecordOfACommitLogOnce) { expect_single_delivery(true); }

TEST_P(LastDomainWriteTest, L18FeedDeliversARecordOnceAfterARecoveryFromMemory) {
  expect_single_delivery(false);
}

TEST_P(LastDomainWriteTest, FeedStartsWithOneDomainLeft) {
  const Timestamp version = commit_before_the_failure(1s);
  feed = {};
  for (int count = 0; count < 2; ++count) ASSERT_TRUE(read_changes());
  EXPECT_GE(feed.complete_version, version);
  check_feed_after_recovery();
}

INSTANTIATE_TEST_SUITE_P(Owners, LastDomainWriteTest, testing::Bool());

// The parameters are the seed, and whether the last disk's node restarts if that disk fails.
class LastDomainLoadTest : public LastDomainTest,
                           public testing::WithParamInterface<std::tuple<uint64_t, bool>> {};

// FeedChecker fails on a late, repeated or reordered change, and TearDown() checks the reads.
TEST_P(LastDomainLoadTest, FeedAndReadsAreRightBeforeAndAfterTheRecovery) {
  const auto [seed, restarts_last_node] = GetParam();
  start_four_disks(seed);
  Random& random = get_scenario().get_world().get_random();
  survivor = 1 + random.draw_index(4);
  const std::vector<std::string> keys = {"north/a", "north/b", "south/a", "state/a"};
  std::vector<PendingCommit> commits;
  const auto start_commits = [&](int count) {
    for (int index = 0; index < count; ++index) {
      const std::string id = fmt::format("write-{}", commits.size());
      v1::CommitRequest request = make_increments(id, {keys[random.draw_index(4)] + "/sum"});
      add_put(request, keys[random.draw_index(4)], id);
      commits.push_back(start_commit(request, 1 + random.draw_index(4)));
      run_for(random.draw_duration(0ms, 4ms));
    }
  };
  start_commits(10);
  if (random.draw_chance(0.5)) read_changes();
  // Some records stay in their commit logs, and some entries stay uncommitted.
  const FaultId fault = hold_selected_messages([&, phase = random.draw_index(3)](const Message& message) {
    return (phase == 0 && message.has_decision() && message.decision().log() % 2 == 0) ||
           (phase == 1 && message.has_append_ack() && !is_commit_log(message.append_ack().volume()));
  });
  start_commits(10);
  run_for(random.draw_duration(0ms, 900ms));
  fail_other_disks();
  get_network().remove_fault(fault);
  for (int round = 0; round < 2; ++round) {
    run_for(2s);
    read_changes();
    for (const std::string& key : keys) std::ignore = get_scenario().get(key);
    for (const PendingCommit& commit : commits) {
      if (!commit->has_value() || !is_committed(**commit) || (**commit)->version() > feed.complete_version)
        continue;
      EXPECT_GE(std::ranges::count(feed.versions | std::views::values, (**commit)->version()), 2);
    }
    if (random.draw_chance(0.3)) {
      cut_power({survivor});
      restart({survivor});
      run_for(5s);
    }
  }
  // The cases with a restart already cover a last disk that does not fail.
  if (random.draw_chance(0.5) || !restarts_last_node) replace_last_disk(restarts_last_node);
  read_changes();
  check_feed_after_recovery();
}

INSTANTIATE_TEST_SUITE_P(Seeds, LastDomainLoadTest,
                         testing::Combine(testing::Range<uint64_t>(1, 21), testing::Bool()));

}  // namespace
}  // namespace twinstore::sim
