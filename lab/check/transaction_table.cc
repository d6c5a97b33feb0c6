#include "lab/check/transaction_table.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <numeric>
#include <set>

namespace twinstore {
namespace {

using Outcome = Operation::Outcome;
using State = TransactionFacts::State;

// The call with the strongest outcome represents its transaction. A stored failure is final, so it
// outranks an unknown outcome; a refusal speaks only for its own call.
int get_outcome_rank(Outcome outcome) {
  constexpr std::array kRanks = {/*unknown*/ 1, /*succeeded*/ 3, /*condition failed*/ 2, /*refused*/ 0};
  return kRanks[static_cast<size_t>(outcome)];
}

State get_state(Outcome outcome) {
  if (outcome == Outcome::kSucceeded) return State::kCommitted;
  return outcome == Outcome::kUnknown ? State::kOpen : State::kNotApplied;
}

bool have_conflicting_outcomes(const Operation& first, const Operation& second) {
  if (std::min(get_outcome_rank(first.outcome), get_outcome_rank(second.outcome)) <
      get_outcome_rank(Outcome::kConditionFailed)) {
    return false;
  }
  if (first.outcome != second.outcome) return true;
  return first.outcome == Outcome::kSucceeded &&
         (first.version != second.version || first.accesses != second.accesses);
}

}  // namespace

bool Observation::is_explained_by(const RecordWrite& write) const {
  if (write.start > end || write.access->kind == Access::Kind::kDelete) return false;
  if (!has_value()) return true;
  return write.access->is_add() ? access->value.kind == ValueDigest::Kind::kInteger
                                : access->value == write.access->value;
}

TransactionTable::TransactionTable(const History& history, AnomalyLog& anomalies, CheckReport& report)
    : history_(history), facts_(history.get_operations().size()) {
  merge_calls(anomalies);
  expand_range_conditions();
  index_accesses();
  report.inferred_count = infer_outcomes();
  for (OperationIndex index = 0; index < facts_.size(); ++index) {
    const Operation& operation = history.get_operations()[index];
    if (operation.kind != Operation::Kind::kCommit) ++report.read_count;
    if (facts_[index].state == State::kNone) continue;
    report.committed_count += operation.outcome == Outcome::kSucceeded;
    report.condition_failed_count += operation.outcome == Outcome::kConditionFailed;
    report.refused_count += operation.outcome == Outcome::kRefused;
    report.unknown_count += facts_[index].state == State::kOpen;
  }
}

void TransactionTable::merge_calls(AnomalyLog& anomalies) {
  const auto& operations = history_.get_operations();
  absl::flat_hash_map<std::string_view, OperationIndex> representatives;
  for (OperationIndex index = 0; index < operations.size(); ++index) {
    const Operation& call = operations[index];
    if (call.kind == Operation::Kind::kSnapshot) {
      for (const Access& access : call.accesses)
        facts_[index].version = std::max(facts_[index].version, access.version);
    }
    if (call.kind != Operation::Kind::kCommit) continue;
    facts_[index] = {.state = get_state(call.outcome),
                     .start = call.start,
                     .end = call.outcome == Outcome::kSucceeded ? call.end : Time::max(),
                     .version = call.version};
    if (call.transaction_id.empty() || std::ranges::none_of(call.accesses, &Access::is_write)) continue;
    const auto [entry, is_first] = representatives.try_emplace(call.transaction_id, index);
    if (is_first) continue;

    OperationIndex& representative = entry->second;
    if (have_conflicting_outcomes(operations[representative], call)) {
      anomalies.add_anomaly(AnomalyKind::kNotExactlyOnce,
                            "one transaction id received two different outcomes",
                            std::array{representative, index}, {});
    }
    OperationIndex other = index;
    if (get_outcome_rank(call.outcome) > get_outcome_rank(operations[representative].outcome)) {
      std::swap(representative, other);
    }
    TransactionFacts& facts = facts_[representative];
    if (operations[other].outcome != Outcome::kRefused)
      facts.start = std::min(facts.start, facts_[other].start);
    facts.end = std::min(facts.end, facts_[other].end);
    facts_[other] = {};
  }
}

void TransactionTable::expand_range_conditions() {
  const auto get_key = [this](KeyIndex key) -> const std::string& { return history_.get_keys()[key]; };
  std::vector<KeyIndex> sorted_keys;
  for (OperationIndex index = 0; index < facts_.size(); ++index) {
    const Operation& operation = history_.get_operations()[index];
    const State state = facts_[index].state;
    if (operation.range_conditions.empty() || (state != State::kCommitted && state != State::kOpen)) continue;
    if (sorted_keys.empty()) {
      sorted_keys.resize(history_.get_keys().size());
      std::iota(sorted_keys.begin(), sorted_keys.end(), 0);
      std::ranges::sort(sorted_keys, {}, get_key);
    }
    absl::flat_hash_set<KeyIndex> condition_keys;
    for (const Access& access : operation.accesses) {
      if (access.kind == Access::Kind::kCondition) condition_keys.insert(access.key);
    }
    for (const KeyRange& range : operation.range_conditions) {
      for (auto key = std::ranges::lower_bound(sorted_keys, range.start, {}, get_key);
           key != sorted_keys.end() && get_key(*key) < range.end; ++key) {
        if (condition_keys.insert(*key).second)
          implied_conditions_.emplace_back(index, Access{.key = *key, .kind = Access::Kind::kCondition});
      }
    }
  }
}

void TransactionTable::index_accesses() {
  const auto& operations = history_.get_operations();
  key_offsets_.assign(history_.get_keys().size() + 1, 0);
  for (const Operation& operation : operations) {
    for (const Access& access : operation.accesses) ++key_offsets_[access.key + 1];
  }
  for (const auto& [index, access] : implied_conditions_) ++key_offsets_[access.key + 1];
  std::partial_sum(key_offsets_.begin(), key_offsets_.end(), key_offsets_.begin());
  accesses_.resize(key_offsets_.back());
  std::vector<size_t> positions = key_offsets_;
  for (OperationIndex index = 0; index < operations.size(); ++index) {
    for (const Access& access : operations[index].accesses)
      accesses_[positions[access.key]++] = {index, &access};
  }
  for (const auto& [index, access] : implied_conditions_)
    accesses_[positions[access.key]++] = {index, &access};
}

void TransactionTable::collect_record_history(KeyIndex key, RecordHistory& record) const {
  record.key = key;
  record.committed_writes.clear();
  record.open_writes.clear();
  record.unapplied_writes.clear();
  record.observations.clear();
  for (size_t offset = key_offsets_[key]; offset < key_offsets_[key + 1]; ++offset) {
    const auto [index, access] = accesses_[offset];
    const TransactionFacts& facts = facts_[index];
    if (access->kind == Access::Kind::kRead) {
      const Operation& call = history_.get_operations()[index];
      const bool is_snapshot = call.kind == Operation::Kind::kSnapshot;
      const bool is_value_omitted =
          call.kind == Operation::Kind::kCommit && access->version != 0 && access->value == ValueDigest();
      record.observations.push_back({index, access,
                                     is_snapshot || is_value_omitted ? Time::min() : call.start, call.end,
                                     is_snapshot ? facts.version : 0, is_value_omitted});
    } else if (!access->is_write()) {
      if (facts.state == State::kCommitted)
        record.observations.push_back({index, access, facts.start, facts.end});
    } else if (facts.state != State::kNone) {
      auto& writes = facts.state == State::kCommitted ? record.committed_writes
                     : facts.state == State::kOpen    ? record.open_writes
                                                      : record.unapplied_writes;
      writes.push_back({index, access, facts.start, facts.end, facts.version});
    }
  }
  std::ranges::sort(record.committed_writes, {},
                    [](const RecordWrite& write) { return std::pair(write.version, write.operation); });
  std::ranges::sort(record.open_writes, {},
                    [](const RecordWrite& write) { return std::pair(write.start, write.operation); });
  std::ranges::sort(record.observations, {}, [](const Observation& observation) {
    return std::pair(observation.get_version(), observation.operation);
  });
}

// An observed version that no committed write has is the commit timestamp of an open transaction. If only
// one can have produced it, that one committed: its other writes and its conditions are then checked too,
// and may in turn decide other transactions.
size_t TransactionTable::infer_outcomes() {
  std::set<KeyIndex> pending_keys;
  const auto enqueue_keys = [&](OperationIndex index) {
    for (const Access& access : history_.get_operations()[index].accesses) pending_keys.insert(access.key);
  };
  for (OperationIndex index = 0; index < facts_.size(); ++index) {
    if (facts_[index].state == State::kOpen) enqueue_keys(index);
  }

  size_t inferred_count = 0;
  RecordHistory record;
  while (!pending_keys.empty()) {
    for (const KeyIndex key : std::exchange(pending_keys, {})) {
      collect_record_history(key, record);
      absl::flat_hash_set<Timestamp> known_versions = {0};
      for (const RecordWrite& write : record.committed_writes) known_versions.insert(write.version);
      for (const Observation& observation : record.observations) {
        if (known_versions.contains(observation.get_version())) continue;
        const auto is_candidate = [&](const RecordWrite& write) {
          return facts_[write.operation].state == State::kOpen && observation.is_explained_by(write);
        };
        const auto end = record.open_writes.end();
        const auto candidate = std::find_if(record.open_writes.begin(), end, is_candidate);
        if (candidate == end || std::any_of(candidate + 1, end, is_candidate)) continue;
        facts_[candidate->operation].state = State::kCommitted;
        facts_[candidate->operation].version = observation.get_version();
        known_versions.insert(observation.get_version());
        enqueue_keys(candidate->operation);
        ++inferred_count;
      }
    }
  }
  return inferred_count;
}

}  // namespace twinstore
