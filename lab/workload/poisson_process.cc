#include "lab/workload/poisson_process.h"

namespace twinstore {

void PoissonProcess::set_rate(double arrivals_per_second) {
  start_due_arrivals();
  timer_.reset();
  rate_ = arrivals_per_second;
  next_start_ = rate_ > 0 ? runtime_.now() : Time::max();
  if (next_start_ == Time::max()) return;
  advance_start_time();
  schedule_next_arrival();
}

void PoissonProcess::advance_start_time() {
  constexpr double kMaxIntervalSeconds = 1e6;
  const std::chrono::duration<double> interval(
      std::min(std::exponential_distribution(rate_)(random_), kMaxIntervalSeconds));
  next_start_ += std::chrono::duration_cast<Duration>(interval);
}

void PoissonProcess::start_due_arrivals() {
  for (const Time now = runtime_.now(); next_start_ <= now; advance_start_time())
    handle_arrival_(next_start_);
}

void PoissonProcess::schedule_next_arrival() {
  runtime_.schedule(std::max(next_start_ - runtime_.now(), Duration{}), timer_.bind([this] {
    start_due_arrivals();
    schedule_next_arrival();
  }));
}

}  // namespace twinstore
