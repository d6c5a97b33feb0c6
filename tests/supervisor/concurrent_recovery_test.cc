// Every pair of forced recoveries within the bounds of list_schedules(), on production supervisors and
// MapFollowers.

#include <gmock/gmock.h>

#include "cluster/generation.h"
#include "cluster/map_follower.h"
#include "tests/supervisor/supervised_cluster.h"

namespace twinstore {
namespace {

using Request = wire::ControlRequest;

constexpr NodeId kNodeCount = 4;
constexpr Duration kReportInterval = 100ms;

enum class NodeReach : uint8_t {
  kBothControllers,
  // Half of the nodes reach only one controller, and the rest only the other.
  kOwnController,
  // The nodes reach the second controller only after its recovery has begun.
  kSecondControllerLate,
};

struct Schedule {
  // The only controllers that survive.
  ControllerIndex first;
  ControllerIndex second;
  Duration second_delay;
  bool are_controllers_cut;
  NodeReach reach;
};

std::ostream& operator<<(std::ostream& stream, const Schedule& schedule) {
  return stream << fmt::format("controllers {} and {}, delay {} ms, cut {}, reach {}", int{schedule.first},
                               int{schedule.second}, schedule.second_delay / 1ms,
                               schedule.are_controllers_cut, static_cast<int>(schedule.reach));
}

std::vector<Schedule> list_schedules() {
  std::vector<Schedule> schedules;
  for (const auto& [first, second] :
       {std::pair{kNorth1, kSouth1}, {kSouth1, kNorth1}, {kSouth1, kSouth2}, {kSouth2, kSouth1}}) {
    for (const Duration delay : std::vector<Duration>{0ms, 300ms, 1s, 2s, 8s}) {
      for (const bool is_cut : {false, true}) {
        for (const NodeReach reach :
             {NodeReach::kBothControllers, NodeReach::kOwnController, NodeReach::kSecondControllerLate})
          schedules.push_back({first, second, delay, is_cut, reach});
      }
    }
  }
  return schedules;
}

// The nodes of a SupervisedCluster. Node N has disk N, and each active controller sends them its map.
class NodeGroup {
 public:
  explicit NodeGroup(SupervisedCluster& cluster) : cluster_(cluster) {
    for (NodeId id = 1; id <= kNodeCount; ++id) start_node(id);
    cluster.node_handler = [this](PeerId sender, NodeId id, const wire::PeerMessage& message) {
      if (message.has_map_request() && can_reach(id, sender))
        nodes_[id].follower->handle_request(sender, message.map_request());
    };
    exchange_messages();
  }

  void start_node(NodeId id) {
    Node& node = nodes_[id];
    node.transport.deliver = [this, id](PeerId receiver, const wire::PeerMessage& message) {
      cluster_.get_runtime().post([=, this] { cluster_.deliver_message(id, receiver, message); });
    };
    node.follower.emplace(cluster_.get_runtime(), node.transport, node.state_file,
                          [&node](const wire::MapUpdate& update) {
                            node.applied_generations.insert(get_generation(update.settings()));
                          });
  }

  // A volume that waits for no inventory of a disk would miss what an unrelated generation wrote to it.
  void expect_no_generation_misses_another() const {
    for (const auto& [generation, map] : recovered_maps_) {
      for (const wire::DiskInfo& disk : map.disks()) {
        for (const uint64_t other : nodes_.at(disk.node()).applied_generations) {
          EXPECT_TRUE(other == 0 || other >= generation || disk.inventory_revision() != 0 ||
                      std::ranges::count(map.settings().generations(), other) > 0)
              << "generation " << generation << " ignores that node " << disk.node() << " followed " << other;
        }
      }
    }
  }

  [[nodiscard]] bool do_all_have_map_of(uint64_t generation) const {
    return std::ranges::all_of(nodes_, [&](const auto& entry) {
      return get_generation(entry.second.follower->get_map().get_settings()) == generation;
    });
  }

  [[nodiscard]] const wire::MapUpdate& get_recovered_map(uint64_t generation) const {
    return recovered_maps_.at(generation);
  }

  std::function<bool(NodeId, PeerId)> can_reach = [](NodeId, PeerId) { return true; };

 private:
  struct Node {
    CallbackTransport transport;
    MemoryStateFile state_file;
    std::optional<MapFollower> follower;
    std::set<uint64_t> applied_generations;
  };

  void send_map(PeerId controller, const std::vector<wire::MapUpdate>& updates) {
    for (const wire::MapUpdate& update : updates) {
      if (const uint64_t generation = get_generation(update.settings()); generation != 0) {
        EXPECT_EQ(recovered_maps_.try_emplace(generation, update).first->second.hash(), update.hash())
            << "generation " << generation << " has two maps";
      }
      for (auto& [id, node] : nodes_) {
        if (can_reach(id, controller)) node.follower->handle_update(controller, update);
      }
    }
  }

