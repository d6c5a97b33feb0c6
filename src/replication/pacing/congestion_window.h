#pragma once

#include <array>

#include "replication/pacing/jitter_meter.h"

namespace twinstore {

// The bytes that one sender may have in flight across the link. The window grows while round trips are
// shorter than the path's base delay plus a tolerated queue, and shrinks while all of them are longer.
//
// The base delay is measured, not remembered. A few times a second every window in the cluster probes at the
// same moment: it shrinks for two round trips, by enough to drain the queue that it suspects. A delay that
// remains is not their queue. journal/decisions/congestion-window.md has the measurements.
class CongestionWindow {
 public:
  struct Options {
    // A probe leaves this share of what the link carries, if all delay above the base is a queue.
    double probe_share = 0;
    double max_bytes = 0;
  };

  // What a sender knows from other sources than its acknowledgements. Rates are in bytes per second.
  struct Conditions {
    // The queue that is tolerated on a short path without jitter.
    Duration target_delay{};
    // Both are kept at any delay.
    double min_bytes = 0;
    double min_rate = 0;
    // The mean get_rate() of the senders with which this one is to share the link equally, or 0.
    double mean_rate = 0;
    // The window tolerates a queue of twice the jitter, up to this jitter.
    Duration max_jitter{};
  };

  struct Acknowledgement {
    size_t bytes = 0;
    // Of the latest fragment that it covers.
    Time send_time{};
    // The sender may correct it for delays that it knows not to be the link's.
    Duration round_trip{};
    // The ElapsedClock's reading, which aligns the probes.
    Duration cluster_time{};
  };

  explicit CongestionWindow(const Options& options) : options_(options) {}

  // Begins a slow start from `bytes`. Call it before the first fragment.
  void restart(double bytes);
  // Call after each series of fragments. `is_limited` means that the window has no room for a further
  // fragment.
  void finish_sending(bool is_limited) { is_limited_ = is_limited; }
  void handle_ack(const Acknowledgement& ack, Time now);
  void set_conditions(const Conditions& conditions) { conditions_ = conditions; }

  [[nodiscard]] size_t get_bytes() const { return static_cast<size_t>(bytes_ * probe_factor_); }
  // Without the reduction by a probe.
  [[nodiscard]] double get_full_bytes() const { return bytes_; }
  // Whether it has been neither full nor acknowledged since `time`.
  [[nodiscard]] bool is_idle_since(Time time) const { return !is_limited_ && ack_time_ < time; }
  // What the window carries in a mean round trip, in bytes per second.
  [[nodiscard]] double get_rate() const { return bytes_ / (mean_round_trip_ / 1.0s); }
  // As measured, without the sender's corrections.
  [[nodiscard]] Duration get_mean_round_trip() const { return mean_round_trip_; }
  // The shortest of the last few rounds.
  [[nodiscard]] Duration get_recent_round_trip() const;
  [[nodiscard]] Duration get_base_delay() const;

 private:
  // Stands for the round trip until the first acknowledgement.
  static constexpr Duration kInitialRoundTrip = 100ms;

  // A round ends with the acknowledgement of a fragment that was sent in it.
  struct Round {
    Time start_time = Time::min();
    Duration min_round_trip = Duration::max();
    int sample_count = 0;
  };

  // The shortest round trips of the current and the previous period.
  struct PeriodMinimum {
    Duration current = Duration::max();
    Duration previous = Duration::max();

    [[nodiscard]] Duration get() const { return std::min(current, previous); }
    void start_period() { previous = std::exchange(current, Duration::max()); }
  };

  // The base delay plus the tolerated queue.
  [[nodiscard]] Duration get_delay_limit() const;
  void set_bytes(double bytes);
  void increase(const Acknowledgement& ack);
  void finish_round(Time now);
  [[nodiscard]] Duration get_probe_interval() const;
  [[nodiscard]] bool is_probe_due(Duration cluster_time) const;
  void start_probe();
  void finish_probe();

  const Options options_;
  double bytes_ = 0;
  bool is_limited_ = false;
  Conditions conditions_;
  // Of the latest acknowledgement.
  std::optional<Time> ack_time_;
  Duration cluster_time_{};
  double fragment_bytes_ = 0;
  Duration mean_round_trip_ = kInitialRoundTrip;

  // The current one first.
  std::array<Round, 5> rounds_;
  // Of the rounds' shortest round trips.
  JitterMeter jitter_;
  // The consecutive rounds in which the window was the limit, and far from the tolerated queue.
  int growth_round_count_ = 0;

  // Each probe starts a period, and discards the previous one when it ends.
  PeriodMinimum probe_minimum_;
  // The shortest round trips of the last few probes, the latest first, and their median.
  std::array<Duration, 5> probe_results_{};
  Duration typical_probe_result_{};
  // The rounds that remain of the probe.
  int probe_round_count_ = 0;
  double probe_factor_ = 1;
  // It bounds the base delay while live traffic has a queue, which no probe drains.
  PeriodMinimum long_minimum_;
  Time long_period_end_ = Time::min();
};

}  // namespace twinstore
