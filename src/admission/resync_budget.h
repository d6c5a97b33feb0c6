#pragma once

#include "admission/delay_window.h"
#include "admission/rate_budget.h"

namespace twinstore {

// Resynchronization's share of one disk or of one node's CPU: a byte rate that follows the queueing delay,
// and a minimum share of the time for when other work keeps that delay above the target.
class ResyncBudget {
 public:
  ResyncBudget();

  // Zero if a fetch may start now; otherwise the time until one may.
  Duration get_wait(Time now);
  // Returns whether the fetch is to be charged. The minimum share is free, or its debt would outlast the
  // congestion.
  bool begin_fetch(Time now);
  // From `pause_end_time` on, one fetch may start without budget.
  void end_fetch(Time pause_end_time);
  void charge(double bytes) { rate_.charge(bytes); }
  void add_source_delay(Duration delay);
  // Call once per heartbeat interval. Follows the longer of `local_delay` and the sources' delay.
  void adjust(Duration local_delay, Duration target);

  [[nodiscard]] double get_rate() const { return rate_.get_rate(); }

 private:
  RateBudget rate_;
  // The longest in the latest interval that had a reply. At a low rate, most intervals have none.
  Duration source_delay_{};
  // In intervals.
  int source_delay_age_ = 0;
  DelayWindow delays_;
  int active_count_ = 0;
  Time pause_end_time_{};
};

}  // namespace twinstore
