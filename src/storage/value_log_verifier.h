#pragma once

#include "storage/value_log.h"

namespace twinstore {

// Reads the log's staged values in the background. The cells' verification misses those that are overwritten,
// or not applied yet. ValueLog handles a damaged one. Call from the event loop.
class ValueLogVerifier {
 public:
  ValueLogVerifier(Runtime& runtime, const DiskLog& log, ValueLog& values)
      : runtime_(runtime), log_(log), values_(values) {}

  // Call periodically. Each value is read once in every `interval`.
  void advance_verification(Duration interval);

 private:
  void start_pass();
  void finish_read(const std::vector<LogEntry>& entries);

  Runtime& runtime_;
  const DiskLog& log_;
  ValueLog& values_;
  // What the pass has yet to read.
  std::deque<std::pair<VolumeId, LogRun>> runs_;
  // Of the current run: the values whose commit need not read them again.
  std::set<ValueId> staged_ids_;
  uint64_t pass_bytes_ = 0;
  bool is_reading_ = false;
  // The next step follows the last one by this fraction of the interval.
  Time step_time_{};
  double pause_ = 0;
};

}  // namespace twinstore
