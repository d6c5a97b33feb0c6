#include "storage/cell_database.h"

#include <rocksdb/db.h>

#include <algorithm>

#include "disk/rocksdb_env.h"
#include "storage/blob_collector.h"
#include "storage/cell_cache.h"
#include "storage/cell_iterator.h"
#include "storage/compaction_monitor.h"
#include "storage/disk_layout.h"
#include "storage/encoding.h"
#include "storage/rocksdb_options.h"

namespace twinstore {
namespace {

constexpr char kHeaderKeyTag = 'h';
// Follows all tags.
constexpr const char* kEndKey = "\xff";
constexpr int kReadOnlyOpenFileCount = 256;
constexpr size_t kCopyBatchBytes = size_t{1} << 20;

std::string encode_volume_key(char tag, VolumeId volume) {
  std::string key(1, tag);
  append_integer(key, volume);
  return key;
}

std::string encode_cell_key(CellSpace space, std::string_view key) {
  std::string result = encode_volume_key(kCellKeyTag, space.volume);
  append_integer(result, space.generation);
  return result.append(key);
}

// The first key after all keys with `prefix`, whose first byte is a tag.
std::string get_prefix_end(std::string prefix) {
  while (prefix.back() == '\xff') prefix.pop_back();
  prefix.back() = static_cast<char>(static_cast<uint8_t>(prefix.back()) + 1);
  return prefix;
}

Result<> convert_status(const rocksdb::Status& status) {
  if (status.ok()) return {};
  const bool is_data_lost = status.IsCorruption() || status.IsPathNotFound();
  return make_error(is_data_lost ? ErrorCode::kDataLoss : ErrorCode::kUnavailable, "RocksDB: {}",
                    status.ToString());
}

// Builds one atomic write. Only the last header of each volume is written.
class BatchBuilder {
 public:
  void operator()(const StoreBatch& batch) {
    if (batch.dropped_generation) {
      delete_prefix(encode_cell_key({batch.space.volume, *batch.dropped_generation}, {}));
    }
    headers_[batch.space.volume] = &batch;
    if (!batch.cells) return;
    std::string encoded_key = encode_cell_key(batch.space, {});
    // The memtable inserts ascending keys faster.
    std::vector<std::pair<std::string_view, const CellValue*>> cells;
    cells.reserve(batch.cells->size());
    for (const auto& [key, value] : *batch.cells) cells.emplace_back(key, &value);
    std::ranges::sort(cells);
    for (const auto& [key, value] : cells) {
      encoded_key.replace(kCellKeyPrefixBytes, std::string::npos, key);
      TWINSTORE_CHECK((*value ? batch_.Put(encoded_key, **value) : batch_.Delete(encoded_key)).ok());
    }
  }

  void operator()(const VolumeRemoval& removal) {
    delete_prefix(encode_volume_key(kCellKeyTag, removal.volume));
    TWINSTORE_CHECK(batch_.Delete(encode_volume_key(kHeaderKeyTag, removal.volume)).ok());
    headers_.erase(removal.volume);
  }

  [[nodiscard]] const std::vector<EncodedKeyRange>& get_deleted_ranges() const { return deleted_ranges_; }

  rocksdb::WriteBatch& finish() {
    for (const auto& [volume, batch] : headers_) {
      std::string value;
      append_integer(value, batch->applied_index);
      TWINSTORE_CHECK(batch_.Put(encode_volume_key(kHeaderKeyTag, volume), value + batch->header).ok());
    }
    return batch_;
  }

 private:
  void delete_prefix(const std::string& prefix) {
    // A longer key would get an insert hint; see create_rocksdb_options().
    TWINSTORE_CHECK(prefix.size() <= kCellKeyPrefixBytes);
    deleted_ranges_.push_back({prefix, get_prefix_end(prefix)});
    TWINSTORE_CHECK(batch_.DeleteRange(prefix, deleted_ranges_.back().end).ok());
  }

