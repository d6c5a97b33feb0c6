#pragma once

#include <string_view>

#include "node/authenticator.h"
#include "twinstore/v1/admin.pb.h"

// Which role may do what. docs/deployment.md has the same table.
namespace twinstore {

// The operation of a Commit that has mutations.
inline constexpr std::string_view kWriteOperation = "a Commit with mutations";
inline constexpr std::string_view kUndoOperation = "a Commit with undoVersion";
inline constexpr std::string_view kMetricsPath = "/metrics";

// Fails with kPermissionDenied unless the role and the kind of `credential` allow `operation`: a method's
// name, or one of the constants above. Whatever the table does not list is for admin tokens only.
Result<> check_access(const Credential& credential, std::string_view operation);

// Whether `credential` may write any key.
bool can_write(const Credential& credential);

// Replaces the messages that may name a key or a token's limits, unless `credential` may read all keys.
void redact_events(const Credential& credential, v1::ListEventsResponse& response);

}  // namespace twinstore
