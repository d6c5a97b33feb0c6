#pragma once

// Who committed a transaction, as the logs of its volumes store it: the token's name and, after a byte 0, the
// actor if there is one. tests/upgrade/next_release/ replaces author.cc with a later format.

#include "cluster/cluster_map.h"
#include "common/request_trace.h"
#include "twinstore/v1/record.pb.h"

namespace twinstore {

// Uses the format of the feature level of `map`.
std::string encode_author(const ClusterMap& map, const RequestTrace& request);
// Sets the token's name and the actor of `change`.
void decode_author(std::string_view author, v1::Change& change);

}  // namespace twinstore
