#include "replication/write_set.h"

namespace twinstore {

v1::Durability get_write_durability(const ClusterMap& map, const wire::VolumeConfig& config) {
  v1::Durability durability = v1::DURABILITY_UNSPECIFIED;
  for (const wire::Member& member : config.members()) {
    const DiskId first = config.members(0).disk();
    if (map.get_disk_site(member.disk()) != map.get_disk_site(first)) return v1::DURABILITY_TWO_SITES;
    if (map.get_disk(member.disk()).group() != map.get_disk(first).group()) {
      durability = v1::DURABILITY_TWO_DISK_GROUPS;
    }
  }
  return durability;
}

v1::Durability get_settled_durability(const ClusterMap& map, const wire::VolumeConfig& config) {
  unsigned site_mask = 0;
  for (const wire::Member& member : config.members()) {
    if (member.is_in_sync()) site_mask |= 1U << map.get_disk_site(member.disk());
  }
  return site_mask == 0b11 ? v1::DURABILITY_TWO_SITES : v1::DURABILITY_TWO_DISK_GROUPS;
}

}  // namespace twinstore
