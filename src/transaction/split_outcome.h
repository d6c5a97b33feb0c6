#pragma once

// An outcome is stored once in each keyspace of its transaction. If the copies would repeat large results,
// it is split: each keyspace stores its own results, and names the keyspaces that store the others.

#include <optional>
#include <string_view>

#include "twinstore/wire/outcome.pb.h"

namespace twinstore {

// An upper bound on the serialized size of the result for `key`.
size_t estimate_result_bytes(std::string_view key);
size_t estimate_result_bytes(const v1::CommitResponse& response);
// An upper bound on what results of at most `result_bytes` take in all `copy_count` stored outcomes.
size_t estimate_stored_result_bytes(size_t result_bytes, size_t copy_count);

// The fields that all copies of `outcome` share, if it must be split.
std::optional<wire::StoredOutcome> split_outcome(const wire::StoredOutcome& outcome, size_t copy_count);
// Adds the results of `keyspace` in `source` to `target`.
void add_keyspace_results(const wire::StoredOutcome& source, std::string_view keyspace,
                          wire::StoredOutcome& target);

}  // namespace twinstore
