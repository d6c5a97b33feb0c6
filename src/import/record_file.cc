#include "import/record_file.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <boost/json.hpp>
#include <deque>
#include <fstream>
#include <future>
#include <optional>

#include "common/files.h"
#include "common/keys.h"
#include "common/text.h"
#include "import/csv_row.h"
#include "import/record_row.h"

namespace twinstore {
namespace {

// A JSON escape takes up to six bytes per byte of the value.
constexpr size_t kMaxRowBytes = 7 * kMaxValueBytes;
// Each block is parsed on its own thread.
constexpr size_t kMaxPendingBlockCount = 8;

bool is_blank(std::string_view text) { return text.find_first_not_of(" \t\r\n") == std::string_view::npos; }

// No column name contains a delimiter, so the first one after a letter of the header is the file's.
char find_delimiter(std::string_view text) {
  const size_t header_index = std::ranges::find_if(text, absl::ascii_isalpha) - text.begin();
  const size_t index = text.find_first_of(",;|\t", header_index);
  return index == std::string_view::npos ? ',' : text[index];
}

// Empties Excel's first line "sep=;", which keeps the line numbers. The header shows the delimiter too.
void remove_separator_line(std::string& text) {
  const size_t size = std::min(text.find_first_of("\r\n"), text.size());
  const size_t quote_count = text.starts_with('"') ? 1 : 0;
  if (absl::AsciiStrToLower(text.substr(quote_count, 4)) == "sep=") text.erase(0, size);
}

uint64_t count_line_feeds(std::string_view text) {
  // find() is much faster than count() on text that has none.
  return std::ranges::count(text.substr(std::min(text.find('\n'), text.size())), '\n');
}

// Appends to `text`, which starts at a row, until it holds a complete row. Then removes the complete rows
// from it and returns them. A row over kMaxRowBytes is returned incomplete, for BlockParser to refuse.
std::string read_block(std::istream& input, RecordFormat format, std::string& text) {
  size_t rows_end = 0;
  while (rows_end == 0) {
    const size_t old_size = text.size();
    text.resize(old_size + std::max(old_size, kRecordFileBlockBytes));
    input.read(&text[old_size], static_cast<std::streamsize>(text.size() - old_size));
    text.resize(old_size + input.gcount());
    if (!input) return std::exchange(text, {});
    rows_end = format.is_csv ? find_csv_rows_end(text) : text.rfind('\n') + 1;
    if (rows_end == 0 && text.size() > kMaxRowBytes) rows_end = text.size();
  }
  std::string block = std::exchange(text, text.substr(rows_end));
  block.resize(rows_end);
  return block;
}

struct ParsedBlock {
  // Their line numbers count from 0 at the start of the block.
  std::vector<RecordRow> rows;
  // If `status` is an error, the lines before the invalid row.
  uint64_t line_count = 0;
  Result<> status;
  // Those of the CSV header, if it is in this block or an earlier one.
  std::optional<CsvColumns> columns;
};

class BlockParser {
 public:
  BlockParser(RecordFormat format, std::optional<CsvColumns> columns)
      : format_(format), block_{.columns = std::move(columns)} {}

  ParsedBlock parse_block(std::string_view text) && {
    while (!text.empty() && block_.status)
      block_.status = format_.is_csv ? parse_csv_row(text) : parse_json_line(text);
    return std::move(block_);
  }

 private:
  static Result<> check_row_size(size_t size) {
    if (size <= kMaxRowBytes) return {};
    return make_error(ErrorCode::kInvalidArgument, "the row is longer than {} bytes", kMaxRowBytes);
  }

  Result<> add_row(Result<RecordRow> row) {
    if (!row) return tl::unexpected(row.error());
    row->line_number = block_.line_count;
    block_.rows.push_back(std::move(*row));
    return {};
  }

  Result<> parse_json_line(std::string_view& text) {
    const std::string_view line = text.substr(0, text.find('\n'));
    text.remove_prefix(std::min(line.size() + 1, text.size()));
    return check_row_size(line.size())
        .and_then([&] {
          return is_blank(line) ? Result<>() : add_row(parse_json_row(line, format_.reads_versions));
        })
        .map([&] { ++block_.line_count; });
  }

  Result<> parse_csv_row(std::string_view& text) {
    const size_t old_size = text.size();
    const auto fields = take_csv_row(text, format_.delimiter);
    if (Result<> checked = check_row_size(old_size - text.size()); !checked) return checked;
    if (!fields) return tl::unexpected(fields.error());
    return add_csv_fields(*fields).map([&] {
      ++block_.line_count;
      for (const std::string& field : *fields) block_.line_count += count_line_feeds(field);
    });
  }

