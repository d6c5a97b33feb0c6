#include "node/restore_guard.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <map>
#include <ranges>
#include <set>
#include <span>

#include "cluster/restore_batch.h"
#include "cluster/timestamp_samples.h"
#include "common/keys.h"
#include "common/outcome_merger.h"
#include "common/text.h"
#include "node/failed_rounds.h"
#include "node/round_lookup.h"
#include "transaction/outcome_location.h"
#include "transaction/split_outcome.h"
#include "transaction/transaction_plan.h"

namespace twinstore {
namespace {

// Bounds the rounds in which the id's chain does not grow.
constexpr int kMaxRoundCount = 8;
constexpr uint32_t kConflictRetryMs = 50;
constexpr std::string_view kOtherTokenOrigin = "under a token with other prefixes";

// The outcome that answers a request; null if there is none.
using Verdict = Result<const wire::StoredOutcome*>;

bool is_committed(const wire::StoredOutcome& outcome) {
  return outcome.response().outcome() == v1::OUTCOME_COMMITTED;
}

// Whether the token that stored `outcome` could write `key`.
bool covers_key(const wire::StoredOutcome& outcome, std::string_view key) {
  return outcome.write_prefixes().empty() ||
         std::ranges::any_of(outcome.write_prefixes(),
                             [&](const std::string& prefix) { return key.starts_with(prefix); });
}

bool has_write_prefixes(const RequestContext& caller) {
  return caller.write_prefixes != nullptr && !caller.write_prefixes->empty();
}

// Whether the token that stored `outcome` has the prefixes of `caller`, or both have none.
bool is_own_outcome(const RequestContext& caller, const wire::StoredOutcome& outcome) {
  // A reader has no write prefixes either, but cannot be the sender.
  if (caller.is_read_only && outcome.write_prefixes().empty()) return false;
  return has_write_prefixes(caller)
             ? std::ranges::is_permutation(outcome.write_prefixes(), *caller.write_prefixes)
             : outcome.write_prefixes().empty();
}

// A reader may have the prefixes of the token that stored `outcome`, but cannot have sent its mutations.
bool may_be_sender(const RequestContext& caller, const wire::StoredOutcome& outcome) {
  return !caller.is_read_only && is_own_outcome(caller, outcome);
}

// A token uses an id only for the requests that it could have sent itself. For a request without mutations,
// it must be able to write all that `caller` may write.
bool is_foreign_outcome(const RequestContext& caller, const v1::CommitRequest& request,
                        const wire::StoredOutcome& outcome) {
  const auto is_covered = [&](std::string_view key) { return covers_key(outcome, key); };
  if (!request.mutations().empty())
    return !std::ranges::all_of(request.mutations(), is_covered, &v1::Mutation::key);
  return has_write_prefixes(caller) ? !std::ranges::all_of(*caller.write_prefixes, is_covered)
                                    : !outcome.write_prefixes().empty();
}

// Whether `caller` and the token that stored `outcome` may write a common key.
bool has_common_write_key(const RequestContext& caller, const wire::StoredOutcome& outcome) {
  const auto overlaps_outcome = [&](const std::string& prefix) {
    return covers_key(outcome, prefix) ||
           std::ranges::any_of(outcome.write_prefixes(),
                               [&](const std::string& other) { return other.starts_with(prefix); });
  };
  return !has_write_prefixes(caller) || std::ranges::any_of(*caller.write_prefixes, overlaps_outcome);
}

// Whether the outcomes are of one token, or of one request and its resend.
bool has_same_sender(const wire::StoredOutcome& left, const wire::StoredOutcome& right) {
  return left.request_hash() == right.request_hash() ||
         std::ranges::is_permutation(left.write_prefixes(), right.write_prefixes());
}

// Keeps the outcomes of the token that a lookup by `key` refers to, and those of their resends. Among the
// tokens that could write `key`, it prefers one whose request may have mutated it, and then the caller's.
void remove_foreign_outcomes(const RequestContext& caller, std::string_view key, OutcomeChain& chain) {
  std::erase_if(chain.slots, [&](const OutcomeChain::Slot& slot) {
    return is_placeholder(slot.outcome) || !mutates_keyspace(slot.outcome, key) ||
           (!covers_key(slot.outcome, key) && !is_own_outcome(caller, slot.outcome));
  });
  if (chain.slots.size() < 2) return;
  const auto get_rank = [&](const OutcomeChain::Slot& slot) {
    return std::pair(may_mutate_key(slot.outcome, key), may_be_sender(caller, slot.outcome));
  };
  const std::vector<OutcomeChain::Slot> candidates = chain.slots;
  const auto best_rank = get_rank(*std::ranges::max_element(candidates, {}, get_rank));
  std::erase_if(chain.slots, [&](const OutcomeChain::Slot& slot) {
    return std::ranges::none_of(candidates, [&](const OutcomeChain::Slot& best) {
      return get_rank(best) == best_rank && has_same_sender(best.outcome, slot.outcome);
    });
  });
}

tl::unexpected<Error> make_uncertain_error(const std::string& transaction_id, const std::string& key) {
  return make_error(ErrorCode::kFailedPrecondition,
                    "transactionId {} committed, but its write to {} may have been lost, or is within a "
                    "restore that is unfinished, ran "
                    "at the same time, or is not recorded per key; finish the restore, or check the records",
                    quote_text(transaction_id), quote_text(key));
}

Error make_conflict_error() {
  return {ErrorCode::kResourceExhausted, "a concurrent request is using the same transactionId",
          kConflictRetryMs};
}

// Judges a committed transaction that mutated the keys of `request`. Returns null if it is reverted.
Verdict judge_writes(const RestoreHistory& history, const v1::CommitRequest& request,
                     const wire::StoredOutcome& outcome) {
  const std::string* reverted_key = nullptr;
  const std::string* kept_key = nullptr;
  for (const v1::Mutation& mutation : request.mutations()) {
    const WriteState state = history.get_write_state(outcome, mutation.key(), mutation.has_delete_());
    if (state == WriteState::kUncertain)
      return make_uncertain_error(request.transaction_id(), mutation.key());
    (state == WriteState::kReverted ? reverted_key : kept_key) = &mutation.key();
  }
  if (reverted_key == nullptr) return &outcome;
  if (kept_key == nullptr) return nullptr;
  return make_error(
      ErrorCode::kFailedPrecondition,
      "transactionId {} committed, but after a restore its write to {} is in effect and its write "
      "to {} may not be; check the records",
      quote_text(request.transaction_id()), quote_text(*kept_key), quote_text(*reverted_key));
}

// Replaces the outcomes that have not used the id of `plan` by placeholders.
std::vector<OutcomeChain> hide_unrelated_outcomes(const wire::TransactionPlan& plan,
                                                  std::vector<OutcomeChain> chains) {
  for (auto& [query, slots] : chains) {
    for (OutcomeChain::Slot& slot : slots) {
      if (!is_related_outcome(plan, slot.outcome, query.key)) slot.outcome = make_placeholder_outcome();
    }
  }
  return chains;
}

// A helper cannot commit a round that it has failed, but another transaction can use the round's id in
// another keyspace. Replaces such commits by placeholders.
std::vector<OutcomeChain> hide_commits_of_failed_round(const RequestContext& caller,
                                                       const v1::CommitRequest& request,
                                                       const wire::TransactionPlan& plan,
                                                       std::vector<OutcomeChain> chains) {
  const auto is_helper_failure = [&](const OutcomeChain::Slot& slot) {
    return is_failed_condition(slot.outcome) && has_same_read_keys(plan, slot.outcome) &&
           !is_foreign_outcome(caller, request, slot.outcome);
  };
  auto slots = chains | std::views::transform(&OutcomeChain::slots) | std::views::join;
  if (std::ranges::none_of(slots, is_helper_failure)) return chains;
  for (auto& [outcome, version] : slots) {
    // Without a round number, a resend may have conditions on other keys.
    const bool may_be_same_transaction = has_same_read_keys(plan, outcome) ||
                                         has_unknown_read_keys(outcome) ||
                                         (request.round_number() == 0 && is_outcome_of(plan, outcome));
    if (is_committed(outcome) && !may_be_same_transaction) outcome = make_placeholder_outcome();
  }
  return chains;
}

// Combines the verdicts on all outcomes in `chains`: a commit in effect comes before a refusal of a commit,
// that before a stored failure, and that before another request's use of the id. Among errors of equal rank,
// it chooses the outcome with the highest `get_priority`, if that is set.
Verdict choose_verdict(std::span<const OutcomeChain> chains,
                       const std::function<Verdict(const wire::StoredOutcome&)>& judge_outcome,
                       const std::function<int(const wire::StoredOutcome&)>& get_priority = nullptr) {
  const auto get_rank = [](const Verdict& verdict) {
    if (!verdict) return verdict.error().code == ErrorCode::kAlreadyExists ? 1 : 3;
    if (*verdict == nullptr) return 0;
    return is_committed(**verdict) ? 4 : 2;
  };
  Verdict best = nullptr;
  std::pair best_rank(get_rank(best), 0);
  for (const OutcomeChain& chain : chains) {
    for (const OutcomeChain::Slot& slot : std::views::reverse(chain.slots)) {
      if (is_placeholder(slot.outcome)) continue;
      Verdict verdict = judge_outcome(slot.outcome);
      const std::pair rank(get_rank(verdict), !verdict && get_priority ? get_priority(slot.outcome) : 0);
      if (rank <= best_rank) continue;
      best = std::move(verdict);
      best_rank = rank;
    }
  }
  return best;
}

// The answer of GetTransaction, from a `chain` without foreign outcomes.
Verdict judge_lookup(const RestoreHistory& history, const OutcomeChain& chain) {
  return choose_verdict(std::span(&chain, 1), [&](const wire::StoredOutcome& outcome) -> Verdict {
    if (!is_committed(outcome)) return &outcome;
    const WriteState state = history.get_write_state(outcome, chain.query.key, std::nullopt);
    if (state == WriteState::kUncertain)
      return make_uncertain_error(chain.query.transaction_id, chain.query.key);
    return state == WriteState::kInEffect ? &outcome : nullptr;
  });
}

// Fails if a `chain` without foreign outcomes has those of two tokens other than the caller's, and one of
// them has committed. A lookup names no token, so either answer could be wrong.
Result<> check_single_sender(const RestoreHistory& history, const RequestContext& caller,
                             const OutcomeChain& chain) {
  auto outcomes = chain.slots | std::views::transform(&OutcomeChain::Slot::outcome);
  if (std::ranges::any_of(outcomes, std::bind_front(may_be_sender, std::cref(caller)))) return {};
  auto answers =
      outcomes | std::views::filter([&](const wire::StoredOutcome& outcome) {
        return !is_committed(outcome) ||
               history.get_write_state(outcome, chain.query.key, std::nullopt) != WriteState::kReverted;
      });
  const auto commit = std::ranges::find_if(answers, is_committed);
  if (commit == answers.end() ||
      std::ranges::all_of(answers, std::bind_front(has_same_sender, std::cref(*commit))))
    return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "tokens with different prefixes used transactionId {} and may have mutated {}; use the "
                    "token that sent the request, or a key that only that request mutated",
                    quote_text(chain.query.transaction_id), quote_text(chain.query.key));
}

// Fails if `answer`, the result of a lookup in `chain`, is another token's failure of a round that the
// caller's helper has committed in that keyspace. A helper of release 0.2.0 would start another round.
Result<> check_own_commit_visible(const RestoreHistory& history, const RequestContext& caller,
                                  const OutcomeChain& chain, const wire::StoredOutcome& answer) {
  if (is_committed(answer) || may_be_sender(caller, answer)) return {};
  for (const auto& [outcome, version] : chain.slots) {
    if (is_committed(outcome) && outcome.has_helper() && may_be_sender(caller, outcome) &&
        mutates_keyspace(outcome, chain.query.key) && covers_key(outcome, chain.query.key) &&
        !history.is_reverted_for_all_keys(outcome)) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "transactionId {} committed at version {} with this token's prefixes, and failed "
                        "in another token's request that mutates {}; use the token that sent the "
                        "request, and a key that it mutates",
                        quote_text(chain.query.transaction_id), outcome.response().version(),
                        quote_text(chain.query.key));
    }
  }
  return {};
}

