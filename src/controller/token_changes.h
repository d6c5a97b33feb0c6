#pragma once

// The administrative calls that manage tokens. See plan_admin_change().

#include "controller/admin_changes.h"

namespace twinstore {

Result<AdminChange> plan_change(const ClusterMap& map, const ClusterView& view,
                                const v1::CreateTokenRequest& request);
Result<AdminChange> plan_change(const ClusterMap& map, const ClusterView& view,
                                const v1::RevokeTokenRequest& request);

v1::ListTokensResponse list_tokens(const ClusterMap& map);

}  // namespace twinstore
