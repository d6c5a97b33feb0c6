#pragma once

#include <memory>
#include <string>
#include <vector>

#include "client/client.h"
#include "net/event_loop.h"
#include "net/tls_context.h"

namespace twinstore {

// Called when an HTTP request is sent. The function that it returns receives the outcome.
using AttemptObserver = std::function<std::function<void(const Result<HttpResponse>&)>(const HttpRequest&)>;

// The client of an office that makes overload worse: it ignores Retry-After, has no retry budget, opens a new
// connection to a random node for each attempt, and resends without cancelling the attempts in flight.
class MisbehavingClient {
 public:
  // Attempts beyond `max_connection_count` are skipped. `has_shared_address` is as in WorkloadSpec.
  MisbehavingClient(EventLoop& loop, std::shared_ptr<TlsContext> tls, const ClientConfig& config,
                    size_t max_connection_count, bool has_shared_address, AttemptObserver observer);

  // Calls a RecordService method. As with Client, an error says whether any attempt may have been applied.
  void call_method(std::string_view method, const google::protobuf::Message& request, CallOptions options,
                   Completion<std::string> done);

 private:
  struct Call;

  void send_attempt(const std::shared_ptr<Call>& call);
  void handle_reply(const std::shared_ptr<Call>& call, Result<HttpResponse> reply);
  void schedule_attempt(const std::shared_ptr<Call>& call, Duration delay);

  EventLoop& loop_;
  std::shared_ptr<TlsContext> tls_;
  std::vector<std::string> urls_;
  std::string token_;
  std::string office_;
  std::string local_address_;
  size_t max_connection_count_;
  AttemptObserver observer_;
  // One per attempt in flight, by attempt number.
  std::map<uint64_t, std::unique_ptr<HttpClient>> connections_;
  uint64_t attempt_count_ = 0;
  Lifetime lifetime_;
};

}  // namespace twinstore
