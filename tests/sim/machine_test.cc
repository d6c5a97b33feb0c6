// Several nodes on one machine, and the handover of a disk between them.
#include "cluster/failure_domains.h"
#include "sim/machine_operator.h"
#include "tests/sim/scenario_test.h"

namespace twinstore::sim {
namespace {

class MachineTest : public ScenarioTest {
 protected:
  // Each node has a disk group of its own, so only the machines keep copies apart.
  void start_machines(uint32_t nodes_per_site, uint32_t nodes_per_machine, uint32_t disks_per_node = 1) {
    start_cluster({.nodes_per_site = nodes_per_site,
                   .nodes_per_machine = nodes_per_machine,
                   .disks_per_node = disks_per_node,
                   .groups_per_site = nodes_per_site,
                   .keyspaces = {{"north", kNorth, 6}, {"south", kSouth, 6}, {"state", std::nullopt, 2}}});
    client_ = &get_cluster().add_client(kSouth);
  }

  const ClusterMap& get_map() { return get_cluster().get_map(); }

  Result<v1::ChangeResponse> call_admin(const char* method, const google::protobuf::Message& request) {
    return get_scenario().wait_for_call<v1::ChangeResponse>(
        [&](auto done) { client_->call_admin<v1::ChangeResponse>(method, request, {}, done); });
  }

  [[nodiscard]] bool set_suspended(NodeId node, bool is_suspended) {
    v1::SetSuspendedRequest request;
    request.set_machine(get_map().get_machines().get_name(node));
    request.set_is_suspended(is_suspended);
    return call_admin("SetSuspended", request).has_value();
  }

  Client* client_ = nullptr;
};

TEST_F(MachineTest, M1SurvivingSiteLosesAMachine) {
  start_machines(9, 3);
  start_workload();
  run_for(1s);
  cut_power(get_cluster().list_peers(kSouth));
  get_scenario().require_progress(kFailoverTimeout);
  cut_power(get_cluster().list_machine_nodes(1));
  get_scenario().require_progress(kFailoverTimeout);
}

// The invariant checker fails each entry that commits on one machine.
TEST_F(MachineTest, M1LastMachineRefusesWritesAlthoughItHasTwoDiskGroups) {
  start_machines(4, 2);
  start_workload();
  run_for(1s);
  cut_power(get_cluster().list_peers(kSouth));
  get_scenario().require_progress(kFailoverTimeout);
  const std::vector<PeerId> machine = get_cluster().list_machine_nodes(1);
  cut_power(machine);
  run_for(5s);
  for (const auto& [id, volume] : get_map().get_all_volumes())
    EXPECT_FALSE(can_commit(get_map(), volume.config())) << id;
  restart(machine);
  get_scenario().require_progress(kFailoverTimeout);
}

TEST_F(MachineTest, M1SiteFailsWhileACopyMovesWithinItsMachine) {
  start_cluster({.nodes_per_site = 4,
                 .nodes_per_machine = 2,
                 .disks_per_node = 1,
                 .groups_per_site = 4,
                 .copies_per_site = 1,
                 .keyspaces = {{"north", kNorth, 6}, {"south", kSouth, 6}, {"state", std::nullopt, 2}}});
  client_ = &get_cluster().add_client(kSouth);
  start_workload();
  run_for(3s);
  const FaultId fault = hold_selected_messages(
      [](const Message& message) { return message.has_fetch() && !is_commit_log(message.fetch().volume()); });
  // With the other machine draining too, disk 1's copies can move only to disk 2, on its own machine.
  const auto set_draining = [&](bool is_draining) {
    for (const char* disk : {"d3", "d4", "d1"}) {
      v1::SetDrainingRequest request;
      request.set_disk(disk);
      request.set_is_draining(is_draining);
      ASSERT_TRUE(call_admin("SetDraining", request));
    }
  };
  set_draining(true);
  ASSERT_TRUE(wait_until([&] {
    return std::ranges::any_of(get_map().get_volumes(), [](const auto& entry) {
      return find_member(entry.second.config(), 1) != nullptr &&
             find_member(entry.second.config(), 2) != nullptr;
    });
  }));
  cut_power(get_cluster().list_peers(kSouth));
  get_scenario().require_progress(kFailoverTimeout);
  get_network().remove_fault(fault);
  set_draining(false);
}

TEST_F(MachineTest, SlowMachineWithMostNodesOfItsSiteIsBypassed) {
  start_machines(7, 3);
  run_for(3s);
  const std::vector<PeerId> machine = get_cluster().list_machine_nodes(1);
  std::vector<PeerId> others = get_cluster().list_peers();
  std::erase_if(others, [&](PeerId peer) { return std::ranges::count(machine, peer) > 0; });
  get_network().add_fault(
      {.sources = machine, .targets = others, .is_symmetric = false, .extra_latency = 50ms});
  run_for(5s);
  for (const auto& [id, node] : get_map().get_nodes()) EXPECT_EQ(node.is_slow(), id <= 3) << id;
}

TEST_F(MachineTest, NewNodeTakesOverADiskWithItsCopiesWhileTheFormerNodeRuns) {
  start_machines(2, 1, 2);
  start_workload();
  run_for(1s);
  std::set<VolumeId> volumes;
  for (const auto& [id, volume] : get_map().get_volumes()) {
    if (find_member(volume.config(), 2) != nullptr) volumes.insert(id);
  }
  ASSERT_FALSE(volumes.empty());
  ASSERT_TRUE(set_suspended(1, true));
  run_for(1s);
  ASSERT_TRUE(call_admin("AddDisks", make_disk_handover(get_map(), 2)));
  run_for(2s);
  ASSERT_EQ(get_cluster().get_disk(2).get_machine().get_id(), 5);
  // Its file still lists the disk.
  restart({1});
  run_for(2s);
  ASSERT_TRUE(set_suspended(1, false));
  ASSERT_TRUE(wait_for_full_redundancy());
  EXPECT_EQ(get_cluster().get_disk(2).get_machine().get_id(), 5);
  EXPECT_EQ(get_map().get_disk(2).trusted_since_revision(), 0);
  for (const VolumeId volume : volumes)
    EXPECT_NE(find_member(get_volume(volume).config(), 2), nullptr) << volume;
  EXPECT_TRUE(wait_until([&] { return get_map().find_owner_node(get_commit_log(5)) == 5; }));
}

// The next owner would take the new node's heartbeat for the end of the former node's lease.
TEST_F(MachineTest, M2DiskOfAFormerOwnerIsNotHandedOver) {
  start_machines(3, 1, 2);
  const DiskId owner = get_owner();
  EXPECT_FALSE(call_admin("AddDisks", make_disk_handover(get_map(), owner)));
  const FaultId fault =
      hold_selected_messages([](const Message& message) { return message.append().volume() == 1; });
  isolate(get_map().get_disk(owner).node());
  ASSERT_TRUE(wait_until([&] { return get_owner() != owner; }));
  run_for(1s);
  const Result<v1::ChangeResponse> refusal = call_admin("AddDisks", make_disk_handover(get_map(), owner));
  ASSERT_FALSE(refusal);
  EXPECT_EQ(refusal.error().code, ErrorCode::kFailedPrecondition);
  get_network().remove_fault(fault);
  run_for(2s);
  EXPECT_TRUE(call_admin("AddDisks", make_disk_handover(get_map(), owner)));
}

}  // namespace
}  // namespace twinstore::sim
