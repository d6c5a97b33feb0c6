#include "tests/controller/model_cluster.h"

#include <spdlog/spdlog.h>

#include "common/connect_protocol.h"

namespace twinstore {

class ModelCluster::Store : public MetadataStore {
 public:
  Store(ModelCluster& cluster, PeerId id) : cluster_(cluster), id_(id) {}
  [[nodiscard]] bool is_leader() const override { return cluster_.leader == id_; }
  [[nodiscard]] bool has_slow_disk() const override { return cluster_.slow_disk_controllers.contains(id_); }
  void transfer_leadership(PeerId controller) override { cluster_.leader = controller; }
  void load(Revision known, Completion<std::vector<wire::MapUpdate>> done) override {
    if (cluster_.learners.contains(id_))
      return cluster_.runtime.post([=] { done(make_error(ErrorCode::kUnavailable, "learner")); });
    const std::vector updates(cluster_.updates_.begin() + static_cast<ptrdiff_t>(known),
                              cluster_.updates_.end());
    cluster_.runtime.schedule(5ms, [=] { done(updates); });
  }
  void commit(wire::MapUpdate update, Completion<> done) override {
    cluster_.runtime.schedule(10ms, [this, update = std::move(update), done = std::move(done)] {
      const auto apply = [this, update] { return apply_update(update); };
      done(cluster_.intercept_commit ? cluster_.intercept_commit(update, apply) : apply());
    });
  }
  void compact(wire::MapUpdate, Completion<> done) override {
    cluster_.runtime.post([done] { done({}); });
  }

 private:
  Result<> apply_update(const wire::MapUpdate& update) {
    if (update.revision() != cluster_.map_.get_revision() + 1) return make_error(ErrorCode::kAborted, "lost");
    cluster_.observe_update(update);
    TWINSTORE_CHECK(cluster_.map_.apply(update).has_value());
    cluster_.updates_.push_back(update);
    return {};
  }

