#include "controller/etcd/membership_manager.h"

#include <absl/strings/str_join.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "controller/etcd/etcd_command.h"
#include "controller/etcd/voter_record.h"

namespace twinstore {
namespace {

constexpr Duration kRetryDelay = 300ms;
// Two supervisor ticks, in which a record reaches the others and their statuses return.
constexpr Duration kWaitDelay = 100ms;
constexpr Duration kRecentIndexValidity = 500ms;
static_assert(kRecentIndexValidity > 2 * kWaitDelay);
// Well below the delay after which a stopped member may resume.
constexpr Duration kQuorumTimeout = 500ms;

// The name identifies a member whose controller has moved to another address.
const EtcdMember* find_etcd_member(const std::vector<EtcdMember>& members, const ControllerSpec& controller) {
  const auto member = std::ranges::find_if(members, [&](const EtcdMember& candidate) {
    return candidate.name == controller.name || candidate.peer_url == get_etcd_peer_url(controller);
  });
  return member == members.end() ? nullptr : &*member;
}

}  // namespace

const wire::SupervisorStatus* MembershipManager::find_joiner_status(const StartEvidence& evidence) const {
  const auto status = joiner_ ? evidence.present.find(joiner_->controller) : evidence.present.end();
  const bool is_same_attempt =
      status != evidence.present.end() && status->second.attempt_id() == joiner_->attempt_id;
  return is_same_attempt ? &status->second : nullptr;
}

std::string MembershipManager::get_controller_name(PeerId controller) const {
  const ControllerSpec* spec = roster_.find_controller(controller);
  return spec != nullptr ? spec->name : fmt::format("controller {}", controller);
}

void MembershipManager::advance_membership(const StartEvidence& evidence, bool is_roster_current) {
  const wire::SupervisorStatus* status = find_joiner_status(evidence);
  if (status != nullptr && status->phase() == wire::MEMBER_PHASE_STOPPED && status->is_join_requested())
    return send_replacement_grant(evidence);
  if (joiner_ && !joiner_->is_learner) joiner_.reset();
  if (is_busy_ || runtime_.now() < next_step_at_ || !(joiner_ || has_membership_work(evidence))) return;
  is_roster_current_ = is_roster_current;
  is_busy_ = true;
  evidence_ = evidence;
  // The commit proves a quorum without the members in `evidence` that are stopped, as can_restart() requires.
  // Without that proof, a removal could also wait in the leader's log, commit with the vote of the resumed
  // member itself, and end the quorum.
  client_.commit_barrier(kQuorumTimeout, lifetime_.bind([this](const Result<>& result) {
    is_busy_ = result.has_value();
    if (result) list_members();
  }));
}

void MembershipManager::remove_unheard_leader(const StartEvidence& evidence) {
  if (is_busy_ || runtime_.now() < next_step_at_) return;
  is_busy_ = true;
  next_step_at_ = runtime_.now() + kRetryDelay;
  client_.list_members(lifetime_.bind([this, evidence](const Result<std::vector<EtcdMember>>& members) {
    is_busy_ = false;
    if (!members || !can_remove_unheard_leader(evidence, members->size())) return;
    client_.remove_member(
        evidence.present.at(evidence.self).leader_id(),
        make_step_completion("remove the leader, whose controller commits and is not heard"));
  }));
}

void MembershipManager::list_members() {
  client_.list_members(lifetime_.bind([this](const Result<std::vector<EtcdMember>>& members) {
    is_busy_ = members.has_value();
    if (members) read_leader_progress(*members);
  }));
}

void MembershipManager::read_leader_progress(const std::vector<EtcdMember>& members) {
  client_.get_leader_progress(lifetime_.bind([this, members](const Result<EtcdLeaderProgress>& leader) {
    is_busy_ = false;
    if (!leader) return make_step_completion("read the leader's progress")(tl::unexpected(leader.error()));
    decide_restarts(members, *leader);
    take_step(is_roster_current_ ? plan_step(members, *leader) : MembershipStep(), members,
              leader->commit_index);
  }));
}

// A refused member asks for its replacement itself, because its status may be outdated: if it has started
// since, the leader has matched more entries than that status reports.
void MembershipManager::decide_restarts(const std::vector<EtcdMember>& members,
                                        const EtcdLeaderProgress& leader) {
  for (const ControllerSpec& controller : roster_.controllers) {
    const auto found = evidence_.present.find(controller.id);
    if (found == evidence_.present.end()) continue;
    const wire::SupervisorStatus& status = found->second;
    if (!status.is_join_requested() || status.needs_replacement()) continue;
    const EtcdMember* member = find_etcd_member(members, controller);
    wire::JoinGrant grant;
    grant.set_attempt_id(status.attempt_id());
    if (member != nullptr && !member->is_learner && member->id == status.log_member_id() &&
        member->peer_url == get_etcd_peer_url(controller) && can_restart(evidence_, status, leader)) {
      spdlog::info("etcd membership: restart {} in term {}", controller.name, leader.term);
      grant.mutable_restart()->set_term(leader.term);
      grant.mutable_restart()->set_leader_id(leader.leader_id);
      next_step_at_ = runtime_.now() + kRetryDelay;
    } else {
      grant.set_is_restart_refused(true);
    }
    send_grant(evidence_, controller.id, std::move(grant));
  }
}

MembershipStep MembershipManager::plan_step(const std::vector<EtcdMember>& members,
                                            const EtcdLeaderProgress& leader) {
  if (runtime_.now() >= recent_index_expires_at_) {
    recent_index_ = leader.commit_index;
    recent_index_expires_at_ = runtime_.now() + kRecentIndexValidity;
  }
  std::vector<ConfiguredMember> configured;
  for (const EtcdMember& member : members) {
    const auto controller = std::ranges::find_if(roster_.controllers, [&](const ControllerSpec& candidate) {
      return find_etcd_member(members, candidate) == &member;
    });
    const auto match_index = leader.match_indexes.find(member.id);
    configured.push_back({.id = member.id,
                          .controller = controller == roster_.controllers.end() ? 0 : controller->id,
                          .is_learner = member.is_learner,
                          .is_acknowledging = match_index != leader.match_indexes.end() &&
                                              match_index->second >= recent_index_});
  }
  const wire::SupervisorStatus* status = find_joiner_status(evidence_);
  if (status == nullptr || std::ranges::none_of(members, &EtcdMember::is_learner)) {
    joiner_.reset();
    return plan_membership_step(evidence_, configured, {});
  }
  const bool is_caught_up =
      status->member_id() == joiner_->member_id && status->applied_index() >= joiner_->required_index;
  return plan_membership_step(evidence_, configured, {joiner_->member_id, is_caught_up});
}

void MembershipManager::take_step(MembershipStep step, std::vector<EtcdMember> members,
                                  uint64_t commit_index) {
  const std::string name = get_controller_name(step.controller);
  switch (step.action) {
    case MembershipAction::kWait:
      next_step_at_ = std::max(next_step_at_, runtime_.now() + kWaitDelay);
      return;
    case MembershipAction::kWriteRecord:
      return write_record(std::move(step.record), commit_index);
    case MembershipAction::kAddLearner:
    case MembershipAction::kAddVoter:
      return add_member(step.controller, members, step.action == MembershipAction::kAddLearner);
    case MembershipAction::kPromoteLearner:
      return client_.promote_learner(step.member_id, make_step_completion("promote the learner " + name));
    case MembershipAction::kRemoveMember:
      joiner_.reset();
      return client_.remove_member(step.member_id, make_step_completion("remove the member of " + name));
    case MembershipAction::kTransferLeadership:
      return client_.transfer_leadership(step.member_id,
                                         make_step_completion("hand the leadership to " + name));
    case MembershipAction::kReplaceVoter:
      std::erase_if(members, [&](const EtcdMember& member) { return member.id == step.member_id; });
      return client_.remove_member(
          step.member_id, lifetime_.bind([this, controller = step.controller, members,
                                          done = make_step_completion("remove the stopped member " + name)](
                                             const Result<>& result) {
            done(result);
            if (result) add_member(controller, members, /*is_learner=*/false);
          }));
  }
}

// Each step commits before it reads `commit_index`, so no two records of a generation have the same index.
void MembershipManager::write_record(wire::SupervisorState record, uint64_t commit_index) {
  record.set_generation(evidence_.present.at(evidence_.self).state().generation());
  record.set_voter_record_index(commit_index);
  std::string description = fmt::format("record {} voters", record.voters_size());
  if (const PeerId changing = get_changing_voter(record); changing != 0) {
    description += fmt::format(", and that {} is {}", get_controller_name(changing),
                               record.joining_voter() != 0 ? "joining" : "leaving");
  }
  // A member resumes only on a log that is committed up to the record's index, and etcd syncs a commit index
  // only together with a later entry.
  client_.commit_barrier(
      kQuorumTimeout,
      lifetime_.bind([this, record = std::move(record),
                      done = make_step_completion(std::move(description))](const Result<>& result) {
        if (result) write_record_(record);
        done(result);
      }));
}

void MembershipManager::add_member(PeerId controller, const std::vector<EtcdMember>& members,
                                   bool is_learner) {
  const ControllerSpec* spec = roster_.find_controller(controller);
  // The roster has changed during this step.
  if (spec == nullptr) return;
  std::vector entries = {format_cluster_entry(spec->name, get_etcd_peer_url(*spec))};
  // etcd matches the other entries by URL, and needs only distinct names for them.
  for (const EtcdMember& member : members)
    entries.push_back(format_cluster_entry(fmt::format("{:x}", member.id), member.peer_url));
  const Joiner joiner{.controller = controller,
                      .attempt_id = evidence_.present.at(controller).attempt_id(),
                      .is_learner = is_learner,
                      .required_index = evidence_.present.at(evidence_.self).applied_index(),
                      .initial_cluster = absl::StrJoin(entries, ",")};
  const Completion<> done =
      make_step_completion(fmt::format("add the {} {}", is_learner ? "learner" : "voter", spec->name));
  client_.add_member(get_etcd_peer_url(*spec), is_learner,
                     lifetime_.bind([this, joiner, done](const Result<uint64_t>& member_id) {
                       done(member_id.map([&](uint64_t id) {
                         joiner_.emplace(joiner).member_id = id;
                         send_replacement_grant(evidence_);
                       }));
                     }));
}

void MembershipManager::send_replacement_grant(const StartEvidence& evidence) {
  wire::JoinGrant grant;
  grant.set_attempt_id(joiner_->attempt_id);
  grant.set_initial_cluster(joiner_->initial_cluster);
  send_grant(evidence, joiner_->controller, std::move(grant));
}

void MembershipManager::send_grant(const StartEvidence& evidence, PeerId controller, wire::JoinGrant grant) {
  *grant.mutable_state() = evidence.present.at(evidence.self).state();
  wire::PeerMessage message;
  *message.mutable_join_grant() = std::move(grant);
  transport_.send(controller, Lane::kControl, message);
}

Completion<> MembershipManager::make_step_completion(std::string description) {
  is_busy_ = true;
  return lifetime_.bind([this, description = std::move(description)](const Result<>& result) {
    is_busy_ = false;
    if (result) return spdlog::info("etcd membership: {}: done", description);
    spdlog::warn("etcd membership: {}: {}", description, result.error().message);
    next_step_at_ = runtime_.now() + kRetryDelay;
  });
}

}  // namespace twinstore
