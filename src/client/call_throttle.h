#pragma once

#include <deque>
#include <functional>
#include <optional>

#include "client/endpoint_table.h"

namespace twinstore {

// Limits the attempts in flight for one method of one node, once that node has said that it is overloaded.
// A refusal costs a node a good part of a request, so the excess must stay in the client.
// docs/admission.md#clients has the rules.
class CallThrottle {
 public:
  enum class WaitResult : uint8_t { kMayStart, kEndpointIsSuspect, kExpired };
  using WaitHandler = std::function<void(WaitResult)>;

  CallThrottle(Runtime& runtime, const Endpoint& endpoint) : runtime_(runtime), endpoint_(endpoint) {}

  // If not, the call must wait.
  [[nodiscard]] bool can_start_attempt();
  // `handler` runs once, not inline, and soon after `expiry` at the latest.
  void wait_for_start(Time expiry, WaitHandler handler);

  void record_start() { ++attempt_count_; }
  // Exactly one of these follows each start.
  void record_reply(bool has_succeeded);
  void record_overload(Duration retry_delay);

  // The node's latest retry delay, for the error of an expired call.
  [[nodiscard]] Duration get_retry_delay() const { return retry_delay_; }

 private:
  struct Entry {
    Time arrival_time;
    Time expiry;
    WaitHandler handler;
  };

  [[nodiscard]] bool has_room() const { return !limit_ || attempt_count_ + 1 <= *limit_; }
  void start_waiting_calls();
  void schedule_sweep();
  void sweep_queue();

  Runtime& runtime_;
  const Endpoint& endpoint_;
  // Those in flight, and the refused ones whose retry delay has not passed.
  int attempt_count_ = 0;
  std::optional<double> limit_;
  Time limit_start_time_{};
  // When the latest retry delay ends.
  Time retry_time_{};
  Duration retry_delay_{};
  std::deque<Entry> queue_;
  bool is_sweep_scheduled_ = false;
  Lifetime lifetime_;
};

}  // namespace twinstore
