// The sequences about mirroring and failover in the table of journal/decisions/protocol-rules.md.
#include "controller/controller.h"
#include "node/node.h"
#include "tests/sim/scenario_test.h"

namespace twinstore::sim {
namespace {

using ReplicationCounterexample = ScenarioTest;

TEST_F(ReplicationCounterexample, C1RecoveryWaitsForEvidenceFromEveryConfiguration) {
  start_cluster(1);
  const DiskId a = get_owner();
  const DiskId b = get_south_member();
  ASSERT_TRUE(put_text("old"));
  drop_messages(Message::kFetchReply);
  const FaultId absence = isolate(b);
  ASSERT_TRUE(wait_until([&] { return !is_member(b); }));
  const DiskId c = get_south_member();
  // The controllers do not learn that the epoch of A and C was activated: A's reports lose their volumes.
  const FaultId activation = get_network().add_fault(
      {.sources = {a},
       .targets = get_cluster().list_peers(),
       .selector = [](const Message& message) { return !message.node_report().volumes().empty(); },
       .loss_probability = 1});
  get_network().add_observer([this, a](PeerId sender, PeerId receiver, Message message) {
    if (sender != a || message.node_report().volumes().empty()) return;
    message.mutable_node_report()->clear_volumes();
    get_cluster().get_machine(receiver).schedule(
        10ms, [=, this]() mutable { get_cluster().get_controller(receiver).handle_message(a, message); });
  });
  ASSERT_TRUE(put_text("x"));

  const FaultId appends = drop_messages(Message::kAppend, {b});
  get_network().remove_fault(absence);
  ASSERT_TRUE(wait_until([&] { return is_member(b); }));
  ASSERT_EQ(get_volume().activated_epoch(), 1U);
  cut_power({a, c});
  get_network().remove_fault(activation);
  get_network().remove_fault(appends);
  run_for(5s);
  EXPECT_FALSE(get_scenario().get(kKey));

  get_cluster().heal();
  EXPECT_EQ(read_value().text(), "x");
}

TEST_F(ReplicationCounterexample, C2UncommittedEntryOfFormerOwnerIsNotJoinedToTheNewHistory) {
  start_cluster(1);
  const DiskId a = get_owner();
  const FaultId absence = isolate(a);
  drop_messages(Message::kFetchReply);
  EXPECT_FALSE(wait_for_commit(start_commit(make_put("lost", kKey, "uncommitted"), a, 300ms)));
  ASSERT_TRUE(wait_until([&] { return get_owner() != a; }));
  ASSERT_TRUE(put_text("committed"));

  get_network().remove_fault(absence);
  ASSERT_TRUE(wait_until([&] { return is_member(a) && is_activated(); }));
  ASSERT_TRUE(put_text("on top", "north/y"));
  cut_power(get_cluster().list_nodes());
  get_cluster().heal();
  EXPECT_EQ(read_value().text(), "committed");
  EXPECT_EQ(read_value("north/y").text(), "on top");
}

// The former owner's disk hangs, so it loses the volume while it still exchanges heartbeats and can read
// from memory. It has a slow clock, and never receives the new map.
class StaleReadCounterexample : public ScenarioTest {
 protected:
  void prepare_owner(uint32_t copies_per_site) {
    start_cluster(copies_per_site, {.cache_miss_probability = 0});
    former_owner = get_owner();
    for (const NodeId node : get_cluster().list_nodes()) {
      get_cluster().get_machine(node).set_clock_drift(node == former_owner ? -kMaxClockDrift
                                                                           : kMaxClockDrift);
    }
    ASSERT_TRUE(put_text("old"));
    drop_messages(Message::kMapUpdate, {former_owner});
  }

  void depose_owner() {
    get_cluster().get_disk(former_owner).hang();
    ASSERT_TRUE(wait_until([&] { return get_owner() != former_owner; }));
  }

  void expect_no_stale_read() {
    // The others receive the map first. A Lock that reached the former owner would block its read.
    run_for(20ms);
    ASSERT_TRUE(put_text("new", kKey, &get_scenario().add_client(list_other_nodes(former_owner))));
    const Result<v1::Record> record =
        get_scenario().get(kKey, 1s, &get_scenario().add_client({former_owner}));
    EXPECT_FALSE(record) << record->value().text();
  }