// Fails if `answer`, the result of a lookup in `chain`, is another token's commit of a round of which the
// caller's helper has its own outcome. A helper of release 0.2.0 would report that commit as its own.
Result<> check_own_round_visible(const RestoreHistory& history, const RequestContext& caller,
                                 const OutcomeChain& chain, const wire::StoredOutcome& answer) {
  // Release 0.2.0 stored no prefixes, so its commit may be the caller's.
  if (!is_committed(answer) || may_be_sender(caller, answer) || has_unknown_read_keys(answer)) return {};
  for (const auto& [outcome, version] : chain.slots) {
    if (outcome.has_helper() && may_be_sender(caller, outcome) && !has_same_sender(outcome, answer) &&
        (is_failed_condition(outcome) || mutates_keyspace(outcome, chain.query.key)) &&
        !(is_committed(outcome) && history.is_reverted_for_all_keys(outcome))) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "transactionId {} has an outcome with this token's prefixes, and committed in "
                        "another token's request that mutates {}; use the token that sent the request, "
                        "and a key that it mutates",
                        quote_text(chain.query.transaction_id), quote_text(chain.query.key));
    }
  }
  return {};
}

// Whether the commit with `outcome` is reverted for all keys that its token could write in its keyspaces.
bool is_reverted_for_write_prefixes(const RestoreHistory& history, const wire::StoredOutcome& outcome) {
  if (outcome.write_prefixes().empty()) return history.is_reverted_for_all_keys(outcome);
  return std::ranges::all_of(outcome.write_prefixes(), [&](const std::string& prefix) {
    if (!mutates_keyspace(outcome, prefix)) return true;
    // has_state_for_all_keys() checks only the bounds of restores and keyspaces, which `prefix` need not be.
    return history.get_write_state(outcome, prefix, std::nullopt) == WriteState::kReverted &&
           history.has_state_for_all_keys(
               outcome, WriteState::kReverted,
               std::bind_front(&KeyRange::contains, KeyRange::from_prefix(prefix)));
  });
}

