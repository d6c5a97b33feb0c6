#pragma once

#include <vector>

#include "lab/check/anomaly_log.h"

namespace twinstore {

// What the history proves about one transaction, over all calls with its id.
struct TransactionFacts {
  enum class State : uint8_t { kNone, kCommitted, kOpen, kNotApplied };
  // kNone for a read, and for every call of a transaction but the one that represents it.
  State state = State::kNone;
  Time start{};
  // The first acknowledgement, or Time::max() if there was none.
  Time end = Time::max();
  Timestamp version = 0;
};

// A transaction's write to one record.
struct RecordWrite {
  OperationIndex operation = kNoOperation;
  const Access* access = nullptr;
  Time start{};
  Time end = Time::max();
  Timestamp version = 0;
};

// Evidence of a record's state: a read, an add's result, or a condition that held.
struct Observation {
  OperationIndex operation = kNoOperation;
  const Access* access = nullptr;
  Time start{};
  Time end{};
  // The highest version on the Scan page that this read is part of; 0 for other observations.
  Timestamp snapshot_version = 0;
  // A conflict without its value is from the check, which an earlier call may have made.
  bool is_value_omitted = false;

  [[nodiscard]] Timestamp get_version() const { return access->version; }
  [[nodiscard]] bool has_value() const {
    return access->kind != Access::Kind::kCondition && !is_value_omitted;
  }
  // Whether `write`, were it to commit at this version, could be the last write observed.
  [[nodiscard]] bool is_explained_by(const RecordWrite& write) const;
};

// The part of a history that concerns one record.
struct RecordHistory {
  KeyIndex key = 0;
  // By version.
  std::vector<RecordWrite> committed_writes;
  // Outcome unknown; by start time.
  std::vector<RecordWrite> open_writes;
  std::vector<RecordWrite> unapplied_writes;
  // By version.
  std::vector<Observation> observations;
};

// Merges the calls of each transaction id, infers the unknown outcomes that reads prove, and indexes the
// history by key. `history` must outlive the table.
class TransactionTable {
 public:
  // Fills in the transaction counts of `report`.
  TransactionTable(const History& history, AnomalyLog& anomalies, CheckReport& report);

  [[nodiscard]] const TransactionFacts& get_facts(OperationIndex index) const { return facts_[index]; }
  // Replaces the contents of `record`, reusing its memory.
  void collect_record_history(KeyIndex key, RecordHistory& record) const;

 private:
  struct AccessReference {
    OperationIndex operation;
    const Access* access;
  };

  void merge_calls(AnomalyLog& anomalies);
  void expand_range_conditions();
  void index_accesses();
  size_t infer_outcomes();

  const History& history_;
  // By operation index. A Scan page's `version` is its highest record version.
  std::vector<TransactionFacts> facts_;
  // A condition on version 0 for each key of the history that a range condition requires to be absent.
  std::vector<std::pair<OperationIndex, Access>> implied_conditions_;
  // The accesses to key k are accesses_[key_offsets_[k] .. key_offsets_[k + 1]).
  std::vector<size_t> key_offsets_;
  std::vector<AccessReference> accesses_;
};

}  // namespace twinstore
