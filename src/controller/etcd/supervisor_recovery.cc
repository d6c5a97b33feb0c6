// The operator's commands, and the forced recovery.
//
// A forced recovery runs the surviving member alone with --force-new-cluster, reads its map, and seeds a
// new etcd cluster with it. The forced member itself cannot be kept: etcd truncates its log at the last
// commit index that reached the disk, its database may be ahead of that, and members that join later would
// replay the log and diverge from it.

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/cluster_map.h"
#include "cluster/update_codec.h"
#include "controller/etcd/supervisor.h"

namespace twinstore {
namespace {

constexpr Duration kConfirmationValidity = 30s;
constexpr Duration kRecoveryStepInterval = 1s;

}  // namespace

wire::ControlReply EtcdSupervisor::handle_control_request(const wire::ControlRequest& request) {
  const StartEvidence evidence = collector_.collect_evidence(runtime_.now(), make_status());
  wire::ControlReply reply;
  for (const auto& [id, status] : evidence.present) *reply.add_controllers() = status;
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
             is_approved(check_forced_recovery(evidence))) {
    force_recovery(evidence);
  } else if (request.action() == wire::ControlRequest::ACTION_REPLACE &&
             is_approved(check_replacement(evidence))) {
    needs_replacement_ = true;
    stop_member("an operator asked for its replacement");
  }
  return reply;
}

void EtcdSupervisor::force_recovery(const StartEvidence& evidence) {
  const bool has_data = has_current_data(evidence, evidence.present.at(id_));
  stop_member("an operator forced a recovery");
  if (!has_data) {
    if (const Result<> retired = directory_->retire_data(); !retired)
      return spdlog::error(retired.error().message);
  }
  // The clock orders this generation after one that only unreachable controllers know.
  wire::SupervisorState state;
  state.set_generation(
      std::max(directory_->get_state().generation() + 2, runtime_.get_wall_micros() / 1'000'000));
  state.add_admitted_controllers(id_);
  state.set_is_recovering(true);
  state.set_is_extracting(has_data);
  state.set_required_map_revision(evidence.highest_node_revision);
  store_state(state);
}

void EtcdSupervisor::advance_recovery(const StartEvidence& evidence) {
  if (runtime_.now() < member_->next_recovery_step_at) return;
  member_->next_recovery_step_at = runtime_.now() + kRecoveryStepInterval;
  if (directory_->get_state().is_extracting()) {
    store_.load(0, member_->lifetime.bind([this](const Result<std::vector<wire::MapUpdate>>& updates) {
      const Result<> result =
          updates.and_then([this](const auto& loaded) { return finish_extraction(loaded); });
      if (!result) spdlog::error("forced recovery cannot extract the map: {}", result.error().message);
    }));
    return;
  }
  const Result<wire::MapUpdate> extracted = directory_->read_recovery_map();
  if (!extracted) spdlog::error(extracted.error().message);
  if (extracted && extracted->revision() > member_->summary.revision) return restore_missing_map(*extracted);

  // The lost members may have committed revisions that nodes applied and no survivor holds.
  spdlog::warn("forced recovery has map revision {}, and needs revision {} from a running node",
               member_->summary.revision, directory_->get_state().required_map_revision());
  if (evidence.loaded_node_revision <= member_->summary.revision) return;
  wire::PeerMessage message;
  message.mutable_map_request()->set_revision(0);
  transport_.send(evidence.loaded_node, Lane::kControl, std::move(message));
}

// May be repeated after a crash at any point. `updates` is then empty if the data was already retired.
Result<> EtcdSupervisor::finish_extraction(const std::vector<wire::MapUpdate>& updates) {
  ClusterMap map;
  for (const wire::MapUpdate& update : updates) {
    if (Result<> applied = map.apply(update); !applied) return applied;
  }
  if (!updates.empty()) {
    if (Result<> written = directory_->write_recovery_map(map.make_complete_update()); !written)
      return written;
  }
  wire::SupervisorState state = directory_->get_state();
  state.set_required_map_revision(std::max(state.required_map_revision(), map.get_revision()));
  store_state(state);
  stop_member("its map has been extracted");
  state.set_is_extracting(false);
  return directory_->retire_data().map([&] { store_state(state); });
}

void EtcdSupervisor::restore_missing_map(const wire::MapUpdate& packed) {
  if (!member_ || member_->phase != wire::MEMBER_PHASE_VERIFIED || directory_->get_state().is_extracting())
    return;
  const std::optional<wire::MapUpdate> update = unpack_if_compressed(packed);
  if (!update || !update->is_complete() || update->revision() <= member_->summary.revision) return;
  store_.restore_map(member_->summary, *update, [](const Result<>& result) {
    if (!result) spdlog::warn("cannot restore the map from a node: {}", result.error().message);
  });
}

}  // namespace twinstore
