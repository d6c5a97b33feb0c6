#pragma once

#include "replication/replica.h"

namespace twinstore {

// A copy leaves a larger read to the owner.
inline constexpr int kMaxCopyRecordCount = 64;

// A range's prefix stands for its keys.
bool holds_for_all_keys(const wire::CopyRead& read, const auto& predicate) {
  return read.keys().empty() ? predicate(read.prefix()) : std::ranges::all_of(read.keys(), predicate);
}

// Answers `read` from the applied records of `replica`, which is in sync, and refuses it if that is null.
// Each record had the returned value for as long as it had the returned version, so a condition on that
// version validates it (R3). No reply is sent after the cancellation, which must precede the replica's end.
void serve_copy_read(const NodeContext& context, Replica* replica, const CancellationToken& cancellation,
                     NodeId sender, wire::CopyRead read);

}  // namespace twinstore