// Fails if `answer`, the result of a lookup in `chain`, is the caller's failure of a round in which a
// narrower token's helper has mutated the key. The caller's token may have replaced that one, and a helper of
// release 0.2.0 would start another round.
Result<> check_narrower_commit_visible(const RestoreHistory& history, const RequestContext& caller,
                                       const OutcomeChain& chain, const wire::StoredOutcome& answer) {
  if (is_committed(answer) || !may_be_sender(caller, answer)) return {};
  const std::string& key = chain.query.key;
  for (const auto& [outcome, version] : chain.slots) {
    const bool is_narrower =
        !outcome.write_prefixes().empty() && !is_own_outcome(caller, outcome) &&
        std::ranges::all_of(outcome.write_prefixes(), std::bind_front(covers_key, std::cref(answer)));
    if (is_narrower && is_committed(outcome) && outcome.has_helper() && mutates_keyspace(outcome, key) &&
        covers_key(outcome, key) && may_mutate_key(outcome, key) &&
        !is_reverted_for_write_prefixes(history, outcome)) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "transactionId {} failed with this token's prefixes, and committed at version {} in "
                        "a narrower token's request that mutates {}; use a key that only one of the "
                        "requests mutates",
                        quote_text(chain.query.transaction_id), outcome.response().version(),
                        quote_text(key));
    }
  }
  return {};
}

// Fails if a helper of release 0.2.0 could misinterpret `answer`, the result of a lookup in `chain`.
Result<> check_round_lookup(const RestoreHistory& history, const RequestContext& caller,
                            const OutcomeChain& chain, const wire::StoredOutcome* answer) {
  if (answer == nullptr || !is_round_id(chain.query.transaction_id)) return {};
  return check_own_commit_visible(history, caller, chain, *answer)
      .and_then([&] { return check_own_round_visible(history, caller, chain, *answer); })
      .and_then([&] { return check_narrower_commit_visible(history, caller, chain, *answer); });
}

// Returns null if `chain` has no copy of `outcome`.
auto* find_copy(auto& chain, const wire::StoredOutcome& outcome) {
  const auto slot = std::ranges::find_if(chain.slots, [&](const OutcomeChain::Slot& other) {
    return is_same_execution(other.outcome, outcome);
  });
  return slot == chain.slots.end() ? nullptr : &slot->outcome;
}

bool has_mutation_in_keyspace(const v1::CommitRequest& request, std::string_view keyspace) {
  return std::ranges::any_of(request.mutations(), [&](const v1::Mutation& mutation) {
    return get_keyspace_name(mutation.key()) == keyspace;
  });
}

// Whether `outcome` is stored in a keyspace that `request` mutates.
bool is_in_mutated_keyspace(const v1::CommitRequest& request, const std::vector<OutcomeChain>& chains,
                            const wire::StoredOutcome& outcome) {
  return std::ranges::any_of(chains, [&](const OutcomeChain& chain) {
    return find_copy(chain, outcome) != nullptr &&
           has_mutation_in_keyspace(request, get_keyspace_name(chain.query.key));
  });
}

// For a commit that may be of an earlier run of the caller's helper, or of another transaction.
tl::unexpected<Error> make_ambiguous_commit_error(const std::string& transaction_id,
                                                  const wire::StoredOutcome& outcome,
                                                  std::string_view origin) {
  return make_error(ErrorCode::kFailedPrecondition,
                    "transactionId {} committed at version {} {}, in an earlier run or in another "
                    "transaction; this run applied nothing; check the records",
                    quote_text(transaction_id), outcome.response().version(), origin);
}

bool is_already_exists(const Verdict& verdict) {
  return !verdict && verdict.error().code == ErrorCode::kAlreadyExists;
}

// Whether the commit with `outcome` is in effect for all keys that it may have mutated.
bool is_commit_in_effect(const RestoreHistory& history, const wire::StoredOutcome& outcome) {
  // Another cluster's commit may have mutated a keyspace that this cluster lacks.
  const bool is_imported = get_origin_cluster(outcome, history.get_cluster()) != history.get_cluster();
  return history.has_state_for_all_keys(outcome, WriteState::kInEffect, [&](std::string_view key) {
    return is_imported || mutates_keyspace(outcome, key);
  });
}

// Judges a commit under the id of a transaction helper's `request`. The helper reports kAlreadyExists as a
// commit of its transaction, so that error requires writes that are known to be in effect.
Verdict judge_helper_commit(const RestoreHistory& history, const v1::CommitRequest& request,
                            const wire::TransactionPlan& plan, const wire::StoredOutcome& outcome) {
  if (is_outcome_of(plan, outcome)) return judge_writes(history, request, outcome);
  if (outcome.writes().keys_hash() == plan.writes().keys_hash()) {
    if (Verdict verdict = judge_writes(history, request, outcome); !verdict || *verdict == nullptr)
      return verdict;
  } else if (history.is_reverted_for_all_keys(outcome)) {
    return nullptr;
  } else if (!is_commit_in_effect(history, outcome)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "transactionId {} committed with other keys, and a restore may have reverted its "
                      "writes; check the records",
                      quote_text(request.transaction_id()));
  }
  return make_error(ErrorCode::kAlreadyExists,
                    "an earlier run committed other mutations as {} at version {}; this run applied nothing",
                    request.transaction_id(), outcome.response().version());
}

// Replaces a `verdict` of kAlreadyExists if release 0.2.0 stored `outcome` in a keyspace that `request` only
// reads.
Verdict refuse_released_commit(const v1::CommitRequest& request, const std::vector<OutcomeChain>& chains,
                               const wire::StoredOutcome& outcome, Verdict verdict) {
  if (is_already_exists(verdict) && has_unknown_read_keys(outcome) &&
      !is_in_mutated_keyspace(request, chains, outcome))
    return make_ambiguous_commit_error(request.transaction_id(), outcome, "on an earlier release");
  return verdict;
}

// Judges the outcomes for which is_run_of_nested_token() holds, whether or not they are related or foreign to
// `request`. Returns a failed condition, null, or an error for a commit that is not reverted.
Verdict judge_nested_tokens(const RestoreHistory& history, const RequestContext& caller,
                            const v1::CommitRequest& request, const wire::TransactionPlan& plan,
                            const std::vector<OutcomeChain>& chains) {
  return choose_verdict(chains, [&](const wire::StoredOutcome& outcome) -> Verdict {
    if (!is_run_of_nested_token(caller, plan, outcome)) return nullptr;
    if (is_failed_condition(outcome)) return &outcome;
    if (!is_committed(outcome) ||
        judge_helper_commit(history, request, plan, outcome).value_or(&outcome) == nullptr)
      return nullptr;
    return make_ambiguous_commit_error(chains.front().query.transaction_id, outcome, kOtherTokenOrigin);
  });
}

