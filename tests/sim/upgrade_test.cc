// Feature levels: processes of two releases run together, and `upgrade finalize` ends that.
#include <gmock/gmock.h>
#include <google/protobuf/unknown_field_set.h>

#include "controller/etcd/recovered_map.h"
#include "controller/upgrade_changes.h"
#include "node/node.h"
#include "sim/fault_injector.h"
#include "tests/sim/scenario_test.h"

namespace twinstore::sim {
namespace {

using testing::HasSubstr;

class UpgradeTest : public ScenarioTest {
 protected:
  void TearDown() override {
    for (const PeerId peer : get_cluster().list_peers()) get_cluster().get_release(peer).installed_level = 2;
    ScenarioTest::TearDown();
  }

  void install_release(const std::vector<PeerId>& peers, uint32_t level) {
    for (const PeerId peer : peers) {
      get_cluster().crash(peer);
      get_cluster().get_release(peer).installed_level = level;
      get_cluster().start(peer);
      run_for(2s);
      ASSERT_TRUE(wait_for_full_redundancy());
    }
  }

  Result<v1::ChangeResponse> call_admin(const char* method, const google::protobuf::Message& request) {
    Client& client = get_cluster().add_client(kNorth);
    return get_scenario().wait_for_call<v1::ChangeResponse>(
        [&](auto done) { client.call_admin<v1::ChangeResponse>(method, request, {.timeout = 10s}, done); });
  }

  // Returns the description or the refusal.
  std::string finalize_upgrade() {
    const auto response = call_admin("FinalizeUpgrade", v1::FinalizeUpgradeRequest());
    return response ? response->description() : response.error().message;
  }

  void upgrade_cluster() {
    install_release(get_cluster().list_peers(), 2);
    ASSERT_THAT(finalize_upgrade(), HasSubstr("from 1 to 2"));
    run_for(1s);
  }

  // Returns why the process has stopped.
  std::string start_old_release(PeerId peer) {
    get_cluster().get_release(peer).installed_level = 1;
    get_cluster().start(peer);
    EXPECT_TRUE(wait_until([&] { return !get_cluster().get_machine(peer).is_up(); }));
    return get_cluster().get_release(peer).exit_reason;
  }

  void replace_map(const wire::MapUpdate& complete) {
    for (const PeerId peer : get_cluster().list_peers()) get_cluster().crash(peer);
    get_cluster().get_metadata().replace_map(complete);
  }

  uint32_t get_level() { return get_feature_level(get_cluster().get_map().get_settings()); }

