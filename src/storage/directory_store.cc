#include "storage/directory_store.h"

#include <algorithm>

#include "storage/cell_maintenance.h"
#include "storage/cell_store.h"
#include "storage/cell_transfers.h"
#include "storage/disk_load_meter.h"
#include "storage/disk_log.h"
#include "storage/generation_state.h"
#include "storage/resident_indexes.h"
#include "storage/space_reserve.h"
#include "storage/value_audit.h"
#include "storage/value_log_verifier.h"
#include "storage/write_reservations.h"

namespace twinstore {
namespace {

// An idle disk is probed at this interval, and a disk that stops being written within twice as long.
constexpr Duration kMaintenanceInterval = 200ms;
// Most entries are applied within this time, which makes a compaction of their segment needless.
constexpr Duration kSegmentCompactionDelay = 500ms;
// Bounds the size of the manifest.
constexpr uint64_t kMaxDefaultRetentionBytes = uint64_t{64} << 30;
// Deleting a record frees its value only once the log has released it, so a full disk retains few.
constexpr uint64_t kFreeBytesPerRetainedValueByte = 2;

class DirectoryStore final : public DiskStore {
 public:
  DirectoryStore(Runtime& runtime, DirectoryStoreOptions options, RecoveredDisk recovered)
      : options_(std::move(options)),
        directory_lock_(std::move(recovered.directory_lock)),
        executor_(runtime, options_.session),
        cells_(executor_, options_.pool, options_.bulk_pool, recovered.database,
               recovered.database->get_headers()),
        log_(executor_, options_.pool, *options_.disk, cells_, std::move(recovered.catalog),
             std::move(recovered.writer)),
        value_log_(executor_, options_.pool, log_, cells_, recovered.database, recovered.value_files),
        verifier_(executor_, options_.pool, *options_.disk, log_.get_catalog(), recovered.database,
                  options_.scrub_interval, recovered.verification, value_log_),
        value_audit_(executor_, options_.pool, recovered.database, recovered.has_verified_values),
        space_(executor_, options_.pool, *options_.disk, recovered.database),
        load_meter_(executor_, options_.pool, *options_.disk),
        maintenance_(executor_, options_.pool, cells_, recovered.database, options_.reclaim_interval,
                     [this] { return get_space(); }),
        transfers_(executor_, options_.pool, options_.bulk_pool, cells_, recovered.database),
        reservations_(get_budget()),
        quarantined_bytes_(recovered.quarantined_bytes) {
    run_maintenance();
  }

  ~DirectoryStore() override {
    options_.session->close();
    std::vector<Task> close_tasks{
        log_.create_close_task(),         verifier_.create_close_task(),    space_.create_close_task(),
        maintenance_.create_close_task(), transfers_.create_close_task(),   load_meter_.create_close_task(),
        value_log_.create_close_task(),   value_audit_.create_close_task(), cells_.create_close_task()};
    options_.close_queue.submit(WorkClass::kCounter, [disk = options_.disk, lock = std::move(directory_lock_),
                                                      close_tasks = std::move(close_tasks)] {
      for (const Task& close : close_tasks) close();
    });
  }

  void set_scrub_interval(Duration interval) override {
    verifier_.set_interval(options_.scrub_interval = interval);
  }

  [[nodiscard]] DiskHealth get_health() const override {
    DiskHealth health = log_.get_health();
    health.error = options_.session->get_error();
    health.io_stall = options_.disk->get_io_stall();
    std::tie(health.min_read_latency, health.max_read_latency) = load_meter_.get_read_latency_range();
    health.queue_delay =
        std::max({health.queue_delay, cells_.get_queue_delay(), value_log_.get_queue_delay()});
    health.compaction_debt = cells_.get_compaction_debt();
    health.used_bytes = options_.disk->get_used_bytes();
    health.capacity_bytes = get_capacity_bytes();
    update_reservations();
    health.growth_room_bytes = get_budget().get_room(SpaceUse::kGrowth);
    health.deletion_room_bytes = get_budget().get_room(SpaceUse::kDeletion);
    health.large_volumes = maintenance_.get_large_volumes();
    health.usage = maintenance_.get_usage();
    health.index_cache_bytes = estimate_cache_bytes(maintenance_.get_index_bytes());
    health.node_cache_bytes = cells_.get_database().get_options().block_cache->GetCapacity();
    health.load = load_meter_.get_load();
    health.is_migrating = cells_.get_database().is_migrating();
    health.quarantined_bytes = quarantined_bytes_;
    health.unrepaired_value_counts = get_damage().get_unrepaired_counts();
    health.has_unverified_values = value_audit_.is_pass_running() || get_damage().has_pending_repairs();
    health.last_verification_micros = verifier_.get_finish_micros();
    return health;
  }

