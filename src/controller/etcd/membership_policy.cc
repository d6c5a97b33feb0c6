#include "controller/etcd/membership_policy.h"

#include <algorithm>
#include <optional>

#include "cluster/controller_votes.h"
#include "controller/etcd/voter_record.h"

namespace twinstore {
namespace {

using Action = MembershipAction;

class StepPlanner {
 public:
  StepPlanner(const StartEvidence& evidence, const std::vector<ConfiguredMember>& members)
      : evidence_(evidence), members_(members), record_(evidence.present.at(evidence.self).state()) {}

  [[nodiscard]] MembershipStep plan_step(const KnownLearner& learner) const {
    if (const std::optional<MembershipStep> step = yield_to_unheard_quorum()) return *step;
    // etcd 3.4 allows one learner.
    if (const auto member = std::ranges::find_if(members_, &ConfiguredMember::is_learner);
        member != members_.end()) {
      return advance_learner(*member, learner);
    }
    if (const std::optional<MembershipStep> step = correct_record()) return *step;
    // A joining etcd exits if the membership differs from that in its grant.
    if (std::ranges::any_of(evidence_.present, [](const auto& controller) {
          return controller.second.phase() == wire::MEMBER_PHASE_JOINING;
        })) {
      return {};
    }
    const PeerId joiner = choose_joiner();
    if (joiner != 0 && is_recorded(joiner) && find_member(joiner) == nullptr)
      return {members_.size() % 2 == 0 ? Action::kAddVoter : Action::kAddLearner, joiner};
    // An announced removal is never called off, because a former leader's request for it may still arrive.
    if (record_.leaving_voter() != 0 && can_remove(record_.leaving_voter())) return remove_leaving_voter();
    if (find_member(joiner) != nullptr && members_.size() % 2 == 1 && can_remove(joiner))
      return {Action::kReplaceVoter, joiner, find_member(joiner)->id};
    return record_.leaving_voter() == 0 ? begin_change(joiner) : MembershipStep();
  }

 private:
  [[nodiscard]] bool is_recorded(PeerId controller) const {
    return std::ranges::count(record_.voters(), controller) > 0;
  }

  [[nodiscard]] bool is_voting(PeerId controller) const {
    const auto status = evidence_.present.find(controller);
    return status != evidence_.present.end() && status->second.has_quorum();
  }

  [[nodiscard]] const ConfiguredMember* find_member(PeerId controller) const {
    const auto member = std::ranges::find(members_, controller, &ConfiguredMember::controller);
    return controller == 0 || member == members_.end() ? nullptr : &*member;
  }

  // Whether the other members that vote now are a quorum of the remaining ones.
  [[nodiscard]] bool can_remove(PeerId controller) const {
    const size_t voting_count = std::ranges::count_if(members_, [&](const ConfiguredMember& member) {
      return member.controller != controller && member.is_acknowledging && is_voting(member.controller);
    });
    return voting_count >= get_quorum_size(members_.size() - 1);
  }

  // The other controllers need a leader that hears them to restart their members.
  [[nodiscard]] std::optional<MembershipStep> yield_to_unheard_quorum() const {
    std::vector<ConfiguredMember> unheard = members_;
    std::erase_if(unheard, [&](const ConfiguredMember& member) {
      return member.is_learner || !member.is_acknowledging || evidence_.present.contains(member.controller);
    });
    if (unheard.size() < get_quorum_size(members_.size())) return std::nullopt;
    return MembershipStep{Action::kTransferLeadership, unheard.back().controller, unheard.back().id};
  }

  // Whether a quorum of the voters before the announced change has stored the announcement.
  [[nodiscard]] bool is_record_stored() const {
    const std::vector<VoterSet> configurations = list_configurations(record_);
    return has_quorum(record_.joining_voter() != 0 ? configurations.front() : configurations.back(),
                      [&](PeerId voter) {
                        const auto status = evidence_.present.find(voter);
                        return status != evidence_.present.end() &&
                               status->second.state().generation() == record_.generation() &&
                               status->second.state().voter_record_index() >= record_.voter_record_index();
                      });
  }

  // The record's certain voters, with `added` and without `removed`, and no announcement.
  [[nodiscard]] MembershipStep make_record_step(PeerId added, PeerId removed) const {
    MembershipStep step{Action::kWriteRecord};
    for (const PeerId voter : record_.voters()) {
      if (voter != removed) step.record.add_voters(voter);
    }
    if (added != 0) step.record.add_voters(added);
    return step;
  }

  [[nodiscard]] MembershipStep advance_learner(const ConfiguredMember& member,
                                               const KnownLearner& learner) const {
    const PeerId controller = member.controller;
    // Its removal also voids a promotion that a former leader has requested.
    if (learner.member_id != member.id || !evidence_.intended_voters.contains(controller))
      return {Action::kRemoveMember, controller, member.id};
    if (!learner.is_caught_up || !member.is_acknowledging) return {};
    MembershipStep promotion{Action::kPromoteLearner, controller, member.id};
    if (is_recorded(controller)) return promotion;
    if (record_.joining_voter() == controller) return is_record_stored() ? promotion : MembershipStep();
    if (get_changing_voter(record_) != 0) return {Action::kRemoveMember, controller, member.id};
    MembershipStep announcement = make_record_step(0, 0);
    announcement.record.set_joining_voter(controller);
    return announcement;
  }