  DiskId former_owner = 0;
};

TEST_F(StaleReadCounterexample, C3NewOwnerWaitsForItsGrant) {
  prepare_owner(1);
  depose_owner();
  expect_no_stale_read();
}

TEST_F(StaleReadCounterexample, C3aSecondSuccessorAlsoWaits) {
  prepare_owner(2);
  depose_owner();
  const DiskId successor = get_owner();
  get_cluster().get_disk(successor).fail();
  ASSERT_TRUE(wait_until([&] { return get_owner() != successor; }));
  expect_no_stale_read();
}

TEST_F(StaleReadCounterexample, C3bRecoveryWaitsForTheGrantsOfSealedNodes) {
  prepare_owner(2);
  for (const wire::Member& member : get_volume().config().members()) {
    get_cluster().get_disk(member.disk()).fail();
    if (member.disk() != former_owner) get_cluster().get_disk(member.disk()).heal();
  }
  ASSERT_TRUE(wait_until([&] { return get_owner() != former_owner && !is_in_sync(get_owner()); }));
  expect_no_stale_read();
}

TEST_F(StaleReadCounterexample, C3cMemberWithoutTheNewMapAcceptsNoNewEpoch) {
  prepare_owner(2);
  const DiskId member = get_south_member();
  const FaultId old_map = drop_messages(Message::kMapUpdate, {member});
  depose_owner();
  ASSERT_TRUE(is_member(member));
  // Until the coordinator has the map, it may still commit with the former owner's vote.
  run_for(20ms);
  EXPECT_FALSE(wait_for_commit(start_commit(make_put("blocked", "north/y", "y"), get_owner(), 2s)));
  get_network().remove_fault(old_map);
  expect_no_stale_read();
}

TEST_F(StaleReadCounterexample, C3dRestartedMembersAssumeAFullGrant) {
  prepare_owner(2);
  depose_owner();
  restart(list_other_nodes(former_owner));
  expect_no_stale_read();
}

// The former owner's write set has shrunk to itself, so it reads without any other node's lease.
TEST_F(ReplicationCounterexample, C3RecoveryWaitsForAnOwnerThatIsItsOwnWriteSet) {
  start_cluster(1);
  const DiskId owner = get_owner();
  ASSERT_TRUE(put_text("old"));

  for (const NodeId node : list_other_nodes(owner)) get_cluster().get_disk(node).hang();
  ASSERT_TRUE(wait_until([&] { return get_volume().config().members_size() == 1; }));
  run_for(1s);
  isolate(owner);
  run_for(1s);
  for (Disk& disk : get_cluster().get_disks()) disk.heal();
  run_for(10s);
  EXPECT_FALSE(get_scenario().put(kKey, "new", 3s, &get_scenario().add_client(list_other_nodes(owner))));
  EXPECT_TRUE(get_scenario().get(kKey, 1s, &get_scenario().add_client({owner})));
}

TEST_F(ReplicationCounterexample, C4RolledBackMemberRejectsTheFencedOwner) {
  start_cluster(1);
  const DiskId a = get_owner();
  const DiskId b = get_south_member();
  const DiskImage image = get_cluster().get_disk(b).get_image();
  drop_messages(Message::kMapUpdate, {a});
  const FaultId delay =
      get_network().add_fault({.sources = {a}, .targets = get_cluster().list_peers(), .is_buffering = true});
  const PendingCommit fenced = start_commit(make_put("fenced", kKey, "fenced"), a, 10s);
  ASSERT_TRUE(wait_until([&] { return get_owner() == b; }));
  ASSERT_TRUE(put_text("second"));
  ASSERT_TRUE(wait_for_full_redundancy());

  cut_power({b});
  get_cluster().get_disk(b).restore_image(image);
  get_cluster().get_machine(b).erase_state_file();
  get_cluster().start(b);
  run_for(1s);
  get_network().remove_fault(delay);
  EXPECT_FALSE(wait_for_commit(fenced));
  EXPECT_EQ(read_value().text(), "second");
}

TEST_F(ReplicationCounterexample, C5OneSiteWinsEveryVolumeInALinkCut) {
  start_cluster(2);
  cut(get_cluster().list_peers(kNorth), get_cluster().list_peers(kSouth));
  get_scenario().require_progress(kFailoverTimeout);
  const ClusterMap& map = get_cluster().get_map();
  ASSERT_TRUE(map.get_settings().has_winner_site());
  const SiteId winner = map.get_settings().winner_site();
  for (const auto& [id, volume] : map.get_volumes()) EXPECT_EQ(map.get_disk_site(get_owner(id)), winner);

  run_for(1s);
  const auto refused =
      get_scenario().put(kKey, "x", 1s, &get_scenario().add_client(get_cluster().list_nodes(1 - winner)));
  ASSERT_FALSE(refused);
  EXPECT_EQ(refused.error().code, ErrorCode::kUnavailable);
}

TEST_F(ReplicationCounterexample, C9MapReachesNodesThatTheLeaderCannotReach) {
  start_cluster(2);
  ASSERT_TRUE(put_text("x"));
  const DiskId owner = get_owner();
  const DiskId member = get_south_member();
  cut({kWitness}, get_cluster().list_peers(kNorth));
  get_cluster().get_disk(member).fail();
  ASSERT_TRUE(wait_until([&] { return !is_member(member); }));
  ASSERT_EQ(get_cluster().get_metadata().get_leader(), kWitness);

  RecordingClient& client = get_scenario().add_client({owner});
  for (int round = 0; round < 10; ++round) {
    EXPECT_TRUE(get_scenario().get(kKey, 500ms, &client));
    run_for(300ms);
  }
  EXPECT_EQ(get_owner(), owner);
}

// Which restarted etcd members may vote is the supervisor's decision, which is not simulated. These two
// cover what nodes and controllers do around it.
TEST_F(ReplicationCounterexample, C10aRestartedWitnessRejoinsWhileASiteIsDown) {
  start_cluster(1);
  cut_power(get_cluster().list_peers(kNorth));
  get_scenario().require_progress(kFailoverTimeout);
  ASSERT_TRUE(put_text("x"));
  restart({kWitness});
  run_for(5s);
  get_cluster().get_disk(get_owner()).fail();
  get_scenario().require_progress(kFailoverTimeout);
  EXPECT_EQ(read_value().text(), "x");
}

TEST_F(ReplicationCounterexample, C10bNodesRefuseAForkedMap) {
  start_cluster(1);
  ClusterMap fork;
  ASSERT_TRUE(fork.apply(get_cluster().get_map().make_complete_update()));
  get_cluster().get_disk(get_south_member()).fail();
  run_for(2s);
  const Revision revision = get_cluster().get_node(1).get_map().get_revision();
  while (fork.get_revision() <= revision) {
    wire::MapUpdate update;
    update.add_events()->set_code("FORK");
    fork.stamp_update(update);
    ASSERT_TRUE(fork.apply(update));
  }

  Message message;
  *message.mutable_map_update() = fork.make_complete_update();
  get_cluster().get_node(1).handle_message(kWitness, message);
  EXPECT_EQ(get_cluster().get_node(1).get_map().get_revision(), revision);
  run_for(200ms);
  EXPECT_EQ(get_scenario().get_status().value().health(), v1::HEALTH_CRITICAL);
}

TEST_F(ReplicationCounterexample, C11NothingCommitsInOneDiskGroup) {
  start_cluster(1);
  const DiskId a = get_owner();
  const v1::CommitRequest request = make_put("alone", kKey, "x");
  for (const DiskId disk : list_other_nodes(a)) get_cluster().get_disk(disk).fail();
  const PendingCommit first = start_commit(request, a);
  ASSERT_TRUE(wait_until([&] { return get_volume().config().members_size() == 1; }));
  EXPECT_FALSE(wait_for_commit(first));
  EXPECT_FALSE(wait_for_commit(start_commit(request, a)));
}

TEST_F(ReplicationCounterexample, C12ReplacedMemberKeepsItsLog) {
  start_cluster(1);
  const DiskId a = get_owner();
  const DiskId b = get_south_member();
  ASSERT_TRUE(put_text("base", "north/base"));
  const FaultId resync = drop_messages(Message::kFetchReply);
  const FaultId b_absence = isolate(b);
  ASSERT_TRUE(wait_until([&] { return !is_member(b) && is_activated(); }));
  const DiskId c = get_south_member();
  ASSERT_TRUE(put_text("x"));
  get_cluster().get_disk(c).hang();
  ASSERT_TRUE(wait_until([&] { return !is_member(c) && is_activated(); }));
  run_for(2s);

  get_cluster().get_disk(a).fail();
  get_cluster().get_disk(a).wipe();
  get_cluster().get_disk(c).heal();
  get_network().remove_fault(b_absence);
  get_network().remove_fault(resync);
  EXPECT_EQ(read_value().text(), "x");
  EXPECT_EQ(read_value("north/base").text(), "base");
}

TEST_F(ReplicationCounterexample, C13UniformSlownessEvictsNoDisk) {
  start_cluster(2);
  start_workload();
  const std::vector<Epoch> epochs = list_epochs();
  for (const Duration latency : {20ms, 100ms, 300ms}) {
    for (Disk& disk : get_cluster().get_disks()) disk.slow_down(latency);
    run_for(6s);
  }
  EXPECT_EQ(list_epochs(), epochs);
}

}  // namespace
}  // namespace twinstore::sim
