#pragma once

#include <optional>

#include "replication/pacing/path_delay.h"

namespace twinstore {

// The repair data that one node may have in flight across the link. The nodes' windows together stay near
// what the link carries in a round trip.
//
// A burst of live data delays the acknowledgements, and so stops the repair within one round trip. A rate
// would keep adding to the burst's queue until the next sample, and then take long to drain it.
// journal/decisions/link-window.md has the measurements.
class LinkWindow {
 public:
  // Of one heartbeat interval.
  struct Sample {
    Duration interval{};
    // The shortest of all heartbeats and fragments. A queue delays them all, and jitter or a slow peer does
    // not.
    Duration round_trip_time{};
    bool has_queued_data = false;
    uint64_t sent_bytes = 0;
    // In bytes per round trip time: what the link is assumed to carry, what is kept at any delay, and the
    // mean of the site's active senders.
    double initial_rate = 0;
    double min_rate = 0;
    double mean_rate = 0;
    // The link is full, and counters suffer. A shallow or a constantly full buffer hides this from
    // `round_trip_time`.
    bool must_yield = false;
  };

  void add_sample(const Sample& sample);
  // The window divided by the shortest round trip, in bytes per second. Late threads make the real rate
  // lower.
  [[nodiscard]] double get_rate() const { return rate_; }
  [[nodiscard]] Duration get_min_round_trip_time() const { return delay_.get_minimum(); }

 private:
  void decrease_rate(const Sample& sample, Duration queue);
  void increase_rate(const Sample& sample);

  PathDelay delay_;
  double rate_ = 0;
  // The next increase, as a fraction of the rate.
  double growth_step_ = 0;
  // Since the last increase.
  bool has_decreased_ = false;
  // The samples that the latest decrease cannot have affected yet.
  int pending_sample_count_ = 0;
};

}  // namespace twinstore
