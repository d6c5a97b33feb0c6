#pragma once

#include <string>
#include <string_view>

#include "common/result.h"

namespace twinstore {

inline constexpr size_t kMaxNameBytes = 48;

// A name has 1 to kMaxNameBytes letters, digits, '-' or '_', and starts with a letter or digit.
bool is_valid_name(std::string_view name);

bool is_valid_utf8(std::string_view text);
std::string_view strip_byte_order_mark(std::string_view text);

// Accepts decimal digits with an optional sign and surrounding spaces.
Result<int64_t> parse_integer(std::string_view text);

// Escapes quotes, backslashes, invalid UTF-8 and the control characters of C0 and C1 as C does, so that
// `text` cannot drive a terminal.
std::string escape_text(std::string_view text);
// Quotes and escapes user input for an error message, and truncates it to 100 bytes.
std::string quote_text(std::string_view text);

}  // namespace twinstore