// Judges the foreign outcomes under the id of a round without mutations. Nothing tells whether a token whose
// prefixes overlap the caller's is another office's, or one that the caller's has replaced.
Verdict judge_overlapping_tokens(const RestoreHistory& history, const RequestContext& caller,
                                 const v1::CommitRequest& request, const std::vector<OutcomeChain>& chains) {
  return choose_verdict(chains, [&](const wire::StoredOutcome& outcome) -> Verdict {
    if (!has_common_write_key(caller, outcome)) return nullptr;
    if (is_failed_condition(outcome)) return &outcome;
    if (!is_committed(outcome) || history.is_reverted_for_all_keys(outcome)) return nullptr;
    return make_ambiguous_commit_error(request.transaction_id(), outcome, kOtherTokenOrigin);
  });
}

// Returns null unless `chains` have a failed condition that is not foreign to `request`.
const wire::StoredOutcome* find_failed_condition(const RequestContext& caller,
                                                 const v1::CommitRequest& request,
                                                 std::span<const OutcomeChain> chains) {
  return *choose_verdict(chains, [&](const wire::StoredOutcome& outcome) -> Verdict {
    return is_failed_condition(outcome) && !is_foreign_outcome(caller, request, outcome) ? &outcome : nullptr;
  });
}

// Orders commits by how likely each is of an earlier run of the helper that sent `plan`.
int get_commit_priority(const RequestContext& caller, const wire::TransactionPlan& plan,
                        const wire::StoredOutcome& outcome) {
  if (!outcome.has_helper() && !has_unknown_read_keys(outcome)) return 0;
  if (may_be_sender(caller, outcome)) return 3;
  return has_same_read_keys(plan, outcome) ? 2 : 1;
}

// Judges the outcomes under the id of a transaction helper's `request`. `nested` is the result of
// judge_nested_tokens().
Verdict judge_round(const RestoreHistory& history, const RequestContext& caller,
                    const v1::CommitRequest& request, const wire::TransactionPlan& plan,
                    const std::vector<OutcomeChain>& chains, const Verdict& nested) {
  // After a failure the helper starts another round, so any commit that is not reverted comes first.
  Verdict verdict = choose_verdict(
      chains,
      [&](const wire::StoredOutcome& outcome) -> Verdict {
        if (!is_committed(outcome) || is_foreign_outcome(caller, request, outcome)) return nullptr;
        return refuse_released_commit(request, chains, outcome,
                                      judge_helper_commit(history, request, plan, outcome));
      },
      std::bind_front(get_commit_priority, std::cref(caller), std::cref(plan)));
  if (!verdict || *verdict != nullptr) return verdict;
  if (!nested) return nested;
  if (const wire::StoredOutcome* failure = find_failed_condition(caller, request, chains)) return failure;
  if (request.mutations().empty()) verdict = judge_overlapping_tokens(history, caller, request, chains);
  if (verdict && *verdict == nullptr) verdict = nested;
  if (!verdict || *verdict != nullptr || request.mutations().empty()) return verdict;
  return choose_verdict(chains, [&](const wire::StoredOutcome& outcome) -> Verdict {
    if (outcome.error().empty() || is_foreign_outcome(caller, request, outcome)) return nullptr;
    if (is_outcome_of(plan, outcome) || !has_write_prefixes(caller) || is_own_outcome(caller, outcome))
      return &outcome;
    // The stored message may name a key outside the caller's prefixes.
    return make_error(ErrorCode::kInvalidArgument, "an add of an earlier run with transactionId {} failed",
                      quote_text(request.transaction_id()));
  });
}

// Judges an `outcome` under the id of a `request` that has no round number.
Verdict judge_resend(const RestoreHistory& history, const RequestContext& caller,
                     const v1::CommitRequest& request, const wire::TransactionPlan& plan,
                     const wire::StoredOutcome& outcome) {
  if (is_outcome_of(plan, outcome))
    return is_committed(outcome) ? judge_writes(history, request, outcome) : &outcome;
  if (is_committed(outcome) && (outcome.writes().keys_hash() == plan.writes().keys_hash()
                                    ? judge_writes(history, request, outcome).value_or(&outcome) == nullptr
                                    : history.is_reverted_for_all_keys(outcome)))
    return nullptr;
  if (is_foreign_outcome(caller, request, outcome)) return nullptr;
  return tl::unexpected(make_used_id_error(request.transaction_id()));
}

// Judges a `request` that may be from a helper of release 0.2.0. After kAlreadyExists, that calls
// GetTransaction with its first mutation's key. It starts another round if either call returns a failure.
// `whole_chain` is the first of `chains` with its unrelated outcomes, which that lookup also reads.
Verdict judge_unnumbered_round(const RestoreHistory& history, const RequestContext& caller,
                               const v1::CommitRequest& request, const wire::TransactionPlan& plan,
                               const std::vector<OutcomeChain>& chains, const OutcomeChain& whole_chain,
                               const Verdict& nested) {
  OutcomeChain whole_lookup_chain = whole_chain;
  remove_foreign_outcomes(caller, whole_chain.query.key, whole_lookup_chain);
  const Verdict whole_lookup = judge_lookup(history, whole_lookup_chain);
  const bool is_lookup_refused =
      !check_round_lookup(history, caller, whole_chain, whole_lookup.value_or(nullptr));
  OutcomeChain lookup_chain = chains.front();
  remove_foreign_outcomes(caller, chains.front().query.key, lookup_chain);
  const Verdict lookup = judge_lookup(history, lookup_chain);
  // Another request may store an outcome before the lookup runs. That cannot hide a commit that mutated the
  // key, nor the caller's own; see check_round_lookup().
  const auto is_stable_commit = [&](const wire::StoredOutcome* outcome) {
    return outcome != nullptr && is_committed(*outcome) && !is_foreign_outcome(caller, request, *outcome) &&
           (may_mutate_key(*outcome, lookup_chain.query.key) || may_be_sender(caller, *outcome));
  };
  const bool lookup_may_miss_commits = is_lookup_refused || (lookup && !is_stable_commit(*lookup));
  Verdict verdict = choose_verdict(
      chains,
      [&](const wire::StoredOutcome& outcome) -> Verdict {
        if (!is_committed(outcome)) return nullptr;
        Verdict commit = refuse_released_commit(request, chains, outcome,
                                                judge_resend(history, caller, request, plan, outcome));
        if (is_already_exists(commit) && lookup_may_miss_commits)
          return make_ambiguous_commit_error(request.transaction_id(), outcome, "with other keys");
        return commit;
      },
      std::bind_front(get_commit_priority, std::cref(caller), std::cref(plan)));
  if (!verdict || *verdict != nullptr) return verdict;
  if (!nested) return nested;
  // The lookup finds nothing if it selects another token's commit that is reverted.
  const bool lookup_has_no_answer = is_lookup_refused || (whole_lookup && *whole_lookup == nullptr);
  const bool can_look_up_failure =
      !lookup_has_no_answer && find_failed_condition(caller, request, std::span(&lookup_chain, 1)) != nullptr;
  verdict = choose_verdict(chains, [&](const wire::StoredOutcome& outcome) -> Verdict {
    Verdict failure = judge_resend(history, caller, request, plan, outcome);
    if (is_already_exists(failure) && !can_look_up_failure &&
        (find_copy(lookup_chain, outcome) == nullptr ||
         (lookup_has_no_answer && has_same_read_keys(plan, outcome))) &&
        (is_failed_condition(outcome) || is_own_outcome(caller, outcome)))
      return &outcome;
    return failure;
  });
  if (!verdict || *verdict != nullptr || *nested == nullptr) return verdict;
  // A helper must not commit this round, and any other caller must not get another request's conflicts.
  return make_error(ErrorCode::kFailedPrecondition,
                    "transactionId {} failed a condition {}, in another transaction or in an earlier run "
                    "that may have committed a later round; this request applied nothing; check the records",
                    quote_text(request.transaction_id()), kOtherTokenOrigin);
}

