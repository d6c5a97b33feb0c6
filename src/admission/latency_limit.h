#pragma once

#include <optional>

#include "admission/backlog_monitor.h"

namespace twinstore {

// Estimates how many requests may be in progress so that each takes a target latency.
//
// A request that took L while C were in progress shows that the cluster finishes at least C / L a second, and
// exactly that many if any resource is saturated. The limit is that rate times the target, whichever the
// resource is. The target follows the unloaded latency, which a slow disk or a long route raises too.
// journal/decisions/counter-window.md has the measurements.
class LatencyLimit {
 public:
  struct Sample {
    Time start_time{};
    // The requests in progress at its start, including itself.
    size_t concurrency = 0;
    // The part of its latency that it spent behind other transactions' locks.
    Duration lock_wait{};
  };

  // The state of the window since the previous adjustment.
  struct Conditions {
    Duration elapsed{};
    bool has_waiting_requests = false;
    LoadStage stage = LoadStage::kNormal;
    // Its backlog may then delay this node's requests too.
    bool is_any_node_overloaded = false;
    // The requests that finish in a second, averaged over a few seconds.
    double usual_rate = 0;
    // The mean of the nodes' get_unloaded_latency(). With a target of its own, the node with the highest
    // would take the others' share.
    Duration shared_latency{};
    uint64_t wall_micros = 0;
  };

  LatencyLimit();

  void add_sample(const Sample& sample, Time now);
  void adjust(const Conditions& conditions, Time now);

  [[nodiscard]] Duration get_target() const;
  [[nodiscard]] double get_limit() const;
  // Like get_limit(), but lower during a probe.
  [[nodiscard]] double get_current_limit() const;
  [[nodiscard]] Duration get_unloaded_latency() const;
  [[nodiscard]] Duration get_mean_latency() const { return std::chrono::ceil<Duration>(1s * mean_seconds_); }

 private:
  // A backlog hides the unloaded latency. A probe allows half of the concurrency that its estimate explains.
  struct Probe {
    Time start_time{};
    int sample_count = 0;
    double total_seconds = 0;
  };

  [[nodiscard]] double compute_limit(Duration latency) const;
  void add_probe_sample(const Sample& sample, double seconds, Time now);

  // Of recent requests.
  double mean_concurrency_ = 0;
  double mean_seconds_;
  bool has_new_sample_ = false;
  double unloaded_seconds_;
  Conditions conditions_;
  std::optional<Probe> probe_;
  // Requests that began earlier say nothing about the rate.
  Time probe_end_time_ = Time::min();
};

}  // namespace twinstore
