#include "sim/controller_operator.h"

#include "common/connect_protocol.h"

namespace twinstore::sim {
namespace {

constexpr Duration kMaxThinkTime = 1s;
// A request whose outcome is unknown may take effect this much later.
constexpr Duration kMaxRequestDelay = 10s;

}  // namespace

v1::AddControllerRequest make_witness_addition(const Cluster& cluster, PeerId id,
                                               const std::string& predecessor) {
  const ControllerSpec& witness = cluster.get_topology().controllers.at(id - kFirstControllerId);
  v1::AddControllerRequest request;
  request.set_cluster_id(cluster.get_map().get_settings().cluster_id());
  request.set_id(id);
  request.set_name(witness.name);
  request.set_site(std::string(kWitnessSiteName));
  request.set_peer_address(witness.peer_address);
  request.set_etcd_peer_address(witness.name + ":7002");
  request.set_predecessor(predecessor);
  return request;
}

ControllerOperator::ControllerOperator(Scenario& scenario)
    : scenario_(scenario), client_(scenario.get_cluster().add_client(kNorth)) {
  schedule_change();
}

void ControllerOperator::schedule_change() {
  World& world = scenario_.get_world();
  world.schedule(world.get_random().draw_duration(0ns, kMaxThinkTime), lifetime_.bind([this] {
    if (is_stopped_) return;
    if (!is_calling_) send_change();
    schedule_change();
  }));
}

void ControllerOperator::send_change() {
  const Cluster& cluster = scenario_.get_cluster();
  const wire::ClusterSettings& settings = cluster.get_map().get_settings();
  Random& random = scenario_.get_world().get_random();
  const std::string name = random.choose(settings.controllers()).name();
  const int64_t kind = random.draw_integer(0, 6);
  if (kind <= 3) {
    const std::vector<PeerId> witnesses = cluster.list_witnesses();
    const PeerId witness = random.choose(witnesses);
    return send_request("AddController", make_witness_addition(cluster, witness, kind == 0 ? name : ""));
  }
  if (kind == 4) {
    v1::RemoveControllerRequest request;
    request.set_name(name);
    return send_request("RemoveController", request);
  }
  v1::SetQuorumPinnedRequest request;
  request.set_site(settings.site_names(static_cast<int>(random.draw_index(2))));
  request.set_is_pinned(random.draw_chance(0.4));
  send_request("SetQuorumPinned", request);
}

void ControllerOperator::send_request(const char* method, const google::protobuf::Message& request) {
  is_calling_ = true;
  client_.call_admin<v1::ChangeResponse>(
      method, request, {}, lifetime_.bind([this, method](const Result<v1::ChangeResponse>& response) {
        is_calling_ = false;
        if (!response && is_outcome_unknown(response.error()))
          settle_time_ = scenario_.get_world().now() + kMaxRequestDelay;
        scenario_.get_world().trace("{}: {}", method,
                                    response ? response->description() : response.error().message);
      }));
}

void ControllerOperator::finish_changes() {
  is_stopped_ = true;
  const ClusterMap& map = scenario_.get_cluster().get_map();
  const auto try_to_unpin = [&] {
    if (is_calling_ || scenario_.get_world().now() < settle_time_) return false;
    v1::SetQuorumPinnedRequest request;
    request.set_site(map.get_settings().site_names(static_cast<int>(map.get_settings().quorum_pin().site())));
    // This revision also voids every earlier change whose commit is still in transit.
    const auto start_call = [&](auto done) {
      client_.call_admin<v1::ChangeResponse>("SetQuorumPinned", request, {}, done);
    };
    return scenario_.wait_for_call<v1::ChangeResponse>(start_call).has_value();
  };
  scenario_.require_by_polling("the quorum was not unpinned", try_to_unpin, kRecoveryTimeout);
}

}  // namespace twinstore::sim
