#pragma once

#include <optional>

#include "common/runtime.h"

namespace twinstore {

// From this LoopLoad::busy_fraction, a loop is late because of its work, and not because it was paused.
inline constexpr double kBusyLoopFraction = 0.9;

enum class LoadStage : uint8_t {
  kNormal,
  // There is a surge, or a disk or the link has a backlog.
  kSuspect,
  // More requests in progress would only wait.
  kSaturated,
  // The requests cannot all be served within their timeouts.
  kOverloaded,
};

// Tells a queue that will drain from one that will not.
//
// What arrives during a pause, as in a failover, is no evidence, however long the queue gets. Only a queue
// that does not shrink while requests finish at their usual rate is.
class BacklogMonitor {
 public:
  struct Sample {
    Duration elapsed{};
    size_t queue_length = 0;
    size_t active_count = 0;
    int finished_count = 0;
    // The window's limit, and the mean latency of its requests.
    double limit = 0;
    Duration latency{};
    LoopLoad loop;
    // See CounterBaseline::is_surge().
    bool is_surge = false;
    bool has_disk_or_link_backlog = false;
  };

  // Call once per kLoadSampleInterval.
  void add_sample(const Sample& sample);
  // For each request that the window could refuse.
  void record_check() { ++check_count_; }
  void record_refusal(Time now);

  [[nodiscard]] LoadStage get_stage(Time now) const;
  [[nodiscard]] bool has_recent_refusal(Time now) const;
  // The requests that finish in a second, averaged over a few seconds.
  [[nodiscard]] double get_usual_rate() const { return usual_per_second_; }

 private:
  double recent_per_second_ = 0;
  double usual_per_second_ = 0;
  // The requests that wait or are in progress have not been fewer than `base_count_` during this much time of
  // usual service.
  size_t base_count_ = 0;
  Duration standing_duration_{};
  Duration loop_backlog_duration_{};
  // By the latest sample.
  LoadStage stage_ = LoadStage::kNormal;
  // These decay.
  double check_count_ = 0;
  double refusal_count_ = 0;
  std::optional<Time> refusal_time_;
};

}  // namespace twinstore
