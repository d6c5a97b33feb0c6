// A node that answers late leaves the commit path, and keeps its copies.
#include "controller/controller.h"
#include "tests/sim/scenario_test.h"

namespace twinstore::sim {
namespace {

class SlowNodeTest : public ScenarioTest {
 protected:
  void start_nodes(uint32_t nodes_per_site) {
    start_cluster({.nodes_per_site = nodes_per_site,
                   .groups_per_site = nodes_per_site,
                   .keyspaces = {{"north", kNorth, 8}, {"south", kSouth, 8}, {"state", std::nullopt, 2}}});
    client_ = &get_cluster().add_client(kNorth);
    run_for(3s);
  }

  FaultId delay_messages(std::vector<PeerId> sources, Duration delay) {
    return get_network().add_fault({.sources = std::move(sources),
                                    .targets = get_cluster().list_peers(),
                                    .is_symmetric = false,
                                    .extra_latency = delay});
  }

  bool is_slow(NodeId node) { return get_cluster().get_map().get_node(node).is_slow(); }

  // The number of commit logs, or of other volumes, of which `disk` is a member.
  size_t count_memberships(DiskId disk, bool of_commit_logs) {
    const ClusterMap& map = get_cluster().get_map();
    return std::ranges::count_if(
        of_commit_logs ? map.get_commit_logs() : map.get_volumes(),
        [&](const auto& entry) { return find_member(entry.second.config(), disk) != nullptr; });
  }

  size_t count_ownerships(DiskId disk) {
    return std::ranges::count_if(get_cluster().get_map().get_all_volumes(),
                                 [&](const auto& entry) { return entry.second.config().owner() == disk; });
  }

  // The longest of 100 consecutive commits, each of three keys.
  Duration measure_max_latency() {
    World& world = get_cluster().get_world();
    Duration max_latency{};
    for (int index = 0; index < 100; ++index) {
      const std::string id = std::to_string(++transaction_count_);
      const Time start = world.now();
      std::optional<Time> end;
      client_->commit(make_increments(id, {"north/a" + id, "north/b" + id, "north/c" + id}), {},
                      [&](const Result<v1::CommitResponse>& response) {
                        EXPECT_TRUE(is_committed(response));
                        end = world.now();
                      });
      EXPECT_TRUE(wait_until([&] { return end.has_value(); }));
      max_latency = std::max(max_latency, *end - start);
    }
    return max_latency;
  }

  Client* client_ = nullptr;
  int transaction_count_ = 0;
};

TEST_F(SlowNodeTest, NodeIsNamedAndBypassedUntilItRecovers) {
  start_nodes(4);
  const Duration healthy_latency = measure_max_latency();
  const size_t copy_count = count_memberships(1, false);
  const FaultId fault = delay_messages({1}, 50ms);
  const Time fault_time = get_cluster().get_world().now();
  while (get_cluster().get_world().now() - fault_time < 4s) measure_max_latency();
  run_for(fault_time + 5s - get_cluster().get_world().now());

  const v1::GetStatusResponse status = get_cluster().get_controller(kWitness).get_status({});
  EXPECT_EQ(status.health(), v1::HEALTH_DEGRADED);
  ASSERT_EQ(status.findings_size(), 1);
  EXPECT_EQ(status.findings(0).code(), "NODES_SLOW");
  EXPECT_EQ(status.findings(0).names(0), get_cluster().get_map().get_node(1).name());
  EXPECT_EQ(count_ownerships(1), 0);
  EXPECT_EQ(count_memberships(1, true), 0);
  EXPECT_EQ(count_memberships(1, false), copy_count);
  EXPECT_TRUE(get_cluster().is_fully_redundant());
  EXPECT_LT(measure_max_latency(), healthy_latency * 5 / 4);

  get_network().remove_fault(fault);
  EXPECT_TRUE(wait_until([&] { return !is_slow(1) && count_ownerships(1) > 0; }));
}

TEST_F(SlowNodeTest, RepeatedSlownessDelaysTheReturn) {
  start_nodes(3);
  start_workload();
  std::vector<Duration> return_delays;
  for (int round = 0; round < 2; ++round) {
    const FaultId fault = delay_messages({2}, 100ms);
    ASSERT_TRUE(wait_until([&] { return is_slow(2); }));
    get_network().remove_fault(fault);
    const Time heal_time = get_cluster().get_world().now();
    ASSERT_TRUE(wait_until([&] { return !is_slow(2); }));
    return_delays.push_back(get_cluster().get_world().now() - heal_time);
  }
  EXPECT_GT(return_delays[0], 4s);
  EXPECT_GT(return_delays[1], return_delays[0] * 3 / 2);
}

TEST_F(SlowNodeTest, NodeKeepsTheMembershipsThatNoOtherCanTake) {
  start_nodes(2);
  start_workload();
  delay_messages({1}, 75ms);
  run_for(5s);
  EXPECT_TRUE(is_slow(1));
  EXPECT_EQ(count_ownerships(1), 0);
  EXPECT_EQ(count_memberships(1, true), 4);
  EXPECT_TRUE(get_cluster().is_fully_redundant());
}

TEST_F(SlowNodeTest, DelaysThatNodesShareChangeNothing) {
  start_nodes(4);
  start_workload();
  const std::vector<Epoch> epochs = list_epochs();
  const std::vector<PeerId> north = get_cluster().list_nodes(kNorth);
  const std::vector<PeerId> all = get_cluster().list_nodes();
  const std::vector<NetworkFault> faults = {
      {.sources = north, .targets = get_cluster().list_nodes(kSouth), .extra_latency = 50ms},
      {.sources = north, .targets = all, .is_symmetric = false, .extra_latency = 50ms},
      {.sources = all, .targets = all, .extra_latency = 40ms},
      {.sources = {1}, .targets = {2}, .extra_latency = 50ms},
      {.sources = {1}, .targets = all, .reorder_probability = 0.1, .max_reorder_delay = 100ms}};
  for (const NetworkFault& fault : faults) {
    const FaultId id = get_network().add_fault(fault);
    run_for(5s);
    get_network().remove_fault(id);
    run_for(1s);
  }
  EXPECT_EQ(list_epochs(), epochs);
}

TEST_F(SlowNodeTest, StolenProcessorTimeChangesNothing) {
  start_nodes(4);
  start_workload();
  const std::vector<Epoch> epochs = list_epochs();
  Random& random = get_cluster().get_world().get_random();
  for (int index = 0; index < 100; ++index) {
    const Duration pause = random.draw_duration(5ms, 150ms);
    get_cluster().get_machine(1).pause();
    run_for(pause);
    get_cluster().get_machine(1).resume();
    run_for(3 * pause);
  }
  EXPECT_EQ(list_epochs(), epochs);
}

TEST_F(SlowNodeTest, SlowDiskKeepsTheCopiesThatNoOtherCanTake) {
  start_nodes(2);
  start_workload({.client_count = 8, .max_think_time = 10ms});
  const size_t copy_count = count_memberships(1, false);
  get_cluster().get_disk(1).slow_down(50ms);
  ASSERT_TRUE(wait_until([&] { return get_cluster().get_map().get_disk(1).state_reason() == "slow"; }));
  run_for(1s);
  EXPECT_EQ(count_ownerships(1), 0);
  EXPECT_EQ(count_memberships(1, false), copy_count);
}

}  // namespace
}  // namespace twinstore::sim
