#pragma once

#include <list>

#include "transaction/owner_context.h"

namespace twinstore {

// An owner's side of scans: logs the steps that open a snapshot, and scans its current records directly
// when no write to the range is in progress.
class ScanServer {
 public:
  explicit ScanServer(OwnerContext& owner) : owner_(owner) {}

  void handle_step(NodeId sender, wire::SnapshotStep step);
  // Replies to the steps that are applied and have no undecided prepare before them.
  void answer_steps();
  [[nodiscard]] bool has_waiting_steps() const { return !steps_.empty(); }

  void handle_read(NodeId sender, const wire::ScanRead& read);

 private:
  struct WaitingStep {
    NodeId sender;
    wire::SnapshotStep step;
  };

  void send_step_reply(NodeId sender, const wire::SnapshotStep& step, bool is_refused);

  OwnerContext& owner_;
  // In log order.
  std::deque<WaitingStep> steps_;
  std::list<std::unique_ptr<RecordSnapshot>> direct_reads_;
};

// Answers a read of a snapshot from any copy.
void serve_snapshot_read(const NodeContext& context, VolumeState& state, NodeId sender,
                         const wire::ScanRead& read);
void send_scan_status(const NodeContext& context, NodeId sender, const wire::ScanRead& read,
                      wire::ScanReadReply::Status status);

}  // namespace twinstore
