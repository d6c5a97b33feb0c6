#pragma once

#include <deque>
#include <map>

#include "transaction/commit_writer.h"

namespace twinstore {

// Commits a bulk load's transactions in the owner's own log, past the commit logs. Such a transaction
// involves no other volume, so its entry decides it. It holds its locks, and is invisible, until that entry
// has committed (B1). A transaction that fails a check goes to a commit log instead, which stores the
// failure.
class DirectCommitter {
 public:
  // `on_release` runs after locks were released outside a call of this class.
  DirectCommitter(OwnerContext& owner, CommitWriter& writer, Task on_release);
  ~DirectCommitter();

  void handle_request(NodeId sender, wire::ForwardedCommit& request);
  void tick(Time now);
  // Whether a direct commit is in progress, or may begin without a further command.
  [[nodiscard]] bool is_loading() const {
    return has_logged_load_ || owner_.state.is_loading() || !calls_.empty();
  }

 private:
  class Call;
  using CallId = std::pair<NodeId, uint64_t>;

  [[nodiscard]] bool can_start(WorkClass work_class) const;
  // Does nothing while the previous change is uncommitted.
  void log_load_state(bool is_loading);
  void record_result(CallId id, wire::CommitResult result);
  void send_result(CallId id, wire::CommitResult result) const;

  OwnerContext& owner_;
  CommitWriter& writer_;
  const Task on_release_;
  // Of the latest LoadState in the log.
  bool has_logged_load_ = owner_.state.is_loading();
  Time load_end_time_{};
  // A call that has a result is removed by the next tick.
  std::map<CallId, std::unique_ptr<Call>> calls_;
  // For repeated requests. A refused call must never run (B2).
  std::map<CallId, wire::CommitResult> results_;
  // The ids of `results_`, each with the timestamp from which its request is too old to start.
  std::deque<std::pair<Timestamp, CallId>> expiries_;
};

}  // namespace twinstore
