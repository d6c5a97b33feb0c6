#pragma once

// The JSON Lines and CSV files of import and export. docs/cli.md defines them.

#include <filesystem>
#include <functional>
#include <string>

#include "common/result.h"
#include "import/record_row.h"
#include "twinstore/v1/record.pb.h"

namespace twinstore {

// A file is read in blocks of about this size, which are parsed in parallel.
inline constexpr size_t kRecordFileBlockBytes = size_t{1} << 20;

struct RecordFormat {
  bool is_csv = false;
  // For writing. The reader takes it from the header.
  char delimiter = ',';
  // For reading: whether a row's version becomes its `expected_version`.
  bool reads_versions = false;
};

// Receives a row whose record has a value.
using RecordHandler = std::function<Result<>(RecordRow row)>;

// Reads the file in bounded memory, and calls `handler` on this thread in the order of the rows. Stops at the
// first error, the handler's included. An invalid row's error starts with "PATH:LINE: ".
Result<> read_record_file(const std::filesystem::path& path, RecordFormat format,
                          const RecordHandler& handler);

// The text that precedes the first record.
std::string format_file_header(RecordFormat format);
// Appends one row, with its line ending.
void append_record(const v1::Record& record, std::optional<uint64_t> version, RecordFormat format,
                   std::string& output);

}  // namespace twinstore
