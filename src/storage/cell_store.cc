#include "storage/cell_store.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "common/check.h"
#include "storage/generation_state.h"

namespace twinstore {
namespace {

constexpr int kCounterReadConcurrency = 8;
constexpr int kBackgroundReadConcurrency = 2;
constexpr size_t kMaxGroupBytes = size_t{1} << 20;
constexpr size_t kMaxBacklogBytes = size_t{1} << 30;
// The delay starts at this backlog, and grows by kBackpressureStep with each further multiple of it.
constexpr size_t kBackpressureBytes = size_t{128} << 20;
constexpr Duration kBackpressureStep = 150ms;
constexpr Duration kStallPollInterval = 10ms;
constexpr Duration kRepairPollInterval = 10ms;

class SnapshotOwner final : public StoreSnapshot {
 public:
  SnapshotOwner(const std::shared_ptr<CellDatabase>& database, WorkQueue release_queue,
                std::set<CellSpace> spaces, const CellSnapshot* handle)
      : database_(database),
        release_queue_(std::move(release_queue)),
        spaces_(std::move(spaces)),
        handle_(handle) {}
  SnapshotOwner(const SnapshotOwner&) = delete;
  SnapshotOwner& operator=(const SnapshotOwner&) = delete;

  // Releasing takes RocksDB's mutex, so it does not run on the caller's thread.
  ~SnapshotOwner() override {
    if (database_.expired()) return;
    release_queue_.submit(WorkClass::kCounter, [weak_database = database_, handle = handle_] {
      if (const auto database = weak_database.lock()) database->release_snapshot(handle);
    });
  }

  [[nodiscard]] const CellSnapshot* get_handle(const std::shared_ptr<CellDatabase>& database,
                                               CellSpace space) const {
    TWINSTORE_CHECK(database_.lock() == database);
    TWINSTORE_CHECK(spaces_.contains(space));
    return handle_;
  }

