#include "storage/value_log.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "storage/disk_layout.h"

namespace twinstore {
namespace {

constexpr int kWriteConcurrency = 4;
constexpr int kReadConcurrency = 2;
// All volumes start new files this often within the retention, which bounds how early an entry is trimmed.
constexpr uint64_t kRoundsPerRetention = 8;
constexpr uint64_t kMinRoundBytes = uint64_t{256} << 10;
// A commit that follows its staging later than this after the file's end writes the value again.
constexpr Duration kCloseDelay = 10s;
constexpr size_t kMinReadEntryCount = 16;

struct LoadedEntries {
  // Empty with `damage`, which the entry at `damaged_index` has.
  std::vector<LogEntry> entries;
  LogIndex damaged_index = 0;
  std::optional<Error> damage;
};

}  // namespace

ValueLog::ValueLog(AsyncExecutor& executor, const std::shared_ptr<ThreadPool>& pool, DiskLog& log,
                   CellStore& cells, std::shared_ptr<CellDatabase> database, const LoggedValueFiles& stored)
    : executor_(executor),
      log_(log),
      cells_(cells),
      database_(std::move(database)),
      disk_(database_->get_values().get_directory().disk),
      write_queue_(pool, kWriteConcurrency),
      read_queue_(pool, kReadConcurrency),
      maintenance_queue_(pool, 1),
      last_number_(stored.last_number) {
  // The cells may keep a file long after the log has released it.
  for (const auto& [space, sizes] : database_->get_values().list_files()) {
    if (!sizes.empty()) last_number_ = std::max(last_number_, sizes.rbegin()->first);
  }
  for (const LoggedValueFile& file : stored.files) {
    files_[file.number] = std::make_shared<File>(file, executor_.get_runtime().now());
    volumes_.try_emplace(file.volume);
    database_->get_values().get_log_index().add_file(file.number);
  }
}

bool ValueLog::is_waiting(VolumeId volume) const {
  const auto found = volumes_.find(volume);
  return found != volumes_.end() && !found->second.batches.empty();
}

ValueLog::Batch& ValueLog::get_open_batch(VolumeId id) {
  auto& batches = volumes_[id].batches;
  if (batches.size() < 2) batches.push_back(std::make_shared<Batch>(executor_.get_runtime().now()));
  return *batches.back();
}

void ValueLog::append(VolumeId volume, std::vector<LogEntry> entries, Task on_synced) {
  const bool has_values = std::ranges::any_of(entries, [](const LogEntry& entry) {
    return may_have_values(*entry.payload) && decode_spanned_entry(*entry.payload);
  });
  const bool was_waiting = is_waiting(volume);
  if (!has_values && !was_waiting) return log_.append(volume, std::move(entries), std::move(on_synced));
  Batch& batch = get_open_batch(volume);
  for (LogEntry& entry : entries) add_values(volume, entry, batch);
  batch.operations.push_back({.entries = std::move(entries), .on_synced = std::move(on_synced)});
  if (!was_waiting) start_batch(volume);
}

void ValueLog::write_metadata(VolumeId volume, std::string metadata) {
  if (!is_waiting(volume)) return log_.write_metadata(volume, std::move(metadata));
  get_open_batch(volume).operations.push_back({.metadata = std::move(metadata)});
}

void ValueLog::remove_volume(VolumeId volume) {
  for (auto& [number, file] : files_) {
    if (file->volume == volume) close_file(*file);
  }
  log_.remove_volume(volume);
  const auto removed = volumes_.extract(volume);
  if (removed.empty()) return;
  for (const std::shared_ptr<Batch>& batch : removed.mapped().batches) {
    for (Operation& operation : std::exchange(batch->operations, {})) {
      if (!operation.metadata) log_.append(volume, {}, std::move(operation.on_synced));
    }
  }
}

void ValueLog::add_values(VolumeId id, LogEntry& entry, Batch& batch) {
  std::optional<SpannedEntry> spanned = decode_spanned_entry(*entry.payload);
  if (!spanned) return;
  auto& locations = volumes_[id].locations;
  for (ValueSpan& span : spanned->spans) {
    TWINSTORE_CHECK(!span.bytes.empty());
    if (const auto known = locations.extract(span.id)) {
      std::tie(span.file, span.file_offset) = known.mapped();
    } else {
      allocate_span(id, span);
      batch.values->new_spans.push_back(span);
    }
    if (span.is_staging()) locations[span.id] = {span.file, span.file_offset};
    File& file = *batch.files.emplace_back(files_.at(span.file));
    file.last_index = std::max(file.last_index, entry.index);
    batch.values->all_spans.push_back(span);
    span.bytes = {};
  }
  batch.values->payloads.push_back(entry.payload);
  entry.payload = std::make_shared<const std::string>(spanned->encode());
}

void ValueLog::allocate_span(VolumeId id, ValueSpan& span) {
  ValueFileNumber& number = volumes_[id].active_file;
  if (number == 0) {
    number = ++last_number_;
    files_[number] = std::make_shared<File>(LoggedValueFile{number, id});
    database_->get_values().get_log_index().add_file(number);
  }
  File& file = *files_.at(number);
  span.file = number;
  span.file_offset = file.size + kLoggedValuePrefixBytes;
  file.size = span.file_offset + span.bytes.size();
  if (file.size >= kMaxValueFileBytes) seal_file(file);
  round_bytes_ += span.bytes.size();
  if (round_bytes_ < std::max(kMinRoundBytes, retention_bytes_ / kRoundsPerRetention)) return;
  round_bytes_ = 0;
  for (auto& [other_number, other] : files_) seal_file(*other);
}

void ValueLog::start_batch(VolumeId id) {
  const std::shared_ptr<Batch> batch = volumes_.at(id).batches.front();
  for (const FilePin& file : batch->files) file->size = align_up(file->size);
  executor_.execute(
      write_queue_, WorkClass::kCounter,
      [&disk = disk_, database = database_, id, values = batch->values] {
        return write_logged_values(disk, id, values->new_spans).map([&] {
          for (const ValueSpan& span : values->all_spans)
            database->get_values().get_log_index().add_value(id, span);
        });
      },
      [this, id, batch] { finish_batch(id, batch); });
}

void ValueLog::finish_batch(VolumeId id, const std::shared_ptr<Batch>& batch) {
  // The volume was removed meanwhile.
  if (batch->operations.empty()) return;
  // A commit waits for a staging, and an append without entries makes the log sync at once.
  if (std::ranges::any_of(batch->values->all_spans, &ValueSpan::is_staging))
    batch->operations.push_back({.on_synced = [] {}});
  for (Operation& operation : batch->operations) {
    if (operation.metadata) {
      log_.write_metadata(id, std::move(*operation.metadata));
    } else {
      log_.append(id, std::move(operation.entries),
                  [files = batch->files, on_synced = std::move(operation.on_synced)] { on_synced(); });
    }
  }
  auto& batches = volumes_.at(id).batches;
  batches.pop_front();
  if (!batches.empty()) start_batch(id);
}

void ValueLog::read_log(VolumeId volume, LogRun run, size_t max_bytes, WorkClass work_class,
                        ValueFilter is_needed, std::function<void(std::vector<LogEntry>)> done) {
  if (const auto found = volumes_.find(volume);
      found != volumes_.end() && found->second.read_entry_count != 0)
    run.last = std::min(run.last, run.first + found->second.read_entry_count - 1);
  log_.read_log(
      volume, run, max_bytes, work_class,
      [=, this, is_needed = std::move(is_needed), done = std::move(done)](std::vector<LogEntry> entries) {
        load_values(volume, std::move(entries), max_bytes, work_class, is_needed, done);
      });
}

void ValueLog::load_values(VolumeId volume, std::vector<LogEntry> entries, size_t max_bytes,
                           WorkClass work_class, const ValueFilter& is_needed,
                           std::function<void(std::vector<LogEntry>)> done) {
  std::vector<std::pair<size_t, SpannedEntry>> spanned_entries;
  std::vector<FilePin> pins;
  size_t count = 0;
  for (size_t bytes = 0; count < entries.size() && (count == 0 || bytes < max_bytes); ++count) {
    const LogEntry& entry = entries[count];
    bytes += entry.payload->size();
    std::optional<SpannedEntry> spanned = decode_spanned_entry(*entry.payload);
    if (!spanned) continue;
    // The entry was trimmed during its read.
    if (!has_entries(volume, {entry.epoch, entry.index, entry.index})) break;
    for (ValueSpan& span : spanned->spans) {
      if (is_needed && !is_needed(span)) span.file = 0;
      if (span.file != 0) bytes += span.id.size;
      if (const auto file = files_.find(span.file); file != files_.end()) pins.push_back(file->second);
    }
    spanned_entries.emplace_back(count, std::move(*spanned));
  }
  entries.resize(count);
  if (const auto found = volumes_.find(volume); found != volumes_.end())
    found->second.read_entry_count = spanned_entries.empty() ? 0 : std::max(kMinReadEntryCount, 2 * count);
  if (spanned_entries.empty()) return done(std::move(entries));
  executor_.execute(
      read_queue_, work_class,
      // Only complete entries are applied.
      [&disk = disk_, database = database_, volume, is_applied = !is_needed, entries = std::move(entries),
       spanned_entries = std::move(spanned_entries)]() mutable -> Result<LoadedEntries> {
        for (const auto& [index, spanned] : spanned_entries) {
          Result<std::string> payload = read_logged_values(
              disk, volume, spanned, is_applied ? &database->get_values().get_log_index() : nullptr);
          if (!payload && payload.error().code == ErrorCode::kDataLoss)
            return LoadedEntries{.damaged_index = entries[index].index, .damage = payload.error()};
          TWINSTORE_TRY_IO(payload);
          entries[index].payload = std::make_shared<const std::string>(std::move(*payload));
        }
        return LoadedEntries{.entries = std::move(entries)};
      },
      [this, volume, pins = std::move(pins), done = std::move(done)](LoadedEntries loaded) {
        if (!loaded.damage) return done(std::move(loaded.entries));
        drop_damaged_entry(volume, loaded.damaged_index, *loaded.damage, [done] { done({}); });
      });
}

void ValueLog::drop_damaged_entry(VolumeId volume, LogIndex index, const Error& error, Task done) {
  cells_.flush({volume}, [=, this, done = std::move(done)] {
    if (!has_entries(volume, {kAnyEpoch, index, index})) return done();
    if (index <= cells_.get_applied_indexes(volume).durable) {
      spdlog::error("trimming the log of volume {} through entry {}: {}", volume, index, error.message);
      // The cells may share the file.
      database_->get_values().get_damage().request_audit();
      return log_.trim_volumes({{volume, index}}, done);
    }
    // The next open verifies all values, and drops the entry as damage.
    executor_.execute(
        maintenance_queue_, WorkClass::kCounter,
        [database = database_, error] { return database->check_result(Result<>(tl::unexpected(error))); },
        [] {});
  });
}

bool ValueLog::has_entries(VolumeId volume, LogRun range) const {
  const auto& volumes = log_.get_catalog().volumes;
  const auto found = volumes.find(volume);
  return found != volumes.end() && std::ranges::any_of(found->second.runs, [&](const SegmentRun& stored) {
           return overlaps_range(stored.run, range);
         });
}

void ValueLog::seal_file(File& file) {
  if (file.seal_time) return;
  file.seal_time = executor_.get_runtime().now();
  volumes_.at(file.volume).active_file = 0;
}

bool ValueLog::may_get_entry(const File& file) const {
  if (!file.seal_time) return true;
  return !file.is_closed && executor_.get_runtime().now() < *file.seal_time + kCloseDelay &&
         std::ranges::any_of(
             volumes_.at(file.volume).locations,
             [&](const auto& entry) { return entry.second.first == file.number; });
}

void ValueLog::close_file(File& file) {
  if (std::exchange(file.is_closed, true)) return;
  seal_file(file);
  has_unsaved_index_ = true;
  std::erase_if(volumes_.at(file.volume).locations,
                [&](const auto& entry) { return entry.second.first == file.number; });
}

bool ValueLog::try_expire_file(File& file, std::set<VolumeId>& unflushed_volumes) {
  seal_file(file);
  const AppliedIndexes applied = cells_.get_applied_indexes(file.volume);
  if (file.last_index <= applied.durable) return true;
  if (file.last_index <= applied.written) unflushed_volumes.insert(file.volume);
  return false;
}

void ValueLog::run_maintenance(uint64_t retention_bytes) {
  retention_bytes_ = retention_bytes;
  std::vector<LoggedValueFile> released;
  std::vector<LoggedValueFile> closed;
  std::set<VolumeId> unflushed_volumes;
  uint64_t newer_bytes = 0;
  for (auto item = files_.rbegin(); item != files_.rend(); ++item) {
    File& file = *item->second;
    if (!file.is_released) {
      const bool is_unneeded = !has_entries(file.volume, {kAnyEpoch, 0, file.last_index}) ||
                               (newer_bytes > retention_bytes && try_expire_file(file, unflushed_volumes));
      newer_bytes += file.size;
      file.is_released = is_unneeded && item->second.use_count() == 1;
      if (file.is_released) released.push_back(file);
    }
    if (file.is_released || !may_get_entry(file)) close_file(file);
    // That includes a released one. After a crash, it would otherwise take all entries of its volume along.
    if (file.is_closed) closed.push_back(file);
  }
  if (!unflushed_volumes.empty() && !std::exchange(is_awaiting_flush_, true))
    cells_.flush(unflushed_volumes, [this] { is_awaiting_flush_ = false; });
  if (std::exchange(has_unsaved_index_, false)) {
    executor_.execute(
        maintenance_queue_, WorkClass::kBatch,
        [&disk = disk_, closed = std::move(closed)] { return write_last_indexes(disk, closed); }, [] {});
  }
  if (!released.empty()) release_files(released);
}

// The cells may punch holes into a file only once no crash can bring back an entry that refers to it.
void ValueLog::release_files(const std::vector<LoggedValueFile>& files) {
  std::map<VolumeId, LogIndex> last_indexes;
  for (const LoggedValueFile& file : files)
    last_indexes[file.volume] = std::max(last_indexes[file.volume], file.last_index);
  log_.trim_volumes(last_indexes, [this, files] {
    executor_.execute(
        maintenance_queue_, WorkClass::kBatch,
        [database = database_, files]() -> Result<> {
          for (const LoggedValueFile& file : files)
            TWINSTORE_TRY_IO(database->get_values().release_logged_file(file.volume, file.number, file.size));
          return {};
        },
        [this, files] {
          for (const LoggedValueFile& file : files) files_.erase(file.number);
        });
  });
}

std::vector<LoggedValueFile> ValueLog::list_files() const {
  std::vector<LoggedValueFile> files;
  files.reserve(files_.size());
  for (const auto& [number, file] : files_) files.push_back(*file);
  return files;
}

void ValueLog::check_files(const FileReferences& references) {
  for (const auto& [id, entry] : references) {
    const auto& [volume, number] = id;
    const auto file = files_.find(number);
    // The read handles the damage, and finds none if the entry was trimmed with its file.
    if (file == files_.end() || file->second->volume != volume)
      read_log(
          volume, entry, 1, WorkClass::kScrub, [](const ValueSpan&) { return true; }, [](const auto&) {});
  }
}

Duration ValueLog::get_queue_delay() const {
  Duration delay = write_queue_.get_delay();
  for (const auto& [id, volume] : volumes_) {
    if (volume.batches.size() > 1)
      delay = std::max(delay, executor_.get_runtime().now() - volume.batches.back()->start_time);
  }
  return delay;
}

Task ValueLog::create_close_task() const {
  return [queues = std::vector{write_queue_, read_queue_, maintenance_queue_}] {
    for (const WorkQueue& queue : queues) queue.wait_until_idle();
  };
}

}  // namespace twinstore
