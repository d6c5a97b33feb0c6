#include "common/page_token.h"

#include <absl/strings/escaping.h>

#include "common/keys.h"

namespace twinstore {
namespace {

constexpr uint32_t kTokenVersion = 1;
// A token has one key and a few integers, in base64.
constexpr size_t kMaxTokenBytes = 2 * kMaxKeyBytes;
// That of an aggregate or a shared snapshot has further keys.
constexpr size_t kMaxLongTokenBytes = kMaxTokenBytes * kMaxAggregateCursorCount;

}  // namespace

std::string format_page_token(wire::ScanPosition position) {
  position.set_format_version(kTokenVersion);
  return absl::WebSafeBase64Escape(position.SerializeAsString());
}

Result<wire::ScanPosition> parse_page_token(const std::string& token) {
  std::string bytes;
  wire::ScanPosition position;
  if (token.size() > kMaxLongTokenBytes || !absl::WebSafeBase64Unescape(token, &bytes) ||
      !position.ParseFromString(bytes) || position.format_version() != kTokenVersion ||
      position.snapshot_id() == 0 ||
      (token.size() > kMaxTokenBytes && !position.has_aggregate() && position.snapshot_prefixes().empty())) {
    return make_error(ErrorCode::kInvalidArgument, "pageToken is not a nextPageToken from Scan");
  }
  return position;
}

}  // namespace twinstore
