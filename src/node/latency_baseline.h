#pragma once

#include <map>
#include <optional>

#include "admission/latency_counts.h"

namespace twinstore {

// The lowest latency that a node has recently achieved under its present load. It takes a minimum instead of
// the latest period without a finding, because a slowdown that no finding names would become the baseline.
class LatencyBaseline {
 public:
  static constexpr Duration kPeriod = 10s;
  static constexpr Duration kMaxAge = 24h;

  // `totals` and `succeeded_count` count from the start of the process. Call several times per kPeriod.
  void add_sample(const LatencyCounts& totals, uint64_t succeeded_count, Time now);
  // The period with the lowest mean latency among those with about as many requests as the latest, or more.
  // A lighter period would understate it, and counts only if it is faster than the load can explain. Null if
  // there is none.
  [[nodiscard]] const LatencyCounts* find_best_period() const;

 private:
  struct Period {
    LatencyCounts latencies;
    double mean_ms = 0;
    Time end_time{};
  };

  std::optional<Time> start_time_;
  LatencyCounts start_totals_;
  uint64_t start_succeeded_count_ = 0;
  // A load is the bit width of a period's request count, so there are at most 65.
  int latest_load_ = 0;
  std::map<int, Period> best_periods_by_load_;
};

}  // namespace twinstore
