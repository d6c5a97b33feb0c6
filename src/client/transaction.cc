#include "client/transaction.h"

#include <algorithm>
#include <memory>

namespace twinstore {
namespace {

class TransactionRun : public std::enable_shared_from_this<TransactionRun> {
 public:
  TransactionRun(Client& client, Transaction transaction, CallOptions options,
                 Completion<v1::CommitResponse> done)
      : client_(client),
        transaction_(std::move(transaction)),
        priority_(options.priority),
        deadline_(client.get_runtime().now() + options.timeout),
        done_(std::move(done)) {
    if (transaction_.id.empty()) transaction_.id = client.generate_transaction_id();
  }

  void start_round() {
    v1::GetRequest request;
    request.mutable_keys()->Add(transaction_.keys.begin(), transaction_.keys.end());
    client_.get(request, get_call_options(), [self = shared_from_this()](Result<v1::GetResponse> response) {
      if (response) return self->commit_round(*response);
      // A failed read applies nothing, whatever its code.
      if (is_outcome_unknown(response.error())) response.error().code = ErrorCode::kUnavailable;
      self->done_(tl::unexpected(std::move(response.error())));
    });
  }

 private:
  [[nodiscard]] CallOptions get_call_options() const {
    return {priority_, deadline_ - client_.get_runtime().now()};
  }

  void commit_round(const v1::GetResponse& response) {
    ++round_count_;
    v1::CommitRequest request;
    // The server stores a failed outcome too, so each round needs its own id.
    request.set_transaction_id(fmt::format("{}.{}", transaction_.id, stored_round_count_ + 1));
    for (const v1::Record& record : response.records()) {
      v1::Condition* condition = request.add_conditions();
      condition->set_key(record.key());
      condition->set_version(record.version());
    }
    if (auto built = transaction_.build_mutations(response, request); !built) {
      return done_(tl::unexpected(std::move(built.error())));
    }
    v1::GetTransactionRequest lookup;
    lookup.set_transaction_id(request.transaction_id());
    // A commit without mutations stores nothing, so a later run could not skip its id.
    if (!request.mutations().empty()) {
      lookup.set_key(request.mutations(0).key());
      ++stored_round_count_;
    }
    client_.commit(
        request, get_call_options(),
        [self = shared_from_this(), lookup = std::move(lookup)](Result<v1::CommitResponse> result) {
          if (!result && result.error().code == ErrorCode::kAlreadyExists)
            return self->look_up_earlier_round(lookup);
          if (result && result->outcome() == v1::OUTCOME_CONDITION_FAILED) return self->schedule_round();
          self->done_(std::move(result));
        });
  }

  // An earlier run with the same id has reached this round, with other versions.
  void look_up_earlier_round(const v1::GetTransactionRequest& lookup) {
    client_.get_transaction(
        lookup, get_call_options(), [self = shared_from_this()](Result<v1::CommitResponse> result) {
          if (result && result->outcome() == v1::OUTCOME_CONDITION_FAILED) return self->start_round();
          // kInvalidArgument is the stored outcome of a failed add.
          if (result ? result->outcome() == v1::OUTCOME_COMMITTED
                     : result.error().code == ErrorCode::kInvalidArgument)
            return self->done_(std::move(result));
          self->done_(make_error(ErrorCode::kUnknown,
                                 "an earlier run may have committed; its lookup failed: {}",
                                 result ? "not found" : result.error().message));
        });
  }

  void schedule_round() {
    Runtime& runtime = client_.get_runtime();
    const Duration max_delay = 1ms * (1 << std::min(round_count_, 7));
    const Duration delay(runtime.generate_random() % max_delay.count());
    if (runtime.now() + delay >= deadline_) {
      return done_(make_error(ErrorCode::kAborted, "a condition failed in each of {} rounds", round_count_));
    }
    runtime.schedule(delay, [self = shared_from_this()] { self->start_round(); });
  }

  Client& client_;
  Transaction transaction_;
  std::optional<WorkClass> priority_;
  Time deadline_;
  Completion<v1::CommitResponse> done_;
  int round_count_ = 0;
  // The rounds whose failure the server has stored.
  int stored_round_count_ = 0;
};

}  // namespace

void run_transaction(Client& client, Transaction transaction, CallOptions options,
                     Completion<v1::CommitResponse> done) {
  std::make_shared<TransactionRun>(client, std::move(transaction), options, std::move(done))->start_round();
}

}  // namespace twinstore
