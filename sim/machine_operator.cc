#include "sim/machine_operator.h"

#include <algorithm>

#include "common/connect_protocol.h"

namespace twinstore::sim {
namespace {

constexpr Duration kChangeInterval = 300ms;
// A request whose outcome is unknown may take effect this much later.
constexpr Duration kMaxRequestDelay = 10s;

v1::SetSuspendedRequest make_suspension(const ClusterMap& map, const wire::DiskInfo& disk,
                                        bool is_suspended) {
  v1::SetSuspendedRequest request;
  request.set_machine(map.get_machines().get_name(disk.node()));
  request.set_is_suspended(is_suspended);
  return request;
}

const wire::DiskInfo* find_suspended_disk(const ClusterMap& map) {
  const auto found =
      std::ranges::find_if(map.get_disks(), [](const auto& entry) { return entry.second.is_suspended(); });
  return found == map.get_disks().end() ? nullptr : &found->second;
}

}  // namespace

v1::AddDisksRequest make_disk_handover(const ClusterMap& map, DiskId disk) {
  const wire::NodeInfo& source = map.get_node(map.get_disk(disk).node());
  v1::AddDisksRequest request;
  request.set_cluster_id(map.get_settings().cluster_id());
  request.set_node(fmt::format("{}-of-d{}", source.name(), disk));
  request.set_site(map.get_settings().site_names(static_cast<int>(source.site())));
  request.set_peer_address(request.node() + ":7000");
  request.set_client_address(request.node() + ":7001");
  request.set_machine(map.get_machines().get_name(source.id()));
  request.set_source_node(source.name());
  request.add_disks()->set_name(map.get_disk(disk).name());
  return request;
}

MachineOperator::MachineOperator(Scenario& scenario)
    : scenario_(scenario), client_(scenario.get_cluster().add_client(kNorth)) {
  scenario.get_world().repeat(kChangeInterval, lifetime_.bind([this] {
    if (!is_calling_ && !is_stopped_) send_change();
  }));
}

void MachineOperator::send_change() {
  const ClusterMap& map = scenario_.get_cluster().get_map();
  Random& random = scenario_.get_world().get_random();
  const wire::DiskInfo& drawn = random.choose(map.get_disks()).second;
  const wire::DiskInfo* suspended = find_suspended_disk(map);
  if (suspended == nullptr) {
    if (random.draw_chance(0.3)) return send_request("SetSuspended", make_suspension(map, drawn, true));
    // A disk whose node is down may be in no configuration either.
    return send_request("AddDisks", make_disk_handover(map, drawn.id()));
  }
  if (random.draw_chance(0.3)) return send_request("SetSuspended", make_suspension(map, *suspended, false));
  send_request("AddDisks", make_disk_handover(map, (drawn.is_suspended() ? drawn : *suspended).id()));
}

void MachineOperator::send_request(const char* method, const google::protobuf::Message& request) {
  is_calling_ = true;
  client_.call_admin<v1::ChangeResponse>(
      method, request, {}, lifetime_.bind([this, method](const Result<v1::ChangeResponse>& response) {
        is_calling_ = false;
        World& world = scenario_.get_world();
        if (!response && is_outcome_unknown(response.error())) settle_time_ = world.now() + kMaxRequestDelay;
        world.trace("{}: {}", method, response ? response->description() : response.error().message);
      }));
}

void MachineOperator::finish_changes() {
  is_stopped_ = true;
  const ClusterMap& map = scenario_.get_cluster().get_map();
  const auto try_to_resume = [&] {
    if (is_calling_ || scenario_.get_world().now() < settle_time_) return false;
    const wire::DiskInfo* disk = find_suspended_disk(map);
    // This revision also voids every earlier change whose commit is still in transit.
    const auto start_call = [&](auto done) {
      client_.call_admin<v1::ChangeResponse>(
          "SetSuspended", make_suspension(map, disk == nullptr ? map.get_disk(1) : *disk, false), {}, done);
    };
    return scenario_.wait_for_call<v1::ChangeResponse>(start_call) && find_suspended_disk(map) == nullptr;
  };
  scenario_.require_by_polling("a machine was not resumed", try_to_resume, kRecoveryTimeout);
}

}  // namespace twinstore::sim
