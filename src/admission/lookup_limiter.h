#pragma once

#include <limits>

#include "common/runtime.h"

namespace twinstore {

// Ranks lookups, the requests of tokens that cannot write, between transactions and batch work. While they
// delay transactions their rate falls, but never below a share of the transactions' requests.
class LookupLimiter {
 public:
  // A request of a token that can write.
  void record_transaction_request() { ++transaction_count_; }
  bool try_admit_lookup();
  // Call once per kLoadSampleInterval. `is_congested`: counters are refused for lack of what lookups use too.
  void adjust(Duration elapsed, bool is_congested);
  [[nodiscard]] bool is_limiting() const { return max_rate_ != kNoLimit; }

 private:
  static constexpr double kNoLimit = std::numeric_limits<double>::infinity();

  // Per second.
  double transaction_rate_ = 0;
  double offered_rate_ = 0;
  double max_rate_ = kNoLimit;
  double resume_rate_ = 0;
  bool was_congested_ = false;
  // Since the last adjustment.
  int transaction_count_ = 0;
  int offered_count_ = 0;
  // The lookups that may start before the next one.
  double credit_ = kNoLimit;
};

}  // namespace twinstore
