#pragma once

#include "transaction/commit_router.h"

namespace twinstore {

// The calls of a node's coordinators that handle outcomes. It outlives every call that gets it.
struct OutcomeBackend {
  const ClusterMap& map;
  std::function<void(RequestContext, const v1::CommitRequest&, const CommitOptions&, CommitCompletion)>
      commit;
  std::function<void(RequestContext, const std::vector<OutcomeQuery>&, Completion<std::vector<OutcomeCell>>)>
      read_outcomes;
  std::function<void(RequestContext, wire::StoredOutcome, Completion<v1::CommitResponse>)> report_outcome;
  std::function<void(RequestContext, const v1::ScanRequest&, Completion<v1::ScanResponse>)> scan;

  void read_cells(RequestContext context, const std::vector<OutcomeCellId>& cells,
                  Completion<std::vector<OutcomeCell>> done) const {
    std::vector<OutcomeQuery> queries;
    queries.reserve(cells.size());
    for (const OutcomeCellId& cell : cells) queries.push_back({find_outcome_volume(map, cell), cell.id});
    read_outcomes(context, queries, std::move(done));
  }
};

// Makes `request` put `outcome` in `cell`, on the condition that the cell has `version`.
inline void add_cell_write(const OutcomeCellId& cell, Timestamp version, const wire::StoredOutcome& outcome,
                           v1::CommitRequest& request) {
  v1::Mutation& mutation = *request.add_mutations();
  mutation.set_key(make_outcome_mutation_key(cell));
  mutation.mutable_put()->set_data(outcome.SerializeAsString());
  v1::Condition& condition = *request.add_conditions();
  condition.set_key(mutation.key());
  condition.set_version(version);
}

// For a call that has lost the race for an outcome cell.
inline Error make_cell_conflict_error() {
  constexpr uint32_t kRetryMs = 50;
  return {ErrorCode::kResourceExhausted, "a concurrent request is using the same transactionId", kRetryMs};
}

}  // namespace twinstore
