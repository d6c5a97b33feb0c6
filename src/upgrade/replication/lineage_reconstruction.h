#pragma once

#include <map>

#include "replication/lineage.h"

namespace twinstore {

// Release 0.2.0 pruned rows that durable bases still needed. Extends `lineage` back to those bases, from the
// log runs of the sealed copies. It stops at an index whose epoch the runs do not determine.
wire::Lineage reconstruct_pruned_rows(wire::Lineage lineage,
                                      const std::map<DiskId, wire::SealReply>& replies);

}  // namespace twinstore
