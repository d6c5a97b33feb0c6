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

}  // namespace twinstore
