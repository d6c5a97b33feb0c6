#pragma once

// The JSON Lines and CSV files of import and export. docs/cli.md defines them.

#include <filesystem>
#include <functional>
#include <string>

#include "common/result.h"
#include "twinstore/v1/record.pb.h"

namespace twinstore {

// A file is read in blocks of about this size, which are parsed in parallel.
inline constexpr size_t kRecordFileBlockBytes = size_t{1} << 20;

struct RecordFormat {
  bool is_csv = false;
  // For writing. The reader takes it from the header.
  char delimiter = ',';
};

// Receives a record with a value, and the number of the line on which it starts.
using RecordHandler = std::function<Result<>(uint64_t line_number, v1::Record record)>;

// Reads the file in bounded memory, and calls `handler` on this thread in the order of the rows. Stops at the
// first error, the handler's included. An invalid row's error starts with "PATH:LINE: ".
Result<> read_record_file(const std::filesystem::path& path, RecordFormat format,
                          const RecordHandler& handler);

// The text that precedes the first record.
std::string format_file_header(RecordFormat format);
// Appends one row, with its line ending.
void append_record(const v1::Record& record, RecordFormat format, std::string& output);

}  // namespace twinstore