  // Records a change that etcd has decided.
  [[nodiscard]] std::optional<MembershipStep> correct_record() const {
    if (const PeerId joining = record_.joining_voter(); joining != 0)
      return make_record_step(find_member(joining) != nullptr ? joining : 0, 0);
    if (const PeerId leaving = record_.leaving_voter(); leaving != 0)
      return find_member(leaving) == nullptr ? std::optional(make_record_step(0, 0)) : std::nullopt;
    // A former leader's kAddVoter has committed after its controller had left the record.
    for (const ConfiguredMember& member : members_) {
      if (member.controller != 0 && !is_recorded(member.controller))
        return make_record_step(member.controller, 0);
    }
    return std::nullopt;
  }

  // The controller that gets an empty member next, or 0. An interrupted replacement is completed before
  // another voter is removed; then witnesses go first.
  [[nodiscard]] PeerId choose_joiner() const {
    std::vector<PeerId> candidates;
    for (const auto& [id, status] : evidence_.present) {
      if (status.is_join_requested() && status.needs_replacement() &&
          evidence_.intended_voters.contains(id) && id != record_.leaving_voter())
        candidates.push_back(id);
    }
    if (candidates.empty()) return 0;
    return std::ranges::max(candidates, {}, [&](PeerId id) {
      return std::tuple(is_recorded(id), find_member(id) == nullptr, is_witness(evidence_, id));
    });
  }

  [[nodiscard]] MembershipStep remove_leaving_voter() const {
    const PeerId leaving = record_.leaving_voter();
    if (!is_record_stored()) return {};
    if (leaving != evidence_.self) return {Action::kRemoveMember, leaving, find_member(leaving)->id};
    const PeerId successor = std::ranges::max(record_.voters(), {}, [&](PeerId voter) {
      return std::tuple(is_voting(voter), evidence_.intended_voters.contains(voter),
                        is_witness(evidence_, voter));
    });
    return {Action::kTransferLeadership, successor, evidence_.present.at(successor).member_id()};
  }

  [[nodiscard]] MembershipStep announce_removal(PeerId controller) const {
    // Nothing would detect the rollback of a single voter.
    if (find_member(controller) != nullptr && (members_.size() <= 2 || !can_remove(controller))) return {};
    MembershipStep step = make_record_step(0, controller);
    step.record.set_leaving_voter(controller);
    return step;
  }

  // Voters that do not vote leave first, then new ones join, and those that vote leave last. The number of
  // failures that the quorum survives then never falls below that at the start or the end.
  [[nodiscard]] MembershipStep begin_change(PeerId joiner) const {
    std::vector<PeerId> leavers;
    for (const PeerId voter : record_.voters()) {
      // Among an even number of voters, a replacement lowers the quorum, so it is a removal and an addition.
      if (!evidence_.intended_voters.contains(voter) || voter == joiner) leavers.push_back(voter);
    }
    if (leavers.empty() && joiner == 0) return {};
    // The record must equal etcd's configuration first, or it would miss the one after the change.
    for (const PeerId voter : record_.voters()) {
      if (find_member(voter) == nullptr) return announce_removal(voter);
    }
    if (leavers.empty()) return {Action::kAddLearner, joiner};
    const PeerId leaver = std::ranges::min(
        leavers, {}, [&](PeerId voter) { return std::pair(is_voting(voter), voter == evidence_.self); });
    if (is_voting(leaver) && joiner != 0 && !is_recorded(joiner)) return {Action::kAddLearner, joiner};
    return announce_removal(leaver);
  }

  const StartEvidence& evidence_;
  const std::vector<ConfiguredMember>& members_;
  const wire::SupervisorState& record_;
};

}  // namespace

bool is_quorum_heard(const StartEvidence& evidence) {
  return std::ranges::any_of(list_configurations(evidence.present.at(evidence.self).state()), [&](const VoterSet& voters) {
    return has_quorum(voters, [&](PeerId voter) { return evidence.present.contains(voter); });
  });
}

bool can_remove_unheard_leader(const StartEvidence& evidence, size_t member_count) {
  const wire::SupervisorState& record = evidence.present.at(evidence.self).state();
  const VoterSet voters = list_possible_voters(record);
  return get_changing_voter(record) == 0 && voters.size() == member_count && member_count % 2 == 1 &&
         has_quorum(voters, [&](PeerId voter) {
           return evidence.present.contains(voter) && evidence.present.at(voter).has_quorum();
         });
}

bool has_membership_work(const StartEvidence& evidence) {
  const wire::SupervisorState& record = evidence.present.at(evidence.self).state();
  const auto is_intended = [&](PeerId id) { return evidence.intended_voters.contains(id); };
  return !is_quorum_heard(evidence) || get_changing_voter(record) != 0 || !std::ranges::all_of(record.voters(), is_intended) ||
         std::ranges::any_of(evidence.present, [&](const auto& controller) {
           const auto& [id, status] = controller;
           return (status.is_join_requested() && is_intended(id)) ||
                  status.phase() == wire::MEMBER_PHASE_JOINING;
         });
}

MembershipStep plan_membership_step(const StartEvidence& evidence,
                                    const std::vector<ConfiguredMember>& members,
                                    const KnownLearner& learner) {
  return StepPlanner(evidence, members).plan_step(learner);
}

}  // namespace twinstore
