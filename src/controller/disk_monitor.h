#pragma once

#include <map>
#include <optional>
#include <vector>

#include "common/ids.h"
#include "common/timing.h"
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
};

// Finds disks that are hung or slow relative to their peers. When all disks stall or slow down together
// it finds none (C13). Nor does it hold a disk's load, or the pauses of its node's process, against it.
class DiskMonitor {
 public:
  explicit DiskMonitor(const Timing& timing) : timing_(timing) {}

  // Call at least once per heartbeat interval, with every open disk that has a current report.
  // A new hang must last `extra_stall` longer than usual.
  void add_samples(const std::vector<DiskSample>& samples, Duration extra_stall);

  [[nodiscard]] bool is_hung(DiskId disk) const {
    return disks_.at(disk).is_hung || disks_.at(disk).is_io_hung;
  }
  [[nodiscard]] bool is_slow(DiskId disk) const {
    return disks_.at(disk).is_slow || disks_.at(disk).has_slow_reads;
  }

 private:
  struct DiskHistory {
    uint64_t write_counter = 0;
    Time receive_time{};
    // A sync finished after this time.
    Time progress_time = Time::min();
    std::optional<Time> hung_since;
    // The start of the run of samples with a high latency that is not falling.
    std::optional<Time> slow_since;
    Duration slow_start_latency{};
    uint64_t slow_start_counter = 0;
    // Each consecutive verdict doubles the time for which an idle disk still counts as slow.
    int slow_verdict_count = 0;
    Time slow_verdict_time{};
    // The latest verdict is for `io_stall_us`, so a low sync latency does not end it.
    bool is_io_stall_verdict = false;
    // A leaky bucket: the time with a high `io_stall_us`, minus the time without.
    Duration io_stall_time{};
    bool is_io_hung = false;
    bool is_hung = false;
    bool is_slow = false;
    bool has_slow_reads = false;
  };

  [[nodiscard]] bool is_stalled_alone(const DiskSample& sample, const std::vector<DiskSample>& samples) const;
  [[nodiscard]] bool has_recent_sync(const DiskSample& sample) const;
  // The latency that the pauses of the disk's node may explain.
  [[nodiscard]] Duration get_excused_latency(const DiskSample& sample,
                                             const std::vector<DiskSample>& samples) const;

  static void record_slow_verdict(DiskHistory& disk, Time now);
  // Call before `disk.receive_time` is updated.
  static void update_io_stall(DiskHistory& disk, const DiskSample& sample,
                              const std::vector<DiskSample>& samples, Duration extra_stall);
  // `site_latency` is the median of the slowest recent read probes of the site's disks.
  static void update_read_slowness(DiskHistory& disk, const DiskSample& sample, Duration site_latency);
  static void update_slowness(DiskHistory& disk, const DiskSample& sample, Duration limit);

  const Timing& timing_;
  std::map<DiskId, DiskHistory> disks_;
};

}  // namespace twinstore
