// Failures that were reported publicly for other systems, replayed against Twinstore.
#include "tests/sim/scenario_test.h"

namespace twinstore::sim {
namespace {

class PublicFailure : public ScenarioTest {
 protected:
  // A snapshot of the volume then has dozens of chunks.
  void start_with_large_volume() {
    start_cluster(1, {.read_latency = 20ms, .flush_interval = 100ms, .max_page_bytes = 200});
    for (int index = 0; index < 40; ++index)
      ASSERT_TRUE(put_text(std::string(200, 'v'), fmt::format("north/k{}", index)));
    run_for(2s);
  }

  std::shared_ptr<const int> count_started_snapshots() {
    return count_messages([](const Message& message) {
      return message.fetch().volume() == 1 && message.fetch().snapshot().needs_state();
    });
  }

  void expect_failover_from(SiteId site) {
    ASSERT_TRUE(put_text("before"));
    cut_power(get_cluster().list_peers(site));
    get_scenario().require_progress(kFailoverTimeout);
    EXPECT_EQ(read_value().text(), "before");
  }
};

// https://github.com/LINBIT/drbd/issues/145
TEST_F(PublicFailure, CopyThatRejoinsTwiceIsCurrentOnlyWhenIdentical) {
  start_cluster(1);
  const DiskId member = get_south_member();
  const FaultId resync = drop_messages(Message::kFetchReply);
  for (const char* key : {"north/first", "north/second"}) {
    const FaultId absence = isolate(member);
    ASSERT_TRUE(wait_until([&] { return !is_member(member); }));
    ASSERT_TRUE(put_text("missed", key));
    get_network().remove_fault(absence);
    ASSERT_TRUE(wait_until([&] { return is_member(member) && is_activated(); }));
    run_for(1s);
    EXPECT_FALSE(is_in_sync(member));
  }
  get_network().remove_fault(resync);
  ASSERT_TRUE(wait_until([&] { return is_in_sync(member); }));
}

// https://github.com/LINBIT/drbd/issues/68
TEST_F(PublicFailure, SnapshotOfChangingRecordsEndsIdentical) {
  start_with_large_volume();
  start_workload({.max_think_time = 20ms});
  const auto snapshot_count = count_started_snapshots();
  get_cluster().get_disk(get_south_member()).wipe();
  run_for(1s);
  ASSERT_TRUE(wait_for_full_redundancy());
  EXPECT_GE(*snapshot_count, 1);
}

// https://github.com/ceph/ceph/pull/57906
TEST_F(PublicFailure, LosingSiteDoesNotDisturbTheWinner) {
  start_cluster(1);
  cut(get_cluster().list_peers(kNorth), get_cluster().list_peers(kSouth));
  get_scenario().require_progress(kFailoverTimeout);
  run_for(5s);
  const std::vector<Epoch> epochs = list_epochs();
  run_for(20s);
  EXPECT_EQ(list_epochs(), epochs);
  get_cluster().get_disk(get_owner()).fail();
  get_scenario().require_progress(kFailoverTimeout);
}

// https://github.com/ceph/ceph/pull/40835
TEST_F(PublicFailure, NewLeaderHandlesASecondSiteFailure) {
  start_cluster(2);
  expect_failover_from(kSouth);
  get_scenario().require_recovery();
  get_cluster().get_metadata().force_election();
  cut_power(get_cluster().list_peers(kNorth));
  get_scenario().require_progress(kFailoverTimeout);
}

// https://github.com/rook/rook/issues/12446
TEST_F(PublicFailure, AbruptSiteLossUnderLoadFailsOver) {
  start_cluster(1);
  start_workload();
  run_for(1s);
  expect_failover_from(kNorth);
}

// NetApp CONTAP-526190
TEST_F(PublicFailure, FailoverWorksAgainAfterTheWitnessReturns) {
  start_cluster(2);
  cut_power({kWitness});
  run_for(10s);
  get_scenario().require_recovery();
  expect_failover_from(kNorth);
}

// https://github.com/longhorn/longhorn/issues/7425
TEST_F(PublicFailure, HalfRebuiltCopyIsNotCountedAndReplacesNothing) {
  start_with_large_volume();
  const DiskId original = get_south_member();
  const auto chunk_count =
      count_messages([](const Message& message) { return message.fetch_reply().volume() == 1; });
  get_cluster().get_disk(original).hang();
  ASSERT_TRUE(wait_until([&] { return *chunk_count >= 10; }));
  drop_messages(Message::kFetchReply);
  run_for(10s);
  EXPECT_EQ(get_scenario().get_status().value().volumes(0).healthy_copies(), 1U);
  EXPECT_EQ(std::ranges::count(get_volume().stale(), original, &wire::StaleCopy::disk), 1);
}

// https://github.com/longhorn/longhorn/issues/13744
TEST_F(PublicFailure, EightSecondStallStartsNoFullCopy) {
  start_cluster(2);
  ASSERT_TRUE(put_text("x"));
  start_workload();
  run_for(1s);
  const auto snapshot_count = count_started_snapshots();
  const DiskId member = get_south_member();
  get_cluster().get_machine(member).pause();
  run_for(8s);
  EXPECT_FALSE(is_member(member));
  get_cluster().get_machine(member).resume();
  ASSERT_TRUE(wait_for_full_redundancy());
  EXPECT_EQ(*snapshot_count, 0);
}

// https://github.com/longhorn/longhorn/issues/6034
TEST_F(PublicFailure, InterruptedRebuildResumes) {
  start_with_large_volume();
  const auto chunk_count =
      count_messages([](const Message& message) { return message.fetch_reply().volume() == 1; });
  get_cluster().get_disk(get_south_member()).fail();
  ASSERT_TRUE(wait_until([&] { return *chunk_count >= 20; }));
  const DiskId target = get_south_member();
  ASSERT_FALSE(is_in_sync(target));
  // The volume has one full copy, so the spare disk starts a snapshot of its own while the target restarts.
  const auto snapshot_count = count_messages([target](const Message& message) {
    const wire::Fetch& fetch = message.fetch();
    return fetch.volume() == 1 && fetch.target_disk() == target && fetch.snapshot().needs_state();
  });
  restart({target});
  ASSERT_TRUE(wait_until([&] { return is_in_sync(get_south_member()); }));
  EXPECT_EQ(get_south_member(), target);
  EXPECT_EQ(*snapshot_count, 0);
}

// https://github.com/patroni/patroni/issues/3314
TEST_F(PublicFailure, ControllersWithAnOldMapDoNotInterruptTheNewOwners) {
  start_cluster(2);
  const FaultId absence = cut(get_cluster().list_peers(kNorth), get_cluster().list_peers());
  get_scenario().require_progress(kFailoverTimeout);
  run_for(3s);
  get_network().remove_fault(absence);
  RecordingClient& client = get_scenario().add_client(get_cluster().list_nodes(kSouth), kSouth);
  for (int round = 0; round < 60; ++round) {
    EXPECT_TRUE(is_committed(get_scenario().put(kKey, std::to_string(round), 1s, &client))) << round;
    run_for(100ms);
  }
}

// https://github.com/patroni/patroni/issues/977
TEST_F(PublicFailure, ServiceContinuesWithoutControllers) {
  start_cluster(2);
  for (PeerId controller = kFirstControllerId; controller <= kWitness; ++controller) cut_power({controller});
  run_for(60s);
  get_scenario().require_progress(1s, v1::DURABILITY_TWO_SITES);
  ASSERT_TRUE(put_text("x"));
  EXPECT_EQ(read_value().text(), "x");
}

// Kafka KIP-903
TEST_F(PublicFailure, DelayedReportDoesNotPromoteAnEmptiedDisk) {
  start_cluster(1);
  ASSERT_TRUE(put_text("x"));
  const DiskId owner = get_owner();
  const auto reports_promotion = [](const Message& message) {
    return std::ranges::any_of(message.node_report().volumes(), [](const auto& volume) {
      return volume.id() == 1 && !volume.caught_up_disks().empty();
    });
  };
  const auto report_count = count_messages(reports_promotion);
  const FaultId delay = get_network().add_fault({.sources = {owner},
                                                 .targets = get_cluster().list_peers(),
                                                 .selector = reports_promotion,
                                                 .is_buffering = true});
  get_cluster().get_disk(get_south_member()).fail();
  ASSERT_TRUE(wait_until([&] { return *report_count > 0; }));

  const DiskId replacement = get_south_member();
  drop_messages(Message::kFetchReply);
  get_cluster().get_disk(replacement).wipe();
  restart({replacement});
  run_for(300ms);
  get_network().remove_fault(delay);
  run_for(3s);
  EXPECT_FALSE(is_in_sync(replacement));
}

// Kafka KIP-966
TEST_F(PublicFailure, LastInSyncCopyThatLostDataDoesNotLead) {
  start_cluster(1);
  const DiskId owner = get_owner();
  const DiskId member = get_south_member();
  const DiskImage image = get_cluster().get_disk(owner).get_image();
  ASSERT_TRUE(put_text("x"));
  wait_for_volume_logs();
  cut_power({owner, member});
  get_cluster().get_disk(owner).restore_image(image);
  get_cluster().start(owner);
  run_for(5s);
  ASSERT_TRUE(declare_disk_lost(owner));
  EXPECT_FALSE(get_scenario().get(kKey));
  get_cluster().start(member);
  EXPECT_EQ(read_value().text(), "x");
}

// Like the last test, but the other member is known failed.
TEST_F(PublicFailure, DiskBehindItsCheckpointIsNoSurvivor) {
  start_cluster(1);
  const DiskId owner = get_owner();
  const DiskId member = get_south_member();
  const DiskImage image = get_cluster().get_disk(owner).get_image();
  ASSERT_TRUE(put_text("x"));
  run_for(6s);
  cut_power({owner});
  get_cluster().get_disk(member).fail();
  get_cluster().get_disk(owner).restore_image(image);
  get_cluster().start(owner);
  run_for(5s);
  ASSERT_TRUE(declare_disk_lost(owner));
  EXPECT_FALSE(get_scenario().get(kKey));
  get_cluster().get_disk(member).heal();
  EXPECT_EQ(read_value().text(), "x");
}

// https://github.com/etcd-io/etcd/issues/20418
TEST_F(PublicFailure, OldHeartbeatsDoNotConfirmAReadAfterAPause) {
  start_cluster(1);
  ASSERT_TRUE(put_text("old"));
  const DiskId owner = get_owner();
  drop_messages(Message::kMapUpdate, {owner});
  get_cluster().get_machine(owner).pause();
  ASSERT_TRUE(put_text("new"));
  get_scenario().get_world().schedule(100ms, [&] { get_cluster().get_machine(owner).resume(); });
  EXPECT_FALSE(get_scenario().get(kKey, 1s, &get_scenario().add_client({owner})));
}

// https://github.com/etcd-io/etcd/issues/15247
TEST_F(PublicFailure, StalledLeaderEvictsNothingWhenItResumes) {
  start_cluster(2);
  start_workload();
  const std::vector<Epoch> epochs = list_epochs();
  get_cluster().get_machine(kWitness).pause();
  run_for(10s);
  EXPECT_NE(get_cluster().get_metadata().get_leader(), kWitness);
  get_cluster().get_machine(kWitness).resume();
  run_for(10s);
  EXPECT_EQ(list_epochs(), epochs);
}

// https://github.com/etcd-io/etcd/issues/13766
TEST_F(PublicFailure, KillsDuringApplyRepeatAndSkipNoAdd) {
  start_cluster(2, {.write_latency = 100ms});
  constexpr int kAddCount = 30;
  for (int index = 0; index < kAddCount; ++index) {
    const v1::CommitRequest request = make_increments(fmt::format("add-{}", index), {kKey});
    get_scenario().require_by_polling(
        "an add did not commit", [&] { return is_committed(get_scenario().commit(request)); },
        kFailoverTimeout);
    run_for(370ms);
    if (index % 5 == 4) restart({get_owner()});
  }
  EXPECT_EQ(read_value().integer(), 5 * kAddCount);
}

}  // namespace
}  // namespace twinstore::sim