  Result<> add_csv_fields(const std::vector<std::string>& fields) {
    if (std::ranges::all_of(fields, is_blank)) return {};
    if (block_.columns) return add_row(block_.columns->parse_row(fields, format_.reads_versions));
    return CsvColumns::parse_header(fields).map(
        [&](CsvColumns columns) { block_.columns = std::move(columns); });
  }

  RecordFormat format_;
  ParsedBlock block_;
};

class RecordReader {
 public:
  RecordReader(const std::filesystem::path& path, RecordFormat format, const RecordHandler& handler)
      : path_(path), format_(format), handler_(handler) {}

  Result<> read_file() {
    std::ifstream input(path_, std::ios::binary);
    if (!input)
      return make_error(ErrorCode::kNotFound, "cannot open {}: {}", path_.string(), get_errno_message());
    std::string unread_text;
    for (bool is_first = true; input; is_first = false) {
      std::string text = read_block(input, format_, unread_text);
      if (input.bad())
        return make_error(ErrorCode::kInternal, "cannot read {}: {}", path_.string(), get_errno_message());
      if (is_first) {
        text = std::string(strip_byte_order_mark(text));
        if (!is_valid_utf8(text.substr(0, text.find_first_of("\r\n"))))
          return fail_row("the text is not valid UTF-8; save the file as UTF-8");
        if (format_.is_csv) remove_separator_line(text);
      }
      if (is_header_missing()) format_.delimiter = find_delimiter(text);
      pending_blocks_.push_back(
          std::async(std::launch::async, [format = format_, columns = columns_, text = std::move(text)] {
            return BlockParser(format, columns).parse_block(text);
          }));
      if (auto handled = handle_blocks(input && !is_header_missing() ? kMaxPendingBlockCount - 1 : 0);
          !handled)
        return handled;
    }
    if (is_header_missing()) return fail_row("the file is empty; expected a header row");
    return {};
  }

 private:
  [[nodiscard]] bool is_header_missing() const { return format_.is_csv && !columns_; }

  [[nodiscard]] Result<> fail_row(std::string_view message) const {
    return make_error(ErrorCode::kInvalidArgument, "{}:{}: {}", path_.string(), line_number_, message);
  }

  // Passes the records of the oldest blocks to the handler, until `remaining_count` blocks are pending.
  Result<> handle_blocks(size_t remaining_count) {
    for (; pending_blocks_.size() > remaining_count; pending_blocks_.pop_front()) {
      ParsedBlock block = pending_blocks_.front().get();
      for (RecordRow& row : block.rows) {
        row.line_number += line_number_;
        if (auto handled = handler_(std::move(row)); !handled) return handled;
      }
      line_number_ += block.line_count;
      if (!block.status) return fail_row(block.status.error().message);
      columns_ = std::move(block.columns);
    }
    return {};
  }

  const std::filesystem::path& path_;
  RecordFormat format_;
  const RecordHandler& handler_;
  std::optional<CsvColumns> columns_;
  // The first line that has not been handled.
  uint64_t line_number_ = 1;
  std::deque<std::future<ParsedBlock>> pending_blocks_;
};

std::string quote_csv_field(const std::string& field) {
  return '"' + absl::StrReplaceAll(field, {{"\"", "\"\""}}) + '"';
}

}  // namespace

Result<> read_record_file(const std::filesystem::path& path, RecordFormat format,
                          const RecordHandler& handler) {
  return RecordReader(path, format, handler).read_file();
}

std::string format_file_header(RecordFormat format) {
  return format.is_csv ? fmt::format("key{0}version{0}type{0}value\n", format.delimiter) : "";
}

void append_record(const v1::Record& record, std::optional<uint64_t> version, RecordFormat format,
                   std::string& output) {
  const v1::Value& value = record.value();
  std::string_view type = value.has_integer() ? "integer" : value.has_data() ? "data" : "text";
  std::string text = value.has_integer() ? std::to_string(value.integer())
                     : value.has_data()  ? absl::Base64Escape(value.data())
                                         : value.text();
  if (!format.is_csv) {
    namespace json = boost::json;
    fmt::format_to(std::back_inserter(output),
                   "{{\"key\":{},{}\"value\":{{\"{}\":", json::serialize(json::string_view(record.key())),
                   version ? fmt::format("\"version\":\"{}\",", *version) : "", type);
    output.append(json::serialize(json::string_view(text))).append("}}\n");
    return;
  }
  if (!value.has_integer() && !text.empty() && kFormulaPrefixes.find(text[0]) != std::string_view::npos) {
    text.insert(0, "'");
    if (value.has_text()) type = "quoted_text";
  }
  fmt::format_to(std::back_inserter(output), "{1}{0}{2}{0}{3}{0}", format.delimiter,
                 quote_csv_field(record.key()), version ? std::to_string(*version) : "", type);
  output.append(quote_csv_field(text)).append("\n");
}

}  // namespace twinstore