// Returns the failure for which a helper of release 0.2.0 would skip the round of `request`, or null.
const wire::StoredOutcome* find_unnumbered_failure(
    const RestoreHistory& history, const RequestContext& caller, const v1::CommitRequest& request,
    const wire::TransactionPlan& plan, const std::vector<OutcomeChain>& chains, const Verdict& nested) {
  if (request.round_number() != 0 || !may_be_helper_round(request) || !nested) return nullptr;
  const Verdict commit = choose_verdict(chains, [&](const wire::StoredOutcome& outcome) -> Verdict {
    return is_committed(outcome) ? judge_resend(history, caller, request, plan, outcome) : nullptr;
  });
  if (!commit || *commit != nullptr) return nullptr;
  return find_failed_condition(caller, request, chains);
}

// Whether a keyspace that `request` mutates has a commit that keeps it from running.
bool has_blocking_commit(const RestoreHistory& history, const RequestContext& caller,
                         const v1::CommitRequest& request, const wire::TransactionPlan& plan,
                         const std::vector<OutcomeChain>& chains) {
  auto slots = chains | std::views::transform(&OutcomeChain::slots) | std::views::join;
  return std::ranges::any_of(slots, [&](const OutcomeChain::Slot& slot) {
    return is_committed(slot.outcome) && !is_foreign_outcome(caller, request, slot.outcome) &&
           is_in_mutated_keyspace(request, chains, slot.outcome) &&
           judge_resend(history, caller, request, plan, slot.outcome).value_or(&slot.outcome) != nullptr;
  });
}

// An outcome of release 0.2.0 in a lookup-only chain may be another transaction's, and serves only to prevent
// a second commit. Replaces its failed adds by placeholders, and its commits too if `includes_commits` is
// set.
std::vector<OutcomeChain> hide_released_lookup_outcomes(std::vector<OutcomeChain> chains,
                                                        bool includes_commits) {
  for (auto& [query, slots] : chains) {
    for (auto& [outcome, version] : slots) {
      if (query.is_lookup_only && has_unknown_read_keys(outcome) &&
          (is_committed(outcome) ? includes_commits : !outcome.error().empty()))
        outcome = make_placeholder_outcome();
    }
  }
  return chains;
}

Verdict judge_commit(const RestoreHistory& history, const RequestContext& caller,
                     const v1::CommitRequest& request, const wire::TransactionPlan& plan,
                     const std::vector<OutcomeChain>& chains, const OutcomeChain& whole_chain,
                     const Verdict& nested) {
  if (request.round_number() != 0) return judge_round(history, caller, request, plan, chains, nested);
  if (may_be_helper_round(request))
    return judge_unnumbered_round(history, caller, request, plan, chains, whole_chain, nested);
  return choose_verdict(chains, [&](const wire::StoredOutcome& outcome) {
    return judge_resend(history, caller, request, plan, outcome);
  });
}

// One query for each keyspace in which `request` stores its outcome. For one without mutations, these are the
// keyspaces that have the outcomes of all rounds.
std::vector<OutcomeQuery> list_outcome_queries(const ClusterMap& map, const RequestContext& caller,
                                               const v1::CommitRequest& request) {
  std::set<std::string> keyspaces;
  std::vector<OutcomeQuery> queries;
  const auto add_query = [&](std::string_view key) {
    if (keyspaces.emplace(get_keyspace_name(key)).second)
      queries.push_back({std::string(key), request.transaction_id(), queries.empty()});
  };
  std::ranges::for_each(request.mutations(), add_query, &v1::Mutation::key);
  if (request.omits_condition_keyspaces() && queries.empty() && has_write_prefixes(caller)) {
    for (const std::string& prefix : *caller.write_prefixes) {
      if (map.find_keyspace(get_keyspace_name(prefix)) != nullptr) add_query(prefix);
    }
  }
  if (queries.empty() || (request.resend_may_change_conditions() && !request.omits_condition_keyspaces()))
    std::ranges::for_each(list_read_keys(request), add_query);
  return queries;
}

// Appends the `outcomes` that `chain` lacks, and merges the absences of the others. Returns whether it
// changed.
bool append_outcomes(OutcomeChain& chain, const std::vector<wire::StoredOutcome>& outcomes) {
  bool is_changed = false;
  for (const wire::StoredOutcome& outcome : outcomes) {
    if (wire::StoredOutcome* copy = find_copy(chain, outcome)) {
      is_changed |= merge_absences(*copy, outcome);
    } else {
      chain.slots.push_back({outcome});
      is_changed = true;
    }
  }
  return is_changed;
}

}  // namespace

void RestoreGuard::PendingCommit::report_error(Error error) const {
  if (has_committed) error = {ErrorCode::kUnknown, error.message + "; resend the same request"};
  done(tl::unexpected(std::move(error)));
}

const RestoreHistory& RestoreGuard::get_history() {
  if (std::exchange(history_map_hash_, map_.get_hash()) != map_.get_hash()) {
    history_ = RestoreHistory(map_.get_settings());
    source_backups_.clear();
  }
  return history_;
}

const SourceBackups& RestoreGuard::get_source_backups(const std::string& keyspace) {
  const RestoreHistory& history = get_history();
  const auto [entry, is_new] = source_backups_.try_emplace(keyspace);
  if (is_new)
    entry->second = history.list_source_backups(keyspace, std::not_fn(&v1::Restore::lacks_outcomes));
  return entry->second;
}

