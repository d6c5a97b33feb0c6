#include "controller/etcd/membership_manager.h"

#include <absl/strings/str_join.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "controller/etcd/etcd_command.h"

namespace twinstore {
namespace {

constexpr Duration kRetryDelay = 300ms;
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

void MembershipManager::advance_membership(const StartEvidence& evidence) {
  const wire::SupervisorStatus* status = find_joiner_status(evidence);
  if (status != nullptr && status->phase() == wire::MEMBER_PHASE_STOPPED)
    return send_replacement_grant(evidence);
  if (joiner_ && !joiner_->is_learner) joiner_.reset();
  const bool has_work = joiner_ || std::ranges::any_of(evidence.present, [](const auto& controller) {
                          return controller.second.is_join_requested() ||
                                 controller.second.phase() == wire::MEMBER_PHASE_JOINING;
                        });
  if (!has_work || is_busy_ || runtime_.now() < next_step_at_) return;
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
    handle_members(members, leader->commit_index);
  }));
}

// A refused member asks for its replacement itself, because its status may be outdated: if it has started
// since, the leader has matched more entries than that status reports.
void MembershipManager::decide_restarts(const std::vector<EtcdMember>& members,
                                        const EtcdLeaderProgress& leader) {
  for (const ControllerSpec& controller : topology_.controllers) {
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

void MembershipManager::handle_members(const std::vector<EtcdMember>& members, uint64_t commit_index) {
  // etcd 3.4 allows one learner.
  const auto learner = std::ranges::find_if(members, &EtcdMember::is_learner);
  if (learner != members.end()) return advance_learner(*learner);
  joiner_.reset();
  begin_replacement(members, commit_index);
}

void MembershipManager::advance_learner(const EtcdMember& learner) {
  const wire::SupervisorStatus* status = find_joiner_status(evidence_);
  if (status == nullptr || joiner_->member_id != learner.id) {
    joiner_.reset();
    client_.remove_member(learner.id,
                          make_step_completion("remove the abandoned learner " + learner.peer_url));
  } else if (status->member_id() == learner.id && status->applied_index() >= joiner_->required_index) {
    client_.promote_learner(learner.id, make_step_completion("promote the learner " + learner.peer_url));
  }
}

void MembershipManager::begin_replacement(std::vector<EtcdMember> members, uint64_t commit_index) {
  std::vector<const ControllerSpec*> candidates;
  size_t live_count = 0;
  for (const ControllerSpec& controller : topology_.controllers) {
    const auto status = evidence_.present.find(controller.id);
    if (status == evidence_.present.end()) continue;
    // A joining etcd exits if the membership differs from that in its grant.
    if (status->second.phase() == wire::MEMBER_PHASE_JOINING) return;
    if (status->second.is_join_requested() && status->second.needs_replacement())
      candidates.push_back(&controller);
    if (status->second.has_quorum()) ++live_count;
  }
  if (candidates.empty()) return;
  // Completes an interrupted replacement before it removes another voter; then the witness goes first.
  const ControllerSpec& controller = *std::ranges::max(candidates, {}, [&](const ControllerSpec* candidate) {
    return std::pair(find_etcd_member(members, *candidate) == nullptr, candidate->site == kWitnessSite);
  });

  const EtcdMember* member = find_etcd_member(members, controller);
  if (member == nullptr) return add_member(controller, members, commit_index);
  if (live_count < (members.size() - 1) / 2 + 1) return;
  const uint64_t member_id = member->id;
  std::erase_if(members, [&](const EtcdMember& other) { return other.id == member_id; });
  const Completion<> done = make_step_completion("remove the stopped member " + controller.name);
  client_.remove_member(member_id, lifetime_.bind([this, &controller, members, done](const Result<>& result) {
    done(result);
    if (result) add_member(controller, members, /*enlargement_index=*/0);
  }));
}

void MembershipManager::add_member(const ControllerSpec& controller, const std::vector<EtcdMember>& members,
                                   uint64_t enlargement_index) {
  std::vector entries = {format_cluster_entry(controller.name, get_etcd_peer_url(controller))};
  // etcd matches the other entries by URL, and needs only distinct names for them.
  for (const EtcdMember& member : members)
    entries.push_back(format_cluster_entry(fmt::format("{:x}", member.id), member.peer_url));
  const Joiner joiner{.controller = controller.id,
                      .attempt_id = evidence_.present.at(controller.id).attempt_id(),
                      .is_learner = members.size() % 2 == 1,
                      .required_index = evidence_.present.at(evidence_.self).applied_index(),
                      .initial_cluster = absl::StrJoin(entries, ","),
                      .enlargement_index = enlargement_index};
  const Completion<> done = make_step_completion(
      fmt::format("add the {} {}", joiner.is_learner ? "learner" : "voter", controller.name));
  client_.add_member(get_etcd_peer_url(controller), joiner.is_learner,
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
  grant.mutable_state()->set_enlargement_index(joiner_->enlargement_index);
  send_grant(evidence, joiner_->controller, std::move(grant));
}

void MembershipManager::send_grant(const StartEvidence& evidence, PeerId controller, wire::JoinGrant grant) {
  wire::SupervisorState state = evidence.present.at(evidence.self).state();
  state.set_enlargement_index(std::max(state.enlargement_index(), grant.state().enlargement_index()));
  *grant.mutable_state() = std::move(state);
  wire::PeerMessage message;
  *message.mutable_join_grant() = std::move(grant);
  transport_.send(controller, Lane::kControl, std::move(message));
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
