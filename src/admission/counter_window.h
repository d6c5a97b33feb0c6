#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <optional>

#include "admission/latency_limit.h"

namespace twinstore {

// Keeps one node's counter requests of one kind within a LatencyLimit. The others wait before their start,
// where they use no resource and can still be refused without effect.
//
// A backlog that drains, or that a pause of the cluster explains, may wait for most of its timeout. One that
// persists while requests finish at their usual rate is an overload, and new requests are then refused.
class CounterWindow {
 public:
  using Grant = LatencyLimit::Sample;
  // The grant is absent if the request is refused.
  using StartTask = std::function<void(std::optional<Grant>)>;

  // From the heartbeats of all nodes.
  struct ClusterState {
    // The mean of their get_unloaded_latency().
    Duration unloaded_latency{};
    bool is_overloaded = false;
    // Some node runs more than the minimum share of batch work, reports or large requests.
    bool has_background_work = false;
  };

  explicit CounterWindow(Runtime& runtime) : runtime_(runtime) {}

  // Whether to refuse a request of `office` because the queue, with `expected_count` further requests, holds
  // `window_count` times the limit. An office below its fair share is spared.
  bool check_overload(std::string_view office, double window_count, double expected_count = 0);
  // `task` may run inline. `office` stays valid as long as `task`.
  void push_request(std::string_view office, Time deadline, StartTask task);
  void finish_request(std::string_view office, const Grant& grant, bool has_succeeded);
  // Call once per kLoadSampleInterval.
  void adjust(Duration elapsed, const ClusterState& cluster);

  [[nodiscard]] Duration get_unloaded_latency() const { return limit_.get_unloaded_latency(); }
  [[nodiscard]] size_t get_active_count() const { return active_count_; }
  [[nodiscard]] Duration get_longest_wait() const;
  // Whether it has caused a refusal lately.
  [[nodiscard]] bool is_refusing() const;

 private:
  struct Entry {
    std::string_view office;
    Time arrival_time;
    Time expiry;
    StartTask task;
  };

  [[nodiscard]] bool has_room() const {
    return static_cast<double>(active_count_) < limit_.get_current_limit();
  }
  [[nodiscard]] bool is_overloaded() const;
  // Those that wait or are in progress, with no office counted above what `office` would have after one more.
  [[nodiscard]] size_t count_competing_requests(std::string_view office) const;
  void start_request(const StartTask& task);
  void start_waiting_requests();
  void remove_request(std::string_view office);
  void refuse_expired_requests();
  void sample_backlog(Duration elapsed);

  Runtime& runtime_;
  LatencyLimit limit_;
  size_t active_count_ = 0;
  std::deque<Entry> entries_;
  // Of the requests that wait or are in progress.
  absl::flat_hash_map<std::string, size_t> counts_by_office_;
  bool is_start_posted_ = false;
  // Set during a StartTask. A request that finishes inside it has used no place in the window.
  bool is_starting_ = false;
  // Of the latest request that started, and the latest among those that succeeded.
  Time latest_start_time_{};
  Time latest_succeeded_start_time_{};

  // Since the last adjustment.
  int finished_count_ = 0;
  double recent_per_second_ = 0;
  double usual_per_second_ = 0;
  // The queue has not been shorter than `backlog_count_` during this much time of usual service.
  size_t backlog_count_ = 0;
  Duration backlog_duration_{};
  std::optional<Time> refusal_time_;
  ClusterState cluster_;
  Lifetime lifetime_;
};

}  // namespace twinstore
