#pragma once

#include <atomic>
#include <list>
#include <map>
#include <mutex>
#include <set>
#include <span>
#include <variant>

#include "disk/disk.h"
#include "disk/thread_pool.h"
#include "storage/expiring_key_filters.h"
#include "storage/read_pins.h"
#include "storage/row_cursor.h"
#include "storage/space_budget.h"
#include "storage/value_catalog.h"

namespace rocksdb {
class Cache;
}

namespace twinstore {

class CellCache;
struct CellCatalog;
struct CellContext;
struct CellSnapshot;
class Generation;
struct GenerationFiles;
class GenerationSet;
class SharedDatabase;
struct VolumeHeader;

struct VolumeRemoval {
  VolumeId volume = 0;
};
// See DiskStore::fork_cells().
struct CellFork {
  CellSpace source;
  StoreBatch batch;
};
using CellMutation = std::variant<StoreBatch, VolumeRemoval, CellFork>;

using VolumeHeaders = std::map<VolumeId, std::shared_ptr<const VolumeHeader>>;

struct CellDatabaseOptions {
  std::shared_ptr<ThreadPool> pool;
  std::shared_ptr<rocksdb::Cache> block_cache;
  // For this disk's unflushed cells together.
  uint64_t write_buffer_bytes = 0;
  size_t open_table_count = 8192;
  // See SpaceBudget.
  uint64_t capacity_bytes = 0;
  // Called from any thread when a flush in the background fails.
  std::function<void(const Error&)> on_background_error;
};

std::shared_ptr<rocksdb::Cache> create_block_cache(uint64_t capacity_bytes);

// One disk's cells and volume headers: each generation in files of its own, and large values in value files.
// It has no write-ahead log. cell_recovery.h opens it. Thread-safe. All methods block, except those that
// start with get, is, set or try. A checksum mismatch is kDataLoss, except in a large value, which reads as a
// placeholder.
class CellDatabase {
 public:
  CellDatabase(Disk& disk, std::string directory, CellDatabaseOptions options);
  ~CellDatabase();

  // Starts to serve `generations`, which `catalog` lists. `shared` may be null.
  Result<> open(const CellCatalog& catalog, const std::vector<std::shared_ptr<Generation>>& generations,
                std::shared_ptr<SharedDatabase> shared);
  // Loses the unflushed writes. Only release_snapshot() may run concurrently or afterwards.
  void close();
  [[nodiscard]] VolumeHeaders get_headers() const;

  // Applies each mutation atomically. A crash keeps a prefix of each volume's.
  Result<> write(std::span<const CellMutation> mutations);
  // Makes the earlier writes of `volume` durable.
  Result<> flush(VolumeId volume);
  // Makes write() and flush() fail before their next mutation or generation. Does not block.
  void cancel_writes() { is_cancelled_ = true; }
  // It is durable, and increases whenever a generation is created or dropped.
  [[nodiscard]] uint64_t get_sequence() const;
  // See DiskHealth.
  [[nodiscard]] double get_compaction_debt() const { return compaction_debt_; }
  [[nodiscard]] bool is_migrating() const;
  // The total size of the large values that may have become garbage: those of dropped generations, and one
  // for each that was written, which may have replaced it.
  [[nodiscard]] uint64_t get_changed_value_bytes() const { return changed_value_bytes_; }
  // Sets the timestamp below which expiring cells may be dropped.
  void set_expiry_timestamp(uint64_t expiry_timestamp) { expiry_timestamp_ = expiry_timestamp; }
  [[nodiscard]] uint64_t get_expiry_timestamp() const { return expiry_timestamp_; }

  // Only `spaces` may be scanned through the snapshot, and it retains no file of another.
  Result<const CellSnapshot*> create_snapshot(const std::set<CellSpace>& spaces);
  void release_snapshot(const CellSnapshot* snapshot);

  // These return false if the answer is not in memory, or on any error.
  bool try_read(CellSpace space, std::string_view key, CellValue& value);
  bool try_read_head(CellSpace space, std::string_view key, std::optional<CellHead>& head);
  Result<CellValue> read(CellSpace space, std::string_view key);
  Result<std::optional<CellHead>> read_head(CellSpace space, std::string_view key);
  Result<CellPage> scan(const CellScan& scan, const CellSnapshot* snapshot);
  // Call periodically. See ParkedCursors.
  void close_parked_cursors();
  // Call periodically, from one thread at a time. It makes reads of absent expiring cells fast.
  Result<> rebuild_expiring_filters();
  // The approximate stored bytes of the cells from `start_key` on.
  uint64_t estimate_space_bytes(CellSpace space, std::string_view start_key);
  uint64_t estimate_volume_bytes(VolumeId volume);

  // The rest serves transfers, compaction, verification, repair, reclamation and migration.

