#pragma once

#include "cluster/cluster_map.h"
#include "common/runtime.h"

namespace twinstore {

// What yields while a repair delays counters, in that order.
enum class SheddableWork : uint8_t { kBatchWorkAndRepairs, kLookups, kLastCopyRepairs };

// Measures how much the counters' mean latency has risen since the cluster's repairs began. Each kind of work
// tolerates a larger rise than the one before, so it slows down only if those at their minimum do not
// suffice.
class RepairImpact {
 public:
  // Call once per kLoadSampleInterval.
  void add_sample(const ClusterMap& map, Duration counter_latency, bool is_repairing, Duration elapsed);

  // The rise, divided by the most that `work` tolerates.
  [[nodiscard]] double get_pressure(SheddableWork work) const;
  [[nodiscard]] bool has_last_copy_repair() const { return has_last_copy_repair_; }

 private:
  // In seconds.
  double latency_ = 0;
  double baseline_latency_ = 0;
  Revision checked_revision_ = 0;
  bool has_last_copy_repair_ = false;
};

}  // namespace twinstore
