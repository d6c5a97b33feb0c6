#pragma once

#include <atomic>
#include <list>
#include <map>
#include <mutex>
#include <span>
#include <variant>

#include "disk/disk.h"
#include "disk/thread_pool.h"
#include "storage/blob_sizes.h"
#include "storage/cell_file.h"
#include "storage/cell_keys.h"
#include "storage/expiring_key_filters.h"
#include "storage/read_pins.h"
#include "storage/value_catalog.h"

namespace rocksdb {
class Cache;
class CompactionFilter;
struct CompactRangeOptions;
class DB;
class Env;
struct Options;
class Slice;
class Snapshot;
class Status;
}  // namespace rocksdb

namespace twinstore {

class CellBatch;
class CellCache;
class CellIterator;
class CompactionLimiter;
class CompactionMonitor;
struct CompactionStep;
class MemtableTombstones;
class MutexMonitor;

struct VolumeRemoval {
  VolumeId volume = 0;
};
using CellMutation = std::variant<StoreBatch, VolumeRemoval>;

// By the prefix of a range of cells: how many were deleted since it was last compacted.
using DeletionCounts = std::map<std::string, uint64_t>;
// The count of a range that was deleted as a whole.
inline constexpr uint64_t kRangeDeletionCount = uint64_t{1} << 40;
// About the most that one compaction reads.
inline constexpr uint64_t kMaxCompactionBytes = uint64_t{800} << 20;

struct VolumeHeader {
  LogIndex applied_index = 0;
  std::string header;
};

// An estimate that includes deleted cells and excludes value files.
struct RangeSize {
  uint64_t bytes = 0;
  // In tables only. It is exact for the records of one generation.
  uint64_t cell_count = 0;
};

// Synced files that hold a key range of one generation.
struct IngestedFiles {
  // Of the cells, and of the value index.
  std::vector<CellFile> tables;
  std::optional<ValueWriter> values;
  // Of the keys of `values`.
  std::vector<uint64_t> key_hashes;
  // Before compression.
  uint64_t byte_count = 0;
};

// A table below level 0.
struct SortedTable {
  std::string path;
  EncodedKeyRange keys;
  // A read of any of these keys may open the table. They include the gap before it.
  EncodedKeyRange seek_keys;
};

// How compactions are adapted to a small or full disk.
struct CompactionScale {
  bool operator==(const CompactionScale&) const = default;

  uint64_t flush_bytes = 0;
  // A compaction of a range may read twice as much.
  uint64_t compaction_bytes = 0;
  bool may_lack_room = false;
  // Not even the oldest table of level 0 can be compacted.
  bool is_level0_blocked = false;
};

enum class CellOpenMode : uint8_t { kCreate, kExisting, kReadOnly };

struct CellDatabaseOptions {
  std::shared_ptr<ThreadPool> pool;
  std::shared_ptr<rocksdb::Cache> block_cache;
  // For this disk's memtables together.
  uint64_t write_buffer_bytes = 0;
  size_t open_table_count = 8192;
  // Called from any thread when a flush or compaction fails.
  std::function<void(const Error&)> on_background_error;
};

std::shared_ptr<rocksdb::Cache> create_block_cache(uint64_t capacity_bytes);

// One disk's cells and volume headers in RocksDB, without a write-ahead log, and their large values in value
// files. Thread-safe. All methods block, except those that start with get, is, set or try. A checksum
// mismatch is kDataLoss.
class CellDatabase {
 public:
  CellDatabase(Disk& disk, std::string directory, CellDatabaseOptions options);
  ~CellDatabase();

  // Fails with kDataLoss if tables are missing or damaged. Closes the database first, if it is open.
  Result<> open(CellOpenMode mode);
  // Loses the writes since the last flush. Only release_snapshot() may run concurrently or afterwards.
  void close();
  Result<std::map<VolumeId, VolumeHeader>> read_headers();
  Result<std::optional<VolumeHeader>> read_header(VolumeId volume);

