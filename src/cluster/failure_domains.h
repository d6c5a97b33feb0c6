#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <string_view>

#include "cluster/cluster_map.h"

namespace twinstore {

// The number of disk groups or of machines that `disks` span, whichever is lower. With two, no loss of one
// group or one machine takes them all (M1).
size_t count_failure_domains(const ClusterMap& map, const std::ranges::range auto& disks) {
  absl::InlinedVector<std::string_view, 8> groups;
  absl::InlinedVector<MachineId, 8> machines;
  const auto add_distinct = [](auto& values, const auto& value) {
    if (std::ranges::find(values, value) == values.end()) values.push_back(value);
  };
  for (const DiskId id : disks) {
    const wire::DiskInfo& disk = map.get_disk(id);
    add_distinct(groups, disk.group());
    add_distinct(machines, map.get_machines().get_machine(disk.node()));
  }
  return std::min(groups.size(), machines.size());
}

// Whether the members of `config` are in two disk groups, without which nothing commits in it (C11). Recovery
// asks this about past configurations, so it must not depend on machines, which an operator can rename.
// Instead the controller never chooses members in two groups of a single machine.
inline bool can_commit(const ClusterMap& map, const wire::VolumeConfig& config) {
  return std::ranges::any_of(config.members(), [&](const wire::Member& member) {
    return map.get_disk(member.disk()).group() != map.get_disk(config.members(0).disk()).group();
  });
}

}  // namespace twinstore