  void append(VolumeId volume, std::vector<LogEntry> entries, Task on_synced) override {
    for (const LogEntry& entry : entries) {
      load_meter_.add_log_bytes(entry.payload->size());
      reservations_.add_entry(volume, entry.payload->size());
    }
    if (is_running()) value_log_.append(volume, std::move(entries), std::move(on_synced));
  }
  void write_metadata(VolumeId volume, std::string metadata) override {
    if (is_running()) value_log_.write_metadata(volume, std::move(metadata));
  }
  [[nodiscard]] std::vector<LogRun> get_runs(VolumeId volume) const override { return log_.get_runs(volume); }
  [[nodiscard]] std::optional<LogIndex> find_overdue_index(VolumeId volume) const override {
    return log_.find_overdue_index(volume);
  }
  void read_log(VolumeId volume, LogRun run, size_t max_bytes, WorkClass work_class,
                std::function<void(std::vector<LogEntry>)> done) override {
    read_partial_log(volume, run, max_bytes, work_class, nullptr, std::move(done));
  }
  void read_partial_log(VolumeId volume, LogRun run, size_t max_bytes, WorkClass work_class,
                        ValueFilter is_needed, std::function<void(std::vector<LogEntry>)> done) override {
    if (is_running())
      value_log_.read_log(volume, run, max_bytes, work_class, std::move(is_needed), std::move(done));
  }

  void write(StoreBatch batch, Task on_visible) override {
    if (!is_running()) return;
    if (batch.dropped_generation) transfers_.cancel_ingestions(batch.space.volume, batch.dropped_generation);
    reservations_.release_entries(batch.space.volume);
    cells_.write(std::move(batch), std::move(on_visible));
  }
  void set_expiry_timestamp(Timestamp timestamp) override {
    cells_.get_database().set_expiry_timestamp(timestamp);
  }
  void flush(VolumeId volume, Task on_durable) override {
    if (is_running()) cells_.flush({volume}, std::move(on_durable));
  }
  void create_snapshot(CellSpace space,
                       std::function<void(std::shared_ptr<const StoreSnapshot>)> done) override {
    if (is_running()) cells_.create_snapshot(space, std::move(done));
  }

  bool try_read(CellSpace space, std::string_view key, CellValue& value) override {
    return is_running() && cells_.get_database().try_read(space, key, value);
  }
  void read(CellSpace space, std::string key, WorkClass work_class,
            std::function<void(CellValue)> done) override {
    if (is_running()) cells_.read(space, std::move(key), work_class, std::move(done));
  }
  bool try_read_head(CellSpace space, std::string_view key, std::optional<CellHead>& head) override {
    return is_running() && cells_.get_database().try_read_head(space, key, head);
  }
  void read_head(CellSpace space, std::string key, WorkClass work_class,
                 std::function<void(std::optional<CellHead>)> done) override {
    if (is_running()) cells_.read_head(space, std::move(key), work_class, std::move(done));
  }
  void scan(CellScan scan, WorkClass work_class, std::function<void(CellPage)> done) override {
    if (is_running()) cells_.scan(std::move(scan), work_class, std::move(done));
  }

  std::vector<DamagedValue> take_due_repairs(size_t max_count) override {
    return get_damage().take_due_repairs(max_count);
  }
  void read_intact_value(DamagedValue value, std::function<void(CellValue)> done) override {
    if (is_running()) cells_.read_intact_value(std::move(value), std::move(done));
  }
  void repair_value(VolumeId volume, std::string key, std::string cell) override {
    if (is_running()) cells_.repair_value(volume, std::move(key), std::move(cell));
  }
  void mark_value_lost(const DamagedValue& value) override { get_damage().mark_value_lost(value); }
  [[nodiscard]] bool has_damaged_value(VolumeId volume, const std::string& key) const override {
    return get_damage().contains_key(volume, key);
  }
  [[nodiscard]] bool is_value_lost(VolumeId volume, const std::string& key) const override {
    return get_damage().is_value_lost(volume, key);
  }

