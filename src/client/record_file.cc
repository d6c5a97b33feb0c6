#include "client/record_file.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <csv.h>

#include <algorithm>
#include <boost/json.hpp>
#include <fstream>
#include <memory>
#include <optional>

#include "client/record_row.h"
#include "common/files.h"
#include "common/keys.h"
#include "common/text.h"

namespace twinstore {
namespace {

// A JSON escape takes up to six bytes per byte of the value.
constexpr size_t kMaxRowBytes = 7 * kMaxValueBytes;

bool is_blank(std::string_view text) { return text.find_first_not_of(" \t\r\n") == std::string_view::npos; }

// Splits lines into CSV rows. A quoted field may span lines.
class CsvParser {
 public:
  using Row = std::vector<std::string>;

  explicit CsvParser(char delimiter) {
    csv_init(&parser_, CSV_STRICT | CSV_STRICT_FINI);
    csv_set_delim(&parser_, delimiter);
    csv_set_blk_size(&parser_, size_t{1} << 20);
    // RFC 4180: spaces belong to the field.
    csv_set_space_func(&parser_, [](unsigned char) { return 0; });
  }
  CsvParser(const CsvParser&) = delete;
  CsvParser& operator=(const CsvParser&) = delete;
  ~CsvParser() { csv_free(&parser_); }

  // Returns the rows that end in `line`.
  Result<std::vector<Row>> parse_line(std::string_view line) {
    if (csv_parse(&parser_, line.data(), line.size(), add_field, end_row, this) != line.size()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "misplaced quote; quote the whole field and double each quote in it");
    }
    return std::exchange(rows_, {});
  }

 private:
  static void add_field(void* data, size_t size, void* context) {
    static_cast<CsvParser*>(context)->fields_.emplace_back(
        std::string_view(static_cast<const char*>(data), size));
  }
  static void end_row(int /*terminator*/, void* context) {
    auto& parser = *static_cast<CsvParser*>(context);
    parser.rows_.push_back(std::exchange(parser.fields_, {}));
  }

  csv_parser parser_{};
  Row fields_;
  std::vector<Row> rows_;
};

class RecordReader {
 public:
  RecordReader(const std::filesystem::path& path, RecordFormat format, const RecordHandler& handler)
      : path_(path), format_(format), handler_(handler), csv_parser_(format.delimiter) {}

  Result<> read_file() {
    std::ifstream input(path_, std::ios::binary);
    if (!input)
      return make_error(ErrorCode::kNotFound, "cannot open {}: {}", path_.string(), get_errno_message());
    const auto buffer = std::make_unique_for_overwrite<char[]>(kMaxRowBytes + 1);
    for (uint64_t line_number = 1; !input.eof(); ++line_number) {
      if (row_bytes_ == 0) row_line_number_ = line_number;
      input.getline(buffer.get(), kMaxRowBytes);
      if (input.bad()) return fail_row("cannot read: " + get_errno_message());
      // gcount() includes the newline, which the last line may lack.
      const size_t size = input.gcount() + (input.eof() ? 1 : 0);
      row_bytes_ += size;
      if ((input.fail() && !input.eof()) || row_bytes_ > kMaxRowBytes) {
        return fail_row(fmt::format("the row is longer than {} bytes", kMaxRowBytes));
      }
      buffer[size - 1] = '\n';
      std::string_view line(buffer.get(), size);
      if (line_number == 1) {
        line = strip_byte_order_mark(line);
        if (!is_valid_utf8(line)) return fail_row("the text is not valid UTF-8; save the file as UTF-8");
      }
      if (auto handled = format_.is_csv ? read_csv_line(line) : read_json_line(line); !handled)
        return handled;
    }
    if (row_bytes_ != 0) return fail_row("a quoted field is never closed");
    if (format_.is_csv && !columns_) return fail_row("the file is empty; expected a header row");
    return {};
  }

 private:
  [[nodiscard]] Result<> fail_row(std::string_view message) const {
    return make_error(ErrorCode::kInvalidArgument, "{}:{}: {}", path_.string(), row_line_number_, message);
  }

  Result<> handle_record(Result<v1::Record> record) {
    return record ? handler_(row_line_number_, std::move(*record)) : fail_row(record.error().message);
  }

  Result<> read_json_line(std::string_view line) {
    row_bytes_ = 0;
    return is_blank(line) ? Result<>() : handle_record(parse_json_row(line));
  }

  Result<> read_csv_line(std::string_view line) {
    const auto rows = csv_parser_.parse_line(line);
    if (!rows) return fail_row(rows.error().message);
    if (!rows->empty() || (row_bytes_ <= line.size() && is_blank(line))) row_bytes_ = 0;
    for (const CsvParser::Row& row : *rows) {
      if (std::ranges::all_of(row, is_blank)) continue;
      if (columns_) {
        if (auto handled = handle_record(columns_->parse_row(row)); !handled) return handled;
        continue;
      }
      auto columns = CsvColumns::parse_header(row, format_.delimiter);
      if (!columns) return fail_row(columns.error().message);
      columns_ = std::move(*columns);
    }
    return {};
  }

  const std::filesystem::path& path_;
  RecordFormat format_;
  const RecordHandler& handler_;
  CsvParser csv_parser_;
  std::optional<CsvColumns> columns_;
  uint64_t row_line_number_ = 0;
  // The bytes read of an unfinished row.
  size_t row_bytes_ = 0;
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

void append_record(const v1::Record& record, RecordFormat format, std::string& output) {
  const v1::Value& value = record.value();
  std::string_view type = value.has_integer() ? "integer" : value.has_data() ? "data" : "text";
  std::string text = value.has_integer() ? std::to_string(value.integer())
                     : value.has_data()  ? absl::Base64Escape(value.data())
                                         : value.text();
  if (!format.is_csv) {
    namespace json = boost::json;
    fmt::format_to(std::back_inserter(output), "{{\"key\":{},\"version\":\"{}\",\"value\":{{\"{}\":",
                   json::serialize(json::string_view(record.key())), record.version(), type);
    output.append(json::serialize(json::string_view(text))).append("}}\n");
    return;
  }
  if (!value.has_integer() && !text.empty() && kFormulaPrefixes.find(text[0]) != std::string_view::npos) {
    text.insert(0, "'");
    if (value.has_text()) type = "quoted_text";
  }
  fmt::format_to(std::back_inserter(output), "{1}{0}{2}{0}{3}{0}", format.delimiter,
                 quote_csv_field(record.key()), record.version(), type);
  output.append(quote_csv_field(text)).append("\n");
}

}  // namespace twinstore
