#include "controller/disk_monitor.h"

#include <algorithm>
#include <array>

#include "common/median.h"

namespace twinstore {
namespace {

// journal/decisions/failure-detection.md explains these values.
// Only a disk with a later sync counts as being written.
constexpr Duration kMaxPeerSyncAge = 300ms;
static_assert(kMaxPeerSyncAge < kMinSlowDiskPeriod,
              "a verdict rests on peers that synced after the disk turned slow");
constexpr uint64_t kMinSlowSyncCount = 4;
// Within this time every idle disk has been probed, so a peer without a stall is working.
constexpr Duration kProbePeriod = 1s;
// Under heavy writes or on a shared device, all disks stall now and then. A stall is no hang within this
// multiple of what two disks have lately taken to finish one, up to the limit. A longer stall is a fault.
constexpr int kPeerStallFactor = 3;
constexpr Duration kMaxExcusedStall = 1s;
// A stall this long is a hang if any peer works.
constexpr Duration kMaxStall = 5s;
// Disks that slow down together have usually met a short stall of their device or controller. Their backoff
// is divided by this.
constexpr int kSharedStallDivisor = 4;
// No disk's size of writes excuses a lower throughput.
constexpr double kMinBytesPerSecond = 1e6;
// A disk may take this many times as long as its work would take a peer. A single write varies more.
constexpr int kMeanWorkFactor = 2;
constexpr int kSingleWorkFactor = 4;

Duration get_stall(const DiskSample& sample) { return std::chrono::microseconds(sample.report->stall_us()); }

Duration get_io_stall(const DiskSample& sample) {
  return std::chrono::microseconds(sample.report->io_stall_us());
}

Duration get_latency(const DiskSample& sample) {
  return std::chrono::microseconds(sample.report->sync_latency_us());
}

// A disk's peers are those of its site and kind, since hard disks are not slow beside commit log disks.
constexpr size_t kPeerSetCount = 4;
size_t get_peer_set(const DiskSample& sample) {
  return (2 * size_t{sample.site}) + (sample.report->is_commit_log_disk() ? 1 : 0);
}

// How fast a disk is, apart from its load. Each figure attributes the whole latency to one cause, so it is
// an upper bound.
struct DiskSpeed {
  Duration latency{};
  double seconds_per_operation = 0;
  // 0 before the first write.
  double seconds_per_byte = 0;
};

DiskSpeed get_speed(const DiskSample& sample) {
  const double seconds = get_latency(sample) / 1.0s;
  const uint32_t bytes = sample.report->sync_bytes();
  return {get_latency(sample), seconds / (1 + sample.report->sync_queue_length()),
          bytes == 0 ? 0 : seconds / bytes};
}

DiskSpeed get_median_speed(const std::vector<DiskSpeed>& speeds) {
  const auto get_median = [&](auto field) {
    const auto values = std::views::transform(speeds, field);
    return select_lower_median(std::vector(values.begin(), values.end()));
  };
  return {get_median(&DiskSpeed::latency), get_median(&DiskSpeed::seconds_per_operation),
          get_median(&DiskSpeed::seconds_per_byte)};
}

Duration get_transfer_limit(uint32_t bytes, double seconds_per_byte) {
  const double max_seconds = 1 / kMinBytesPerSecond;
  return std::chrono::ceil<Duration>(
      1.0s * bytes * (seconds_per_byte == 0 ? max_seconds : std::min(seconds_per_byte, max_seconds)));
}

Duration get_hang_limit(const DiskSample& sample, const DiskSpeed& peer, Duration excused_stall) {
  // A large write outlasts the small ones of the peers without being hung.
  const double seconds_per_byte = std::max(peer.seconds_per_byte, get_speed(sample).seconds_per_byte);
  return std::max(std::min(kMaxStall, kDiskWriteLimit.get_limit(peer.latency, excused_stall)),
                  get_transfer_limit(sample.report->stalled_bytes(), kSingleWorkFactor * seconds_per_byte));
}

Duration select_second_longest(std::vector<Duration> durations) {
  if (durations.size() < 2) return 0ns;
  std::ranges::nth_element(durations, durations.begin() + 1, std::greater());
  return durations[1];
}

// The latency that the size of the disk's writes and its other operations explain, if it is like `peer`.
Duration get_busy_latency(const DiskSample& sample, const DiskSpeed& peer) {
  const double operation_count = 1 + sample.report->sync_queue_length();
  return std::chrono::ceil<Duration>(1.0s * kMeanWorkFactor * operation_count * peer.seconds_per_operation) +
         get_transfer_limit(sample.report->sync_bytes(), kMeanWorkFactor * peer.seconds_per_byte);
}

// Whether most other disks of the machine have at least half of `limit` as their latency.
bool are_siblings_slow(const DiskSample& sample, const std::vector<DiskSample>& samples, Duration limit) {
  int majority = 0;
  for (const DiskSample& peer : samples) {
    if (&peer != &sample && peer.machine == sample.machine)
      majority += 2 * get_latency(peer) >= limit ? 1 : -1;
  }
  return majority > 0;
}

// Whether the disk's log writes complete, and at least a third of the other disks have no stall.
bool is_io_stalled_alone(const DiskSample& sample, const std::vector<DiskSample>& samples) {
  if (get_stall(sample) >= kDiskReadLimit.floor) return false;
  const size_t working_count = std::ranges::count_if(samples, [](const DiskSample& peer) {
    return std::max(get_stall(peer), get_io_stall(peer)) < kDiskReadLimit.floor / 3;
  });
  return working_count > 0 && 3 * working_count >= samples.size() - 1;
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
      has_stalled_sibling |= peer.machine == sample.machine;
    } else if (stall >= kProbePeriod ||
               disks_.at(peer.report->id()).progress_time > stall_start + stall / 4) {
      ++working_count;
      has_working_sibling |= peer.machine == sample.machine;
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
  return disks_.at(sample.report->id()).progress_time >
         sample.receive_time - timing_.cover_heartbeats(kMaxPeerSyncAge);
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
             : std::min(pause_latency, kDiskWriteLimit.factor * select_lower_median(sibling_latencies));
}

void DiskMonitor::start_backoff(DiskHistory& disk, Time now) {
  disk.backoff.record_eviction(now);
  disk.retry_time = now + disk.backoff.get_delay();
  disk.slow_timer = {};
  disk.read_timer = {};
}

// The reported latency is a moving average that only syncs update, so it counts only while the disk is
// written.
void DiskMonitor::assess_writes(DiskHistory& disk, const DiskSample& sample, Duration limit) const {
  const Duration latency = get_latency(sample);
  const Time now = sample.receive_time;
  disk.is_above_limit = latency >= limit && (has_recent_sync(sample) || get_stall(sample) >= limit);
  if (disk.retry_time) {
    const bool has_recovered = disk.has_slow_writes && latency < limit / 2;
    if (!has_recovered && (now < *disk.retry_time || disk.is_above_limit)) return;
    disk.retry_time.reset();
    disk.backoff.record_return(now);
  }
  if (!disk.slow_timer.is_running() || latency < disk.slow_start_latency * 3 / 4) {
    disk.slow_timer = {};
    disk.slow_start_latency = latency;
    disk.slow_start_counter = disk.write_counter;
  }
  const Duration period =
      std::max(timing_.cover_heartbeats(kMaxPeerSyncAge) + kMinSlowDiskPeriod - kMaxPeerSyncAge,
               kSlowDiskPeriod / std::max<int64_t>(1, latency / limit));
  disk.has_slow_writes = disk.slow_timer.add_sample(latency >= limit, now, period) &&
                         disk.write_counter - disk.slow_start_counter >= kMinSlowSyncCount;
  if (disk.has_slow_writes) start_backoff(disk, now);
}

void DiskMonitor::assess_reads(DiskHistory& disk, const DiskSample& sample,
                               const std::vector<DiskSample>& samples, Duration extra_stall) {
  if (disk.has_hung_reads) {
    disk.has_hung_reads = get_io_stall(sample) >= kDiskReadLimit.floor;
    disk.retry_time = sample.receive_time + disk.backoff.get_delay();
    return;
  }
  const Duration limit = kDiskReadLimit.get_limit(get_latency(sample), kPauseFactor * sample.max_pause);
  const bool is_stalled = get_io_stall(sample) >= limit + extra_stall && is_io_stalled_alone(sample, samples);
  disk.has_hung_reads = disk.read_timer.add_sample(is_stalled, sample.receive_time, kHungReadPeriod);
  if (!disk.has_hung_reads) return;
  disk.has_slow_writes = false;
  start_backoff(disk, sample.receive_time);
}

// The disk's fastest probe is compared with its peers' slowest, so the first disk to measure a shared
// slowdown is not slow. Probes continue after an eviction.
void DiskMonitor::assess_probes(DiskHistory& disk, const DiskSample& sample, Duration site_latency) {
  const Duration limit =
      kDiskProbeLimit.get_limit(std::max(site_latency, get_latency(sample)), kPauseFactor * sample.max_pause);
  const std::chrono::microseconds latency(disk.has_slow_probes ? sample.report->max_read_latency_us()
                                                               : sample.report->min_read_latency_us());
  disk.has_slow_probes = latency >= limit;
}

void DiskMonitor::add_samples(const std::vector<DiskSample>& samples, Duration extra_stall) {
  std::array<std::vector<DiskSpeed>, kPeerSetCount> site_speeds;
  std::array<std::vector<Duration>, kPeerSetCount> site_read_latencies;
  std::array<std::vector<Duration>, kPeerSetCount> site_stalls;
  for (const DiskSample& sample : samples) {
    const auto [entry, is_first] = disks_.try_emplace(sample.report->id());
    DiskHistory& disk = entry->second;
    if (!is_first && sample.report->write_counter() != disk.write_counter)
      disk.progress_time = disk.receive_time;
    const Duration previous_stall = std::exchange(disk.stall, get_stall(sample));
    const bool has_finished = disk.stall < previous_stall && previous_stall <= kMaxExcusedStall;
    disk.finished_stalls.add_sample(has_finished ? previous_stall : 0ns, sample.receive_time);
    site_stalls[get_peer_set(sample)].push_back(disk.finished_stalls.get_maximum());
    disk.write_counter = sample.report->write_counter();
    disk.receive_time = sample.receive_time;
    if (has_recent_sync(sample)) site_speeds[get_peer_set(sample)].push_back(get_speed(sample));
    if (sample.report->max_read_latency_us() != 0)
      site_read_latencies[get_peer_set(sample)].emplace_back(
          std::chrono::microseconds(sample.report->max_read_latency_us()));
  }
  std::array<DiskSpeed, kPeerSetCount> medians;
  std::array<Duration, kPeerSetCount> read_medians{};
  std::array<Duration, kPeerSetCount> usual_stalls{};
  for (size_t set = 0; set < kPeerSetCount; ++set) {
    medians[set] = get_median_speed(site_speeds[set]);
    read_medians[set] = select_lower_median(site_read_latencies[set]);
    usual_stalls[set] =
        std::min(kPeerStallFactor * select_second_longest(site_stalls[set]), kMaxExcusedStall);
  }

  for (const DiskSample& sample : samples) {
    DiskHistory& disk = disks_[sample.report->id()];
    const Duration excused_stall = std::min(kPauseFactor * sample.max_pause, timing_.suspicion_timeout);
    const Duration new_stall_limit = std::max(timing_.get_stall_timeout(), excused_stall) + extra_stall;
    const bool is_stalled =
        get_stall(sample) >= (disk.has_hung_write ? timing_.get_stall_timeout() : new_stall_limit);
    // A later report must confirm the stall: when a shared stall ends, some reports show that first.
    const bool is_hang =
        is_stalled &&
        (disk.has_hung_write || (get_stall(sample) >= get_hang_limit(sample, medians[get_peer_set(sample)],
                                                                     usual_stalls[get_peer_set(sample)]) &&
                                 is_stalled_alone(sample, samples)));
    disk.has_hung_write =
        disk.hang_timer.add_sample(is_hang, sample.receive_time, timing_.heartbeat_interval * 4 / 5);

    const DiskSpeed& peer = medians[get_peer_set(sample)];
    Duration limit = kDiskWriteLimit.get_limit(peer.latency, get_busy_latency(sample, peer));
    if (!disk.retry_time && get_latency(sample) >= limit)
      limit = std::max(limit, get_excused_latency(sample, samples));
    const bool was_evicted = disk.retry_time.has_value();
    // With no recent sync in its site, a disk has no peer to be compared with.
    assess_writes(disk, sample, site_speeds[get_peer_set(sample)].empty() ? Duration::max() : limit);
    if (!was_evicted && disk.retry_time && are_siblings_slow(sample, samples, limit))
      disk.retry_time = sample.receive_time + disk.backoff.get_delay() / kSharedStallDivisor;
    assess_reads(disk, sample, samples, extra_stall);
    assess_probes(disk, sample, read_medians[get_peer_set(sample)]);
  }
}

}  // namespace twinstore
