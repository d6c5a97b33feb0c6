// A machine counts once, however many nodes it runs.
#include <gmock/gmock.h>

#include "tests/controller/controller_fixture.h"

namespace twinstore {
namespace {

using testing::HasSubstr;

// Nodes 1 to 4 share a machine, and are most of the north. Each is in another disk group.
class MachineTest : public ControllerTest {
 protected:
  void SetUp() override { start_cluster({.nodes_per_site = 7, .machines = {1, 1, 1, 1, 2, 3, 4}}); }

  static bool is_on_large_machine(PeerId peer) { return peer <= 4; }

  [[nodiscard]] size_t count_volumes_with_two_copies(const std::function<bool(NodeId)>& is_selected) const {
    return std::ranges::count_if(get_map().get_all_volumes(), [&](const auto& entry) {
      return std::ranges::count_if(entry.second.config().members(), [&](const wire::Member& member) {
               return is_selected(get_map().get_disk(member.disk()).node());
             }) > 1;
    });
  }

  std::string set_suspended(const std::string& machine) {
    v1::SetSuspendedRequest request;
    request.set_machine(machine);
    request.set_is_suspended(true);
    return cluster->call_admin("SetSuspended", request).error_message();
  }

  const std::set<NodeId> large_machine{1, 2, 3, 4};
};

TEST_F(MachineTest, NoMachineHoldsTwoCopies) {
  EXPECT_EQ(count_volumes_with_two_copies(is_on_large_machine), 0);
  isolate_peers([](PeerId peer) { return peer == 5 || peer == 6; });
  cluster->runtime.run_for(5s);
  ASSERT_EQ(get_evicted_nodes(), (std::set<NodeId>{5, 6}));
  EXPECT_EQ(count_volumes_with_two_copies(is_on_large_machine), 0);
  EXPECT_EQ(cluster->get_status().nodes(3).machine(), "s0-m1");
}

TEST_F(MachineTest, LossOfTheLargestMachineTakesOneRevisionAndIsNoLossOfTheSite) {
  isolate_peers(is_on_large_machine);
  EXPECT_LT(cluster->wait_until([&] { return !get_evicted_nodes().empty(); }, 1ms), 600ms);
  EXPECT_EQ(get_evicted_nodes(), large_machine);
  cluster->runtime.run_for(3s);
  EXPECT_FALSE(get_map().get_settings().has_winner_site());
  heal_and_settle();
}

TEST_F(MachineTest, CutInsideTheSiteEvictsTheFewestMachines) {
  cluster->is_cut = [](PeerId from, PeerId to) {
    return from <= 7 && to <= 7 && is_on_large_machine(from) != is_on_large_machine(to);
  };
  // Its nodes and the other machines form three disjoint pairs, which is no sign of overload.
  EXPECT_LT(cluster->wait_until([&] { return !get_evicted_nodes().empty(); }), 2s);
  cluster->runtime.run_for(10s);
  EXPECT_EQ(get_evicted_nodes(), large_machine);
}

TEST_F(MachineTest, MachineThatLosesTheLinkIsNoLinkCut) {
  cluster->is_cut = [this](PeerId from, PeerId to) {
    return cluster->get_site(from) + cluster->get_site(to) == 1 && is_on_large_machine(std::min(from, to));
  };
  cluster->runtime.run_for(10s);
  EXPECT_EQ(get_evicted_nodes(), large_machine);
}

TEST_F(MachineTest, AllNodesOfASlowMachineAreBypassed) {
  cluster->edit_report = [](wire::NodeReport& report) {
    report.set_site_round_trip_us(is_on_large_machine(report.node()) ? 50'000 : 1000);
    report.set_link_round_trip_us(report.site_round_trip_us() + 4000);
  };
  cluster->runtime.run_for(3s);
  for (const auto& [id, node] : get_map().get_nodes())
    EXPECT_EQ(node.is_slow(), is_on_large_machine(id)) << id;
}

TEST_F(MachineTest, NodesUnderOneKernelAreNamedUntilTheirFilesStateOneMachine) {
  const auto is_shared = [](NodeId node) { return is_on_large_machine(node) || node == 6; };
  ASSERT_GT(count_volumes_with_two_copies(is_shared), 0);
  bool is_stated = false;
  cluster->edit_report = [&](wire::NodeReport& report) {
    report.set_kernel_id(is_shared(report.node()) ? 1 : report.node());
    if (is_stated && report.node() == 6) report.set_machine("s0-m1");
  };
  cluster->runtime.run_for(1s);
  const v1::GetStatusResponse status = cluster->get_status();
  const auto finding = std::ranges::find(status.findings(), "MACHINE_SHARED", &v1::HealthFinding::code);
  ASSERT_NE(finding, status.findings().end());
  EXPECT_THAT(finding->names(), testing::ElementsAre("n1", "n2", "n3", "n4", "n6"));

  cluster->is_resync_enabled = false;
  is_stated = true;
  cluster->runtime.run_for(3s);
  EXPECT_EQ(cluster->get_status().health(), v1::HEALTH_DEGRADED);
  for (const auto& [id, volume] : get_map().get_volumes())
    EXPECT_EQ(std::ranges::count_if(volume.config().members(), &wire::Member::is_in_sync), 4) << id;
  heal_and_settle();
  cluster->runtime.run_for(1s);
  EXPECT_EQ(count_volumes_with_two_copies(is_shared), 0);
  EXPECT_EQ(std::ranges::count(cluster->get_status().findings(), "MACHINE_SHARED", &v1::HealthFinding::code),
            0);
}

TEST_F(MachineTest, SecondMachineIsNotSuspendedWithTheLastCopiesOfTheSite) {
  EXPECT_THAT(set_suspended("s0-m9"), HasSubstr("there is no machine named"));
  ASSERT_EQ(set_suspended("s0-m1"), "");
  cluster->runtime.run_for(1s);
  EXPECT_EQ(get_evicted_nodes(), large_machine);
  EXPECT_THAT(set_suspended("s0-m2"), HasSubstr("would lack an in-sync copy at one site"));
}

TEST_F(MachineTest, HandoverNeedsUnusedDisksOfTheSameMachine) {
  const auto hand_over = [&](const std::string& machine, const std::vector<std::string>& disks) {
    v1::AddDisksRequest request;
    request.set_node("new");
    request.set_site("north");
    request.set_peer_address("127.0.0.1:1");
    request.set_client_address("127.0.0.1:2");
    request.set_machine(machine);
    request.set_source_node("n1");
    for (const std::string& disk : disks) request.add_disks()->set_name(disk);
    return cluster->call_admin("AddDisks", request).error_message();
  };
  EXPECT_THAT(hand_over("s0-m1", {"d2"}), HasSubstr("suspend or drain machine s0-m1"));
  ASSERT_EQ(set_suspended("s0-m1"), "");
  cluster->runtime.run_for(1s);
  EXPECT_THAT(hand_over("s0-m2", {"d2"}), HasSubstr("runs on machine s0-m1"));
  EXPECT_THAT(hand_over("s1-m1", {"d2"}), HasSubstr("in the other site"));
  EXPECT_THAT(hand_over("s0-m1", {"d1", "d2"}), HasSubstr("some, and not all"));
  EXPECT_THAT(hand_over("s0-m1", {"d3"}), HasSubstr("some, and not all"));
  EXPECT_THAT(hand_over("s0-m1", {"d99"}), HasSubstr("there is no disk"));
  EXPECT_EQ(hand_over("s0-m1", {"d2"}), "");
  EXPECT_EQ(hand_over("s0-m1", {"d2"}), "");
  EXPECT_THAT(hand_over("s0-m1", {"d1"}), HasSubstr("exists with other disks"));
  EXPECT_EQ(get_map().get_disk(2).node(), 15);
  EXPECT_EQ(get_map().get_machines().get_machine(15), 1);
}

}  // namespace
}  // namespace twinstore
