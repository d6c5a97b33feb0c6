#pragma once

// The keys that a token with prefixes may use. The checks fail with kPermissionDenied.

#include "node/authenticator.h"
#include "twinstore/v1/record.pb.h"

namespace twinstore {

bool has_prefixes(const Credential& credential);
// By its prefixes, whatever its role.
bool is_key_readable(const Credential& credential, std::string_view key);

Result<> check_scope(const Credential& credential, const v1::GetRequest& request);
Result<> check_scope(const Credential& credential, const v1::CommitRequest& request);
Result<> check_scope(const Credential& credential, const v1::GetTransactionRequest& request);
// [start_key, end_key) must lie within one prefix that the token may read.
Result<> check_range_scope(const Credential& credential, std::string_view start_key,
                           std::string_view end_key);

// A stored outcome may be that of another token's transaction. This removes the records and sums that
// `credential` may not read.
void remove_unreadable_records(const Credential& credential, v1::CommitResponse& outcome);

}  // namespace twinstore