  // Applies all of `mutations` atomically.
  Result<> write(std::span<const CellMutation> mutations);
  // Returns a sequence number through which all writes are durable.
  Result<uint64_t> flush();
  // Increases with every write. Directly after open() it is durable.
  [[nodiscard]] uint64_t get_sequence() const;
  [[nodiscard]] double get_compaction_debt() const;
  // The total size of the large values that were written. Each may have replaced another.
  [[nodiscard]] uint64_t get_written_value_bytes() const { return written_value_bytes_; }
  // Sets the timestamp below which expiring cells may be dropped.
  void set_expiry_timestamp(uint64_t expiry_timestamp) { expiry_timestamp_ = expiry_timestamp; }
  [[nodiscard]] uint64_t get_expiry_timestamp() const { return expiry_timestamp_; }

  // Only `spaces` may be scanned through the snapshot.
  const rocksdb::Snapshot* create_snapshot(const std::set<CellSpace>& spaces);
  void release_snapshot(const rocksdb::Snapshot* snapshot);

  // These return false if the answer is not in memory, or on any error.
  bool try_read(CellSpace space, std::string_view key, CellValue& value);
  bool try_read_head(CellSpace space, std::string_view key, std::optional<CellHead>& head);
  Result<CellValue> read(CellSpace space, std::string_view key);
  Result<std::optional<CellHead>> read_head(CellSpace space, std::string_view key);
  Result<CellPage> scan(const CellScan& scan, const rocksdb::Snapshot* snapshot);
  // Call periodically, from one thread at a time. It makes reads of absent expiring cells fast.
  Result<> rebuild_expiring_filters();
  // Call periodically, from one thread at a time. It keeps compactions small enough for a full disk of
  // `capacity_bytes`, and postpones those that do not fit.
  Result<> limit_compactions(uint64_t capacity_bytes);
  // Call periodically. If a read was the last user of a compaction's input, RocksDB keeps it until the next
  // flush or compaction.
  Result<> delete_obsolete_tables();
  // The approximate stored bytes of the cells from `start_key` on.
  uint64_t estimate_space_bytes(CellSpace space, std::string_view start_key);
  uint64_t estimate_volume_bytes(VolumeId volume);

  // The rest serves transfers, verification, repair, reclamation and migration.

  [[nodiscard]] const std::string& get_directory() const { return directory_; }
  [[nodiscard]] ValueCatalog& get_values() { return values_; }
  // Hold a pin from before a reference is read until its value is.
  [[nodiscard]] ReadPins& get_read_pins() { return read_pins_; }
  // Over the keys and values as tables hold them.
  CellIterator create_iterator(EncodedKeyRange range, const rocksdb::Snapshot* snapshot = nullptr);
  Result<ValueIndexSummary> read_value_index(CellSpace space);
  // The table and blob files in use, by ascending number.
  std::vector<CellFile> list_tables();
  std::vector<SortedTable> list_sorted_tables();
  // RocksDB's current MANIFEST, with the size of its complete records.
  Result<CellFile> find_manifest();
  // Reads all tables and blob files, checking the checksum of each block.
  Result<> verify_blocks();

  [[nodiscard]] const rocksdb::Options& get_table_options() const { return *table_options_; }
  // Deletes the cells of `space` from `start_key` on, durably.
  Result<> truncate_space(CellSpace space, const std::string& start_key);
  // While the last level is small, RocksDB compacts level 0 straight into it, so every few flushes would
  // rewrite all ingested tables. It stops doing so once the level above holds a table, which this ensures.
  Result<> open_upper_level();
  // Deletes the tables below level 0 that hold only cells of `volume`, which needs no free space. Earlier
  // values may reappear, so remove the volume next.
  Result<> remove_volume_tables(VolumeId volume);
  // Moves the tables into the database, durably. `space` has no cell in their range.
  Result<> ingest_files(CellSpace space, const IngestedFiles& files);

  template <typename Work>
  auto run_between_writes(const Work& work) {
    const std::lock_guard lock(write_mutex_);
    return work();
  }
  DeletionCounts list_deletion_counts();
  Result<> subtract_deletions(const std::string& prefix, uint64_t count);
  Result<RangeSize> measure_range(const EncodedKeyRange& range);
  // The range of expiring cells in each table that starts with an expired one.
  Result<std::vector<EncodedKeyRange>> list_expired_ranges();
  // Frees the space of deleted cells. RocksDB alone does so only when later writes cause a compaction.
  // Returns false if it stopped for lack of space. See has_room_to_compact() for `garbage_bytes`.
  Result<bool> compact_range(const EncodedKeyRange& range, uint64_t garbage_bytes = 0);
  // A compaction writes its output before it deletes its input, which may include tables of any range.
  // `garbage_bytes` of the tables are expected to be dropped.
  Result<bool> has_room_to_compact(uint64_t garbage_bytes);
  // Makes running and later compactions of ranges fail soon. Does not block.
  void cancel_compactions() { is_compaction_cancelled_ = true; }

