#pragma once

#include <map>
#include <optional>

#include "cluster/cluster_map.h"
#include "controller/cluster_view.h"

namespace twinstore {

// What one working disk holds of a volume.
struct SalvageSource {
  // Set if the copy is full up to some time: it has every write before this second since 1970.
  std::optional<uint64_t> complete_seconds;
  // By the map; 0 if unknown.
  Epoch last_full_epoch = 0;
};

using SalvageSources = std::map<DiskId, SalvageSource>;

// The disks that a salvage of `volume` would read, and what each holds. The evidence that an operator
// confirms, the choice of the assembling disk and the salvage's configuration all come from this list.
//
// The map records roles, not content: it forgets a copy whose disk leaves, rejoins or is rolled back, while a
// salvage reads whatever is stored. So each disk's own report counts, whatever the map says of that disk.
SalvageSources list_salvage_sources(const ClusterMap& map, const ClusterView& view,
                                    const wire::VolumeInfo& volume);

}  // namespace twinstore
