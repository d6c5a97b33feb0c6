#pragma once

#include "backup/restore_task.h"

namespace twinstore {

// The part of run_restore_task() for a task with `outcomes`. With a restore's id, it merges the backup's
// outcomes with the cluster's, and has the nodes change the cells that differ. Otherwise it only checks the
// backup's. `equal_count` of the result is the number of cells.
Result<RestoreCounts> run_outcome_task(const wire::RestoreTask& task, const RestoreTaskContext& context);

}  // namespace twinstore
