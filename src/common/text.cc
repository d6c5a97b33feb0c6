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

std::string escape_text(std::string_view text) {
  if (!is_valid_utf8(text)) return absl::CEscape({text.data(), text.size()});
  std::string escaped = absl::Utf8SafeCEscape({text.data(), text.size()});
  // U+0080 to U+009F are the byte 0xc2 and a byte below 0xa0.
  for (size_t index = 0; (index = escaped.find('\xc2', index)) != std::string::npos; ++index) {
    if (static_cast<uint8_t>(escaped[index + 1]) < 0xa0)
      escaped.replace(index, 2, absl::CEscape(escaped.substr(index, 2)));
  }
  return escaped;
}

std::string quote_text(std::string_view text) {
  constexpr size_t kMaxBytes = 100;
  return fmt::format("\"{}\"{}", escape_text(text.substr(0, kMaxBytes)),
                     text.size() > kMaxBytes ? "..." : "");
}

}  // namespace twinstore
