#include "import/csv_row.h"

#include <algorithm>

namespace twinstore {
namespace {

bool is_line_ending(char c) { return c == '\n' || c == '\r'; }

// Removes `count` bytes from `text`, or all of it, and returns them.
std::string_view take_prefix(std::string_view& text, size_t count) {
  const std::string_view prefix = text.substr(0, count);
  text.remove_prefix(prefix.size());
  return prefix;
}

// Returns false if the closing quote is missing.
bool take_quoted_field(std::string_view& text, std::string& field) {
  while (true) {
    text.remove_prefix(1);
    field.append(take_prefix(text, text.find('"')));
    if (text.empty()) return false;
    text.remove_prefix(1);
    if (!text.starts_with('"')) return true;
    field.push_back('"');
  }
}

}  // namespace

Result<std::vector<std::string>> take_csv_row(std::string_view& text, char delimiter) {
  const auto ends_field = [delimiter](char c) { return c == delimiter || c == '"' || is_line_ending(c); };
  std::vector<std::string> fields;
  while (true) {
    std::string& field = fields.emplace_back();
    if (!text.starts_with('"')) {
      field = take_prefix(text, std::ranges::find_if(text, ends_field) - text.begin());
    } else if (!take_quoted_field(text, field)) {
      return make_error(ErrorCode::kInvalidArgument, "a quoted field is never closed");
    }
    const std::string_view separator = take_prefix(text, text.starts_with("\r\n") ? 2 : 1);
    if (separator.empty() || is_line_ending(separator[0])) return fields;
    if (separator[0] != delimiter) {
      return make_error(ErrorCode::kInvalidArgument,
                        "misplaced quote; quote the whole field and double each quote in it");
    }
  }
}

size_t find_csv_rows_end(std::string_view text) {
  // A final CR may be the first half of a CRLF.
  if (text.ends_with('\r')) text.remove_suffix(1);
  // In valid rows, a byte is inside a quoted field if an odd number of quotes precedes it.
  bool is_quoted = false;
  for (const char c : text) is_quoted = is_quoted != (c == '"');
  while (!text.empty() && (is_quoted || !is_line_ending(text.back()))) {
    is_quoted = is_quoted != (text.back() == '"');
    text.remove_suffix(1);
  }
  return text.size();
}

}  // namespace twinstore
