#include "upgrade/transaction/format2_settler.h"

#include <algorithm>

namespace twinstore {
namespace {

constexpr Duration kQueryInterval = 250ms;

}  // namespace

Format2Settler::Format2Settler(OwnerContext& owner) : owner_(owner) {
  for (const auto& [id, prepare] : get_attempts().get_prepares()) {
    Tally& tally = tallies_[id];
    tally.decision.set_attempt_id(id);
    tally.decision.set_commit_timestamp(prepare.timestamp());
    // Nobody recorded where the prepares were synced.
    if (prepare.participants_size() > 1) tally.decision.set_durability(v1::DURABILITY_TWO_DISK_GROUPS);
    *tally.decision.mutable_results() = prepare.results();
    tally.missing_volumes.insert(prepare.participants().begin(), prepare.participants().end());
    tally.missing_volumes.erase(owner_.volume);
  }
}

bool Format2Settler::is_settled() const {
  return std::ranges::all_of(tallies_,
                             [](const auto& entry) { return entry.second.missing_volumes.empty(); });
}

std::vector<wire::Commit> Format2Settler::log_decisions() {
  std::vector<wire::Commit> commits;
  for (const auto& [id, tally] : tallies_) {
    if (tally.decision.commit_timestamp() == 0) {
      owner_.log.add_command(CommandKind::kFormat2Decision, tally.decision);
      continue;
    }
    commits.push_back(make_format2_commit(get_attempts().get_prepares().at(id), tally.decision));
    *commits.back().mutable_format2_decision() = tally.decision;
  }
  return commits;
}

void Format2Settler::handle_query(NodeId sender, const wire::Format2Query& query) const {
  wire::PeerMessage message;
  wire::Format2Answer& answer = *message.mutable_format2_answer();
  answer.set_volume(owner_.volume);
  answer.set_asking_volume(query.asking_volume());
  for (const uint64_t id : query.attempt_ids()) {
    wire::Format2Answer::Attempt& attempt = *answer.add_attempts();
    attempt.set_attempt_id(id);
    if (const auto prepare = get_attempts().get_prepares().find(id);
        prepare != get_attempts().get_prepares().end()) {
      attempt.mutable_prepare()->set_timestamp(prepare->second.timestamp());
      *attempt.mutable_prepare()->mutable_results() = prepare->second.results();
      if (tallies_.at(id).missing_volumes.empty()) *attempt.mutable_decision() = tallies_.at(id).decision;
    } else if (const auto commit = get_attempts().get_commits().find(id);
               commit != get_attempts().get_commits().end()) {
      *attempt.mutable_decision() = commit->second.decision;
    }
  }
  owner_.node.transport.send(sender, Lane::kData, message);
}

void Format2Settler::handle_answer(const wire::Format2Answer& answer) {
  for (const wire::Format2Answer::Attempt& attempt : answer.attempts()) {
    if (!attempt.has_prepare()) finished_participants_.emplace(attempt.attempt_id(), answer.volume());
    const auto tally = tallies_.find(attempt.attempt_id());
    if (tally != tallies_.end() && tally->second.missing_volumes.contains(answer.volume()))
      add_answer(tally->second, answer.volume(), attempt);
  }
}

void Format2Settler::add_answer(Tally& tally, VolumeId volume,
                                const wire::Format2Answer::Attempt& answer) const {
  wire::Format2Decision& decision = tally.decision;
  if (answer.has_decision() || !answer.has_prepare()) {
    // A commit is forgotten only after every participant has logged it, so an unknown attempt is aborted.
    decision.set_commit_timestamp(answer.decision().commit_timestamp());
    decision.set_durability(answer.decision().durability());
    *decision.mutable_results() = answer.decision().results();
    tally.missing_volumes.clear();
    return;
  }
  // A partial list cannot show that all have prepared, so only the first participant's decision counts.
  if (get_attempts().get_prepares().at(answer.attempt_id()).has_partial_participants()) return;
  decision.set_commit_timestamp(std::max(decision.commit_timestamp(), answer.prepare().timestamp()));
  decision.mutable_results()->MergeFrom(answer.prepare().results());
  std::ranges::sort(decision.mutable_results()->pointer_begin(), decision.mutable_results()->pointer_end(),
                    {}, [](const v1::AddResult* result) -> const std::string& { return result->key(); });
  tally.missing_volumes.erase(volume);
}

void Format2Settler::tick(Time now) {
  const Format2Attempts& attempts = get_attempts();
  if ((attempts.get_prepares().empty() && attempts.get_commits().empty()) || has_forgotten_commits_ ||
      now < next_query_time_) {
    return;
  }
  next_query_time_ = now + kQueryInterval;
  std::map<VolumeId, wire::PeerMessage> queries;
  for (const auto& [id, tally] : tallies_) {
    for (const VolumeId volume : tally.missing_volumes)
      queries[volume].mutable_format2_query()->add_attempt_ids(id);
  }
  if (attempts.get_prepares().empty()) {
    for (const auto& [id, commit] : attempts.get_commits()) {
      for (const VolumeId volume : commit.participants) {
        if (volume != owner_.volume && !finished_participants_.contains({id, volume}))
          queries[volume].mutable_format2_query()->add_attempt_ids(id);
      }
    }
    if (queries.empty()) {
      wire::Format2Forget forget;
      forget.set_through_timestamp(UINT64_MAX);
      owner_.log.add_command(CommandKind::kFormat2Forget, forget);
      has_forgotten_commits_ = true;
      finished_participants_.clear();
    }
  }
  for (auto& [volume, message] : queries) {
    message.mutable_format2_query()->set_volume(volume);
    message.mutable_format2_query()->set_asking_volume(owner_.volume);
    if (owner_.node.map.find_volume(volume) != nullptr) owner_.node.send_to_owner(volume, std::move(message));
  }
}

}  // namespace twinstore
