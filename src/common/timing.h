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
  Duration lease_duration = 400ms;

  // A disk whose write has waited this long is reported at once, and is hung if a later report confirms it.
  [[nodiscard]] Duration get_stall_timeout() const { return 2 * heartbeat_interval; }
  // A site has failed when all its nodes are silent for this long. It outlasts one TCP retransmission.
  [[nodiscard]] Duration get_site_timeout() const { return suspicion_timeout * 3 / 4; }
};

}  // namespace twinstore
