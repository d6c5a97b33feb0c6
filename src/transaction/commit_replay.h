#pragma once

#include "transaction/commit_writer.h"

namespace twinstore {

// Logs the committed transactions that a volume lacks, before its new owner serves.
class CommitReplay {
 public:
  CommitReplay(OwnerContext& owner, CommitWriter& writer) : owner_(owner), writer_(writer) {}

  // Call once. `done` may run inline.
  void start(std::vector<wire::Commit> commits, Task done);

 private:
  void finish_load();

  OwnerContext& owner_;
  CommitWriter& writer_;
  std::vector<wire::Commit> commits_;
  int load_count_ = 0;
  Task done_;
};

}  // namespace twinstore
