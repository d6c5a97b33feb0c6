#pragma once

#include <deque>

#include "disk/read_cost.h"
#include "storage/cell_database.h"
#include "storage/disk_session.h"

namespace twinstore {

// A volume's applied index as of the last write, of the running flush, and of the last finished flush.
// A write with a lower index lowers all three.
struct AppliedIndexes {
  LogIndex written = 0;
  LogIndex flushing = 0;
  LogIndex durable = 0;
};

// The event loop's side of one disk's cells. The methods that DiskStore also has follow its contract.
class CellStore {
 public:
  CellStore(AsyncExecutor& executor, const std::shared_ptr<ThreadPool>& pool,
            const std::shared_ptr<ThreadPool>& bulk_pool, std::shared_ptr<CellDatabase> database,
            const VolumeHeaders& headers);

  void write(StoreBatch batch, Task on_visible);
  void fork_cells(CellSpace source, StoreBatch batch, Task on_durable);
  void remove_volume(VolumeId volume);
  void flush(const std::set<VolumeId>& volumes, Task on_durable);
  void create_snapshot(CellSpace space, std::function<void(std::shared_ptr<const StoreSnapshot>)> done);
  void read(CellSpace space, std::string key, WorkClass work_class, std::function<void(CellValue)> done);
  void read_head(CellSpace space, std::string key, WorkClass work_class,
                 std::function<void(std::optional<CellHead>)> done);
  void scan(CellScan scan, WorkClass work_class, std::function<void(CellPage)> done);
  void read_intact_value(DamagedValue value, std::function<void(CellValue)> done);
  void repair_value(VolumeId volume, std::string key, std::string cell);

  // Null if `snapshot` is. It must have captured `space`.
  [[nodiscard]] const CellSnapshot* find_handle(const StoreSnapshot* snapshot, CellSpace space) const;

  // The disk reads of counters since the previous call.
  std::map<VolumeId, ReadCost> take_read_costs() { return std::exchange(read_costs_, {}); }

  // A task that is submitted to it as kCounter runs before every later write.
  [[nodiscard]] WorkQueue& get_write_queue() { return write_queue_; }

  [[nodiscard]] CellDatabase& get_database() const { return *database_; }
  [[nodiscard]] std::vector<VolumeId> list_volumes() const;
  [[nodiscard]] AppliedIndexes get_applied_indexes(VolumeId volume) const;
  // The catalog's sequence number that belongs to the durable applied indexes.
  [[nodiscard]] uint64_t get_durable_sequence() const { return durable_sequence_; }
  // The longer of the age of the oldest unapplied write and the wait of the oldest counter read.
  [[nodiscard]] Duration get_queue_delay() const;
  // Of the batches that are not visible yet.
  [[nodiscard]] uint64_t get_backlog_bytes() const { return backlog_bytes_; }
  [[nodiscard]] double get_compaction_debt() const { return database_->get_compaction_debt(); }
  // By how much to space log writes, so that they cannot outrun flushes and compactions for good.
  [[nodiscard]] Duration get_backpressure_delay() const;
  // Returns a blocking task that waits for running work and closes the database. Close the session first.
  [[nodiscard]] Task create_close_task() const;

 private:
  using SnapshotHandle = std::shared_ptr<const StoreSnapshot>;

  // Mutations that one task applies, optionally followed by a snapshot.
  struct WriteGroup {
    Time start_time{};
    size_t byte_count = 0;
    std::vector<CellMutation> mutations;
    std::vector<Task> callbacks;
    // Receives the snapshot before the callbacks run.
    std::shared_ptr<SnapshotHandle> snapshot;
    std::set<CellSpace> snapshot_spaces;
  };

  WriteGroup& get_open_group();
  void start_write();
  void start_flush();
  // With `may_wait`, these start again once the repair of a damaged value has finished or timed out.
  void start_read(CellSpace space, std::string key, WorkClass work_class, bool may_wait,
                  std::function<void(CellValue)> done);
  void start_scan(CellScan scan, WorkClass work_class, bool may_wait, std::function<void(CellPage)> done);
  void wait_for_repairs(std::vector<DamagedValue> values, Task done);
  WorkQueue& get_read_queue(WorkClass work_class);
  // Runs the blocking `work`, and records its cost if it serves a counter.
  template <typename Value, typename Work>
  void execute_read(WorkQueue& queue, VolumeId volume, WorkClass work_class, Work work,
                    std::function<void(Value)> done);

  AsyncExecutor& executor_;
  std::shared_ptr<CellDatabase> database_;
  WorkQueue write_queue_;
  WorkQueue flush_queue_;
  WorkQueue counter_read_queue_;
  WorkQueue background_read_queue_;
  // For aggregates and digests, which no transfer of records paces. Its threads share their CPUs.
  WorkQueue summary_scan_queue_;
  // The first group is running if `is_writing_`.
  std::deque<WriteGroup> groups_;
  bool is_writing_ = false;
  bool is_stalled_ = false;
  size_t backlog_bytes_ = 0;
  std::set<VolumeId> flush_volumes_;
  std::vector<Task> flush_waiters_;
  uint64_t durable_sequence_ = database_->get_sequence();
  bool is_flushing_ = false;
  std::map<VolumeId, AppliedIndexes> applied_indexes_;
  std::map<VolumeId, ReadCost> read_costs_;
};

}  // namespace twinstore
