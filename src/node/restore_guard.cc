#include "node/restore_guard.h"

#include <algorithm>

#include "common/text.h"
#include "transaction/outcome_location.h"
#include "twinstore/wire/transaction.pb.h"

namespace twinstore {
namespace {

std::string make_run_id(const std::string& transaction_id, int run_index) {
  return run_index == 0 ? transaction_id : fmt::format("{}{}{}", transaction_id, '\0', run_index);
}

bool is_committed(const Result<v1::CommitResponse>& result) {
  return result && result->outcome() == v1::OUTCOME_COMMITTED;
}

tl::unexpected<Error> make_uncertain_error(const std::string& transaction_id, const std::string& key) {
  return make_error(ErrorCode::kFailedPrecondition,
                    "transactionId {} committed, but its write to {} is within a restore that is unfinished "
                    "or ran at the same time; finish the restore, or check the records",
                    quote_text(transaction_id), quote_text(key));
}

}  // namespace

RestoreGuard::RestoreGuard(const ClusterMap& map, HybridClock& clock, Call<v1::CommitRequest> commit,
                           Call<v1::GetTransactionRequest> get_transaction)
    : map_(map), clock_(clock), commit_(std::move(commit)), get_transaction_(std::move(get_transaction)) {}

bool RestoreGuard::has_relevant_restore() const {
  return std::ranges::any_of(map_.get_settings().restores(), [this](const v1::Restore& restore) {
    return is_restore_relevant(map_.get_settings(), restore);
  });
}

void RestoreGuard::commit(RequestContext context, v1::CommitRequest request,
                          Completion<v1::CommitResponse> done) {
  if (request.mutations().empty() || !has_relevant_restore())
    return commit_(context, std::move(request), std::move(done));
  start_run(std::make_shared<PendingCommit>(PendingCommit{context, std::move(request), std::move(done)}));
}

void RestoreGuard::start_run(const std::shared_ptr<PendingCommit>& pending) {
  v1::CommitRequest request = pending->request;
  request.set_transaction_id(make_run_id(request.transaction_id(), pending->run_index));
  commit_(pending->context, std::move(request),
          [this, pending, start_timestamp = clock_.generate_timestamp()](Result<v1::CommitResponse> result) {
            if (!result && result.error().code == ErrorCode::kAlreadyExists)
              return handle_reused_id(pending, std::move(result.error()));
            // A commit of this call has a version above the clock at its start.
            if (!is_committed(result) ||
                (result->version() > start_timestamp && result->origin_cluster_id().empty()))
              return pending->done(std::move(result));
            handle_earlier_commit(pending, *result, result);
          });
}

void RestoreGuard::handle_reused_id(const std::shared_ptr<PendingCommit>& pending, Error error) {
  v1::GetTransactionRequest query;
  query.set_transaction_id(make_run_id(pending->request.transaction_id(), pending->run_index));
  query.set_key(pending->request.mutations(0).key());
  get_transaction_(pending->context, std::move(query),
                   [this, pending, error = std::move(error)](const Result<v1::CommitResponse>& outcome) {
                     if (is_committed(outcome))
                       return handle_earlier_commit(pending, *outcome, tl::unexpected(error));
                     // Without the outcome, it is unknown whether a restore has freed the id.
                     const bool is_lookup_refused =
                         !outcome && (outcome.error().code == ErrorCode::kUnavailable ||
                                      outcome.error().code == ErrorCode::kResourceExhausted);
                     pending->done(tl::unexpected(is_lookup_refused ? outcome.error() : error));
                   });
}

void RestoreGuard::handle_earlier_commit(const std::shared_ptr<PendingCommit>& pending,
                                         const v1::CommitResponse& outcome,
                                         Result<v1::CommitResponse> result) {
  const std::string& id = pending->request.transaction_id();
  const std::string* reverted_key = nullptr;
  const std::string* kept_key = nullptr;
  for (const v1::Mutation& mutation : pending->request.mutations()) {
    const WriteState state =
        get_write_state(map_.get_settings(), outcome, mutation.key(), mutation.has_delete_());
    if (state == WriteState::kUncertain) return pending->done(make_uncertain_error(id, mutation.key()));
    (state == WriteState::kReverted ? reverted_key : kept_key) = &mutation.key();
  }
  if (reverted_key == nullptr) return pending->done(std::move(result));
  if (kept_key != nullptr) {
    return pending->done(make_error(ErrorCode::kFailedPrecondition,
                                    "transactionId {} committed, but after a restore its write to {} is in "
                                    "effect and its write to {} may not be; check the records",
                                    quote_text(id), quote_text(*kept_key), quote_text(*reverted_key)));
  }
  ++pending->run_index;
  start_run(pending);
}

void RestoreGuard::get_transaction(RequestContext context, v1::GetTransactionRequest request,
                                   Completion<v1::CommitResponse> done) {
  if (!has_relevant_restore()) return get_transaction_(context, std::move(request), std::move(done));
  look_up_run(context, request, 0, std::move(done));
}

void RestoreGuard::look_up_run(RequestContext context, const v1::GetTransactionRequest& request,
                               int run_index, Completion<v1::CommitResponse> done) {
  v1::GetTransactionRequest query = request;
  query.set_transaction_id(make_run_id(request.transaction_id(), run_index));
  get_transaction_(
      context, std::move(query), [=, this, done = std::move(done)](Result<v1::CommitResponse> outcome) {
        const WriteState state = is_committed(outcome)
                                     ? get_write_state(map_.get_settings(), *outcome, request.key(), false)
                                     : WriteState::kInEffect;
        if (state == WriteState::kInEffect) return done(std::move(outcome));
        if (state == WriteState::kUncertain)
          return done(make_uncertain_error(request.transaction_id(), request.key()));
        look_up_run(context, request, run_index + 1, done);
      });
}

void RestoreGuard::put_outcomes(RequestContext context, const v1::PutOutcomesRequest& request,
                                Completion<v1::PutOutcomesResponse> done) {
  v1::CommitRequest commit;
  commit.set_transaction_id(fmt::format("{}outcomes.{}", '\0', clock_.generate_timestamp()));
  for (const v1::PutOutcomesRequest::Outcome& entry : request.outcomes()) {
    wire::StoredOutcome outcome;
    if (!outcome.ParseFromString(entry.value())) {
      return done(make_error(ErrorCode::kInvalidArgument, "outcomes[{}].value is not a stored outcome",
                             commit.mutations_size()));
    }
    if (outcome.response().outcome() == v1::OUTCOME_COMMITTED) {
      std::string& origin = *outcome.mutable_response()->mutable_origin_cluster_id();
      if (origin.empty()) origin = request.source_cluster_id();
      if (origin == map_.get_settings().cluster_id()) origin.clear();
    }
    v1::Mutation& mutation = *commit.add_mutations();
    mutation.set_key(make_outcome_mutation_key(request.keyspace(), entry.transaction_id()));
    mutation.mutable_put()->set_data(outcome.SerializeAsString());
  }
  commit_(context, std::move(commit), [done = std::move(done)](const Result<v1::CommitResponse>& result) {
    done(result.map([](const v1::CommitResponse&) { return v1::PutOutcomesResponse(); }));
  });
}

}  // namespace twinstore