  void export_cells(CellExport request, WorkClass work_class,
                    std::function<void(ExportedCells)> done) override {
    if (is_running()) transfers_.export_cells(std::move(request), work_class, std::move(done));
  }
  void ingest_cells(CellSpace space, std::string chunk, WorkClass work_class,
                    std::function<void(IngestResult)> done) override {
    if (is_running()) transfers_.ingest_cells(space, std::move(chunk), work_class, std::move(done));
  }

  void fork_cells(CellSpace source, StoreBatch batch, Task on_durable) override {
    if (!is_running()) return;
    reservations_.release_entries(batch.space.volume);
    cells_.fork_cells(source, std::move(batch), std::move(on_durable));
  }

  void remove_volume(VolumeId volume) override {
    if (!is_running()) return;
    transfers_.cancel_ingestions(volume, std::nullopt);
    reservations_.release_entries(volume);
    cells_.remove_volume(volume);
    value_log_.remove_volume(volume);
  }

 private:
  [[nodiscard]] bool is_running() const { return !options_.session->is_stopped(); }

  [[nodiscard]] DamagedValueSet& get_damage() const {
    return cells_.get_database().get_values().get_damage();
  }
  [[nodiscard]] SpaceBudget& get_budget() const { return cells_.get_database().get_budget(); }
  [[nodiscard]] uint64_t get_capacity_bytes() const { return get_budget().get_capacity_bytes(); }

  void update_reservations() const {
    reservations_.update_budget(log_.get_reserved_bytes() + cells_.get_backlog_bytes());
  }

  [[nodiscard]] DiskSpace get_space() const {
    const uint64_t used_bytes = options_.disk->get_used_bytes();
    return {.used_bytes = used_bytes, .free_bytes = std::max(get_capacity_bytes(), used_bytes) - used_bytes};
  }

  void run_maintenance() {
    update_reservations();
    const uint64_t retention_bytes = options_.log_retention_bytes != 0
                                         ? options_.log_retention_bytes
                                         : std::min(get_capacity_bytes() / 10, kMaxDefaultRetentionBytes);
    // The log gives up old entries before the disk refuses deletions for their space.
    log_.run_maintenance(retention_bytes, get_budget().get_deficit(SpaceUse::kGrowth));
    value_log_.run_maintenance(
        std::min(retention_bytes, get_space().free_bytes / kFreeBytesPerRetainedValueByte));
    log_.compact_segments(std::min(options_.reclaim_interval, kSegmentCompactionDelay),
                          verifier_.get_open_segment());
    verifier_.advance_verification();
    value_verifier_.advance_verification(options_.scrub_interval);
    value_audit_.advance_audit();
    maintenance_.update_large_volumes();
    load_meter_.update_load(cells_.take_read_costs());
    executor_.schedule(kMaintenanceInterval, [this] { run_maintenance(); });
  }

  DirectoryStoreOptions options_;
  std::shared_ptr<DiskFile> directory_lock_;
  AsyncExecutor executor_;
  CellStore cells_;
  DiskLog log_;
  ValueLog value_log_;
  ValueLogVerifier value_verifier_{executor_.get_runtime(), log_, value_log_};
  DiskVerifier verifier_;
  ValueAudit value_audit_;
  SpaceMonitor space_;
  DiskLoadMeter load_meter_;
  CellMaintenance maintenance_;
  CellTransfers transfers_;
  // get_health() brings the budget up to date.
  mutable WriteReservations reservations_;
  const uint64_t quarantined_bytes_;
};

}  // namespace

OpenedDisk create_directory_store(Runtime& runtime, DirectoryStoreOptions options, RecoveredDisk recovered) {
  std::map<VolumeId, StoredVolume> volumes;
  for (const auto& [id, volume] : recovered.catalog.volumes) volumes[id].metadata = volume.metadata;
  for (const auto& [id, header] : recovered.database->get_headers()) volumes[id].header = header->header;
  OpenedDisk opened{.uuid = recovered.catalog.uuid,
                    .recorded_uuids = recovered.recorded_uuids,
                    .incarnations = recovered.incarnations};
  for (auto& [id, volume] : volumes) {
    volume.id = id;
    opened.volumes.push_back(std::move(volume));
  }
  opened.store = std::make_unique<DirectoryStore>(runtime, std::move(options), std::move(recovered));
  return opened;
}

}  // namespace twinstore
