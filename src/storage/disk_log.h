#pragma once

#include <deque>

#include "storage/cell_store.h"
#include "storage/disk_session.h"
#include "storage/log_catalog.h"
#include "storage/log_progress.h"
#include "storage/segment_compaction.h"
#include "storage/segment_reader.h"
#include "storage/segment_writer.h"

namespace twinstore {

// The event loop's side of one disk's log: group commit, segment rotation, checkpoints and trimming.
// The methods that DiskStore also has follow its contract.
class DiskLog {
 public:
  // `cells` decides which entries may be trimmed, and applies backpressure. `writer` continues the catalog's
  // last segment.
  DiskLog(AsyncExecutor& executor, const std::shared_ptr<ThreadPool>& pool, Disk& disk, CellStore& cells,
          LogCatalog catalog, std::shared_ptr<SegmentWriter> writer);

  void append(VolumeId volume, std::vector<LogEntry> entries, Task on_synced);
  void write_metadata(VolumeId volume, std::string metadata);
  void remove_volume(VolumeId volume);
  // Drops each volume's entries up to its index, which its cells durably reflect.
  void trim_volumes(const std::map<VolumeId, LogIndex>& last_indexes, Task on_durable);
  [[nodiscard]] std::vector<LogRun> get_runs(VolumeId volume) const;
  [[nodiscard]] std::optional<LogIndex> find_overdue_index(VolumeId volume) const;
  void read_log(VolumeId volume, LogRun run, size_t max_bytes, WorkClass work_class,
                std::function<void(std::vector<LogEntry>)> done);

  [[nodiscard]] const LogCatalog& get_catalog() const { return catalog_; }
  // What its files will still grow by: the queued records, and the next segment.
  [[nodiscard]] uint64_t get_reserved_bytes() const {
    return backlog_bytes_ + (spare_writer_ || recycled_count_ != 0 ? 0 : get_full_segment_bytes());
  }
  // Call periodically. Probes the device if the log was idle since the last call, and trims to
  // `retention_bytes`, or further if that frees less than `deficit_bytes`.
  void run_maintenance(uint64_t retention_bytes, uint64_t deficit_bytes);
  // Call periodically. Frees the applied entries of the segments that unapplied ones have kept beyond the
  // retention for `delay`, and rewrites the segments that are fragmented or padded. Skips `excluded_segment`.
  void compact_segments(Duration delay, SegmentId excluded_segment);
  // Sets the write counter, stall, evidence age, sync latency and the log's queue delay.
  [[nodiscard]] DiskHealth get_health() const;
  // Returns a blocking task that waits for running work. Close the session first.
  [[nodiscard]] Task create_close_task() const;

 private:
  struct Group {
    void add_group(Group other);

    Time start_time{};
    size_t byte_count = 0;
    std::vector<LogRecord> records;
    // Own the records' payloads.
    std::vector<Payload> payloads;
    std::vector<Task> callbacks;
  };

  // A segment beyond the retention that has unapplied entries.
  struct PinnedSegment {
    Time start_time{};
    size_t unapplied_run_count = 0;
    // At its last compaction: the runs that it kept, and the time since `start_time`.
    size_t compacted_run_count = SIZE_MAX;
    Duration compacted_age{};
    bool has_unflushed_run = false;
  };

  Group& get_open_group(VolumeId volume);
  void add_record(LogRecord record, Payload payload);
  // When the next write is due. Requires a waiting group.
  [[nodiscard]] Time get_write_time() const;
  void schedule_write();
  void start_write();
  void finish_write(std::vector<Task> callbacks);
  void rotate_segment(size_t frame_bytes);
  void seal_segment(std::shared_ptr<SegmentWriter> writer);
  void probe_device();
  std::set<SegmentId> select_trimmed_segments();
  void flush_due_volumes();
  void flush_cells();
  void write_checkpoint();
  void write_manifest(Task on_durable);
  void select_pinned_segments(Duration delay, SegmentId excluded_segment);
  void select_fragmented_segment(SegmentId excluded_segment);
  [[nodiscard]] uint64_t get_padding_bytes(SegmentId segment) const;
  void rewrite_segments(CompactionInputs inputs, CompactionGoal goal);
  void finish_rewrite(const std::set<SegmentId>& segments, uint64_t end_offset);
  void remove_segment(SegmentId segment, uint64_t size);
  [[nodiscard]] uint64_t get_full_segment_bytes() const;

  AsyncExecutor& executor_;
  Disk& disk_;
  CellStore& cells_;
  LogCatalog catalog_;
  WorkQueue write_queue_;
  WorkQueue read_queue_;
  WorkQueue maintenance_queue_;
  WorkQueue compaction_queue_;
  std::shared_ptr<SegmentWriter> writer_;
  std::shared_ptr<SegmentWriter> spare_writer_;
  std::shared_ptr<SegmentReader> reader_;
  // Files of trimmed segments that wait for reuse, which halves the bytes that the log writes.
  std::vector<std::string> recycled_paths_;
  // Includes those still being renamed.
  int recycled_count_ = 0;
  // As of the last select_trimmed_segments().
  std::map<SegmentId, PinnedSegment> pinned_segments_;
  std::map<VolumeId, LogIndex> overdue_indexes_;
  std::set<VolumeId> unflushed_volumes_;
  // Sealed segments whose entries should be grouped by volume, with the earliest time for that.
  std::map<SegmentId, Time> fragmented_segments_;
  std::set<SegmentId> compacting_segments_;
  // The bytes between the frames of the open segment, and of those that a rewrite will pack.
  std::map<SegmentId, uint64_t> padding_bytes_;

  // Waiting to be written. A frame takes the first of each, so a commit log never waits for a backlog of
  // other volumes.
  std::deque<Group> commit_groups_;
  std::deque<Group> volume_groups_;
  // Something waits for the last of `volume_groups_`.
  bool is_volume_group_urgent_ = false;
  std::optional<Time> scheduled_write_time_;
  Lifetime write_timer_;
  // Of the running write.
  size_t writing_bytes_ = 0;
  size_t backlog_bytes_ = 0;
  bool is_writing_ = false;
  Time last_write_start_{};
  bool is_probing_ = false;
  std::shared_ptr<LogProgress> progress_;
  std::optional<Time> last_read_time_;
  Duration sync_latency_{};
  double sync_bytes_ = 0;
  double sync_queue_length_ = 0;
  // One element for each removal that is not synced yet.
  std::multiset<VolumeId> pending_removals_;

  uint64_t retention_bytes_ = UINT64_MAX;
  // The retention does not count `padding_bytes_`, but this limit does.
  uint64_t max_bytes_ = UINT64_MAX;
  uint64_t marked_sequence_;
  uint64_t last_maintenance_sequence_;
  // A segment was started, or its end offset, which locates its index, has changed by a rewrite.
  bool is_manifest_stale_ = false;
  bool is_creating_spare_ = false;
  // Queued or running. They run in order.
  int manifest_write_count_ = 0;
  bool is_awaiting_flush_ = false;
};

}  // namespace twinstore
