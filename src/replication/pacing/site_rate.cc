#include "replication/pacing/site_rate.h"

#include <tuple>

namespace twinstore {
namespace {

// The share of the measured capacity that is left free.
constexpr double kSlack = 0.06;
// After a queue, each increase is this many times the previous one. The slack is used up in 2 s.
constexpr double kMinGrowthStep = 0.0002;
constexpr double kGrowthAcceleration = 1.07;
constexpr double kMaxGrowthStep = 0.15;
// The decrease while there is nothing to send.
constexpr double kIdleDecay = 0.02;
// A queue is to drain in this many samples.
constexpr int kDrainSampleCount = 5;
// The threshold is half of the round trip plus this many variations. Its maximum is low because the minimum
// rate already rules out starvation, and much of the variation comes from the repair's own use of the CPUs.
constexpr int kVariationFactor = 5;
constexpr Duration kMinThreshold = 1ms;
constexpr Duration kMaxThreshold = 3ms;

}  // namespace

Duration SiteRate::get_threshold() const {
  return std::clamp(delay_.get_minimum() / 2 + kVariationFactor * delay_.get_variation(), kMinThreshold,
                    kMaxThreshold);
}

void SiteRate::add_sample(const Sample& sample) {
  delay_.add_sample(sample.round_trip_time, resume_rate_ == 0 ? get_threshold() : 0ns);
  const bool has_queue = delay_.get_queue() > get_threshold();
  const double rate = rate_;
  if (!sample.is_active) {
    rate_ = std::max(rate_ * (1 - kIdleDecay), kMinRate);
    growth_step_ =
        rate_ == kMinRate ? kMaxGrowthStep : std::min(growth_step_ * kGrowthAcceleration, kMaxGrowthStep);
    resume_rate_ = 0;
  } else if (pending_sample_count_ > 0) {
    --pending_sample_count_;
    // The delay ended before the decrease could end it, so it was no queue.
    if (!has_queue && state_before_queue_) {
      std::tie(rate_, growth_step_) = *state_before_queue_;
      resume_rate_ = 0;
    }
  } else if (!has_queue) {
    increase_rate(sample);
  } else if (delay_.get_previous_queue() > get_threshold()) {
    decrease_rate(sample);
  }
  previous_rate_ = rate;
}

void SiteRate::increase_rate(const Sample& sample) {
  if (resume_rate_ != 0) rate_ = std::exchange(resume_rate_, 0);
  if (!sample.is_limited) return;
  rate_ += rate_ * growth_step_ / delay_.count_feedback_samples(sample.interval);
  growth_step_ = std::clamp(growth_step_ * kGrowthAcceleration, kMinGrowthStep, kMaxGrowthStep);
}

void SiteRate::decrease_rate(const Sample& sample) {
  const Duration queue = delay_.get_queue();
  const Duration growth = queue - delay_.get_previous_queue();
  const double capacity = previous_rate_ / (1 + std::clamp(growth * 1.0 / sample.interval, 0.0, 1.0));
  state_before_queue_.reset();
  if (resume_rate_ == 0) {
    state_before_queue_ = {rate_, growth_step_};
    resume_rate_ = capacity * (1 - kSlack);
    rate_ = resume_rate_ * (1 - std::min(queue * 1.0 / (kDrainSampleCount * sample.interval), 0.5));
    growth_step_ = kMinGrowthStep;
  } else if (growth > get_threshold()) {
    resume_rate_ = std::min(resume_rate_, capacity);
    rate_ = capacity / 2;
  } else if (-growth < queue / (4 * kDrainSampleCount)) {
    rate_ /= 2;
  }
  pending_sample_count_ = delay_.count_feedback_samples(sample.interval);
  if (rate_ >= kMinRate) return;
  rate_ = kMinRate;
  resume_rate_ = 0;
}

}  // namespace twinstore
