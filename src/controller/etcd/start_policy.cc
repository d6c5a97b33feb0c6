#include "controller/etcd/start_policy.h"

#include <algorithm>
#include <functional>
#include <iterator>
#include <tuple>

#include "cluster/controller_votes.h"
#include "controller/etcd/voter_record.h"

namespace twinstore {
namespace {

using Status = wire::SupervisorStatus;

bool is_verified(const Status* status) { return status->phase() == wire::MEMBER_PHASE_VERIFIED; }

bool is_stalled(const Status* status) { return status->resume_duration_ms() >= kResumeStallMillis; }

// A verified member reports the end of its log only once it has lost its leader. Until then, an entry that it
// has not applied is either uncommitted or applied by that leader.
bool has_known_log(const Status* status) {
  return !is_verified(status) || status->log_index() >= std::max<uint64_t>(status->applied_index(), 1);
}

// The member's log is known to reach this index.
uint64_t get_progress(const Status* status) {
  return has_known_log(status) ? status->log_index() : status->applied_index();
}

using Statuses = std::vector<const Status*>;

size_t count_members(const Statuses& statuses, const VoterSet& voters) {
  return std::ranges::count_if(statuses,
                               [&](const Status* status) { return voters.contains(status->controller()); });
}

bool is_majority(const Statuses& statuses, const VoterSet& voters) {
  return count_members(statuses, voters) >= get_quorum_size(voters.size());
}

// The present controllers, as far as they belong to the highest generation. Each rule must hold in every
// configuration that the latest voter record allows.
struct Census {
  explicit Census(const StartEvidence& evidence) : generation(find_highest_generation(evidence)) {
    wire::SupervisorState record;
    for (const auto& [id, status] : evidence.present) {
      if (has_current_data(evidence, status)) sources.push_back(&status);
      if (status.state().generation() != generation) continue;
      if (status.has_quorum()) live.push_back(&status);
      if (status.phase() == wire::MEMBER_PHASE_JOINING) joining.push_back(&status);
      merge_voter_record(status.state(), record);
    }
    configurations = list_configurations(record);
    for (const Status* status : sources) {
      if (status->phase() != wire::MEMBER_PHASE_STOPPED &&
          std::max(status->log_commit_index(), status->applied_index()) < record.voter_record_index()) {
        running_before_record.push_back(status);
      }
      if (!is_voter(status->controller())) continue;
      const bool is_current =
          is_verified(status) || status->log_commit_index() >= record.voter_record_index();
      (is_current ? holders : outdated).push_back(status);
    }
    for (const auto& [id, site] : evidence.controller_sites) {
      if (!evidence.present.contains(id)) absent.insert(id);
    }
    // A member that was removed or is damaged cannot run, however late its log, so it counts as absent if the
    // others suffice.
    Statuses runnable = holders;
    std::erase_if(runnable, [](const Status* status) {
      return status->needs_replacement() && status->phase() == wire::MEMBER_PHASE_STOPPED;
    });
    if (is_quorum(runnable) && can_detect_rollback(runnable)) holders = std::move(runnable);
  }

  [[nodiscard]] bool is_voter(PeerId controller) const { return configurations.back().contains(controller); }
  [[nodiscard]] size_t get_quorum() const { return get_quorum_size(configurations.back().size()); }

  [[nodiscard]] bool is_quorum(const Statuses& members) const {
    return std::ranges::all_of(configurations, std::bind_front(is_majority, std::cref(members)));
  }

  [[nodiscard]] Statuses list_voters_with_data() const {
    Statuses members = holders;
    members.insert(members.end(), outdated.begin(), outdated.end());
    return members;
  }

  // Whether every past quorum has a member that is present, and the holders may be enough for the next one.
  [[nodiscard]] bool can_form_quorum() const {
    return is_quorum(list_voters_with_data()) &&
           std::ranges::any_of(configurations, std::bind_front(is_majority, std::cref(holders)));
  }

  // Any past quorum has two of `members` and `outdated`, so one rolled-back member loses nothing.
  [[nodiscard]] bool can_detect_rollback(const Statuses& members) const {
    return std::ranges::all_of(configurations, [&](const VoterSet& voters) {
      return count_members(members, voters) + count_members(outdated, voters) >=
             std::min(voters.size(), voters.size() + 2 - get_quorum_size(voters.size()));
    });
  }

