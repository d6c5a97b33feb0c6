#include "controller/disk_monitor.h"

#include <algorithm>
#include <array>

#include "common/median.h"

namespace twinstore {
namespace {

// journal/failure-detection.md explains these values.
constexpr int kPeerLatencyFactor = 8;
constexpr Duration kMinSlowLatency = 30ms;
// An SSD that turns 100 times slower stays below kMinSlowLatency, so a larger factor has a lower floor.
constexpr int kFastPeerLatencyFactor = 20;
constexpr Duration kMinSlowFastLatency = 8ms;
// A whole site is slow only above this latency, because a resync target is always somewhat slower.
constexpr Duration kMinSlowSiteLatency = 250ms;
constexpr Duration kSlowPeriod = 1s;
// Requests pile up behind a disk far above the limit, so its period shrinks in proportion, down to this.
constexpr Duration kMinSlowPeriod = 400ms;
// Below kMinSlowPeriod, so that every verdict rests on peers that synced after the disk turned slow.
constexpr Duration kMaxPeerSyncAge = 300ms;
constexpr uint64_t kMinSlowSyncCount = 4;
constexpr Duration kFirstVerdictPeriod = 15s;
constexpr int kMaxSlowVerdictCount = 7;
// Within this time every idle disk has been probed, so a peer without a stall is working.
constexpr Duration kProbePeriod = 1s;
// A hang lasts this many times the site's median latency, and as much again for each kHangUnitBytes written.
constexpr int kHangLatencyFactor = 16;
constexpr uint64_t kHangUnitBytes = 256 << 10;
// A stall this long is a hang if any peer works.
constexpr Duration kMaxStall = 5s;
// A write passes through several threads, and each may pause for as long as the event loop did.
constexpr int kPauseFactor = 3;

Duration get_stall(const DiskSample& sample) { return std::chrono::microseconds(sample.report->stall_us()); }

Duration get_latency(const DiskSample& sample) {
  return std::chrono::microseconds(sample.report->sync_latency_us());
}

// When all disks are slow, a large write outlasts the small ones of the peers without being hung.
Duration get_hang_limit(const DiskSample& sample, Duration median_latency) {
  const auto unit_count = static_cast<int64_t>(1 + sample.report->stalled_bytes() / kHangUnitBytes);
  return std::min(kMaxStall, kHangLatencyFactor * unit_count * median_latency);
}

// Returns whether `is_true` has held for `period`.
bool update_condition(std::optional<Time>& since, bool is_true, Time now, Duration period) {
  if (!is_true) {
    since.reset();
  } else if (!since) {
    since = now;
  }
  return since && now - *since >= period;
}

}  // namespace

bool DiskMonitor::is_stalled_alone(const DiskSample& sample, const std::vector<DiskSample>& samples) const {
  const Duration stall = get_stall(sample);
  const Time stall_start = sample.receive_time - stall;
  size_t working_count = 0;
  size_t stalled_count = 0;
  bool has_stalled_sibling = false;
  bool has_working_sibling = false;
  bool is_site_working = false;
  for (const DiskSample& peer : samples) {
    if (&peer == &sample) continue;
    if (get_stall(peer) > std::min(stall, kProbePeriod) / 3) {
      ++stalled_count;
      has_stalled_sibling |= peer.node == sample.node;
    } else if (stall >= kProbePeriod ||
               disks_.at(peer.report->id()).progress_time > stall_start + stall / 4) {
      ++working_count;
      has_working_sibling |= peer.node == sample.node;
      is_site_working |= peer.site == sample.site;
    }
  }
  // A stall of one whole machine is tolerated for as long as its silence would be.
  if (has_stalled_sibling && !has_working_sibling && is_site_working && stall < timing_.suspicion_timeout)
    return false;
  // Half of all disks hang when a site's storage does. A very long stall needs only one working peer.
  return working_count > 0 && (stalled_count <= 2 * working_count || stall >= kMaxStall);
}

// An idle disk's average is old. It would make the busy disks look slow when all slow down together.
bool DiskMonitor::has_recent_sync(const DiskSample& sample) const {
  return disks_.at(sample.report->id()).progress_time > sample.receive_time - kMaxPeerSyncAge;
}

Duration DiskMonitor::get_excused_latency(const DiskSample& sample,
                                          const std::vector<DiskSample>& samples) const {
  std::vector<Duration> sibling_latencies;
  for (const DiskSample& peer : samples) {
    if (&peer != &sample && peer.node == sample.node && has_recent_sync(peer))
      sibling_latencies.push_back(get_latency(peer));
  }
  const Duration pause_latency = kPauseFactor * sample.max_pause;
  // The node's other disks suffer the same pauses.
  return sibling_latencies.empty()
             ? pause_latency
             : std::min(pause_latency, kPeerLatencyFactor * select_lower_median(sibling_latencies));
}

// The reported latency is a moving average that only syncs update, and an evicted disk gets none. So a
// verdict needs recent syncs, and expires to let the disk show whether it has recovered.
void DiskMonitor::update_slowness(DiskHistory& disk, const DiskSample& sample, Duration limit) {
  const Duration latency = get_latency(sample);
  const Time now = sample.receive_time;
  if (disk.is_slow) {
    const Duration verdict_period = kFirstVerdictPeriod * (1 << (disk.slow_verdict_count - 1));
    disk.is_slow = latency >= limit / 2 && now - disk.slow_verdict_time < verdict_period;
    return;
  }
  if (latency < limit || latency < disk.slow_start_latency * 3 / 4) disk.slow_since.reset();
  if (!disk.slow_since) {
    disk.slow_start_latency = latency;
    disk.slow_start_counter = disk.write_counter;
  }
  const Duration period = std::max(kMinSlowPeriod, kSlowPeriod / std::max<int64_t>(1, latency / limit));
  if (!update_condition(disk.slow_since, latency >= limit, now, period) ||
      disk.write_counter - disk.slow_start_counter < kMinSlowSyncCount) {
    return;
  }
  const bool is_repeated =
      now - disk.slow_verdict_time < kFirstVerdictPeriod * (4 << disk.slow_verdict_count);
  disk.slow_verdict_count = is_repeated ? std::min(kMaxSlowVerdictCount, disk.slow_verdict_count + 1) : 1;
  disk.slow_verdict_time = now;
  disk.slow_since.reset();
  disk.is_slow = true;
}

void DiskMonitor::add_samples(const std::vector<DiskSample>& samples, Duration extra_stall) {
  std::array<std::vector<Duration>, 2> site_latencies;
  for (const DiskSample& sample : samples) {
    const auto [entry, is_first] = disks_.try_emplace(sample.report->id());
    DiskHistory& disk = entry->second;
    if (!is_first && sample.report->write_counter() != disk.write_counter)
      disk.progress_time = disk.receive_time;
    disk.write_counter = sample.report->write_counter();
    disk.receive_time = sample.receive_time;
    if (has_recent_sync(sample)) site_latencies[sample.site].push_back(get_latency(sample));
  }
  const std::array medians{select_lower_median(site_latencies[0]), select_lower_median(site_latencies[1])};

  for (const DiskSample& sample : samples) {
    DiskHistory& disk = disks_[sample.report->id()];
    const Duration site_limit = kPeerLatencyFactor * medians[sample.site];
    const Duration remote_limit = kPeerLatencyFactor * medians[1 - sample.site];
    const Duration excused_stall = std::min(kPauseFactor * sample.max_pause, timing_.suspicion_timeout);
    const Duration new_stall_limit = std::max(timing_.get_stall_timeout(), excused_stall) + extra_stall;
    const bool is_stalled =
        get_stall(sample) >= (disk.is_hung ? timing_.get_stall_timeout() : new_stall_limit);
    // A later report must confirm the stall: when a shared stall ends, some reports show that first.
    const bool is_hang =
        is_stalled && (disk.is_hung || (get_stall(sample) >= get_hang_limit(sample, medians[sample.site]) &&
                                        is_stalled_alone(sample, samples)));
    disk.is_hung =
        update_condition(disk.hung_since, is_hang, sample.receive_time, timing_.heartbeat_interval * 4 / 5);

    const Duration cross_site_limit =
        remote_limit > 0ns ? std::max(kMinSlowSiteLatency, remote_limit) : Duration::max();
    const Duration fast_site_limit =
        std::max(kMinSlowFastLatency, kFastPeerLatencyFactor * medians[sample.site]);
    // With no recent sync in its site, a disk has no peer to be compared with.
    Duration limit =
        site_latencies[sample.site].empty()
            ? cross_site_limit
            : std::min({std::max(kMinSlowLatency, site_limit), fast_site_limit, cross_site_limit});
    if (!disk.is_slow && get_latency(sample) >= limit)
      limit = std::max(limit, get_excused_latency(sample, samples));
    update_slowness(disk, sample, limit);
  }
}

}  // namespace twinstore
