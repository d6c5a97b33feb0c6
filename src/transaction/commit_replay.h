#pragma once

#include "transaction/record_view.h"

namespace twinstore {

// Passes the committed transactions that a new owner lacks to `write_commit`, once the records that they add
// to are in memory. `write_commit` ends the commit's adds in the record view.
class CommitReplay {
 public:
  CommitReplay(RecordView& records, std::function<void(wire::Commit)> write_commit)
      : records_(records), write_commit_(std::move(write_commit)) {}

  // Call once, with the result of VolumeState::select_missing_commits(). `done` may run inline.
  void start(std::vector<wire::Commit> commits, Task done);

 private:
  void finish_load();

  RecordView& records_;
  const std::function<void(wire::Commit)> write_commit_;
  std::vector<wire::Commit> commits_;
  int load_count_ = 0;
  Task done_;
};

}  // namespace twinstore
