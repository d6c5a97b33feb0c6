#pragma once

// The administrative calls that manage tokens. See plan_admin_change().

#include "controller/admin_changes.h"

namespace twinstore {

Result<AdminChange> plan_change(const ClusterMap& map, const ClusterView& view,
                                const v1::CreateTokenRequest& request);
Result<AdminChange> plan_change(const ClusterMap& map, const ClusterView& view,
                                const v1::RevokeTokenRequest& request);

// Adds an element to settings.revoked_token_hashes, which keeps only the latest.
void record_revoked_hash(uint64_t truncated_hash, wire::ClusterSettings& settings);

// A cluster always keeps one such token.
bool is_permanent_admin(const wire::TokenInfo& token);

v1::ListTokensResponse list_tokens(const ClusterMap& map);

}  // namespace twinstore
