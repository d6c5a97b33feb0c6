#include "admission/latency_limit.h"

#include <algorithm>
#include <array>

#include "common/admission_times.h"
#include "common/check.h"
#include "common/moving_average.h"

namespace twinstore {
namespace {

// The unloaded latency counts as within these bounds.
constexpr double kMinUnloadedSeconds = 0.025;
constexpr double kMaxUnloadedSeconds = 0.6;
// By LoadStage, how much the target exceeds the unloaded latency. Without a sign of a backlog, a long latency
// is probably a slow machine's, and a lower limit would not shorten it. With one, the target must stay below
// the clients' hedge delay.
constexpr std::array<Duration, 4> kAllowedDelays = {475ms, 125ms, 125ms, 75ms};
// So that one request that waited out a fault does not outweigh many others.
constexpr double kMaxSampleSeconds = 1.25;
static_assert(kMaxUnloadedSeconds + kAllowedDelays[0] / 1.0s < kMaxSampleSeconds);
// The means cover as many requests as are in progress, and at least this many.
constexpr double kMinSampleCount = 8;
// The limit exceeds the estimate by this many requests, which makes the shares of the nodes converge.
constexpr double kExtraCount = 1;
constexpr double kMaxCount = 4096;
// Until the window is saturated, the limit is at least this count, and carries this multiple of the usual
// rate.
constexpr double kMinCount = 8;
constexpr double kUsualRateFactor = 2;
// The unloaded latency follows a longer latency this slowly, so that the start of a surge does not raise it.
constexpr Duration kRiseTimeConstant = 2 * kSlowTimeConstant;

// A saturated window needs no probe while the unloaded latency is within this factor of its minimum, and the
// latency within it of the target.
constexpr double kProbeTolerance = 1.15;
constexpr Duration kProbePeriod = 4s;
constexpr int kMinProbeSampleCount = 4;
// A probe that leaves this fraction of the latency has found no backlog.
constexpr double kUnchangedFraction = 0.8;

}  // namespace

LatencyLimit::LatencyLimit()
    : mean_seconds_(kMinUnloadedSeconds),
      unloaded_seconds_(kMinUnloadedSeconds),
      conditions_{.shared_latency = get_unloaded_latency()} {
  mean_concurrency_ = kMinCount * kMinUnloadedSeconds / divide_durations(get_target(), 1s);
}

Duration LatencyLimit::get_target() const {
  return conditions_.shared_latency + kAllowedDelays.at(static_cast<size_t>(conditions_.stage));
}

Duration LatencyLimit::get_unloaded_latency() const {
  return std::chrono::ceil<Duration>(1s * unloaded_seconds_);
}

double LatencyLimit::compute_limit(Duration latency) const {
  return std::min(mean_concurrency_ / mean_seconds_ * divide_durations(latency, 1s) + kExtraCount, kMaxCount);
}

double LatencyLimit::get_limit() const {
  const double limit = compute_limit(get_target());
  if (conditions_.stage >= LoadStage::kSaturated) return limit;
  // A longer latency at the usual rate may be no backlog. The target needs time to follow it.
  const double usual_count = conditions_.usual_rate * std::min(mean_seconds_, kMaxUnloadedSeconds);
  return std::clamp(std::max(kUsualRateFactor * usual_count, kMinCount), limit, kMaxCount);
}

double LatencyLimit::get_current_limit() const {
  return probe_ ? compute_limit(conditions_.shared_latency / 2) : get_limit();
}

void LatencyLimit::add_sample(const Sample& sample, Time now) {
  const double seconds =
      std::clamp(divide_durations(now - sample.start_time - sample.lock_wait, 1s), 1e-6, kMaxSampleSeconds);
  if (probe_) return add_probe_sample(sample, seconds, now);
  if (sample.start_time < probe_end_time_) return;
  const double weight = 1 / std::max(kMinSampleCount, mean_concurrency_);
  mean_concurrency_ = std::lerp(mean_concurrency_, static_cast<double>(sample.concurrency), weight);
  mean_seconds_ = std::lerp(mean_seconds_, seconds, weight);
  has_new_sample_ = true;
}

void LatencyLimit::add_probe_sample(const Sample& sample, double seconds, Time now) {
  if (sample.start_time < probe_->start_time) return;
  probe_->total_seconds += seconds;
  if (++probe_->sample_count < std::max<double>(kMinProbeSampleCount, get_current_limit())) return;
  TWINSTORE_PROBE("admission.finish_latency_probe");
  const double probed_seconds = probe_->total_seconds / probe_->sample_count;
  // A value in between may be the rest of the backlog, and a few quick requests prove little.
  if (probed_seconds < unloaded_seconds_ || probed_seconds > kUnchangedFraction * mean_seconds_) {
    unloaded_seconds_ =
        std::clamp(std::max(probed_seconds, unloaded_seconds_ / 2), kMinUnloadedSeconds, kMaxUnloadedSeconds);
  }
  probe_end_time_ = now;
  probe_.reset();
}

void LatencyLimit::adjust(const Conditions& conditions, Time now) {
  // The wall clocks make the nodes probe at the same time.
  const auto get_period = [](const Conditions& state) { return state.wall_micros / (kProbePeriod / 1us); };
  if (conditions.stage < LoadStage::kSaturated) {
    probe_.reset();
  } else if (!probe_ && get_period(conditions) != get_period(conditions_) &&
             (conditions.shared_latency / 1.0s > kProbeTolerance * kMinUnloadedSeconds ||
              mean_seconds_ > kProbeTolerance * (get_target() / 1.0s))) {
    probe_ = {.start_time = now};
  }
  conditions_ = conditions;
  if (!std::exchange(has_new_sample_, false)) return;
  const bool keeps_up = !conditions.has_waiting_requests && conditions.stage < LoadStage::kSaturated &&
                        !conditions.is_any_node_overloaded;
  if (!keeps_up && mean_seconds_ > unloaded_seconds_) return;
  update_average(unloaded_seconds_, std::clamp(mean_seconds_, kMinUnloadedSeconds, kMaxUnloadedSeconds),
                 conditions.elapsed,
                 mean_seconds_ > unloaded_seconds_ ? kRiseTimeConstant : kFastTimeConstant);
}

}  // namespace twinstore
