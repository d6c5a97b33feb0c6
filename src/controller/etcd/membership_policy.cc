#include "controller/etcd/membership_policy.h"

#include <algorithm>
#include <optional>

#include "cluster/controller_votes.h"
#include "common/topology.h"
#include "controller/etcd/voter_record.h"
#include "controller/vote_safety.h"

namespace twinstore {
namespace {

using Action = MembershipAction;

// An outdated roster may lack `controller`.
SiteId get_site(const StartEvidence& evidence, PeerId controller) {
  const auto site = evidence.controller_sites.find(controller);
  return site == evidence.controller_sites.end() ? kWitnessSite : site->second;
}

// The certain voters of the record of `evidence.self`.
Voters list_recorded_voters(const StartEvidence& evidence) {
  Voters voters;
  for (const PeerId id : evidence.present.at(evidence.self).state().voters()) {
    const auto status = evidence.present.find(id);
    voters[id] = {get_site(evidence, id), status != evidence.present.end() && status->second.has_quorum()};
  }
  return voters;
}

bool needs_empty_member(const StartEvidence& evidence, PeerId controller) {
  const auto status = evidence.present.find(controller);
  return status != evidence.present.end() && status->second.is_join_requested() &&
         status->second.needs_replacement();
}

VoteChanges list_vote_changes(const StartEvidence& evidence, const Voters& voters) {
  VoteChanges changing;
  for (const auto& [id, voter] : voters) {
    if (!evidence.intended_voters.contains(id)) changing[id] = voter.site;
  }
  for (const PeerId id : evidence.intended_voters) {
    if (!voters.contains(id) && needs_empty_member(evidence, id)) changing[id] = get_site(evidence, id);
  }
  return changing;
}

bool can_add_voter(const StartEvidence& evidence, const Voters& voters, PeerId controller) {
  VoteChanges changing = list_vote_changes(evidence, voters);
  changing[controller] = get_site(evidence, controller);
  return can_change_vote(voters, controller, changing, evidence.pinned_site);
}

class StepPlanner {
 public:
  StepPlanner(const StartEvidence& evidence, const std::vector<ConfiguredMember>& members)
      : evidence_(evidence),
        members_(members),
        record_(evidence.present.at(evidence.self).state()),
        voters_(list_recorded_voters(evidence)) {
    for (auto& [id, voter] : voters_)
      voter.is_voting &= find_member(id) != nullptr && find_member(id)->is_acknowledging;
  }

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
    const PeerId joiner = choose_replaced_voter();
    if (joiner != 0 && find_member(joiner) == nullptr)
      return {members_.size() % 2 == 0 ? Action::kAddVoter : Action::kAddLearner, joiner};
    // An announced removal is never called off, because a former leader's request for it may still arrive.
    if (record_.leaving_voter() != 0 && can_remove(record_.leaving_voter())) return remove_leaving_voter();
    if (find_member(joiner) != nullptr && members_.size() % 2 == 1 && can_remove(joiner))
      return {Action::kReplaceVoter, joiner, find_member(joiner)->id};
    return record_.leaving_voter() == 0 ? begin_change(joiner) : MembershipStep();
  }

 private:
  [[nodiscard]] bool is_recorded(PeerId controller) const { return voters_.contains(controller); }

  [[nodiscard]] bool is_voting(PeerId controller) const {
    const auto status = evidence_.present.find(controller);
    return status != evidence_.present.end() && status->second.has_quorum();
  }

  [[nodiscard]] const ConfiguredMember* find_member(PeerId controller) const {
    const auto member = std::ranges::find(members_, controller, &ConfiguredMember::controller);
    return controller == 0 || member == members_.end() ? nullptr : &*member;
  }

