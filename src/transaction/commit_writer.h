#pragma once

#include <deque>

#include "transaction/staging/staged_value_set.h"

namespace twinstore {

// An owner's path from a decided transaction to the volume's log. The writes are visible at once, because a
// commit log holds them. That log is told when the volume has committed them too.
class CommitWriter final : private VolumeState::Observer {
 public:
  CommitWriter(OwnerContext& owner, StagedValueSet& values);
  ~CommitWriter() override;

  // The caller has begun the commit's adds in the record view, and calls this in each key's version order
  // (L8).
  void write_commit(wire::Commit&& commit) { log_commit(std::move(commit), nullptr); }
  // For a transaction that no commit log holds. Its writes become visible when the volume has committed them,
  // and the caller keeps its locks until then. `on_applied` runs while that entry is being applied.
  void write_direct_commit(wire::Commit&& commit, Task on_applied) {
    log_commit(std::move(commit), std::move(on_applied));
  }
  // Tells the log again, if the volume has committed the record.
  void report_if_applied(VolumeId log, Timestamp timestamp);

  // Whether new writes of `work_class` may lock, or must wait for the volume's log to catch up (L11).
  [[nodiscard]] bool has_credit(WorkClass work_class) const;
  // Whether commits wait for the volume's log, and it has lately committed none.
  [[nodiscard]] bool is_stalled() const;
  [[nodiscard]] const StagedValueSet& get_staged_values() const { return values_; }

 private:
  struct LoggedCommit {
    LoggedCommit(wire::Commit&& logged, Task on_applied)
        : commit(std::move(logged)), writes(commit), on_applied(std::move(on_applied)) {}

    const wire::Commit commit;
    const WriteList writes;
    // Set for a direct commit.
    const Task on_applied;
  };

  void log_commit(wire::Commit&& commit, Task on_applied);
  void publish_writes(const LoggedCommit& logged);
  [[nodiscard]] const wire::Commit& get_next_commit() const override { return logged_.front().commit; }
  void handle_applied_commit() override;
  [[nodiscard]] std::optional<std::vector<const wire::Commit*>> find_pending_commits(
      Timestamp timestamp) const;

  OwnerContext& owner_;
  StagedValueSet& values_;
  // Not yet committed, in log order.
  std::deque<LoggedCommit> logged_;
  size_t logged_bytes_ = 0;
  // When the front of `logged_` last changed.
  Time progress_time_{};
};

}  // namespace twinstore
