#pragma once

#include "replication/replica.h"

namespace twinstore {

// Reads one page of the replica's unfinished snapshot or base for a salvage. A page without cells is the end.
void read_staged_cells(Replica& replica, const wire::StagedCells& request,
                       std::function<void(wire::StagedCells)> done);

}  // namespace twinstore
