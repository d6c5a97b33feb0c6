#pragma once

#include "replication/context.h"
#include "transaction/snapshot/snapshot_set.h"

namespace twinstore {

// A scan that reads from an isolated site fails over to this one later, and cannot renew its leases here
// meanwhile. So no lease from before the other site became unreachable expires, unless a rebuild or one of
// `disks` may need the space that its snapshot keeps.
void update_snapshot_leases(const NodeContext& context, const std::map<DiskId, LocalDisk>& disks,
                            SnapshotLeases& leases);

}  // namespace twinstore
