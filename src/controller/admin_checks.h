#pragma once

// What the administrative changes share.

#include <functional>
#include <set>
#include <string>

#include "cluster/cluster_map.h"

namespace twinstore {

using VolumePredicate = std::function<bool(const wire::VolumeInfo&)>;

Result<> validate_name(std::string_view field, const std::string& name);
Result<SiteId> find_site(const ClusterMap& map, const std::string& name);
// The disks of the "disk", "node" or "site" `name`; at least one.
Result<std::set<DiskId>> select_disks(const ClusterMap& map, std::string_view kind, const std::string& name);
// The arguments of select_disks() for a request that names a disk, a node or a machine.
std::pair<std::string_view, std::string> get_hardware_target(const auto& request) {
  if (request.has_machine()) return {"machine", request.machine()};
  if (request.has_node()) return {"node", request.node()};
  return {"disk", request.disk()};
}

// Fails, naming the volumes and commit logs, if `is_at_risk` selects any.
Result<> check_volumes(const ClusterMap& map, std::string_view problem, const VolumePredicate& is_at_risk);
// After a forced recovery, also true if one of `disks` may have a copy that the map does not list.
bool has_copy_on(const ClusterMap& map, const wire::VolumeInfo& volume, const std::set<DiskId>& disks);

// Fails the disk until it opens with another UUID.
void fence_disk(wire::DiskInfo& row, std::string reason);

}  // namespace twinstore
