#include "client/transaction.h"

#include <algorithm>
#include <memory>

#include "common/text.h"

namespace twinstore {
namespace {

// Whether the server has refused the content of a request, which inconsistent records may have caused.
bool is_content_refusal(const Error& error) {
  return error.code == ErrorCode::kInvalidArgument || error.code == ErrorCode::kPermissionDenied;
}

// After a conflict, no request starts in the last tenth of the timeout. Its failure would hide the conflicts.
struct RerunLimit {
  [[nodiscard]] Result<> check_start(Time start_time) const {
    if (conflict_count == 0 || start_time < deadline) return {};
    return make_error(ErrorCode::kAborted, "a condition failed in each of {} attempts", conflict_count);
  }

  Time deadline;
  int conflict_count = 0;
};

// The result of one run of a transaction's function.
struct Proposal {
  // An error of the function, or one that its reads may have caused. `request` is then not sent.
  Result<> status;
  v1::CommitRequest request;
  // The conditions alone. Empty if an error needs no validation.
  v1::CommitRequest validation;
  bool may_be_stale = false;
  std::optional<uint32_t> node_affinity;
};

// Completes the proposal whose request has the name and the attempt. An error is that of a read.
using Proposer = std::function<void(Proposal, RerunLimit, CallOptions, Completion<Proposal>)>;

class TransactionRun : public std::enable_shared_from_this<TransactionRun> {
 public:
  TransactionRun(Client& client, Proposer propose, TransactionName name, const CallOptions& options,
                 Completion<v1::CommitResponse> done)
      : client_(client),
        propose_(std::move(propose)),
        name_(std::move(name)),
        options_(options),
        deadline_(compute_deadline(client.get_runtime().now(), options_.timeout)),
        limit_{compute_deadline(client.get_runtime().now(), options_.timeout - options_.timeout / 10)},
        done_(std::move(done)),
        is_id_generated_(name_.id.empty()) {
    if (is_id_generated_) name_.id = client.generate_transaction_id();
  }

  void run_function() {
    proposal_ = {};
    Proposal proposal;
    proposal.request.set_transaction_id(name_.id);
    proposal.request.set_outcome_key(name_.outcome_key);
    proposal.request.set_attempt(attempt_);
    propose_(std::move(proposal), limit_, get_call_options(),
             [self = shared_from_this()](Result<Proposal> completed) {
               if (!completed) return self->fail_read(std::move(completed.error()));
               self->proposal_ = std::move(*completed);
               self->commit_attempt();
             });
  }

 private:
  [[nodiscard]] CallOptions get_call_options() const {
    CallOptions options = options_;
    options.timeout = deadline_ - client_.get_runtime().now();
    if (proposal_.node_affinity) options.node_affinity = proposal_.node_affinity;
    return options;
  }

  // Ends the transaction, and returns true, if no further request may start after `delay`.
  bool try_abort(Duration delay = {}) {
    const Result<> allowed = limit_.check_start(client_.get_runtime().now() + delay);
    if (!allowed) done_(tl::unexpected(allowed.error()));
    return !allowed;
  }

  // A failed read applies nothing, whatever its code.
  void fail_read(Error error) {
    if (is_outcome_unknown(error)) error.code = ErrorCode::kUnavailable;
    done_(tl::unexpected(std::move(error)));
  }

  void commit_attempt() {
    if (!proposal_.status) return look_up_earlier_commit(proposal_.status.error());
    const v1::CommitRequest& request = proposal_.request;
    if (request.conditions().empty() && request.mutations().empty()) {
      v1::CommitResponse response;
      response.set_outcome(v1::OUTCOME_COMMITTED);
      return done_(std::move(response));
    }
    if (try_abort()) return;
    client_.commit(request, get_call_options(),
                   [self = shared_from_this()](Result<v1::CommitResponse> result) {
                     self->handle_commit_result(std::move(result));
                   });
  }

  void handle_commit_result(Result<v1::CommitResponse> result) {
    if (!result) {
      // The first attempt may get the stored failed add of an earlier call. Every later one is new.
      if (result.error().code == ErrorCode::kInvalidArgument && !is_id_generated_ && attempt_ == 1) {
        proposal_.request.set_attempt(++attempt_);
        return commit_attempt();
      }
      if (is_content_refusal(result.error())) return look_up_earlier_commit(result.error());
      if (is_id_generated_ && is_outcome_unknown(result.error())) {
        result.error().message +=
            fmt::format("; run the transaction again with the outcome key \"{}\" and the id {}",
                        escape_text(proposal_.request.outcome_key()), name_.id);
      }
    } else if (result->outcome() == v1::OUTCOME_CONDITION_FAILED) {
      attempt_ = std::max(attempt_, result->next_attempt());
      return schedule_rerun();
    } else if (result->outcome() == v1::OUTCOME_ABORTED) {
      result = make_error(ErrorCode::kAborted, "transaction {} was aborted, and can never commit",
                          quote_text(name_.id));
    }
    done_(std::move(result));
  }

  // The function may have failed on an earlier run's own write, and its caller must not take that for a
  // refusal.
  void look_up_earlier_commit(const Error& build_error) {
    if (is_id_generated_) return validate_records(build_error);
    if (try_abort()) return;
    v1::GetTransactionRequest request;
    request.set_transaction_id(name_.id);
    request.set_outcome_key(name_.outcome_key);
    client_.get_transaction(
        request, get_call_options(),
        [self = shared_from_this(), build_error](const Result<v1::CommitResponse>& result) {
          // kInvalidArgument is a stored failed add, or a name that no commit can have.
          if (!result && result.error().code != ErrorCode::kInvalidArgument)
            return self->fail_read(result.error());
          if (!result || result->outcome() != v1::OUTCOME_COMMITTED)
            return self->validate_records(build_error);
          self->done_(make_error(ErrorCode::kAlreadyExists, "transaction {} has committed at version {}",
                                 quote_text(self->name_.id), result->version()));
        });
  }

