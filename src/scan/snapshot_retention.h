#pragma once

#include "replication/context.h"
#include "transaction/snapshot/snapshot_set.h"

namespace twinstore {

// Whether `volume` is a record volume with fewer than two in-sync copies at this node's site.
bool lacks_local_copy(const NodeContext& context, const wire::VolumeInfo& volume);

// Whether `disk` may soon need the space that snapshots keep.
bool is_filling(const LocalDisk& disk);

// A scan that reads from an isolated site fails over to this one later, and cannot renew its leases here
// meanwhile. So no lease from before the other site became unreachable expires, unless a rebuild or one of
// `disks` may need the space that its snapshot keeps.
void update_snapshot_leases(const NodeContext& context, const std::map<DiskId, LocalDisk>& disks,
                            bool lacks_any_copy, SnapshotLeases& leases);

}  // namespace twinstore
