#pragma once

#include "storage/cell_compactor.h"
#include "storage/cell_store.h"
#include "storage/space_reclaimer.h"
#include "upgrade/storage/cell_migration.h"

namespace twinstore {

struct DiskSpace {
  uint64_t used_bytes = 0;
  uint64_t free_bytes = 0;
};

// Runs an open disk's compactions, reclamation, migration and filter rebuilds in the background, and measures
// its volumes. Use it on the event loop.
class CellMaintenance {
 public:
  CellMaintenance(AsyncExecutor& executor, const std::shared_ptr<ThreadPool>& pool, const CellStore& cells,
                  std::shared_ptr<CellDatabase> database, Duration interval,
                  std::function<DiskSpace()> get_space);

  // Call periodically. Measures the volumes if the disk's usage has changed much.
  void update_large_volumes();
  // See DiskHealth.
  [[nodiscard]] const std::map<VolumeId, uint64_t>& get_large_volumes() const { return large_volumes_; }
  [[nodiscard]] const std::shared_ptr<const DiskUsage>& get_usage() const { return usage_; }
  [[nodiscard]] uint64_t get_index_bytes() const { return compactor_->get_index_bytes(); }
  // Returns a blocking task that waits for running work. Close the session first.
  [[nodiscard]] Task create_close_task() const;

 private:
  void reclaim_space();
  // `searched_value_bytes` is CellDatabase::get_changed_value_bytes() at the start of the last search.
  void schedule_reclamation(Time pause_end, uint64_t searched_value_bytes);
  void advance_migration();
  void rebuild_filters();
  void delete_unused_files();
  void run_compaction();
  // Compacts once the tables have changed, and at `latest_time` at the latest.
  void schedule_compaction(Time latest_time);

  AsyncExecutor& executor_;
  const CellStore& cells_;
  const std::shared_ptr<CellDatabase> database_;
  const Duration interval_;
  const std::function<DiskSpace()> get_space_;
  const std::shared_ptr<SpaceReclaimer> reclaimer_;
  const std::shared_ptr<CellMigration> migration_;
  const std::shared_ptr<CellCompactor> compactor_;
  // Each of the six jobs has at most one task in it.
  WorkQueue queue_;
  std::map<VolumeId, uint64_t> large_volumes_;
  std::shared_ptr<const DiskUsage> usage_;
  // At the last measurement.
  DiskSpace measured_space_;
  Time next_measurement_time_{};
  bool is_measuring_ = false;
  bool is_migrated_ = false;
};

}  // namespace twinstore
