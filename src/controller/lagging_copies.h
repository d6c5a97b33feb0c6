#pragma once

#include "controller/member_selection.h"

namespace twinstore {

// Replaces one of `members` by another disk of its site, if its node lags with a first copy of a degraded
// volume; see RepairLoads. That member's entry in `copies` then has no data, so it does not return.
void move_lagging_copy(PlanContext& context, const wire::VolumeInfo& volume, CopyList& copies,
                       CopyList& members);

}  // namespace twinstore
