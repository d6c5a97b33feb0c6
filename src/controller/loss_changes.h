#pragma once

// The administrative changes of guided recovery. A dry run returns the evidence and a confirmation code; the
// change is applied only with the code of the current evidence. See plan_admin_change().

#include "controller/admin_changes.h"

namespace twinstore {

Result<AdminChange> plan_change(const ClusterMap& map, const ClusterView& view,
                                const v1::DeclareLostRequest& request);
Result<AdminChange> plan_change(const ClusterMap& map, const ClusterView& view,
                                const v1::AcceptLossRequest& request);

}  // namespace twinstore
