#include "transaction/decision_table.h"

namespace twinstore {

const RetainedDecision* DecisionTable::find_decision(AttemptId attempt) const {
  if (indexed_count_ == 0) indexes_.reserve(2 * decisions_.size());
  for (; indexed_count_ < decisions_.size(); ++indexed_count_)
    indexes_.try_emplace(decisions_[indexed_count_].attempt, indexed_count_);
  const auto found = indexes_.find(attempt);
  return found == indexes_.end() ? nullptr : &decisions_[found->second];
}

void DecisionTable::save(wire::RetainedDecisions& columns) const {
  for (const RetainedDecision& decision : decisions_) {
    columns.add_attempt_ids(decision.attempt);
    columns.add_start_timestamps(decision.start_timestamp);
    columns.add_commit_timestamps(decision.commit_timestamp);
    columns.add_durabilities(decision.durability);
    columns.add_result_counts(decision.results.size());
    for (const v1::AddResult& result : decision.results) *columns.add_results() = result;
    columns.add_participant_counts(decision.participants.size());
    columns.mutable_participants()->Add(decision.participants.begin(), decision.participants.end());
  }
}

DecisionTable DecisionTable::restore(const wire::RetainedDecisions& columns) {
  DecisionTable table;
  auto results = columns.results().begin();
  auto participants = columns.participants().begin();
  for (int index = 0; index < columns.attempt_ids_size(); ++index) {
    const auto first_result = std::exchange(results, results + columns.result_counts(index));
    const auto first_participant =
        std::exchange(participants, participants + columns.participant_counts(index));
    table.add_decision({.attempt = columns.attempt_ids(index),
                        .start_timestamp = columns.start_timestamps(index),
                        .commit_timestamp = columns.commit_timestamps(index),
                        .durability = columns.durabilities(index),
                        .results = {first_result, results},
                        .participants = {first_participant, participants}});
  }
  return table;
}

}  // namespace twinstore
