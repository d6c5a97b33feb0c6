#pragma once

#include <deque>

#include "storage/cell_database.h"
#include "storage/disk_session.h"
#include "storage/value_log_files.h"

namespace twinstore {

// Release 0.3.0 could give a file of the log the number of one that the cells kept, and then refer to values
// that only the log's file has. Copies those values, before the log releases them. Blocks.
Result<> repair_reused_files(CellDatabase& database, const std::vector<LoggedValueFile>& files);

// Reads all large values of a disk without pauses, once any may be damaged, since damage is rarely confined
// to one. It adds the damaged ones to the DamagedValueSet, and removes those that were overwritten. Use it on
// the event loop.
class ValueAudit {
 public:
  // `is_verified` tells whether the disk has the file kVerifiedValuesName.
  ValueAudit(AsyncExecutor& executor, const std::shared_ptr<ThreadPool>& pool,
             std::shared_ptr<CellDatabase> database, bool is_verified);

  // Call periodically.
  void advance_audit();
  [[nodiscard]] bool is_pass_running() const { return is_pass_running_; }
  // Returns a blocking task that waits for running work. Close the session first.
  [[nodiscard]] Task create_close_task() const;

 private:
  // Only the running step uses it.
  struct Pass {
    // Returns false once every space has been read.
    Result<bool> read_next_values(CellDatabase& database);

    // The last one is being read.
    std::vector<CellSpace> spaces;
    std::deque<ValueExtent> unread_extents;
    std::set<ValueExtent> suspect_extents;
  };

  void start_pass();
  void continue_pass();
  void set_verified(bool is_verified);

  AsyncExecutor& executor_;
  const std::shared_ptr<CellDatabase> database_;
  WorkQueue queue_;
  std::shared_ptr<Pass> pass_;
  bool is_verified_;
  bool is_pass_running_ = false;
  bool is_rechecking_ = false;
};

}  // namespace twinstore
