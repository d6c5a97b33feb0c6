#pragma once

#include <algorithm>

#include "cluster/cluster_map.h"

namespace twinstore {

// Of a keyspace. Its values are those of v1::RepairPriority, minus that of REPAIR_PRIORITY_NORMAL.
enum class RepairPriority : int8_t { kLow = -1, kNormal = 0, kHigh = 1 };

// Every takeover needs every commit log, so those have the highest.
inline RepairPriority get_repair_priority(const ClusterMap& map, VolumeId volume) {
  if (is_commit_log(volume)) return RepairPriority::kHigh;
  const wire::KeyspaceInfo* keyspace = map.find_volume_keyspace(volume);
  return static_cast<RepairPriority>(keyspace == nullptr ? 0
                                                         : std::clamp(keyspace->repair_priority(), -1, 1));
}

// 0 for the highest priority.
constexpr int get_repair_rank(RepairPriority priority) {
  return static_cast<int>(RepairPriority::kHigh) - static_cast<int>(priority);
}

}  // namespace twinstore
