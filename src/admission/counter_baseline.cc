#include "admission/counter_baseline.h"

#include <algorithm>
#include <array>

#include "common/admission_times.h"
#include "common/moving_average.h"

namespace twinstore {
namespace {

// By WorkClass: how much large counter requests, batch work and reports may add to the counters' mean
// latency, as a fraction of the baseline.
constexpr std::array kToleratedIncreases = {1.0, 0.5, 0.375};
// Light counter traffic would stop all other work to save a few clients a few milliseconds. So the fractions
// apply to at least this many requests in progress, or to this latency if that is less.
constexpr double kLightCount = 16;
constexpr double kLightLatencySeconds = 0.1;
// So many requests in progress say nothing about the mean latency.
constexpr double kIgnoredCount = 2;
constexpr double kSurgeFactor = 1.75;
constexpr Duration kUsualRateTimeConstant = 2 * kSlowTimeConstant;

}  // namespace

void CounterBaseline::add_sample(const Sample& sample, Duration elapsed) {
  active_count_ = sample.mean_active_count;
  update_average(requests_per_second_, sample.requests_per_second, elapsed, kFastTimeConstant);
  update_average(latest_per_second_, sample.requests_per_second, elapsed, kFastTimeConstant / 2);
  update_average(usual_per_second_, sample.requests_per_second, elapsed, kUsualRateTimeConstant);
  undisturbed_duration_ = sample.is_undisturbed ? undisturbed_duration_ + elapsed : 0ns;
  // The queues that background work has built take this long to drain.
  const bool is_baseline = undisturbed_duration_ > kTargetLatency;
  if (requests_per_second_ < 1) return;
  // A stall, as in a failover, must not pass for a slower cluster.
  const double max_count = 1.5 * baseline_latency_ * requests_per_second_ + kLightCount;
  const double latency = std::min(active_count_, max_count) / requests_per_second_;
  // The baseline must settle before the windows leave their minimum, which ends the undisturbed samples.
  update_average(recent_latency_, latency, elapsed, is_baseline ? kFastTimeConstant : kSlowTimeConstant);
  baseline_latency_ = is_baseline ? recent_latency_ : std::min(baseline_latency_, recent_latency_);
}

bool CounterBaseline::is_surge() const { return latest_per_second_ > kSurgeFactor * usual_per_second_; }

Duration CounterBaseline::get_mean_latency() const {
  return std::chrono::ceil<Duration>(1.0s * std::max(active_count_ - kIgnoredCount, 0.0) /
                                     std::max(requests_per_second_, 1.0));
}

double CounterBaseline::get_pressure(WorkClass work_class) const {
  const double expected_count = baseline_latency_ * requests_per_second_;
  const double tolerated_increase = kToleratedIncreases.at(static_cast<size_t>(work_class));
  const double light_count = std::clamp(kLightLatencySeconds * requests_per_second_, 1.0, kLightCount);
  return active_count_ / (expected_count + tolerated_increase * std::max(expected_count, light_count));
}

}  // namespace twinstore
