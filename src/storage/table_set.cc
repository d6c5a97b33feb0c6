#include "storage/table_set.h"

#include <rocksdb/snapshot.h>
#include <rocksdb/sst_file_reader.h>
#include <rocksdb/sst_partitioner.h>

#include <algorithm>
#include <ranges>

#include "common/check.h"
#include "disk/rocksdb_env.h"
#include "storage/rocksdb_options.h"

namespace twinstore {
namespace {

// RocksDB's minimum. Opening a database then loads 2 tables instead of 16.
constexpr int kInitialOpenFileCount = 20;
constexpr int kMaxLoadedTableCount = 32;
// Each generation has a MANIFEST, which is replaced when it reaches this share of the capacity.
constexpr uint64_t kCapacityBytesPerManifestByte = 4096;
constexpr uint64_t kMinManifestBytes = uint64_t{128} << 10;
constexpr uint64_t kMaxManifestBytes = uint64_t{4} << 20;

class CutPartitioner final : public rocksdb::SstPartitioner {
 public:
  explicit CutPartitioner(std::span<const std::string> keys) : keys_(keys) {}

  [[nodiscard]] const char* Name() const override { return "TwinstoreCutPartitioner"; }
  rocksdb::PartitionerResult ShouldPartition(const rocksdb::PartitionerRequest& request) override {
    while (!keys_.empty() && keys_.front() <= request.prev_user_key->ToStringView()) keys_ = keys_.subspan(1);
    return !keys_.empty() && keys_.front() <= request.current_user_key->ToStringView()
               ? rocksdb::kRequired
               : rocksdb::kNotRequired;
  }
  bool CanDoTrivialMove(const rocksdb::Slice&, const rocksdb::Slice&) override { return true; }

 private:
  std::span<const std::string> keys_;
};

class CutPartitionerFactory final : public rocksdb::SstPartitionerFactory {
 public:
  explicit CutPartitionerFactory(const std::vector<std::string>& keys) : keys_(keys) {}

  [[nodiscard]] const char* Name() const override { return "TwinstoreCutPartitionerFactory"; }
  [[nodiscard]] std::unique_ptr<rocksdb::SstPartitioner> CreatePartitioner(
      const rocksdb::SstPartitioner::Context&) const override {
    return keys_.empty() ? nullptr : std::make_unique<CutPartitioner>(keys_);
  }

 private:
  const std::vector<std::string>& keys_;
};

class TableSetCursor final : public IteratorCursor {
 public:
  TableSetCursor(rocksdb::DB& database, EncodedKeyRange range, const rocksdb::Snapshot* snapshot)
      : IteratorCursor(std::move(range)) {
    get_read_options().snapshot = snapshot;
    seek_start(database.NewIterator(get_read_options()));
  }

