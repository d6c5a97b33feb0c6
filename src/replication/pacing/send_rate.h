#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <utility>

#include "common/runtime.h"

namespace twinstore {

// The rate at which one node sends bulk data over one path. It stays a little below the rate at which a queue
// last began to build, and probes upwards every few seconds, at first slowly and then ever faster.
//
// The signal is the shortest heartbeat round trip over the whole path, against its own recent minimum and
// variation. A queue delays every heartbeat; jitter, a slow peer and a short pause do not. A delay that
// remains at the lowest rate is the path's own. journal/decisions/bulk-transfer.md has the measurements.
class SendRate {
 public:
  // Of one heartbeat interval, which is also the delay of the feedback and the unit of every gain.
  struct Sample {
    Duration interval{};
    Duration round_trip_time{};
    // Data was sent, or waits.
    bool is_active = false;
    // The rate held the data back, and at least half of it was used.
    bool is_limited = false;
    // A rate that the path is assumed to carry.
    double initial_rate = 0;
    // The share that is kept at any delay.
    double min_rate = 0;
    // A longer delay is a queue, however much the samples vary. At least 1 ms.
    Duration max_threshold{};
    // Of all active senders on the path, which converge to equal rates.
    double mean_rate = 0;
    uint64_t sent_bytes = 0;
    // The path is full, and live traffic suffers. A shallow or a constantly full buffer hides this from
    // `round_trip_time`.
    bool must_yield = false;
  };

  void add_sample(const Sample& sample);
  // In bytes per second.
  [[nodiscard]] double get_rate() const { return rate_; }
  [[nodiscard]] Duration get_min_round_trip_time() const {
    return std::ranges::min(minimum_round_trip_times_);
  }

 private:
  // Returns how far the round trip exceeds the recent minimum.
  Duration measure_queue(Duration round_trip_time);
  // The longest delay that is no queue.
  [[nodiscard]] Duration get_threshold(const Sample& sample) const;
  // The samples that pass before one shows a change of the rate.
  [[nodiscard]] int count_feedback_samples(const Sample& sample) const;
  void increase_rate(const Sample& sample);
  void yield_rate(const Sample& sample);
  void decrease_rate(const Sample& sample, Duration queue, Duration growth);

  double rate_ = 0;
  // As of the previous sample. It is the rate whose effect the next one shows.
  double previous_rate_ = 0;
  // While a queue drains, the rate to return to; otherwise 0.
  double resume_rate_ = 0;
  // A moving average of what was sent, which is below `rate_` while the path holds the data back.
  double achieved_rate_ = 0;
  bool is_yielding_ = false;
  // The next increase, as a fraction of the rate.
  double growth_step_ = 0;
  // The samples that the latest decrease cannot have affected yet.
  int pending_sample_count_ = 0;
  // `rate_` and `growth_step_` before the latest decrease, if it was the first for its queue.
  std::optional<std::pair<double, double>> state_before_queue_;

  // Of the current and the previous period.
  std::array<Duration, 2> minimum_round_trip_times_{Duration::max(), Duration::max()};
  int sample_count_ = 0;
  Duration previous_queue_{};
  // The typical difference between consecutive samples.
  Duration variation_{};
};

}  // namespace twinstore
