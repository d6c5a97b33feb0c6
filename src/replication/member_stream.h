#pragma once

#include "replication/replica.h"

namespace twinstore {

// A member's side of mirroring, for one epoch. Destroying it seals the epoch: nothing more of it is
// stored or acknowledged.
class MemberStream {
 public:
  MemberStream(const NodeContext& context, Replica& replica, const wire::VolumeConfig& config);

  // `append` is of this epoch and names this incarnation.
  void handle_append(wire::Append& append);
  void tick();

  // Whether the replica has adopted this epoch's lineage and synced its first entries.
  [[nodiscard]] bool has_started() const { return synced_index_ != 0; }

 private:
  void send_ack(bool needs_restart);

  const NodeContext& context_;
  Replica& replica_;
  const Epoch epoch_;
  const NodeId owner_node_;
  const bool is_in_sync_;
  // 0 until the owner's lineage arrives.
  LogIndex next_index_ = 0;
  LogIndex synced_index_ = 0;
  LogIndex commit_index_ = 0;
  Time next_completion_ack_time_{};
  Lifetime lifetime_;
};

}  // namespace twinstore
