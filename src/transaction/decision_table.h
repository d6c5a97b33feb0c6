#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <vector>

#include "common/ids.h"
#include "twinstore/wire/transaction.pb.h"

namespace twinstore {

using AttemptId = uint64_t;

// Kept until every participant has committed it, for those that may still ask (C7).
struct RetainedDecision {
  AttemptId attempt = 0;
  Timestamp start_timestamp = 0;
  // 0 if aborted.
  Timestamp commit_timestamp = 0;
  v1::Durability durability = v1::DURABILITY_UNSPECIFIED;
  std::vector<v1::AddResult> results;
  // Empty if aborted.
  absl::InlinedVector<VolumeId, 8> participants;

  [[nodiscard]] Timestamp get_timestamp() const { return std::max(start_timestamp, commit_timestamp); }
};

// A volume's retained decisions, in log order. A busy volume has tens of thousands, and the event loop
// passes over all of them for each checkpoint and cleanup, so they are contiguous (journal/throughput.md).
class DecisionTable {
 public:
  void add_decision(RetainedDecision decision) { decisions_.push_back(std::move(decision)); }
  // The pointer is valid until the table changes.
  [[nodiscard]] const RetainedDecision* find_decision(AttemptId attempt) const;
  [[nodiscard]] const std::vector<RetainedDecision>& get_decisions() const { return decisions_; }

  template <typename Predicate>
  void remove_decisions(Predicate is_removed) {
    std::erase_if(decisions_, is_removed);
    indexes_.clear();
    indexed_count_ = 0;
  }

  void save(wire::RetainedDecisions& columns) const;
  static DecisionTable restore(const wire::RetainedDecisions& columns);

 private:
  std::vector<RetainedDecision> decisions_;
  // Covers the first `indexed_count_` decisions. It is extended on demand, since only owners search.
  mutable absl::flat_hash_map<AttemptId, size_t> indexes_;
  mutable size_t indexed_count_ = 0;
};

}  // namespace twinstore