  rocksdb::WriteBatch batch_;
  std::vector<EncodedKeyRange> deleted_ranges_;
  std::map<VolumeId, const StoreBatch*> headers_;
};

// RocksDB does not know a range's share of the blob files, so it is taken to be its share of the tables.
uint64_t estimate_size(rocksdb::DB& database, const rocksdb::Range& range) {
  rocksdb::ColumnFamilyMetaData metadata;
  database.GetColumnFamilyMetaData(&metadata);
  uint64_t table_bytes = 0;
  uint64_t memtable_bytes = 0;
  uint64_t memtable_count = 0;
  database.GetApproximateMemTableStats(range, &memtable_count, &memtable_bytes);
  if (metadata.size == 0 || !database.GetApproximateSizes(&range, 1, &table_bytes).ok())
    return memtable_bytes;
  const double blob_ratio = static_cast<double>(metadata.blob_file_size) / static_cast<double>(metadata.size);
  return memtable_bytes + static_cast<uint64_t>(static_cast<double>(table_bytes) * (1 + blob_ratio));
}

}  // namespace

CellDatabase::CellDatabase(Disk& disk, std::string directory, CellDatabaseOptions options)
    : disk_(disk),
      directory_(std::move(directory)),
      options_(std::move(options)),
      expiry_filter_(create_expiry_filter(expiry_timestamp_)) {}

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
  env_ = create_rocksdb_env(disk_, options_.pool,
                            [monitor = compaction_monitor_] { return monitor->get_debt(); });
  rocksdb::Options options =
      create_rocksdb_options(directory_, options_, [this](const rocksdb::Status& status) {
        if (const Result<> result = check_status(status); !result)
          options_.on_background_error(result.error());
      });
  options.env = env_.get();
  options.compaction_filter = expiry_filter_.get();
  blob_collector_ = std::make_shared<BlobCollector>();
  tombstones_ = std::make_unique<MemtableTombstones>();
  cell_cache_ = std::make_unique<CellCache>(options_.block_cache);
  options.listeners.push_back(blob_collector_);
  options.listeners.push_back(compaction_monitor_);
  options.create_if_missing = mode == CellOpenMode::kCreate;
  if (mode == CellOpenMode::kReadOnly) {
    // Files are opened on demand, and a damaged one fails only the reads that need it.
    options.max_open_files = kReadOnlyOpenFileCount;
    options.paranoid_checks = false;
    // Otherwise VerifyChecksum() fails an assertion in RocksDB 7.8.
    options.avoid_unnecessary_blocking_io = false;
  }
  rocksdb::DB* database = nullptr;
  const rocksdb::Status status = mode == CellOpenMode::kReadOnly
                                     ? rocksdb::DB::OpenForReadOnly(options, directory_, &database)
                                     : rocksdb::DB::Open(options, directory_, &database);
  database_.reset(database);
  return convert_status(status);
}

void CellDatabase::close() {
  {
    const std::lock_guard lock(snapshot_mutex_);
    for (const rocksdb::Snapshot* snapshot : std::exchange(snapshots_, {}))
      database_->ReleaseSnapshot(snapshot);
  }
  database_.reset();
  env_.reset();
}

Result<> CellDatabase::verify_checksums() {
  for (const CellFile& file : list_files()) {
    const Result<> result = verify_file_checksum(disk_, file);
    if (!result && result.error().code == ErrorCode::kNotFound) {
      return make_error(ErrorCode::kDataLoss, "{}", result.error().message);
    }
    TWINSTORE_TRY_IO(result);
  }
  // A block that was damaged in memory, before it was written, has a matching file checksum.
  TWINSTORE_TRY_IO(convert_status(database_->VerifyChecksum()));
  // VerifyChecksum() does not read blob files; an iterator does. Deleted cells need not be told apart.
  const std::unique_ptr<rocksdb::Iterator> iterator(database_->NewIterator(create_iterator_options()));
  iterator->SeekToFirst();
  while (iterator->Valid()) iterator->Next();
  return convert_status(iterator->status());
}

