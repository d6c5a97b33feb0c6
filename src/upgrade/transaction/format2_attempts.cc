#include "upgrade/transaction/format2_attempts.h"

#include <algorithm>

#include "common/stored_message.h"

namespace twinstore {

Format2Attempts::Format2Attempts(const wire::VolumeCheckpoint& checkpoint)
    : timestamp_(checkpoint.format2_timestamp()) {
  for (const wire::Format2Prepare& prepare : checkpoint.format2_prepares()) {
    prepares_[prepare.attempt_id()] = prepare;
    timestamp_ = std::max(timestamp_, prepare.timestamp());
  }
  const wire::Format2Decisions& columns = checkpoint.format2_decisions();
  auto results = columns.results().begin();
  auto participants = columns.participants().begin();
  for (int index = 0; index < columns.attempt_ids_size(); ++index) {
    const auto first_result = std::exchange(results, results + columns.result_counts(index));
    const auto first_participant =
        std::exchange(participants, participants + columns.participant_counts(index));
    timestamp_ = std::max({timestamp_, columns.start_timestamps(index), columns.commit_timestamps(index)});
    if (columns.commit_timestamps(index) == 0) continue;
    RetainedCommit& commit = commits_[columns.attempt_ids(index)];
    commit.decision.set_commit_timestamp(columns.commit_timestamps(index));
    commit.decision.set_durability(columns.durabilities(index));
    commit.decision.mutable_results()->Add(first_result, results);
    commit.participants.assign(first_participant, participants);
  }
}

void Format2Attempts::save(wire::VolumeCheckpoint& checkpoint) const {
  checkpoint.set_format2_timestamp(timestamp_);
  for (const auto& [id, prepare] : prepares_) *checkpoint.add_format2_prepares() = prepare;
  for (const auto& [id, commit] : commits_) {
    wire::Format2Decisions& columns = *checkpoint.mutable_format2_decisions();
    columns.add_attempt_ids(id);
    columns.add_start_timestamps(0);
    columns.add_commit_timestamps(commit.decision.commit_timestamp());
    columns.add_durabilities(commit.decision.durability());
    columns.add_result_counts(commit.decision.results_size());
    columns.mutable_results()->MergeFrom(commit.decision.results());
    columns.add_participant_counts(commit.participants.size());
    columns.mutable_participants()->Add(commit.participants.begin(), commit.participants.end());
  }
}

std::optional<wire::Commit> Format2Attempts::apply_command(CommandKind kind, std::string_view message) {
  if (kind == CommandKind::kFormat2Decision)
    return apply_decision(parse_stored<wire::Format2Decision>(message));
  if (kind == CommandKind::kFormat2Prepare) {
    const auto prepare = parse_stored<wire::Format2Prepare>(message);
    timestamp_ = std::max(timestamp_, prepare.timestamp());
    prepares_[prepare.attempt_id()] = prepare;
    return std::nullopt;
  }
  TWINSTORE_CHECK(kind == CommandKind::kFormat2Forget);
  const auto forget = parse_stored<wire::Format2Forget>(message);
  std::erase_if(commits_, [&](const auto& entry) {
    return entry.second.decision.commit_timestamp() <= forget.through_timestamp() &&
           !std::ranges::binary_search(forget.retained_attempts(), entry.first);
  });
  return std::nullopt;
}

std::optional<wire::Commit> Format2Attempts::apply_decision(const wire::Format2Decision& decision) {
  timestamp_ = std::max({timestamp_, decision.start_timestamp(), decision.commit_timestamp()});
  // After a salvage the prepare may be missing.
  const auto prepared = prepares_.extract(decision.attempt_id());
  if (prepared.empty() || decision.commit_timestamp() == 0) return std::nullopt;
  const wire::Format2Prepare& prepare = prepared.mapped();
  commits_[decision.attempt_id()] = {decision,
                                     {prepare.participants().begin(), prepare.participants().end()}};
  return make_format2_commit(prepare, decision);
}

wire::Commit make_format2_commit(const wire::Format2Prepare& prepare, const wire::Format2Decision& decision) {
  wire::Commit commit;
  commit.set_timestamp(decision.commit_timestamp());
  commit.set_transaction_id(prepare.transaction_id());
  commit.set_mutations(prepare.mutations());
  *commit.mutable_sums() = decision.sums();
  if (prepare.transaction_id().empty()) return commit;
  wire::StoredOutcome outcome = prepare.failure();
  outcome.set_request_hash(prepare.request_hash());
  if (!prepare.has_failure()) {
    v1::CommitResponse& response = *outcome.mutable_response();
    response.set_outcome(v1::OUTCOME_COMMITTED);
    response.set_version(decision.commit_timestamp());
    response.set_durability(decision.durability());
    *response.mutable_results() = decision.results();
  }
  commit.set_outcome(outcome.SerializeAsString());
  return commit;
}

}  // namespace twinstore
