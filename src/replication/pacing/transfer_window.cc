#include "replication/pacing/transfer_window.h"

#include <algorithm>
#include <cmath>

namespace twinstore {
namespace {

// The limit of the link's queue, which docs/admission.md states.
constexpr Duration kMaxQueue = 25ms;
// A large window tolerates the first queue, and the smallest one the second in addition, so windows converge
// to equal sizes. Both leave room for oscillation, and are far above the target of repairs, which yield.
constexpr Duration kTargetQueue = 7ms;
constexpr Duration kSmallWindowQueue = 8ms;
// Halving the window once in a round would take seconds to drain a longer queue.
constexpr Duration kLongQueue = 2 * kMaxQueue;

// The heartbeats of a site's nodes take more of the link than this window of each.
constexpr double kMinBytes = 1 << 10;
constexpr size_t kWindowFragmentCount = 4;
constexpr double kInitialShareBytes = kWindowFragmentCount * kMinBytes;
// A traffic shaper that lets bursts pass overstates the capacity. These bound the effect on the share, and on
// the minimum window that follows from it.
constexpr double kMaxShareBytes = 1 << 20;
constexpr double kMaxFloorBytes = 32 << 10;
// The share halves in this time while round trips are long, unless an acknowledgement proves it again.
constexpr Duration kShareHalfLife = 500ms;
// Fragments that are sent within this time form a burst.
constexpr Duration kBurstDuration = 1ms;
// On a noisy path, a window keeps its size for this long without data.
constexpr Duration kNoisyIdleTimeout = 1s;
// The resolution of a burst's transmission time.
constexpr Duration kMinTransmissionTime = 250us;

// The maximum fills 10 Gb/s at a round trip of 13 ms.
constexpr CongestionWindow::Options kWindowOptions{.probe_share = 0.6, .max_bytes = 16 << 20};

// A loop's queueing delay is the mean wait for its next turn, which is half a turn. A fragment waits that
// long for its turn, and its acknowledgement for the end of the following one.
constexpr int kLoopDelayFactor = 4;

// The transfers' own queue causes up to this jitter. A window's delay is the longest among its segments, and
// so a multiple of the remaining jitter.
constexpr Duration kQueueJitter = 7ms;
constexpr int kJitterFactor = 5;

// The end of a probe adds a queue of up to half the base delay, which drains by itself.
Duration get_long_round_trip(const CongestionWindow& window) {
  return window.get_base_delay() * 3 / 2 + kLongQueue;
}

// The loops explain a fragment's `round_trip` only as far as the heartbeats do not share it.
Duration subtract_loop_delay(Duration round_trip, const TransferWindow::Acknowledgement& ack) {
  return std::max(round_trip - kLoopDelayFactor * ack.loop_delay, std::min(round_trip, ack.path.round_trip));
}

// The delay that heartbeats share, and that a smaller window would not shorten: the nodes' wait for a
// processor, and the network's jitter.
Duration estimate_noise(const TransferWindow::Acknowledgement& ack) {
  return ack.loop_delay +
         std::clamp<Duration>(kJitterFactor * (ack.path.jitter - kQueueJitter), 0ns, kLongQueue);
}

}  // namespace

TransferWindow::TransferWindow() : window_(kWindowOptions), share_bytes_(kInitialShareBytes) {
  window_.restart(share_bytes_);
}

void TransferWindow::start_sending(Time now) {
  // The other senders have taken this one's part of the queue by then. Noise hides the capacity, and
  // therefore the share.
  if (!idle_time_ || now - *idle_time_ <= (is_noisy_ ? kNoisyIdleTimeout : kMaxQueue)) return;
  window_.restart(share_bytes_);
  peak_.reset();
}

void TransferWindow::finish_sending(size_t unacknowledged_bytes, Time now) {
  window_.finish_sending(unacknowledged_bytes >= get_bytes());
  idle_time_ = unacknowledged_bytes == 0 ? std::optional(idle_time_.value_or(now)) : std::nullopt;
}

void TransferWindow::handle_ack(const Acknowledgement& ack, Time now) {
  update_share(ack, now);
  const Duration noise = estimate_noise(ack);
  is_noisy_ = noise > kTargetQueue;
  const double previous_bytes = window_.get_full_bytes();
  const auto small_window_queue = kSmallWindowQueue * std::sqrt(kMinBytes / previous_bytes);
  // Jitter must not raise it: a long queue jitters too, and would then sustain itself.
  const double min_bytes =
      std::clamp(std::max(share_bytes_ / 2, kMaxFloorBytes * (ack.loop_delay * 1.0 / kMaxQueue)), kMinBytes,
                 kMaxFloorBytes);
  window_.set_conditions({.target_delay = kTargetQueue + duration_cast<Duration>(small_window_queue) + noise,
                          .min_bytes = min_bytes,
                          .max_jitter = kMaxQueue});
  const Duration round_trip = subtract_loop_delay(now - ack.send_time, ack);
  window_.handle_ack({ack.bytes, ack.send_time, round_trip, ack.cluster_time}, now);
  // Half of a window is safe to give up before the heartbeats show the queue.
  if (round_trip > get_long_round_trip(window_) + 2 * noise) {
    const double bytes = previous_bytes - static_cast<double>(ack.bytes) / 2;
    window_.restart(std::min(std::max(bytes, min_bytes), window_.get_full_bytes()));
  }
  handle_delay(std::min(round_trip, ack.path.round_trip), noise, previous_bytes);
}

void TransferWindow::update_share(const Acknowledgement& ack, Time now) {
  const Duration delay = now - ack.send_time - ack.path.min_round_trip;
  const Duration elapsed = now - std::max(std::exchange(ack_time_, now), ack.send_time);
  if (now - ack.send_time > window_.get_base_delay() + kTargetQueue)
    share_bytes_ *= std::exp2(-(elapsed * 1.0 / kShareHalfLife));
  if (ack.send_time < burst_time_ || ack.send_time > burst_time_ + kBurstDuration) {
    burst_time_ = ack.send_time;
    burst_bytes_ = 0;
  }
  burst_bytes_ += ack.bytes;
  // The link took at most this long for the burst. Any other delay only lowers the proved capacity.
  const Duration transmission_time = ack.send_time - burst_time_ + std::max(delay, kMinTransmissionTime);
  const double queue_bytes = static_cast<double>(burst_bytes_) * (kMaxQueue * 1.0 / transmission_time);
  share_bytes_ = std::clamp(std::max(share_bytes_, queue_bytes / static_cast<double>(ack.path.sender_count)),
                            kMinBytes, kMaxShareBytes);
}

void TransferWindow::handle_delay(Duration round_trip, Duration noise, double previous_bytes) {
  const Duration base_delay = window_.get_base_delay();
  const bool is_queue_long = round_trip > get_long_round_trip(window_) + kLoopDelayFactor * noise;
  if (!peak_) {
    if (!is_queue_long && window_.get_full_bytes() >= previous_bytes) return;
    peak_ = {previous_bytes, share_bytes_, base_delay};
  }
  peak_->max_round_trip = std::max(peak_->max_round_trip, round_trip);
  if (base_delay > std::max(peak_->base_delay + kMaxQueue, peak_->max_round_trip * 2 / 3)) {
    // The probes have found that the route is longer.
    window_.restart(peak_->window_bytes);
    share_bytes_ = std::exchange(peak_, std::nullopt)->share_bytes;
  } else if (is_queue_long) {
    const double factor = (base_delay + kTargetQueue) * 1.0 / round_trip;
    window_.restart(std::clamp(peak_->window_bytes * factor, kMinBytes, window_.get_full_bytes()));
    share_bytes_ = std::min(share_bytes_, window_.get_full_bytes());
  } else if (window_.get_full_bytes() > previous_bytes) {
    peak_.reset();
  }
}

size_t TransferWindow::get_fragment_bytes() const {
  return std::clamp(get_bytes() / kWindowFragmentCount + 1, static_cast<size_t>(kMinBytes),
                    kMaxFragmentBytes);
}

}  // namespace twinstore
