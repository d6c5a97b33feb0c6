// Bugs that random seeds found. journal/bugs/simulator-bugs.md describes them.
#include "controller/controller.h"
#include "tests/sim/scenario_test.h"

namespace twinstore::sim {
namespace {

class Regression : public ScenarioTest {
 protected:
  // Commits "x", and then logs two entries that reach no member because of the returned fault.
  FaultId write_uncommitted_tail() {
    EXPECT_TRUE(put_text("x"));
    const FaultId fault = drop_messages(Message::kAppend);
    for (const char* key : {"north/first", "north/second"}) {
      start_commit(make_put(key, key, "uncommitted"), get_owner(), 100ms);
      run_for(20ms);
    }
    return fault;
  }

  void damage_second_last_entry(DiskId disk) {
    DiskImage image = get_cluster().get_disk(disk).get_image();
    auto& entries = image.logs.at(1).entries;
    entries.erase(std::prev(entries.end(), 2));
    image.uuid.clear();
    get_cluster().get_disk(disk).restore_image(image);
  }
};

TEST_F(Regression, DamagedLogWithAnUncommittedTailDoesNotWinARecovery) {
  start_cluster(1);
  const DiskId owner = get_owner();
  write_uncommitted_tail();
  cut_power(get_cluster().list_nodes());
  damage_second_last_entry(owner);
  get_cluster().heal();
  run_for(3s);
  ASSERT_TRUE(declare_disk_lost(owner));
  EXPECT_EQ(read_value().text(), "x");
}

TEST_F(Regression, RecoveryLeavesADamagedLogWhenTheIntactLogReturns) {
  start_cluster(1);
  const DiskId owner = get_owner();
  const auto fail_south_member = [&] {
    const DiskId disk = get_south_member();
    get_cluster().get_disk(disk).fail();
    EXPECT_TRUE(wait_until([&] { return !is_member(disk); }));
    run_for(50ms);
    return disk;
  };
  // The intact log is on a member that never became a full copy, so its return changes no configuration.
  const FaultId fetch_fault = drop_messages(Message::kFetch);
  fail_south_member();
  const FaultId append_fault = write_uncommitted_tail();
  const DiskId intact_disk = fail_south_member();
  for (const NodeId node : get_cluster().list_nodes(kNorth)) {
    if (node != owner) get_cluster().get_disk(node).fail();
  }
  run_for(1s);
  // The second replacement is empty, and its evidence lets the damaged log win.
  cut_power({owner});
  damage_second_last_entry(owner);
  ASSERT_TRUE(wait_until([&] { return get_owner() != owner; }));
  restart({owner});
  get_network().remove_fault(append_fault);
  get_network().remove_fault(fetch_fault);
  ASSERT_TRUE(wait_until([&] { return is_member(owner); }));
  run_for(3s);
  ASSERT_TRUE(declare_disk_lost(owner));
  ASSERT_FALSE(is_activated());
  get_cluster().get_disk(intact_disk).heal();
  EXPECT_EQ(read_value().text(), "x");
}

TEST(DestroyedSiteTest, OlderCopiesDoNotServeInItsPlace) {
  Scenario scenario({.copies_per_site = 1});
  Cluster& cluster = scenario.get_cluster();
  ASSERT_TRUE(is_committed(scenario.put("north/x", "old")));
  for (const NodeId node : cluster.list_nodes(kSouth)) cluster.get_disk(node).get_machine().pause();
  ASSERT_TRUE(is_committed(scenario.put("north/x", "new", kFailoverTimeout)));
  scenario.get_world().run_for(1s);
  for (const NodeId node : cluster.list_nodes(kNorth)) cluster.get_disk(node).wipe();
  cluster.heal();
  // An owner that has not yet noticed its disk's failure still has the latest value in memory.
  if (const Result<v1::Record> early = scenario.get("north/x")) EXPECT_EQ(early->value().text(), "new");
  scenario.get_world().run_for(100ms);
  const Result<v1::Record> record = scenario.get("north/x", kFailoverTimeout);
  ASSERT_FALSE(record) << record->value().text();
  EXPECT_EQ(record.error().code, ErrorCode::kUnavailable);
  EXPECT_EQ(scenario.get_world().get_violation().value_or(""), "");
}

TEST_F(Regression, DiskThatHungDuringAPauseOfItsNodeIsNoCopy) {
  start_cluster(1);
  const DiskId member = get_south_member();
  Machine& machine = get_cluster().get_disk(member).get_machine();
  // Without any node's report the controller evicts nothing.
  const FaultId fault = drop_messages(Message::kNodeReport);
  machine.pause();
  get_cluster().get_disk(member).hang();
  run_for(5s);
  get_network().remove_fault(fault);
  machine.resume();
  run_for(60ms);
  ASSERT_TRUE(is_in_sync(member));
  const PeerId leader = get_cluster().get_metadata().get_leader();
  EXPECT_EQ(get_cluster().get_controller(leader).get_status({}).volumes(0).healthy_copies(), 1U);
}

TEST_F(Regression, DelayedReportOfAnEarlierIncarnationIsNoRollback) {
  start_cluster(1);
  const NodeId node = get_owner();
  const auto old_report = std::make_shared<Message>();
  get_network().add_observer([=](PeerId sender, PeerId, const Message& message) {
    if (sender == node && message.has_node_report() && !old_report->has_node_report()) *old_report = message;
  });
  run_for(100ms);
  restart({node});
  run_for(7s);
  // The restarted controllers have never seen the process that sent the report.
  cut_power({node});
  restart(
      {kFirstControllerId, kFirstControllerId + 1, kFirstControllerId + 2, kFirstControllerId + 3, kWitness});
  for (int round = 0; round < 80; ++round) {
    old_report->mutable_node_report()->set_sequence(old_report->node_report().sequence() + 1);
    for (PeerId controller = kFirstControllerId; controller <= kWitness; ++controller) {
      Message message = *old_report;
      get_cluster().get_controller(controller).handle_message(node, message);
    }
    run_for(50ms);
  }
  EXPECT_EQ(get_cluster().get_map().get_disk(node).trusted_since_revision(), 0U);
}

// With fewer than three nodes per site, a site's failure is detected node by node.
class SiteSizeRegression : public ScenarioTest, public testing::WithParamInterface<uint32_t> {};
INSTANTIATE_TEST_SUITE_P(NodesPerSite, SiteSizeRegression, testing::Values(2, 3));

TEST_P(SiteSizeRegression, DeadSiteWithLateReportsDoesNotWinALinkCut) {
  start_cluster({.nodes_per_site = GetParam(), .groups_per_site = GetParam(), .copies_per_site = 1});
  get_network().add_fault(
      {.sources = get_cluster().list_peers(kNorth), .targets = {kWitness}, .extra_latency = 100ms});
  run_for(1s);
  cut_power(get_cluster().list_peers(kNorth));
  get_scenario().require_progress(kFailoverTimeout);
}

TEST_F(Regression, ControllerWithoutAQuorumCountsNoCopy) {
  start_cluster(2);
  std::vector<PeerId> others = get_cluster().list_peers(kSouth);
  others.push_back(kWitness);
  cut(get_cluster().list_peers(kNorth), others);
  run_for(8s);
  const v1::GetStatusResponse status = get_cluster().get_controller(kFirstControllerId).get_status({});
  EXPECT_EQ(status.volumes(0).healthy_copies(), 0U);
  EXPECT_EQ(status.volumes(0).health(), v1::HEALTH_UNKNOWN);
}

TEST_F(Regression, LeaderWithoutAnEtcdReplyForThreeSecondsCountsNoCopy) {
  start_cluster(2);
  MetadataCluster& metadata = get_cluster().get_metadata();
  metadata.set_timeout_probability(1);
  run_for(3s);
  EXPECT_EQ(get_cluster().get_controller(metadata.get_leader()).get_status({}).volumes(0).healthy_copies(),
            0U);
}

}  // namespace
}  // namespace twinstore::sim