  uint64_t generation;
  std::vector<VoterSet> configurations;
  // The members that hold data, and the voters among them whose logs reach the record.
  Statuses sources;
  Statuses holders;
  // The other voters among them. Their logs are from before the record, so they may know a smaller quorum, in
  // which they could win without the latest log. They show that they took part in no later quorum, and may
  // vote.
  Statuses outdated;
  // The members that run, voters or not, and may know an earlier configuration. An absent one may be another.
  Statuses running_before_record;
  std::set<PeerId> absent;
  // The members that belong to a quorum now.
  Statuses live;
  // Members that a quorum has started. They may vote, and their logs are unknown.
  Statuses joining;
};

StartDecision decide_bootstrap(const StartEvidence& evidence) {
  if (evidence.highest_node_revision > 0) {
    return {StartAction::kWait, fmt::format("nodes hold map revision {} and no reachable controller does; "
                                            "restore a controller or run `twinstore controller recover`",
                                            evidence.highest_node_revision)};
  }
  if (evidence.present.size() < evidence.controller_sites.size() ||
      evidence.reporting_node_count * 2 <= evidence.node_count) {
    return {StartAction::kWait,
            fmt::format("the first start needs all controllers ({} of {} are reachable) and a majority of "
                        "the nodes ({} of {} report)",
                        evidence.present.size(), evidence.controller_sites.size(),
                        evidence.reporting_node_count, evidence.node_count)};
  }
  return {StartAction::kBootstrap, "no controller and no node holds a map"};
}

bool is_confirmed(const StartEvidence& evidence) {
  const uint64_t attempt_id = evidence.present.at(evidence.self).attempt_id();
  return std::ranges::any_of(evidence.present, [&](const auto& controller) {
    return std::ranges::count(controller.second.confirmed_attempts(), attempt_id) > 0;
  });
}

// Returns the rule that lets a majority of holders resume, or null.
const char* find_resume_rule(const StartEvidence& evidence, const Census& census) {
  if (census.can_detect_rollback(census.holders)) return "enough members are present to detect a rollback";
  // Any one of a bare majority may be the only holder of an entry that it committed with the absent members.
  if (std::ranges::all_of(census.holders, &Status::is_log_trusted)) return "no controller has restarted";
  return is_confirmed(evidence) ? "an operator confirmed the restart" : nullptr;
}

// Whether the log of `status` ends at the applied index of `running` with an entry that may have been
// overwritten, because it is of an earlier term and not known to be committed.
bool may_have_diverged(const Status* status, const Status* running) {
  return has_known_log(status) && !has_known_log(running) &&
         status->log_index() == running->applied_index() && status->log_term() < running->term() &&
         status->log_commit_index() < status->log_index();
}

// Whether the log of `status` is not the latest among `members`; at least one is. Known logs are compared as
// in a Raft election, term first, because a former leader may have a longer log that was never committed.
bool is_lagging(const Status* status, const std::vector<const Status*>& members) {
  const auto get_last_entry = [](const Status* member) {
    return std::tuple(has_known_log(member), member->log_term(), member->log_index());
  };
  const Status* latest_known = std::ranges::max(members, {}, get_last_entry);
  if (has_known_log(status) && get_last_entry(status) < get_last_entry(latest_known)) return true;
  return std::ranges::any_of(members, [&](const Status* member) {
    return may_have_diverged(status, member) || ((!has_known_log(member) || member == latest_known) &&
                                                 get_progress(member) > get_progress(status));
  });
}

// Whether the log of `status` is known to end no later than that of `other`.
bool ends_no_later(const Status* status, const Status* other) {
  return has_known_log(status) && has_known_log(other) &&
         std::pair(status->log_term(), status->log_index()) <=
             std::pair(other->log_term(), other->log_index());
}

// Whether the log of `status` is known to end before that of `other`.
bool ends_earlier(const Status* status, const Status* other) {
  return ends_no_later(status, other) && !ends_no_later(other, status);
}

// Whether another holder has an entry that `status` lacks and that may be committed. Of the members that are
// known to lack the entry, only a rolled-back one can have acknowledged it.
bool is_stale(const Status* status, const Census& census) {
  if (!is_lagging(status, census.holders)) return false;
  Statuses lacking;
  for (const Status* member : census.list_voters_with_data()) {
    if (std::max(member->log_commit_index(), member->applied_index()) > get_progress(status)) return true;
    if (ends_no_later(member, status)) lacking.push_back(member);
  }
  return std::ranges::any_of(census.configurations, [&](const VoterSet& voters) {
    return voters.size() - count_members(lacking, voters) + 1 >= get_quorum_size(voters.size());
  });
}

// Whether an outdated member can be in no quorum of an earlier configuration: no other member that knows one
// may run, and it would get no vote from `members`. That does not suffice if it knows only itself, as at the
// start of a generation after a forced recovery.
bool is_outside_earlier_quorums(const Status* status, const Statuses& members, const Census& census) {
  return census.generation == 1 && census.joining.empty() && census.absent.empty() &&
         std::ranges::count(census.running_before_record, status) ==
             std::ssize(census.running_before_record) &&
         std::ranges::all_of(
             members, [&](const Status* member) { return member == status || ends_earlier(status, member); });
}

// Whether `members` could elect a leader that lacks a committed entry. South wins a link cut, and the only
// witness is rolled back: all five are present, yet North and the witness would fork the map.
bool can_elect_stale_leader(const Statuses& members, const Census& census) {
  Statuses stale;
  for (const Status* status : members) {
    const bool is_outdated = std::ranges::count(census.outdated, status) > 0;
    if (is_outdated && !is_outside_earlier_quorums(status, members, census)) return true;
    if (is_outdated || is_stale(status, census)) stale.push_back(status);
  }
  // Such a leader needs the vote of a member that has lost the entry.
  const auto is_intact = [](const Status* status) {
    return status->is_log_trusted() && has_known_log(status);
  };
  if (census.joining.empty() && std::ranges::all_of(stale, is_intact)) return false;
  return std::ranges::any_of(census.configurations, [&](const VoterSet& configuration) {
    const size_t stale_count = count_members(stale, configuration);
    return stale_count > 0 && stale_count + count_members(census.joining, configuration) >=
                                  get_quorum_size(configuration.size());
  });
}

// Whether `lacking`, which all lack one committed entry, can be a quorum together with the voters whose logs
// are unknown. All but one of the quorum that committed the entry still hold it.
bool can_form_quorum_without_entry(const Statuses& lacking, const Census& census) {
  Statuses ahead = census.sources;
  std::erase_if(ahead, [&](const Status* member) {
    return std::ranges::any_of(
        lacking, [&](const Status* other) { return member == other || ends_no_later(member, other); });
  });
  return std::ranges::any_of(census.configurations, [&](const VoterSet& voters) {
    const size_t quorum = get_quorum_size(voters.size());
    const size_t unknown_count =
        count_members(census.joining, voters) +
        std::ranges::count_if(voters, [&](PeerId voter) { return census.absent.contains(voter); });
    const size_t unknown_holder_count = quorum - 1 - std::min(quorum - 1, count_members(ahead, voters));
    return count_members(lacking, voters) + unknown_count - std::min(unknown_count, unknown_holder_count) >=
           quorum;
  });
}

// The invariant: a member that may have been rolled back starts only if, for each entry that it lacks and
// that may be committed, no quorum can form among the voters that may lack the entry and may run. Those are
// `members`, the absent and joining ones, and every member with a trusted log: it has lost nothing, so it
// resumes with any trusted quorum, which need not see `status`.
bool can_complete_stale_quorum(const Status* status, const Statuses& members, const Census& census) {
  if (status->is_log_trusted() || !is_stale(status, census)) return false;
  Statuses stale;
  std::ranges::copy_if(census.sources, std::back_inserter(stale), [&](const Status* member) {
    return (member->is_log_trusted() || std::ranges::count(members, member) > 0) && is_stale(member, census);
  });
  return std::ranges::any_of(stale, [&](const Status* latest) {
    Statuses lacking = stale;
    std::erase_if(lacking, std::bind_front(ends_earlier, latest));
    return !ends_earlier(latest, status) && can_form_quorum_without_entry(lacking, census);
  });
}

// Whether `status`, one of `members`, must not run beside the others.
bool is_unsafe(const Status* status, const Statuses& members, const Census& census) {
  return can_elect_stale_leader(members, census) || can_complete_stale_quorum(status, members, census);
}

// The voters that can run, in the order in which they resume: those that never stopped, then the latest logs.
Statuses rank_candidates(const Census& census) {
  Statuses candidates = census.holders;
  std::ranges::copy_if(census.outdated, std::back_inserter(candidates),
                       std::not_fn(&Status::needs_replacement));
  std::ranges::stable_sort(candidates, std::greater(), [](const Status* status) {
    return std::tuple(is_verified(status), status->log_term(), status->log_index());
  });
  // Unless it has the latest log, a stalled member yields to the next one, and so does the changing voter.
  std::ranges::stable_sort(candidates, {}, [&](const Status* status) {
    const bool can_yield = !is_verified(status) && is_lagging(status, census.holders);
    return std::tuple(std::ranges::count(census.outdated, status),
                      can_yield && is_stalled(status) ? status->resume_duration_ms() : 0,
                      can_yield && !census.configurations.front().contains(status->controller()));
  });
  return candidates;
}

// The members that run during a resumption.
struct Selection {
  Statuses members;
  // Otherwise they may be too few, and each further member could elect a stale leader.
  bool is_sufficient = false;
};

// Takes candidates up to exactly a quorum, so that a leader needs the vote of the latest log. If all started
// together, a rolled-back member and two lagging ones could elect a leader that lacks committed entries.
Selection select_members(const Census& census, bool is_rollback_excluded) {
  // A selected member may have been removed from etcd's membership just before it stopped.
  const bool needs_all =
      std::ranges::any_of(census.holders, is_stalled) && !can_elect_stale_leader(census.holders, census);
  // Running members that are a quorum by count are partitioned from each other, and need one more.
  const size_t running_count = std::ranges::count_if(census.holders, is_verified);
  Selection selection;
  Statuses& members = selection.members;
  for (const Status* status : rank_candidates(census)) {
    if (selection.is_sufficient && !needs_all) break;
    members.push_back(status);
    if (!is_verified(status) && !is_rollback_excluded && is_unsafe(status, members, census))
      members.pop_back();
    selection.is_sufficient = members.size() > running_count && census.is_quorum(members);
  }
  return selection;
}

Result<> check_quorum_is_lost(const Census& census) {
  if (census.live.empty()) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "a quorum is alive, and it starts stopped members automatically");
}

}  // namespace

