// What a commit log that does not serve blocks: rules X1 to X4 of journal/decisions/protocol-rules.md.
#include "common/keys.h"
#include "tests/sim/commit_log_test.h"

namespace twinstore::sim {
namespace {

class LogExclusion : public CommitLogTest {
 protected:
  // Above the time after which an owner excludes a log.
  static constexpr Duration kExclusionDelay = 2s;

  void SetUp() override {
    CommitLogTest::SetUp();
    coordinator = find_coordinator(1, kSouth);
    log = get_commit_log(coordinator);
  }

  // The log gets a new owner, whose epoch start does not commit. The coordinator's node stays in service.
  void stop_log() {
    log_fault_ =
        drop_selected_messages([this](const Message& message) { return message.append().volume() == log; });
    const Epoch tenure = get_volume(log).config().owner_since_epoch();
    restart({coordinator});
    ASSERT_TRUE(wait_until([&] { return get_volume(log).config().owner_since_epoch() != tenure; }));
  }

  void exclude_log() {
    stop_log();
    run_for(kExclusionDelay);
  }

  void resume_log() {
    get_network().remove_fault(log_fault_);
    ASSERT_TRUE(wait_until([&] {
      return get_owner(log) == coordinator &&
             get_volume(log).activated_epoch() == get_volume(log).config().epoch();
    }));
  }

  // The log then holds an acknowledged write that volume 1 has only locked.
  FaultId commit_without_decision() {
    const FaultId decisions = drop_messages(Message::kDecision);
    EXPECT_TRUE(commit_at(coordinator, make_insert("undecided")));
    return decisions;
  }

  FaultId hold_volume_acks() {
    return hold_selected_messages([](const Message& message) { return message.append_ack().volume() == 1; });
  }

  FaultId hold_barrier_replies() {
    return hold_selected_messages(
        [this](const Message& message) { return message.barrier_reply().log() == log; });
  }

  void expect_no_vote_until_end_of(FaultId fault) {
    const auto vote_count = count_messages([this](const Message& message) {
      return message.vote().log() == log && message.vote().volume() == 1 && message.vote().timestamp() != 0;
    });
    const PendingCommit pending = start_commit(make_insert("held"), coordinator, 20s);
    run_for(2s);
    EXPECT_EQ(*vote_count, 0);
    get_network().remove_fault(fault);
    EXPECT_TRUE(is_committed(wait_for_commit(pending)));
    EXPECT_GT(*vote_count, 0);
  }

  // Returns once the owner of volume 1 has answered the close of a snapshot, far above every clock.
  Timestamp close_snapshot() {
    const NodeId owner = get_owner();
    const Timestamp timestamp = get_cluster().get_machine(owner).get_wall_micros() + (10min / 1us);
    for (const auto kind : {wire::OwnerScanRequest::KIND_PIN, wire::OwnerScanRequest::KIND_CLOSE}) {
      const auto reply_count = count_messages(
          [](const Message& message) { return !message.owner_scan_reply().volumes().empty(); });
      Message message;
      wire::OwnerScanRequest& request = *message.mutable_owner_scan_request();
      request.set_kind(kind);
      request.set_snapshot_id(1);
      request.add_volumes(1);
      request.set_end_key(std::string(kEndRecordKey));
      request.set_instance(timestamp);
      get_cluster().get_node(owner).handle_message(get_south_member(), message);
      EXPECT_TRUE(wait_until([&] { return *reply_count > 0; }));
    }
    return timestamp;
  }

  // Heartbeats and the other logs spread a timestamp too, but only in memory.
  void expect_votes_above_after_blackout(Timestamp timestamp) {
    const auto low_vote_count = count_messages([timestamp](const Message& message) {
      return message.vote().volume() == 1 && message.vote().timestamp() != 0 &&
             message.vote().timestamp() <= timestamp;
    });
    cut_power(get_cluster().list_nodes());
    restart(get_cluster().list_nodes());
    ASSERT_TRUE(put_text("later"));
    EXPECT_EQ(*low_vote_count, 0);
  }

  void drain_north() {
    // A drain is refused until the restarted node's volumes are in sync again.
    run_for(15s);
    v1::SetDrainingRequest request;
    request.set_site("north");
    request.set_is_draining(true);
    get_cluster().add_client(kSouth).call_admin<v1::ChangeResponse>(
        "SetDraining", request, {},
        [](const auto& response) { EXPECT_TRUE(response) << response.error().message; });
  }

  NodeId coordinator = 0;
  VolumeId log = 0;

