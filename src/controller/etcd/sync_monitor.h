#pragma once

#include "common/runtime.h"
#include "controller/etcd/etcd_client.h"

namespace twinstore {

// Detects a member whose log syncs outlast the election timeout. It serves reads, but its votes arrive too
// late.
class SyncMonitor {
 public:
  SyncMonitor(Runtime& runtime, EtcdClient& client) : runtime_(runtime), client_(client) {}

  // Call periodically while the member runs, with its applied index.
  void sample_syncs(uint64_t applied_index);
  [[nodiscard]] bool is_slow() const { return slow_sample_count_ == kRequiredSampleCount; }

 private:
  static constexpr int kRequiredSampleCount = 2;

  void handle_totals(const EtcdSyncTotals& totals);

  Runtime& runtime_;
  EtcdClient& client_;
  EtcdSyncTotals totals_;
  uint64_t sampled_index_ = 0;
  // Consecutive samples, of those that contain a sync.
  int slow_sample_count_ = 0;
  bool is_busy_ = false;
  Time next_sample_at_{};
  Time next_probe_at_{};
  Lifetime lifetime_;
};

}  // namespace twinstore
