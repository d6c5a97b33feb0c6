#include "storage/cell_maintenance.h"

#include <algorithm>

#include "storage/generation_set.h"

namespace twinstore {
namespace {

constexpr int kJobCount = 6;
// A periodic search pauses for this many times as long as it took.
constexpr int kPauseFactor = 50;
constexpr Duration kMaxPause = 60s;
// The reclaimer's pause ends once the garbage may have taken this share of the free space.
constexpr uint64_t kFreeBytesPerUnsearchedByte = 16;
constexpr Duration kCompactionPollInterval = 100ms;
// The volumes are measured at least this often while the disk fills.
constexpr uint64_t kMeasurementStepCount = 100;

}  // namespace

CellMaintenance::CellMaintenance(AsyncExecutor& executor, const std::shared_ptr<ThreadPool>& pool,
                                 const CellStore& cells, std::shared_ptr<CellDatabase> database,
                                 Duration interval, std::function<DiskSpace()> get_space)
    : executor_(executor),
      cells_(cells),
      database_(std::move(database)),
      interval_(interval),
      get_space_(std::move(get_space)),
      reclaimer_(std::make_shared<SpaceReclaimer>(*database_)),
      migration_(std::make_shared<CellMigration>(*database_)),
      compactor_(std::make_shared<CellCompactor>(*database_)),
      queue_(pool, kJobCount) {
  executor_.post([this] { run_compaction(); });
  executor_.schedule(interval_, [this] {
    reclaim_space();
    advance_migration();
    rebuild_filters();
    delete_unused_files();
  });
}

void CellMaintenance::reclaim_space() {
  executor_.execute(
      queue_, WorkClass::kResync,
      [reclaimer = reclaimer_, space = get_space_()] { return reclaimer->reclaim_space(space.used_bytes); },
      [this, value_bytes = database_->get_changed_value_bytes()](Duration search_time) {
        schedule_reclamation(executor_.get_runtime().now() + std::min(search_time * kPauseFactor, kMaxPause),
                             value_bytes);
      });
}

void CellMaintenance::schedule_reclamation(Time pause_end, uint64_t searched_value_bytes) {
  executor_.schedule(interval_, [this, pause_end, searched_value_bytes] {
    const uint64_t unsearched_bytes = database_->get_changed_value_bytes() - searched_value_bytes;
    const Duration remaining_pause = pause_end - executor_.get_runtime().now();
    if (remaining_pause <= 0ns || unsearched_bytes > get_space_().free_bytes / kFreeBytesPerUnsearchedByte)
      return reclaim_space();
    if (remaining_pause > interval_) return schedule_reclamation(pause_end, searched_value_bytes);
    executor_.schedule(remaining_pause, [this] { reclaim_space(); });
  });
}

void CellMaintenance::advance_migration() {
  executor_.execute(
      queue_, WorkClass::kScrub, [migration = migration_] { return migration->advance_migration(); },
      [this, start_time = executor_.get_runtime().now()](CellMigration::Progress progress) {
        is_migrated_ = progress == CellMigration::Progress::kFinished;
        if (is_migrated_) return;
        // The pause leaves half of the disk's time to other work.
        executor_.schedule(progress == CellMigration::Progress::kAdvanced
                               ? executor_.get_runtime().now() - start_time
                               : interval_,
                           [this] { advance_migration(); });
      });
}

void CellMaintenance::rebuild_filters() {
  executor_.execute(
      queue_, WorkClass::kBatch, [database = database_] { return database->rebuild_expiring_filters(); },
      [this] { executor_.schedule(interval_, [this] { rebuild_filters(); }); });
}

void CellMaintenance::delete_unused_files() {
  executor_.execute(
      queue_, WorkClass::kBatch,
      [database = database_]() -> Result<> {
        database->close_parked_cursors();
        for (const std::shared_ptr<Generation>& generation : database->get_generations().list_generations())
          TWINSTORE_TRY_IO(generation->delete_obsolete_outcome_files());
        return database->get_generations().delete_dropped_directories();
      },
      [this] { executor_.schedule(interval_, [this] { delete_unused_files(); }); });
}

void CellMaintenance::run_compaction() {
  executor_.execute(
      queue_, WorkClass::kResync, [compactor = compactor_] { return compactor->run_step(); },
      [this](bool has_worked) {
        has_worked ? run_compaction() : schedule_compaction(executor_.get_runtime().now() + interval_);
      });
}

void CellMaintenance::schedule_compaction(Time latest_time) {
  executor_.schedule(std::min(interval_, kCompactionPollInterval), [this, latest_time] {
    const bool is_due = database_->take_compaction_request() || executor_.get_runtime().now() >= latest_time;
    is_due ? run_compaction() : schedule_compaction(latest_time);
  });
}

void CellMaintenance::update_large_volumes() {
  const DiskSpace space = get_space_();
  const uint64_t capacity_bytes = space.used_bytes + space.free_bytes;
  const auto is_near = [&](uint64_t first, uint64_t second) {
    return std::max(first, second) - std::min(first, second) < capacity_bytes / kMeasurementStepCount;
  };
  if (is_measuring_ || (is_near(space.used_bytes, measured_space_.used_bytes) &&
                        is_near(space.free_bytes, measured_space_.free_bytes) &&
                        executor_.get_runtime().now() < next_measurement_time_)) {
    return;
  }
  is_measuring_ = true;
  measured_space_ = space;
  const auto min_bytes =
      static_cast<uint64_t>(kMinReportedVolumeFraction * static_cast<double>(capacity_bytes));
  executor_.execute(
      queue_, WorkClass::kBatch,
      [database = database_, volumes = cells_.list_volumes()]() -> Result<DiskUsage> {
        DiskUsage usage;
        for (const VolumeId volume : volumes) {
          usage.volume_bytes[volume] = database->estimate_volume_bytes(volume);
          usage.value_bytes[volume] = database->get_values().estimate_volume_bytes(volume);
        }
        return usage;
      },
      [this, min_bytes](DiskUsage usage) {
        large_volumes_ = usage.volume_bytes;
        std::erase_if(large_volumes_, [&](const auto& entry) { return entry.second <= min_bytes; });
        // Read last, so that it includes all of `volume_bytes`.
        usage.used_bytes = get_space_().used_bytes;
        usage_ = std::make_shared<const DiskUsage>(std::move(usage));
        is_measuring_ = false;
        next_measurement_time_ =
            executor_.get_runtime().now() + (large_volumes_.empty() && is_migrated_ ? kMaxPause : interval_);
      });
}

Task CellMaintenance::create_close_task() const {
  compactor_->cancel();
  return [queue = queue_] { queue.wait_until_idle(); };
}

}  // namespace twinstore