std::vector<OutcomeChain> RestoreGuard::combine_absences(std::vector<OutcomeChain> chains,
                                                         const v1::CommitRequest* request,
                                                         const wire::TransactionPlan* plan) {
  if (map_.get_settings().restores().empty()) return chains;
  const ClusterIdentity cluster = get_cluster_identity(map_.get_settings());
  const auto combine_copies = [&](wire::StoredOutcome& outcome) {
    std::set<std::string_view> copy_keyspaces;
    for (const OutcomeChain& chain : chains) {
      // A chain has two copies if one was stored in an expired slot before the other.
      for (const OutcomeChain::Slot& slot : chain.slots) {
        if (!is_same_execution(slot.outcome, outcome)) continue;
        if (&slot.outcome != &outcome) merge_absences(outcome, slot.outcome);
        copy_keyspaces.insert(get_keyspace_name(chain.query.key));
      }
    }
    const ClusterIdentity origin = get_origin_cluster(outcome, cluster);
    if (origin == cluster) return;
    SourceBackups other_backups;
    SourceBackups compared_backups;
    const bool has_same_keys =
        plan != nullptr &&
        (is_outcome_of(*plan, outcome) || outcome.writes().keys_hash() == plan->writes().keys_hash());
    // They may have brought records of a keyspace that the commit mutated, but not its outcome.
    std::set<SourceBackup> suspect_backups;
    for (const wire::KeyspaceInfo& keyspace : map_.get_settings().keyspaces()) {
      SourceBackups backups = get_source_backups(keyspace.name());
      if (copy_keyspaces.contains(keyspace.name())) {
        compared_backups.all.merge(backups.all);
        compared_backups.finished.merge(backups.finished);
        compared_backups.compared.merge(backups.compared);
        continue;
      }
      other_backups.all.merge(backups.all);
      if (has_same_keys) {
        if (has_mutation_in_keyspace(*request, keyspace.name())) suspect_backups.merge(backups.finished);
      } else if (plan != nullptr && mutates_keyspace(outcome, keyspace.name() + '/')) {
        suspect_backups.merge(backups.compared);
      }
    }
    const auto follows_commit = [&](const SourceBackup& backup) {
      return backup.cluster == origin && backup.version >= outcome.response().version();
    };
    // A copy without a mark says nothing about a backup that release 0.2.0 restored, unless no other backup
    // can have brought that copy.
    if (has_same_keys || std::ranges::count_if(compared_backups.all, follows_commit) > 1) {
      for (const SourceBackup& backup : suspect_backups) {
        if (!compared_backups.compared.contains(backup)) compared_backups.finished.erase(backup);
      }
    }
    add_uncertain_backups(outcome, cluster, other_backups, compared_backups);
  };
  for (OutcomeChain& chain : chains) {
    for (OutcomeChain::Slot& slot : chain.slots) {
      if (is_committed(slot.outcome)) combine_copies(slot.outcome);
    }
  }
  return chains;
}

Result<> RestoreGuard::check_outcomes_restored(const std::string& transaction_id, const std::string& key) {
  const v1::Restore* latest = get_history().find_latest_restore(key);
  // The backup's outcomes are older than begin_version, and expire no later.
  if (latest == nullptr || !latest->lacks_outcomes() ||
      latest->begin_version() < get_expiry_timestamp(map_.get_settings()))
    return {};
  return make_error(
      ErrorCode::kFailedPrecondition,
      "{} is within an unfinished restore whose backup may hold the outcome of transactionId {}; "
      "finish the restore, and resend the same request",
      quote_text(key), quote_text(transaction_id));
}

Result<> RestoreGuard::check_unfinished_restores(const v1::CommitRequest& request) {
  if (std::ranges::count(map_.get_settings().restores(), Timestamp{0}, &v1::Restore::end_version) == 0)
    return {};
  const v1::Restore* sender = get_history().find_transaction_restore(request.transaction_id());
  for (const v1::Mutation& mutation : request.mutations()) {
    if (sender != nullptr) {
      if (Result<> latest = check_restore_is_latest(get_history(), *sender, mutation.key()); !latest)
        return latest;
    }
    if (Result<> restored = check_outcomes_restored(request.transaction_id(), mutation.key()); !restored)
      return restored;
  }
  return {};
}

void RestoreGuard::commit(RequestContext context, v1::CommitRequest request,
                          Completion<v1::CommitResponse> done) {
  const auto pending =
      std::make_shared<PendingCommit>(PendingCommit{context, std::move(request), std::move(done)});
  const uint32_t round_number = pending->request.round_number();
  if (round_number != 0 && pending->request.mutations().empty()) return validate_round(pending);
  if (round_number > 1 && !pending->request.omits_condition_keyspaces())
    return run_after_failed_rounds(pending);
  run_after_lookup(pending);
}

void RestoreGuard::run_after_lookup(const CommitPointer& pending) {
  const std::vector<OutcomeQuery> queries =
      list_lookup_only_queries(map_, pending->context, pending->request);
  if (queries.empty()) return run_in_slot(pending, 0);
  if (const Result<> allowed = check_unfinished_restores(pending->request); !allowed)
    return pending->report_error(allowed.error());
  // The read needs no lock, because a concurrent run stores its outcome in the keyspaces that both read.
  backend_.read_outcomes(
      pending->context, queries, [this, pending](const Result<std::vector<OutcomeCell>>& cells) {
        if (!cells) return pending->report_error(cells.error());
        if (std::ranges::any_of(*cells, [](const OutcomeCell& cell) { return cell.outcome.has_value(); }))
          return resolve_used_id(pending);
        run_in_slot(pending, 0);
      });
}

void RestoreGuard::run_after_failed_rounds(const CommitPointer& pending) {
  const v1::CommitRequest& request = pending->request;
  const std::vector<OutcomeQuery> queries = list_outcome_queries(map_, pending->context, request);
  const std::vector<std::string_view> read_keys = list_read_keys(request);
  // Every round has stored its failure in the keyspaces that it read.
  std::vector<OutcomeQuery> previous_queries;
  for (const OutcomeQuery& query : queries) {
    if (std::ranges::count(read_keys, get_keyspace_name(query.key), get_keyspace_name) == 0)
      previous_queries.push_back(
          {query.key, make_round_id(query.transaction_id, request.round_number() - 1)});
  }
  if (previous_queries.empty()) return run_after_lookup(pending);
  const auto handle_cells = [this, pending, queries](const Result<std::vector<OutcomeCell>>& cells) {
    const wire::TransactionPlan plan = make_transaction_plan(map_, pending->request, 0);
    const Timestamp min_version = get_latest_sample(map_.get_settings());
    const auto has_recent_failure = [&](const OutcomeCell& cell) {
      return cell.outcome && cell.version >= min_version && is_failed_condition(*cell.outcome) &&
             has_same_read_keys(plan, *cell.outcome) && is_own_outcome(pending->context, *cell.outcome);
    };
    if (cells && std::ranges::all_of(*cells, has_recent_failure)) return run_after_lookup(pending);
    // The commit of a token for one keyspace is not in the keyspaces that were read, so its round may have
    // missed it.
    const auto check_round = [this, pending, plan](std::vector<OutcomeChain> chains) -> Result<> {
      chains = combine_absences(std::move(chains), &pending->request, &plan);
      const Verdict nested =
          judge_nested_tokens(get_history(), pending->context, pending->request, plan, chains);
      if (nested) return {};
      pending->earlier_commit_error = nested.error();
      return tl::unexpected(nested.error());
    };
    copy_failed_rounds(backend_, pending->context, plan, queries, pending->request.round_number(),
                       min_version, check_round, [this, pending](const Result<>& copied) {
                         if (pending->earlier_commit_error) return resolve_used_id(pending);
                         if (!copied) return pending->report_error(copied.error());
                         run_after_lookup(pending);
                       });
  };
  backend_.read_outcomes(pending->context, previous_queries, handle_cells);
}

