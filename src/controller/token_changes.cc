#include "controller/token_changes.h"

#include <algorithm>

#include "cluster/token_description.h"
#include "common/connect_protocol.h"
#include "common/keys.h"
#include "common/roles.h"
#include "common/text.h"
#include "common/utc_time.h"
#include "controller/admin_checks.h"
#include "storage/encoding.h"

namespace twinstore {
namespace {

constexpr int kMaxTokenCount = 2048;
constexpr int kMaxRevokedHashCount = 2 * kMaxTokenCount;
constexpr size_t kTokenHashBytes = 32;
// Of one token's prefixes together. All tokens are in one row of the cluster map.
constexpr size_t kMaxPrefixBytes = 256;
// The start of the year 9999.
constexpr uint64_t kMaxExpirySeconds = 253'370'764'800;

Result<> validate_limits(const ClusterMap& map, const v1::Token& token, wire::Role role) {
  size_t total_bytes = 0;
  for (const auto* prefixes : {&token.prefixes(), &token.read_prefixes()}) {
    for (const std::string& prefix : *prefixes) {
      total_bytes += prefix.size();
      if (map.find_keyspace(get_keyspace_name(prefix)) != nullptr) continue;
      return make_error(ErrorCode::kInvalidArgument, "prefix {} does not start with a keyspace and \"/\"",
                        quote_text(prefix));
    }
  }
  if (total_bytes > kMaxPrefixBytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the token's prefixes have {} bytes in all; the limit is {}", total_bytes,
                      kMaxPrefixBytes);
  }
  if (total_bytes != 0 && role == wire::ROLE_ADMIN) {
    return make_error(ErrorCode::kInvalidArgument,
                      "an admin token cannot have prefixes, because it could create a token without them");
  }
  if (total_bytes != 0 && role != wire::ROLE_READER && role != wire::ROLE_WRITER)
    return make_error(ErrorCode::kInvalidArgument, "a {} token cannot have prefixes", token.role());
  if (token.expiry_seconds() <= kMaxExpirySeconds) return {};
  return make_error(ErrorCode::kInvalidArgument, "token.expirySeconds is {}; the maximum is {}",
                    token.expiry_seconds(), kMaxExpirySeconds);
}

// The text before the colon ends with the name, by which a forced recovery finds the event.
std::string describe_creation(const v1::Token& token) {
  std::string text = fmt::format("Create {} token {}: highest priority {}", token.role(), token.name(),
                                 token.highest_priority());
  if (!token.office().empty()) text += ", office " + token.office();
  for (const std::string& prefix : token.prefixes()) text += fmt::format(", prefix {:?}", prefix);
  for (const std::string& prefix : token.read_prefixes()) text += fmt::format(", read prefix {:?}", prefix);
  if (token.expiry_seconds() != 0)
    text += fmt::format(", expires {} UTC", format_utc_time(token.expiry_seconds()));
  return text;
}

uint64_t truncate_hash(std::string_view hash) { return ByteReader(hash).read_integer<uint64_t>(); }

}  // namespace

void record_revoked_hash(uint64_t truncated_hash, wire::ClusterSettings& settings) {
  auto& hashes = *settings.mutable_revoked_token_hashes();
  if (std::ranges::count(hashes, truncated_hash) > 0) return;
  if (hashes.size() == kMaxRevokedHashCount) hashes.erase(hashes.begin());
  hashes.Add(truncated_hash);
}

bool is_permanent_admin(const wire::TokenInfo& token) {
  return token.role() == wire::ROLE_ADMIN && token.expiry_seconds() == 0;
}

Result<AdminChange> plan_change(const ClusterMap& map, const ClusterView&,
                                const v1::CreateTokenRequest& request) {
  const v1::Token& token = request.token();
  if (auto valid = validate_name("token.name", token.name()); !valid) return tl::unexpected(valid.error());
  if (auto valid = validate_name("token.office", token.office()); !valid && !token.office().empty()) {
    return tl::unexpected(valid.error());
  }
  const auto* role = std::ranges::find(kRoles, token.role(), &RoleName::name);
  if (role == kRoles.end()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "token.role is {}; expected monitor, backup, reader, writer or admin",
                      quote_text(token.role()));
  }
  const Result<WorkClass> priority = parse_priority(token.highest_priority());
  if (!priority) return tl::unexpected(priority.error());
  if (auto valid = validate_limits(map, token, role->role); !valid) return tl::unexpected(valid.error());
  if (request.hash().size() != kTokenHashBytes) {
    return make_error(ErrorCode::kInvalidArgument, "hash has {} bytes; expected {}", request.hash().size(),
                      kTokenHashBytes);
  }
  for (const wire::TokenInfo& other : map.get_settings().tokens()) {
    if (other.name() != token.name() && other.hash() != request.hash()) continue;
    return make_error(ErrorCode::kAlreadyExists, "token {} has the same name or secret", other.name());
  }
  if (std::ranges::count(map.get_settings().revoked_token_hashes(), truncate_hash(request.hash())) > 0)
    return make_error(ErrorCode::kAlreadyExists, "a revoked token had the same secret");
  if (map.get_settings().tokens_size() >= kMaxTokenCount) {
    return make_error(ErrorCode::kFailedPrecondition, "the cluster has {} tokens, its limit", kMaxTokenCount);
  }
  AdminChange change{.event_code = "TOKEN_CREATED", .description = describe_creation(token)};
  wire::TokenInfo& row = *(*change.update.mutable_settings() = map.get_settings()).add_tokens();
  row.set_name(token.name());
  row.set_hash(request.hash());
  row.set_role(role->role);
  row.set_office(token.office());
  *row.mutable_prefixes() = token.prefixes();
  *row.mutable_read_prefixes() = token.read_prefixes();
  row.set_expiry_seconds(token.expiry_seconds());
  row.set_highest_priority(static_cast<uint32_t>(*priority));
  return change;
}

Result<AdminChange> plan_change(const ClusterMap& map, const ClusterView&,
                                const v1::RevokeTokenRequest& request) {
  AdminChange change{.event_code = "TOKEN_REVOKED", .description = "Revoke token " + request.name()};
  auto& tokens = *(*change.update.mutable_settings() = map.get_settings()).mutable_tokens();
  const auto token = std::ranges::find(tokens, request.name(), &wire::TokenInfo::name);
  if (token == tokens.end())
    return make_error(ErrorCode::kNotFound, "there is no token named {}", quote_text(request.name()));
  if (is_permanent_admin(*token) && std::ranges::count_if(tokens, is_permanent_admin) == 1) {
    return make_error(ErrorCode::kFailedPrecondition, "refused: {} is the last admin token without an expiry",
                      request.name());
  }
  record_revoked_hash(truncate_hash(token->hash()), *change.update.mutable_settings());
  tokens.erase(token);
  return change;
}

v1::ListTokensResponse list_tokens(const ClusterMap& map) {
  v1::ListTokensResponse response;
  for (const wire::TokenInfo& row : map.get_settings().tokens()) *response.add_tokens() = describe_token(row);
  return response;
}

}  // namespace twinstore
