#pragma once

#include "controller/volume_planner.h"

namespace twinstore {

// A disk that holds, or is to hold, a copy of one volume.
struct Copy {
  DiskId disk = 0;
  // In the current write set, in the disk's current incarnation.
  bool is_member = false;
  bool is_in_sync = false;
  bool is_log_only = false;
  bool is_leaving = false;
  // The last epoch in which the disk was in sync; 0 if it never was, or has lost its data.
  Epoch last_full_epoch = 0;
  // If it never was in sync, the epoch in which it began to copy the volume; 0 if it holds no partial copy.
  Epoch copy_start_epoch = 0;
  // The copy has stopped, or has left the write set, because its disk lacks space.
  bool is_out_of_space = false;

  // Whether a resynchronization would find part of the data there.
  [[nodiscard]] bool has_data() const { return last_full_epoch != 0 || copy_start_epoch != 0; }
};

using CopyList = absl::InlinedVector<Copy, 8>;

struct MemberSelection {
  CopyList members;
  // See wire::VolumeInfo.
  bool lacks_room = false;
  // An in-sync member that leaves to free its space, or 0.
  DiskId shed_disk = 0;
};

// Chooses the next write set from `copies`, the volume's members and stale copies, and from other disks.
// `service` is the condition of the disks that the volume uses: kUp, or kCutOff in a site that lost a cut.
// An in-sync member on a working disk leaves only when both sites have their target without it.
// Unless a member has failed, disks join only within `context.node_join_budget`.
// A disk starts a copy only if it has room for it in `context.space`.
MemberSelection select_members(PlanContext& context, const wire::VolumeInfo& volume, const CopyList& copies,
                               DiskCondition service);

}  // namespace twinstore
