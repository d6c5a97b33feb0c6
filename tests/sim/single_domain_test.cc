// Reads while only one disk works.

#include "node/node.h"
#include "tests/sim/scenario_test.h"

namespace twinstore::sim {
namespace {

class SingleDomainTest : public ScenarioTest {
 protected:
  void SetUp() override { start_four_disks(1); }

  // Two disks in each site, so that each holds every volume and commit log.
  void start_four_disks(uint64_t seed, CommitLimits commit_limits = {.max_partner_bytes = 0}) {
    start_cluster(ClusterOptions{.seed = seed,
                                 .nodes_per_site = 2,
                                 .groups_per_site = 2,
                                 .copies_per_site = 2,
                                 .commit_limits = commit_limits});
    former_owner_ = get_owner();
    survivor_ = get_south_member();
  }

  void fail_other_disks(DiskId survivor) {
    for (const DiskId disk : list_other_nodes(survivor)) get_cluster().get_disk(disk).fail();
    ASSERT_TRUE(wait_until([&] { return get_volume().config().members_size() == 1; }));
    ASSERT_EQ(get_owner(), survivor);
    run_for(3s);
  }

  // Without the restart, its node would answer a recovery from memory (L18).
  void lose_last_disk(DiskId survivor) {
    get_cluster().get_disk(survivor).fail();
    restart({survivor});
  }

  void record_restore(Timestamp begin_version, Timestamp end_version) {
    Client& admin = get_cluster().add_client(kNorth);
    const auto change_map = [&](const char* method, const google::protobuf::Message& request) {
      return get_scenario().wait_for_call<v1::ChangeResponse>(
          [&](auto done) { admin.call_admin<v1::ChangeResponse>(method, request, {}, done); });
    };
    v1::BeginRestoreRequest begin;
    begin.mutable_restore()->set_id("restore");
    begin.mutable_restore()->set_updates_outcomes(true);
    begin.mutable_restore()->set_source_cluster_id(get_cluster().get_map().get_settings().cluster_id());
    begin.mutable_restore()->set_begin_version(begin_version);
    ASSERT_TRUE(change_map("BeginRestore", begin));
    v1::FinishRestoreRequest finish;
    finish.set_id("restore");
    finish.set_end_version(end_version);
    ASSERT_TRUE(change_map("FinishRestore", finish));
  }

  Result<v1::CommitResponse> get_transaction(const std::string& transaction_id) {
    v1::GetTransactionRequest request;
    request.set_transaction_id(transaction_id);
    request.set_key(kKey);
    return get_scenario().wait_for_call<v1::CommitResponse>(
        [&](auto done) { get_cluster().add_client(kNorth).get_transaction(request, {}, done); });
  }

  Result<v1::ScanResponse> scan_page(const v1::ScanRequest& request) {
    return get_scenario().wait_for_call<v1::ScanResponse>([&](auto done) {
      get_cluster().add_client(kNorth).scan(request, {.priority = WorkClass::kBatch}, done);
    });
  }

  // Empty `keyspace` selects all records, and any other its outcomes.
  Result<v1::ScanResponse> open_partitions(const std::string& keyspace = "") {
    v1::ScanRequest request;
    request.set_outcome_keyspace(keyspace);
    request.set_partition_count(2);
    return scan_page(request);
  }

  Result<v1::ScanResponse> read_page(const std::string& page_token, const std::string& keyspace = "") {
    v1::ScanRequest request;
    request.set_outcome_keyspace(keyspace);
    request.set_limit(1);
    request.set_page_token(page_token);
    return scan_page(request);
  }

  std::set<Timestamp> read_versions(const v1::ScanResponse& snapshot, const std::string& keyspace = "") {
    std::set<Timestamp> versions;
    for (std::string token : snapshot.partition_tokens()) {
      while (!token.empty()) {
        const v1::ScanResponse page = read_page(token, keyspace).value();
        for (const v1::Record& record : page.records()) versions.insert(record.version());
        token = page.next_page_token();
      }
    }
    return versions;
  }

  void expect_complete_backup(DiskId survivor) {
    std::set<Timestamp> versions;
    for (const char* key : {"state/a", "south/a", "north/a", "north/b"})
      versions.insert(get_scenario().put(key, "x").value().version());
    run_for(2s);
    fail_other_disks(survivor);
    const Result<v1::ScanResponse> records = open_partitions();
    ASSERT_TRUE(records) << records.error().message;
    EXPECT_TRUE(std::ranges::includes(read_versions(*records), versions));
    EXPECT_GE(records->snapshot_version(), *versions.rbegin());
    EXPECT_TRUE(read_versions(open_partitions("north").value(), "north").contains(*versions.rbegin()));

    // No log has the snapshot's timestamp, and a blackout makes every clock forget it.
    const std::vector<PeerId> peers = get_cluster().list_peers();
    cut_power(peers);
    for (const PeerId peer : peers) get_cluster().get_machine(peer).set_wall_clock_skew(-600s);
    run_for(5s);
    get_scenario().heal_cluster();
    EXPECT_GT(get_scenario().put(kKey, "later", kRecoveryTimeout).value().version(),
              records->snapshot_version());
  }

