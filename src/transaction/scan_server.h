#pragma once

#include <deque>

#include "transaction/owner_context.h"

namespace twinstore {

// An owner's side of replicated snapshots: logs the steps that open one.
class ScanServer {
 public:
  explicit ScanServer(OwnerContext& owner) : owner_(owner) {}

  void handle_step(NodeId sender, wire::SnapshotStep step);
  // Replies to the steps that are applied and have no undecided prepare before them.
  void answer_steps();
  [[nodiscard]] bool has_waiting_steps() const { return !steps_.empty(); }

 private:
  struct WaitingStep {
    NodeId sender;
    wire::SnapshotStep step;
  };

  void send_step_reply(NodeId sender, const wire::SnapshotStep& step, bool is_refused);

  OwnerContext& owner_;
  // In log order.
  std::deque<WaitingStep> steps_;
};

// Answers a read of a snapshot from any copy.
void serve_snapshot_read(const NodeContext& context, VolumeState& state, NodeId sender,
                         const wire::ScanRead& read);
void send_scan_status(const NodeContext& context, NodeId sender, const wire::ScanRead& read,
                      wire::ScanReadReply::Status status);

}  // namespace twinstore
