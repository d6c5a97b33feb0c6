#include "node/latency_baseline.h"

#include <bit>
#include <numeric>
#include <utility>

namespace twinstore {

void LatencyBaseline::add_sample(const LatencyCounts& totals, uint64_t succeeded_count, Time now) {
  if (!start_time_) start_time_ = now;
  if (now - *start_time_ < kPeriod) return;
  Period period{.end_time = now};
  std::ranges::transform(totals.counts, start_totals_.counts, period.latencies.counts.begin(), std::minus());
  period.latencies.sum_ms = totals.sum_ms - start_totals_.sum_ms;
  const uint64_t period_succeeded_count =
      succeeded_count - std::exchange(start_succeeded_count_, succeeded_count);
  start_time_ = now;
  start_totals_ = totals;

  std::erase_if(best_periods_by_load_,
                [&](const auto& entry) { return now - entry.second.end_time > kMaxAge; });
  const uint64_t request_count = std::reduce(period.latencies.counts.begin(), period.latencies.counts.end());
  latest_load_ = static_cast<int>(std::bit_width(request_count));
  // Errors are often faster than results.
  if (request_count == 0 || 10 * period_succeeded_count < 9 * request_count) return;
  period.mean_ms = period.latencies.sum_ms / static_cast<double>(request_count);
  Period& best = best_periods_by_load_.try_emplace(latest_load_, period).first->second;
  if (period.mean_ms <= best.mean_ms) best = period;
}

const LatencyCounts* LatencyBaseline::find_best_period() const {
  // What a higher load adds to the mean latency of a node that is not saturated.
  constexpr double kMaxLoadDelayMs = 10;
  const auto get_comparable_ms = [this](const auto& entry) {
    return entry.second.mean_ms + (entry.first < latest_load_ - 1 ? kMaxLoadDelayMs : 0);
  };
  const auto best = std::ranges::min_element(best_periods_by_load_, {}, get_comparable_ms);
  return best == best_periods_by_load_.end() ? nullptr : &best->second.latencies;
}

}  // namespace twinstore