 private:
  void decode_row(std::string_view key, std::string_view value) override {
    set_row({key, value == kLastingDeletion ? std::nullopt : std::optional(value)});
  }
};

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

Result<std::unique_ptr<TableSet>> TableSet::open(CellContext& context, std::string directory,
                                                 CellOpenMode mode) {
  std::unique_ptr<TableSet> tables(new TableSet(context, std::move(directory)));
  rocksdb::Options options = context.table_options;
  options.create_if_missing = mode == CellOpenMode::kCreate;
  options.num_levels = kLevelCount;
  options.max_open_files = kInitialOpenFileCount;
  options.max_manifest_file_size =
      std::clamp(context.budget.get_capacity_bytes() / kCapacityBytesPerManifestByte, kMinManifestBytes,
                 kMaxManifestBytes);
  options.sst_partitioner_factory = std::make_shared<CutPartitionerFactory>(tables->cut_keys_);
  options.listeners.push_back(tables->mutex_monitor_);
  // Otherwise VerifyChecksum() fails an assertion in RocksDB 7.8.
  if (mode == CellOpenMode::kReadOnly) options.avoid_unnecessary_blocking_io = false;
  rocksdb::DB* database = nullptr;
  const rocksdb::Status status = mode == CellOpenMode::kReadOnly
                                     ? rocksdb::DB::OpenForReadOnly(options, tables->directory_, &database)
                                     : rocksdb::DB::Open(options, tables->directory_, &database);
  tables->database_.reset(database);
  TWINSTORE_TRY_IO(convert_status(status));
  tables->update_levels();
  return tables;
}

std::string TableSet::get_table_path(uint64_t number) const {
  return fmt::format("{}/{:06}.sst", directory_, number);
}

void TableSet::update_levels() {
  const std::lock_guard update_lock(update_mutex_);
  rocksdb::ColumnFamilyMetaData metadata;
  mutex_monitor_->run_as_holder([&] { database_->GetColumnFamilyMetaData(&metadata); });
  auto levels = std::make_shared<TableLevels>();
  std::map<uint64_t, RowCounts> row_counts;
  for (rocksdb::LevelMetaData& level : metadata.levels) {
    for (const rocksdb::SstFileMetaData& table : level.files) {
      // RocksDB knows the counts of most new tables.
      RowCounts counts{table.num_entries, table.num_deletions};
      if (const auto loaded = row_counts_.find(table.file_number); loaded != row_counts_.end())
        counts = row_counts.insert(*loaded).first->second;
      levels->at(level.level)
          .push_back({table.file_number, table.size, table.file_checksum, table.smallestkey, table.largestkey,
                      table.largest_seqno, counts.row_count, counts.deletion_count, counts.index_bytes});
    }
  }
  row_counts_ = std::move(row_counts);
  const std::lock_guard lock(mutex_);
  levels_ = std::move(levels);
}

std::shared_ptr<const TableLevels> TableSet::get_levels() const {
  const std::lock_guard lock(mutex_);
  return levels_;
}

uint64_t TableSet::get_oldest_snapshot() const {
  const std::lock_guard lock(mutex_);
  return snapshot_sequences_.empty() ? UINT64_MAX : *snapshot_sequences_.begin();
}

const rocksdb::Snapshot* TableSet::create_snapshot() {
  const rocksdb::Snapshot* snapshot = database_->GetSnapshot();
  const std::lock_guard lock(mutex_);
  snapshot_sequences_.insert(snapshot->GetSequenceNumber());
  return snapshot;
}

void TableSet::release_snapshot(const rocksdb::Snapshot* snapshot) {
  const uint64_t sequence = snapshot->GetSequenceNumber();
  database_->ReleaseSnapshot(snapshot);
  const std::lock_guard lock(mutex_);
  snapshot_sequences_.extract(sequence);
}

Result<RowState> TableSet::find_row(std::string_view key, bool allows_io, std::string& value) {
  disable_perf_counters();
  rocksdb::ReadOptions options;
  options.read_tier = allows_io ? rocksdb::kReadAllTier : rocksdb::kBlockCacheTier;
  rocksdb::Status status;
  const auto read_row = [&] { status = database_->Get(options, key, &value); };
  if (allows_io) {
    read_row();
  } else if (const ScopedReadRefusal refusal; !mutex_monitor_->try_run_as_reader(read_row)) {
    return RowState::kNeedsIo;
  }
  if (status.IsNotFound()) return RowState::kAbsent;
  // On some paths RocksDB reports "may exist, needs I/O" as success with an empty value.
  if (!allows_io && (!status.ok() || value.empty())) return RowState::kNeedsIo;
  TWINSTORE_TRY_IO(convert_status(status));
  return value == kLastingDeletion ? RowState::kDeleted : RowState::kPresent;
}

std::unique_ptr<RowCursor> TableSet::create_cursor(EncodedKeyRange range, const rocksdb::Snapshot* snapshot) {
  return std::make_unique<TableSetCursor>(*database_, std::move(range), snapshot);
}

uint64_t TableSet::estimate_bytes(const EncodedKeyRange& range) {
  const rocksdb::Range keys(range.start, range.end);
  uint64_t bytes = 0;
  database_->GetApproximateSizes(&keys, 1, &bytes).PermitUncheckedError();
  return bytes;
}

Result<> TableSet::ingest_tables(const std::vector<CellFile>& tables) {
  rocksdb::IngestExternalFileArg argument;
  argument.column_family = database_->DefaultColumnFamily();
  argument.options.move_files = true;
  argument.options.failed_move_fall_back_to_copy = false;
  // The checksums were computed as the tables were written, and the tables stay unchanged.
  argument.options.write_global_seqno = false;
  argument.options.verify_file_checksum = false;
  for (const CellFile& table : tables) {
    argument.external_files.push_back(table.path);
    argument.files_checksums.push_back(table.checksum);
    argument.files_checksum_func_names.emplace_back(kFileChecksumName);
  }
  rocksdb::Status status;
  {
    // RocksDB 7.8 ignores errors when it reads the bounds of a table: it then aborts, or ingests the table
    // with an empty key range. It therefore gets those blocks from memory, after they have passed their
    // checksums.
    const ScopedReadCache cache;
    for (const std::string& path : argument.external_files)
      TWINSTORE_TRY_IO(convert_status(read_table_bounds(context_.table_options, path)));
    // To choose a level, RocksDB reads the neighbouring tables while it holds its mutex.
    mutex_monitor_->run_as_holder([&] {
      // A compaction ignores snapshots at sequence number 0. With this one, the first ingestion takes
      // number 1.
      std::optional<rocksdb::ManagedSnapshot> snapshot;
      if (database_->GetLatestSequenceNumber() == 0) snapshot.emplace(database_.get());
      status = database_->IngestExternalFiles({argument});
    });
  }
  update_levels();
  return convert_status(status);
}

Result<bool> TableSet::run_compaction(const CompactionStep& step, uint64_t table_bytes) {
  rocksdb::CompactionOptions options;
  options.compression = context_.table_options.compression;
  options.output_file_size_limit = table_bytes;
  std::vector<std::string> paths;
  paths.reserve(step.table_numbers.size());
  for (const uint64_t number : step.table_numbers) paths.push_back(get_table_path(number));
  cut_keys_ = step.cut_keys;
  disable_perf_counters();
  rocksdb::CompactionJobInfo job;
  rocksdb::Status status;
  mutex_monitor_->run_as_holder(
      [&] { status = database_->CompactFiles(options, paths, step.output_level, -1, nullptr, &job); });
  update_levels();
  if (status.IsShutdownInProgress()) return false;
  TWINSTORE_TRY_IO(convert_status(status));
  for (const rocksdb::CompactionFileInfo& input : job.input_file_infos)
    obsolete_numbers_.push_back(input.file_number);
  return true;
}

Result<bool> TableSet::load_tables() {
  const std::shared_ptr<const TableLevels> levels = get_levels();
  std::vector<const TableInfo*> tables;
  std::unique_lock lock(update_mutex_);
  for (const std::vector<TableInfo>& level : *levels) {
    for (const TableInfo& table : level) {
      if (!row_counts_.contains(table.number)) tables.push_back(&table);
    }
  }
  lock.unlock();
  if (tables.empty()) return false;
  // The last level comes first, because a table's properties are read with those of the tables below it.
  for (const TableInfo* table : tables | std::views::reverse | std::views::take(kMaxLoadedTableCount)) {
    const EncodedKeyRange keys{table->first_key, table->first_key + '\0'};
    // It opens the tables that contain the key, and reads no data block.
    estimate_bytes(keys);
    const rocksdb::Range range(keys.start, keys.end);
    rocksdb::TablePropertiesCollection properties;
    TWINSTORE_TRY_IO(convert_status(
        database_->GetPropertiesOfTablesInRange(database_->DefaultColumnFamily(), &range, 1, &properties)));
    const auto found = std::ranges::find_if(properties, [&](const auto& entry) {
      return entry.first.ends_with(fmt::format("/{:06}.sst", table->number));
    });
    TWINSTORE_CHECK(found != properties.end());
    const rocksdb::TableProperties& values = *found->second;
    lock.lock();
    row_counts_[table->number] = {values.num_entries, values.num_deletions,
                                  values.index_size + values.filter_size};
    lock.unlock();
  }
  update_levels();
  return true;
}

Result<> TableSet::delete_obsolete_tables() {
  std::erase_if(obsolete_numbers_, [this](uint64_t number) {
    return !context_.disk.has_path(get_table_path(number)).value_or(true);
  });
  if (obsolete_numbers_.empty()) return {};
  rocksdb::Status status;
  mutex_monitor_->run_as_holder([&] {
    // The pair starts a search for obsolete files, unless RocksDB has itself disabled deletions.
    status = database_->DisableFileDeletions();
    if (status.ok()) status = database_->EnableFileDeletions(false);
  });
  return convert_status(status);
}

Result<> TableSet::set_open_table_count(size_t count) {
  if (open_table_count_.exchange(count) == count) return {};
  rocksdb::Status status;
  mutex_monitor_->run_as_holder([&] {
    status = database_->SetDBOptions({{"max_open_files", std::to_string(count + kInitialOpenFileCount)}});
  });
  return convert_status(status);
}

std::vector<CellFile> TableSet::list_tables() {
  update_levels();
  const std::shared_ptr<const TableLevels> levels = get_levels();
  std::vector<CellFile> files;
  for (const std::vector<TableInfo>& level : *levels) {
    for (const TableInfo& table : level)
      files.push_back({table.number, get_table_path(table.number), table.size, table.checksum});
  }
  return files;
}

Result<CellFile> TableSet::find_manifest() {
  std::vector<std::string> names;
  CellFile manifest;
  rocksdb::Status status;
  mutex_monitor_->run_as_holder([&] { status = database_->GetLiveFiles(names, &manifest.size, false); });
  for (const std::string& name : names) {
    if (name.starts_with("/MANIFEST-")) manifest.path = directory_ + name;
  }
  return convert_status(status).map([&] { return manifest; });
}

Result<> TableSet::verify_blocks() { return convert_status(database_->VerifyChecksum()); }

}  // namespace twinstore
