#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "client/call_throttle.h"
#include "client/client.h"
#include "client/endpoint_table.h"
#include "client/start_queue.h"

namespace twinstore {

struct CallRequest {
  std::string target;
  // A serialized protobuf message.
  std::string body;
  // The call goes to this key's owner first. Read only during start_call().
  std::string_view routing_key;
  // If set, it replaces the placement hash of `routing_key`.
  std::optional<uint64_t> routing_hash = std::nullopt;
  bool is_read_only = true;
  // Two attempts have the effect of one.
  bool is_idempotent = true;
  // Its latency is normally short and predictable, so a slow attempt is a reason to try the other site.
  bool is_hedged = false;
  // The call first goes to the node that gave the latest reply of kConfirmedRank.
  bool prefers_confirmed_node = false;
};

// Ranks the body of a reply. No reply is better than one of kConfirmedRank.
using ReplyRanker = uint32_t (*)(const std::string& body);
inline constexpr uint32_t kConfirmedRank = UINT32_MAX;

// Turns a call into attempts: chooses nodes, fails over, hedges and backs off. docs/clients.md has the rules.
class CallDispatcher {
 public:
  CallDispatcher(Runtime& runtime, HttpClient& http_client, ClientConfig config, ClientOptions options);

  // `done` receives the body of the first successful response.
  void start_call(CallRequest request, CallOptions options, Completion<std::string> done);
  // Like start_call() for a read-only request. After a reply below kConfirmedRank, it asks every node, with a
  // further timeout, and `done` receives the best reply.
  void start_ranked_call(const CallRequest& request, CallOptions options, ReplyRanker rank_reply,
                         Completion<std::string> done);

  [[nodiscard]] const ClientStatistics& get_statistics() const { return statistics_; }

 private:
  struct Attempt {
    Endpoint* endpoint = nullptr;
    Time start_time{};
    // Null below counter priority.
    CallThrottle* throttle = nullptr;
  };
  struct Call {
    CallRequest request;
    std::optional<WorkClass> priority;
    std::string* request_id = nullptr;
    Time start_time{};
    Time deadline{};
    // Empty once the call has ended.
    Completion<std::string> done;
    // The next attempt goes to `preferred` unless that is suspect, and else away from `avoided`.
    Endpoint* preferred = nullptr;
    const Endpoint* avoided = nullptr;
    absl::InlinedVector<Attempt, 2> attempts_in_flight;
    int failure_count = 0;
    // No further attempt starts before this time; after the deadline if retries have stopped.
    Time next_attempt_time{};
    // When an attempt last transferred part of a large body.
    std::optional<Time> progress_time;
    bool is_background = false;
    Error last_error;
    // The latest failure after which the request may have been applied.
    std::optional<Error> ambiguous_error;
    std::optional<Error> busy_error;
    // Set by a busy reply. An attempt that is sent later would probably get no reply.
    std::optional<Time> send_deadline;
    // `send_deadline`, unless the outcome is unknown. It also applies to the attempts that wait for a
    // connection.
    std::optional<Time> max_send_time;
    // The first distinct messages of refused attempts.
    std::vector<std::string> refusal_messages;
    // Only the latest timer is current.
    uint32_t timer_generation = 0;
  };
  using CallPointer = std::shared_ptr<Call>;

  // The mean and the mean deviation of recent latencies, as in TCP's retransmission timer.
  struct LatencyEstimate {
    Duration mean{};
    Duration deviation{};
  };

  CallPointer create_call(CallRequest request, CallOptions options, Completion<std::string> done);
  void find_better_reply(const CallRequest& request, CallOptions options, ReplyRanker rank_reply,
                         std::string reply, Completion<std::string> done);
  void send_first_attempt(const CallPointer& call);
  void advance_call(const CallPointer& call);
  void schedule_advance(const CallPointer& call, Duration delay);
  Endpoint* select_additional_endpoint(Call& call);
  CallThrottle* find_throttle(const Call& call, const Endpoint& endpoint);
  // For a call without an attempt in flight.
  void send_throttled_attempt(const CallPointer& call, Endpoint& endpoint);
  void send_attempt(const CallPointer& call, Endpoint& endpoint);
  void handle_response(const CallPointer& call, Attempt attempt, Result<HttpResponse> response);
  void plan_retry(Call& call, Endpoint& endpoint, const Error& error, bool is_throttled);
  void fail_call(Call& call);
  LatencyEstimate& get_latency_estimate(const Call& call);
  bool take_retry_token();
  void refresh_routes(Duration max_age, const Endpoint* avoided);
  void request_routes(Duration timeout, const Endpoint* avoided, Completion<std::string> done);

  Runtime& runtime_;
  HttpClient& http_client_;
  ClientConfig config_;
  ClientOptions options_;
  std::string authorization_;
  EndpointTable endpoints_;
  StartQueue start_queue_{runtime_};
  // By node and request target.
  std::map<const Endpoint*, std::map<std::string, CallThrottle>> throttles_;
  Endpoint* confirmed_endpoint_ = nullptr;
  ClientStatistics statistics_;
  double retry_tokens_;
  // By priority.
  std::array<LatencyEstimate, kWorkClassCount> latency_estimates_;
  // Until then no hedge is sent, because a node has just said that it is busy.
  std::array<Time, kWorkClassCount> overload_end_times_;
  std::optional<Time> routes_request_time_;
  bool is_refreshing_routes_ = false;
  Lifetime lifetime_;
};

}  // namespace twinstore
