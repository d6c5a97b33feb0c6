#pragma once

// The syntax of RFC 4180, with CRLF, LF or CR as the line ending.

#include <string>
#include <string_view>
#include <vector>

#include "common/result.h"

namespace twinstore {

// Removes the first row and its line ending from `text`, and returns its fields. A quoted field may span
// lines; one that is never closed takes all of `text`.
Result<std::vector<std::string>> take_csv_row(std::string_view& text, char delimiter);

// Returns the size of the complete rows in `text`, which starts at a row and may end inside one.
size_t find_csv_rows_end(std::string_view text);

}  // namespace twinstore
