#include "replication/pacing/send_rate.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "common/admission_times.h"
#include "common/moving_average.h"

namespace twinstore {
namespace {

// The share of the measured capacity that is left free.
constexpr double kSlack = 0.06;
// After a queue, each increase is this many times the previous one. The slack is used up in 2 s.
constexpr double kMinGrowthStep = 0.0002;
constexpr double kGrowthAcceleration = 1.07;
constexpr double kMaxGrowthStep = 0.15;
// The increase of a sender that has half of the mean rate or less.
constexpr double kCatchUpStep = 0.02;
// The decrease while there is nothing to send, because others take over an unused share.
constexpr double kIdleDecay = 0.02;
// A queue is to drain in this many samples.
constexpr int kDrainSampleCount = 5;
// The minimum covers one to two periods of this many samples, and the variation a tenth of one.
constexpr int kPeriodSampleCount = 200;
// The threshold is half of the round trip plus this many variations.
constexpr int kVariationFactor = 5;
constexpr Duration kMinThreshold = 1ms;
// After yielding, the rate resumes at this fraction of the achieved one, less kYieldDecay for each sample.
constexpr double kYieldResumeFraction = 0.7;
constexpr double kYieldDecay = 0.02;

}  // namespace

Duration SendRate::measure_queue(Duration round_trip_time) {
  auto& [current, previous] = minimum_round_trip_times_;
  if (++sample_count_ % kPeriodSampleCount == 0) previous = std::exchange(current, Duration::max());
  current = std::min(current, round_trip_time);
  return round_trip_time - std::min(current, previous);
}

Duration SendRate::get_threshold(const Sample& sample) const {
  return std::clamp(get_min_round_trip_time() / 2 + kVariationFactor * variation_, kMinThreshold,
                    sample.max_threshold);
}

int SendRate::count_feedback_samples(const Sample& sample) const {
  return 1 + static_cast<int>(get_min_round_trip_time() / sample.interval);
}

void SendRate::add_sample(const Sample& sample) {
  const Duration queue = measure_queue(sample.round_trip_time);
  const Duration previous_queue = std::exchange(previous_queue_, queue);
  const Duration threshold = get_threshold(sample);
  const double rate = rate_;
  if (resume_rate_ == 0) {
    const Duration difference = std::min(std::chrono::abs(queue - previous_queue), threshold);
    variation_ += (difference - variation_) / (kPeriodSampleCount / 10);
  }
  update_average(achieved_rate_, static_cast<double>(sample.sent_bytes) / (sample.interval / 1.0s),
                 sample.interval, kFastTimeConstant);

  if (sample.must_yield && rate_ != 0) {
    yield_rate(sample);
  } else if (!sample.is_active || rate_ == 0) {
    rate_ = std::max(rate_ * (1 - kIdleDecay), sample.initial_rate);
    growth_step_ = std::min(growth_step_ * kGrowthAcceleration, kMaxGrowthStep);
    resume_rate_ = 0;
    if (rate_ == sample.initial_rate) growth_step_ = kMaxGrowthStep;
  } else if (pending_sample_count_ > 0) {
    --pending_sample_count_;
    // The delay ended before the decrease could end it, so it was no queue.
    if (queue <= threshold && state_before_queue_) {
      std::tie(rate_, growth_step_) = *state_before_queue_;
      resume_rate_ = 0;
    }
  } else if (std::min(queue, previous_queue) > threshold) {
    decrease_rate(sample, queue, queue - previous_queue);
  } else if (queue <= threshold) {
    increase_rate(sample);
  }
  previous_rate_ = rate;
  is_yielding_ = sample.must_yield;
}

void SendRate::yield_rate(const Sample& sample) {
  const double resume_rate = resume_rate_ == 0 ? rate_ : resume_rate_;
  resume_rate_ = is_yielding_ ? resume_rate * (1 - kYieldDecay)
                              : std::min(resume_rate, kYieldResumeFraction * achieved_rate_);
  resume_rate_ = std::max(resume_rate_, sample.min_rate);
  rate_ = std::max(std::min(rate_, resume_rate_) / 2, sample.min_rate);
  growth_step_ = kMinGrowthStep;
  pending_sample_count_ = 0;
  state_before_queue_.reset();
}

void SendRate::increase_rate(const Sample& sample) {
  if (resume_rate_ != 0) rate_ = std::exchange(resume_rate_, 0);
  if (!sample.is_limited) return;
  const double catch_up_step = kCatchUpStep * std::min(sample.mean_rate / rate_ - 1, 1.0);
  rate_ += rate_ * std::max(growth_step_, catch_up_step) / count_feedback_samples(sample);
  growth_step_ = std::min(growth_step_ * kGrowthAcceleration, kMaxGrowthStep);
}

void SendRate::decrease_rate(const Sample& sample, Duration queue, Duration growth) {
  const double capacity = previous_rate_ / (1 + std::clamp(growth * 1.0 / sample.interval, 0.0, 1.0));
  const double drain_fraction = std::min(queue * 1.0 / (kDrainSampleCount * sample.interval), 0.5);
  state_before_queue_.reset();
  if (resume_rate_ == 0) {
    state_before_queue_ = {rate_, growth_step_};
    // Halfway to the mean, which keeps the sum. A sender with a bottleneck of its own is not drawn up far.
    const double fairness = std::min((1 + sample.mean_rate / rate_) / 2, 1 + 2 * kSlack);
    resume_rate_ = capacity * (1 - kSlack) * fairness;
    rate_ = std::min(resume_rate_, capacity * (1 - kSlack)) * (1 - drain_fraction);
    growth_step_ = kMinGrowthStep;
  } else if (growth > get_threshold(sample)) {
    resume_rate_ = std::min(resume_rate_, capacity);
    rate_ = capacity / 2;
  } else if (-growth < queue / (4 * kDrainSampleCount)) {
    rate_ /= 2;
  }
  pending_sample_count_ = count_feedback_samples(sample);
  if (rate_ < sample.min_rate) {
    rate_ = sample.min_rate;
    resume_rate_ = 0;
    // A delay that outlasts a fall to a fraction of the initial rate is not this sender's.
    if (rate_ < sample.initial_rate) {
      minimum_round_trip_times_.fill(sample.round_trip_time);
      growth_step_ = kMaxGrowthStep;
    }
  }
}

}  // namespace twinstore
