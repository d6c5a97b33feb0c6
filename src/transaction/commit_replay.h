#pragma once

#include <set>

#include "transaction/commit_writer.h"

namespace twinstore {

// Logs the committed transactions that a volume lacks, before its new owner serves.
class CommitReplay {
 public:
  CommitReplay(OwnerContext& owner, CommitWriter& writer) : owner_(owner), writer_(writer) {}

  // Call once. `done` may run inline.
  void start(std::vector<wire::Commit> commits, Task done);

 private:
  // Runs `next` once `start_loads` and every load that it counted in `load_count_` have finished.
  void run_loads(void (CommitReplay::*start_loads)(), void (CommitReplay::*next)());
  void finish_load();

  void find_superseded_writes();
  void remove_superseded_writes();
  void begin_adds();
  void write_commits();

  OwnerContext& owner_;
  CommitWriter& writer_;
  std::vector<wire::Commit> commits_;
  // The start of each such mutation in `commits_`.
  std::set<const char*> superseded_mutations_;
  int load_count_ = 0;
  void (CommitReplay::*next_step_)() = nullptr;
  Task done_;
};

}  // namespace twinstore
