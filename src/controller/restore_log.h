#pragma once

#include "cluster/restore_history.h"
#include "common/result.h"

namespace twinstore {

// Adds `restore` to those in `settings`. Beyond a size limit, the oldest are replaced by a summary, so that
// no restore is ever taken not to have happened.
Result<> record_restore(wire::ClusterSettings& settings, const v1::Restore& restore);

}  // namespace twinstore