 private:
  std::weak_ptr<CellDatabase> database_;
  WorkQueue release_queue_;
  std::set<CellSpace> spaces_;
  const CellSnapshot* handle_;
};

}  // namespace

CellStore::CellStore(AsyncExecutor& executor, const std::shared_ptr<ThreadPool>& pool,
                     const std::shared_ptr<ThreadPool>& bulk_pool, std::shared_ptr<CellDatabase> database,
                     const VolumeHeaders& headers)
    : executor_(executor),
      database_(std::move(database)),
      write_queue_(pool, 1),
      flush_queue_(pool, 1),
      counter_read_queue_(pool, kCounterReadConcurrency),
      background_read_queue_(pool, kBackgroundReadConcurrency),
      summary_scan_queue_(bulk_pool, kBackgroundReadConcurrency) {
  for (const auto& [volume, header] : headers) {
    applied_indexes_[volume] = {header->applied_index, header->applied_index, header->applied_index};
  }
}

void CellStore::write(StoreBatch batch, Task on_visible) {
  const size_t byte_count =
      sizeof(batch) + batch.header.size() + (batch.cells ? batch.cells->get_bytes() : 0);
  if (backlog_bytes_ + byte_count > kMaxBacklogBytes) {
    return executor_.get_session().fail(fmt::format("cell write backlog exceeds {} bytes", kMaxBacklogBytes));
  }
  backlog_bytes_ += byte_count;
  AppliedIndexes& indexes = applied_indexes_[batch.space.volume];
  indexes = {.written = batch.applied_index,
             .flushing = std::min(indexes.flushing, batch.applied_index),
             .durable = std::min(indexes.durable, batch.applied_index)};
  WriteGroup& group = get_open_group();
  group.byte_count += byte_count;
  group.mutations.emplace_back(std::move(batch));
  group.callbacks.push_back(std::move(on_visible));
}

void CellStore::fork_cells(CellSpace source, StoreBatch batch, Task on_durable) {
  const VolumeId volume = batch.space.volume;
  applied_indexes_[volume] = {.written = batch.applied_index};
  get_open_group().mutations.emplace_back(CellFork{source, std::move(batch)});
  flush({volume}, std::move(on_durable));
}

void CellStore::remove_volume(VolumeId volume) {
  applied_indexes_.erase(volume);
  get_open_group().mutations.emplace_back(VolumeRemoval{volume});
}

void CellStore::create_snapshot(CellSpace space, std::function<void(SnapshotHandle)> done) {
  // Requests with no write between them share one snapshot.
  const bool is_shared = groups_.size() > (is_writing_ ? 1 : 0) && groups_.back().snapshot;
  WriteGroup& group = is_shared ? groups_.back() : get_open_group();
  if (!is_shared) group.snapshot = std::make_shared<SnapshotHandle>();
  group.snapshot_spaces.insert(space);
  group.callbacks.emplace_back([snapshot = group.snapshot, done = std::move(done)] { done(*snapshot); });
}

CellStore::WriteGroup& CellStore::get_open_group() {
  if (groups_.empty()) executor_.post([this] { start_write(); });
  if (groups_.size() == (is_writing_ ? 1 : 0) || groups_.back().snapshot ||
      groups_.back().byte_count >= kMaxGroupBytes) {
    groups_.push_back({.start_time = executor_.get_runtime().now()});
  }
  return groups_.back();
}

void CellStore::start_write() {
  if (const bool is_stalled = get_compaction_debt() >= 1;
      std::exchange(is_stalled_, is_stalled) != is_stalled) {
    spdlog::info("write stall of {} {}",
                 database_->get_values().get_directory().disk.get_directory().string(),
                 is_stalled ? "began: compactions are behind" : "ended");
  }
  if (is_stalled_) return executor_.schedule(kStallPollInterval, [this] { start_write(); });
  is_writing_ = true;
  WriteGroup& group = groups_.front();
  // The loop keeps a reference, so that it frees the memory that it allocated.
  const auto mutations = std::make_shared<const std::vector<CellMutation>>(std::move(group.mutations));
  executor_.execute(
      write_queue_, WorkClass::kCounter,
      [database = database_, mutations, spaces = std::move(group.snapshot_spaces),
       release_queue =
           group.snapshot ? std::optional(write_queue_) : std::nullopt]() -> Result<SnapshotHandle> {
        if (!mutations->empty()) TWINSTORE_TRY_IO(database->write(*mutations));
        if (!release_queue) return nullptr;
        return database->create_snapshot(spaces).map([&](const CellSnapshot* handle) -> SnapshotHandle {
          return std::make_shared<SnapshotOwner>(database, *release_queue, spaces, handle);
        });
      },
      [this, mutations](SnapshotHandle snapshot) {
        WriteGroup finished = std::move(groups_.front());
        groups_.pop_front();
        is_writing_ = false;
        backlog_bytes_ -= finished.byte_count;
        if (finished.snapshot) *finished.snapshot = std::move(snapshot);
        if (!groups_.empty()) start_write();
        executor_.get_session().run_callbacks(std::move(finished.callbacks));
      });
}

void CellStore::flush(const std::set<VolumeId>& volumes, Task on_durable) {
  flush_volumes_.insert(volumes.begin(), volumes.end());
  flush_waiters_.push_back(std::move(on_durable));
  if (std::exchange(is_flushing_, true)) return;
  executor_.post([this] { start_flush(); });
}

void CellStore::start_flush() {
  for (auto& [volume, indexes] : applied_indexes_) {
    if (flush_volumes_.contains(volume)) indexes.flushing = indexes.written;
  }
  const auto flush_volumes = [database = database_,
                              volumes = std::exchange(flush_volumes_, {})]() -> Result<uint64_t> {
    for (const VolumeId volume : volumes) TWINSTORE_TRY_IO(database->flush(volume));
    return database->get_sequence();
  };
  const auto on_flushed = [this, waiters = std::exchange(flush_waiters_, {})](uint64_t sequence) {
    durable_sequence_ = sequence;
    for (auto& [volume, indexes] : applied_indexes_) indexes.durable = indexes.flushing;
    is_flushing_ = !flush_waiters_.empty();
    if (is_flushing_) start_flush();
    executor_.get_session().run_callbacks(waiters);
  };
  get_open_group().callbacks.emplace_back([this, flush_volumes, on_flushed] {
    executor_.execute(flush_queue_, WorkClass::kBatch, flush_volumes, on_flushed);
  });
}

template <typename Value, typename Work>
void CellStore::execute_read(WorkQueue& queue, VolumeId volume, WorkClass work_class, Work work,
                             std::function<void(Value)> done) {
  executor_.execute(
      queue, work_class,
      [work = std::move(work)] {
        thread_read_cost = {};
        return work().map([](Value value) { return std::pair(std::move(value), thread_read_cost); });
      },
      [this, volume, work_class, done = std::move(done)](std::pair<Value, ReadCost> result) {
        if (work_class == WorkClass::kCounter) read_costs_[volume] += result.second;
        done(std::move(result.first));
      });
}

void CellStore::read(CellSpace space, std::string key, WorkClass work_class,
                     std::function<void(CellValue)> done) {
  start_read(space, std::move(key), work_class, true, std::move(done));
}

void CellStore::start_read(CellSpace space, std::string key, WorkClass work_class, bool may_wait,
                           std::function<void(CellValue)> done) {
  auto read_cell = [database = database_, space, key] { return database->read(space, key); };
  execute_read<CellValue>(get_read_queue(work_class), space.volume, work_class, std::move(read_cell),
                          [=, this, key = std::move(key), done = std::move(done)](CellValue cell) {
                            const auto placeholder =
                                may_wait && cell ? find_placeholder(*cell) : std::nullopt;
                            if (!placeholder) return done(std::move(cell));
                            wait_for_repairs({{space.volume, key, placeholder->extent.checksum}},
                                             [=, this] { start_read(space, key, work_class, false, done); });
                          });
}

// It always waits once, which also paces a caller that repeats its read.
void CellStore::wait_for_repairs(std::vector<DamagedValue> values, Task done) {
  executor_.schedule(
      kRepairPollInterval, [this, values = std::move(values), done = std::move(done)]() mutable {
        const DamagedValueSet& damage = database_->get_values().get_damage();
        std::erase_if(values, [&](const DamagedValue& value) { return !damage.is_repair_awaited(value); });
        values.empty() ? done() : wait_for_repairs(std::move(values), std::move(done));
      });
}

void CellStore::read_intact_value(DamagedValue value, std::function<void(CellValue)> done) {
  executor_.execute(
      background_read_queue_, WorkClass::kBatch,
      [database = database_, value = std::move(value)] { return database->read_intact_value(value); },
      std::move(done));
}

void CellStore::repair_value(VolumeId volume, std::string key, std::string cell) {
  executor_.execute(
      write_queue_, WorkClass::kCounter,
      [database = database_, volume, key = std::move(key), cell = std::move(cell)] {
        return database->repair_value(volume, key, cell);
      },
      [] {});
}

void CellStore::read_head(CellSpace space, std::string key, WorkClass work_class,
                          std::function<void(std::optional<CellHead>)> done) {
  execute_read(
      get_read_queue(work_class), space.volume, work_class,
      [database = database_, space, key = std::move(key)] { return database->read_head(space, key); },
      std::move(done));
}

const CellSnapshot* CellStore::find_handle(const StoreSnapshot* snapshot, CellSpace space) const {
  return snapshot != nullptr ? dynamic_cast<const SnapshotOwner&>(*snapshot).get_handle(database_, space)
                             : nullptr;
}

void CellStore::scan(CellScan scan, WorkClass work_class, std::function<void(CellPage)> done) {
  // The cells that it has consumed must not be offered again.
  const bool may_wait = !scan.try_consume_cell;
  start_scan(std::move(scan), work_class, may_wait, std::move(done));
}

void CellStore::start_scan(CellScan scan, WorkClass work_class, bool may_wait,
                           std::function<void(CellPage)> done) {
  const CellSnapshot* handle = find_handle(scan.snapshot.get(), scan.space);
  const VolumeId volume = scan.space.volume;
  std::function<void(CellPage)> on_page = [=, this, done = std::move(done)](CellPage page) {
    if (scan.cancellation.is_cancelled()) return;
    std::vector<DamagedValue> damaged;
    for (const auto& [key, cell] : page.cells) {
      if (const auto placeholder = may_wait ? find_placeholder(cell) : std::nullopt)
        damaged.push_back({volume, key, placeholder->extent.checksum});
    }
    if (damaged.empty()) return done(std::move(page));
    wait_for_repairs(std::move(damaged), [=, this] { start_scan(scan, work_class, false, done); });
  };
  WorkQueue& queue = scan.summarizes_large_cells && work_class != WorkClass::kCounter
                         ? summary_scan_queue_
                         : get_read_queue(work_class);
  execute_read(
      queue, volume, work_class,
      [database = database_, scan = std::move(scan), handle]() -> Result<CellPage> {
        if (scan.cancellation.is_cancelled()) return CellPage{};
        return database->scan(scan, handle);
      },
      std::move(on_page));
}

WorkQueue& CellStore::get_read_queue(WorkClass work_class) {
  return work_class == WorkClass::kCounter ? counter_read_queue_ : background_read_queue_;
}

std::vector<VolumeId> CellStore::list_volumes() const {
  std::vector<VolumeId> volumes;
  volumes.reserve(applied_indexes_.size());
  for (const auto& [volume, indexes] : applied_indexes_) volumes.push_back(volume);
  return volumes;
}

AppliedIndexes CellStore::get_applied_indexes(VolumeId volume) const {
  const auto found = applied_indexes_.find(volume);
  return found == applied_indexes_.end() ? AppliedIndexes{} : found->second;
}

Duration CellStore::get_queue_delay() const {
  const Duration write_delay =
      groups_.empty() ? Duration{} : executor_.get_runtime().now() - groups_.front().start_time;
  return std::max(write_delay, counter_read_queue_.get_delay());
}

Duration CellStore::get_backpressure_delay() const {
  if (backlog_bytes_ <= kBackpressureBytes) return {};
  return kBackpressureStep * static_cast<int64_t>(backlog_bytes_ - kBackpressureBytes) /
         int64_t{kBackpressureBytes};
}

Task CellStore::create_close_task() const {
  database_->cancel_writes();
  return [database = database_, queues = std::vector{write_queue_, flush_queue_, counter_read_queue_,
                                                     background_read_queue_, summary_scan_queue_}] {
    for (const WorkQueue& queue : queues) queue.wait_until_idle();
    database->close();
  };
}

}  // namespace twinstore
