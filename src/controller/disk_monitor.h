#pragma once

#include <map>
#include <optional>
#include <vector>

#include "common/ids.h"
#include "common/recent_window.h"
#include "common/timing.h"
#include "controller/backoff.h"
#include "controller/evidence_timer.h"
#include "twinstore/wire/cluster.pb.h"

namespace twinstore {

// The current report of an open disk.
struct DiskSample {
  const wire::DiskReport* report = nullptr;
  SiteId site = 0;
  Time receive_time{};
  NodeId node = 0;
  // The longest recent pause of the node's process.
  Duration max_pause{};
  // Its MachineId.
  NodeId machine = node;
};

// Finds disks that are hung or slow relative to their peers. When most disks of a site slow down together
// it finds none (C13). Nor does it hold a disk's load, or the pauses of its node's process, against it.
class DiskMonitor {
 public:
  explicit DiskMonitor(const Timing& timing) : timing_(timing) {}

  // Call at least once per heartbeat interval, with every open disk that has a current report.
  // A new hang must last `extra_stall` longer than usual.
  void add_samples(const std::vector<DiskSample>& samples, Duration extra_stall);

  [[nodiscard]] bool is_hung(DiskId disk) const {
    return disks_.at(disk).has_hung_write || disks_.at(disk).has_hung_reads;
  }
  [[nodiscard]] bool is_slow(DiskId disk) const {
    return disks_.at(disk).retry_time || disks_.at(disk).has_slow_probes;
  }
  // Whether the disk is slow, or its writes are above the limit and a verdict may follow.
  [[nodiscard]] bool is_suspected(DiskId disk) const {
    return is_slow(disk) || disks_.at(disk).is_above_limit;
  }

 private:
  struct DiskHistory {
    uint64_t write_counter = 0;
    Time receive_time{};
    // A sync finished after this time.
    Time progress_time = Time::min();
    // In the latest report, and the longest that have ended lately.
    Duration stall{};
    RecentWindow<Duration> finished_stalls{5s};
    ConditionTimer hang_timer;
    // The run of samples with a high latency that is not falling.
    ConditionTimer slow_timer;
    Duration slow_start_latency{};
    uint64_t slow_start_counter = 0;
    EvidenceTimer read_timer;
    // An evicted disk gets no writes or reads that could clear it, so those verdicts last until this time.
    std::optional<Time> retry_time;
    Backoff backoff{kFirstSlowDiskBackoff};
    bool is_above_limit = false;
    bool has_hung_write = false;
    bool has_hung_reads = false;
    bool has_slow_writes = false;
    bool has_slow_probes = false;
  };

  [[nodiscard]] bool is_stalled_alone(const DiskSample& sample, const std::vector<DiskSample>& samples) const;
  [[nodiscard]] bool has_recent_sync(const DiskSample& sample) const;
  // The latency that the pauses of the disk's node may explain.
  [[nodiscard]] Duration get_excused_latency(const DiskSample& sample,
                                             const std::vector<DiskSample>& samples) const;

  static void start_backoff(DiskHistory& disk, Time now);
  static void assess_reads(DiskHistory& disk, const DiskSample& sample,
                           const std::vector<DiskSample>& samples, Duration extra_stall);
  // `site_latency` is the median of the slowest recent read probes of the site's disks.
  static void assess_probes(DiskHistory& disk, const DiskSample& sample, Duration site_latency);
  void assess_writes(DiskHistory& disk, const DiskSample& sample, Duration limit) const;

  const Timing& timing_;
  std::map<DiskId, DiskHistory> disks_;
};

}  // namespace twinstore
