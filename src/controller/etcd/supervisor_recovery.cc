// The operator's commands, and the forced recovery.
//
// A forced recovery runs a copy of the surviving member alone with --force-new-cluster, reads its map, and
// seeds a new etcd cluster with it. The forced member itself cannot be kept: etcd truncates its log at the
// last commit index that reached the disk, its database may be ahead of that, and members that join later
// would replay the log and diverge from it. No member is changed or fenced before a recent enough map is on
// disk.
//
// Recoveries may run at once without reaching each other. Their generations differ, and a node that has
// promised to follow one refuses the maps of all lower ones. A recovery relies only on the nodes that have
// promised it, and its volumes wait for the others, so the highest generation finds whatever a lower one
// commits.

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "cluster/cluster_map.h"
#include "cluster/update_codec.h"
#include "controller/etcd/recovered_map.h"
#include "controller/etcd/supervisor.h"

namespace twinstore {
namespace {

constexpr Duration kConfirmationValidity = 30s;
constexpr Duration kRecoveryStepInterval = 1s;
constexpr Duration kMapSearchTimeout = 60s;
// A node of release 0.3.0 promises nothing.
constexpr Duration kPromiseTimeout = 5s;

}  // namespace

wire::ControlReply EtcdSupervisor::handle_control_request(const wire::ControlRequest& request) {
  const StartEvidence evidence = collector_.collect_evidence(runtime_.now(), make_status());
  wire::ControlReply reply;
  for (const auto& [id, status] : evidence.present) *reply.add_controllers() = status;
  for (const ControllerSpec& controller : roster_.controllers)
    *reply.add_roster() = make_roster_entry(controller);
  reply.set_reporting_node_count(evidence.reporting_node_count);
  reply.set_highest_node_revision(evidence.highest_node_revision);
  reply.set_evidence_code(make_evidence_code(evidence));

  const auto is_approved = [&](const Result<>& precondition) {
    if (!precondition) {
      reply.set_refusal(precondition.error().message);
    } else if (!request.evidence_code().empty() && request.evidence_code() != reply.evidence_code()) {
      reply.set_refusal("the confirmation code does not match the current evidence; review it again");
    }
    return reply.refusal().empty() && !request.evidence_code().empty();
  };
  if (request.action() == wire::ControlRequest::ACTION_CONFIRM_RESTART &&
      is_approved(check_restart_confirmation(evidence))) {
    spdlog::warn("an operator confirmed the restart of the reachable etcd members");
    confirmed_attempts_.clear();
    for (const auto& [id, status] : evidence.present) confirmed_attempts_.push_back(status.attempt_id());
    confirmation_expires_at_ = runtime_.now() + kConfirmationValidity;
  } else if (request.action() == wire::ControlRequest::ACTION_RECOVER &&
             is_approved(check_forced_recovery(evidence).and_then(
                 [&] { return check_no_relayed_quorum(evidence); }))) {
    force_recovery(evidence);
  } else if (request.action() == wire::ControlRequest::ACTION_REPLACE &&
             is_approved(check_replacement(evidence))) {
    needs_replacement_ = true;
    stop_member("an operator asked for its replacement");
  }
  reply.set_is_searching_map(map_search_.has_value());
  reply.set_recovery_failure(recovery_failure_);
  return reply;
}

// While the quorum is pinned, a witness without a vote may be the only one that hears both sites.
Result<> EtcdSupervisor::check_no_relayed_quorum(const StartEvidence& evidence) const {
  if (!has_serving_quorum(collector_.add_relayed_statuses(runtime_.now(), evidence))) return {};
  return make_error(
      ErrorCode::kFailedPrecondition,
      "a witness hears a live quorum, so the unreachable controllers are only cut off; restore the network");
}

void EtcdSupervisor::force_recovery(const StartEvidence& evidence) {
  stop_member("an operator forced a recovery");
  recovery_failure_.clear();
  promise_round_.reset();
  map_search_.emplace().deadline = runtime_.now() + kMapSearchTimeout;
  if (!has_current_data(evidence, evidence.present.at(id_))) return;
  auto process = directory_->copy_data().and_then([&] {
    return host_.start_process(
        directory_->get_copy_path(),
        {.initial_cluster = make_initial_cluster(), .is_new_cluster = true, .is_forced = true});
  });
  if (!process) return end_map_search(tl::unexpected(process.error()));
  map_search_->process = std::move(*process);
}

void EtcdSupervisor::advance_map_search(const StartEvidence& evidence) {
  const auto abandon_search = [&](const std::string& cause) {
    end_map_search(make_error(ErrorCode::kFailedPrecondition, "{}", cause));
  };
  MapSearch& search = *map_search_;
  const Time now = runtime_.now();
  if (!check_no_relayed_quorum(evidence)) return abandon_search("a quorum has returned");
  if (now >= search.deadline)
    return abandon_search(fmt::format("no map was read in {} s", kMapSearchTimeout / 1s));
  if (now < search.next_step_at) return;
  search.next_step_at = now + kRecoveryStepInterval;
  if (search.process && !search.process->poll_exit_code()) return extract_map();
  if (std::exchange(search.process, nullptr)) {
    spdlog::error("forced recovery cannot read this member's data; see {}",
                  get_etcd_log_path(config_).string());
    needs_replacement_ = true;
  }

  // The lost members may have committed revisions that nodes applied and no survivor holds.
  Revision required_revision = std::max<Revision>(evidence.highest_node_revision, 1);
  for (const auto& [id, status] : evidence.present) {
    if (needs_replacement_ && id != id_ && !status.needs_replacement() && has_current_data(evidence, status))
      required_revision = std::max(required_revision, status.state().map_revision());
  }
  if (search.map.get_revision() >= required_revision)
    return end_map_search(start_generation(search.map, evidence));
  if (evidence.loaded_node_revision < required_revision) {
    return abandon_search(fmt::format(
        "map revision {} is needed, and this member and the running nodes hold at most {}; run the "
        "command on another survivor, or start more controllers",
        required_revision, std::max(search.map.get_revision(), evidence.loaded_node_revision)));
  }
  wire::PeerMessage message;
  message.mutable_map_request()->set_revision(0);
  transport_.send(evidence.loaded_node, Lane::kControl, message);
}

void EtcdSupervisor::extract_map() {
  store_.load(0, map_search_->lifetime.bind([this](const Result<std::vector<wire::MapUpdate>>& updates) {
    if (!updates)
      return spdlog::warn("forced recovery has not read the map yet: {}", updates.error().message);
    if (!std::exchange(map_search_->process, nullptr)) return;
    map_search_->next_step_at = {};
    for (const wire::MapUpdate& update : *updates) {
      if (const Result<> applied = map_search_->map.apply(update); !applied) return end_map_search(applied);
    }
  }));
}

void EtcdSupervisor::restore_missing_map(const wire::MapUpdate& packed) {
  if (map_search_->process) return;
  const std::optional<wire::MapUpdate> update = unpack_if_compressed(packed);
  if (!update || !update->is_complete() || update->revision() <= map_search_->map.get_revision()) return;
  map_search_->next_step_at = {};
  if (const Result<> applied = map_search_->map.apply(*update); !applied) end_map_search(applied);
}

void EtcdSupervisor::end_map_search(const Result<>& result) {
  if (!result) {
    recovery_failure_ =
        fmt::format("the forced recovery failed and changed nothing: {}", result.error().message);
    spdlog::error(recovery_failure_);
  }
  map_search_.reset();
  directory_->remove_copy();
}

Result<> EtcdSupervisor::start_generation(const ClusterMap& base, const StartEvidence& evidence) {
  wire::SupervisorState state;
  state.set_generation(
      choose_generation(id_, std::max(find_highest_generation(evidence), evidence.node_generation),
                        base.get_revision(), runtime_.get_wall_micros()));
  const wire::MapUpdate recovered =
      make_recovered_map(base, {}, state.generation(), runtime_.get_wall_micros());
  state.add_voters(id_);
  state.set_is_fenced(true);
  state.set_is_recovering(true);
  state.set_required_map_revision(recovered.revision());
  return directory_->write_recovery_map(recovered).map([&] {
    store_state(state);
    promise_round_ = {.base = base, .deadline = runtime_.now() + kPromiseTimeout};
  });
}

void EtcdSupervisor::request_promises() {
  if (runtime_.now() < promise_round_->next_request_at) return;
  promise_round_->next_request_at = runtime_.now() + kRecoveryStepInterval;
  wire::PeerMessage message;
  // It asks for no update.
  message.mutable_map_request()->set_revision(UINT64_MAX);
  message.mutable_map_request()->set_generation(directory_->get_state().generation());
  for (const auto& [node, row] : promise_round_->base.get_nodes())
    transport_.send(node, Lane::kControl, message);
}

// May be repeated after a crash at any point.
void EtcdSupervisor::start_recovering_member() {
  if (wire::SupervisorState state = directory_->get_state(); state.is_fenced()) {
    if (const Result<> retired = directory_->retire_data(); !retired)
      return stop_member(retired.error().message);
    wal_ = {};
    state.set_is_fenced(false);
    store_state(state);
  }
  start_member(wire::MEMBER_PHASE_RESUMING,
               {.initial_cluster = make_initial_cluster(), .is_new_cluster = true});
}

void EtcdSupervisor::advance_recovery() {
  const Time now = runtime_.now();
  const uint64_t generation = directory_->get_state().generation();
  if (now < member_->next_recovery_step_at ||
      (promise_round_ && now < promise_round_->deadline && !collector_.do_nodes_follow(now, generation))) {
    return;
  }
  member_->next_recovery_step_at = now + kRecoveryStepInterval;
  const auto make_map = [&](const ClusterMap& base) -> Result<wire::MapUpdate> {
    return make_recovered_map(base, collector_.list_unchanged_disks(generation, base.get_revision()),
                              generation, runtime_.get_wall_micros());
  };
  // Attempts may differ, and etcd stores only one.
  const Result<wire::MapUpdate> recovered =
      promise_round_ ? make_map(promise_round_->base) : directory_->read_recovery_map();
  if (!recovered) return spdlog::error(recovered.error().message);
  if (recovered->revision() <= member_->summary.revision) return;
  store_.restore_map(member_->summary, *recovered, [](const Result<>& result) {
    if (!result) spdlog::warn("cannot store the recovered map: {}", result.error().message);
  });
}

}  // namespace twinstore
