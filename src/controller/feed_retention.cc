#include "controller/feed_retention.h"

#include <algorithm>

#include "cluster/disk_history.h"
#include "cluster/outvoted_copy.h"
#include "controller/member_evidence.h"

namespace twinstore {

uint64_t get_join_seconds(const PlanContext& context, const wire::VolumeConfig& previous, DiskId disk,
                          bool has_intact_log) {
  const wire::Member* member = find_member(previous, disk);
  return member != nullptr && has_intact_log ? member->join_seconds() : context.wall_micros / 1'000'000;
}

bool is_needed_by_feeds(const PlanContext& context, const wire::VolumeInfo& volume,
                        const wire::StaleCopy& stale) {
  const auto must_give_up_copies = [&](DiskId disk) {
    return context.map.get_disk(disk).is_draining() || context.view.disks[disk].is_filling;
  };
  if (is_commit_log(volume.id()) || stale.is_out_of_space() || must_give_up_copies(stale.disk()) ||
      is_mismatched(volume, stale.disk()) ||
      get_last_full_epoch(get_next_row(context.map, context.view, stale.disk()), volume) == 0)
    return false;
  return std::ranges::none_of(volume.config().members(), [&](const wire::Member& member) {
    // A wall clock that was ahead must not keep the copy for longer.
    const int64_t age_seconds = static_cast<int64_t>(context.wall_micros / 1'000'000 - member.join_seconds());
    // A move needs a disk without a copy of the volume.
    return must_give_up_copies(member.disk()) ||
           (member.is_in_sync() && std::abs(age_seconds) >= kMinFeedRetention / 1s);
  });
}

}  // namespace twinstore
