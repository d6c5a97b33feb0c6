#pragma once

// The administrative changes that add, remove, replace and suspend hardware. See plan_admin_change().

#include "controller/admin_changes.h"

namespace twinstore {

Result<AdminChange> plan_change(const ClusterMap& map, const ClusterView& view,
                                const v1::AddDisksRequest& request);
Result<AdminChange> plan_change(const ClusterMap& map, const ClusterView& view,
                                const v1::RemoveDisksRequest& request);
Result<AdminChange> plan_change(const ClusterMap& map, const ClusterView& view,
                                const v1::ReplaceDiskRequest& request);
Result<AdminChange> plan_change(const ClusterMap& map, const ClusterView& view,
                                const v1::SetSuspendedRequest& request);

}  // namespace twinstore
