#pragma once

#include <atomic>
#include <mutex>
#include <set>
#include <span>
#include <variant>

#include "disk/disk.h"
#include "disk/thread_pool.h"
#include "storage/cell_file.h"
#include "storage/disk_store.h"

namespace rocksdb {
class Cache;
class CompactionFilter;
class DB;
class Env;
class Snapshot;
class Status;
class WriteBatch;
}  // namespace rocksdb

namespace twinstore {

class BlobCollector;
class CompactionMonitor;
class CellCache;
class MemtableTombstones;

struct VolumeRemoval {
  VolumeId volume = 0;
};
using CellMutation = std::variant<StoreBatch, VolumeRemoval>;

// One generation of a volume, or all of them.
using CellRange = std::pair<VolumeId, std::optional<uint32_t>>;

struct VolumeHeader {
  LogIndex applied_index = 0;
  std::string header;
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

// One disk's cells and volume headers in RocksDB, without a write-ahead log. Thread-safe. All methods
// but try_read(), get_sequence(), get_compaction_debt() and set_expiry_timestamp() block. A checksum
// mismatch is kDataLoss.
class CellDatabase {
 public:
  CellDatabase(Disk& disk, std::string directory, CellDatabaseOptions options);
  ~CellDatabase();

  // Fails with kDataLoss if files are missing or damaged. Closes the database first, if it is open.
  Result<> open(CellOpenMode mode);
  // Loses the writes since the last flush. Only release_snapshot() may run concurrently or afterwards.
  void close();
  // Reads everything, checking all checksums.
  Result<> verify_checksums();
  // The files in use, by ascending number.
  std::vector<CellFile> list_files();
  // Succeeds without reading if compaction has deleted `file` since it was listed.
  Result<> verify_file(const CellFile& file);
  Result<std::map<VolumeId, VolumeHeader>> read_headers();
  // Copies the volume's header and cells. After an error `target` may hold a part of them.
  Result<> copy_volume(VolumeId volume, CellDatabase& target);

  // Applies all of `mutations` atomically. Calls must not overlap.
  Result<> write(std::span<const CellMutation> mutations);
  // Returns a sequence number through which all writes are durable.
  Result<uint64_t> flush();
  // Increases with every write. Directly after open() it is durable.
  [[nodiscard]] uint64_t get_sequence() const;

  // Frees the space of a deleted range. RocksDB alone does so only when later writes cause a compaction.
  Result<> compact_range(const CellRange& range);
  // Makes running and later calls of compact_range() fail soon. Does not block.
  void cancel_compactions() { is_compaction_cancelled_ = true; }
  [[nodiscard]] double get_compaction_debt() const;

  const rocksdb::Snapshot* create_snapshot();
  void release_snapshot(const rocksdb::Snapshot* snapshot);

  // Returns false if the answer is not in memory, or on any error.
  bool try_read(CellSpace space, std::string_view key, CellValue& value);
  Result<CellValue> read(CellSpace space, std::string_view key);
  Result<CellPage> scan(const CellScan& scan, const rocksdb::Snapshot* snapshot);

  // Sets the timestamp below which expiring cells may be dropped.
  void set_expiry_timestamp(uint64_t expiry_timestamp) { expiry_timestamp_ = expiry_timestamp; }

 private:
  // Also marks the database suspect if `status` is a checksum mismatch.
  Result<> check_status(const rocksdb::Status& status);
  Result<> write_batch(rocksdb::WriteBatch& batch);
  rocksdb::Status read_cell(CellSpace space, std::string_view key, bool allows_io, CellValue& value);

  Disk& disk_;
  const std::string directory_;
  CellDatabaseOptions options_;
  std::atomic<uint64_t> expiry_timestamp_ = 0;
  std::atomic<bool> is_compaction_cancelled_ = false;
  std::unique_ptr<rocksdb::Env> env_;
  std::unique_ptr<rocksdb::CompactionFilter> expiry_filter_;
  std::shared_ptr<BlobCollector> blob_collector_;
  std::shared_ptr<CompactionMonitor> compaction_monitor_;
  std::unique_ptr<MemtableTombstones> tombstones_;
  std::unique_ptr<CellCache> cell_cache_;
  std::unique_ptr<rocksdb::DB> database_;
  std::mutex snapshot_mutex_;
  std::set<const rocksdb::Snapshot*> snapshots_;
};

}  // namespace twinstore
