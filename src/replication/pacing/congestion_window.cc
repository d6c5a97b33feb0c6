#include "replication/pacing/congestion_window.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace twinstore {
namespace {

// The tolerated queue is the target plus this share of the base delay, or a multiple of the jitter.
constexpr double kBaseDelayShare = 1.0 / 16;
constexpr int kJitterFactor = 2;
// The median of the probes covers this much jitter. Tolerating a queue for it too delays counters.
constexpr Duration kIgnoredJitter = 1500us;
// It is also multiplied by the mean rate over the sender's own, within these bounds.
constexpr double kMinFairnessFactor = 0.5;
constexpr double kMaxFairnessFactor = 4;
// A sender keeps this share of the mean rate at any delay, since the others would see a queue too.
constexpr double kMinMeanRateShare = 0.5;
// Of one sample in the mean round trip.
constexpr double kSampleWeight = 1.0 / 8;

// Between these numbers of rounds of growth, each multiplies the gain by kAcceleration.
// The higher one is a slow start: an idle window begins there, and only a queue ends it.
constexpr int kSteadyRoundCount = 3;
constexpr int kMaxGrowthRoundCount = 30;
constexpr double kAcceleration = 1.25;
// The most that the growth of one round can add to the link's queue.
constexpr Duration kMaxOvershoot = 15ms;
constexpr double kMinDecreaseFactor = 0.5;
constexpr Duration kMinRoundDuration = 3ms;
// A queue counts once this many samples in a row show it, and it has lasted for this many rounds or this
// long.
constexpr int kQueueSampleCount = 4;
constexpr int kQueueRoundCount = 3;
constexpr Duration kMaxQueueDuration = 40ms;

// The window is restored before the last round, whose samples are still from the drained link.
constexpr int kProbeRoundCount = 3;
// Intervals are this times a power of two, so that senders with different ones still probe together.
constexpr Duration kMinProbeInterval = 256ms;
constexpr int kProbeIntervalRoundCount = 8;
// A sender that is late by more than a round trip and this part of the interval would probe alone, and omits
// the probe.
constexpr int kProbeLatenessDivisor = 16;
// A probe suspects any longer base delay of being a queue, so it succeeds even if half of the senders miss
// it.
constexpr Duration kMaxTrustedBaseDelay = 75ms;
// The base delay rises by more than this factor only if no round trip was shorter for one to two periods.
constexpr double kMaxBaseDelayRise = 1.5;
constexpr Duration kLongPeriod = 500ms;
// On a noisy path the minimum is an outlier. The base delay is then what probes typically find, if that is at
// most this much more.
constexpr Duration kMaxBaseDelaySpread = 10ms;

Duration scale_duration(Duration duration, double factor) {
  return std::chrono::duration_cast<Duration>(duration * factor);
}

}  // namespace

void CongestionWindow::restart(double bytes) {
  bytes_ = bytes;
  growth_round_count_ = kMaxGrowthRoundCount;
}

void CongestionWindow::handle_ack(const Acknowledgement& ack, Time now) {
  const Duration round_trip = std::max<Duration>(ack.round_trip, 1us);
  mean_round_trip_ += scale_duration(std::max<Duration>(now - ack.send_time, 1us) - mean_round_trip_,
                                     ack_time_ ? kSampleWeight : 1);
  ack_time_ = now;
  fragment_bytes_ = static_cast<double>(ack.bytes);
  ++rounds_[0].sample_count;
  for (Duration* minimum : {&rounds_[0].min_round_trip, &probe_minimum_.current, &long_minimum_.current})
    *minimum = std::min(*minimum, round_trip);
  if (is_limited_ && probe_round_count_ == 0) increase({.bytes = ack.bytes, .round_trip = round_trip});
  const bool starts_probe = is_probe_due(ack.cluster_time);
  cluster_time_ = ack.cluster_time;
  if (starts_probe || std::min(ack.send_time, now - kMinRoundDuration) >= rounds_[0].start_time)
    finish_round(now);
  if (starts_probe) start_probe();
}

void CongestionWindow::increase(const Acknowledgement& ack) {
  const double gain = std::pow(kAcceleration, std::max(0, growth_round_count_ - kSteadyRoundCount));
  const double max_growth = std::min(1.0, kMaxOvershoot * 1.0 / ack.round_trip);
  const double growth = std::clamp(gain * (get_delay_limit() * 1.0 / ack.round_trip - 1), 0.0, max_growth);
  set_bytes(bytes_ + (growth * std::min(bytes_, static_cast<double>(ack.bytes))));
}