  [[nodiscard]] const CellDatabaseOptions& get_options() const { return options_; }
  [[nodiscard]] CellContext& get_context() { return *context_; }
  [[nodiscard]] SpaceBudget& get_budget();
  [[nodiscard]] GenerationSet& get_generations() { return *generations_; }
  [[nodiscard]] ValueCatalog& get_values() { return values_; }
  // Null unless the disk had cells of an earlier format when it was opened.
  [[nodiscard]] std::shared_ptr<SharedDatabase> get_shared_database() const { return shared_database_; }
  // Hold a pin from before a reference is read until its value is.
  [[nodiscard]] ReadPins& get_read_pins() { return read_pins_; }
  // Over the rows as tables hold them, without deletions.
  std::unique_ptr<RowCursor> create_cursor(CellSpace space, const EncodedKeyRange& range,
                                           const CellSnapshot* snapshot = nullptr);
  // Like create_cursor(), but takes one that park_cursor() has left at the start of `range`, if there is one.
  std::unique_ptr<RowCursor> resume_cursor(CellSpace space, const EncodedKeyRange& range,
                                           const CellSnapshot* snapshot);
  // See ParkedCursors::add_cursor(). Without `snapshot` it only destroys the cursor.
  static void park_cursor(CellSpace space, EncodedKeyRange range, const CellSnapshot* snapshot,
                          std::unique_ptr<RowCursor> cursor);

  // Passes the cell or its placeholder to `visit`. It uses ValueReader::read_uncached().
  Result<> visit_value(ValueReader& reader, std::string_view key, const ValueReference& reference,
                       absl::FunctionRef<Result<>(std::string_view)> visit);
  // See DiskStore.
  Result<CellValue> read_intact_value(const DamagedValue& value);
  Result<> repair_value(VolumeId volume, const std::string& key, std::string_view cell);
  // Adds `finding` to the DamagedValueSet, unless the cell in `space` no longer has its extent, as after a
  // repair. Returns whether the cell has it. See DamagedValueSet for `is_awaited`.
  Result<bool> record_finding(CellSpace space, const ValueFinding& finding, bool is_awaited = false);
  // Forgets the finding if its cell was overwritten or deleted.
  Result<> recheck_finding(const ValueFinding& finding);

  Result<ValueIndexSummary> read_value_index(CellSpace space);
  Result<> flush_generation(Generation& generation);
  // Deletes the cells of `space` from `start_key` on.
  Result<> truncate_space(CellSpace space, const std::string& start_key);
  // Adds the files durably. `space` has no cell in their range. `values` may be null; `key_hashes` are those
  // of the keys of its values. Returns false, and changes nothing, if `space` cannot inherit values any more.
  Result<bool> ingest_files(CellSpace space, GenerationFiles files, const ValueWriter* values,
                            std::span<const uint64_t> key_hashes, const InheritedValues& inherited);
  // Call after tables have changed, or Generation::set_compaction_blocked().
  void update_compaction_debt();
  // Whether the tables have changed since the previous call.
  bool take_compaction_request() { return is_compaction_requested_.exchange(false); }

  template <typename Work>
  auto run_between_writes(const Work& work) {
    const std::lock_guard lock(write_mutex_);
    return work();
  }

  // Returns the error of `result`, if any, and marks the database suspect if it is kDataLoss.
  template <typename T>
  Result<> check_result(const Result<T>& result) {
    return result ? Result<>() : report_error(result.error());
  }

 private:
  [[nodiscard]] Result<> check_running() const;
  Result<> report_error(const Error& error);
  // These five require `write_mutex_`.
  Result<> fork_space(const CellFork& fork);
  Result<> write_batch(const StoreBatch& batch);
  Result<> remove_volume(VolumeId volume);
  Result<std::shared_ptr<Generation>> open_generation(CellSpace space);
  Result<> add_cells(Generation& generation, const CellList* cells,
                     std::shared_ptr<const VolumeHeader> header);
  [[nodiscard]] uint64_t get_buffer_bytes() const;
  // The generation with the most unflushed bytes, if all together exceed `fraction` of the buffer.
  [[nodiscard]] std::shared_ptr<Generation> select_flushed_generation(double fraction) const;
  Result<> limit_buffered_bytes();
  // Reads what the tables hold for the cell, which may be a reference. Returns false if that needs I/O.
  Result<bool> read_stored(CellSpace space, std::string_view key, bool allows_io, CellValue& stored);
  // That of the cell's latest value. Its checksum is 0 if the cell has no large value.
  Result<ValueExtent> find_extent(CellSpace space, std::string_view key);
  // Reads the cell from the device. Returns its placeholder and records the damage if that fails too. See
  // DamagedValueSet for `is_awaited`.
  Result<std::string> reread_value(CellSpace space, std::string_view key, const ValueReference& reference,
                                   bool is_awaited);
  // Replaces `stored`, which a table holds for the cell `key`, by the cell's value or its placeholder.
  Result<> resolve_reference(ValueReader& reader, std::string_view key, std::string& stored);

  const CellDatabaseOptions options_;
  const std::unique_ptr<CellContext> context_;
  const std::unique_ptr<GenerationSet> generations_;
  std::shared_ptr<SharedDatabase> shared_database_;
  std::unique_ptr<CellCache> cell_cache_;
  std::unique_ptr<ExpiringKeyFilters> expiring_keys_;
  ValueCatalog values_;
  ReadPins read_pins_;
  std::atomic<uint64_t> expiry_timestamp_ = 0;
  std::atomic<uint64_t> changed_value_bytes_ = 0;
  std::mutex debt_mutex_;
  std::atomic<double> compaction_debt_ = 0;
  std::atomic<bool> is_compaction_requested_ = true;
  std::atomic<bool> is_cancelled_ = false;
  std::atomic<bool> is_flush_scheduled_ = false;
  WorkQueue flush_queue_;

  std::mutex write_mutex_;
  uint64_t last_header_number_ = 0;

  std::mutex snapshot_mutex_;
  std::map<const CellSnapshot*, std::unique_ptr<CellSnapshot>> snapshots_;
};

}  // namespace twinstore