  // The reads may be stale or from different moments, so `build_error` counts only if they hold together
  // (R4).
  void validate_records(const Error& build_error) {
    if (proposal_.validation.conditions().empty()) return done_(tl::unexpected(build_error));
    if (try_abort()) return;
    client_.commit(proposal_.validation, get_call_options(),
                   [self = shared_from_this(), build_error](const Result<v1::CommitResponse>& result) {
                     if (!result) return self->fail_read(result.error());
                     if (result->outcome() != v1::OUTCOME_COMMITTED) return self->schedule_rerun();
                     self->done_(tl::unexpected(build_error));
                   });
  }

  void schedule_rerun() {
    Runtime& runtime = client_.get_runtime();
    const Duration max_delay = 1ms * (1 << std::min(++limit_.conflict_count, 7));
    // A stale copy is no sign of contention.
    const Duration delay(proposal_.may_be_stale ? 0 : runtime.generate_random() % max_delay.count());
    if (try_abort(delay)) return;
    runtime.schedule(delay, [self = shared_from_this()] { self->run_function(); });
  }

  Client& client_;
  const Proposer propose_;
  TransactionName name_;
  const CallOptions options_;
  const Time deadline_;
  RerunLimit limit_;
  Completion<v1::CommitResponse> done_;
  const bool is_id_generated_;
  // A node looks for the commits of an older release's helpers only from attempt 1 on.
  uint32_t attempt_ = 1;
  Proposal proposal_;
};

Result<Proposal> complete_proposal(Proposal proposal, TransactionContext& context, const Result<>& status) {
  if (!context.get_status() && !is_content_refusal(context.get_status().error()))
    return tl::unexpected(context.get_status().error());
  proposal.status = context.get_status() ? status : context.get_status();
  proposal.may_be_stale = context.may_be_stale();
  if (!context.is_linearizable()) context.copy_conditions(proposal.validation);
  v1::CommitRequest& request = proposal.request;
  context.copy_conditions(request);
  context.move_mutations(request);
  // The commit of an earlier call has validated only that call's reads (R5).
  request.set_requires_same_conditions(true);
  // Every earlier attempt has failed for good, so this one may have another name.
  if (request.outcome_key().empty() && !request.mutations().empty())
    request.set_outcome_key(request.mutations(0).key());
  const auto has_large_value = [](const v1::Mutation& mutation) {
    return mutation.put().ByteSizeLong() >= kMinOwnerRoutedBytes;
  };
  if (std::ranges::none_of(request.mutations(), has_large_value))
    proposal.node_affinity = context.get_node_affinity();
  return proposal;
}

}  // namespace

void run_transaction(Client& client, TransactionFunction function, TransactionName name, CallOptions options,
                     Completion<v1::CommitResponse> done) {
  // A default would depend on the records, and so could differ in a rerun, which would commit again.
  if (!name.id.empty() && name.outcome_key.empty()) {
    return client.get_runtime().post([done = std::move(done)] {
      done(make_error(ErrorCode::kInvalidArgument, "a transaction with an id needs an outcome_key"));
    });
  }
  auto propose = [&client, function = std::move(function)](Proposal proposal, RerunLimit limit,
                                                           const CallOptions& remaining,
                                                           Completion<Proposal> finish) {
    // Only the first run reads copies, so their lag delays a transaction once at most.
    const auto context = std::make_shared<TransactionContext>(
        client, remaining, limit.conflict_count == 0,
        [&client, limit] { return limit.check_start(client.get_runtime().now()); });
    function(*context,
             [context, proposal = std::move(proposal), finish = std::move(finish)](const Result<>& status) {
               finish(complete_proposal(proposal, *context, status));
             });
  };
  client.get_runtime().post(
      [run = std::make_shared<TransactionRun>(client, std::move(propose), std::move(name), options,
                                              std::move(done))] { run->run_function(); });
}

void run_transaction(Client& client, Transaction transaction, CallOptions options,
                     Completion<v1::CommitResponse> done) {
  const bool is_outcome_key_default = transaction.outcome_key.empty();
  TransactionName name{transaction.id, transaction.outcome_key};
  if (is_outcome_key_default && !transaction.keys.empty()) name.outcome_key = transaction.keys[0];
  const auto shared = std::make_shared<const Transaction>(std::move(transaction));
  auto propose = [&client, shared, is_outcome_key_default](Proposal proposal, RerunLimit,
                                                           const CallOptions& remaining,
                                                           Completion<Proposal> finish) {
    proposal.request.set_uses_keyspace_names(is_outcome_key_default);
    v1::GetRequest request;
    request.mutable_keys()->Add(shared->keys.begin(), shared->keys.end());
    client.get(request, remaining,
               [shared, proposal = std::move(proposal),
                finish = std::move(finish)](const Result<v1::GetResponse>& response) mutable {
                 if (!response) return finish(tl::unexpected(response.error()));
                 for (const v1::Record& record : response->records()) {
                   v1::Condition& condition = *proposal.request.add_conditions();
                   condition.set_key(record.key());
                   condition.set_version(record.version());
                 }
                 if (shared->keys.size() > 1)
                   *proposal.validation.mutable_conditions() = proposal.request.conditions();
                 proposal.status = shared->build_mutations(*response, proposal.request);
                 finish(std::move(proposal));
               });
  };
  std::make_shared<TransactionRun>(client, std::move(propose), std::move(name), options, std::move(done))
      ->run_function();
}

}  // namespace twinstore
