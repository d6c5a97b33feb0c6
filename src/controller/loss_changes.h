#pragma once

// The administrative changes of guided recovery. A dry run returns the evidence and a confirmation code; the
// change is applied only with the code of the current evidence. See plan_admin_change().

#include "controller/admin_changes.h"

namespace twinstore {

Result<AdminChange> plan_change(const ClusterMap& map, const ClusterView& view,
                                const v1::DeclareLostRequest& request);
Result<AdminChange> plan_change(const ClusterMap& map, const ClusterView& view,
                                const v1::AcceptLossRequest& request);

// Once a forced recovery awaits no inventory, fences the site that its lost revisions declared lost. If a
// volume needs that site, as when the other one is destroyed, it cancels the fences instead.
std::optional<wire::MapUpdate> plan_deferred_fences(const ClusterMap& map, const ClusterView& view);
// If `update` ends the wait for inventories, adds the result of plan_deferred_fences() to it. A later
// revision could find a disk down that only restarts, and would cancel the fences.
void add_deferred_fences(const ClusterMap& map, const ClusterView& view, wire::MapUpdate& update);

}  // namespace twinstore