std::vector<CellFile> CellDatabase::list_files() {
  rocksdb::ColumnFamilyMetaData metadata;
  database_->GetColumnFamilyMetaData(&metadata);
  std::vector<CellFile> files;
  const auto add_file = [&](uint64_t number, std::string_view extension, uint64_t size,
                            std::string checksum) {
    files.push_back(
        {number, fmt::format("{}/{:06}.{}", directory_, number, extension), size, std::move(checksum)});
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

Result<> CellDatabase::verify_file(const CellFile& file) {
  Result<> result = verify_file_checksum(disk_, file);
  if (result || result.error().code == ErrorCode::kUnavailable) return result;
  if (result.error().code == ErrorCode::kNotFound &&
      !std::ranges::binary_search(list_files(), file.number, {}, &CellFile::number)) {
    return {};
  }
  return report_corruption(disk_, directory_, result.error().message);
}

Result<> CellDatabase::copy_volume(VolumeId volume, CellDatabase& target) {
  const std::string header_key = encode_volume_key(kHeaderKeyTag, volume);
  std::string header;
  const rocksdb::Status status = database_->Get({}, header_key, &header);
  if (status.IsNotFound()) return {};
  TWINSTORE_TRY_IO(convert_status(status));

  const std::string prefix = encode_volume_key(kCellKeyTag, volume);
  CellIterator iterator(*database_, *tombstones_, nullptr, {prefix, get_prefix_end(prefix)});
  rocksdb::WriteBatch batch;
  for (; iterator.is_valid(); iterator.advance()) {
    TWINSTORE_CHECK(batch.Put(iterator.get_key(), iterator.get_value()).ok());
    if (batch.GetDataSize() < kCopyBatchBytes) continue;
    TWINSTORE_TRY_IO(target.write_batch(batch));
    batch.Clear();
  }
  TWINSTORE_TRY_IO(convert_status(iterator.get_status()));
  TWINSTORE_CHECK(batch.Put(header_key, header).ok());
  return target.write_batch(batch);
}

Result<std::map<VolumeId, VolumeHeader>> CellDatabase::read_headers() {
  std::map<VolumeId, VolumeHeader> headers;
  CellIterator iterator(*database_, *tombstones_, nullptr, {encode_volume_key(kHeaderKeyTag, 0), kEndKey});
  for (; iterator.is_valid(); iterator.advance()) {
    ByteReader value(iterator.get_value());
    headers[ByteReader(iterator.get_key().substr(1)).read_integer<VolumeId>()] = {
        .applied_index = value.read_integer<LogIndex>(), .header = std::string(value.get_remainder())};
  }
  TWINSTORE_TRY_IO(convert_status(iterator.get_status()));
  return headers;
}

Result<> CellDatabase::write(std::span<const CellMutation> mutations) {
  BatchBuilder builder;
  for (const CellMutation& mutation : mutations) std::visit(builder, mutation);
  for (const EncodedKeyRange& range : builder.get_deleted_ranges())
    tombstones_->add_range(range, get_sequence() + 1);
  TWINSTORE_TRY_IO(write_batch(builder.finish()));
  for (const CellMutation& mutation : mutations) {
    if (const auto* batch = std::get_if<StoreBatch>(&mutation)) {
      cell_cache_->apply_batch(*batch);
    } else {
      cell_cache_->remove_volume(std::get<VolumeRemoval>(mutation).volume);
    }
  }
  return {};
}

Result<> CellDatabase::write_batch(rocksdb::WriteBatch& batch) {
  TWINSTORE_TRY_IO(check_status(blob_collector_->apply_cutoff(*database_)));
  disable_perf_counters();
  rocksdb::WriteOptions options;
  options.disableWAL = true;
  return check_status(database_->Write(options, &batch));
}

Result<uint64_t> CellDatabase::flush() {
  const uint64_t sequence = get_sequence();
  rocksdb::FlushOptions options;
  options.allow_write_stall = true;
  TWINSTORE_TRY_IO(check_status(database_->Flush(options)));
  tombstones_->remove_flushed_ranges(sequence);
  return sequence;
}

Result<> CellDatabase::compact_range(const CellRange& range) {
  const auto& [volume, generation] = range;
  const std::string prefix =
      generation ? encode_cell_key({volume, *generation}, {}) : encode_volume_key(kCellKeyTag, volume);
  const std::string end_key = get_prefix_end(prefix);
  const rocksdb::Range keys(prefix, end_key);
  uint64_t table_bytes = 0;
  TWINSTORE_TRY_IO(check_status(database_->GetApproximateSizes(&keys, 1, &table_bytes)));
  if (table_bytes == 0) return {};
  rocksdb::CompactRangeOptions options;
  options.exclusive_manual_compaction = false;
  options.canceled = &is_compaction_cancelled_;
  TWINSTORE_TRY_IO(check_status(database_->CompactRange(options, &keys.start, &keys.limit)));
  return check_status(blob_collector_->apply_cutoff(*database_));
}

uint64_t CellDatabase::get_sequence() const { return database_->GetLatestSequenceNumber(); }

const rocksdb::Snapshot* CellDatabase::create_snapshot() {
  const std::lock_guard lock(snapshot_mutex_);
  return *snapshots_.insert(database_->GetSnapshot()).first;
}

void CellDatabase::release_snapshot(const rocksdb::Snapshot* snapshot) {
  const std::lock_guard lock(snapshot_mutex_);
  if (snapshots_.erase(snapshot) != 0) database_->ReleaseSnapshot(snapshot);
}

rocksdb::Status CellDatabase::read_cell(CellSpace space, std::string_view key, bool allows_io,
                                        CellValue& value) {
  const CellCache::SpaceVersion version = cell_cache_->begin_read(space);
  value = cell_cache_->find_cell(version, key);
  if (value) return rocksdb::Status::OK();
  disable_perf_counters();
  rocksdb::ReadOptions options;
  options.read_tier = allows_io ? rocksdb::kReadAllTier : rocksdb::kBlockCacheTier;
  rocksdb::Status status = database_->Get(options, encode_cell_key(space, key), &value.emplace());
  if (status.IsNotFound()) {
    value.reset();
    return rocksdb::Status::OK();
  }
  // On some paths RocksDB reports "may exist, needs I/O" as success with an empty value.
  if (status.ok() && !allows_io && value->empty()) return rocksdb::Status::Incomplete();
  if (status.ok()) cell_cache_->insert_read_result(space, version, key, *value);
  return status;
}

double CellDatabase::get_compaction_debt() const { return compaction_monitor_->get_debt(); }

bool CellDatabase::try_read(CellSpace space, std::string_view key, CellValue& value) {
  return read_cell(space, key, false, value).ok();
}

Result<CellValue> CellDatabase::read(CellSpace space, std::string_view key) {
  CellValue value;
  TWINSTORE_TRY_IO(check_status(read_cell(space, key, true, value)));
  return value;
}

Result<CellPage> CellDatabase::scan(const CellScan& scan, const rocksdb::Snapshot* snapshot) {
  const std::string start_key = encode_cell_key(scan.space, scan.start_key);
  std::string end_key = encode_cell_key(scan.space, scan.end_key);
  if (scan.end_key.empty()) end_key = get_prefix_end(std::move(end_key));
  if (start_key >= end_key) return CellPage{.is_last = true};
  CellIterator iterator(*database_, *tombstones_, snapshot, {start_key, end_key});
  CellPage page;
  size_t total_bytes = 0;
  bool is_full = false;
  for (; iterator.is_valid() && !is_full; iterator.advance()) {
    const auto& [key, value] =
        page.cells.emplace_back(iterator.get_key().substr(kCellKeyPrefixBytes), iterator.get_value());
    total_bytes += key.size() + value.size();
    is_full = total_bytes >= scan.max_bytes || page.cells.size() >= scan.max_count;
  }
  TWINSTORE_TRY_IO(check_status(iterator.get_status()));
  page.is_last = !iterator.is_valid();
  if (scan.estimates_size) page.range_bytes = estimate_size(*database_, {start_key, end_key});
  return page;
}

Result<> CellDatabase::check_status(const rocksdb::Status& status) {
  Result<> result = convert_status(status);
  if (result || result.error().code != ErrorCode::kDataLoss) return result;
  return report_corruption(disk_, directory_, result.error().message);
}

}  // namespace twinstore