  [[nodiscard]] bool is_migrated() const { return is_migrated_; }
  uint64_t measure_live_blobs();
  // Updates the volume's share of the blob files, which the estimates of its size include.
  Result<> measure_blobs(VolumeId volume);
  // Writes the current values of `encoded_keys` again, which moves the large ones to value files.
  Result<> rewrite_cells(std::span<const std::string> encoded_keys);
  // Rewrites all tables so that they refer to no blob file. Returns false if it stopped for lack of space.
  Result<bool> finish_migration();

  // These return their argument's error, if any, and mark the database suspect if it is kDataLoss.
  Result<> check_status(const rocksdb::Status& status);
  template <typename T>
  Result<> check_result(const Result<T>& result) {
    return result ? Result<>() : report_error(result.error());
  }

 private:
  Result<> report_error(const Error& error);
  Result<> load_state(CellOpenMode mode);
  // These require `write_mutex_`.
  Result<> write_batch(CellBatch& batch);
  Result<> add_bypassed_bytes(uint64_t byte_count);
  // Reads what the tables hold for the cell, which may be a reference.
  rocksdb::Status read_stored(CellSpace space, std::string_view key, bool allows_io, CellValue& stored);
  // The approximate bytes of `range` in tables and memtables.
  uint64_t estimate_range_bytes(const EncodedKeyRange& range);
  Result<> scale_compactions(uint64_t capacity_bytes);
  // On a disk with little free space, returns once level 0 is small, or no compaction of it fits even after
  // the pending deletions of tables. This replaces RocksDB's write stop, which would not end in that case.
  Result<> drain_level0();
  // Returns false if the tables are being compacted, or do not fit.
  Result<bool> compact_tables(const CompactionStep& step);
  Result<bool> run_compaction(const rocksdb::CompactRangeOptions& options, const rocksdb::Slice* start,
                              const rocksdb::Slice* end, uint64_t garbage_bytes);

  Disk& disk_;
  const std::string directory_;
  CellDatabaseOptions options_;
  std::atomic<uint64_t> expiry_timestamp_ = 0;
  std::atomic<uint64_t> written_value_bytes_ = 0;
  std::atomic<bool> is_compaction_cancelled_ = false;
  std::atomic<bool> is_migrated_ = false;
  // The value in `scale_`, for the jobs of `env_`.
  std::atomic<bool> may_lack_room_ = false;
  std::unique_ptr<rocksdb::Env> env_;
  std::unique_ptr<CompactionLimiter> compaction_limiter_;
  std::unique_ptr<rocksdb::CompactionFilter> expiry_filter_;
  std::shared_ptr<CompactionMonitor> compaction_monitor_;
  std::shared_ptr<MutexMonitor> mutex_monitor_;
  std::unique_ptr<MemtableTombstones> tombstones_;
  std::unique_ptr<CellCache> cell_cache_;
  std::unique_ptr<ExpiringKeyFilters> expiring_keys_;
  std::unique_ptr<const rocksdb::Options> table_options_;
  std::unique_ptr<rocksdb::DB> database_;
  ValueCatalog values_;
  ReadPins read_pins_;
  BlobSizes blob_sizes_;
  // As scale_compactions() has last set them.
  std::atomic<uint64_t> max_flush_bytes_ = 0;
  CompactionScale scale_;
  std::atomic<bool> is_level0_blocked_ = false;

  std::mutex write_mutex_;
  DeletionCounts deletion_counts_;
  // The next write stores the key kMigratedTag.
  bool needs_migration_marker_ = false;
  // Stored outside the memtables since the last flush that they caused.
  uint64_t bypassed_bytes_ = 0;
  // Stored in the memtables since then.
  uint64_t buffered_bytes_ = 0;

  std::mutex snapshot_mutex_;
  std::map<const rocksdb::Snapshot*, std::list<ReadPins::Pin>> snapshots_;
};

}  // namespace twinstore
