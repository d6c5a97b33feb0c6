#include "node/token_scope.h"

#include <algorithm>

#include "common/keys.h"
#include "common/text.h"
#include "transaction/snapshot/record_snapshot.h"

namespace twinstore {
namespace {

enum class Access : uint8_t { kRead, kWrite };

template <typename Predicate>
bool is_allowed(const Credential& credential, Access access, const Predicate& is_within_prefix) {
  return !has_prefixes(credential) || std::ranges::any_of(credential.prefixes(), is_within_prefix) ||
         (access == Access::kRead && std::ranges::any_of(credential.read_prefixes(), is_within_prefix));
}

bool is_key_allowed(const Credential& credential, Access access, std::string_view key) {
  return is_allowed(credential, access, [&](const std::string& prefix) { return key.starts_with(prefix); });
}

Result<> check_key(const Credential& credential, Access access, std::string_view key,
                   std::string_view field = "key") {
  if (is_key_allowed(credential, access, key)) return {};
  return make_error(ErrorCode::kPermissionDenied, "{} {} is outside the prefixes that token {} may {}", field,
                    quote_text(key), quote_text(credential.name()),
                    access == Access::kRead ? "read" : "write");
}

}  // namespace

bool has_prefixes(const Credential& credential) {
  return !credential.prefixes().empty() || !credential.read_prefixes().empty();
}

bool is_key_readable(const Credential& credential, std::string_view key) {
  return is_key_allowed(credential, Access::kRead, key);
}

Result<> check_scope(const Credential& credential, const v1::GetRequest& request) {
  for (const std::string& key : request.keys()) {
    if (auto allowed = check_key(credential, Access::kRead, key); !allowed) return allowed;
  }
  return {};
}

Result<> check_scope(const Credential& credential, const v1::CommitRequest& request) {
  for (const v1::Condition& condition : request.conditions()) {
    if (auto allowed = check_key(credential, Access::kRead, get_condition_key(condition)); !allowed)
      return allowed;
  }
  for (const v1::Mutation& mutation : request.mutations()) {
    if (auto allowed = check_key(credential, Access::kWrite, mutation.key()); !allowed) return allowed;
  }
  if (request.mutations().empty() || request.outcome_key().empty()) return {};
  return check_key(credential, Access::kWrite, request.outcome_key(), "outcomeKey");
}

Result<> check_scope(const Credential& credential, const v1::GetTransactionRequest& request) {
  if (request.outcome_key().empty()) return check_key(credential, Access::kRead, request.key());
  return check_key(credential, request.abort_if_absent() ? Access::kWrite : Access::kRead,
                   request.outcome_key(), "outcomeKey");
}

Result<> check_range_scope(const Credential& credential, std::string_view start_key,
                           std::string_view end_key) {
  const auto is_within_prefix = [&](const std::string& prefix) {
    return start_key >= prefix && end_key <= prefix + std::string(kEndRecordKey);
  };
  if (is_allowed(credential, Access::kRead, is_within_prefix)) return {};
  return make_error(ErrorCode::kPermissionDenied, "the range is not within one prefix that token {} may read",
                    quote_text(credential.name()));
}

void remove_unreadable_records(const Credential& credential, v1::CommitResponse& outcome) {
  const auto remove_entries = [&](auto& entries) {
    const auto is_unreadable = [&](const auto& entry) {
      return !is_key_allowed(credential, Access::kRead, entry.key());
    };
    entries.erase(std::remove_if(entries.begin(), entries.end(), is_unreadable), entries.end());
  };
  remove_entries(*outcome.mutable_conflicts());
  remove_entries(*outcome.mutable_results());
}

}  // namespace twinstore
