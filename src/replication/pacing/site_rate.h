#pragma once

#include <optional>

#include "replication/pacing/path_delay.h"

namespace twinstore {

// The rate at which one node sends repair data inside its site. It stays a little below the rate at which a
// queue last began to build, and probes upwards every few seconds, at first slowly and then ever faster.
//
// The signal is the shortest heartbeat round trip in the site, against its own recent minimum and variation.
// journal/decisions/bulk-transfer.md has the measurements.
class SiteRate {
 public:
  // In bytes per second. It passes on a node's share of a 10 Gb/s link, and takes half of a 1 Gb/s port.
  static constexpr double kMinRate = 64e6;

  // Of one heartbeat interval, which is also the delay of the feedback and the unit of every gain.
  struct Sample {
    Duration interval{};
    Duration round_trip_time{};
    // Data was sent, or waits.
    bool is_active = false;
    // The rate held the data back, and at least half of it was used.
    bool is_limited = false;
  };

  void add_sample(const Sample& sample);
  // In bytes per second.
  [[nodiscard]] double get_rate() const { return rate_; }

 private:
  // The longest delay that is no queue.
  [[nodiscard]] Duration get_threshold() const;
  void increase_rate(const Sample& sample);
  void decrease_rate(const Sample& sample);

  PathDelay delay_;
  double rate_ = kMinRate;
  // As of the previous sample. It is the rate whose effect the next one shows.
  double previous_rate_ = kMinRate;
  // While a queue drains, the rate to return to; otherwise 0.
  double resume_rate_ = 0;
  // The next increase, as a fraction of the rate.
  double growth_step_ = 0;
  // The samples that the latest decrease cannot have affected yet.
  int pending_sample_count_ = 0;
  // `rate_` and `growth_step_` before the latest decrease, if it was the first for its queue.
  std::optional<std::pair<double, double>> state_before_queue_;
};

}  // namespace twinstore
