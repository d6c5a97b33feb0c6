#pragma once

#include <random>

#include "common/runtime.h"

namespace twinstore {

// Open-loop arrivals. Each start time follows from the previous one, not from the clock, so a slow generator
// adds to the measured latency instead of lowering the rate. Call from the event loop.
class PoissonProcess {
 public:
  using ArrivalHandler = std::function<void(Time scheduled_start)>;

  PoissonProcess(Runtime& runtime, uint64_t seed, ArrivalHandler handle_arrival)
      : runtime_(runtime), random_(seed), handle_arrival_(std::move(handle_arrival)) {}

  // A rate of 0 stops the arrivals. Those that are overdue start first.
  void set_rate(double arrivals_per_second);

 private:
  void advance_start_time();
  void start_due_arrivals();
  void schedule_next_arrival();

  Runtime& runtime_;
  std::mt19937_64 random_;
  ArrivalHandler handle_arrival_;
  double rate_ = 0;
  Time next_start_ = Time::max();
  Lifetime timer_;
};

}  // namespace twinstore
