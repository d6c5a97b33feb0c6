#pragma once

#include "cluster/cluster_map.h"

namespace twinstore {

// One try at committing a transaction. A coordinator counts up from a random number.
enum class AttemptId : uint64_t {};

// The first epoch of a volume's or commit log's owner. Locks and attempts do not outlive it.
enum class Tenure : uint64_t {};

inline Tenure get_tenure(const ClusterMap& map, VolumeId volume) {
  return Tenure{map.get_volume(volume).config().owner_since_epoch()};
}

}  // namespace twinstore
