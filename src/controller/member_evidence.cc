#include "controller/member_evidence.h"

#include "cluster/disk_history.h"

namespace twinstore {

const wire::DiskInfo& get_next_row(const ClusterMap& map, const ClusterView& view, DiskId disk) {
  const std::optional<wire::DiskInfo>& reset_row = view.disks[disk].reset_row;
  return reset_row ? *reset_row : map.get_disk(disk);
}

EvidenceTally tally_members(const ClusterMap& map, const ClusterView& view,
                            const wire::VolumeConfig& config) {
  EvidenceTally tally;
  for (const wire::Member& member : config.members()) {
    const DiskView& state = view.disks[member.disk()];
    const wire::DiskInfo& disk = get_next_row(map, view, member.disk());
    const DataLocation location = locate_data(disk, config);
    if (location == DataLocation::kLost) continue;
    if (location == DataLocation::kAbsent || state.condition < DiskCondition::kSuspect) {
      tally.add_awaited_member();
    } else if (member.incarnation() == state.incarnation) {
      tally.add_unchanged_member();
    } else {
      tally.add_reopened_member(disk);
    }
  }
  return tally;
}

}  // namespace twinstore
