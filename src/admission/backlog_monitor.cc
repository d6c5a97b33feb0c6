#include "admission/backlog_monitor.h"

#include <algorithm>
#include <utility>

#include "common/admission_times.h"
#include "common/moving_average.h"

namespace twinstore {
namespace {

// A queue of at least the limit and this count is standing once it has not shrunk during this much usual
// service, and during one latency.
constexpr double kMinStandingCount = 8;
constexpr Duration kMinStandingDuration = 5 * kLoadSampleInterval / 2;
// It is an overload once what has arrived since then takes this long to serve: after 0.9 s at 1.1 times the
// capacity. A surge leaves less doubt about the cause.
constexpr Duration kOverloadWork = 1s;
constexpr Duration kSurgeOverloadWork = 400ms;
static_assert(kMinStandingDuration < kSurgeOverloadWork && kSurgeOverloadWork < kOverloadWork);
// Requests that wait to be read are in no queue of the window, and arrive only as fast as they are served.
constexpr Duration kMinLoopBacklog = 50ms;
// An overload ends when fewer of the arrivals are refused. Bursts alone would otherwise prolong it for ever.
constexpr double kMinRefusedShare = 0.05;
// Service is usual from this fraction of its average rate.
constexpr double kUsualRateFraction = 0.75;
constexpr Duration kRecentRateTimeConstant = kFastTimeConstant / 2;
constexpr Duration kUsualRateTimeConstant = 2 * kSlowTimeConstant;

}  // namespace

void BacklogMonitor::add_sample(const Sample& sample) {
  const double rate = sample.finished_count * divide_durations(1s, sample.elapsed);
  // Requests finish in bursts, above all when they are slow.
  update_average(recent_per_second_, rate, sample.elapsed,
                 std::max(kRecentRateTimeConstant, 2 * sample.latency));
  const bool is_empty = sample.queue_length == 0;
  // A growing window shortens the queue without serving anything.
  const size_t count = sample.queue_length + sample.active_count;
  if (is_empty || count < base_count_ || recent_per_second_ <= kUsualRateFraction * usual_per_second_) {
    base_count_ = count;
    standing_duration_ = {};
  } else if (rate > 0 || sample.loop.busy_fraction > kBusyLoopFraction) {
    // A busy loop is serving even during a long turn in which nothing finishes.
    standing_duration_ += std::min(sample.elapsed, 2 * kLoadSampleInterval);
  }
  loop_backlog_duration_ =
      sample.loop.queueing_delay > kMinLoopBacklog ? loop_backlog_duration_ + sample.elapsed : 0ns;

  const bool is_standing =
      static_cast<double>(sample.queue_length) >= std::max(sample.limit / 2, kMinStandingCount) &&
      standing_duration_ >= std::max(kMinStandingDuration, sample.latency);
  const double excess_count =
      recent_per_second_ *
      divide_durations((sample.is_surge ? kSurgeOverloadWork : kOverloadWork) - standing_duration_, 1s);
  const bool has_surge_filled_loop =
      sample.is_surge && loop_backlog_duration_ > 0ns && sample.loop.busy_fraction > kBusyLoopFraction;
  if (has_surge_filled_loop || (is_standing && static_cast<double>(count - base_count_) >= excess_count)) {
    stage_ = LoadStage::kOverloaded;
  } else if (is_standing || loop_backlog_duration_ >= kMinStandingDuration) {
    stage_ = LoadStage::kSaturated;
  } else if (sample.has_disk_or_link_backlog || sample.is_surge) {
    stage_ = LoadStage::kSuspect;
  } else {
    stage_ = LoadStage::kNormal;
  }
  // It rises faster than it falls, so that it soon follows a growing load and outlasts a pause.
  update_average(
      usual_per_second_, recent_per_second_, sample.elapsed,
      recent_per_second_ > usual_per_second_ && is_empty ? kSlowTimeConstant : kUsualRateTimeConstant);
  for (double* count : {&check_count_, &refusal_count_})
    update_average(*count, 0, sample.elapsed, kFastTimeConstant);
}

void BacklogMonitor::record_refusal(Time now) {
  ++refusal_count_;
  refusal_time_ = now;
}

bool BacklogMonitor::has_recent_refusal(Time now) const {
  return refusal_time_ && now - *refusal_time_ < kSlowTimeConstant;
}

LoadStage BacklogMonitor::get_stage(Time now) const {
  // Refusals keep the queue short, so their share replaces it as the evidence.
  const bool is_shedding = has_recent_refusal(now) && refusal_count_ > kMinRefusedShare * check_count_;
  return is_shedding ? LoadStage::kOverloaded : stage_;
}

}  // namespace twinstore
