#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "common/result.h"
#include "twinstore/v1/record.pb.h"

namespace twinstore {

// A CSV field that starts with one of these would be a formula in a spreadsheet, so export puts an
// apostrophe before it. Such text has the type "quoted_text".
inline constexpr std::string_view kFormulaPrefixes = "=+-@\t\r";

Result<v1::Record> parse_json_row(std::string_view line);

// The positions of the columns of a CSV file.
class CsvColumns {
 public:
  static Result<CsvColumns> parse_header(const std::vector<std::string>& names);
  [[nodiscard]] Result<v1::Record> parse_row(const std::vector<std::string>& fields) const;

 private:
  // Lower case; empty for a column that has no name.
  std::vector<std::string> names_;
  // The header has a space before "value", so one before a value is probably padding too.
  bool is_value_padded_ = false;
};

}  // namespace twinstore
