#pragma once

#include <map>

#include "transaction/owner_call.h"
#include "transaction/snapshot/snapshot_set.h"

namespace twinstore {

// Opens one snapshot in two rounds: pins it in every volume, then closes it at the highest timestamp that
// they report. It holds every transaction that was acknowledged before the first round.
class SnapshotOpener {
 public:
  SnapshotOpener(const NodeContext& context, SnapshotId id, std::vector<VolumeId> volumes, WorkClass priority,
                 bool is_partitioned = false, uint32_t office_hash = 0);

  void handle_reply(const wire::SnapshotStepReply& reply);
  void tick();

  // Whether the snapshot is open, or why it cannot be opened.
  [[nodiscard]] Result<bool> get_progress() const;
  [[nodiscard]] Timestamp get_timestamp() const { return timestamp_; }

 private:
  void start_round();
  void send_step(VolumeId volume, OwnerCall& call);

  const NodeContext& context_;
  const std::vector<VolumeId> volumes_;
  // The fields that all steps share.
  wire::SnapshotStep header_;
  // 0 in the first round.
  Timestamp timestamp_ = 0;
  Timestamp max_timestamp_ = 0;
  std::map<VolumeId, OwnerCall> calls_;
  Result<> status_;
};

}  // namespace twinstore
