#pragma once

#include <deque>

#include "controller/etcd/supervisor.h"
#include "tests/cluster/cluster_fakes.h"
#include "tests/supervisor/etcd_model.h"

namespace twinstore {

// Indexes of the controllers.
enum ControllerIndex : uint8_t { kNorth1, kNorth2, kSouth1, kSouth2, kWitness1, kWitness2, kWitness3 };
using Indexes = std::vector<ControllerIndex>;

inline PeerId get_id(size_t index) { return kFirstControllerId + index; }

// Production supervisors on an EtcdModel. Only their small state files are real. Set TWINSTORE_SIM_TRACE=1 to
// print their logs.
class SupervisedCluster {
 public:
  // The first start has `witness_count` witnesses. Those up to kWitness3 can be added.
  explicit SupervisedCluster(size_t witness_count, uint64_t seed = 1);
  ~SupervisedCluster();

  [[nodiscard]] const Indexes& get_first_controllers() const { return first_controllers_; }
  sim::Random& get_random() { return random_; }
  Runtime& get_runtime() { return runtime_; }
  [[nodiscard]] const std::string& get_violation() const { return model_.get_violation(); }
  [[nodiscard]] bool is_running(ControllerIndex index) const {
    return controllers_[index].supervisor != nullptr;
  }
  EtcdSupervisor& get_supervisor(ControllerIndex index) { return *controllers_[index].supervisor; }
  EtcdModel::Machine& get_machine(ControllerIndex index) { return *controllers_[index].machine; }
  wire::SupervisorStatus get_status(ControllerIndex index) { return get_supervisor(index).make_status(); }
  // etcd's members and the index of the latest voter record, which each step of a change alters.
  [[nodiscard]] std::string describe_membership() const;
  [[nodiscard]] std::string describe_members() const;

  // These have no effect on a controller that is already in the requested state.
  void start_controllers(const Indexes& indexes);
  void kill_controllers(const Indexes& indexes);
  void signal_member(ControllerIndex index, int signal_number);
  void save_image(ControllerIndex index);
  // The controller must not be running. It has an empty disk if no image was saved.
  void restore_image(ControllerIndex index);
  // In both directions, for the supervisors and for etcd.
  void cut_network(const Indexes& first, const Indexes& second);
  void heal_network() { cuts_.clear(); }
  // If set, it gets the messages to nodes, and replaces the one node that always has the committed map.
  std::function<void(PeerId sender, NodeId node, const wire::PeerMessage&)> node_handler;
  void deliver_message(PeerId sender, PeerId receiver, wire::PeerMessage message);
  // Of the messages between supervisors.
  Duration message_delay = 1ms;
  // These supervisors exchange messages only with each other, and their members keep all connections.
  std::set<ControllerIndex> revoked_controllers;
  // Drops the messages of this supervisor alone.
  std::optional<ControllerIndex> silent_controller;

  // From now on the cluster keeps trying to commit a map that intends these voters, with a pin if one site
  // has a majority. Each running controller gets the committed one after a delay.
  void request_voters(const Indexes& voters);
  // Requests the same voters without their pin, as in a cluster that was created with them.
  void remove_pin();
  // Whether the committed map has the requested voters, and etcd and their supervisors have no others.
  [[nodiscard]] bool has_requested_voters();
  // By the actual logs, whether docs/controllers.md asks for `confirm-restart` if all controllers run without
  // a quorum: at most a quorum of the voters have data, or a quorum of them lack the latest entry.
  [[nodiscard]] bool does_manual_require_confirmation();
  // Asks the controller to commit the successor of the last committed revision.
  void start_commit(ControllerIndex index);
  [[nodiscard]] Revision get_committed_revision() const;

  void run_for(Duration duration) { runtime_.run_for(duration); }
  [[nodiscard]] bool wait_until(const std::function<bool()>& is_done, Duration timeout = 120s);
  [[nodiscard]] bool wait_for_quorum(const Indexes& indexes);
  [[nodiscard]] bool commit_revision(ControllerIndex index);
  [[nodiscard]] bool move_leadership(ControllerIndex target);
  // Reviews the evidence and confirms it. Returns the refusal, which is empty on success.
  std::string confirm_action(ControllerIndex index, wire::ControlRequest::Action action);

 private:
  struct Image {
    EtcdModel::Wal wal;
    std::string state;
    Revision settings_revision = 0;
  };

  struct ControllerProcess {
    ProcessConfig config;
    EtcdModel::Machine* machine = nullptr;
    CallbackTransport transport;
    std::unique_ptr<EtcdSupervisor> supervisor;
    // Of the settings in its state file.
    Revision settings_revision = 0;
    Image image;
  };

  [[nodiscard]] bool can_reach(PeerId first, PeerId second) const;
  [[nodiscard]] Revision get_committed_settings_revision() const;
  void act_for_nodes_and_controllers();

  std::filesystem::path root_;
  ManualRuntime runtime_;
  sim::Random random_;
  EtcdModel model_;
  Indexes first_controllers_;
  std::deque<ControllerProcess> controllers_;
  std::set<std::pair<PeerId, PeerId>> cuts_;
  // By `controllers_revision`. The last one is the requested one.
  std::vector<wire::ClusterSettings> settings_;
};

}  // namespace twinstore
