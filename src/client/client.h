#pragma once

#include <google/protobuf/message.h>

#include <algorithm>
#include <memory>
#include <optional>
#include <string>

#include "client/client_config.h"
#include "common/connect_protocol.h"
#include "common/http.h"
#include "common/ids.h"
#include "common/result.h"
#include "common/runtime.h"
#include "twinstore/v1/monitor.pb.h"
#include "twinstore/v1/record.pb.h"
#include "twinstore/v1/restore.pb.h"

namespace twinstore {

// A commit with a value of this size goes to that value's owner.
inline constexpr size_t kMinOwnerRoutedBytes = 8 << 10;

struct ClientOptions {
  // Sends each request to the owner of its first key, which saves a forwarding hop. A process that makes
  // only a few calls can turn it off to avoid fetching the routes.
  bool route_to_owners = true;
  // The retry budget: each call adds `retry_ratio` tokens, up to `max_retry_tokens`. A retry after a busy
  // reply costs one, unless a throttle bounds it. Failover and hedges cost nothing, nor does the resend of a
  // write whose outcome is unknown.
  double retry_ratio = 0.1;
  double max_retry_tokens = 20;
  // A node that answers GetStatus or ListEvents with is_map_unconfirmed may be isolated. If this is set, the
  // call then asks all other nodes, and returns a confirmed reply, or else the one that covers the most
  // nodes.
  bool verify_unconfirmed_replies = false;
  // If set, receives on the event loop thread the routes that `route_to_owners` fetches.
  std::function<void(const v1::GetRoutesResponse&)> observe_routes = nullptr;
};

struct CallOptions {
  // Absent: the token's highest priority.
  std::optional<WorkClass> priority;
  // Covers all attempts.
  Duration timeout = 3s;
  // Calls with the same value go to the same working node first, and consecutive values to different nodes.
  // The node that served a scan's last page has read ahead for the next.
  std::optional<uint32_t> node_affinity = std::nullopt;
  // If set, receives the Twinstore-Request-Id of each reply, which leads to the node's log lines. It must
  // outlive the call. A transaction function's reads leave it unchanged.
  std::string* request_id = nullptr;
};

// Limits `timeout` to 100 days, because Connect-Timeout-Ms has at most 10 digits, and a sum could overflow.
inline Time compute_deadline(Time now, Duration timeout) {
  return now + std::clamp<Duration>(timeout, Duration::zero(), std::chrono::days(100));
}

struct ClientStatistics {
  uint64_t call_count = 0;
  // Requests sent, the first of each call included.
  uint64_t attempt_count = 0;
  // Requests sent while an earlier attempt of the same call was in flight.
  uint64_t hedge_count = 0;
  uint64_t busy_reply_count = 0;
  uint64_t denied_retry_count = 0;
};

class CallDispatcher;

// The asynchronous client. It does no I/O of its own; call it from the event loop of `runtime`. Each
// completion runs once, never inline, unless the client is destroyed first.
//
// A call retries and fails over by itself until its timeout. If it fails, is_outcome_unknown(error) is
// true when any attempt may have been applied; otherwise this call applied nothing.
class Client {
 public:
  // `config.sites` must hold at least one URL.
  Client(Runtime& runtime, HttpClient& http_client, ClientConfig config, ClientOptions options = {});
  ~Client();

  void get(const v1::GetRequest& request, CallOptions options, Completion<v1::GetResponse> done);
  // Every attempt carries the same transaction id. After an unknown outcome, call again with `request`.
  void commit(const v1::CommitRequest& request, CallOptions options, Completion<v1::CommitResponse> done);
  // With `abort_if_absent` it is a write, whose outcome can be unknown.
  void get_transaction(const v1::GetTransactionRequest& request, CallOptions options,
                       Completion<v1::CommitResponse> done);
  // Reads one page. Pass its next_page_token as the next request's page_token.
  void scan(const v1::ScanRequest& request, CallOptions options, Completion<v1::ScanResponse> done);
  // Reads one page of a change feed. Pass its next_token as the next request's token.
  void read_changes(const v1::ReadChangesRequest& request, CallOptions options,
                    Completion<v1::ReadChangesResponse> done);

  void get_routes(CallOptions options, Completion<v1::GetRoutesResponse> done);
  void get_statistics(CallOptions options, Completion<v1::GetStatisticsResponse> done);
  // A cursor belongs to one node, so the configuration must list only that.
  void search_read_log(const v1::SearchReadLogRequest& request, CallOptions options,
                       Completion<v1::SearchReadLogResponse> done);
  void put_outcomes(const v1::PutOutcomesRequest& request, CallOptions options,
                    Completion<v1::PutOutcomesResponse> done);
  // Calls an AdminService method, such as "GetStatus". One that is not read-only is never sent again after
  // an attempt with an unknown outcome.
  template <typename Response>
  void call_admin(std::string_view method, const google::protobuf::Message& request, CallOptions options,
                  Completion<Response> done) {
    send_admin_call(method, request, options, decode_response(std::move(done)));
  }

  // Calls an idempotent method of the internal BackupService, such as "PollBaseTask".
  template <typename Response>
  void call_backup_service(std::string_view method, const google::protobuf::Message& request,
                           CallOptions options, Completion<Response> done) {
    send_backup_call(method, request, options, decode_response(std::move(done)));
  }

  // 128 random bits as hexadecimal text.
  std::string generate_transaction_id();

  [[nodiscard]] Runtime& get_runtime() const { return runtime_; }
  [[nodiscard]] const ClientStatistics& get_statistics() const;

 private:
  template <typename Response>
  static Completion<std::string> decode_response(Completion<Response> done) {
    return [done = std::move(done)](Result<std::string> body) {
      if (!body) return done(tl::unexpected(std::move(body.error())));
      Response response;
      if (!response.ParseFromString(*body)) {
        return done(make_error(ErrorCode::kUnknown, "the reply is not a valid {}", response.GetTypeName()));
      }
      done(std::move(response));
    };
  }

  void send_admin_call(std::string_view method, const google::protobuf::Message& request, CallOptions options,
                       Completion<std::string> done);

  void send_backup_call(std::string_view method, const google::protobuf::Message& request,
                        CallOptions options, Completion<std::string> done);

  Runtime& runtime_;
  std::unique_ptr<CallDispatcher> dispatcher_;
  const bool verifies_unconfirmed_replies_;
};

}  // namespace twinstore