  bool has_finding(const char* code) {
    return std::ranges::count(get_scenario().get_status().value().findings(), code,
                              &v1::HealthFinding::code) > 0;
  }
};

TEST_F(UpgradeTest, FinalizationNeedsTheLevelOfEveryProcess) {
  start_cluster(2);
  start_workload({.max_think_time = 500ms});
  EXPECT_THAT(finalize_upgrade(), HasSubstr("Keep feature level 1"));
  install_release(get_cluster().list_peers(), 2);
  for (const PeerId peer : {PeerId{5}, kFirstControllerId + 1}) {
    const std::string& name = get_cluster().get_machine(peer).get_name();
    install_release({peer}, 1);
    EXPECT_THAT(finalize_upgrade(), HasSubstr("upgrade them first: " + name));
    EXPECT_FALSE(has_finding("UPGRADE_NOT_FINALIZED"));
    get_cluster().crash(peer);
    run_for(2s);
    EXPECT_THAT(finalize_upgrade(), HasSubstr("start or remove them: " + name));
    install_release({peer}, 2);
  }
  EXPECT_EQ(get_level(), 1);
  EXPECT_TRUE(has_finding("UPGRADE_NOT_FINALIZED"));
  EXPECT_THAT(finalize_upgrade(), HasSubstr("from 1 to 2"));
  EXPECT_EQ(get_scenario().get_status()->feature_level(), 2);
  EXPECT_FALSE(has_finding("UPGRADE_NOT_FINALIZED"));
}

TEST_F(UpgradeTest, F1OldReleaseStopsAtItsStateFileOrAtTheMap) {
  start_cluster(2);
  upgrade_cluster();
  for (const PeerId peer : {PeerId{1}, kFirstControllerId}) {
    get_cluster().crash(peer);
    EXPECT_THAT(start_old_release(peer), HasSubstr("the state file has feature level 2"));
    get_cluster().get_machine(peer).erase_state_file();
    EXPECT_THAT(start_old_release(peer), HasSubstr("the cluster map has feature level 2"));
  }
}

TEST_F(UpgradeTest, F3ForcedRecoveryFromAnEarlierMapKeepsTheLevel) {
  start_cluster(2);
  const ClusterMap base = get_cluster().get_map();
  upgrade_cluster();
  replace_map(make_recovered_map(base, {}, 3, 0));
  // Only the disk of node 1 knows the level.
  get_cluster().get_machine(1).erase_state_file();
  for (const PeerId peer : get_cluster().list_peers()) {
    if (is_controller(peer)) get_cluster().start(peer);
  }
  EXPECT_THAT(start_old_release(1), HasSubstr("the data of a disk has feature level 2"));
  get_cluster().get_release(1).installed_level = 2;
  get_cluster().heal();
  ASSERT_TRUE(put_text("after"));
  EXPECT_EQ(get_level(), 2);
}

// A new leader has the last report of the upgraded process, and a map that has registered the disks of its
// rolled-back successor.
TEST_F(UpgradeTest, F2ReportOfAFormerProcessDoesNotCount) {
  start_cluster(2);
  const ClusterMap& map = get_cluster().get_map();
  const Revision former_revision = map.get_revision();
  install_release({1}, 1);
  const Timing timing;
  const auto plan_finalization = [&](Revision first_node_revision) {
    ReportTable reports(timing);
    for (const auto& [id, node] : map.get_nodes()) {
      wire::NodeReport report;
      report.set_node(id);
      report.set_sequence(1);
      report.set_max_feature_level(2);
      report.set_map_revision(id == 1 ? first_node_revision : map.get_revision());
      reports.add_report(report, true, 1h);
    }
    ControllerPeers peers(kWitness, timing);
    wire::ControllerReport report;
    report.set_max_feature_level(2);
    for (PeerId id = kFirstControllerId; id < kWitness; ++id) peers.add_report(id, report, 1h);
    return plan_upgrade_finalization(map, reports, peers, kWitness, 2, {}, 1h);
  };
  EXPECT_TRUE(plan_finalization(map.get_revision()));
  EXPECT_FALSE(plan_finalization(former_revision));
}

TEST_F(UpgradeTest, FieldsAndSettingsOfALaterReleaseSurvive) {
  constexpr int kFieldNumber = 9999;
  const auto visit_rows = [](wire::MapUpdate& update, const auto& visit) {
    wire::ClusterSettings& settings = *update.mutable_settings();
    visit(settings);
    visit(*settings.mutable_keyspaces(0));
    visit(*settings.mutable_tokens(0));
    visit(*update.mutable_events(0));
    std::ranges::for_each(*settings.mutable_controllers(), visit);
    std::ranges::for_each(*update.mutable_nodes(), visit);
    std::ranges::for_each(*update.mutable_disks(), visit);
    std::ranges::for_each(*update.mutable_volumes(), visit);
  };
  start_cluster(2);
  const ClusterMap& map = get_cluster().get_map();
  wire::MapUpdate update = map.make_complete_update();
  visit_rows(update, [](google::protobuf::Message& row) {
    row.GetReflection()->MutableUnknownFields(&row)->AddVarint(kFieldNumber, 1);
  });
  v1::Setting& later_setting = *update.mutable_settings()->add_values();
  later_setting.set_name("later.setting");
  later_setting.set_value("7");
  update.add_ancestor_hashes(map.get_hash());
  map.stamp_update(update);
  replace_map(update);
  get_cluster().heal();

  start_workload({.max_think_time = 500ms});
  for (const SiteId site : {kNorth, kSouth}) {
    cut_power(get_cluster().list_peers(site));
    run_for(5s);
    restart(get_cluster().list_peers(site));
    ASSERT_TRUE(wait_for_full_redundancy());
  }
  get_cluster().crash(2);
  get_cluster().get_disk(2).wipe();
  get_cluster().start(2);
  run_for(2s);
  ASSERT_TRUE(wait_for_full_redundancy());
  v1::SetSettingsRequest request;
  v1::Setting& setting = *request.add_settings();
  setting.set_name("timing.lease_duration_ms");
  setting.set_value("900");
  ASSERT_TRUE(call_admin("SetSettings", request));
  replace_map(make_recovered_map(ClusterMap(map), {}, 3, 0));
  get_cluster().heal();
  ASSERT_TRUE(wait_for_full_redundancy());

  update = map.make_complete_update();
  visit_rows(update, [](const google::protobuf::Message& row) {
    EXPECT_EQ(row.GetReflection()->GetUnknownFields(row).field_count(), 1)
        << row.GetTypeName() << row.ShortDebugString();
  });
  EXPECT_EQ(std::ranges::count(update.settings().values(), "later.setting", &v1::Setting::name), 1);
}

class RandomUpgradeTest : public UpgradeTest, public testing::WithParamInterface<uint64_t> {
 protected:
  // No process of the old release serves a disk in a cluster with the new level, whether or not it knows
  // that.
  void check_old_nodes() {
    for (const NodeId id : get_cluster().list_nodes()) {
      if (get_level() == 1 || !get_cluster().get_machine(id).is_up() ||
          get_cluster().get_release(id).running_level == 2)
        continue;
      const wire::DiskInfo* row = get_cluster().get_node(id).get_map().find_disk(id);
      if (row == nullptr) continue;
      wire::Member member;
      member.set_disk(id);
      member.set_incarnation(row->incarnation());
      EXPECT_FALSE(get_cluster().get_checker().is_current(member)) << id;
    }
  }

