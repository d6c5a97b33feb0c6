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

void MembershipManager::advance_replacement(const StartEvidence& evidence) {
  const bool has_work = learner_ || std::ranges::any_of(evidence.present, [](const auto& controller) {
                          return controller.second.is_join_requested() ||
                                 controller.second.phase() == wire::MEMBER_PHASE_JOINING;
                        });
  if (!has_work || is_busy_ || runtime_.now() < next_step_at_) return;
  is_busy_ = true;
  // The read proves a quorum without the members in `evidence` that are stopped. Without that proof, a
  // removal could wait in the leader's log, commit with the vote of the resumed member itself, and end the
  // quorum.
  client_.read_range(
      {"quorum", "quorum0"}, 1, kQuorumTimeout,
      lifetime_.bind([this, evidence](const Result<EtcdPage>& page) {
        is_busy_ = page.has_value();
        if (!page) return;
        client_.list_members(lifetime_.bind([this, evidence](const Result<std::vector<EtcdMember>>& members) {
          is_busy_ = false;
          evidence_ = evidence;
          if (members) handle_members(*members);
        }));
      }));
}

void MembershipManager::handle_members(const std::vector<EtcdMember>& members) {
  // etcd 3.4 allows one learner.
  const auto learner = std::ranges::find_if(members, &EtcdMember::is_learner);
  if (learner != members.end()) return advance_learner(*learner, members);
  learner_.reset();
  begin_replacement(members);
}

void MembershipManager::advance_learner(const EtcdMember& learner, const std::vector<EtcdMember>& members) {
  const auto joiner = learner_ && learner_->member_id == learner.id
                          ? evidence_.present.find(learner_->controller)
                          : evidence_.present.end();
  if (joiner == evidence_.present.end() || joiner->second.attempt_id() != learner_->attempt_id) {
    client_.remove_member(learner.id,
                          make_step_completion("remove the abandoned learner " + learner.peer_url));
    return;
  }
  const wire::SupervisorStatus& status = joiner->second;
  if (status.phase() == wire::MEMBER_PHASE_STOPPED) {
    send_grant(members);
  } else if (status.member_id() == learner.id && status.applied_index() >= learner_->required_index) {
    client_.promote_learner(learner.id, make_step_completion("promote the learner " + learner.peer_url));
  }
}

void MembershipManager::begin_replacement(const std::vector<EtcdMember>& members) {
  std::vector<const ControllerSpec*> candidates;
  size_t live_count = 0;
  for (const ControllerSpec& controller : topology_.controllers) {
    const auto status = evidence_.present.find(controller.id);
    if (status == evidence_.present.end()) continue;
    if (status->second.is_join_requested()) candidates.push_back(&controller);
    if (status->second.has_quorum()) ++live_count;
  }
  if (candidates.empty()) return;
  // Completes an interrupted replacement before it removes another voter; then the witness goes first.
  const ControllerSpec& controller = *std::ranges::max(candidates, {}, [&](const ControllerSpec* candidate) {
    return std::pair(find_etcd_member(members, *candidate) == nullptr, candidate->site == kWitnessSite);
  });

  if (const EtcdMember* member = find_etcd_member(members, controller)) {
    if (live_count < (members.size() - 1) / 2 + 1) return;
    client_.remove_member(member->id, make_step_completion("remove the stopped member " + controller.name));
    return;
  }
  const Learner learner{.controller = controller.id,
                        .attempt_id = evidence_.present.at(controller.id).attempt_id(),
                        .required_index = evidence_.present.at(evidence_.self).applied_index()};
  client_.add_learner(
      get_etcd_peer_url(controller),
      lifetime_.bind([this, learner, done = make_step_completion("add the learner " + controller.name)](
                         const Result<uint64_t>& member_id) {
        done(member_id.map([&](uint64_t id) { learner_.emplace(learner).member_id = id; }));
      }));
}

void MembershipManager::send_grant(const std::vector<EtcdMember>& members) {
  const std::string& joiner_name =
      std::ranges::find(topology_.controllers, learner_->controller, &ControllerSpec::id)->name;
  std::vector<std::string> entries;
  entries.reserve(members.size());
  for (const EtcdMember& member : members) {
    // etcd matches the other entries by URL, and needs only distinct names for them.
    const bool is_joiner = member.id == learner_->member_id;
    entries.push_back(
        format_cluster_entry(is_joiner ? joiner_name : fmt::format("{:x}", member.id), member.peer_url));
  }
  wire::PeerMessage message;
  wire::JoinGrant& grant = *message.mutable_join_grant();
  grant.set_attempt_id(learner_->attempt_id);
  *grant.mutable_state() = evidence_.present.at(evidence_.self).state();
  grant.set_initial_cluster(absl::StrJoin(entries, ","));
  transport_.send(learner_->controller, Lane::kControl, std::move(message));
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