void RestoreGuard::validate_round(const CommitPointer& pending) {
  for (const std::string_view key : list_read_keys(pending->request)) {
    if (const Result<> restored =
            check_outcomes_restored(pending->request.transaction_id(), std::string(key));
        !restored)
      return pending->report_error(restored.error());
  }
  backend_.commit(pending->context, pending->request,
                  [this, pending](Result<v1::CommitResponse> result, bool) {
                    if (!result) return pending->done(std::move(result));
                    pending->validation = std::move(*result);
                    resolve_used_id(pending);
                  });
}

void RestoreGuard::refuse_unless_stored(RequestContext context, v1::CommitRequest request, Error refusal,
                                        Completion<v1::CommitResponse> done) {
  resolve_used_id(std::make_shared<PendingCommit>(PendingCommit{.context = context,
                                                                .request = std::move(request),
                                                                .done = std::move(done),
                                                                .refusal = std::move(refusal)}));
}

void RestoreGuard::run_in_slot(const CommitPointer& pending, size_t slot_index) {
  if (const Result<> allowed = check_unfinished_restores(pending->request); !allowed)
    return pending->done(tl::unexpected(allowed.error()));
  const auto handle_result = [this, pending](Result<v1::CommitResponse> result, bool is_stored) {
    // A restore's own transactions are concurrent with it, and it does not revert them.
    if (!is_stored || pending->request.mutations().empty() ||
        get_history().find_transaction_restore(pending->request.transaction_id()) != nullptr)
      return pending->done(std::move(result));
    pending->has_committed |= result && result->outcome() == v1::OUTCOME_COMMITTED;
    resolve_used_id(pending);
  };
  if (slot_index == 0) return backend_.commit(pending->context, pending->request, handle_result);
  v1::CommitRequest request = pending->request;
  request.set_transaction_id(make_slot_id(request.transaction_id(), slot_index));
  backend_.commit(pending->context, request, handle_result);
}

std::vector<OutcomeChain> RestoreGuard::select_related_outcomes(const PendingCommit& pending,
                                                                const wire::TransactionPlan& plan,
                                                                const std::vector<OutcomeChain>& chains) {
  std::vector<OutcomeChain> related = hide_commits_of_failed_round(
      pending.context, pending.request, plan,
      hide_unrelated_outcomes(plan, combine_absences(chains, &pending.request, &plan)));
  const bool is_blocked = pending.has_later_commit.value_or(false) ||
                          has_blocking_commit(get_history(), pending.context, pending.request, plan, related);
  return hide_released_lookup_outcomes(std::move(related), is_blocked);
}

void RestoreGuard::find_later_commit(const CommitPointer& pending, const std::string& failed_id) {
  uint32_t number = 0;
  if (!absl::SimpleAtoi(failed_id.substr(failed_id.rfind('.') + 1), &number) || number == UINT32_MAX) {
    pending->has_later_commit = false;
    return resolve_used_id(pending);
  }
  const std::string next_id = make_round_id(failed_id, number + 1);
  std::vector<OutcomeQuery> queries = list_outcome_queries(map_, pending->context, pending->request);
  for (OutcomeQuery& query : queries) query.transaction_id = next_id;
  read_chains(
      backend_, pending->context, queries,
      [this, pending, next_id](const Result<std::vector<OutcomeChain>>& chains) {
        if (!chains) return pending->report_error(chains.error());
        const wire::TransactionPlan plan = make_transaction_plan(map_, pending->request, 0);
        const std::vector<OutcomeChain> related = select_related_outcomes(*pending, plan, *chains);
        const bool has_commit =
            has_blocking_commit(get_history(), pending->context, pending->request, plan, related);
        if (!has_commit && find_failed_condition(pending->context, pending->request, related) != nullptr)
          return find_later_commit(pending, next_id);
        pending->has_later_commit = has_commit;
        resolve_used_id(pending);
      });
}

void RestoreGuard::resolve_used_id(const CommitPointer& pending) {
  if (++pending->round_count > kMaxRoundCount) return pending->report_error(make_conflict_error());
  wire::TransactionPlan plan = make_transaction_plan(map_, pending->request, 0);
  std::vector<OutcomeChain> known_chains = std::exchange(pending->chains, {});
  if (known_chains.empty()) {
    for (OutcomeQuery& query : list_outcome_queries(map_, pending->context, pending->request))
      known_chains.push_back({.query = std::move(query)});
    for (OutcomeQuery& query : list_lookup_only_queries(map_, pending->context, pending->request))
      known_chains.push_back({.query = std::move(query)});
  }
  const size_t known_slot_count = known_chains.front().slots.size();
  extend_chains(
      backend_, pending->context, std::move(known_chains),
      [this, pending, known_slot_count, plan = std::move(plan)](Result<std::vector<OutcomeChain>> chains) {
        if (!chains) return pending->report_error(chains.error());
        if (known_slot_count > 0 && chains->front().slots.size() > known_slot_count) --pending->round_count;
        // A restore's own transactions are not judged, and running one again finds its outcome.
        if (pending->refusal && !chains->front().slots.empty() &&
            get_history().find_transaction_restore(pending->request.transaction_id()) != nullptr)
          return run_in_slot(pending, 0);
        const std::vector<OutcomeChain> related = select_related_outcomes(*pending, plan, *chains);
        const std::vector<OutcomeChain> combined = combine_absences(*chains, &pending->request, &plan);
        const Verdict nested =
            pending->earlier_commit_error
                ? tl::unexpected(*pending->earlier_commit_error)
                : judge_nested_tokens(get_history(), pending->context, pending->request, plan, combined);
        const Verdict verdict = judge_commit(get_history(), pending->context, pending->request, plan, related,
                                             combined.front(), nested);
        if (!verdict && !is_already_exists(verdict) && !pending->has_later_commit.has_value() &&
            related.back().query.is_lookup_only && !pending->request.mutations().empty() &&
            find_failed_condition(pending->context, pending->request, related) != nullptr)
          return find_later_commit(pending, pending->request.transaction_id());
        if (const wire::StoredOutcome* failure = find_unnumbered_failure(
                get_history(), pending->context, pending->request, plan, related, nested)) {
          return store_skipped_round(
              backend_, pending->context, plan, *chains, *failure,
              [this, pending, answer = verdict.map([](const wire::StoredOutcome* outcome) {
                return *outcome;
              })](const Result<>& stored) {
                if (!stored) return pending->report_error(stored.error());
                if (!answer) return pending->done(tl::unexpected(answer.error()));
                report_whole_outcome(pending->context, pending->request.transaction_id(), *answer,
                                     pending->done);
              });
        }
        if (!verdict) return pending->done(tl::unexpected(verdict.error()));
        if (*verdict == nullptr && pending->refusal) return pending->report_error(*pending->refusal);
        if (*verdict == nullptr && pending->validation) return pending->done(*pending->validation);
        if (*verdict == nullptr) return run_after_chains(pending, *chains);
        if (pending->request.round_number() != 0 && is_failed_condition(**verdict))
          return report_failed_round(pending, plan, *chains, **verdict);
        report_whole_outcome(
            pending->context, pending->request.transaction_id(), **verdict,
            [pending, has_committed = is_committed(**verdict)](Result<v1::CommitResponse> response) {
              if (!response && has_committed) return pending->report_error(response.error());
              pending->done(std::move(response));
            });
      });
}

