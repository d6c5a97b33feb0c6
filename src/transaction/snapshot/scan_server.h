#pragma once

#include <deque>

#include "transaction/participant.h"

namespace twinstore {

// An owner's side of replicated snapshots: logs the steps that open one.
class ScanServer {
 public:
  ScanServer(OwnerContext& owner, const Participant& participant)
      : owner_(owner), participant_(participant), answered_count_(owner.state.get_applied_step_count()) {}

  void handle_step(NodeId sender, wire::SnapshotStep step);
  // Logs the steps whose earlier votes are decided, and replies to those that are applied.
  void advance_steps();
  // Whether a snapshot is being pinned, or waits for its timestamp.
  [[nodiscard]] bool has_unclosed_snapshot() const;

 private:
  struct WaitingStep {
    NodeId sender;
    wire::SnapshotStep step;
  };

  void send_step_reply(NodeId sender, const wire::SnapshotStep& step, bool is_refused);

  OwnerContext& owner_;
  const Participant& participant_;
  // In log order. The first `logged_count_` are in the log.
  std::deque<WaitingStep> steps_;
  size_t logged_count_ = 0;
  // In the terms of VolumeState::get_applied_step_count().
  uint64_t answered_count_;
};

// Answers a read of a snapshot from any copy.
void serve_snapshot_read(const NodeContext& context, VolumeState& state, NodeId sender,
                         const wire::ScanRead& read);
void send_scan_status(const NodeContext& context, NodeId sender, const wire::ScanRead& read,
                      wire::ScanReadReply::Status status);

}  // namespace twinstore
