#pragma once

#include <algorithm>
#include <cstdint>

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
  // The longest heartbeat round trip at which a peer stays reachable. An echo waits for up to one interval at
  // the peer, and must last for another. The third is for jitter.
  [[nodiscard]] Duration get_max_round_trip() const {
    return std::max(suspicion_timeout - 3 * heartbeat_interval, suspicion_timeout / 2);
  }
};

// The thresholds of failure detection. docs/failover.md states the rules that use them.

// A disk, a site or the link is slow only if it takes this many times as long as its peers.
inline constexpr int kPeerDelayFactor = 8;
// A write passes through several threads, and each may pause for as long as the event loop did.
inline constexpr int kPauseFactor = 3;
// A counter's commit that takes longer is late.
inline constexpr Duration kLateCommitLatency = 250ms;
// Counters are harmed if any is refused, or if one in this many of their commits is late.
inline constexpr uint32_t kCommitsPerLateCommit = 10;
// A site's storage or the link is never blamed for a shorter delay.
inline constexpr Duration kMinSiteDelay = 50ms;
// A delay or a late commit counts for one to two of these periods.
inline constexpr Duration kDelayWindow = 250ms;
// Mirroring to a site is suspended once the site has harmed counters for this long.
inline constexpr Duration kSuspensionPeriod = 3s;
// The same for a site that is on trial, or has just passed one.
inline constexpr Duration kRelapsePeriod = 750ms;
// A suspended site waits this long for its first trial.
inline constexpr Duration kFirstSiteBackoff = 4s;
// A site passes its trial when it has kept up for this long.
inline constexpr Duration kSiteTrialPeriod = 8s;

// A commit waits for two syncs of each site, and each may wait for the one in progress.
static_assert(4 * kMinSiteDelay <= kLateCommitLatency);
// One sample must not decide, however long it counts.
static_assert(2 * kDelayWindow < kRelapsePeriod && kRelapsePeriod < kSuspensionPeriod);
static_assert(kSuspensionPeriod < kFirstSiteBackoff && 2 * kSuspensionPeriod < kSiteTrialPeriod);

}  // namespace twinstore
