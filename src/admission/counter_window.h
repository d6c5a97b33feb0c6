#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <deque>
#include <list>
#include <map>
#include <optional>
#include <span>

#include "admission/backlog_monitor.h"
#include "admission/latency_limit.h"
#include "admission/resource_limits.h"

namespace twinstore {

// Keeps one node's counter requests of one kind within a LatencyLimit. The others wait before their start,
// where they use no resource and can still be refused without effect.
//
// A backlog in something that all requests need keeps their order. So a request that later ones overtake
// waits for something else: a lock, a failover or one slow node. It leaves the window, and its latency does
// not count. Nor does the time for which an owner reports that a commit waited for its locks.
// ResourceLimits bounds such requests, and delays only those that need the same resource.
class CounterWindow {
  struct ActiveRequest {
    LatencyLimit::Sample sample;
    ResourceList resources;
    bool has_left_window = false;
  };

 public:
  using Grant = std::list<ActiveRequest>::iterator;
  // The grant is absent if the request is refused.
  using StartTask = std::function<void(std::optional<Grant>)>;

  // From the heartbeats of all nodes.
  struct ClusterState {
    // The mean of their get_unloaded_latency().
    Duration unloaded_latency{};
    bool is_overloaded = false;
    bool is_surge = false;
    // Requests that need one of these nodes wait.
    std::span<const NodeId> blocked_nodes;
    bool has_disk_or_link_backlog = false;
  };

  explicit CounterWindow(Runtime& runtime) : runtime_(runtime) {}

  // Whether to refuse a request of `office` because this window is overloaded and its queue, with
  // `expected_count` further requests, holds `window_count` times the limit. An office below its fair share
  // is spared.
  bool check_overload(std::string_view office, double window_count, double expected_count = 0);
  // `task` may run inline. `office` stays valid as long as `task`.
  void push_request(std::string_view office, Time deadline, ResourceList resources, StartTask task);
  void finish_request(std::string_view office, Grant grant, bool has_succeeded, Duration lock_wait);
  // Call once per kLoadSampleInterval.
  void adjust(Duration elapsed, const ClusterState& cluster);

  [[nodiscard]] Duration get_unloaded_latency() const { return limit_.get_unloaded_latency(); }
  [[nodiscard]] Duration get_mean_latency() const { return limit_.get_mean_latency(); }
  [[nodiscard]] size_t get_active_count() const { return active_count_; }
  // For the window, not for a resource.
  [[nodiscard]] Duration get_longest_wait() const;
  [[nodiscard]] bool is_saturated() const {
    return backlog_.get_stage(runtime_.get_task_time()) >= LoadStage::kSaturated;
  }
  // Whether it has caused a refusal lately, other than for a resource.
  [[nodiscard]] bool is_refusing() const { return backlog_.has_recent_refusal(runtime_.now()); }

 private:
  struct Entry {
    std::string_view office;
    Time arrival_time;
    Time expiry;
    ResourceList resources;
    StartTask task;
  };
  using Queue = std::deque<Entry>;

  [[nodiscard]] bool has_room() const {
    return static_cast<double>(active_count_) < limit_.get_current_limit();
  }
  // Those that wait or are in progress, with no office counted above what `office` would have after one more.
  [[nodiscard]] size_t count_competing_requests(std::string_view office) const;
  [[nodiscard]] bool is_overtaken(const ActiveRequest& request) const;
  // Moves the request to the queue of a resource that is full, if there is one.
  void start_request(Entry entry);
  void start_waiting_requests();
  void remove_request(std::string_view office);
  void refuse_expired_requests();
  void release_overtaken_requests(Duration elapsed);

  Runtime& runtime_;
  LatencyLimit limit_;
  BacklogMonitor backlog_;
  ResourceLimits resources_;
  // In order of their start, and how many of them have not left the window.
  std::list<ActiveRequest> active_requests_;
  size_t active_count_ = 0;
  Queue queue_;
  std::map<ResourceId, Queue> resource_queues_;
  // Of the requests that wait or are in progress.
  absl::flat_hash_map<std::string, size_t> counts_by_office_;
  bool is_start_posted_ = false;
  // Set during a StartTask. A request that finishes inside it has not occupied the window.
  bool is_starting_ = false;
  Time latest_start_time_{};
  // When the latest successes started. One alone may have been a resend, which needs no log.
  std::array<Time, 3> succeeded_start_times_{};
  // The highest minimum of those so far.
  Time passed_start_time_{};
  // Since the last adjustment.
  int finished_count_ = 0;
  Lifetime lifetime_;
};

}  // namespace twinstore