bool is_witness(const StartEvidence& evidence, PeerId controller) {
  const auto site = evidence.controller_sites.find(controller);
  return site != evidence.controller_sites.end() && site->second == kWitnessSite;
}

uint64_t find_highest_generation(const StartEvidence& evidence) {
  uint64_t generation = 0;
  for (const auto& [id, status] : evidence.present) {
    generation = std::max(generation, status.state().generation());
  }
  return generation;
}

bool is_superseded(const StartEvidence& evidence) {
  return evidence.node_generation > find_highest_generation(evidence);
}

bool has_current_data(const StartEvidence& evidence, const Status& status) {
  // A member of generation 0 that has a log took part in the bootstrap of generation 1.
  return std::max<uint64_t>(status.state().generation(), 1) >= find_highest_generation(evidence) &&
         !status.state().is_fenced() && status.phase() != wire::MEMBER_PHASE_JOINING &&
         (is_verified(&status) || status.log_index() > 0);
}

uint64_t get_resume_term(const StartEvidence& evidence) {
  uint64_t term = 0;
  for (const auto& [id, status] : evidence.present) {
    if (has_current_data(evidence, status)) term = std::max(term, status.term());
  }
  return term + 1;
}

bool can_restart(const StartEvidence& evidence, const Status& status, const EtcdLeaderProgress& leader) {
  const auto match_index = leader.match_indexes.find(status.log_member_id());
  if (match_index == leader.match_indexes.end() || !has_current_data(evidence, status)) {
    return false;
  }
  // The log equals the leader's up to here. The leader never resends or compares an acknowledged entry, and
  // its next heartbeat commits whatever the member holds at that index.
  const uint64_t shared_index =
      status.log_term() == leader.term ? status.log_index() : status.log_commit_index();
  // Among earlier voters, the member could win an election without the quorum that committed.
  return shared_index >= match_index->second &&
         status.log_commit_index() >= evidence.present.at(evidence.self).state().voter_record_index();
}

