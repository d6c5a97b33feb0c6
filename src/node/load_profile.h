#pragma once

#include "node/authenticator.h"
#include "twinstore/v1/monitor.pb.h"

namespace twinstore {

// The length of each list in a reply, and of the offices in a node's metrics.
inline constexpr int kMaxLoadListLength = 10;

// A request costs about as much as one operation, or as this many bytes.
inline constexpr size_t kBytesPerUnitOfLoad = 4096;

// Moves the profiles of the nodes of `response` into its own, which has their sum.
void merge_load_profiles(v1::GetStatisticsResponse& response);

// Removes the keys that `credential` may not read. Their keyspaces, volumes and rates stay.
void hide_unreadable_keys(const Credential& credential, v1::LoadProfile& load);

}  // namespace twinstore
