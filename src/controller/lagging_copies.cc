#include "controller/lagging_copies.h"

#include <bit>

#include "common/check.h"

namespace twinstore {
namespace {

// The disk that would finish the copy on `source` first, or 0.
DiskId choose_faster_disk(const PlanContext& context, VolumeId volume, DiskId source, const CopyList& copies,
                          const CopyList& members) {
  DiskList others;
  for (const Copy& member : members) {
    if (member.disk != source) others.push_back(member.disk);
  }
  return context.placement.choose_disk(context.placement.get_slot(source).site, volume, [&](DiskId disk) {
    const DiskView& view = context.view.disks[disk];
    const auto copy = std::ranges::find(copies, disk, &Copy::disk);
    const bool is_eligible = view.condition == DiskCondition::kUp && view.is_stable && !view.is_slow &&
                             !view.is_commit_log_disk && !context.map.get_disk(disk).is_draining() &&
                             copy == copies.end() && context.placement.is_independent(disk, others) &&
                             context.space.has_room(disk, volume, kRoomFraction) &&
                             context.repairs.is_move_useful(volume, source, disk);
    // Among nodes with similar backlogs, the usual balance decides.
    return is_eligible ? static_cast<int>(std::bit_width(context.repairs.get_pending_bytes(disk))) : -1;
  });
}

}  // namespace

void move_lagging_copy(PlanContext& context, const wire::VolumeInfo& volume, CopyList& copies,
                       CopyList& members) {
  // A planned move waits for no one. While the volume recovers or changes, any copy may become its best.
  const wire::VolumeConfig& config = volume.config();
  if (context.copy_move_budget == 0 || volume.degraded_since_seconds() == 0 ||
      volume.activated_epoch() != config.epoch() || std::ssize(members) != config.members_size() ||
      !std::ranges::all_of(members, &Copy::is_member) || std::ranges::none_of(members, &Copy::is_in_sync))
    return;
  for (Copy& member : members) {
    // A former full copy fetches only what differs.
    if (member.is_in_sync || member.is_log_only || member.last_full_epoch != 0 ||
        member.disk == config.owner() || !context.repairs.is_movable(volume.id(), member.disk))
      continue;
    const DiskId target = choose_faster_disk(context, volume.id(), member.disk, copies, members);
    if (target == 0) continue;
    TWINSTORE_PROBE("controller.move_lagging_copy");
    --context.copy_move_budget;
    context.repairs.record_move(volume.id(), member.disk, target);
    std::ranges::find(copies, member.disk, &Copy::disk)->copy_start_epoch = 0;
    member = {.disk = target};
    return;
  }
}

}  // namespace twinstore
