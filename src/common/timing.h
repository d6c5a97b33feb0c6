#pragma once

#include "common/runtime.h"

namespace twinstore {

// Failure detection and lease periods. All processes of a cluster must use the same values.
struct Timing {
  Duration heartbeat_interval = 50ms;
  // A peer is reported unreachable after this long without a heartbeat round trip.
  Duration suspicion_timeout = 400ms;
  // A grantor honours a lease for this long. The holder uses 90% of it, which tolerates clock rates
  // that differ by 10%.
  Duration lease_duration = 500ms;

  // A disk whose write has waited this long is reported at once, and is hung if a later report confirms it.
  [[nodiscard]] Duration get_stall_timeout() const { return 2 * heartbeat_interval; }
};

}  // namespace twinstore
