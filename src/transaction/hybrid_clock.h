#pragma once

#include <algorithm>

#include "common/ids.h"
#include "common/runtime.h"

namespace twinstore {

// A node's source of timestamps. Correctness needs only that they exceed those observed; following the
// wall clock makes them usable as times.
class HybridClock {
 public:
  explicit HybridClock(const Runtime& runtime) : runtime_(runtime) {}

  // Greater than every timestamp generated or observed so far.
  Timestamp generate_timestamp() { return latest_ = std::max(latest_ + 1, runtime_.get_wall_micros()); }
  void observe(Timestamp timestamp) { latest_ = std::max(latest_, timestamp); }

 private:
  const Runtime& runtime_;
  Timestamp latest_ = 0;
};

}  // namespace twinstore
