#include "lab/workload/session.h"

#include "lab/workload/answers.h"

namespace twinstore {
namespace {

Time get_time(const Session& session) { return session.client->get_runtime().now(); }

// `record_reply` sees the reply before it is checked.
template <typename Request, typename Response>
void call_method(const Session& session, std::string_view method_name,
                 void (Client::*method)(const Request&, CallOptions, Completion<Response>), Request request,
                 auto record_reply, Completion<Response> done) {
  const auto shared_request = std::make_shared<const Request>(std::move(request));
  auto handle_reply = [session, shared_request, record_reply,
                       done = std::move(done)](Result<Response> reply) {
    if (session.history != nullptr) record_reply(reply, get_time(session));
    if (const Result<> verdict = reply ? check_answer(*shared_request, *reply) : Result<>(); !verdict) {
      (*session.handle_wrong_answer)(verdict.error());
      reply = tl::unexpected(verdict.error());
    }
    done(std::move(reply));
  };
  const CallOptions options{session.priority, std::max<Duration>(session.deadline - get_time(session), 1ms)};
  if (session.misbehaving_client == nullptr) {
    return (session.client->*method)(*shared_request, options, std::move(handle_reply));
  }
  session.misbehaving_client->call_method(
      method_name, *shared_request, options, [handle_reply](Result<std::string> body) {
        handle_reply(body.and_then([](const std::string& bytes) -> Result<Response> {
          Response response;
          if (!response.ParseFromString(bytes))
            return make_error(ErrorCode::kUnknown, "the reply is malformed");
          return response;
        }));
      });
}

}  // namespace

void Session::get_records(const std::vector<std::string>& keys, Completion<v1::GetResponse> done) const {
  v1::GetRequest request;
  request.mutable_keys()->Add(keys.begin(), keys.end());
  const auto record_reply = [history = history, start = get_time(*this)](const Result<v1::GetResponse>& reply,
                                                                         Time end) {
    if (reply) history->record_get(*reply, start, end);
  };
  call_method(*this, "Get", &Client::get, std::move(request), record_reply, std::move(done));
}

void Session::commit_transaction(v1::CommitRequest request, Completion<v1::CommitResponse> done) const {
  const OperationIndex index =
      history == nullptr
          ? 0
          : history->begin_commit(request, get_time(*this), priority.value_or(WorkClass::kCounter));
  const auto record_reply = [history = history, index](const Result<v1::CommitResponse>& reply, Time end) {
    history->finish_commit(index, reply, end);
  };
  call_method(*this, "Commit", &Client::commit, std::move(request), record_reply, std::move(done));
}

void Session::scan_page(v1::ScanRequest request, Completion<v1::ScanResponse> done) const {
  const auto record_reply = [history = history, start = get_time(*this)](
                                const Result<v1::ScanResponse>& reply, Time end) {
    if (reply) history->record_snapshot(*reply, start, end);
  };
  call_method(*this, "Scan", &Client::scan, std::move(request), record_reply, std::move(done));
}

}  // namespace twinstore
