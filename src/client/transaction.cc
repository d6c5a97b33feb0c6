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

class TransactionRun : public std::enable_shared_from_this<TransactionRun> {
 public:
  TransactionRun(Client& client, Transaction transaction, CallOptions options,
                 Completion<v1::CommitResponse> done)
      : client_(client),
        transaction_(std::move(transaction)),
        priority_(options.priority),
        deadline_(compute_deadline(client.get_runtime().now(), options.timeout)),
        done_(std::move(done)),
        is_id_generated_(transaction_.id.empty()),
        is_outcome_key_default_(transaction_.outcome_key.empty()) {
    if (is_id_generated_) transaction_.id = client.generate_transaction_id();
    if (is_outcome_key_default_ && !transaction_.keys.empty())
      transaction_.outcome_key = transaction_.keys[0];
  }

  void read_records() {
    ++read_count_;
    v1::GetRequest request;
    request.mutable_keys()->Add(transaction_.keys.begin(), transaction_.keys.end());
    client_.get(request, get_call_options(), [self = shared_from_this()](Result<v1::GetResponse> response) {
      if (!response) return self->fail_read(std::move(response.error()));
      self->records_ = std::move(*response);
      self->commit_attempt();
    });
  }

 private:
  [[nodiscard]] CallOptions get_call_options() const {
    return {priority_, deadline_ - client_.get_runtime().now()};
  }

  // A failed read applies nothing, whatever its code.
  void fail_read(Error error) {
    if (is_outcome_unknown(error)) error.code = ErrorCode::kUnavailable;
    done_(tl::unexpected(std::move(error)));
  }

  [[nodiscard]] v1::CommitRequest make_validation_request() const {
    v1::CommitRequest request;
    for (const v1::Record& record : records_.records()) {
      v1::Condition* condition = request.add_conditions();
      condition->set_key(record.key());
      condition->set_version(record.version());
    }
    return request;
  }

  void commit_attempt() {
    v1::CommitRequest request = make_validation_request();
    request.set_transaction_id(transaction_.id);
    request.set_outcome_key(transaction_.outcome_key);
    request.set_uses_keyspace_names(is_outcome_key_default_);
    request.set_attempt(attempt_);
    if (auto built = transaction_.build_mutations(records_, request); !built)
      return look_up_earlier_commit(built.error());
    if (request.conditions().empty() && request.mutations().empty()) {
      v1::CommitResponse response;
      response.set_outcome(v1::OUTCOME_COMMITTED);
      return done_(std::move(response));
    }
    client_.commit(request, get_call_options(),
                   [self = shared_from_this()](Result<v1::CommitResponse> result) {
                     self->handle_commit_result(std::move(result));
                   });
  }

  void handle_commit_result(Result<v1::CommitResponse> result) {
    if (!result) {
      if (is_content_refusal(result.error())) return look_up_earlier_commit(result.error());
      if (is_id_generated_ && is_outcome_unknown(result.error())) {
        result.error().message +=
            fmt::format("; run the transaction again with the outcome key {} and the id {}",
                        quote_text(transaction_.outcome_key), transaction_.id);
      }
    } else if (result->outcome() == v1::OUTCOME_CONDITION_FAILED) {
      attempt_ = std::max(attempt_, result->next_attempt());
      return schedule_read();
    } else if (result->outcome() == v1::OUTCOME_ABORTED) {
      result = make_error(ErrorCode::kAborted, "transaction {} was aborted, and can never commit",
                          quote_text(transaction_.id));
    }
    done_(std::move(result));
  }

  // The function may have failed on an earlier run's own write, and its caller must not take that for a
  // refusal.
  void look_up_earlier_commit(const Error& build_error) {
    if (is_id_generated_) return validate_records(build_error);
    v1::GetTransactionRequest request;
    request.set_transaction_id(transaction_.id);
    request.set_outcome_key(transaction_.outcome_key);
    client_.get_transaction(
        request, get_call_options(),
        [self = shared_from_this(), build_error](const Result<v1::CommitResponse>& result) {
          // kInvalidArgument is a stored failed add, or a name that no commit can have.
          if (!result && result.error().code != ErrorCode::kInvalidArgument)
            return self->fail_read(result.error());
          if (!result || result->outcome() != v1::OUTCOME_COMMITTED)
            return self->validate_records(build_error);
          self->done_(make_error(ErrorCode::kAlreadyExists, "transaction {} has committed at version {}",
                                 quote_text(self->transaction_.id), result->version()));
        });
  }

  // A Get of several keys is no snapshot, so `build_error` counts only if their versions hold together.
  void validate_records(const Error& build_error) {
    if (transaction_.keys.size() <= 1) return done_(tl::unexpected(build_error));
    client_.commit(make_validation_request(), get_call_options(),
                   [self = shared_from_this(), build_error](const Result<v1::CommitResponse>& result) {
                     if (!result) return self->fail_read(result.error());
                     if (result->outcome() != v1::OUTCOME_COMMITTED) return self->schedule_read();
                     self->done_(tl::unexpected(build_error));
                   });
  }

  void schedule_read() {
    Runtime& runtime = client_.get_runtime();
    const Duration max_delay = 1ms * (1 << std::min(read_count_, 7));
    const Duration delay(runtime.generate_random() % max_delay.count());
    if (runtime.now() + delay >= deadline_)
      return done_(make_error(ErrorCode::kAborted, "a condition failed in each of {} attempts", read_count_));
    runtime.schedule(delay, [self = shared_from_this()] { self->read_records(); });
  }

  Client& client_;
  Transaction transaction_;
  std::optional<WorkClass> priority_;
  Time deadline_;
  Completion<v1::CommitResponse> done_;
  const bool is_id_generated_;
  const bool is_outcome_key_default_;
  int read_count_ = 0;
  // A node looks for the commits of an older release's helpers only from attempt 1 on.
  uint32_t attempt_ = 1;
  v1::GetResponse records_;
};

}  // namespace

void run_transaction(Client& client, Transaction transaction, CallOptions options,
                     Completion<v1::CommitResponse> done) {
  std::make_shared<TransactionRun>(client, std::move(transaction), options, std::move(done))->read_records();
}

}  // namespace twinstore