StartDecision decide_start(const StartEvidence& evidence) {
  const Census census(evidence);
  const Status& self = evidence.present.at(evidence.self);
  if (census.generation > 0 && !census.is_voter(evidence.self) &&
      !evidence.intended_voters.contains(evidence.self)) {
    return {StartAction::kWait, "it has no vote, because it is removed or the quorum is pinned to others"};
  }
  if (!census.live.empty())
    return {StartAction::kJoin, "a quorum is alive and will restart or replace this member"};
  if (census.generation == 0) return decide_bootstrap(evidence);
  if (!census.can_form_quorum()) {
    return {StartAction::kWait,
            fmt::format("{} reachable members hold data and a quorum is {}; start the others, or if they "
                        "are lost run `twinstore controller recover`",
                        census.holders.size(), census.get_quorum())};
  }
  if (std::ranges::count(census.list_voters_with_data(), &self) == 0) {
    return {StartAction::kWait, "this member holds no current data, and joins once the others have a quorum"};
  }
  const char* rule = find_resume_rule(evidence, census);
  if (rule == nullptr) {
    return {StartAction::kWait,
            "the members that are absent or empty may have held a later map; start an absent one, or run "
            "`twinstore controller confirm-restart`"};
  }
  auto [members, is_sufficient] = select_members(census, is_confirmed(evidence));
  const bool is_selected = std::ranges::count(members, &self) > 0;
  if (!is_selected && is_sufficient)
    return {StartAction::kWait, "members with a later or equal log resume first"};
  // A member that has yielded still votes until its process stops.
  for (const Status* status : census.list_voters_with_data()) {
    if (status->phase() == wire::MEMBER_PHASE_RESUMING && is_lagging(&self, census.holders) &&
        std::ranges::count(members, status) == 0) {
      members.push_back(status);
    }
  }
  if (!is_selected || (is_unsafe(&self, members, census) && !is_confirmed(evidence))) {
    return {StartAction::kWait,
            "a majority lacks log entries that another member holds; restore the network between the "
            "running members, or run `twinstore controller confirm-restart`"};
  }
  return {StartAction::kResume, rule};
}

