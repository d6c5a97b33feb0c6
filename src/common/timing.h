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
  // Extends `timeout`, which waits for something that heartbeats or reports carry, to the three intervals
  // within which a heartbeat is sent and echoed.
  [[nodiscard]] Duration cover_heartbeats(Duration timeout) const {
    return std::max(timeout, 3 * heartbeat_interval);
  }
  // The longest heartbeat round trip at which a peer stays reachable. An echo waits for up to one interval at
  // the peer, and must last for another. The third is for jitter.
  [[nodiscard]] Duration get_max_round_trip() const {
    return std::max(suspicion_timeout - 3 * heartbeat_interval, suspicion_timeout / 2);
  }
};

// The thresholds of failure detection. docs/failover.md states the rules that use them, and
// journal/decisions/failure-detection.md and sick-site.md give the measurements behind them.

// The one comparison by which a disk, a node, a site or the link is slow. What delays its peers too is not
// its fault, and a delay below `floor` is within the noise of a shared machine, whatever the factor.
struct PeerLimit {
  int factor = 0;
  Duration floor{};

  // `excused_delay` is what the subject's load, or a shortage of processor time, explains.
  [[nodiscard]] constexpr Duration get_limit(Duration peer_delay, Duration excused_delay) const {
    return std::max({factor * peer_delay, floor, excused_delay});
  }
};

// A disk's log writes, against the median of its site.
inline constexpr PeerLimit kDiskWriteLimit{16, 10ms};
// A disk's read probes, against the median of its site.
inline constexpr PeerLimit kDiskProbeLimit{16, 30ms};
// A disk's oldest read, against its own log writes. The floor is several full queues of a hard disk.
inline constexpr PeerLimit kDiskReadLimit{16, 500ms};
// A node's heartbeat round trips, against the other nodes of its site.
inline constexpr PeerLimit kNodeLimit{4, 15ms};
// A site's median disk and median round trip against the other site's, and the backlog of the link against
// that inside the sites.
inline constexpr PeerLimit kSiteLimit{8, 50ms};
// The same while counters are refused. Admission control then keeps the backlog short, whatever the fault.
inline constexpr PeerLimit kRefusingSiteLimit{8, 20ms};
// A suspended site must also stay within this, which no pause excuses. A shortage of processor time hides
// blame, and is no evidence that the site keeps up.
inline constexpr PeerLimit kTrialLimit{2, 125ms};
// A write passes through several threads, and each may pause for as long as the event loop did.
inline constexpr int kPauseFactor = 3;

// A counter's commit that takes longer is late.
inline constexpr Duration kLateCommitLatency = 250ms;
// Counters are harmed if any is refused, or if one in this many of their commits is late.
inline constexpr uint32_t kCommitsPerLateCommit = 10;
// A sample of a site's delay, or a late commit, counts for one to two of these periods.
inline constexpr Duration kDelayWindow = 250ms;

// How long each limit must be exceeded.
inline constexpr Duration kSlowDiskPeriod = 1s;
// Requests pile up behind a disk far above its limit, so its period shrinks in proportion, down to this.
inline constexpr Duration kMinSlowDiskPeriod = 400ms;
// One slow read is no hang: a device may reorder its queue, or retry a sector.
inline constexpr Duration kHungReadPeriod = 2s;
inline constexpr Duration kSlowNodePeriod = 1500ms;
inline constexpr Duration kSuspensionPeriod = 3s;
// Time without harm takes this many times longer to cancel it, so recurring harm adds up.
inline constexpr int kHarmMemoryFactor = 4;
// For a site that is on trial, or has just passed one.
inline constexpr Duration kRelapsePeriod = 750ms;

// Beyond the suspicion timeout, a cut between live nodes must outlast two TCP retransmission timeouts in a
// row.
inline constexpr Duration kPartialCutAge = 1s;
// An older cut is no connection that is being re-established, and no heartbeat that overload has delayed.
inline constexpr Duration kPersistentCutAge = 3s;

// The first delay of each Backoff.
inline constexpr Duration kFirstFlapBackoff = 125ms;
inline constexpr Duration kFirstSlowDiskBackoff = 15s;
inline constexpr Duration kFirstSlowNodeBackoff = 5s;
inline constexpr Duration kFirstSiteBackoff = 4s;

// How long a returning disk or site must keep up with the volumes' writes before commits wait for it.
inline constexpr Duration kDiskTrialPeriod = 2s;
inline constexpr Duration kSiteTrialPeriod = 8s;

// A commit waits for two syncs, and each may wait for the one in progress.
static_assert(4 * kSiteLimit.floor <= kLateCommitLatency);
// The smallest part that explains a delay is judged first, and by the lower floor.
static_assert(std::max(kDiskWriteLimit.floor, kNodeLimit.floor) < kRefusingSiteLimit.floor &&
              kRefusingSiteLimit.floor < kSiteLimit.floor && kTrialLimit.floor < kLateCommitLatency);
static_assert(std::max({kSlowDiskPeriod, kHungReadPeriod, kSlowNodePeriod, kPartialCutAge}) <
              kSuspensionPeriod);
// One sample must not decide, however long it counts.
static_assert(2 * kDelayWindow < kRelapsePeriod && kRelapsePeriod < kSuspensionPeriod);
// A trial lasts long enough for the verdict that would end it.
static_assert(2 * kSlowDiskPeriod <= kDiskTrialPeriod && 2 * kSuspensionPeriod <= kSiteTrialPeriod);
// A site's disks pass their trials before the site does.
static_assert(kDiskTrialPeriod < kSiteTrialPeriod);
static_assert(kMinSlowDiskPeriod < kSlowDiskPeriod && kPartialCutAge < kPersistentCutAge);

}  // namespace twinstore