void CongestionWindow::finish_round(Time now) {
  const Round& current = rounds_[0];
  jitter_.add_sample(current.min_round_trip);
  const Duration limit = get_delay_limit();
  const bool is_slow_start = growth_round_count_ == kMaxGrowthRoundCount;
  if (is_slow_start ? get_recent_round_trip() > limit
                    : current.min_round_trip > (get_base_delay() + limit) / 2) {
    growth_round_count_ = 0;
  } else if (is_limited_ && probe_round_count_ == 0) {
    growth_round_count_ = std::min(growth_round_count_ + 1, kMaxGrowthRoundCount);
  }
  if (probe_round_count_ == 0) {
    // The root, because the next round's samples do not show this decrease yet.
    set_bytes(bytes_ * std::clamp(std::sqrt(limit * 1.0 / get_recent_round_trip()), kMinDecreaseFactor, 1.0));
  } else if (--probe_round_count_ == 1) {
    probe_factor_ = 1;
  } else if (probe_round_count_ == 0) {
    finish_probe();
  }
  if (now >= long_period_end_) {
    long_period_end_ = now + kLongPeriod;
    long_minimum_.start_period();
  }
  std::shift_right(rounds_.begin(), rounds_.end(), 1);
  rounds_[0] = {.start_time = now};
}

Duration CongestionWindow::get_probe_interval() const {
  // A window below the size of a fragment sends less often than once per round trip.
  const Duration round_duration = scale_duration(get_base_delay(), std::max(1.0, fragment_bytes_ / bytes_));
  const Duration min_interval = kProbeIntervalRoundCount * std::max(round_duration, mean_round_trip_);
  return kMinProbeInterval *
         static_cast<int64_t>(std::bit_ceil(static_cast<uint64_t>(min_interval / kMinProbeInterval) + 1));
}

bool CongestionWindow::is_probe_due(Duration cluster_time) const {
  const Duration interval = get_probe_interval();
  const Duration lateness = cluster_time % interval;
  return probe_round_count_ == 0 && cluster_time_ < cluster_time - lateness &&
         lateness <= std::max(interval / kProbeLatenessDivisor, get_recent_round_trip());
}

void CongestionWindow::start_probe() {
  const Duration trusted_delay = std::min(get_base_delay(), kMaxTrustedBaseDelay);
  probe_factor_ = options_.probe_share * std::min(1.0, trusted_delay * 1.0 / get_recent_round_trip());
  probe_round_count_ = kProbeRoundCount;
  probe_minimum_.start_period();
}

void CongestionWindow::finish_probe() {
  probe_minimum_.previous = Duration::max();
  std::shift_right(probe_results_.begin(), probe_results_.end(), 1);
  probe_results_[0] = probe_minimum_.current;
  auto results = probe_results_;
  std::ranges::sort(results);
  typical_probe_result_ = results[results.size() / 2];
}

void CongestionWindow::set_bytes(double bytes) {
  const double min_rate = std::max(conditions_.min_rate, kMinMeanRateShare * conditions_.mean_rate);
  const double min_bytes =
      std::max(conditions_.min_bytes, min_rate * static_cast<double>(get_base_delay() / 1.0s));
  bytes_ = std::min(std::max(bytes, min_bytes), options_.max_bytes);
}

Duration CongestionWindow::get_recent_round_trip() const {
  if (!ack_time_) return kInitialRoundTrip;
  Duration minimum = Duration::max();
  int round_count = 0;
  int sample_count = 0;
  for (const Round& round : rounds_) {
    minimum = std::min(minimum, round.min_round_trip);
    sample_count += round.sample_count;
    const bool is_long =
        ++round_count >= kQueueRoundCount || round.start_time < *ack_time_ - kMaxQueueDuration;
    if (is_long && sample_count >= kQueueSampleCount) break;
  }
  return minimum;
}

Duration CongestionWindow::get_base_delay() const {
  if (!ack_time_) return kInitialRoundTrip;
  const Duration minimum =
      std::min(probe_minimum_.get(), scale_duration(long_minimum_.get(), kMaxBaseDelayRise));
  return std::clamp(typical_probe_result_, minimum, minimum + kMaxBaseDelaySpread);
}

Duration CongestionWindow::get_delay_limit() const {
  const Duration base_delay = get_base_delay();
  const Duration jitter = std::min(jitter_.get_jitter(), conditions_.max_jitter) - kIgnoredJitter;
  const Duration queue = std::max(conditions_.target_delay + scale_duration(base_delay, kBaseDelayShare),
                                  kJitterFactor * jitter);
  const double fairness_factor =
      conditions_.mean_rate == 0
          ? 1
          : std::clamp(conditions_.mean_rate / get_rate(), kMinFairnessFactor, kMaxFairnessFactor);
  return base_delay + scale_duration(queue, fairness_factor);
}

}  // namespace twinstore
