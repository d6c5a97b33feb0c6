#include "controller/feed_retention.h"

#include <algorithm>
#include <optional>
#include <set>

#include "cluster/disk_history.h"
#include "cluster/outvoted_copy.h"
#include "controller/member_evidence.h"

namespace twinstore {
namespace {

// The members of a volume and of some of its ancestors. Its entries from before a split are in its parent's
// log, so a disk serves them only if it has both copies.
class AncestryMembers {
 public:
  void add_volume(const PlanContext& context, const wire::VolumeInfo& volume) {
    std::set<DiskId> disks;
    for (const wire::Member& member : volume.config().members()) {
      // A wall clock that was ahead must not keep the copy for longer.
      const int64_t age_seconds =
          static_cast<int64_t>(context.wall_micros / 1'000'000 - member.join_seconds());
      if (!member.is_in_sync() || std::abs(age_seconds) < kMinFeedRetention / 1s) {
        has_new_member_ = true;
      } else if (!common_disks_ || common_disks_->contains(member.disk())) {
        disks.insert(member.disk());
      }
    }
    common_disks_ = std::move(disks);
  }

  // Without a new member, the volumes lost their last common disk over kMinFeedRetention ago.
  [[nodiscard]] bool may_lack_recent_entries() const {
    return has_new_member_ && common_disks_ && common_disks_->empty();
  }

 private:
  // Those that have been members of every volume for kMinFeedRetention.
  std::optional<std::set<DiskId>> common_disks_;
  bool has_new_member_ = false;
};

// Whether the feeds of `volume` or of a descendant need the copies on `disk`.
bool depends_on_disk(const PlanContext& context, const wire::VolumeInfo& volume, DiskId disk,
                     AncestryMembers members) {
  if (!get_copy_disks(volume).contains(disk)) return false;
  members.add_volume(context, volume);
  return members.may_lack_recent_entries() ||
         std::ranges::any_of(context.map.get_splits().get_children(volume.id()), [&](VolumeId child) {
           return depends_on_disk(context, context.map.get_volume(child), disk, members);
         });
}

}  // namespace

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
  const wire::DiskInfo& row = context.map.get_disk(stale.disk());
  if (is_commit_log(volume.id()) || stale.is_out_of_space() || is_fenced(row, row.uuid()) ||
      must_give_up_copies(stale.disk()) || is_mismatched(volume, stale.disk()) ||
      get_last_full_epoch(get_next_row(context.map, context.view, stale.disk()), volume) == 0)
    return false;
  // A move needs a disk without a copy of the volume.
  if (std::ranges::any_of(volume.config().members(), must_give_up_copies, &wire::Member::disk)) return false;
  AncestryMembers ancestors;
  for (const wire::VolumeInfo* ancestor = context.map.find_volume(volume.origin().parent());
       ancestor != nullptr && get_copy_disks(*ancestor).contains(stale.disk());
       ancestor = context.map.find_volume(ancestor->origin().parent()))
    ancestors.add_volume(context, *ancestor);
  return depends_on_disk(context, volume, stale.disk(), std::move(ancestors));
}

}  // namespace twinstore
