#include "storage/cell_database.h"

#include <rocksdb/compaction_filter.h>
#include <rocksdb/convenience.h>
#include <rocksdb/db.h>
#include <rocksdb/sst_file_reader.h>

#include <algorithm>
#include <bit>
#include <thread>

#include "disk/rocksdb_env.h"
#include "storage/cell_batch.h"
#include "storage/cell_cache.h"
#include "storage/cell_iterator.h"
#include "storage/compaction_limiter.h"
#include "storage/compaction_monitor.h"
#include "storage/compaction_step.h"
#include "storage/disk_layout.h"
#include "storage/mutex_monitor.h"
#include "storage/record_counts.h"
#include "storage/rocksdb_options.h"

namespace twinstore {
namespace {

constexpr int kReadOnlyOpenFileCount = 256;
// Large values and ingested cells fill no memtable. A flush after this many bytes of them bounds what a
// crash loses: the log's replay, and the header that records the progress of a copy.
constexpr uint64_t kMaxBypassedBytes = uint64_t{128} << 20;
// A full disk has 5% of its capacity free. A compaction of 8 flushes takes at most half of that.
constexpr uint64_t kCapacityBytesPerFlushByte = 320;
constexpr uint64_t kMinFlushBytes = uint64_t{256} << 10;
// Neither a flush nor a compaction is limited if it may be this large.
constexpr uint64_t kUnlimitedFlushBytes = uint64_t{128} << 20;
constexpr uint64_t kUnlimitedCompactionBytes = 4 * kMaxCompactionBytes;
constexpr Duration kCompactionPollInterval = 2ms;

std::optional<CellHead> find_stored_head(std::string_view key, const CellValue& stored) {
  const auto reference = stored ? find_reference(key, *stored) : std::nullopt;
  return reference ? reference->head : find_cell_head(stored);
}

VolumeHeader decode_header(std::string_view value) {
  ByteReader reader(value);
  return {.applied_index = reader.read_integer<LogIndex>(), .header = std::string(reader.get_remainder())};
}

uint64_t read_property(rocksdb::DB& database, const std::string& name) {
  uint64_t value = 0;
  database.GetIntProperty(name, &value);
  return value;
}

uint64_t scale_bytes(uint64_t bytes, uint64_t numerator, uint64_t denominator) {
  return static_cast<uint64_t>(static_cast<double>(bytes) * static_cast<double>(numerator) /
                               static_cast<double>(std::max<uint64_t>(denominator, 1)));
}

// The generations that have entries in the value index, deleted or not.
Result<std::vector<CellSpace>> list_indexed_spaces(rocksdb::DB& database) {
  std::vector<CellSpace> spaces;
  const std::unique_ptr<rocksdb::Iterator> iterator(database.NewIterator(create_iterator_options()));
  for (iterator->Seek({&kValueIndexTag, 1}); iterator->Valid() && iterator->key()[0] == kValueIndexTag;) {
    spaces.push_back(decode_space(iterator->key().ToStringView()));
    iterator->Seek(get_space_range(kValueIndexTag, spaces.back()).end);
  }
  TWINSTORE_TRY_IO(convert_status(iterator->status()));
  return spaces;
}

// Reads the blocks that hold the first and the last key of the table at `path`.
rocksdb::Status read_table_bounds(const rocksdb::Options& options, const std::string& path) {
  rocksdb::SstFileReader reader(options);
  if (rocksdb::Status status = reader.Open(path); !status.ok()) return status;
  rocksdb::ReadOptions read_options;
  read_options.fill_cache = false;
  const std::unique_ptr<rocksdb::Iterator> iterator(reader.NewIterator(read_options));
  iterator->SeekToFirst();
  if (iterator->Valid()) iterator->SeekToLast();
  if (iterator->Valid() || !iterator->status().ok()) return iterator->status();
  return rocksdb::Status::Corruption("cannot read the first and the last key of", path);
}

}  // namespace

CellDatabase::CellDatabase(Disk& disk, std::string directory, CellDatabaseOptions options)
    : disk_(disk),
      directory_(std::move(directory)),
      options_(std::move(options)),
      expiry_filter_(create_expiry_filter(expiry_timestamp_)),
      values_(disk, directory_ + "/values") {}

CellDatabase::~CellDatabase() { close(); }

Result<> CellDatabase::open(CellOpenMode mode) {
  close();
  if (mode == CellOpenMode::kCreate) {
    TWINSTORE_TRY_IO(disk_.create_directory(directory_));
  } else if (const auto current = disk_.open_file(directory_ + "/CURRENT", FileAccess::kRead); !current) {
    if (current.error().code != ErrorCode::kNotFound) return tl::unexpected(current.error());
    return make_error(ErrorCode::kDataLoss, "{}", current.error().message);
  }
  compaction_monitor_ = std::make_shared<CompactionMonitor>();
  mutex_monitor_ = std::make_shared<MutexMonitor>();
  env_ = create_rocksdb_env(
      disk_, options_.pool,
      {.get_compaction_debt = [monitor = compaction_monitor_] { return monitor->get_debt(); },
       .may_lack_room = [this] { return may_lack_room_.load(); },
       // If the measurement fails, the previous limit stays, and limit_compactions() reports a lasting error.
       .prepare_compaction =
           [this] {
             if (compaction_limiter_) std::ignore = compaction_limiter_->update_limit();
           },
       .run_job = [monitor = mutex_monitor_](const Task& job) { monitor->run_as_holder(job); }});
  rocksdb::Options options =
      create_rocksdb_options(directory_, options_, [this](const rocksdb::Status& status) {
        if (const Result<> result = check_status(status); !result)
          options_.on_background_error(result.error());
      });
  options.env = env_.get();
  options.compaction_filter = expiry_filter_.get();
  tombstones_ = std::make_unique<MemtableTombstones>();
  cell_cache_ = std::make_unique<CellCache>(options_.block_cache);
  expiring_keys_ = std::make_unique<ExpiringKeyFilters>();
  options.listeners.push_back(compaction_monitor_);
  options.listeners.push_back(mutex_monitor_);
  options.create_if_missing = mode == CellOpenMode::kCreate;
  if (mode == CellOpenMode::kReadOnly) {
    // Files are opened on demand, and a damaged one fails only the reads that need it.
    options.max_open_files = kReadOnlyOpenFileCount;
    options.paranoid_checks = false;
    // Otherwise VerifyChecksum() fails an assertion in RocksDB 7.8.
    options.avoid_unnecessary_blocking_io = false;
  }
  table_options_ = std::make_unique<const rocksdb::Options>(options);
  max_flush_bytes_ = kUnlimitedFlushBytes;
  scale_ = {};
  if (mode != CellOpenMode::kReadOnly) {
    // Opening restarts an interrupted compaction.
    compaction_limiter_ = std::make_unique<CompactionLimiter>(*env_, disk_);
    TWINSTORE_TRY_IO(compaction_limiter_->update_limit());
    // Until scale_compactions() has checked the free space.
    options.level0_stop_writes_trigger = kUnlimitedTableCount;
    options.sst_file_manager = compaction_limiter_->get_file_manager();
  }
  rocksdb::DB* database = nullptr;
  const rocksdb::Status status = mode == CellOpenMode::kReadOnly
                                     ? rocksdb::DB::OpenForReadOnly(options, directory_, &database)
                                     : rocksdb::DB::Open(options, directory_, &database);
  database_.reset(database);
  TWINSTORE_TRY_IO(convert_status(status));
  if (mode != CellOpenMode::kReadOnly) TWINSTORE_TRY_IO(scale_compactions(UINT64_MAX));
  return load_state(mode);
}

Result<> CellDatabase::load_state(CellOpenMode mode) {
  const Result<std::vector<CellSpace>> indexed_spaces = list_indexed_spaces(*database_);
  // A read-only database serves what is undamaged.
  if (mode == CellOpenMode::kReadOnly) return values_.load(indexed_spaces.value_or(std::vector<CellSpace>()));
  TWINSTORE_TRY_IO(indexed_spaces);
  TWINSTORE_TRY_IO(disk_.create_directory(values_.get_directory().path));
  TWINSTORE_TRY_IO(values_.remove_temporary_files());
  TWINSTORE_TRY_IO(values_.load(*indexed_spaces));

  deletion_counts_.clear();
  CellIterator iterator = create_iterator(get_prefix_range({kDeletionCountTag}));
  for (; iterator.is_valid(); iterator.advance()) {
    deletion_counts_[std::string(iterator.get_key().substr(1))] =
        ByteReader(iterator.get_value()).read_integer<uint64_t>();
  }
  TWINSTORE_TRY_IO(convert_status(iterator.get_status()));

  needs_migration_marker_ = get_sequence() == 0;
  std::string marker;
  rocksdb::ReadOptions options;
  options.fill_cache = false;
  const rocksdb::Status status = database_->Get(options, {&kMigratedTag, 1}, &marker);
  is_migrated_ = status.ok() || needs_migration_marker_;
  return status.IsNotFound() ? Result<>() : convert_status(status);
}

void CellDatabase::close() {
  {
    const std::lock_guard lock(snapshot_mutex_);
    for (const auto& [snapshot, pin] : std::exchange(snapshots_, {})) database_->ReleaseSnapshot(snapshot);
  }
  database_.reset();
  compaction_limiter_.reset();
  env_.reset();
}

Result<std::map<VolumeId, VolumeHeader>> CellDatabase::read_headers() {
  std::map<VolumeId, VolumeHeader> headers;
  CellIterator iterator = create_iterator(get_prefix_range({kHeaderKeyTag}));
  for (; iterator.is_valid(); iterator.advance())
    headers[decode_space(iterator.get_key()).volume] = decode_header(iterator.get_value());
  TWINSTORE_TRY_IO(convert_status(iterator.get_status()));
  return headers;
}

Result<std::optional<VolumeHeader>> CellDatabase::read_header(VolumeId volume) {
  std::string value;
  const rocksdb::Status status = database_->Get({}, encode_volume_key(kHeaderKeyTag, volume), &value);
  if (status.IsNotFound()) return std::nullopt;
  return convert_status(status).map([&] { return std::optional(decode_header(value)); });
}

Result<> CellDatabase::write(std::span<const CellMutation> mutations) {
  const std::lock_guard lock(write_mutex_);
  CellBatch builder(values_, deletion_counts_);
  for (const CellMutation& mutation : mutations) {
    if (const auto* batch = std::get_if<StoreBatch>(&mutation)) {
      TWINSTORE_TRY_IO(builder.add_batch(*batch));
    } else {
      builder.remove_volume(std::get<VolumeRemoval>(mutation).volume);
    }
  }
  TWINSTORE_TRY_IO(write_batch(builder));
  for (const CellMutation& mutation : mutations) {
    if (const auto* batch = std::get_if<StoreBatch>(&mutation)) {
      cell_cache_->apply_batch(*batch);
      expiring_keys_->apply_batch(*batch);
    } else {
      const VolumeId volume = std::get<VolumeRemoval>(mutation).volume;
      cell_cache_->remove_volume(volume);
      expiring_keys_->remove_filters(volume, std::nullopt);
    }
  }
  return {};
}

Result<> CellDatabase::write_batch(CellBatch& batch) {
  const Result<rocksdb::WriteBatch*> encoded = batch.finish();
  TWINSTORE_TRY_IO(encoded);
  if (std::exchange(needs_migration_marker_, false))
    TWINSTORE_CHECK((*encoded)->Put({&kMigratedTag, 1}, rocksdb::Slice()).ok());
  for (const EncodedKeyRange& range : batch.get_deleted_ranges())
    tombstones_->add_range(range, get_sequence() + 1);
  disable_perf_counters();
  rocksdb::WriteOptions options;
  options.disableWAL = true;
  TWINSTORE_TRY_IO(check_status(database_->Write(options, *encoded)));
  buffered_bytes_ += (*encoded)->GetDataSize();
  written_value_bytes_ += batch.get_large_value_bytes();
  return add_bypassed_bytes(batch.get_large_value_bytes());
}

Result<> CellDatabase::add_bypassed_bytes(uint64_t byte_count) {
  bypassed_bytes_ += byte_count;
  const bool exceeds_flush_limit =
      max_flush_bytes_ < kUnlimitedFlushBytes && buffered_bytes_ >= max_flush_bytes_;
  if (bypassed_bytes_ < kMaxBypassedBytes && !exceeds_flush_limit) return {};
  if (exceeds_flush_limit) TWINSTORE_TRY_IO(drain_level0());
  rocksdb::FlushOptions options;
  options.wait = false;
  options.allow_write_stall = true;
  const rocksdb::Status status = database_->Flush(options);
  // RocksDB refuses this flush during a write stop, so the next write requests it again.
  if (status.IsTryAgain()) return {};
  bypassed_bytes_ = buffered_bytes_ = 0;
  return check_status(status);
}

Result<uint64_t> CellDatabase::flush() {
  const uint64_t sequence = get_sequence();
  rocksdb::FlushOptions options;
  options.allow_write_stall = true;
  TWINSTORE_TRY_IO(check_status(database_->Flush(options)));
  tombstones_->remove_flushed_ranges(sequence);
  return sequence;
}

uint64_t CellDatabase::get_sequence() const { return database_->GetLatestSequenceNumber(); }

double CellDatabase::get_compaction_debt() const { return compaction_monitor_->get_debt(); }

const rocksdb::Snapshot* CellDatabase::create_snapshot(const std::set<CellSpace>& spaces) {
  std::list<ReadPins::Pin> pins;
  for (const CellSpace space : spaces) pins.emplace_back(read_pins_, space);
  const std::lock_guard lock(snapshot_mutex_);
  return snapshots_.emplace(database_->GetSnapshot(), std::move(pins)).first->first;
}

void CellDatabase::release_snapshot(const rocksdb::Snapshot* snapshot) {
  const std::lock_guard lock(snapshot_mutex_);
  if (const auto entry = snapshots_.extract(snapshot)) database_->ReleaseSnapshot(snapshot);
}

rocksdb::Status CellDatabase::read_stored(CellSpace space, std::string_view key, bool allows_io,
                                          CellValue& stored) {
  if (key.starts_with(kExpiringKeyPrefix) && !expiring_keys_->may_contain(space, key)) {
    stored.reset();
    return rocksdb::Status::OK();
  }
  const CellCache::SpaceVersion version = cell_cache_->begin_read(space);
  stored = cell_cache_->find_cell(version, key);
  if (stored) return rocksdb::Status::OK();
  disable_perf_counters();
  rocksdb::ReadOptions options;
  options.read_tier = allows_io ? rocksdb::kReadAllTier : rocksdb::kBlockCacheTier;
  rocksdb::Status status;
  const auto read_cell = [&] {
    status = database_->Get(options, encode_space_key(kCellKeyTag, space, key), &stored.emplace());
  };
  if (allows_io) {
    read_cell();
  } else if (const ScopedReadRefusal refusal; !mutex_monitor_->try_run_as_reader(read_cell)) {
    return rocksdb::Status::Incomplete();
  }
  if (status.IsNotFound()) {
    stored.reset();
    return rocksdb::Status::OK();
  }
  // On some paths RocksDB reports "may exist, needs I/O" as success with an empty value.
  if (status.ok() && !allows_io && stored->empty()) return rocksdb::Status::Incomplete();
  if (status.ok()) cell_cache_->insert_read_result(space, version, key, *stored);
  return status;
}

bool CellDatabase::try_read(CellSpace space, std::string_view key, CellValue& value) {
  return read_stored(space, key, false, value).ok() && !(value && find_reference(key, *value));
}

bool CellDatabase::try_read_head(CellSpace space, std::string_view key, std::optional<CellHead>& head) {
  CellValue stored;
  if (!read_stored(space, key, false, stored).ok()) return false;
  head = find_stored_head(key, stored);
  return true;
}

Result<CellValue> CellDatabase::read(CellSpace space, std::string_view key) {
  const ReadPins::Pin pin(read_pins_);
  CellValue value;
  TWINSTORE_TRY_IO(check_status(read_stored(space, key, true, value)));
  ValueReader reader(values_.get_directory(), space);
  if (value) TWINSTORE_TRY_IO(check_result(reader.resolve_reference(key, *value)));
  return value;
}

Result<std::optional<CellHead>> CellDatabase::read_head(CellSpace space, std::string_view key) {
  CellValue stored;
  TWINSTORE_TRY_IO(check_status(read_stored(space, key, true, stored)));
  return find_stored_head(key, stored);
}

Result<CellPage> CellDatabase::scan(const CellScan& scan, const rocksdb::Snapshot* snapshot) {
  EncodedKeyRange range = get_space_range(kCellKeyTag, scan.space, scan.start_key);
  if (!scan.end_key.empty()) range.end = encode_space_key(kCellKeyTag, scan.space, scan.end_key);
  if (range.start >= range.end) return CellPage{.is_last = true};
  const ReadPins::Pin pin(read_pins_);
  CellIterator iterator = create_iterator(std::move(range), snapshot);
  ValueReader reader(values_.get_directory(), scan.space);
  CellPage page;
  size_t total_bytes = 0;
  bool is_full = false;
  for (; iterator.is_valid() && !is_full; iterator.advance()) {
    auto& [key, value] =
        page.cells.emplace_back(iterator.get_key().substr(kCellKeyPrefixBytes), iterator.get_value());
    TWINSTORE_TRY_IO(check_result(reader.resolve_reference(key, value)));
    total_bytes += key.size() + value.size();
    is_full = total_bytes >= scan.max_bytes || page.cells.size() >= scan.max_count;
  }
  TWINSTORE_TRY_IO(check_status(iterator.get_status()));
  page.is_last = !iterator.is_valid();
  return page;
}

Result<> CellDatabase::rebuild_expiring_filters() {
  for (const CellSpace space : expiring_keys_->list_outdated_spaces()) {
    run_between_writes([&] { expiring_keys_->begin_rebuild(space); });
    std::vector<uint64_t> key_hashes;
    CellIterator iterator =
        create_iterator(get_prefix_range(encode_space_key(kCellKeyTag, space, {&kExpiringKeyPrefix, 1})));
    for (; iterator.is_valid(); iterator.advance())
      key_hashes.push_back(compute_checksum(iterator.get_key().substr(kCellKeyPrefixBytes)));
    TWINSTORE_TRY_IO(check_status(iterator.get_status()));
    expiring_keys_->finish_rebuild(space, key_hashes);
  }
  return {};
}

Result<> CellDatabase::limit_compactions(uint64_t capacity_bytes) {
  TWINSTORE_TRY_IO(scale_compactions(capacity_bytes));
  if (scale_.may_lack_room) {
    const Result<uint64_t> limit_bytes = compaction_limiter_->update_limit();
    TWINSTORE_TRY_IO(limit_bytes);
    rocksdb::ColumnFamilyMetaData metadata;
    mutex_monitor_->run_as_holder([&] { database_->GetColumnFamilyMetaData(&metadata); });
    TWINSTORE_TRY_IO(compact_tables(select_split_step(metadata, *limit_bytes)));
  }
  return drain_level0();
}

Result<> CellDatabase::scale_compactions(uint64_t capacity_bytes) {
  const Result<uint64_t> free_bytes = disk_.measure_free_space();
  TWINSTORE_TRY_IO(free_bytes);
  capacity_bytes = std::min(capacity_bytes, disk_.get_used_bytes() + *free_bytes);
  const Result<uint64_t> limit_bytes = compaction_limiter_->update_limit();
  TWINSTORE_TRY_IO(limit_bytes);
  // Rounded, because the capacity fluctuates, and each change of the options is stored.
  max_flush_bytes_ = std::bit_floor(
      std::clamp(capacity_bytes / kCapacityBytesPerFlushByte, kMinFlushBytes, kUnlimitedFlushBytes));
  const CompactionScale scale{.flush_bytes = max_flush_bytes_,
                              .compaction_bytes = max_flush_bytes_ < kUnlimitedFlushBytes
                                                      ? 4 * max_flush_bytes_
                                                      : kMaxCompactionBytes,
                              .may_lack_room = *limit_bytes < kUnlimitedCompactionBytes,
                              .is_level0_blocked = is_level0_blocked_};
  may_lack_room_ = scale.may_lack_room;
  if (std::exchange(scale_, scale) != scale) {
    rocksdb::Status status;
    mutex_monitor_->run_as_holder(
        [&] { status = database_->SetOptions(scale_compaction_options(*table_options_, scale)); });
    TWINSTORE_TRY_IO(check_status(status));
  }
  return {};
}

Result<> CellDatabase::drain_level0() {
  while (!is_compaction_cancelled_) {
    const Result<uint64_t> limit_bytes = compaction_limiter_->update_limit();
    TWINSTORE_TRY_IO(limit_bytes);
    if (*limit_bytes >= kUnlimitedCompactionBytes) break;
    rocksdb::ColumnFamilyMetaData metadata;
    uint64_t base_level = 0;
    mutex_monitor_->run_as_holder([&] {
      database_->GetColumnFamilyMetaData(&metadata);
      base_level = read_property(*database_, rocksdb::DB::Properties::kBaseLevel);
    });
    // Further writes could take the space that a running compaction still needs.
    const uint64_t running_bytes = measure_running_compactions(metadata);
    // The previous flush may still be running when the next one starts.
    const bool has_room_to_flush = *limit_bytes >= 2 * max_flush_bytes_;
    if (running_bytes > *limit_bytes ||
        (!has_room_to_flush && compaction_limiter_->has_pending_deletions(metadata))) {
      std::this_thread::sleep_for(kCompactionPollInterval);
      continue;
    }
    const std::optional<CompactionStep> step =
        select_level0_step(metadata, static_cast<int>(base_level), *limit_bytes, max_flush_bytes_);
    if (!step) break;
    const Result<bool> is_compacted = compact_tables(*step);
    TWINSTORE_TRY_IO(is_compacted);
    if (*is_compacted) continue;
    if (running_bytes == 0 && !compaction_limiter_->has_pending_deletions(metadata)) {
      is_level0_blocked_ = true;
      return {};
    }
    std::this_thread::sleep_for(kCompactionPollInterval);
  }
  is_level0_blocked_ = false;
  return {};
}

uint64_t CellDatabase::estimate_range_bytes(const EncodedKeyRange& range) {
  const rocksdb::Range keys(range.start, range.end);
  uint64_t bytes = 0;
  const rocksdb::SizeApproximationOptions options{.include_memtables = true};
  database_->GetApproximateSizes(options, database_->DefaultColumnFamily(), &keys, 1, &bytes)
      .PermitUncheckedError();
  return bytes;
}

uint64_t CellDatabase::estimate_space_bytes(CellSpace space, std::string_view start_key) {
  uint64_t bytes = estimate_range_bytes(get_space_range(kCellKeyTag, space, start_key));
  if (!is_migrated_) {
    bytes += scale_bytes(blob_sizes_.get_space_bytes(space), bytes,
                         estimate_range_bytes(get_space_range(kCellKeyTag, space)));
  }
  return bytes + values_.estimate_bytes(space, start_key);
}

uint64_t CellDatabase::estimate_volume_bytes(VolumeId volume) {
  return estimate_range_bytes(get_prefix_range(encode_volume_key(kCellKeyTag, volume))) +
         values_.estimate_volume_bytes(volume) + (is_migrated_ ? 0 : blob_sizes_.get_volume_bytes(volume));
}

CellIterator CellDatabase::create_iterator(EncodedKeyRange range, const rocksdb::Snapshot* snapshot) {
  return {*database_, *tombstones_, snapshot, std::move(range)};
}

Result<ValueIndexSummary> CellDatabase::read_value_index(CellSpace space) {
  ValueIndexSummary summary;
  CellIterator iterator = create_iterator(get_space_range(kValueIndexTag, space));
  for (; iterator.is_valid(); iterator.advance())
    summary.add_entry(iterator.get_key().substr(kCellKeyPrefixBytes), decode_extent(iterator.get_value()));
  TWINSTORE_TRY_IO(convert_status(iterator.get_status()));
  return summary;
}

std::vector<CellFile> CellDatabase::list_tables() {
  rocksdb::ColumnFamilyMetaData metadata;
  mutex_monitor_->run_as_holder([&] { database_->GetColumnFamilyMetaData(&metadata); });
  std::vector<CellFile> files;
  const auto add_file = [&](uint64_t number, std::string_view extension, uint64_t size,
                            std::string checksum) {
    files.push_back({.number = number,
                     .path = fmt::format("{}/{:06}.{}", directory_, number, extension),
                     .size = size,
                     .checksum = std::move(checksum)});
  };
  for (const rocksdb::LevelMetaData& level : metadata.levels) {
    for (const auto& table : level.files) add_file(table.file_number, "sst", table.size, table.file_checksum);
  }
  for (const auto& blob : metadata.blob_files) {
    add_file(blob.blob_file_number, "blob", blob.blob_file_size, blob.checksum_value);
  }
  std::ranges::sort(files, {}, &CellFile::number);
  return files;
}

std::vector<SortedTable> CellDatabase::list_sorted_tables() {
  rocksdb::ColumnFamilyMetaData metadata;
  mutex_monitor_->run_as_holder([&] { database_->GetColumnFamilyMetaData(&metadata); });
  std::vector<SortedTable> tables;
  for (const rocksdb::LevelMetaData& level : std::span(metadata.levels).subspan(1)) {
    std::string previous_key;
    for (const rocksdb::SstFileMetaData& table : level.files) {
      const std::string end = table.largestkey + '\0';
      tables.push_back({.path = directory_ + table.name,
                        .keys = {table.smallestkey, end},
                        .seek_keys = {std::exchange(previous_key, table.largestkey), end}});
    }
  }
  return tables;
}

Result<CellFile> CellDatabase::find_manifest() {
  std::vector<std::string> names;
  CellFile manifest;
  rocksdb::Status status;
  mutex_monitor_->run_as_holder([&] { status = database_->GetLiveFiles(names, &manifest.size, false); });
  for (const std::string& name : names) {
    if (name.starts_with("/MANIFEST-")) manifest.path = directory_ + name;
  }
  return convert_status(status).map([&] { return manifest; });
}

Result<> CellDatabase::verify_blocks() {
  TWINSTORE_TRY_IO(convert_status(database_->VerifyChecksum()));
  // VerifyChecksum() does not read blob files; an iterator does. Deleted cells need not be told apart.
  const std::unique_ptr<rocksdb::Iterator> iterator(database_->NewIterator(create_iterator_options()));
  iterator->SeekToFirst();
  while (iterator->Valid()) iterator->Next();
  return convert_status(iterator->status());
}

Result<> CellDatabase::truncate_space(CellSpace space, const std::string& start_key) {
  constexpr size_t kBatchCellCount = 10'000;
  const EncodedKeyRange range = get_space_range(kCellKeyTag, space, start_key);
  bool needs_flush = false;
  CellIterator iterator = create_iterator(range);
  while (iterator.is_valid()) {
    CellMap deletions;
    for (; iterator.is_valid() && deletions.size() < kBatchCellCount; iterator.advance())
      deletions.emplace(iterator.get_key().substr(kCellKeyPrefixBytes), std::nullopt);
    const std::lock_guard lock(write_mutex_);
    CellBatch batch(values_, deletion_counts_);
    TWINSTORE_TRY_IO(batch.add_cells(space, deletions));
    TWINSTORE_TRY_IO(write_batch(batch));
    needs_flush = true;
  }
  TWINSTORE_TRY_IO(check_status(iterator.get_status()));
  if (needs_flush) TWINSTORE_TRY_IO(flush());
  return {};
}

Result<> CellDatabase::open_upper_level() {
  const int last_level = table_options_->num_levels - 1;
  if (std::cmp_less(read_property(*database_, rocksdb::DB::Properties::kBaseLevel), last_level)) return {};
  rocksdb::ColumnFamilyMetaData metadata;
  mutex_monitor_->run_as_holder([&] { database_->GetColumnFamilyMetaData(&metadata); });
  const std::vector<rocksdb::SstFileMetaData>& tables = metadata.levels.at(0).files;
  if (tables.empty() || tables.back().being_compacted) return {};
  TWINSTORE_TRY_IO(compaction_limiter_->update_limit());
  return compact_tables({{tables.back().name}, last_level - 1}).map([](bool) {});
}

Result<bool> CellDatabase::compact_tables(const CompactionStep& step) {
  if (step.table_names.empty()) return false;
  rocksdb::CompactionOptions options;
  options.compression = table_options_->compression_per_level.back();
  options.output_file_size_limit =
      std::min({table_options_->target_file_size_base, max_flush_bytes_.load(), step.max_table_bytes});
  rocksdb::Status status;
  mutex_monitor_->run_as_holder(
      [&] { status = database_->CompactFiles(options, step.table_names, step.output_level); });
  // Another compaction has taken a table meanwhile.
  if (status.IsAborted() || status.IsInvalidArgument()) return false;
  if (status.IsCompactionTooLarge()) return false;
  return check_status(status).map([] { return true; });
}

Result<> CellDatabase::remove_volume_tables(VolumeId volume) {
  const EncodedKeyRange range = get_prefix_range(encode_volume_key(kCellKeyTag, volume));
  const rocksdb::Range keys(range.start, range.end);
  return check_status(rocksdb::DeleteFilesInRange(database_.get(), database_->DefaultColumnFamily(),
                                                  &keys.start, &keys.limit, false));
}

Result<> CellDatabase::ingest_files(CellSpace space, const IngestedFiles& files) {
  rocksdb::IngestExternalFileArg argument;
  argument.column_family = database_->DefaultColumnFamily();
  argument.options.move_files = true;
  argument.options.failed_move_fall_back_to_copy = false;
  // The checksums were computed as the tables were written, and the tables stay unchanged.
  argument.options.write_global_seqno = false;
  argument.options.verify_file_checksum = false;
  for (const CellFile& table : files.tables) {
    argument.external_files.push_back(table.path);
    argument.files_checksums.push_back(table.checksum);
    argument.files_checksum_func_names.emplace_back(kFileChecksumName);
  }
  // RocksDB 7.8 ignores errors when it reads the bounds of a table: it then aborts, or ingests the table with
  // an empty key range. It therefore gets those blocks from memory, after they have passed their checksums.
  const ScopedReadCache cache(argument.external_files);
  for (const std::string& path : argument.external_files)
    TWINSTORE_TRY_IO(check_status(read_table_bounds(*table_options_, path)));
  const std::lock_guard lock(write_mutex_);
  if (files.values) values_.add_values(space, *files.values, files.values->get_size(), files.key_hashes);
  if (!files.tables.empty()) {
    // To choose a level, RocksDB reads the neighbouring tables while it holds its mutex.
    rocksdb::Status status;
    mutex_monitor_->run_as_holder([&] { status = database_->IngestExternalFiles({argument}); });
    TWINSTORE_TRY_IO(check_status(status));
  }
  cell_cache_->apply_batch({.space = space, .dropped_generation = space.generation});
  expiring_keys_->remove_filters(space.volume, space.generation);
  return add_bypassed_bytes(files.byte_count);
}

DeletionCounts CellDatabase::list_deletion_counts() {
  return run_between_writes([this] { return deletion_counts_; });
}

Result<> CellDatabase::subtract_deletions(const std::string& prefix, uint64_t count) {
  const std::lock_guard lock(write_mutex_);
  CellBatch batch(values_, deletion_counts_);
  batch.subtract_deletions(prefix, count);
  return write_batch(batch);
}

Result<RangeSize> CellDatabase::measure_range(const EncodedKeyRange& range) {
  const rocksdb::Range keys(range.start, range.end);
  rocksdb::TablePropertiesCollection tables;
  TWINSTORE_TRY_IO(check_status(
      database_->GetPropertiesOfTablesInRange(database_->DefaultColumnFamily(), &keys, 1, &tables)));
  uint64_t total_bytes = 0;
  uint64_t total_count = 0;
  uint64_t record_count = 0;
  bool has_record_counts = range == get_record_range(decode_space(range.start));
  for (const auto& [path, table] : tables) {
    total_bytes += table->data_size + table->index_size + table->filter_size;
    total_count += table->num_entries - table->num_deletions;
    const std::optional<uint64_t> count = find_record_count(*table, decode_space(range.start));
    has_record_counts &= count.has_value();
    record_count += count.value_or(0);
  }
  uint64_t table_bytes = 0;
  TWINSTORE_TRY_IO(check_status(database_->GetApproximateSizes(&keys, 1, &table_bytes)));
  const uint64_t mean_cell_bytes = (total_bytes / (total_count + 1)) + 1;
  // The blobs of deleted cells are not measured, so the range is given its share of the tables.
  const uint64_t blob_bytes =
      is_migrated_ ? 0
                   : scale_bytes(measure_live_blobs(), table_bytes,
                                 read_property(*database_, rocksdb::DB::Properties::kLiveSstFilesSize));
  return RangeSize{.bytes = estimate_range_bytes(range) + blob_bytes,
                   .cell_count = has_record_counts ? record_count : table_bytes / mean_cell_bytes};
}

Result<std::vector<EncodedKeyRange>> CellDatabase::list_expired_ranges() {
  std::vector<rocksdb::LiveFileMetaData> tables;
  mutex_monitor_->run_as_holder([&] { database_->GetLiveFilesMetaData(&tables); });
  std::vector<EncodedKeyRange> ranges;
  for (const rocksdb::LiveFileMetaData& table : tables) {
    const std::string& key = table.smallestkey;
    if (!is_expiring_key(key)) continue;
    EncodedKeyRange range{
        key, std::min(table.largestkey + '\0', get_prefix_range(key.substr(0, kCellKeyPrefixBytes + 1)).end)};
    const CellIterator first = create_iterator(range);
    TWINSTORE_TRY_IO(check_status(first.get_status()));
    if (first.is_valid() && expiry_filter_->Filter(0, first.get_key(), first.get_value(), nullptr, nullptr))
      ranges.push_back(std::move(range));
  }
  return ranges;
}

Result<bool> CellDatabase::compact_range(const EncodedKeyRange& range, uint64_t garbage_bytes) {
  const rocksdb::Range keys(range.start, range.end);
  uint64_t table_bytes = 0;
  TWINSTORE_TRY_IO(check_status(database_->GetApproximateSizes(&keys, 1, &table_bytes)));
  if (table_bytes == 0) return true;
  return run_compaction(create_compaction_options(is_compaction_cancelled_), &keys.start, &keys.limit,
                        garbage_bytes);
}

Result<bool> CellDatabase::run_compaction(const rocksdb::CompactRangeOptions& options,
                                          const rocksdb::Slice* start, const rocksdb::Slice* end,
                                          uint64_t garbage_bytes) {
  const Result<bool> has_room = has_room_to_compact(garbage_bytes);
  TWINSTORE_TRY_IO(has_room);
  rocksdb::Status status;
  const auto compact = [&] { status = database_->CompactRange(options, start, end); };
  if (*has_room) {
    TWINSTORE_TRY_IO(compaction_limiter_->run_without_limit(compact));
  } else {
    // Each of its steps may still fit.
    compact();
  }
  if (status.IsCompactionTooLarge()) return false;
  return check_status(status).map([] { return true; });
}

Result<> CellDatabase::delete_obsolete_tables() {
  rocksdb::ColumnFamilyMetaData metadata;
  mutex_monitor_->run_as_holder([&] { database_->GetColumnFamilyMetaData(&metadata); });
  if (measure_running_compactions(metadata) != 0 ||
      compaction_limiter_->measure_obsolete_tables(metadata) == 0)
    return {};
  rocksdb::Status status;
  mutex_monitor_->run_as_holder([&] {
    // The pair starts a search for obsolete files, unless RocksDB has itself disabled deletions.
    status = database_->DisableFileDeletions();
    if (status.ok()) status = database_->EnableFileDeletions(false);
  });
  return check_status(status);
}

Result<bool> CellDatabase::has_room_to_compact(uint64_t garbage_bytes) {
  const uint64_t table_bytes = read_property(*database_, rocksdb::DB::Properties::kLiveSstFilesSize);
  const uint64_t output_bytes =
      std::min(kMaxCompactionBytes, table_bytes - std::min(table_bytes, garbage_bytes));
  return disk_.measure_free_space().map([&](uint64_t free_bytes) { return free_bytes > output_bytes; });
}

uint64_t CellDatabase::measure_live_blobs() {
  const uint64_t total_bytes = read_property(*database_, rocksdb::DB::Properties::kLiveBlobFileSize);
  return total_bytes -
         std::min(total_bytes, read_property(*database_, rocksdb::DB::Properties::kLiveBlobFileGarbageSize));
}

Result<> CellDatabase::measure_blobs(VolumeId volume) {
  if (is_migrated_) return {};
  return check_result(blob_sizes_.measure_volume(*database_, volume, is_compaction_cancelled_));
}

Result<> CellDatabase::rewrite_cells(std::span<const std::string> encoded_keys) {
  const std::lock_guard lock(write_mutex_);
  CellBatch batch(values_, deletion_counts_);
  for (const std::string& encoded_key : encoded_keys) {
    std::string stored;
    const rocksdb::Status status = database_->Get({}, encoded_key, &stored);
    if (status.IsNotFound()) continue;
    TWINSTORE_TRY_IO(check_status(status));
    // The cell cache holds no value of this size, so it stays valid.
    if (stored.size() < kMinLargeValueBytes) continue;
    blob_sizes_.subtract_bytes(decode_space(encoded_key), stored.size());
    TWINSTORE_TRY_IO(batch.add_cells(decode_space(encoded_key),
                                     {{encoded_key.substr(kCellKeyPrefixBytes), std::move(stored)}}));
  }
  return write_batch(batch);
}

Result<bool> CellDatabase::finish_migration() {
  rocksdb::CompactRangeOptions options = create_compaction_options(is_compaction_cancelled_);
  options.blob_garbage_collection_policy = rocksdb::BlobGarbageCollectionPolicy::kForce;
  options.blob_garbage_collection_age_cutoff = 1;
  if (Result<bool> is_compacted = run_compaction(options, nullptr, nullptr, 0); !is_compacted.value_or(false))
    return is_compacted;
  TWINSTORE_TRY_IO(run_between_writes([this] {
    is_migrated_ = needs_migration_marker_ = true;
    CellBatch batch(values_, deletion_counts_);
    return write_batch(batch);
  }));
  TWINSTORE_TRY_IO(flush());
  return true;
}

Result<> CellDatabase::check_status(const rocksdb::Status& status) {
  return check_result(convert_status(status));
}

Result<> CellDatabase::report_error(const Error& error) {
  if (error.code != ErrorCode::kDataLoss) return tl::unexpected(error);
  return report_corruption(disk_, directory_, error.message);
}

}  // namespace twinstore
