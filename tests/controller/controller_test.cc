#include "tests/controller/controller_fixture.h"

namespace twinstore {
namespace {

class SiteLossTest : public ControllerTest, public testing::WithParamInterface<ClusterShape> {};

TEST_P(SiteLossTest, FailsOverInOneRevisionAndFailsBack) {
  start_cluster(GetParam());
  EXPECT_EQ(cluster->leader, ModelCluster::kWitness);
  EXPECT_TRUE(cluster->get_status().is_failover_ready());
  isolate_peers([&](PeerId peer) { return cluster->get_site(peer) == 0; });
  const Duration delay = cluster->wait_until([&] { return !get_evicted_nodes().empty(); });
  EXPECT_LT(delay, GetParam().nodes_per_site >= 3 ? 350ms : 700ms);
  EXPECT_EQ(get_evicted_nodes().size(), GetParam().nodes_per_site);
  EXPECT_EQ(get_map().get_settings().winner_site(), 1);
  EXPECT_EQ(count_members([](const auto&) { return true; }), 2 * GetParam().volume_count);
  EXPECT_EQ(count_members([&](const auto& member) { return !is_up(member.disk()) || member.is_log_only(); }),
            0);
  cluster->runtime.run_for(1s);
  EXPECT_EQ(cluster->get_status().health(), v1::HEALTH_DEGRADED);
  heal_and_settle();
  cluster->runtime.run_for(1s);
  EXPECT_EQ(count_members([](const auto&) { return true; }),
            2 * GetParam().copies_per_site * GetParam().volume_count);
  RecordProperty("eviction_ms", static_cast<int>(delay / 1ms));
  RecordProperty("largest_delta_bytes", static_cast<int>(cluster->largest_delta_bytes));
}

INSTANTIATE_TEST_SUITE_P(Shapes, SiteLossTest,
                         testing::Values(ClusterShape{2, 1, 1, 8}, ClusterShape{2, 1, 2, 8},
                                         ClusterShape{4, 2, 1, 32}, ClusterShape{4, 2, 2, 32},
                                         ClusterShape{24, 12, 2, 4096}));

TEST_F(ControllerTest, LinkCutHasOneWinner) {
  start_cluster();
  cut_link();
  cluster->runtime.run_for(700ms);
  EXPECT_EQ(get_evicted_nodes(), (std::set<NodeId>{5, 6, 7, 8}));
  cluster->runtime.run_for(10s);
  EXPECT_EQ(get_evicted_nodes(), (std::set<NodeId>{5, 6, 7, 8}));
  EXPECT_EQ(cluster->get_status().winner_site(), "north");
  heal_and_settle();
}

TEST_F(ControllerTest, SiteWithOneDiskGroupLosesALinkCutToADrainedSite) {
  start_cluster({.nodes_per_site = 2, .disks_per_node = 1});
  v1::SetDrainingRequest drain;
  drain.set_is_draining(true);
  drain.set_site("south");
  ASSERT_EQ(cluster->call_admin("SetDraining", drain).error_message(), "");
  cluster->disks[2].set_is_failed(true);
  cluster->runtime.run_for(5s);
  cut_link();
  cluster->runtime.run_for(2s);
  EXPECT_EQ(cluster->get_status().winner_site(), "south");
}

TEST_F(ControllerTest, PartialLinkCutKeepsACopyOfEveryVolume) {
  start_cluster({.copies_per_site = 1});
  std::set<PeerId> holders;
  for (const wire::Member& member : get_map().get_volume(1).config().members())
    holders.insert(get_map().get_disk(member.disk()).node());
  cluster->is_cut = [&](PeerId from, PeerId to) {
    return cluster->get_site(from) + cluster->get_site(to) == 1 &&
           (holders.contains(from) || holders.contains(to));
  };
  cluster->runtime.run_for(2s);
  for (int second = 0; second < 20; ++second) {
    for (const auto& [id, volume] : get_map().get_all_volumes())
      ASSERT_TRUE(is_up(volume.config().owner())) << "volume " << id << " after " << second << " s";
    cluster->runtime.run_for(1s);
  }
  heal_and_settle();
}

TEST_F(ControllerTest, CutWithinASiteEvictsTheNodeWithoutALastCopy) {
  start_cluster({.copies_per_site = 1, .volume_count = 2});
  cluster->is_resync_enabled = false;
  const auto& members = get_map().get_volume(2).config().members();
  const DiskId north_disk = members[0].disk();
  const NodeId holder = get_map().get_disk(members[1].disk()).node();
  ASSERT_GT(holder, 5) << "otherwise the order of ids already keeps it";
  cluster->disks[north_disk].set_is_failed(true);
  cluster->runtime.run_for(1s);
  for (NodeId peer = 5; peer <= 8; ++peer) {
    if (peer == holder) continue;
    cluster->is_cut = [=](PeerId from, PeerId to) {
      return std::minmax(from, to) == std::minmax(holder, peer);
    };
    cluster->runtime.run_for(5s);
    EXPECT_TRUE(get_evicted_nodes().contains(peer));
    EXPECT_FALSE(get_evicted_nodes().contains(holder));
    isolate_peers([](PeerId) { return false; });
    cluster->runtime.run_for(20s);
  }
}

TEST_F(ControllerTest, NodeWithALastCopyStaysWhileFewNodesOfItsSiteAreCutFromIt) {
  start_cluster({.copies_per_site = 1, .volume_count = 2});
  cluster->is_resync_enabled = false;
  const auto& members = get_map().get_volume(2).config().members();
  const NodeId holder = get_map().get_disk(members[1].disk()).node();
  const std::set<PeerId> peers = holder > 6 ? std::set<PeerId>{5, 6} : std::set<PeerId>{7, 8};
  const DiskId failed_disk = members[0].disk();
  cluster->disks[failed_disk].set_is_failed(true);
  cluster->runtime.run_for(1s);
  cluster->is_cut = [=](PeerId from, PeerId to) {
    return (from == holder && peers.contains(to)) || (to == holder && peers.contains(from));
  };
  cluster->runtime.run_for(30s);
  std::set<NodeId> evicted = get_evicted_nodes();
  evicted.erase(get_map().get_disk(failed_disk).node());
  EXPECT_EQ(evicted, peers);

  cluster->is_cut = [=](PeerId from, PeerId to) {
    return !is_controller(from) && !is_controller(to) && (from == holder || to == holder);
  };
  cluster->runtime.run_for(30s);
  evicted = get_evicted_nodes();
  evicted.erase(get_map().get_disk(failed_disk).node());
  EXPECT_EQ(evicted, std::set<NodeId>{holder}) << "an isolated node keeps no other out";
}

TEST_F(ControllerTest, NodeOfTheWinnerDoesNotKeepOutTheOtherSite) {
  start_cluster();
  isolate_peers([](PeerId peer) { return peer >= 5 && peer <= 8; });
  cluster->runtime.run_for(5s);
  ASSERT_EQ(cluster->get_status().winner_site(), "north");
  cluster->is_cut = [](PeerId from, PeerId to) { return from == 1 && to >= 5 && to <= 8; };
  EXPECT_LT(cluster->wait_until([&] { return get_evicted_nodes() == std::set<NodeId>{1}; }), 5s);
  EXPECT_EQ(cluster->wait_until([&] { return get_evicted_nodes() != std::set<NodeId>{1}; }), Duration::max());
  heal_and_settle();
}

TEST_F(ControllerTest, NodeOfTheWinnerStaysWhileTheLinkHealsConnectionByConnection) {
  start_cluster();
  cut_link();
  cluster->runtime.run_for(5s);
  cluster->is_cut = [](PeerId from, PeerId to) { return from == 1 && to >= 5 && to <= 8; };
  cluster->observe_update = [](const wire::MapUpdate& update) {
    for (const wire::DiskInfo& disk : update.disks())
      EXPECT_TRUE(disk.node() > 4 || disk.state() == wire::DISK_STATE_UP);
  };
  cluster->runtime.run_for(2s);
  heal_and_settle();
}

TEST_F(ControllerTest, LoserKeepsVolumesWhoseOnlyCopyItHolds) {
  start_cluster({.copies_per_site = 1});
  cluster->is_resync_enabled = false;
  cluster->disks[1].set_is_failed(true);
  cluster->disks[9].set_is_failed(true);
  cluster->runtime.run_for(1s);
  cut_link();
  cluster->runtime.run_for(2s);
  const SiteId loser = 1 - get_map().get_settings().winner_site();
  size_t loser_volume_count = 0;
  for (const auto& [id, volume] : get_map().get_volumes()) {
    const SiteId site = get_map().get_disk_site(volume.config().owner());
    if (cluster->disks[volume.config().owner()].is_failed()) continue;
    loser_volume_count += site == loser ? 1 : 0;
    EXPECT_EQ(volume.config().members_size(), 2);
    for (const auto& member : volume.config().members())
      EXPECT_EQ(get_map().get_disk_site(member.disk()), site);
  }
  EXPECT_GT(loser_volume_count, 0);
}

TEST_F(ControllerTest, OneWayCutsEvictOnlyTheCommonNode) {
  start_cluster();
  cluster->is_cut = [](PeerId from, PeerId to) { return from == 2 && (to == 3 || to == 6); };
  cluster->runtime.run_for(5s);
  EXPECT_EQ(get_evicted_nodes(), std::set<NodeId>{2});
  heal_and_settle();
}

TEST_F(ControllerTest, OverloadDelaysEvictionsButNotFailover) {
  start_cluster();
  for (uint32_t round = 0; round < 10; ++round) {
    cluster->is_cut = [=](PeerId from, PeerId to) {
      return !is_controller(from) && !is_controller(to) && (from + to + round) % 3 == 0;
    };
    cluster->runtime.run_for(1s);
  }
  for (const auto& [id, volume] : get_map().get_volumes()) EXPECT_EQ(volume.config().epoch(), 1);
  isolate_peers([&](PeerId peer) { return cluster->get_site(peer) == 0; });
  EXPECT_LT(cluster->wait_until([&] { return get_evicted_nodes() == std::set<NodeId>{1, 2, 3, 4}; }), 4s);
}

TEST_F(ControllerTest, SiteThatDiesDuringOverloadNeverWins) {
  for (Duration cut_duration = 500ms; cut_duration < 3200ms; cut_duration += 300ms) {
    start_cluster();
    // Two pairs inside the sites signal overload. The cut across the link is older than the failure.
    cluster->is_cut = [](PeerId from, PeerId to) { return to == from + 1 && from % 4 != 2 && to < 9; };
    cluster->runtime.run_for(cut_duration);
    cluster->observe_update = [&](const wire::MapUpdate& update) {
      for (const wire::DiskInfo& disk : update.disks())
        EXPECT_TRUE(disk.node() <= 4 || disk.state() == wire::DISK_STATE_UP) << cut_duration / 1ms << " ms";
    };
    isolate_peers([&](PeerId peer) { return cluster->get_site(peer) == 0; });
    EXPECT_LT(cluster->wait_until([&] { return get_evicted_nodes() == std::set<NodeId>{1, 2, 3, 4}; }),
              700ms);
    EXPECT_EQ(get_map().get_settings().winner_site(), 1);
  }
}

TEST_F(ControllerTest, LastNodeOfAFailingSiteTakesNoReplacement) {
  start_cluster();
  const size_t member_count = count_disk_members(1) + count_disk_members(2);
  isolate_peers([](PeerId peer) { return peer >= 2 && peer <= 4; });
  cluster->runtime.run_for(5s);
  EXPECT_EQ(get_evicted_nodes(), (std::set<NodeId>{2, 3, 4}));
  EXPECT_EQ(count_disk_members(1) + count_disk_members(2), member_count);
  heal_and_settle();
}

TEST_F(ControllerTest, SiteFailsInOneRevisionAlthoughFewNodesHaveTimedOutOnSomeOfIt) {
  for (const NodeId first_late_node : {2U, 4U}) {
    start_cluster();
    cluster->edit_report = [=](wire::NodeReport& report) {
      auto& nodes = *report.mutable_unreachable_nodes();
      if (report.node() > 6) nodes.erase(std::ranges::find(nodes, first_late_node), nodes.end());
    };
    isolate_peers([&](PeerId peer) { return cluster->get_site(peer) == 0; });
    cluster->wait_until([&] { return !get_evicted_nodes().empty(); }, 1ms);
    EXPECT_EQ(get_evicted_nodes(), (std::set<NodeId>{1, 2, 3, 4}));
  }
}

TEST_F(ControllerTest, StalledConnectionEvictsOnlyIfItLasts) {
  start_cluster();
  const auto cut_pair = [](PeerId from, PeerId to) { return from == 2 && to == 6; };
  cluster->is_cut = cut_pair;
  cluster->runtime.run_for(1200ms);
  isolate_peers([](PeerId) { return false; });
  cluster->runtime.run_for(1s);
  for (const auto& [id, volume] : get_map().get_volumes()) EXPECT_EQ(volume.config().epoch(), 1);
  cluster->is_cut = cut_pair;
  EXPECT_LT(cluster->wait_until([&] { return get_evicted_nodes().size() == 1; }), 1600ms);
}

TEST_F(ControllerTest, NodeThatResumesBeforeItsPeersNoticeIsNotEvicted) {
  start_cluster();
  cluster->edit_report = [](wire::NodeReport& report) {
    if (report.node() != 2) report.add_unreachable_nodes(2);
  };
  cluster->runtime.run_for(300ms);
  EXPECT_TRUE(get_evicted_nodes().empty());
}

TEST_F(ControllerTest, IsolatedNodeThatStillReportsIsEvictedWithoutDelay) {
  start_cluster();
  cluster->is_cut = [](PeerId from, PeerId to) {
    return (from == 2 && !is_controller(to)) || (to == 2 && !is_controller(from));
  };
  EXPECT_LT(cluster->wait_until([&] { return get_evicted_nodes() == std::set<NodeId>{2}; }), 700ms);
}

TEST_F(ControllerTest, RestartedNodesReturnOnlyAfterTheyReachEachOther) {
  start_cluster();
  isolate_peers([](PeerId peer) { return peer <= 2; });
  cluster->runtime.run_for(2s);
  cluster->edit_report = [](wire::NodeReport& report) {
    if (report.node() <= 2) report.add_uncontacted_nodes(3 - report.node());
  };
  isolate_peers([](PeerId) { return false; });
  cluster->runtime.run_for(1s);
  EXPECT_EQ(get_evicted_nodes().size(), 1);
  cluster->edit_report = [](wire::NodeReport&) {};
  heal_and_settle();
}

TEST_F(ControllerTest, ReturningSiteRejoinsInBatchesOnItsOwnCopies) {
  constexpr NodeId kSiteNodeCount = 8;
  start_cluster({.nodes_per_site = kSiteNodeCount, .volume_count = 1024});
  const ClusterMap original = get_map();
  NodeId returned_count = 0;
  isolate_peers([&](PeerId peer) { return peer > returned_count && peer <= kSiteNodeCount; });
  cluster->runtime.run_for(2s);
  cluster->observe_update = [&](const wire::MapUpdate& update) {
    std::map<NodeId, size_t> join_counts;
    for (const wire::VolumeInfo& volume : update.volumes()) {
      if (is_commit_log(volume.id())) continue;
      for (const wire::Member& member : volume.config().members()) {
        if (find_member(get_map().get_volume(volume.id()).config(), member.disk()) != nullptr) continue;
        ASSERT_LE(++join_counts[get_map().get_disk(member.disk()).node()], 32);
        ASSERT_NE(find_member(original.get_volume(volume.id()).config(), member.disk()), nullptr);
      }
    }
  };
  cluster->restart_node(++returned_count);
  cluster->runtime.run_for(5s);
  while (returned_count < kSiteNodeCount) cluster->restart_node(++returned_count);
  EXPECT_LT(cluster->wait_until([&] { return get_evicted_nodes().empty(); }), 200ms);
  EXPECT_EQ(cluster->get_status().health(), v1::HEALTH_DEGRADED);
  EXPECT_FALSE(cluster->get_status().is_failover_ready());
  EXPECT_LT(cluster->wait_until_settled(), 10s);
}

TEST_F(ControllerTest, ReplacementStaysLogOnlyWhileReturningCopyWaitsToJoin) {
  start_cluster({.volume_count = 512});
  isolate_peers([](PeerId peer) { return peer == 1; });
  cluster->runtime.run_for(2s);
  cluster->observe_update = [&](const wire::MapUpdate& update) {
    for (const wire::VolumeInfo& volume : update.volumes()) {
      if (is_commit_log(volume.id())) continue;
      for (const wire::Member& member : volume.config().members())
        ASSERT_TRUE(member.is_in_sync() || member.is_log_only() || member.last_full_epoch() != 0);
    }
  };
  heal_and_settle();
}

TEST_F(ControllerTest, PoorWitnessLinkEvictsNothingAndLosesLeadership) {
  start_cluster();
  cluster->is_cut = [&](PeerId from, PeerId to) {
    return std::max(from, to) == ModelCluster::kWitness && cluster->get_site(std::min(from, to)) == 0;
  };
  cluster->runtime.run_for(1s);
  EXPECT_TRUE(get_evicted_nodes().empty());
  cluster->disks[1].set_is_failed(true);
  EXPECT_LT(cluster->wait_until([&] { return !is_up(1); }), 200ms) << "a relay carries the report (C9)";
  EXPECT_LT(cluster->wait_until([&] { return cluster->leader != ModelCluster::kWitness; }), 5s);
}

TEST_F(ControllerTest, FailedDiskIsRebuiltAtOnce) {
  start_cluster();
  cluster->disks[1].set_is_failed(true);
  EXPECT_LT(cluster->wait_until([&] { return count_disk_members(1) == 0; }), 100ms);
  EXPECT_EQ(count_members([](const auto& member) { return member.is_log_only(); }), 0);
  EXPECT_LT(cluster->wait_until_settled(), 2s);
}

TEST_F(ControllerTest, HungDiskIsReplacedLogOnlyAndReturns) {
  start_cluster();
  const size_t member_count = count_disk_members(1);
  cluster->hung_disks = {1};
  EXPECT_LT(cluster->wait_until([&] { return count_disk_members(1) == 0; }), 200ms);
  cluster->runtime.run_for(5s);
  EXPECT_EQ(count_members([](const auto& member) { return member.is_log_only(); }), member_count);
  heal_and_settle();
  EXPECT_EQ(count_disk_members(1), member_count);
}

TEST_F(ControllerTest, AbsentDiskIsRebuiltAfterTenMinutes) {
  start_cluster({.nodes_per_site = 3, .disks_per_node = 1, .volume_count = 4});
  cluster->hung_disks = {1};
  cluster->runtime.run_for(kRebuildDelay - 1s);
  EXPECT_EQ(cluster->get_status().health(), v1::HEALTH_DEGRADED);
  EXPECT_LT(cluster->wait_until_settled(), 5s);
}

TEST_F(ControllerTest, SharedStallOrSlowdownEvictsNothing) {
  start_cluster();
  for (const auto& [id, disk] : cluster->disks) cluster->hung_disks.insert(id);
  cluster->runtime.run_for(3s);
  cluster->hung_disks.clear();
  for (auto& [id, disk] : cluster->disks) disk.set_sync_latency_us(400'000);
  cluster->runtime.run_for(5s);
  for (const auto& [id, volume] : get_map().get_volumes()) EXPECT_EQ(volume.config().epoch(), 1);
}

TEST_F(ControllerTest, LargeWriteAmongSlowDisksIsNoHangUntilItsSizeIsAccountedFor) {
  start_cluster();
  for (auto& [id, disk] : cluster->disks) disk.set_sync_latency_us(20'000);
  cluster->disks[1].set_stalled_bytes(2 << 20);
  cluster->hung_disks = {1};
  const Duration delay = cluster->wait_until([&] { return count_disk_members(1) == 0; });
  EXPECT_GT(delay, 2s);
  EXPECT_LT(delay, 4s);
}

TEST_F(ControllerTest, ShortStallsEvictNothing) {
  start_cluster();
  for (Duration pause = 100ms; pause < 200ms; pause += 7ms) {
    cluster->hung_disks = {1};
    cluster->runtime.run_for(100ms);
    cluster->hung_disks.clear();
    cluster->runtime.run_for(pause);
    for (const auto& [id, disk] : cluster->disks) cluster->hung_disks.insert(id);
    cluster->runtime.run_for(pause);
    cluster->hung_disks.clear();
    cluster->runtime.run_for(pause);
  }
  for (const auto& [id, volume] : get_map().get_volumes()) EXPECT_EQ(volume.config().epoch(), 1);
}

TEST_F(ControllerTest, SlowDiskAndHungSiteAreEvicted) {
  start_cluster();
  cluster->disks[1].set_sync_latency_us(100'000);
  EXPECT_LT(cluster->wait_until([&] { return count_disk_members(1) == 0; }), 3s);
  cluster->hung_disks = {1, 2, 3, 4, 5, 6, 7, 8};
  EXPECT_LT(cluster->wait_until([&] { return get_evicted_nodes().size() == 4; }), 300ms);
}

TEST_F(ControllerTest, FastDiskThatTurnsHundredTimesSlowerIsEvicted) {
  start_cluster();
  for (auto& [id, disk] : cluster->disks) disk.set_sync_latency_us(id == 1 ? 20'000 : 200);
  EXPECT_LT(cluster->wait_until([&] { return count_disk_members(1) == 0; }), 700ms);
}

TEST_F(ControllerTest, DiskJustAboveLatencyLimitIsEvictedOnlyAfterOneSecond) {
  start_cluster();
  cluster->disks[1].set_sync_latency_us(25'000);
  const Duration delay = cluster->wait_until([&] { return count_disk_members(1) == 0; });
  EXPECT_GT(delay, 1s);
  EXPECT_LT(delay, 1500ms);
}

TEST_F(ControllerTest, OldLatencyOfIdleDisksEvictsNoBusyDisk) {
  start_cluster();
  for (auto& [id, disk] : cluster->disks) {
    if (id % 4 == 0) {
      disk.set_sync_latency_us(100'000);
    } else {
      cluster->idle_disks.insert(id);
    }
  }
  cluster->runtime.run_for(5s);
  for (const auto& [id, volume] : get_map().get_volumes()) EXPECT_EQ(volume.config().epoch(), 1);
}

TEST_F(ControllerTest, SlowVerdictExpiresWhileDiskIsIdle) {
  start_cluster();
  cluster->disks[1].set_sync_latency_us(100'000);
  ASSERT_LT(cluster->wait_until([&] { return !is_up(1); }), 3s);
  cluster->idle_disks = {1};
  EXPECT_LT(cluster->wait_until([&] { return is_up(1); }), 16s);
  EXPECT_EQ(cluster->wait_until([&] { return !is_up(1); }), Duration::max())
      << "an old average is no evidence";
}

TEST_F(ControllerTest, FailoverIsNotReadyWhileMemberIsLearner) {
  start_cluster();
  cluster->learners = {kFirstControllerId};
  EXPECT_LT(cluster->wait_until([&] { return !cluster->get_status().is_failover_ready(); }), 1200ms);
  EXPECT_EQ(cluster->get_status().health(), v1::HEALTH_DEGRADED);
  cluster->learners.clear();
  EXPECT_LT(cluster->wait_until_settled(), 1s);
}

TEST_F(ControllerTest, FailoverIsNotReadyWhileAControllerHasASlowDisk) {
  start_cluster();
  for (const PeerId controller : {kFirstControllerId, ModelCluster::kWitness}) {
    cluster->slow_disk_controllers = {controller};
    EXPECT_LT(cluster->wait_until([&] { return !cluster->get_status().is_failover_ready(); }), 1s);
    cluster->slow_disk_controllers.clear();
    EXPECT_LT(cluster->wait_until_settled(), 1s);
  }
}

TEST_F(ControllerTest, RefusedCountersAreNeverHealthyAndLeaveEvents) {
  start_cluster();
  uint64_t refused_count = 1;
  cluster->edit_report = [&](wire::NodeReport& report) {
    report.mutable_service()->set_succeeded_count(1000);
    report.mutable_service()->set_refused_count(refused_count);
  };
  cluster->runtime.run_for(4s);
  EXPECT_EQ(cluster->get_status().health(), v1::HEALTH_DEGRADED);
  refused_count = 500;
  cluster->runtime.run_for(20s);
  EXPECT_EQ(cluster->get_status().health(), v1::HEALTH_CRITICAL);
  refused_count = 0;
  cluster->runtime.run_for(20s);
  EXPECT_EQ(cluster->get_status().health(), v1::HEALTH_OK);
  EXPECT_EQ(std::ranges::count(get_map().get_events(), "COUNTERS_REFUSED", &wire::Event::code), 1);
  EXPECT_EQ(get_map().get_events().back().code(), "COUNTERS_ACCEPTED");
}

TEST_F(ControllerTest, ImpairedSiteHandsOverEverything) {
  start_cluster();
  for (const DiskId disk : {1, 2, 3, 4}) cluster->disks[disk].set_is_failed(true);
  cluster->runtime.run_for(200ms);
  EXPECT_EQ(cluster->get_status().sites(0).state(), v1::COMPONENT_STATE_IMPAIRED);
  EXPECT_EQ(cluster->get_status().sites(0).owned_volume_count(), 0);
}

TEST_F(ControllerTest, RolledBackDiskIsDistrustedInItsRegistrationRevision) {
  start_cluster();
  cluster->disks[1].set_write_counter(cluster->disks[1].write_counter() - 3);
  cluster->restart_node(1);
  ASSERT_LT(cluster->wait_until(
                [&] { return get_map().get_disk(1).incarnation() == cluster->disks[1].incarnation(); }),
            1s);
  EXPECT_EQ(get_map().get_disk(1).trusted_since_revision(), get_map().get_revision());
  EXPECT_EQ(get_map().get_disk(2).trusted_since_revision(), 0);
  EXPECT_EQ(count_members([](const auto& member) { return member.disk() <= 2 && member.is_in_sync(); }), 0);
  EXPECT_EQ(
      count_members([](const auto& member) { return member.disk() == 1 && member.last_full_epoch() != 0; }),
      0);
  heal_and_settle();
}

TEST_F(ControllerTest, VolumeWithoutEvidenceWaitsUnchangedThenRecovers) {
  start_cluster({.copies_per_site = 1});
  const wire::VolumeConfig config = get_map().get_volume(1).config();
  std::set<NodeId> nodes;
  for (const auto& member : config.members()) nodes.insert(get_map().get_disk(member.disk()).node());
  isolate_peers([&](PeerId peer) { return nodes.contains(peer); });
  cluster->runtime.run_for(5s);
  EXPECT_EQ(get_map().get_volume(1).config().epoch(), config.epoch());
  EXPECT_EQ(cluster->get_status().health(), v1::HEALTH_CRITICAL);
  EXPECT_EQ(cluster->get_status().volumes(0).healthy_copies(), 0);
  EXPECT_EQ(cluster->get_status().volumes(0).awaited_disks_size(), 2);

  for (const NodeId node : nodes) cluster->restart_node(node);
  nodes.clear();
  ASSERT_LT(cluster->wait_until([&] { return get_map().get_volume(1).config().epoch() > config.epoch(); }),
            2s);
  const wire::VolumeConfig& recovery = get_map().get_volume(1).config();
  EXPECT_FALSE(find_member(recovery, recovery.owner())->is_in_sync());
  EXPECT_EQ(find_member(recovery, recovery.owner())->last_full_epoch(), config.epoch());
  EXPECT_EQ(get_map().get_volume(1).history_size(), 1);
  heal_and_settle();
}

TEST_F(ControllerTest, MoreRecentCopyTakesOverRecovery) {
  start_cluster();
  const auto get_owner_site = [&] {
    return get_map().get_disk_site(get_map().get_volume(2).config().owner());
  };
  cluster->is_resync_enabled = false;
  for (const SiteId site : {0U, 1U}) {
    isolate_peers([&, site](PeerId peer) { return cluster->get_site(peer) == site; });
    cluster->runtime.run_for(2s);
    EXPECT_EQ(get_owner_site(), 1 - site);
    isolate_peers([](PeerId) { return false; });
    cluster->runtime.run_for(2s);
  }
  EXPECT_EQ(get_owner_site(), 1) << "north still has the gap of its outage";
  heal_and_settle();
}

TEST_F(ControllerTest, StaleCopyIsKeptUntilTargetIsReached) {
  start_cluster();
  const DiskId disk = get_map().get_volume(1).config().owner();
  cluster->is_resync_enabled = false;
  cluster->disks[disk].set_is_failed(true);
  cluster->runtime.run_for(5s);
  EXPECT_EQ(get_map().get_volume(1).stale_size(), 1);
  heal_and_settle();
  EXPECT_EQ(get_map().get_volume(1).stale_size(), 0);
}

TEST_F(ControllerTest, FillingDiskShedsVolumes) {
  start_cluster();
  const size_t member_count = count_disk_members(1);
  cluster->disks[1].set_used_bytes(900);
  EXPECT_LT(cluster->wait_until([&] { return count_disk_members(1) < member_count; }), 5s);
}

TEST_F(ControllerTest, ReplacedDiskIsRefilled) {
  start_cluster();
  cluster->disks[1].set_is_failed(true);
  cluster->runtime.run_for(5s);
  cluster->disks[1].set_is_failed(false);
  cluster->disks[1].set_uuid("replacement");
  cluster->restart_node(1);
  cluster->runtime.run_for(90s);
  EXPECT_GE(count_disk_members(1), 5) << "the mean is 8";
  EXPECT_EQ(cluster->wait_until_settled(), 0ns);
}

TEST_F(ControllerTest, SilentNodesAreUnknownNotHealthy) {
  start_cluster();
  isolate_peers([](PeerId peer) { return !is_controller(peer); });
  cluster->runtime.run_for(1s);
  EXPECT_EQ(cluster->get_status().health(), v1::HEALTH_UNKNOWN);
  EXPECT_EQ(cluster->get_status().volumes(0).healthy_copies(), 0);
  EXPECT_TRUE(get_evicted_nodes().empty());
}

TEST(ReportTableTest, IgnoresReorderedAndFormerProcessReports) {
  const Timing timing;
  ReportTable table{timing};
  const auto add_report = [&](uint64_t process_id, uint64_t sequence, Time now) {
    wire::NodeReport report;
    report.set_node(1);
    report.set_process_id(process_id);
    report.set_sequence(sequence);
    return table.add_report(report, true, now);
  };
  EXPECT_TRUE(add_report(7, 5, 1s));
  EXPECT_FALSE(add_report(7, 4, 1010ms));
  EXPECT_TRUE(add_report(8, 1, 2s));
  EXPECT_FALSE(add_report(7, 6, 3s));
  EXPECT_FALSE(add_report(7, 7, 60s));
  EXPECT_TRUE(add_report(7, 8, 60050ms)) << "a process that keeps reporting is alive";
}

}  // namespace
}  // namespace twinstore
