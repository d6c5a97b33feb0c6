#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>

#include "admission/load_monitor.h"

namespace twinstore {

// Limits one node's counter requests in progress while they alone keep a queue of the cluster long. It shares
// the limit fairly among offices.
class CounterLimit {
 public:
  CounterLimit(const Runtime& runtime, LoadMonitor& load);

  // Counts the request as in progress, unless it must be refused.
  bool try_add_request(const std::string& office, bool is_commit);
  void remove_request(const std::string& office);
  // Like remove_request(), but the request does not count as finished.
  void cancel_request(const std::string& office);
  // Call after each sample of the load monitor.
  void adjust(Duration elapsed);

  // Whether the counters in progress already fill a resource. This comes well before any is refused.
  [[nodiscard]] bool is_congested() const;
  // Whether this node has refused a counter lately.
  [[nodiscard]] bool is_refusing() const;

 private:
  enum class BacklogCause : uint8_t {
    kUnknown,
    // A disk stalled, or no request finished in a whole interval.
    kPause,
    // The backlog grew behind a long queue while requests finished.
    kOverload,
  };

  // `rate` is the last interval's finished requests per second. Requests beyond `target` are a backlog.
  [[nodiscard]] BacklogCause detect_backlog_cause(double rate, double target) const;
  // The requests in progress, with no office counted above what `office` would have after one more.
  [[nodiscard]] double count_competing_requests(const std::string& office) const;
  // The requests that this node finishes in `period`.
  [[nodiscard]] double count_finished(Duration period) const;

  const Runtime& runtime_;
  LoadMonitor& load_;
  double limit_;
  double active_count_ = 0;
  absl::flat_hash_map<std::string, size_t> active_by_office_;
  // Since the last adjustment.
  double finished_count_ = 0;
  double finished_per_second_ = 0;
  // It falls slower, so that a pause does not pass for a low capacity.
  double peak_per_second_ = 0;
  // The recent fraction of the time in which a queue was long.
  double saturation_ = 0;
  // For how long the current backlog of counters has not counted as saturation.
  Duration exempt_duration_{};
  // The first cause that was detected, because an overloaded CPU soon stalls disks and requests too.
  BacklogCause backlog_cause_ = BacklogCause::kUnknown;
  std::optional<Time> refusal_time_;
};

}  // namespace twinstore
