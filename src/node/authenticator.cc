#include "node/authenticator.h"

#include <absl/strings/match.h>

#include <algorithm>

#include "common/connect_protocol.h"
#include "common/text.h"
#include "common/token.h"
#include "common/utc_time.h"

namespace twinstore {

Result<std::shared_ptr<const Credential>> Authenticator::authenticate(const HttpHeaders& headers,
                                                                      const ClusterMap& map,
                                                                      uint64_t wall_micros) {
  constexpr absl::string_view kScheme = "Bearer ";
  const std::string_view header = find_header(headers, "authorization").value_or("");
  if (!absl::StartsWithIgnoreCase({header.data(), header.size()}, kScheme)) {
    return make_error(ErrorCode::kUnauthenticated, "the Authorization header must be \"Bearer TOKEN\"");
  }
  if (map.get_revision() == 0) {
    return make_error(ErrorCode::kUnavailable,
                      "this node has not received the cluster map yet; `twinstore controller list` shows "
                      "what the controllers wait for");
  }
  if (map.get_revision() != revision_) {
    revision_ = map.get_revision();
    credentials_.clear();
    for (const Credential& credential : map.get_settings().tokens()) {
      credentials_.emplace(credential.hash(), std::make_shared<const Credential>(credential));
    }
  }
  const size_t token_start = std::min(header.find_first_not_of(' ', kScheme.size()), header.size());
  const auto found = credentials_.find(hash_token(header.substr(token_start)));
  if (found == credentials_.end()) {
    return make_map_error(ErrorCode::kUnauthenticated,
                          "the token in the Authorization header is unknown or revoked");
  }
  const uint64_t expiry_seconds = found->second->expiry_seconds();
  if (expiry_seconds != 0 && wall_micros / 1'000'000 >= expiry_seconds) {
    return make_error(ErrorCode::kUnauthenticated, "token {} expired at {} UTC",
                      quote_text(found->second->name()), format_utc_time(expiry_seconds));
  }
  return found->second;
}

std::string_view get_office(const HttpHeaders& headers, const Credential& credential) {
  if (!credential.office().empty()) return credential.office();
  return find_header(headers, "twinstore-office").value_or(credential.name());
}

bool is_office_named(const HttpHeaders& headers, const Credential& credential) {
  return get_office(headers, credential).data() != credential.name().data();
}

Result<WorkClass> resolve_priority(const HttpHeaders& headers, const Credential& credential) {
  const auto highest = static_cast<WorkClass>(
      std::min(credential.highest_priority(), static_cast<uint32_t>(WorkClass::kReport)));
  const auto header = find_header(headers, "twinstore-priority");
  if (!header) return highest;
  Result<WorkClass> claimed = parse_priority(*header);
  if (claimed && *claimed < highest) {
    return make_error(ErrorCode::kPermissionDenied, "Twinstore-Priority is {}, but token {} is limited to {}",
                      *header, quote_text(credential.name()), get_priority_name(highest));
  }
  return claimed;
}

}  // namespace twinstore
