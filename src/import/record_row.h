#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/result.h"
#include "twinstore/v1/record.pb.h"

namespace twinstore {

// A CSV field that starts with one of these would be a formula in a spreadsheet, so export puts an
// apostrophe before it. Such text has the type "quoted_text".
inline constexpr std::string_view kFormulaPrefixes = "=+-@\t\r";

struct RecordRow {
  // The line on which the row starts.
  uint64_t line_number = 0;
  v1::Record record;
  // The version that the stored record must have; 0 means absent.
  std::optional<uint64_t> expected_version = std::nullopt;
};

// A CSV row with such a key needs a version.
bool ends_with_space(std::string_view key);

// Leaves the line number unset. Without `reads_version` it ignores the row's version, even an invalid one.
Result<RecordRow> parse_json_row(std::string_view line, bool reads_version);

// The positions of the columns of a CSV file.
class CsvColumns {
 public:
  static Result<CsvColumns> parse_header(const std::vector<std::string>& names);
  [[nodiscard]] Result<RecordRow> parse_row(const std::vector<std::string>& fields, bool reads_version) const;

 private:
  // Lower case; empty for a column that has no name.
  std::vector<std::string> names_;
  // The header has a space before "value", so one before a value is probably padding too.
  bool is_value_padded_ = false;
};

}  // namespace twinstore
