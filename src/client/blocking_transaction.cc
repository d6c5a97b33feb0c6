// The transaction helpers of BlockingClient.

#include "client/blocking_transaction.h"

#include "client/blocking_client.h"

namespace twinstore {
namespace {

// An exception counts as an error of the function, and is rethrown if the transaction ends with that error.
class ExceptionCarrier {
 public:
  Result<> call_function(const auto& function) {
    try {
      return function();
    } catch (...) {
      exception_ = std::current_exception();
      return make_error(ErrorCode::kAborted, "{}", kMessage);
    }
  }

  void rethrow_if_final(const Result<v1::CommitResponse>& result) const {
    if (!result && exception_ && result.error().message == kMessage) std::rethrow_exception(exception_);
  }

 private:
  static constexpr std::string_view kMessage = "the transaction's function threw an exception";

  std::exception_ptr exception_;
};

// What the event loop hands to the calling thread: a run of the function, or else the transaction's result.
struct TransactionStep {
  TransactionContext* context = nullptr;
  Completion<> finish_run = nullptr;
  Result<v1::CommitResponse> result = {};
};

}  // namespace

Result<v1::Record> BlockingTransaction::get(const std::string& key) {
  return get_many({key}).map([](std::vector<v1::Record> records) { return std::move(records[0]); });
}

Result<std::vector<v1::Record>> BlockingTransaction::get_many(const std::vector<std::string>& keys) {
  return client_.wait_for_call<std::vector<v1::Record>>(
      [&](Client&, auto done) { context_.get(keys, done); });
}

Result<std::vector<v1::Record>> BlockingTransaction::scan(const v1::ScanRequest& range) {
  return client_.wait_for_call<std::vector<v1::Record>>(
      [&](Client&, auto done) { context_.scan(range, done); });
}

Result<std::vector<v1::Record>> BlockingTransaction::scan(const std::string& prefix, uint32_t limit) {
  v1::ScanRequest range;
  range.set_prefix(prefix);
  range.set_limit(limit);
  return scan(range);
}

Result<v1::CommitResponse> BlockingClient::run_transaction(
    const std::function<Result<>(BlockingTransaction&)>& function, const TransactionName& name,
    CallOptions options) {
  // Only the event loop uses it.
  const auto resume = std::make_shared<Completion<TransactionStep>>();
  Result<TransactionStep> step = wait_for_call<TransactionStep>([&](Client& client, auto done) {
    *resume = done;
    twinstore::run_transaction(
        client,
        [resume](TransactionContext& context, Completion<> finish) {
          (*resume)(TransactionStep{&context, std::move(finish)});
        },
        name, options,
        [resume](Result<v1::CommitResponse> result) {
          (*resume)(TransactionStep{.result = std::move(result)});
        });
  });
  ExceptionCarrier exceptions;
  while (step && step->context != nullptr) {
    BlockingTransaction transaction(*this, *step->context);
    const Result<> status = exceptions.call_function([&] { return function(transaction); });
    step = wait_for_call<TransactionStep>([&](Client& client, auto done) {
      *resume = done;
      // It may resume this thread at once, which ends the references of this lambda.
      client.get_runtime().post([finish_run = std::move(step->finish_run), status] { finish_run(status); });
    });
  }
  if (!step) return tl::unexpected(step.error());
  exceptions.rethrow_if_final(step->result);
  return std::move(step->result);
}

Result<v1::CommitResponse> BlockingClient::run_transaction(Transaction transaction, CallOptions options) {
  ExceptionCarrier exceptions;
  transaction.build_mutations = [&exceptions, build_mutations = std::move(transaction.build_mutations)](
                                    const v1::GetResponse& records, v1::CommitRequest& request) {
    return exceptions.call_function([&] { return build_mutations(records, request); });
  };
  Result<v1::CommitResponse> result = wait_for_call<v1::CommitResponse>([&](Client& client, auto done) {
    twinstore::run_transaction(client, std::move(transaction), options, done);
  });
  exceptions.rethrow_if_final(result);
  return result;
}

}  // namespace twinstore