  void exchange_messages() {
    for (const ControllerIndex index : cluster_.get_first_controllers()) {
      if (!cluster_.is_running(index)) continue;
      for (auto& [id, node] : nodes_) {
        if (!can_reach(id, get_id(index))) continue;
        wire::PeerMessage message;
        wire::NodeReport& report = *message.mutable_node_report();
        report.set_map_revision(node.follower->get_map().get_revision());
        report.set_persisted_map_revision(node.follower->get_persisted_revision());
        report.set_generation(node.follower->get_followed_generation());
        wire::DiskReport& disk = *report.add_disks();
        disk.set_id(id);
        disk.set_incarnation(1);
        cluster_.deliver_message(id, get_id(index), message);
      }
      if (!cluster_.get_supervisor(index).is_leader()) continue;
      cluster_.get_supervisor(index).load(0, [this, index](const auto& updates) {
        if (updates) send_map(get_id(index), *updates);
      });
    }
    cluster_.get_runtime().schedule(kReportInterval, [this] { exchange_messages(); });
  }

  SupervisedCluster& cluster_;
  std::map<NodeId, Node> nodes_;
  std::map<uint64_t, wire::MapUpdate> recovered_maps_;
};

class RecoveryTest : public testing::Test, protected SupervisedCluster {
 protected:
  RecoveryTest() : SupervisedCluster(1), nodes(*this) {
    message_delay = 50ms;
    run_for(1s);
  }

  void keep_controllers(const Indexes& survivors) {
    Indexes others = get_first_controllers();
    std::erase_if(others, [&](ControllerIndex index) { return std::ranges::count(survivors, index) > 0; });
    kill_controllers(others);
    run_for(3s);
  }

  uint64_t get_state_generation(ControllerIndex index) { return get_status(index).state().generation(); }

  void expect_one_quorum(const Indexes& indexes) {
    EXPECT_TRUE(wait_until([&] {
      const auto is_leader = [&](ControllerIndex index) { return get_supervisor(index).is_leader(); };
      const auto has_same_leader = [&](ControllerIndex index) {
        return get_status(index).has_quorum() &&
               get_status(index).leader_id() == get_status(indexes[0]).leader_id();
      };
      return std::ranges::count_if(indexes, is_leader) == 1 &&
             std::ranges::all_of(indexes, has_same_leader) &&
             nodes.do_all_have_map_of(get_state_generation(indexes[0]));
    })) << describe_members();
    nodes.expect_no_generation_misses_another();
    EXPECT_EQ(get_violation(), "");
  }

  NodeGroup nodes;
};

class ConcurrentRecoveryTest : public RecoveryTest, public testing::WithParamInterface<Schedule> {};

TEST_P(ConcurrentRecoveryTest, OneGenerationRemainsAndMissesNoOther) {
  const auto& [first, second, second_delay, are_controllers_cut, reach] = GetParam();
  const Indexes survivors = {first, second};
  if (are_controllers_cut) cut_network({first}, {second});
  keep_controllers(survivors);
  const auto connect_nodes = [&] { nodes.can_reach = [](NodeId, PeerId) { return true; }; };
  if (reach == NodeReach::kOwnController)
    nodes.can_reach = [&](NodeId node, PeerId controller) {
      return controller == get_id(survivors[node % 2]);
    };
  ASSERT_EQ(confirm_action(first, Request::ACTION_RECOVER), "");
  run_for(second_delay);
  // It may be refused.
  confirm_action(second, Request::ACTION_RECOVER);
  if (reach == NodeReach::kSecondControllerLate)
    nodes.can_reach = [&](NodeId, PeerId controller) { return controller == get_id(first); };
  run_for(4s);
  if (reach == NodeReach::kSecondControllerLate) connect_nodes();
  run_for(8s);

  // The nodes alone decide which controller is active.
  connect_nodes();
  run_for(1s);
  EXPECT_FALSE(get_supervisor(first).is_leader() && get_supervisor(second).is_leader());
  heal_network();
  expect_one_quorum(survivors);
}

INSTANTIATE_TEST_SUITE_P(Schedules, ConcurrentRecoveryTest, testing::ValuesIn(list_schedules()));

TEST_F(RecoveryTest, VolumesWaitForNoNodeThatHasPromised) {
  keep_controllers({kSouth1});
  ASSERT_EQ(confirm_action(kSouth1, Request::ACTION_RECOVER), "");
  expect_one_quorum({kSouth1});
  for (const wire::DiskInfo& disk : nodes.get_recovered_map(get_state_generation(kSouth1)).disks())
    EXPECT_EQ(disk.inventory_revision(), 0);
}

// The nodes have promised a generation whose only controller is lost, and refuse the quorum that returns.
TEST_F(RecoveryTest, QuorumThatTheNodesHaveLeftRecoversAgain) {
  const Indexes others = {kNorth1, kNorth2, kSouth2, kWitness1};
  keep_controllers({kSouth1});
  ASSERT_EQ(confirm_action(kSouth1, Request::ACTION_RECOVER), "");
  ASSERT_TRUE(wait_until([&] { return get_state_generation(kSouth1) > 1; }));
  run_for(150ms);
  const uint64_t lost_generation = get_state_generation(kSouth1);
  kill_controllers({kSouth1});
  run_for(1s);
  start_controllers(others);
  ASSERT_TRUE(wait_for_quorum(others));
  run_for(1s);
  for (const ControllerIndex index : others) EXPECT_FALSE(get_supervisor(index).is_leader());
  EXPECT_THAT(get_status(kNorth1).reason(), testing::HasSubstr("controller recover"));
  ASSERT_EQ(confirm_action(kNorth1, Request::ACTION_RECOVER), "");
  expect_one_quorum(others);
  EXPECT_GT(get_state_generation(kNorth1), lost_generation);
}

}  // namespace
}  // namespace twinstore
