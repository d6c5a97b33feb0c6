#pragma once

// The administrative changes that record a restore in the map. See plan_admin_change().

#include "controller/admin_changes.h"

namespace twinstore {

Result<AdminChange> plan_change(const ClusterMap& map, const ClusterView& view,
                                const v1::BeginRestoreRequest& request);
Result<AdminChange> plan_change(const ClusterMap& map, const ClusterView& view,
                                const v1::FinishRestoreRequest& request);

}  // namespace twinstore