  // Whether the other members that vote now are a quorum of the remaining ones. An announced removal or a
  // replacement needs no more.
  [[nodiscard]] bool can_remove(PeerId controller) const {
    // An interrupted replacement has taken the member that was to remain beside the last one.
    if (members_.size() <= 2) return false;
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
    if (get_changing_voter(record_) != 0 || !can_add_voter(evidence_, voters_, controller))
      return {Action::kRemoveMember, controller, member.id};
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

  // The voter that gets an empty member next, or 0. An interrupted replacement is completed before another
  // voter is removed; then witnesses go first.
  [[nodiscard]] PeerId choose_replaced_voter() const {
    std::vector<PeerId> candidates;
    for (const auto& [id, voter] : voters_) {
      // An announced removal may need the vote of one that is to leave later.
      const bool is_needed = evidence_.intended_voters.contains(id) || record_.leaving_voter() != 0;
      if (is_needed && needs_empty_member(evidence_, id)) candidates.push_back(id);
    }
    if (candidates.empty()) return 0;
    return std::ranges::max(candidates, {}, [&](PeerId id) {
      return std::pair(find_member(id) == nullptr, is_witness(evidence_, id));
    });
  }

  [[nodiscard]] MembershipStep remove_leaving_voter() const {
    const PeerId leaving = record_.leaving_voter();
    if (!is_record_stored()) return {};
    const auto get_rank = [&](PeerId voter) {
      return std::tuple(is_voting(voter), get_site(evidence_, voter) == evidence_.pinned_site,
                        evidence_.intended_voters.contains(voter), is_witness(evidence_, voter));
    };
    const PeerId successor = std::ranges::max(record_.voters(), {}, get_rank);
    // If the quorum shrinks, a link cut could leave the pinned site unaware of that, and without the removed
    // vote.
    const bool needs_pinned_leader = members_.size() % 2 == 0 &&
                                     get_site(evidence_, successor) == evidence_.pinned_site &&
                                     get_site(evidence_, evidence_.self) != evidence_.pinned_site;
    if (leaving != evidence_.self && !needs_pinned_leader)
      return {Action::kRemoveMember, leaving, find_member(leaving)->id};
    return {Action::kTransferLeadership, successor, evidence_.present.at(successor).member_id()};
  }

  [[nodiscard]] MembershipStep announce_removal(PeerId controller) const {
    MembershipStep step = make_record_step(0, controller);
    step.record.set_leaving_voter(controller);
    return step;
  }

  // A change is judged when it is announced. A failure after that is like one just after the change.
  [[nodiscard]] MembershipStep begin_change(PeerId replaced_voter) const {
    const VoteChanges changing = list_vote_changes(evidence_, voters_);
    if (changing.empty() && replaced_voter == 0) return {};
    // The record must equal etcd's configuration first, or it would miss the one after the change.
    for (const auto& [id, voter] : voters_) {
      if (find_member(id) == nullptr) return announce_removal(id);
    }
    PeerId next = choose_vote_change(voters_, changing, evidence_.pinned_site, evidence_.self);
    // Among an even number of voters, a replacement lowers the quorum, so it is a removal and an addition.
    if (next == 0 && replaced_voter != 0)
      next = choose_vote_change(voters_, {{replaced_voter, voters_.at(replaced_voter).site}},
                                evidence_.pinned_site);
    if (next == 0) return {};
    return is_recorded(next) ? announce_removal(next) : MembershipStep{Action::kAddLearner, next};
  }

  const StartEvidence& evidence_;
  const std::vector<ConfiguredMember>& members_;
  const wire::SupervisorState& record_;
  Voters voters_;
};

}  // namespace

bool is_quorum_heard(const StartEvidence& evidence) {
  return std::ranges::any_of(
      list_configurations(evidence.present.at(evidence.self).state()), [&](const VoterSet& voters) {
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

bool is_addition_postponed(const StartEvidence& evidence) {
  const Voters voters = list_recorded_voters(evidence);
  return !voters.contains(evidence.self) && has_voting_quorum(voters) &&
         !can_add_voter(evidence, voters, evidence.self);
}

bool has_membership_work(const StartEvidence& evidence) {
  const wire::SupervisorState& record = evidence.present.at(evidence.self).state();
  const auto is_intended = [&](PeerId id) { return evidence.intended_voters.contains(id); };
  return !is_quorum_heard(evidence) || get_changing_voter(record) != 0 ||
         !std::ranges::all_of(record.voters(), is_intended) ||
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
