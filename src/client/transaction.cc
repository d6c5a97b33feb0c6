#include "client/transaction.h"

#include <algorithm>
#include <memory>

namespace twinstore {
namespace {

// Whether the server has refused the content of a round, which inconsistent records may have caused.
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
        is_rerunnable_(!transaction_.id.empty()) {
    if (!is_rerunnable_) transaction_.id = client.generate_transaction_id();
  }

  // A rerun starts at round 1 too, because a restore or an expiry may have changed an earlier round's
  // outcome.
  void start() {
    const TransactionRound* earlier = client_.get_round_cache().find_round(transaction_.id);
    if (earlier != nullptr &&
        std::ranges::equal(earlier->records->records(), transaction_.keys, {}, &v1::Record::key)) {
      round_.records = earlier->records;
      cached_round_number_ = earlier->number;
    }
    start_round();
  }

 private:
  [[nodiscard]] CallOptions get_call_options() const {
    return {priority_, deadline_ - client_.get_runtime().now()};
  }

  void start_round() {
    if (round_.number <= cached_round_number_)
      return client_.get_runtime().post([self = shared_from_this()] { self->commit_round(); });
    v1::GetRequest request;
    request.mutable_keys()->Add(transaction_.keys.begin(), transaction_.keys.end());
    client_.get(request, get_call_options(), [self = shared_from_this()](Result<v1::GetResponse> response) {
      if (response) {
        self->round_.records = std::make_shared<const v1::GetResponse>(std::move(*response));
        return self->commit_round();
      }
      self->fail_read(std::move(response.error()));
    });
  }

  // A failed read applies nothing, whatever its code.
  void fail_read(Error error) {
    if (is_outcome_unknown(error)) error.code = ErrorCode::kUnavailable;
    done_(tl::unexpected(std::move(error)));
  }

  [[nodiscard]] v1::CommitRequest make_round_request() const {
    v1::CommitRequest request;
    // The server stores a failed outcome too, so each round needs its own id.
    request.set_transaction_id(fmt::format("{}.{}", transaction_.id, round_.number));
    request.set_resend_may_change_conditions(true);
    request.set_round_number(round_.number);
    for (const v1::Record& record : round_.records->records()) {
      v1::Condition* condition = request.add_conditions();
      condition->set_key(record.key());
      condition->set_version(record.version());
    }
    return request;
  }

  // `error` ends the transaction only if no earlier run has committed, and the records are consistent. Those
  // of a Get with several keys, and cached ones, are consistent only if their versions still hold.
  void validate_build_error(const Error& error) {
    const bool is_consistent = transaction_.keys.size() == 1 && round_.number > cached_round_number_;
    if (is_consistent && !is_rerunnable_) return done_(tl::unexpected(error));
    cached_round_number_ = 0;
    client_.commit(
        make_round_request(), get_call_options(),
        [self = shared_from_this(), error, is_consistent](const Result<v1::CommitResponse>& result) {
          if (!result) return self->fail_read(result.error());
          if (result->outcome() == v1::OUTCOME_COMMITTED ||
              (is_consistent && !result->has_next_round_number()))
            return self->done_(tl::unexpected(error));
          self->schedule_round(*result);
        });
  }

  void commit_round() {
    ++round_count_;
    v1::CommitRequest request = make_round_request();
    if (auto built = transaction_.build_mutations(*round_.records, request); !built)
      return validate_build_error(built.error());
    if (request.conditions().empty() && request.mutations().empty()) {
      v1::CommitResponse response;
      response.set_outcome(v1::OUTCOME_COMMITTED);
      return done_(std::move(response));
    }
    if (!request.omits_condition_keyspaces() &&
        !std::ranges::equal(request.conditions(), transaction_.keys, {}, &v1::Condition::key))
      request.mutable_read_keys()->Add(transaction_.keys.begin(), transaction_.keys.end());
    const TransactionRound sent_round = round_;
    // A commit without mutations stores nothing, so a later run could not skip its id.
    if (request.mutations().empty()) {
      cached_round_number_ = 0;
      // The function may have recognized an earlier run's write, which is no error.
      request.clear_round_number();
    } else {
      if (is_rerunnable_ && round_.number >= cached_round_number_)
        client_.get_round_cache().add_round(transaction_.id, round_);
      ++round_.number;
    }
    client_.commit(
        request, get_call_options(),
        [self = shared_from_this(), sent_round](Result<v1::CommitResponse> result) {
          if (result && result->outcome() == v1::OUTCOME_CONDITION_FAILED)
            return self->schedule_round(*result);
          if (!result && self->round_.number > sent_round.number && is_content_refusal(result.error())) {
            // No failed condition is stored under its id, so a later run could not skip it.
            self->round_.number = sent_round.number;
            return self->validate_build_error(result.error());
          }
          if (!result && !self->is_rerunnable_ && is_outcome_unknown(result.error())) {
            // Only this error reveals the generated id.
            self->client_.get_round_cache().add_round(self->transaction_.id, sent_round);
            result.error().message += "; run the transaction again with the id " + self->transaction_.id;
          }
          self->done_(std::move(result));
        });
  }

  void schedule_round(const v1::CommitResponse& failure) {
    round_.number = std::max(round_.number, failure.next_round_number());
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
  // The caller chose the id.
  const bool is_rerunnable_;
  int round_count_ = 0;
  TransactionRound round_;
  // The rounds up to this one use the records of an earlier run.
  uint32_t cached_round_number_ = 0;
};

}  // namespace

void run_transaction(Client& client, Transaction transaction, CallOptions options,
                     Completion<v1::CommitResponse> done) {
  std::make_shared<TransactionRun>(client, std::move(transaction), options, std::move(done))->start();
}

}  // namespace twinstore
