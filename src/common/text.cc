#include "common/text.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>
#include <google/protobuf/stubs/common.h>

#include <algorithm>

namespace twinstore {

bool is_valid_name(std::string_view name) {
  return !name.empty() && name.size() <= kMaxNameBytes && absl::ascii_isalnum(name[0]) &&
         std::ranges::all_of(name, [](char c) { return absl::ascii_isalnum(c) || c == '-' || c == '_'; });
}

bool is_valid_utf8(std::string_view text) {
  return google::protobuf::internal::IsStructurallyValidUTF8(text.data(), static_cast<int>(text.size()));
}

std::string_view strip_byte_order_mark(std::string_view text) {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  return text.starts_with(kByteOrderMark) ? text.substr(kByteOrderMark.size()) : text;
}

Result<int64_t> parse_integer(std::string_view text) {
  int64_t integer = 0;
  if (absl::SimpleAtoi({text.data(), text.size()}, &integer)) return integer;
  return make_error(ErrorCode::kInvalidArgument, "{} is not a 64-bit decimal integer without separators",
                    quote_text(text));
}

std::string quote_text(std::string_view text) {
  constexpr size_t kMaxBytes = 100;
  const std::string shown(text.substr(0, kMaxBytes));
  return fmt::format("\"{}\"{}",
                     is_valid_utf8(shown) ? absl::Utf8SafeCHexEscape(shown) : absl::CHexEscape(shown),
                     text.size() > kMaxBytes ? "..." : "");
}

}  // namespace twinstore
