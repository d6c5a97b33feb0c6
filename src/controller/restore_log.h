#pragma once

#include "cluster/restore_history.h"
#include "common/result.h"

namespace twinstore {

// Adds `restores`, the ranges of one run, to those in `settings`, unless their job has finished some of those
// keys. Beyond a size limit, the oldest are replaced by a summary, so that no restore is ever taken not to
// have happened.
Result<> record_restores(wire::ClusterSettings& settings, std::span<const v1::Restore> restores);

}  // namespace twinstore
