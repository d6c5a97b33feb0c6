#pragma once

#include <map>
#include <string>

#include "common/runtime.h"

namespace twinstore {

// Spaces the replies to the writers whose conditions fail on one key of a volume. Only one of them can commit
// per lock period. If all retried at once, the locks that they take on their other keys would make those keys
// hot too (journal/decisions/hot-key-coordination.md).
class RetryPacer {
 public:
  // From an attempt's vote to its commit decision.
  void record_lock_period(Duration period);
  // Returns how long the reply to a writer that has failed on `key` should wait, at most `max_delay`.
  Duration reserve_retry(const std::string& key, Duration max_delay, Time now);
  void remove_expired(Time now);

 private:
  Duration mean_lock_period_{};
  // The earliest time for the next reply.
  std::map<std::string, Time> next_retry_times_;
};

}  // namespace twinstore