 private:
  FaultId log_fault_{};
};

TEST_F(LogExclusion, VolumeFailsOverAndRestartsWithoutTheLog) {
  ASSERT_TRUE(commit_at(coordinator, make_insert("before")));
  wait_for_volume_logs();
  exclude_log();
  ASSERT_TRUE(fail_owner(1));
  EXPECT_EQ(get_scenario().get(kKey, 1s).value().value().text(), "before");
  ASSERT_TRUE(put_text("during"));
  // The next owner has only a checkpoint to tell it of the exclusion.
  run_for(5s);
  restart(get_cluster().list_nodes());
  EXPECT_EQ(read_value().text(), "during");
  EXPECT_LT(get_volume(log).activated_epoch(), get_volume(log).config().owner_since_epoch());
}

TEST_F(LogExclusion, OrdinaryFailoverOfALogExcludesNothing) {
  run_for(2s);
  const auto entry_count = count_messages([](const Message& message) {
    return message.append().volume() == 1 && !message.append().entries().empty();
  });
  cut_power({coordinator});
  run_for(5s);
  EXPECT_EQ(*entry_count, 0);
}

TEST_F(LogExclusion, X1VolumeWithAnUndecidedVoteWaitsForTheLog) {
  const FaultId decisions = commit_without_decision();
  exclude_log();
  get_network().remove_fault(decisions);
  EXPECT_TRUE(put_text("other", "north/other"));
  ASSERT_TRUE(fail_owner(1));
  EXPECT_FALSE(get_scenario().get(kKey, 5s));
  resume_log();
  EXPECT_EQ(read_value().text(), "undecided");
}

TEST_F(LogExclusion, X1OwnerExcludesNothingBeforeItsTakeover) {
  const FaultId decisions = commit_without_decision();
  stop_log();
  get_network().remove_fault(decisions);
  ASSERT_TRUE(fail_owner(1));
  run_for(2 * kExclusionDelay);
  restart({get_owner()});
  EXPECT_FALSE(get_scenario().get(kKey, 5s));
  resume_log();
  EXPECT_EQ(read_value().text(), "undecided");
}

TEST_F(LogExclusion, X2LockWaitsUntilTheWithdrawalHasCommitted) {
  exclude_log();
  const FaultId acks = hold_volume_acks();
  resume_log();
  expect_no_vote_until_end_of(acks);
}

TEST_F(LogExclusion, X2LockWaitsForAnUncommittedExclusion) {
  const FaultId acks = hold_volume_acks();
  exclude_log();
  resume_log();
  expect_no_vote_until_end_of(acks);
}

// The map shows a log's activation late, or never while the controllers lack a quorum.
TEST_F(LogExclusion, X2LockEndsTheExclusionOfALogThatServes) {
  exclude_log();
  const NodeId node = get_owner(log);
  Message message;
  wire::Lock& lock = *message.mutable_lock();
  lock.set_volume(1);
  lock.set_attempt_id(1);
  lock.set_log(log);
  lock.set_log_tenure(get_volume(log).config().owner_since_epoch());
  const auto vote_count = count_messages([](const Message& sent) { return sent.vote().timestamp() != 0; });
  get_cluster().get_node(get_owner()).handle_message(node, message);
  run_for(100ms);
  EXPECT_EQ(*vote_count, 1);
}

TEST_F(LogExclusion, X3SuccessorAppliesAWithdrawalThatItDidNotKnowToBeCommitted) {
  exclude_log();
  const FaultId acks = hold_volume_acks();
  resume_log();
  run_for(1s);
  drop_selected_messages([epoch = get_volume().config().epoch()](const Message& message) {
    return message.append().volume() == 1 && message.append().epoch() == epoch;
  });
  get_network().remove_fault(acks);
  commit_without_decision();
  const FaultId replies = hold_barrier_replies();
  ASSERT_TRUE(fail_owner(1));
  EXPECT_FALSE(get_scenario().get(kKey, 5s));
  get_network().remove_fault(replies);
  EXPECT_EQ(read_value().text(), "undecided");
}

// The salvage continues from a stale copy, whose last command is the exclusion.
TEST_F(LogExclusion, X3SalvageAsksAnExcludedLog) {
  exclude_log();
  const DiskId stale_disk = get_south_member();
  cut_power({stale_disk});
  ASSERT_TRUE(wait_until([&] { return !is_member(stale_disk) && is_activated(); }));
  resume_log();
  commit_without_decision();
  const FaultId replies = hold_barrier_replies();
  std::vector<DiskId> members;
  for (const wire::Member& member : get_volume().config().members()) members.push_back(member.disk());
  cut_power(members);
  for (const DiskId disk : members) get_cluster().get_disk(disk).wipe();
  restart(members);
  get_cluster().start(stale_disk);
  run_for(15s);
  for (const DiskId disk : members) ASSERT_TRUE(declare_disk_lost(disk));
  ASSERT_EQ(get_scenario().get_world().get_violation(), std::nullopt);
  // The invariants assume that no committed entry is lost.
  get_scenario().get_world().ignore_violations();
  const Result<v1::ChangeResponse> accepted = accept_loss();
  ASSERT_TRUE(accepted) << accepted.error().message;
  EXPECT_FALSE(get_scenario().get(kKey, 5s));
  get_network().remove_fault(replies);
  EXPECT_EQ(read_value().text(), "undecided");
}

TEST_F(LogExclusion, X3LastCopyServesReadsWithoutTheLog) {
  ASSERT_TRUE(put_text("before"));
  wait_for_volume_logs();
  exclude_log();
  const auto count_requests = [this](bool is_to_log) {
    return count_messages([this, is_to_log](const Message& message) {
      return message.pending_writes_request().volume() == 1 &&
             (message.pending_writes_request().log() == log) == is_to_log;
    });
  };
  const auto log_request_count = count_requests(true);
  const auto other_request_count = count_requests(false);
  const NodeId owner = get_owner();
  const NodeId survivor = get_south_member();
  for (const NodeId node : get_cluster().list_nodes()) {
    if (node == owner || node == survivor) continue;
    get_cluster().get_disk(node).fail();
    run_for(5s);
  }
  ASSERT_TRUE(fail_owner(1));
  ASSERT_EQ(get_volume().config().members_size(), 1);
  EXPECT_EQ(read_value().text(), "before");
  EXPECT_EQ(*log_request_count, 0);
  EXPECT_GT(*other_request_count, 0);
}

TEST_F(LogExclusion, X4ExclusionCarriesTheOwnersClock) {
  const Timestamp timestamp = close_snapshot();
  exclude_log();
  expect_votes_above_after_blackout(timestamp);
}

TEST_F(LogExclusion, X4CloseIsLoggedWhileALogIsExcluded) {
  exclude_log();
  expect_votes_above_after_blackout(close_snapshot());
}

TEST_F(LogExclusion, L13VolumeMovesOnceItHasExcludedTheLog) {
  ASSERT_TRUE(put_text("before"));
  wait_for_volume_logs();
  const DiskId owner = get_owner();
  stop_log();
  drain_north();
  ASSERT_TRUE(wait_until([&] { return get_owner() != owner; }));
  EXPECT_EQ(get_scenario().get(kKey, 500ms).value().value().text(), "before");
}

TEST_F(LogExclusion, L13VolumeWithAnUndecidedVoteKeepsItsOwner) {
  const DiskId owner = get_owner();
  const FaultId decisions = commit_without_decision();
  stop_log();
  get_network().remove_fault(decisions);
  drain_north();
  run_for(5s);
  EXPECT_EQ(get_owner(), owner);
  EXPECT_TRUE(get_scenario().get("north/other", 100ms));
  resume_log();
  EXPECT_TRUE(wait_until([&] { return get_owner() != owner; }));
}

using OutageCommitLogs = ScenarioTest;

TEST_F(OutageCommitLogs, L15SurvivingSiteHoldsFourCopiesOfEachLog) {
  start_cluster({.nodes_per_site = 8, .groups_per_site = 4});
  const ClusterMap& map = get_cluster().get_map();
  const auto count_copies = [&](VolumeId log, SiteId site) {
    std::set<std::string> groups;
    for (const wire::Member& member : map.get_volume(log).config().members()) {
      if (member.is_in_sync() && map.get_disk_site(member.disk()) == site)
        groups.insert(map.get_disk(member.disk()).group());
    }
    return groups.size();
  };
  cut_power(get_cluster().list_nodes(kNorth));
  run_for(2s);
  for (const auto& [id, log] : map.get_commit_logs()) EXPECT_EQ(count_copies(id, kSouth), 4U) << id;

  get_scenario().heal_cluster();
  run_for(kFailoverTimeout);
  std::map<DiskId, int> copy_counts;
  for (const auto& [id, log] : map.get_commit_logs()) {
    EXPECT_EQ(log.config().members_size(), 4) << id;
    EXPECT_EQ(count_copies(id, kNorth), 2U) << id;
    for (const wire::Member& member : log.config().members()) ++copy_counts[member.disk()];
  }
  for (const NodeId node : get_cluster().list_nodes(kSouth)) EXPECT_NEAR(copy_counts[node], 4, 1) << node;
}

}  // namespace
}  // namespace twinstore::sim