  DiskId former_owner_ = 0;
  DiskId survivor_ = 0;
};

TEST_F(SingleDomainTest, NewOwnerServesReads) {
  ASSERT_TRUE(put_text("x"));
  run_for(2s);
  fail_other_disks(survivor_);
  const auto record = get_scenario().get(kKey);
  ASSERT_TRUE(record) << record.error().message;
  EXPECT_EQ(record->value().text(), "x");
}

TEST_F(SingleDomainTest, NewOwnerServesOutcomes) {
  ASSERT_TRUE(is_committed(wait_for_commit(start_commit(make_put("applied", kKey, "x"), survivor_))));
  run_for(2s);
  fail_other_disks(survivor_);
  EXPECT_TRUE(is_committed(get_transaction("applied")));
}

TEST_F(SingleDomainTest, L17KeyInAnUnappliedEntryIsNotReadFromTheAppliedRecords) {
  ASSERT_TRUE(put_text("old"));
  run_for(2s);
  // The survivor does not learn that the entry has committed, but the commit log releases its record.
  hold_selected_messages([](const Message& message) {
    return message.has_append() && message.append().volume() == 1 && message.append().entries().empty();
  });
  ASSERT_TRUE(put_text("new"));
  run_for(2s);
  fail_other_disks(survivor_);
  const Result<v1::Record> record = get_scenario().get(kKey);
  ASSERT_TRUE(record) << record.error().message;
  EXPECT_EQ(record->value().text(), "new");
  EXPECT_TRUE(get_scenario().get("north/other"));
  EXPECT_TRUE(open_partitions("south"));
  for (const char* keyspace : {"", "north"}) {
    const v1::ScanResponse snapshot = open_partitions(keyspace).value();
    EXPECT_TRUE(read_versions(snapshot, keyspace).contains(record->version()));
    EXPECT_GE(snapshot.snapshot_version(), record->version());
  }
}

TEST_F(SingleDomainTest, L17ReturningDisksDiscardARecordThatTheLastCopyLacked) {
  ASSERT_TRUE(put_text("old"));
  run_for(2s);
  // This member gets its appends from the coordinator's node, and relays none.
  const NodeId coordinator = 7 - survivor_;
  const FaultId fault =
      hold_selected_messages([log = get_commit_log(coordinator), this](const Message& message) {
        return message.append().volume() == log && message.append().disk() == survivor_;
      });
  const PendingCommit unacknowledged = start_commit(make_put("unacknowledged", kKey, "new"), coordinator);
  run_for(100ms);
  ASSERT_TRUE(is_committed(wait_for_commit(start_commit(make_put("later", "south/a", "x"), former_owner_))));
  run_for(1500ms);
  fail_other_disks(survivor_);
  ASSERT_FALSE(wait_for_commit(unacknowledged));
  const v1::ScanResponse snapshot = open_partitions().value();
  const std::set<Timestamp> versions = read_versions(snapshot);

  lose_last_disk(survivor_);
  run_for(2s);
  get_network().remove_fault(fault);
  for (const DiskId disk : list_other_nodes(survivor_)) get_cluster().get_disk(disk).heal();
  EXPECT_EQ(read_value().text(), "old");
  EXPECT_TRUE(versions.contains(get_scenario().get(kKey).value().version()));
  EXPECT_EQ(read_value("south/a").text(), "x");
  EXPECT_GT(
      wait_for_commit(start_commit(make_put("unacknowledged", kKey, "new"), coordinator)).value().version(),
      snapshot.snapshot_version());
}

TEST_F(SingleDomainTest, L17RecoveredAddDoesNotLandBelowAVersionThatWasRead) {
  const std::string key = "north/sum";
  const NodeId coordinator = 7 - survivor_;
  run_for(2s);
  // The controllers lose their quorum, or the last disk fails, before the map has this report.
  const FaultId reports = hold_selected_messages([](const Message& message) {
    return std::ranges::any_of(message.node_report().volumes(), &wire::VolumeReport::first_absent_version);
  });
  const FaultId appends =
      hold_selected_messages([log = get_commit_log(coordinator), this](const Message& message) {
        return message.append().volume() == log && message.append().disk() == survivor_;
      });
  const PendingCommit unacknowledged = start_commit(make_increments("early", {key}), coordinator);
  run_for(100ms);
  ASSERT_TRUE(is_committed(wait_for_commit(start_commit(make_increments("later", {key}), former_owner_))));
  run_for(1500ms);
  fail_other_disks(survivor_);
  ASSERT_FALSE(wait_for_commit(unacknowledged));
  const Result<v1::Record> before = get_scenario().get(key);

  lose_last_disk(survivor_);
  run_for(2s);
  get_network().remove_fault(reports);
  get_network().remove_fault(appends);
  for (const DiskId disk : list_other_nodes(survivor_)) get_cluster().get_disk(disk).heal();
  read_value(key);
  const v1::Record after = get_scenario().get(key).value();
  ASSERT_EQ(after.value().integer(), 10) << "the recovery commits the unacknowledged add";
  EXPECT_TRUE(!before || before->version() != after.version())
      << "one version names the sums " << before->value().integer() << " and 10";
}

TEST_F(SingleDomainTest, L17SumIsReadOnceTheMapHasTheEndOfEveryCommitLog) {
  ASSERT_TRUE(is_committed(wait_for_commit(start_commit(make_increments("add", {kKey}), former_owner_))));
  run_for(2s);
  const FaultId reports = hold_selected_messages([](const Message& message) {
    return std::ranges::any_of(message.node_report().volumes(), &wire::VolumeReport::first_absent_version);
  });
  fail_other_disks(survivor_);
  EXPECT_FALSE(get_scenario().get(kKey));
  get_network().remove_fault(reports);
  run_for(1s);
  EXPECT_EQ(get_scenario().get(kKey).value().value().integer(), 5);
}

TEST_F(SingleDomainTest, L17SalvageDiscardsARecordThatTheLastCopyLacked) {
  ASSERT_TRUE(put_text("old"));
  run_for(2s);
  const NodeId coordinator = 7 - survivor_;
  const FaultId fault =
      hold_selected_messages([log = get_commit_log(coordinator), this](const Message& message) {
        return message.append().volume() == log && message.append().disk() == survivor_;
      });
  const PendingCommit unacknowledged = start_commit(make_put("unacknowledged", kKey, "new"), coordinator);
  run_for(100ms);
  ASSERT_TRUE(is_committed(wait_for_commit(start_commit(make_put("later", "south/a", "x"), former_owner_))));
  run_for(1500ms);
  fail_other_disks(survivor_);
  ASSERT_FALSE(wait_for_commit(unacknowledged));
  ASSERT_TRUE(open_partitions());

  lose_last_disk(survivor_);
  run_for(2s);
  get_network().remove_fault(fault);
  end_without_recovery();
  // The invariants do not allow for a salvage.
  ASSERT_EQ(get_scenario().get_world().get_violation(), std::nullopt);
  get_scenario().get_world().ignore_violations();
  cut_power(list_other_nodes(survivor_));
  for (const DiskId disk : list_other_nodes(survivor_)) {
    get_cluster().get_disk(disk).heal();
    DiskImage image = get_cluster().get_disk(disk).get_image();
    image.uuid += "-repaired";
    get_cluster().get_disk(disk).restore_image(image);
    get_cluster().start(disk);
  }
  run_for(10s);
  for (const DiskId disk : {1, 2, 3, 4}) ASSERT_TRUE(declare_disk_lost(disk));
  run_for(10s);
  ASSERT_TRUE(accept_loss());
  EXPECT_EQ(read_value().text(), "old");
}

TEST_F(SingleDomainTest, L17SnapshotWaitsUntilTheMapHasTheEndOfEveryCommitLog) {
  ASSERT_TRUE(put_text("x"));
  run_for(2s);
  const FaultId fault = hold_selected_messages([](const Message& message) {
    return std::ranges::any_of(message.node_report().volumes(), [](const wire::VolumeReport& report) {
      return report.first_absent_version() != 0;
    });
  });
  fail_other_disks(survivor_);
  EXPECT_TRUE(get_scenario().get(kKey));
  EXPECT_FALSE(open_partitions());
  get_network().remove_fault(fault);
  run_for(1s);
  EXPECT_TRUE(open_partitions());
}

TEST_F(SingleDomainTest, SnapshotVersionFollowsARestoreOfOtherVolumes) {
  const Timestamp begin_version = open_partitions().value().snapshot_version();
  const Timestamp end_version = get_scenario().put("south/a", "restored").value().version();
  record_restore(begin_version, end_version);
  // A scrub would log a later timestamp in the scanned volume.
  drop_messages(Message::kSnapshotStep);
  run_for(2s);
  fail_other_disks(survivor_);
  EXPECT_GE(open_partitions("north").value().snapshot_version(), end_version);
}

TEST_F(SingleDomainTest, PartitionsWaitForTheTimestampFloor) {
  fail_other_disks(survivor_);
  const Timestamp begin_version = open_partitions().value().snapshot_version();
  const Timestamp end_version = get_cluster().get_map().get_settings().timestamp_floor() + 1;
  record_restore(begin_version, end_version);
  // The revision with the restore must reach the node that coordinates the scan.
  run_for(1s);
  EXPECT_EQ(open_partitions().value().snapshot_version(), end_version);
  EXPECT_GE(get_cluster().get_map().get_settings().timestamp_floor(), end_version);
}

// The survivor already owns every commit log, so no revision has a first_absent_version.
TEST_F(SingleDomainTest, PartitionsOpenAfterTheControllersLoseTheirQuorum) {
  v1::SetDrainingRequest request;
  request.set_site("south");
  request.set_is_draining(true);
  ASSERT_TRUE(get_scenario().wait_for_call<v1::ChangeResponse>([&](auto done) {
    get_cluster().add_client(kNorth).call_admin<v1::ChangeResponse>("SetDraining", request, {}, done);
  }));
  run_for(4s);
  cut_power({get_cluster().list_nodes(kNorth).back()});
  run_for(4s);
  const Timestamp version = get_scenario().put(kKey, "x").value().version();
  run_for(2s);
  cut_power(get_cluster().list_peers(kSouth));
  run_for(5s);
  cut_power({kWitness});
  run_for(2s);
  const Result<v1::ScanResponse> snapshot = open_partitions();
  ASSERT_TRUE(snapshot) << snapshot.error().message;
  EXPECT_TRUE(read_versions(*snapshot).contains(version));
  EXPECT_GE(get_timestamp_floor(get_cluster().get_map().get_settings()), snapshot->snapshot_version());
}

// The quorum ends right after the revision that leaves one copy. If the last disk failed too, the others
// could commit below the snapshot's version.
TEST_F(SingleDomainTest, L17PartitionsWaitForAQuorumToStoreTheTimestampFloor) {
  ASSERT_TRUE(put_text("x"));
  run_for(2s);
  for (const DiskId disk : list_other_nodes(survivor_)) get_cluster().get_disk(disk).fail();
  ASSERT_TRUE(wait_until([&] {
    return get_cluster().get_node(survivor_).get_map().get_volume(1).config().members_size() == 1;
  }));
  std::vector<PeerId> controllers = get_cluster().list_peers();
  std::erase_if(controllers, [](PeerId peer) { return !is_controller(peer); });
  cut_power(controllers);
  run_for(3s);
  ASSERT_EQ(read_value().text(), "x");
  ASSERT_FALSE(open_partitions());
  restart(controllers);
  run_for(10s);
  ASSERT_TRUE(open_partitions());
}

// The snapshot's version is a timestamp that only South's volume has logged, and that volume restarts last.
TEST_F(SingleDomainTest, CommitAfterABlackoutFollowsAVersionThatAnotherVolumeLogged) {
  const VolumeId south_volume = get_cluster().get_map().find_key_volume("south/a");
  const std::vector<PeerId> peers = get_cluster().list_peers();
  const auto is_other_step = [south_volume](const Message& message) {
    return message.has_snapshot_step() && message.snapshot_step().volume() != south_volume;
  };
  get_network().add_fault(
      {.sources = peers, .targets = peers, .selector = is_other_step, .loss_probability = 1});
  run_for(70s);
  ASSERT_TRUE(open_partitions("south"));
  run_for(2s);
  fail_other_disks(survivor_);
  const Timestamp snapshot_version = open_partitions().value().snapshot_version();

  cut_power(peers);
  for (const PeerId peer : peers) get_cluster().get_machine(peer).set_wall_clock_skew(-600s);
  run_for(5s);
  get_scenario().heal_cluster();
  hold_selected_messages([south_volume](const Message& message) {
    return message.seal().volume() == south_volume || message.append().volume() == south_volume;
  });
  const Timestamp commit_version = get_scenario().put(kKey, "later", kRecoveryTimeout).value().version();
  EXPECT_GT(commit_version, snapshot_version);
}

TEST_F(SingleDomainTest, LastCopyServesReadsAfterRestarts) {
  ASSERT_TRUE(put_text("x"));
  run_for(2s);
  fail_other_disks(survivor_);
  for (int count = 0; count < 2; ++count) {
    cut_power({survivor_});
    run_for(2s);
    restart({survivor_});
    EXPECT_EQ(read_value().text(), "x");
    EXPECT_TRUE(open_partitions());
  }
}

TEST_F(SingleDomainTest, L17RecoveryWaitsForARestartedLastCopy) {
  ASSERT_TRUE(put_text("old"));
  run_for(2s);
  fail_other_disks(survivor_);
  cut_power({survivor_});
  restart({survivor_});
  ASSERT_EQ(read_value().text(), "old");
  isolate(survivor_);
  for (const DiskId disk : list_other_nodes(survivor_)) get_cluster().get_disk(disk).heal();
  run_for(15s);
  EXPECT_FALSE(get_scenario().put(kKey, "new"));
}

TEST_F(SingleDomainTest, FormerOwnerServesPartitions) { expect_complete_backup(former_owner_); }

TEST_F(SingleDomainTest, NewOwnerServesPartitions) { expect_complete_backup(survivor_); }

TEST_F(SingleDomainTest, PartitionIsNotIdleWhileAnotherIsRead) {
  for (const char* key : {"north/a", "north/b", "north/c", "south/a"}) ASSERT_TRUE(put_text("x", key));
  run_for(2s);
  fail_other_disks(survivor_);
  const v1::ScanResponse snapshot = open_partitions().value();
  std::string token = snapshot.partition_tokens(0);
  for (int index = 0; index < 2; ++index) {
    run_for(40s);
    token = read_page(token).value().next_page_token();
  }
  EXPECT_TRUE(read_page(snapshot.partition_tokens(1)));
  run_for(70s);
  EXPECT_FALSE(read_page(snapshot.partition_tokens(0)));
}

TEST_F(SingleDomainTest, ScanOfSeveralPagesStaysOnTheOwner) {
  for (const char* key : {"north/a", "north/b", "north/c"}) ASSERT_TRUE(put_text("x", key));
  run_for(2s);
  fail_other_disks(former_owner_);
  Client& client = get_cluster().add_client(kNorth);
  v1::ScanRequest request;
  request.set_prefix("north/");
  request.set_limit(2);
  int record_count = 0;
  do {
    std::optional<Result<v1::ScanResponse>> page;
    client.scan(request, {.priority = WorkClass::kBatch}, [&](auto response) { page = std::move(response); });
    ASSERT_TRUE(wait_until([&] { return page.has_value(); }));
    ASSERT_TRUE(*page) << page->error().message;
    record_count += (*page)->records_size();
    request.set_page_token((*page)->next_page_token());
  } while (!request.page_token().empty());
  EXPECT_GE(record_count, 3);
}

// The parameters are the seed, whether commits have partners, and whether the last disk's node restarts when
// that disk fails. If it keeps running, it answers the recovery from memory (L18).
class SingleDomainLoadTest : public SingleDomainTest,
                             public testing::WithParamInterface<std::tuple<uint64_t, bool, bool>> {
 protected:
  void SetUp() override {
    const auto [seed, has_partners, restarts_last_node] = GetParam();
    has_partners ? start_four_disks(seed, {}) : start_four_disks(seed);
  }
};

// TearDown() checks the history of the workload.
TEST_P(SingleDomainLoadTest, NoAnswerIsWrongIfTheLastCopyRestartsAndFails) {
  const auto [seed, has_partners, restarts_last_node] = GetParam();
  const auto survivor = static_cast<DiskId>(1 + seed % 4);
  start_workload();
  run_for(2s);
  const FaultId fault = drop_messages(Message::kAppend, {survivor});
  run_for(static_cast<int>(seed % 3) * 40ms);
  fail_other_disks(survivor);
  get_network().remove_fault(fault);
  cut_power({survivor});
  restart({survivor});
  run_for(8s);
  EXPECT_TRUE(is_in_sync(survivor));
  restarts_last_node ? lose_last_disk(survivor) : get_cluster().get_disk(survivor).fail();
  run_for(1s);
  for (const DiskId disk : list_other_nodes(survivor)) get_cluster().get_disk(disk).heal();
  // If the disks were evicted one by one, the last of them cannot vouch for a volume until the survivor is
  // healed.
  run_for(10s);
}

INSTANTIATE_TEST_SUITE_P(Seeds, SingleDomainLoadTest,
                         testing::Combine(testing::Range<uint64_t>(1, 13), testing::Bool(), testing::Bool()));

}  // namespace
}  // namespace twinstore::sim
