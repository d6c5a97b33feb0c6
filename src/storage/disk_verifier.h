#pragma once

#include <deque>
#include <variant>

#include "storage/cell_database.h"
#include "storage/cell_file.h"
#include "storage/disk_session.h"
#include "storage/log_catalog.h"
#include "storage/value_log.h"

namespace twinstore {

// What the verifier stores on the disk. Times are wall-clock microseconds.
struct VerificationProgress {
  // Of the last finished pass; 0 if there is none.
  uint64_t finish_micros = 0;
  uint64_t start_micros = 0;
  // The last files that the running pass has verified. Both are 0 between passes.
  SegmentId segment = 0;
  uint64_t cell_file_number = 0;
};

// A missing or damaged file yields no progress, so that a new pass starts. Blocks.
Result<VerificationProgress> read_verification_progress(Disk& disk);

// Reads the manifests and every log segment, table and value file from the device at least once per
// `interval`, one file at a time, and fails the disk on a checksum mismatch outside a large value. Use it on
// the event loop.
class DiskVerifier {
 public:
  DiskVerifier(AsyncExecutor& executor, const std::shared_ptr<ThreadPool>& pool, Disk& disk,
               const LogCatalog& catalog, std::shared_ptr<CellDatabase> database, Duration interval,
               VerificationProgress progress, ValueLog& values);

  // Call periodically. Starts the next step if it is due.
  void advance_verification();
  void set_interval(Duration interval) {
    if (std::exchange(interval_, interval) > interval) next_file_time_ = executor_.get_runtime().now();
  }
  // The segment that is being compared with the catalog, or 0.
  [[nodiscard]] SegmentId get_open_segment() const { return open_segment_; }
  [[nodiscard]] uint64_t get_finish_micros() const { return progress_.finish_micros; }
  // Returns a blocking task that waits for running work. Close the session first.
  [[nodiscard]] Task create_close_task() const;

 private:
  struct PendingFile {
    std::variant<SegmentId, CellFile> file;
    uint64_t size = 0;
  };

  void start_pass();
  void plan_pass(std::vector<CellFile> cell_files);
  void verify_next_file();
  void finish_file();
  void save_progress();
  // Runs blocking `work`, then `done` and the next step.
  template <typename Work, typename Done>
  void run_step(Work work, Done done);

  AsyncExecutor& executor_;
  Disk& disk_;
  const LogCatalog& catalog_;
  const std::shared_ptr<CellDatabase> database_;
  ValueLog& values_;
  Duration interval_;
  WorkQueue queue_;
  VerificationProgress progress_;

  std::deque<PendingFile> pending_files_;
  uint64_t pass_bytes_ = 0;
  Time next_file_time_{};
  Time last_save_time_;
  bool is_step_running_ = false;
  SegmentId open_segment_ = 0;
};

}  // namespace twinstore
