#pragma once

#include "common/runtime.h"

namespace twinstore {

// The period at which a node samples its load and adjusts admission.
inline constexpr Duration kLoadSampleInterval = 50ms;
// Every limit admits the work that would finish in this time. Refused background work retries after it.
inline constexpr Duration kTargetLatency = 300ms;
// The time constant of measured rates and latencies.
inline constexpr Duration kFastTimeConstant = 400ms;
// The time constant of what must outlast a burst.
inline constexpr Duration kSlowTimeConstant = 1s;

}  // namespace twinstore