  ModelCluster& cluster_;
  PeerId id_;
};

struct ModelCluster::Process {
  CallbackTransport transport;
  MemoryStateFile file;
  std::unique_ptr<Store> store;
  std::unique_ptr<Controller> controller;
  std::unique_ptr<MapFollower> follower;
  uint64_t process_id = 0;
  uint64_t sequence = 0;
  std::map<NodeId, Time> contact_times;
};

ModelCluster::ModelCluster(const ClusterShape& shape) : initial_map_(make_test_map(shape)) {
  spdlog::set_level(spdlog::level::warn);
  for (const wire::NodeInfo& controller : initial_map_.settings().controllers()) {
    Process& process = add_process(controller.id());
    process.store = std::make_unique<Store>(*this, controller.id());
    process.controller =
        std::make_unique<Controller>(ControllerOptions{.id = controller.id(), .initial_map = initial_map_},
                                     runtime, process.transport, *process.store, process.file);
  }
  for (const wire::DiskInfo& disk : initial_map_.disks()) {
    wire::DiskReport& report = disks[disk.id()];
    report.set_id(disk.id());
    report.set_uuid(disk.name());
    report.set_sync_latency_us(1000);
    report.set_capacity_bytes(1000);
  }
  for (const wire::NodeInfo& node : initial_map_.nodes()) {
    Process& process = add_process(node.id());
    process.follower =
        std::make_unique<MapFollower>(runtime, process.transport, process.file, [](const auto&) {});
    restart_node(node.id());
    runtime.schedule(1ms * (runtime.generate_random() % 50), [this, id = node.id()] { send_report(id); });
  }
}

ModelCluster::~ModelCluster() = default;

ModelCluster::Process& ModelCluster::add_process(PeerId id) {
  Process& process = *(processes_[id] = std::make_unique<Process>());
  process.transport.deliver = [this, id](PeerId peer, wire::PeerMessage message) {
    if (is_cut(id, peer)) return;
    runtime.schedule(2ms, [this, id, peer, message = std::move(message)]() mutable {
      deliver(id, *processes_.at(peer), message);
    });
  };
  process.transport.find_process = [this](PeerId peer) {
    return connected_processes.try_emplace(peer, 0).first->second;
  };
  return process;
}

void ModelCluster::deliver(PeerId sender, Process& receiver, wire::PeerMessage& message) {
  if (receiver.controller) return receiver.controller->handle_message(sender, message);
  if (message.has_admin_reply()) handle_admin_reply(message.admin_reply());
  if (message.has_map_request()) receiver.follower->handle_request(sender, message.map_request());
  if (!message.has_map_update()) return;
  largest_delta_bytes = std::max(largest_delta_bytes, message.ByteSizeLong());
  receiver.follower->handle_update(sender, message.map_update());
}

SiteId ModelCluster::get_site(PeerId peer) const {
  return is_controller(peer) ? (peer - kFirstControllerId) / 2
                             : initial_map_.nodes(static_cast<int>(peer) - 1).site();
}

void ModelCluster::restart_node(NodeId node) {
  processes_.at(node)->process_id = runtime.generate_random();
  for (const wire::DiskInfo& disk : initial_map_.disks()) {
    if (disk.node() != node) continue;
    disks[disk.id()].set_incarnation(runtime.generate_random());
    disks[disk.id()].set_write_counter_at_open(disks[disk.id()].write_counter());
  }
}

void ModelCluster::send_report(NodeId node) {
  const Timing timing;
  runtime.schedule(timing.heartbeat_interval, [this, node] { send_report(node); });
  Process& process = *processes_.at(node);
  const ClusterMap& map = process.follower->get_map();
  wire::PeerMessage message;
  wire::NodeReport& report = *message.mutable_node_report();
  report.set_node(node);
  report.set_process_id(process.process_id);
  report.set_sequence(++process.sequence);
  report.set_map_revision(map.get_revision());
  for (const auto& [peer, row] : map.get_nodes()) {
    Time& contact_time = process.contact_times.try_emplace(peer, runtime.now()).first->second;
    if (peer == node || (!is_cut(node, peer) && !is_cut(peer, node))) contact_time = runtime.now();
    if (runtime.now() - contact_time >= timing.suspicion_timeout) report.add_unreachable_nodes(peer);
    if (runtime.now() - contact_time >= timing.suspicion_timeout / 2) report.add_silent_nodes(peer);
  }
  for (const auto& [id, row] : map.get_disks()) {
    if (row.node() != node) continue;
    wire::DiskReport& disk = disks[id];
    const bool is_hung = hung_disks.contains(id);
    disk.set_stall_us(is_hung ? disk.stall_us() + timing.heartbeat_interval / 1us : 0);
    disk.set_write_counter(disk.write_counter() + (is_hung || idle_disks.contains(id) ? 0 : 1));
    *report.add_disks() = disk;
  }
  add_volume_reports(map, report);
  edit_report(report);
  for (const auto& controller : initial_map_.settings().controllers())
    process.transport.deliver(controller.id(), message);
}

void ModelCluster::add_volume_reports(const ClusterMap& map, wire::NodeReport& report) const {
  for (const auto& [id, volume] : map.get_all_volumes()) {
    if (map.find_owner_node(id) != report.node()) continue;
    // Commit logs are small, and are not paced.
    const bool can_resync = is_resync_enabled || is_commit_log(id);
    wire::VolumeReport progress;
    progress.set_id(id);
    progress.set_epoch(volume.config().epoch());
    progress.set_is_activated(can_resync ||
                              find_member(volume.config(), volume.config().owner())->is_in_sync());
    for (const wire::Member& member : volume.config().members()) {
      if (!member.is_in_sync() && !member.is_log_only() && can_resync)
        progress.add_caught_up_disks(member.disk());
    }
    if (volume.activated_epoch() < progress.epoch() || !progress.caught_up_disks().empty())
      *report.add_volumes() = progress;
  }
}

v1::GetStatusResponse ModelCluster::get_status() const {
  return processes_.at(leader)->controller->get_status({});
}

Duration ModelCluster::wait_until(const std::function<bool()>& condition, Duration poll_interval) {
  for (Duration elapsed{}; elapsed <= 30s; elapsed += poll_interval) {
    if (condition()) return elapsed;
    runtime.run_for(poll_interval);
  }
  return Duration::max();
}

Duration ModelCluster::wait_until_settled() {
  return wait_until(
      [&] {
        const v1::GetStatusResponse status = get_status();
        return status.health() == v1::HEALTH_OK && status.summary().away_owner_count() == 0 &&
               status.winner_site().empty() && status.summary().syncing_replica_count() == 0;
      },
      250ms);
}

void ModelCluster::send_admin_call(const std::string& method, const google::protobuf::Message& request) {
  wire::AdminCall call;
  call.set_call_id(++admin_call_count_);
  call.set_method(method);
  call.set_request(request.SerializeAsString());
  call.set_token_name("operator");
  if (is_read_only_admin_method(method)) return deliver_admin_call(call);
  wire::AdminCall ping;
  ping.set_call_id(++admin_call_count_);
  ping.set_method("Ping");
  unsent_changes_[ping.call_id()] = call;
  deliver_admin_call(ping);
}

void ModelCluster::deliver_admin_call(const wire::AdminCall& call) {
  wire::PeerMessage message;
  *message.mutable_admin_call() = call;
  processes_.at(1)->transport.deliver(kFirstControllerId + 1, message);
}

void ModelCluster::handle_admin_reply(const wire::AdminReply& reply) {
  auto change = unsent_changes_.extract(reply.call_id());
  if (change.empty()) {
    admin_reply_ = reply;
    return;
  }
  change.mapped().mutable_ticket()->ParseFromString(reply.response());
  change.mapped().mutable_ticket()->set_timeout_ms(UINT32_MAX);
  deliver_admin_call(change.mapped());
}

wire::AdminReply ModelCluster::call_admin(const std::string& method,
                                          const google::protobuf::Message& request) {
  admin_reply_.reset();
  send_admin_call(method, request);
  wait_until([&] { return admin_reply_.has_value(); });
  return admin_reply_.value();
}

}  // namespace twinstore
