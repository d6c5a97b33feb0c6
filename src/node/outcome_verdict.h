#pragma once

// What the outcome cells say about a request.

#include "cluster/stored_outcome.h"
#include "common/result.h"

namespace twinstore {

struct Verdict {
  // With kFree, nothing keeps the request from running.
  NameState state = NameState::kFree;
  // What the caller gets. Conflicts and split results have yet to be read.
  Result<wire::StoredOutcome> answer;
  // Of the cell whose outcome is the answer; empty for any other answer.
  std::string cell_id = {};

  [[nodiscard]] bool has_commit() const { return state >= NameState::kCommitted; }
};

// Judges the `outcome` of a name, which is not old. `request` is the planned outcome of a Commit, and null
// for a lookup.
Verdict judge_outcome(const std::string& cell_id, const wire::StoredOutcome& outcome,
                      const wire::StoredOutcome* request);
// The one with precedence, or `first` if neither has.
Verdict choose_verdict(Verdict first, Verdict second);

// For a request with other mutations than `commit`.
Verdict make_changed_verdict(std::string_view cell_id, const wire::StoredOutcome& commit);
// `reason` continues a sentence about `commit`.
Verdict make_uncertain_verdict(std::string_view cell_id, const wire::StoredOutcome& commit,
                               std::string_view reason);
// For a request whose attempt another request has ended.
Verdict make_ended_verdict(uint32_t failed_attempt);

}  // namespace twinstore
