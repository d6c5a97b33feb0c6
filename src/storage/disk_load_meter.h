#pragma once

#include <deque>
#include <map>

#include "disk/disk.h"
#include "disk/read_cost.h"
#include "storage/disk_session.h"
#include "twinstore/wire/disk_load.pb.h"

namespace twinstore {

// Measures the counters' load on one disk, and the device's read speed. A disk that owns no volume serves no
// reads, so the speed comes from periodic direct reads of the reserve file. Use it on the event loop.
class DiskLoadMeter {
 public:
  DiskLoadMeter(AsyncExecutor& executor, const std::shared_ptr<ThreadPool>& pool, Disk& disk)
      : executor_(executor), disk_(disk), queue_(pool, 1) {}

  void add_log_bytes(size_t byte_count) { log_bytes_ += byte_count; }
  // Call periodically, with the counter reads since the previous call.
  void update_load(const std::map<VolumeId, ReadCost>& read_costs);
  [[nodiscard]] std::shared_ptr<const wire::DiskLoad> get_load() const { return load_; }
  // See DiskHealth::min_read_latency.
  [[nodiscard]] std::pair<Duration, Duration> get_read_latency_range() const { return read_latency_range_; }
  // Returns a blocking task that waits for running work. Close the session first.
  [[nodiscard]] Task create_close_task() const;

  struct ProbeResult {
    Duration small_read_time{};
    Duration large_read_time{};
    // The disk's other operations at the start of the small read.
    int64_t queue_length = 0;
  };

 private:
  void start_probe();

  AsyncExecutor& executor_;
  Disk& disk_;
  WorkQueue queue_;
  std::shared_ptr<const wire::DiskLoad> load_ = std::make_shared<wire::DiskLoad>();
  Time update_time_ = executor_.get_runtime().now();
  // Since `update_time_`.
  uint64_t log_bytes_ = 0;
  // Time::max() while a probe runs.
  Time next_probe_time_ = update_time_;
  std::deque<ProbeResult> probe_results_;
  std::pair<Duration, Duration> read_latency_range_;
};

}  // namespace twinstore
