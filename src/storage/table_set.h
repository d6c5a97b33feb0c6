#pragma once

#include <rocksdb/db.h>

#include <mutex>
#include <set>

#include "storage/compaction_step.h"
#include "storage/mutex_monitor.h"
#include "storage/table_file.h"

namespace twinstore {

enum class CellOpenMode : uint8_t { kCreate, kExisting, kReadOnly };

// What a lookup found in one layer of a generation.
enum class RowState : uint8_t { kAbsent, kDeleted, kPresent, kNeedsIo };

// Stands for a deletion that must outlast compactions, because it hides one of the BaseRows. No cell is
// stored as these bytes; see is_large_value().
inline constexpr std::string_view kLastingDeletion = "\xff\xff\xff\xff\xff\xff\xff\xff";

// One generation's RocksDB. It changes only by ingest_tables() and run_compaction(), so it has no memtable,
// log or background job. Thread-safe; all methods but the getters block.
class TableSet {
 public:
  static Result<std::unique_ptr<TableSet>> open(CellContext& context, std::string directory,
                                                CellOpenMode mode);

  [[nodiscard]] const std::string& get_directory() const { return directory_; }
  // As of the last change that has finished.
  [[nodiscard]] std::shared_ptr<const TableLevels> get_levels() const;
  // UINT64_MAX if there is no snapshot.
  [[nodiscard]] uint64_t get_oldest_snapshot() const;

  const rocksdb::Snapshot* create_snapshot();
  void release_snapshot(const rocksdb::Snapshot* snapshot);

  // Without `allows_io` it does not block, and any error is kNeedsIo.
  Result<RowState> find_row(std::string_view key, bool allows_io, std::string& value);
  std::unique_ptr<RowCursor> create_cursor(EncodedKeyRange range, const rocksdb::Snapshot* snapshot);
  uint64_t estimate_bytes(const EncodedKeyRange& range);

  // Moves the tables, which do not overlap each other, into the database: durably, and all or none.
  Result<> ingest_tables(const std::vector<CellFile>& tables);
  // Returns false if it was abandoned; see ScopedWriteGate. Call it and the next two from one thread at a
  // time.
  Result<bool> run_compaction(const CompactionStep& step, uint64_t table_bytes);
  // Opens a few tables, which loads their indexes, and reads their counts. Returns whether any was new.
  Result<bool> load_tables();
  // If a read was the last user of a compaction's input, RocksDB keeps it until the next compaction.
  Result<> delete_obsolete_tables();
  Result<> set_open_table_count(size_t count);

  // Puts a database with the present rows into `directory`, whose tables are hard links. It is durable.
  Result<> link_tables(const std::string& directory);
  // The tables in use at this moment.
  std::vector<CellFile> list_tables();
  // RocksDB's current MANIFEST, with the size of its complete records.
  Result<CellFile> find_manifest();
  // Reads all tables, checking the checksum of each block.
  Result<> verify_blocks();

 private:
  struct RowCounts {
    uint64_t row_count = 0;
    uint64_t deletion_count = 0;
    uint64_t index_bytes = 0;
  };

  TableSet(CellContext& context, std::string directory)
      : context_(context), directory_(std::move(directory)) {}

  [[nodiscard]] std::string get_table_path(uint64_t number) const;
  void update_levels();

  CellContext& context_;
  const std::string directory_;
  const std::shared_ptr<MutexMonitor> mutex_monitor_ = std::make_shared<MutexMonitor>();
  // Of the running compaction.
  std::vector<std::string> cut_keys_;
  std::unique_ptr<rocksdb::DB> database_;
  std::atomic<size_t> open_table_count_ = 0;
  // Inputs of compactions that may not be deleted yet.
  std::vector<uint64_t> obsolete_numbers_;

  // Orders the updates of `levels_`.
  std::mutex update_mutex_;
  std::map<uint64_t, RowCounts> row_counts_;

  mutable std::mutex mutex_;
  std::shared_ptr<const TableLevels> levels_;
  std::multiset<uint64_t> snapshot_sequences_;
};

}  // namespace twinstore
