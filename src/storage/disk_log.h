#pragma once

#include <deque>
#include <mutex>

#include "storage/cell_store.h"
#include "storage/disk_session.h"
#include "storage/log_catalog.h"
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
  [[nodiscard]] std::vector<LogRun> get_runs(VolumeId volume) const;
  void read_log(VolumeId volume, LogRun run, size_t max_bytes, WorkClass work_class,
                std::function<void(std::vector<LogEntry>)> done);

  [[nodiscard]] const LogCatalog& get_catalog() const { return catalog_; }
  // Call periodically. Probes the device if the log was idle since the last call, and trims.
  void run_maintenance(uint64_t retention_bytes);
  // Sets the write counter, stall, evidence age, sync latency and the log's queue delay.
  [[nodiscard]] DiskHealth get_health() const;
  // Returns a blocking task that waits for running work. Close the session first.
  [[nodiscard]] Task create_close_task() const;

 private:
  // Takes records until the disk thread starts to write it, so that a write follows its predecessor without
  // a turn of the event loop in between.
  struct OpenFrame {
    std::mutex mutex;
    bool is_sealed = false;
    LogFrame frame;
    // Own the records' payloads.
    std::vector<Payload> payloads;
  };

  struct Group {
    Time start_time{};
    Time submit_time{};
    size_t byte_count = 0;
    // Shared with the disk thread, which may outlive this object.
    std::shared_ptr<OpenFrame> contents = std::make_shared<OpenFrame>();
    std::vector<Task> callbacks;
  };

  void add_group();
  void add_record(LogRecord record, Payload payload);
  void submit_groups();
  void submit_write(Group& group);
  void finish_group();
  // Returns false if the next group must wait until the submitted ones have finished.
  bool rotate_segment();
  void probe_device();
  std::set<SegmentId> select_trimmed_segments();
  void write_checkpoint();
  void remove_segment(SegmentId segment, uint64_t size);
  [[nodiscard]] uint64_t get_full_segment_bytes() const;

  AsyncExecutor& executor_;
  Disk& disk_;
  CellStore& cells_;
  LogCatalog catalog_;
  WorkQueue write_queue_;
  WorkQueue read_queue_;
  WorkQueue maintenance_queue_;
  std::shared_ptr<SegmentWriter> writer_;
  std::shared_ptr<SegmentWriter> spare_writer_;
  std::shared_ptr<SegmentReader> reader_;
  // Files of trimmed segments that wait for reuse, which halves the bytes that the log writes.
  std::vector<std::string> recycled_paths_;
  // Includes those still being renamed.
  int recycled_count_ = 0;

  // The first `submitted_count_` groups are in `write_queue_`.
  std::deque<Group> groups_;
  size_t submitted_count_ = 0;
  size_t backlog_bytes_ = 0;
  bool is_submit_scheduled_ = false;
  Time last_submit_time_{};
  Time last_write_end_{};
  std::optional<Time> probe_start_;
  // The start of the last write or probe that finished.
  Time evidence_time_;
  std::optional<Time> last_read_time_;
  Duration sync_latency_{};
  // One element for each removal that is not synced yet.
  std::multiset<VolumeId> pending_removals_;

  uint64_t retention_bytes_ = UINT64_MAX;
  uint64_t marked_sequence_;
  uint64_t last_maintenance_sequence_;
  SegmentId checkpoint_segment_;
  bool is_creating_spare_ = false;
  bool is_writing_checkpoint_ = false;
  bool is_awaiting_flush_ = false;
};

}  // namespace twinstore
