#pragma once

#include "cluster/cluster_map.h"

namespace twinstore {

// One try at committing a transaction. A coordinator or an entry node counts up from a random number.
enum class AttemptId : uint64_t {};

// Tells apart the coordinators and entry nodes that have chosen the ids.
inline uint64_t get_series(AttemptId attempt) { return static_cast<uint64_t>(attempt) >> 32; }

// The first epoch of a volume's or commit log's owner. Locks and attempts do not outlive it.
enum class Tenure : uint64_t {};

inline Tenure get_tenure(const ClusterMap& map, VolumeId volume) {
  return Tenure{map.get_volume(volume).config().owner_since_epoch()};
}

}  // namespace twinstore
