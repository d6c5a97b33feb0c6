#include "common/text.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <google/protobuf/stubs/common.h>

namespace twinstore {

bool is_valid_utf8(std::string_view text) {
  return google::protobuf::internal::IsStructurallyValidUTF8(text.data(), static_cast<int>(text.size()));
}

std::string quote_text(std::string_view text) {
  constexpr size_t kMaxBytes = 100;
  const std::string shown(text.substr(0, kMaxBytes));
  return fmt::format("\"{}\"{}",
                     is_valid_utf8(shown) ? absl::Utf8SafeCHexEscape(shown) : absl::CHexEscape(shown),
                     text.size() > kMaxBytes ? "..." : "");
}

}  // namespace twinstore
