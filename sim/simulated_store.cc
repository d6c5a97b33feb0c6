#include "sim/simulated_store.h"

#include <algorithm>
#include <set>

#include "common/check.h"

namespace twinstore::sim {
namespace {

constexpr uint64_t kCapacityBytes = uint64_t{1} << 40;
// A hang of an idle disk shows only once the next probe has started.
constexpr Duration kProbeInterval = 100ms;
constexpr int kFlushLatencyFactor = 10;

void decrement_count(std::map<VolumeId, int>& counts, VolumeId volume) {
  if (--counts.at(volume) == 0) counts.erase(volume);
}

VolumeId get_written_volume(const CellWrite& write) {
  const auto* batch = std::get_if<StoreBatch>(&write);
  return batch != nullptr ? batch->space.volume : std::get<VolumeRemoval>(write).volume;
}

}  // namespace

SimulatedStore::SimulatedStore(Disk& disk)
    : disk_(disk),
      world_(disk.world_),
      random_(disk.world_.get_random()),
      options_(disk.options_),
      evidence_time_(world_.now()),
      visible_cells_(disk.image_.cells) {
  disk_.store_ = this;
  schedule_probe();
  schedule_background_flush();
}

SimulatedStore::~SimulatedStore() {
  fail("closed");
  disk_.store_ = nullptr;
}

void SimulatedStore::fail(const char* error) {
  if (error_) return;
  error_ = error;
  lifetime_.reset();
  const size_t kept_count = random_.draw_index(log_writes_.size() + 1);
  for (size_t index = 0; index < kept_count; ++index) persist_log_write(log_writes_[index]);
  for (const auto& [volume, log] : disk_.image_.logs) {
    if (find_log(volume) != nullptr) runs_at_failure_[volume] = log.get_runs();
  }
  for (CellOperation& operation : cell_operations_) {
    if (operation.write) unflushed_writes_.push_back(std::move(*operation.write));
  }
  std::set<VolumeId> volumes;
  for (const CellWrite& write : unflushed_writes_) volumes.insert(get_written_volume(write));
  for (const VolumeId volume : volumes)
    persist_cell_writes(random_.draw_index(unflushed_writes_.size() + 1), volume);
}

void SimulatedStore::discard_unsynced_writes() {
  log_writes_.clear();
  cell_operations_.clear();
  unflushed_writes_.clear();
  fail("power loss");
}

DiskHealth SimulatedStore::get_health() const {
  DiskHealth health{
      .error = error_,
      .write_counter = disk_.image_.write_counter,
      .sync_latency = options_.sync_latency + disk_.extra_latency_ + transfer_time_,
      .queue_delay = disk_.extra_latency_,
      .used_bytes = disk_.is_full_ ? kCapacityBytes : kCapacityBytes / 100 * disk_.used_percent_,
      .capacity_bytes = kCapacityBytes};
  for (const auto& [volume, percent] : disk_.volume_percents_)
    health.large_volumes[volume] = kCapacityBytes / 100 * percent;
  if (disk_.capacity_bytes_ && !error_) {
    DiskUsage usage = disk_.measure_usage();
    for (const auto& [space, ingestion] : ingestions_) {
      for (const auto& [key, value] : ingestion.cells) usage.used_bytes += key.size() + value.size();
    }
    health.usage = std::make_shared<const DiskUsage>(std::move(usage));
    health.used_bytes = health.usage->used_bytes;
    health.capacity_bytes = *disk_.capacity_bytes_;
    uint64_t committed_bytes = health.used_bytes;
    for (const LogWrite& write : log_writes_) {
      // Once for the log, and once for the cells.
      if (const auto* entry = std::get_if<LogEntry>(&write.content))
        committed_bytes += 2 * entry->payload->size();
    }
    const auto compute_room = [&](uint64_t percent) {
      return std::max(health.capacity_bytes / 100 * percent, committed_bytes) - committed_bytes;
    };
    if (disk_.announces_room_) {
      health.growth_room_bytes = compute_room(98);
      health.deletion_room_bytes = compute_room(99);
    }
  } else {
    health.usage = std::make_shared<const DiskUsage>(DiskUsage{health.used_bytes, health.large_volumes, {}});
  }
  if (sync_start_time_) health.stall = world_.now() - *sync_start_time_;
  if (probe_start_time_) health.stall = std::max(health.stall, world_.now() - *probe_start_time_);
  health.evidence_age = world_.now() - evidence_time_;
  return health;
}

void SimulatedStore::schedule_probe() {
  world_.schedule_on(disk_.machine_, kProbeInterval, lifetime_.bind([this] {
    probe_start_time_ = world_.now();
    run_io(options_.read_latency, [this, start_time = world_.now()] {
      probe_start_time_.reset();
      evidence_time_ = start_time;
      schedule_probe();
    });
  }));
}

void SimulatedStore::run_io(Duration latency, Task task) {
  if (error_) return;
  latency += disk_.extra_latency_;
  world_.schedule_on(disk_.machine_, random_.draw_duration(latency / 2, latency * 3 / 2),
                     lifetime_.bind([this, task = std::move(task)]() mutable {
                       if (disk_.is_hung()) return blocked_io_.push_back(std::move(task));
                       task();
                     }));
}

void SimulatedStore::resume_blocked_io() {
  for (Task& task : std::exchange(blocked_io_, {})) run_io(options_.read_latency, std::move(task));
}

void SimulatedStore::append(VolumeId volume, std::vector<LogEntry> entries, Task on_synced) {
  for (LogEntry& entry : entries) add_log_write({volume, std::move(entry)});
  add_log_write({volume, std::move(on_synced)});
}

void SimulatedStore::write_metadata(VolumeId volume, std::string metadata) {
  if (volume != kOutlineVolumeId) disk_.observer_.observe_metadata(volume, metadata);
  add_log_write({volume, Metadata{std::move(metadata)}});
}

void SimulatedStore::add_log_write(LogWrite write) {
  if (error_) return;
  log_writes_.push_back(std::move(write));
  if (sync_start_time_) return;
  sync_start_time_ = world_.now();
  // The disk has its own thread, so a busy event loop does not stall it.
  world_.schedule_on(disk_.machine_, 0ns, lifetime_.bind([this] { start_sync(); }));
}

void SimulatedStore::start_sync() {
  sync_start_time_ = world_.now();
  size_t write_count = log_writes_.size();
  if (options_.partial_sync_probability > 0 && random_.draw_chance(options_.partial_sync_probability)) {
    const bool covers_commit_logs = is_commit_log(log_writes_.back().volume);
    write_count -= std::ranges::stable_partition(log_writes_, [&](const LogWrite& write) {
                     return is_commit_log(write.volume) == covers_commit_logs;
                   }).size();
  }
  transfer_time_ = {};
  for (size_t index = 0; disk_.bytes_per_second_ && index < write_count; ++index) {
    if (const auto* entry = std::get_if<LogEntry>(&log_writes_[index].content))
      transfer_time_ += Duration(1s) * std::ssize(*entry->payload) / *disk_.bytes_per_second_;
  }
  run_io(options_.sync_latency + transfer_time_, [this, write_count] { finish_sync(write_count); });
}

void SimulatedStore::finish_sync(size_t write_count) {
  if (disk_.is_full_ || (disk_.capacity_bytes_ && disk_.measure_usage().used_bytes > *disk_.capacity_bytes_))
    return fail("no space left on device");
  ++disk_.image_.write_counter;
  for (; write_count > 0; --write_count) {
    LogWrite& write = log_writes_.front();
    persist_log_write(write);
    if (auto* callback = std::get_if<Task>(&write.content))
      disk_.get_machine().post(lifetime_.bind(std::move(*callback)));
    log_writes_.pop_front();
  }
  sync_start_time_.reset();
  if (!log_writes_.empty()) start_sync();
}

void SimulatedStore::persist_log_write(const LogWrite& write) {
  std::map<VolumeId, VolumeLog>& logs = disk_.image_.logs;
  if (const auto* entry = std::get_if<LogEntry>(&write.content)) {
    logs[write.volume].entries[{entry->epoch, entry->index}] = entry->payload;
    disk_.observer_.observe_durable_entry(disk_.id_, write.volume, *entry);
  } else if (const auto* metadata = std::get_if<Metadata>(&write.content)) {
    logs[write.volume].metadata = metadata->value;
  } else if (std::holds_alternative<VolumeRemoval>(write.content)) {
    logs.erase(write.volume);
    decrement_count(log_removal_counts_, write.volume);
  }
}

const VolumeLog* SimulatedStore::find_log(VolumeId volume) const {
  const auto found = disk_.image_.logs.find(volume);
  return found == disk_.image_.logs.end() || log_removal_counts_.contains(volume) ? nullptr : &found->second;
}

std::vector<LogRun> SimulatedStore::get_runs(VolumeId volume) const {
  if (error_) {
    const auto found = runs_at_failure_.find(volume);
    return found == runs_at_failure_.end() ? std::vector<LogRun>{} : found->second;
  }
  const VolumeLog* log = find_log(volume);
  return log == nullptr ? std::vector<LogRun>{} : log->get_runs();
}

void SimulatedStore::read_log(VolumeId volume, LogRun run, size_t max_bytes, WorkClass /*work_class*/,
                              std::function<void(std::vector<LogEntry>)> done) {
  run_read(
      [=, this] {
        std::vector<LogEntry> entries;
        const VolumeLog* log = find_log(volume);
        const size_t max_count =
            random_.draw_chance(options_.short_read_probability) ? random_.draw_integer(1, 8) : SIZE_MAX;
        size_t bytes = 0;
        for (LogIndex index = run.first; log != nullptr && index <= run.last; ++index) {
          const auto found = log->entries.find({run.epoch, index});
          if (found == log->entries.end()) break;
          entries.push_back({run.epoch, index, found->second});
          bytes += found->second->size();
          if (bytes >= max_bytes || entries.size() >= max_count) break;
        }
        return entries;
      },
      std::move(done));
}

void SimulatedStore::write(StoreBatch batch, Task on_visible) {
  if (!error_) disk_.observer_.observe_batch(disk_.id_, batch);
  if (batch.dropped_generation) cancel_ingestions(batch.space.volume, batch.dropped_generation);
  add_cell_operation({.write = std::move(batch), .done = std::move(on_visible)});
}

void SimulatedStore::flush(VolumeId volume, Task on_durable) {
  add_cell_operation({.is_flush = true, .flushed_volume = volume, .done = std::move(on_durable)});
}

void SimulatedStore::create_snapshot(CellSpace /*space*/,
                                     std::function<void(std::shared_ptr<const StoreSnapshot>)> done) {
  // As in CellStore, waiting requests with no write between them share one operation.
  if (cell_operations_.size() > 1 && !cell_operations_.back().snapshot_callbacks.empty())
    return cell_operations_.back().snapshot_callbacks.push_back(std::move(done));
  add_cell_operation({.snapshot_callbacks = {std::move(done)}});
}

void SimulatedStore::fork_cells(CellSpace source, StoreBatch batch, Task on_durable) {
  const VolumeId volume = batch.space.volume;
  add_cell_operation({.done = [this, source, batch = std::move(batch)] {
    TWINSTORE_CHECK(visible_cells_.find_volume(batch.space.volume) == nullptr);
    for (const VolumeId flushed : {source.volume, batch.space.volume})
      persist_cell_writes(unflushed_writes_.size(), flushed);
    const Cells cells = visible_cells_.get_cells(source);
    for (CellTable* table : {&visible_cells_, &disk_.image_.cells}) {
      table->apply(batch);
      table->replace_cells(batch.space, "", cells);
    }
    disk_.observer_.observe_durable_batch(disk_.id_, batch);
  }});
  flush(volume, std::move(on_durable));
}

void SimulatedStore::remove_volume(VolumeId volume) {
  cancel_ingestions(volume, std::nullopt);
  ++log_removal_counts_[volume];
  ++cell_removal_counts_[volume];
  world_.trace("disk {} removes volume {}", disk_.id_, volume);
  add_log_write({volume, VolumeRemoval{volume}});
  add_cell_operation({.write = VolumeRemoval{volume}});
}

void SimulatedStore::add_cell_operation(CellOperation operation) {
  if (error_) return;
  cell_operations_.push_back(std::move(operation));
  if (cell_operations_.size() == 1) start_cell_operation();
}

void SimulatedStore::start_cell_operation() {
  const bool is_flush = cell_operations_.front().is_flush;
  run_io(is_flush ? options_.sync_latency * kFlushLatencyFactor : options_.write_latency, [this] {
    CellOperation operation = std::move(cell_operations_.front());
    cell_operations_.pop_front();
    if (operation.write) {
      visible_cells_.apply(*operation.write);
      unflushed_writes_.push_back(std::move(*operation.write));
    } else if (operation.is_flush) {
      persist_cell_writes(unflushed_writes_.size(), operation.flushed_volume);
      trim_logs();
    }
    if (!cell_operations_.empty()) start_cell_operation();
    if (!operation.snapshot_callbacks.empty()) {
      const auto snapshot = std::make_shared<CellTable>(visible_cells_);
      for (const auto& callback : operation.snapshot_callbacks) callback(snapshot);
    }
    if (operation.done) operation.done();
  });
}

void SimulatedStore::persist_cell_writes(size_t count, std::optional<VolumeId> volume) {
  for (auto next = unflushed_writes_.begin(); count > 0; --count) {
    const CellWrite& write = *next;
    if (volume && get_written_volume(write) != *volume) {
      ++next;
      continue;
    }
    disk_.image_.cells.apply(write);
    if (const auto* batch = std::get_if<StoreBatch>(&write)) {
      disk_.observer_.observe_durable_batch(disk_.id_, *batch);
    } else {
      decrement_count(cell_removal_counts_, std::get<VolumeRemoval>(write).volume);
    }
    next = unflushed_writes_.erase(next);
  }
}

void SimulatedStore::trim_logs() {
  for (auto& [volume, log] : disk_.image_.logs) {
    const VolumeCells* cells = disk_.image_.cells.find_volume(volume);
    if (cells == nullptr || cell_removal_counts_.contains(volume)) continue;
    if (!random_.draw_chance(options_.trim_probability)) continue;
    const LogIndex last_index = random_.draw_chance(options_.full_trim_probability)
                                    ? cells->applied_index
                                    : random_.draw_index(cells->applied_index + 1);
    std::erase_if(log.entries, [&](const auto& entry) { return entry.first.second <= last_index; });
  }
}

void SimulatedStore::schedule_background_flush() {
  run_io(options_.flush_interval, [this] {
    if (unflushed_writes_.empty() || !disk_.has_background_flush_) return schedule_background_flush();
    add_cell_operation({.is_flush = true, .done = [this] { schedule_background_flush(); }});
  });
}

bool SimulatedStore::is_dropped(std::string_view key, std::string_view value) const {
  return options_.drops_expired_cells && disk_.id_ % 3 != 0 && key.starts_with(kExpiringKeyPrefix) &&
         ByteReader(value).read_integer<uint64_t>() < disk_.expiry_timestamp_;
}

CellValue SimulatedStore::read_cell(CellSpace space, std::string_view key) const {
  CellValue value = visible_cells_.read(space, key);
  if (!value || !is_dropped(key, *value)) return value;
  TWINSTORE_PROBE("sim.read_expired_cell");
  return std::nullopt;
}

bool SimulatedStore::try_read(CellSpace space, std::string_view key, CellValue& value) {
  if (error_ || random_.draw_chance(options_.cache_miss_probability)) {
    value = "unspecified";
    return false;
  }
  value = read_cell(space, key);
  return true;
}

void SimulatedStore::read(CellSpace space, std::string key, WorkClass work_class,
                          std::function<void(CellValue)> done) {
  if (work_class != WorkClass::kCounter && options_.background_read_delay > 0ns) {
    return run_io(options_.background_read_delay,
                  [this, space, key, done] { read(space, key, WorkClass::kCounter, done); });
  }
  Task start = [this, space, key = std::move(key), done = std::move(done)] {
    run_read([this, space, key] { return read_cell(space, key); }, done);
  };
  if (options_.read_service_time == 0ns) return start();
  read_service_end_ = std::max(read_service_end_, world_.now()) + options_.read_service_time;
  world_.schedule_on(disk_.machine_, read_service_end_ - world_.now(), lifetime_.bind(std::move(start)));
}

bool SimulatedStore::try_read_head(CellSpace space, std::string_view key, std::optional<CellHead>& head) {
  CellValue value;
  const bool is_cached = try_read(space, key, value);
  head = find_cell_head(value);
  return is_cached;
}

void SimulatedStore::read_head(CellSpace space, std::string key, WorkClass work_class,
                               std::function<void(std::optional<CellHead>)> done) {
  read(space, std::move(key), work_class,
       [done = std::move(done)](const CellValue& value) { done(find_cell_head(value)); });
}

void SimulatedStore::scan(CellScan scan, WorkClass work_class, std::function<void(CellPage)> done) {
  if (work_class != WorkClass::kCounter && options_.background_read_delay > 0ns) {
    return run_io(options_.background_read_delay,
                  [this, scan, done] { this->scan(scan, WorkClass::kCounter, done); });
  }
  if (scan.max_bytes != SIZE_MAX) scan.max_bytes = std::min(scan.max_bytes, options_.max_page_bytes);
  run_read(
      [this, scan = std::move(scan)] {
        const auto& cells = scan.snapshot ? static_cast<const CellTable&>(*scan.snapshot) : visible_cells_;
        return cells.scan(scan, std::bind_front(&SimulatedStore::is_dropped, this));
      },
      std::move(done));
}

}  // namespace twinstore::sim
