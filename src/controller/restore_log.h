#pragma once

#include "common/restore_history.h"
#include "common/result.h"

namespace twinstore {

// Adds `restore` and its source's restores to those in `settings`, each once. Beyond a size limit, the oldest
// are replaced by a summary, so that no restore is ever taken not to have happened.
Result<> record_restore(wire::ClusterSettings& settings, v1::Restore restore);
// Sets precedes_accepted_loss in the cluster's own restores.
void record_accepted_loss(wire::ClusterSettings& settings);

}  // namespace twinstore
