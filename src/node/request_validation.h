#pragma once

// Checks of decoded requests. Each fails with kInvalidArgument, and names the field and the value or limit.
// Decoding has already checked that strings are UTF-8.

#include <string_view>

#include "cluster/cluster_map.h"
#include "common/result.h"
#include "twinstore/v1/record.pb.h"

namespace twinstore {

Result<> validate_request(const v1::GetRequest& request, const ClusterMap& map);
Result<> validate_request(const v1::CommitRequest& request, const ClusterMap& map);
Result<> validate_request(const v1::GetTransactionRequest& request, const ClusterMap& map);
Result<> validate_request(const v1::PutOutcomesRequest& request, const ClusterMap& map);

// Replaces the adds of each key of a valid request with one add.
void merge_adds(v1::CommitRequest& request);

}  // namespace twinstore
