#include "replication/pacing/link_window.h"

#include <cmath>

namespace twinstore {
namespace {

// A delay is a queue above the sum of this time, a fraction of the round trip and some variations. The
// variation is bounded, so that the bursts of live data do not pass for jitter. A lower threshold mistakes
// the senders' own processing for a queue: see journal/decisions/repair-latency.md.
constexpr Duration kMinThreshold = 500us;
constexpr int kRoundTripDivisor = 8;
constexpr int kVariationFactor = 2;
constexpr Duration kMaxVariation = 2ms;
// A decrease leaves this share of the link free, so that the minimum round trip shows again.
constexpr double kFreeShare = 0.16;
// What a decrease leaves at least. The first may be the answer to a burst that passes by itself.
constexpr double kMinFirstDecreaseFactor = 0.8;
constexpr double kMinDecreaseFactor = 0.5;
// After a decrease, each increase is this many times the previous one.
constexpr double kMinGrowthStep = 0.01;
constexpr double kGrowthAcceleration = 1.15;
constexpr double kMaxGrowthStep = 0.25;
// Each increase also moves the window this far toward the mean.
constexpr double kConvergenceStep = 0.1;
// The window grows until it covers the round trip and this much, for threads that wake late.
constexpr Duration kMaxWindowSlack = 40ms;
// The decrease while there is nothing to send, because others take over an unused share.
constexpr double kIdleDecay = 0.02;

}  // namespace

void LinkWindow::add_sample(const Sample& sample) {
  delay_.add_sample(sample.round_trip_time, kMaxVariation);
  const Duration threshold =
      kMinThreshold + delay_.get_minimum() / kRoundTripDivisor + kVariationFactor * delay_.get_variation();
  const Duration queue = std::min(delay_.get_queue(), delay_.get_previous_queue());
  if (sample.must_yield) {
    rate_ = std::max(rate_ / 2, sample.min_rate);
    growth_step_ = kMinGrowthStep;
  } else if (rate_ == 0 || (!sample.has_queued_data && sample.sent_bytes == 0)) {
    rate_ = std::max(rate_ * (1 - kIdleDecay), sample.initial_rate);
    growth_step_ = kMaxGrowthStep;
  } else if (pending_sample_count_ > 0) {
    --pending_sample_count_;
  } else if (queue > threshold) {
    decrease_rate(sample, queue);
  } else if (delay_.get_queue() <= threshold && sample.has_queued_data) {
    increase_rate(sample);
  }
}

void LinkWindow::decrease_rate(const Sample& sample, Duration queue) {
  // A delay that outlasts the lowest rate is not this sender's.
  if (rate_ <= sample.min_rate) {
    delay_.reset_minimum();
    growth_step_ = kMaxGrowthStep;
    return;
  }
  // Halfway to the mean, which keeps the sum. A sender with a bottleneck of its own is not drawn up far.
  const double fair_rate = std::min((rate_ + sample.mean_rate) / 2, 1.5 * rate_);
  const double unqueued_share = delay_.get_minimum() * 1.0 / (delay_.get_minimum() + queue);
  const double min_factor =
      std::exchange(has_decreased_, true) ? kMinDecreaseFactor : kMinFirstDecreaseFactor;
  rate_ = std::max(fair_rate * std::max(unqueued_share * (1 - kFreeShare), min_factor), sample.min_rate);
  growth_step_ = kMinGrowthStep;
  pending_sample_count_ = delay_.count_feedback_samples(sample.interval);
}

void LinkWindow::increase_rate(const Sample& sample) {
  const Duration round_trip_time = delay_.get_minimum();
  const double sent_rate = static_cast<double>(sample.sent_bytes) / (sample.interval / 1.0s);
  const bool is_used = rate_ < 2 * sample.initial_rate ||
                       rate_ * round_trip_time < 2 * sent_rate * (round_trip_time + kMaxWindowSlack);
  has_decreased_ = false;
  if (!is_used) return;
  rate_ = std::lerp(rate_, std::clamp(sample.mean_rate, rate_ / 2, 2 * rate_), kConvergenceStep);
  rate_ += rate_ * growth_step_ / delay_.count_feedback_samples(sample.interval);
  growth_step_ = std::min(growth_step_ * kGrowthAcceleration, kMaxGrowthStep);
}

}  // namespace twinstore
