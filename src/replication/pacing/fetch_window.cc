#include "replication/pacing/fetch_window.h"

#include <algorithm>
#include <utility>

#include "common/admission_times.h"
#include "common/moving_average.h"

namespace twinstore {
namespace {

// The limit doubles in this time at pressure 0, and halves in it at pressure 2 or more.
constexpr Duration kDoublingTime = 200ms;
// A limit above this is removed.
constexpr double kMaxFiniteLimit = 16;

}  // namespace

void FetchWindow::update_debt(Time now) {
  const double seconds = divide_durations(now - std::exchange(debt_time_, now), 1s);
  // A pause ends only at an adjustment. The credit lets short fetches make up for that.
  const double max_credit = limit_ * divide_durations(kLoadSampleInterval, 1s);
  debt_ = limit_ >= 1 ? 0 : std::max(debt_ + ((std::min(active_count_, 1) - limit_) * seconds), -max_credit);
}

void FetchWindow::add_fetches(int count, Time now) {
  update_debt(now);
  active_count_ += count;
}

void FetchWindow::adjust(double pressure, Time now, double min_limit) {
  update_debt(now);
  const Duration elapsed = std::min(now - std::exchange(adjustment_time_, now), kDoublingTime);
  // Lowering the unused part of the limit would have no effect.
  if (pressure > 1) limit_ = std::min<double>(limit_, std::max(active_count_, 1));
  limit_ *= std::exp2(std::max(1 - pressure, -1.0) * divide_durations(elapsed, kDoublingTime));
  if (pressure <= 1 && limit_ > kMaxFiniteLimit) limit_ = kNoLimit;
  limit_ = std::max(limit_, min_limit);
}

}  // namespace twinstore