void RestoreGuard::report_whole_outcome(const RequestContext& context, const std::string& transaction_id,
                                        const wire::StoredOutcome& outcome,
                                        Completion<v1::CommitResponse> done) {
  if (outcome.result_keyspaces().empty()) return backend_.report_outcome(context, outcome, std::move(done));
  std::vector<OutcomeQuery> queries;
  for (const std::string& keyspace : outcome.result_keyspaces()) {
    // A restore into another cluster may have left the keyspace out.
    if (map_.find_keyspace(keyspace) != nullptr) queries.push_back({keyspace + '/', transaction_id});
  }
  read_chains(backend_, context, queries,
              [this, context, whole = outcome,
               done = std::move(done)](const Result<std::vector<OutcomeChain>>& chains) mutable {
                if (!chains) return done(tl::unexpected(chains.error()));
                whole.mutable_response()->clear_results();
                for (const OutcomeChain& chain : *chains) {
                  if (const wire::StoredOutcome* copy = find_copy(chain, whole))
                    add_keyspace_results(*copy, get_keyspace_name(chain.query.key), whole);
                }
                backend_.report_outcome(context, std::move(whole), std::move(done));
              });
}

void RestoreGuard::report_failed_round(const CommitPointer& pending, const wire::TransactionPlan& plan,
                                       const std::vector<OutcomeChain>& chains,
                                       const wire::StoredOutcome& failure) {
  // An outcome that is newer than the latest sample is kept for over 24 hours from now.
  skip_failed_rounds(
      backend_, pending->context, plan, chains, failure, pending->request.round_number(),
      get_latest_sample(map_.get_settings()), [this, pending, failure](const Result<uint32_t>& next_number) {
        if (!next_number) return pending->report_error(next_number.error());
        backend_.report_outcome(pending->context, failure,
                                [pending, number = *next_number](Result<v1::CommitResponse> response) {
                                  if (response) response->set_next_round_number(number);
                                  pending->done(std::move(response));
                                });
      });
}

void RestoreGuard::run_after_chains(const CommitPointer& pending, const std::vector<OutcomeChain>& chains) {
  const size_t slot_count = chains.front().slots.size();
  // An outcome that is newer than the latest sample is kept for over 24 hours from now. Writing it again
  // would fail the concurrent requests of other tokens.
  const Timestamp min_version = get_latest_sample(map_.get_settings());
  const auto is_recent = [&](const OutcomeChain& chain) {
    return chain.query.is_lookup_only ||
           std::ranges::all_of(chain.slots,
                               [&](const OutcomeChain::Slot& slot) { return slot.version > min_version; });
  };
  if (std::ranges::all_of(chains, is_recent)) {
    pending->chains = chains;
    return run_in_slot(pending, slot_count);
  }
  write_chains(backend_, pending->context, chains,
               [this, pending, slot_count](const Result<bool>& is_written) {
                 if (!is_written) return pending->report_error(is_written.error());
                 if (!*is_written) return resolve_used_id(pending);
                 run_in_slot(pending, slot_count);
               });
}

void RestoreGuard::get_transaction(RequestContext context, v1::GetTransactionRequest request,
                                   Completion<v1::CommitResponse> done) {
  const OutcomeQuery query{std::move(*request.mutable_key()), std::move(*request.mutable_transaction_id()),
                           true};
  read_chains(
      backend_, context, {query},
      [=, this, done = std::move(done)](Result<std::vector<OutcomeChain>> chains) {
        if (!chains) return done(tl::unexpected(chains.error()));
        *chains = combine_absences(std::move(*chains));
        const OutcomeChain whole_chain = chains->front();
        remove_foreign_outcomes(context, query.key, chains->front());
        const Verdict verdict =
            check_outcomes_restored(query.transaction_id, query.key)
                .and_then([&] { return check_single_sender(get_history(), context, chains->front()); })
                .and_then([&] { return judge_lookup(get_history(), chains->front()); });
        if (!verdict) return done(tl::unexpected(verdict.error()));
        if (const Result<> visible = check_round_lookup(get_history(), context, whole_chain, *verdict);
            !visible)
          return done(tl::unexpected(visible.error()));
        if (*verdict != nullptr) return report_whole_outcome(context, query.transaction_id, **verdict, done);
        v1::CommitResponse not_found;
        not_found.set_outcome(v1::OUTCOME_NOT_FOUND);
        done(std::move(not_found));
      });
}

void RestoreGuard::put_outcomes(RequestContext context, const v1::PutOutcomesRequest& request,
                                Completion<v1::PutOutcomesResponse> done) {
  const ClusterIdentity cluster = get_cluster_identity(map_.get_settings());
  std::map<std::string, std::vector<wire::StoredOutcome>> outcomes_by_id;
  std::vector<OutcomeQuery> queries;
  for (int index = 0; index < request.outcomes_size(); ++index) {
    wire::StoredOutcome outcome;
    if (!outcome.ParseFromString(request.outcomes(index).value()))
      return done(
          make_error(ErrorCode::kInvalidArgument, "outcomes[{}].value is not a stored outcome", index));
    if (is_placeholder(outcome)) continue;
    convert_outcome(outcome, get_source_cluster(request, cluster), cluster);
    const auto [entry, is_new] =
        outcomes_by_id.try_emplace(get_slot_transaction_id(request.outcomes(index).transaction_id()));
    if (is_new) queries.push_back({request.keyspace() + '/', entry->first});
    entry->second.push_back(std::move(outcome));
  }
  auto finish_call = [done = std::move(done)](const Result<bool>& is_written) {
    if (!is_written) return done(tl::unexpected(is_written.error()));
    if (*is_written) return done(v1::PutOutcomesResponse());
    done(tl::unexpected(make_conflict_error()));
  };
  context.stored_backups_hash = request.stored_backups_hash();
  read_chains(
      backend_, context, queries,
      [this, context, keyspace = request.keyspace(), outcomes_by_id = std::move(outcomes_by_id),
       finish_call = std::move(finish_call)](Result<std::vector<OutcomeChain>> chains) {
        if (!chains) return finish_call(tl::unexpected(chains.error()));
        std::vector<OutcomeChain> extended;
        for (OutcomeChain& chain : *chains) {
          if (append_outcomes(chain, outcomes_by_id.at(chain.query.transaction_id)))
            extended.push_back(std::move(chain));
        }
        if (!extended.empty() && context.stored_backups_hash != 0 &&
            context.stored_backups_hash != hash_stored_backups(get_history(), keyspace)) {
          return finish_call(make_error(
              ErrorCode::kAborted,
              "storedBackupsHash does not match the restores of keyspace {}; compare the outcomes again",
              keyspace));
        }
        write_chains(backend_, context, extended, finish_call);
      });
}

}  // namespace twinstore
