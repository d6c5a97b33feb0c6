#pragma once

#include <deque>
#include <memory>
#include <set>

#include "controller/controller.h"
#include "tests/cluster/cluster_fakes.h"

namespace twinstore {

// Five real controllers, and nodes that hold no data and only send the reports that real nodes would.
class ModelCluster {
 public:
  static constexpr PeerId kWitness = kFirstControllerId + 4;

  explicit ModelCluster(const ClusterShape& shape = {});
  ~ModelCluster();

  // The latest committed revision.
  [[nodiscard]] const ClusterMap& get_map() const { return map_; }
  [[nodiscard]] v1::GetStatusResponse get_status() const;
  // Returns the elapsed time, or Duration::max() after 30 seconds.
  Duration wait_until(const std::function<bool()>& condition, Duration poll_interval = 10ms);
  // Waits for full health with every owner at home.
  Duration wait_until_settled();

  // Starts the node again, with new incarnations.
  void restart_node(NodeId node);
  // These call AdminService through a standby controller. The second waits for the reply.
  void send_admin_call(const std::string& method, const google::protobuf::Message& request);
  wire::AdminReply call_admin(const std::string& method, const google::protobuf::Message& request);
  [[nodiscard]] SiteId get_site(PeerId peer) const;

  ManualRuntime runtime;
  // Tests change these to inject faults.
  std::map<DiskId, wire::DiskReport> disks;
  std::set<DiskId> hung_disks;
  std::set<DiskId> idle_disks;
  std::set<PeerId> learners;
  // What the transports know of these peers' processes; see Transport::find_connected_process().
  std::map<PeerId, std::optional<uint64_t>> connected_processes;
  std::set<PeerId> slow_disk_controllers;
  // Changes a node's report before it is sent.
  std::function<void(wire::NodeReport&)> edit_report = [](wire::NodeReport&) {};
  std::function<bool(PeerId from, PeerId to)> is_cut = [](PeerId, PeerId) { return false; };
  // False also stops recovery.
  bool is_resync_enabled = true;
  PeerId leader = kFirstControllerId;
  // If set, runs in place of each commit to the store, and returns its result. `apply` is the commit.
  std::function<Result<>(const wire::MapUpdate&, const std::function<Result<>()>& apply)> intercept_commit;
  size_t largest_delta_bytes = 0;
  // Runs before each update is applied to get_map().
  std::function<void(const wire::MapUpdate&)> observe_update = [](const wire::MapUpdate&) {};

 private:
  struct Process;
  class Store;

  Process& add_process(PeerId id);
  void deliver(PeerId sender, Process& receiver, wire::PeerMessage& message);
  void deliver_admin_call(const wire::AdminCall& call);
  void handle_admin_reply(const wire::AdminReply& reply);
  void send_report(NodeId node);
  void add_volume_reports(const ClusterMap& map, wire::NodeReport& report) const;

  wire::MapUpdate initial_map_;
  ClusterMap map_;
  std::vector<wire::MapUpdate> updates_;
  std::map<PeerId, std::unique_ptr<Process>> processes_;
  std::optional<wire::AdminReply> admin_reply_;
  uint64_t admin_call_count_ = 0;
  // By the call id of the ping that requests their ticket.
  std::map<uint64_t, wire::AdminCall> unsent_changes_;
};

}  // namespace twinstore
