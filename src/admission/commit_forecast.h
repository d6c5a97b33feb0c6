#pragma once

#include <algorithm>

#include "common/admission_times.h"
#include "common/moving_average.h"

namespace twinstore {

// Predicts the commits that the latest admitted reads will cause. A busy event loop reads many requests
// before the first of their commits arrives, and would admit them all for the same free place.
class CommitForecast {
 public:
  void record_read() {
    ++read_count_;
    expected_count_ += std::min(commit_count_ / read_count_, 1.0);
  }

  void record_commit() {
    ++commit_count_;
    expected_count_ = std::max(expected_count_ - 1, 0.0);
  }

  void adjust(Duration elapsed) {
    update_average(expected_count_, 0, elapsed, kFollowUpTime);
    for (double* count : {&read_count_, &commit_count_})
      update_average(*count, 0, elapsed, kSlowTimeConstant);
  }

  [[nodiscard]] double get_expected_count() const { return expected_count_; }

 private:
  // A commit that has not arrived after about this long is no longer expected.
  static constexpr Duration kFollowUpTime = 2 * kLoadSampleInterval;

  // Of recent requests.
  double read_count_ = 0;
  double commit_count_ = 0;
  double expected_count_ = 0;
};

}  // namespace twinstore
