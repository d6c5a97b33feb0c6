#pragma once

#include <algorithm>

#include "common/runtime.h"

namespace twinstore {

// A step is this urgent at twice the tables or bytes at which it became due.
inline constexpr double kUnpacedUrgency = 2;

// At full speed, a compaction takes a core and the device's write queue for up to seconds, and the commits of
// that moment set the p99. So it pauses after each write for a multiple of the time that it has worked. The
// multiple falls to 0 as work piles up, so no rate of writes makes the pauses grow the debt
// (journal/decisions/lookups.md).
//
// `urgency` is that of the CompactionStep, and `debt` the disk's DiskHealth::compaction_debt.
constexpr Duration compute_compaction_pause(Duration work_time, double urgency, double debt) {
  constexpr double kMaxPauseFactor = 3;
  // Admission slows batch work only from 0.6 on.
  constexpr double kUnpacedDebt = 0.4;
  // A hung or stalled write must not be followed by a long pause.
  constexpr Duration kMaxPause = 50ms;
  const double slack =
      debt >= kUnpacedDebt ? 0 : std::clamp((kUnpacedUrgency - urgency) / (kUnpacedUrgency - 1), 0.0, 1.0);
  return std::min(kMaxPause, std::chrono::duration_cast<Duration>(work_time * kMaxPauseFactor * slack));
}

}  // namespace twinstore