bool has_serving_quorum(const StartEvidence& evidence) {
  return !is_superseded(evidence) && !Census(evidence).live.empty();
}

Result<> check_restart_confirmation(const StartEvidence& evidence) {
  const Census census(evidence);
  if (Result<> result = check_quorum_is_lost(census); !result) return result;
  if (census.generation > 0 && census.can_form_quorum()) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "the {} reachable members that hold data are no quorum; start more, or run `twinstore "
                    "controller recover`",
                    census.holders.size());
}

Result<> check_forced_recovery(const StartEvidence& evidence) {
  const Census census(evidence);
  const bool can_serve = !is_superseded(evidence);
  if (Result<> result = check_quorum_is_lost(census); !result && can_serve) return result;
  const Status& self = evidence.present.at(evidence.self);
  if (can_serve && !self.state().is_recovering() && check_restart_confirmation(evidence) &&
      std::ranges::none_of(census.holders, is_stalled)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the reachable members are a majority; run `twinstore controller confirm-restart`");
  }
  if (evidence.reporting_node_count == 0) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "no node reports, so the latest map revision is unknown; start the surviving nodes");
  }
  if (census.sources.empty()) {
    if (evidence.loaded_node_revision > 0 &&
        evidence.loaded_node_revision == evidence.highest_node_revision) {
      return {};
    }
    return make_error(ErrorCode::kFailedPrecondition,
                      "no reachable controller holds data, and no running node holds the latest map");
  }
  std::vector<const Status*> sources = census.sources;
  std::erase_if(sources,
                [&](const Status* status) { return status != &self && status->needs_replacement(); });
  const auto is_behind = [&](const Status* status) { return is_lagging(status, sources); };
  if (sources.empty() || (has_current_data(evidence, self) && !is_behind(&self))) return {};
  return make_error(ErrorCode::kFailedPrecondition, "run this command on the controller with log index {}",
                    get_progress(*std::ranges::find_if_not(sources, is_behind)));
}

Result<> check_replacement(const StartEvidence& evidence) {
  const Census census(evidence);
  Statuses others = census.live;
  std::erase(others, &evidence.present.at(evidence.self));
  if (census.is_quorum(others)) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "{} other members are in the quorum, and a replacement needs {}", others.size(),
                    census.get_quorum());
}

}  // namespace twinstore
