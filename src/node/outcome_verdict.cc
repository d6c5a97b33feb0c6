#include "node/outcome_verdict.h"

#include <tuple>

#include "common/keys.h"
#include "common/text.h"

namespace twinstore {
namespace {

// Only the sender of the mutations may learn a key, which may be outside the prefixes of another token.
std::string describe_uncertainty(const wire::StoredOutcome& outcome, bool may_name_key) {
  const WriteSpans spans = decode_spans(outcome);
  const auto span =
      std::ranges::find_if(spans, [](const WriteSpan& other) { return other.state != kInEffect; });
  if (span == spans.end()) return "a restore has also brought another commit or an abort under its name";
  const std::string writes = may_name_key && span->keys.is_single_key()
                                 ? "its write to " + quote_text(span->keys.start)
                                 : "writes in keyspace " + quote_text(get_keyspace_name(span->keys.start));
  if (span->state == kReverted) return fmt::format("a restore has reverted {}, and not all others", writes);
  return fmt::format("a restore, which may be unfinished, may have reverted {}", writes);
}

}  // namespace

Verdict judge_outcome(const std::string& cell_id, const wire::StoredOutcome& outcome,
                      const wire::StoredOutcome* request) {
  const NameState state = get_name_state(outcome);
  const bool has_same_mutations = request != nullptr && outcome.mutations_hash() == request->mutations_hash();
  if (state == NameState::kUncertain)
    return make_uncertain_verdict(cell_id, outcome, describe_uncertainty(outcome, has_same_mutations));
  if (state == NameState::kAborted) {
    wire::StoredOutcome aborted;
    aborted.mutable_response()->set_outcome(v1::OUTCOME_ABORTED);
    return {state, std::move(aborted)};
  }
  if (request == nullptr) return {state, outcome, cell_id};
  if (allows_attempt(outcome, request->attempt())) return {};
  if (state == NameState::kFree) return make_ended_verdict(outcome.attempt() - 1);
  if (state == NameState::kCommitted && !has_same_mutations) return make_changed_verdict(cell_id, outcome);
  if (state == NameState::kFailed &&
      (outcome.attempt() != request->attempt() || outcome.request_hash() != request->request_hash()))
    return make_ended_verdict(outcome.attempt());
  return {state, outcome, cell_id};
}

Verdict choose_verdict(Verdict first, Verdict second) {
  // Of two failures, the later attempt counts. After that, the request's own outcome does.
  const auto get_rank = [](const Verdict& verdict) {
    return std::tuple(verdict.state, verdict.answer ? verdict.answer->attempt() : 0,
                      !verdict.cell_id.empty());
  };
  return get_rank(second) > get_rank(first) ? std::move(second) : std::move(first);
}

Verdict make_changed_verdict(std::string_view cell_id, const wire::StoredOutcome& commit) {
  return {NameState::kCommitted,
          make_error(ErrorCode::kAlreadyExists,
                     "transactionId {} committed other mutations or required conditions at version {}; this "
                     "request applied nothing",
                     quote_text(get_transaction_id(cell_id)), commit.response().version())};
}

Verdict make_uncertain_verdict(std::string_view cell_id, const wire::StoredOutcome& commit,
                               std::string_view reason) {
  return {NameState::kUncertain,
          make_error(ErrorCode::kFailedPrecondition,
                     "transactionId {} committed at version {}, but {}; check the records",
                     quote_text(get_transaction_id(cell_id)), commit.response().version(), reason)};
}

Verdict make_ended_verdict(uint32_t failed_attempt) {
  wire::StoredOutcome failure;
  failure.set_attempt(failed_attempt);
  failure.mutable_response()->set_outcome(v1::OUTCOME_CONDITION_FAILED);
  failure.mutable_response()->set_next_attempt(failed_attempt + 1);
  return {NameState::kFailed, std::move(failure)};
}

}  // namespace twinstore