  std::optional<FaultInjector> injector;
};

TEST_P(RandomUpgradeTest, RollbacksRaceWithFinalizationAmidRandomFaults) {
  start_cluster({.seed = GetParam()});
  Cluster& cluster = get_cluster();
  install_release(cluster.list_peers(), 2);
  start_workload({.max_think_time = 200ms});
  Random random(GetParam());
  Client& client = cluster.add_client(kNorth);
  injector.emplace(cluster, FaultOptions{.interval = 3s, .max_duration = 1s});
  const auto run_and_check = [&](Duration duration) {
    cluster.get_world().run_until([&] { return check_old_nodes(), HasFailure(); }, duration);
  };
  for (int step = 0; step < 5; ++step) {
    // The call may arrive while the last report of the upgraded process is still current.
    cluster.get_world().schedule(random.draw_duration(0ms, 200ms), [&client] {
      client.call_admin<v1::ChangeResponse>("FinalizeUpgrade", v1::FinalizeUpgradeRequest(), {},
                                            [](const auto&) {});
    });
    const std::vector<PeerId> peers = cluster.list_peers();
    const PeerId peer = random.choose(peers);
    for (const uint32_t level : {1, 2}) {
      cluster.crash(peer);
      if (!is_controller(peer) && random.draw_chance(0.5)) cluster.get_machine(peer).erase_state_file();
      cluster.get_release(peer).installed_level = level;
      run_and_check(random.draw_duration(0ms, 200ms));
      cluster.start(peer);
      run_and_check(1s);
    }
  }
  injector->stop();
  get_scenario().heal_cluster();
  if (injector->may_have_lost_data()) end_without_recovery();
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomUpgradeTest, testing::Range<uint64_t>(1, 11));

}  // namespace
}  // namespace twinstore::sim
