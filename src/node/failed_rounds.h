#pragma once

// A rerun of a transaction helper finds its commit only through the stored failures of the earlier rounds.
// Each of those must therefore outlast any commit that follows it, and be in each of its keyspaces,
// because a restore may bring only one.

#include "node/outcome_chain.h"

namespace twinstore {

bool is_failed_condition(const wire::StoredOutcome& outcome);

// `chains` are those of `plan`, the failed round `round_number`. Returns the first later round that is not
// known to have failed. It writes the failures before that round again if their version is below
// `min_version`. `backend` must outlive the call.
//
// `failure` answers the round. If it is of another token or helper, or only in some keyspaces, a rerun with
// other mutations would miss it. So each skipped round gets a failure of `plan`'s helper in all its chains.
void skip_failed_rounds(const OutcomeBackend& backend, RequestContext context,
                        const wire::TransactionPlan& plan, const std::vector<OutcomeChain>& chains,
                        const wire::StoredOutcome& failure, uint32_t round_number, Timestamp min_version,
                        Completion<uint32_t> done);

// Like skip_failed_rounds(), for a request without a round number: it only adds the failures that `chains`
// lack.
void store_skipped_round(const OutcomeBackend& backend, RequestContext context,
                         const wire::TransactionPlan& plan, const std::vector<OutcomeChain>& chains,
                         const wire::StoredOutcome& failure, std::function<void(Result<>)> done);

using RoundCheck = std::function<Result<>(std::vector<OutcomeChain>)>;

// Copies the helper's failures before round `round_number` to each keyspace of `queries` that lacks them.
// `queries` are those of `plan`, that round. `check_round` gets the chains of each earlier round before they
// are written, and its error ends the copy. `backend` must outlive the call.
void copy_failed_rounds(const OutcomeBackend& backend, RequestContext context,
                        const wire::TransactionPlan& plan, const std::vector<OutcomeQuery>& queries,
                        uint32_t round_number, Timestamp min_version, RoundCheck check_round,
                        std::function<void(Result<>)> done);

// The id of round `round_number` of the transaction that has the round `round_id`.
std::string make_round_id(const std::string& round_id, uint32_t round_number);

}  // namespace twinstore
