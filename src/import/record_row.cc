#include "import/record_row.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include <algorithm>
#include <boost/json.hpp>

#include "common/json_codec.h"
#include "common/keys.h"
#include "common/text.h"

namespace twinstore {
namespace {

namespace json = boost::json;

std::string normalize_name(std::string_view name) {
  return absl::AsciiStrToLower(absl::StripAsciiWhitespace({name.data(), name.size()}));
}

Result<v1::Record> make_record(std::string_view key, std::string_view type, std::string_view text) {
  if (key.size() > kMaxKeyBytes) {
    return make_error(ErrorCode::kInvalidArgument, "key has {} bytes; the limit is {}", key.size(),
                      kMaxKeyBytes);
  }
  if (!is_valid_utf8(key) || !is_valid_utf8(text)) {
    return make_error(ErrorCode::kInvalidArgument, "the row is not valid UTF-8; save the file as UTF-8");
  }
  if (const size_t size = get_keyspace_name(key).size(); size == 0 || size + 1 == key.size()) {
    return make_error(ErrorCode::kInvalidArgument, "key is {}; expected KEYSPACE/NAME", quote_text(key));
  }
  v1::Record record;
  record.set_key(std::string(key));
  v1::Value& value = *record.mutable_value();
  if ((type == "quoted_text" || type == "data") && text.starts_with('\'')) text.remove_prefix(1);
  if (type == "text" || type == "quoted_text") {
    value.set_text(std::string(text));
  } else if (type == "integer") {
    const Result<int64_t> integer = parse_integer(text);
    if (!integer) return make_error(ErrorCode::kInvalidArgument, "value {}", integer.error().message);
    value.set_integer(*integer);
  } else if (type != "data") {
    return make_error(ErrorCode::kInvalidArgument, "the value's type is {}; expected text, data or integer",
                      quote_text(type));
  } else if (!absl::Base64Unescape({text.data(), text.size()}, value.mutable_data())) {
    return make_error(ErrorCode::kInvalidArgument, "the data value is not valid base64");
  }
  if (const size_t size = value.text().size() + value.data().size(); size > kMaxValueBytes) {
    return make_error(ErrorCode::kInvalidArgument, "value has {} bytes; the limit is {}", size,
                      kMaxValueBytes);
  }
  return record;
}

// An empty `version` is none.
Result<RecordRow> make_row(Result<v1::Record> record, std::string_view version) {
  if (!record) return tl::unexpected(record.error());
  RecordRow row{.record = std::move(*record)};
  if (version.empty()) return row;
  const Result<int64_t> number = parse_integer(version);
  if (!number || *number < 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "version is {}; expected the digits that export wrote, which a spreadsheet keeps only "
                      "in a text column",
                      quote_text(version));
  }
  row.expected_version = *number;
  return row;
}

std::string get_json_text(const json::value& value) {
  return value.is_string() ? std::string(value.get_string()) : json::serialize(value);
}

}  // namespace

bool ends_with_space(std::string_view key) { return key.ends_with(' ') || key.ends_with("\u00a0"); }

Result<RecordRow> parse_json_row(std::string_view line, bool reads_version) {
  json::error_code error;
  const json::value document = json::parse(line, error);
  if (error) {
    return make_error(ErrorCode::kInvalidArgument, "{}; expected one UTF-8 object per line",
                      describe_json_error(line));
  }
  if (auto unique = check_unique_fields(line, document); !unique) return tl::unexpected(unique.error());
  const auto wrong_shape = [] {
    return make_error(
        ErrorCode::kInvalidArgument,
        R"(expected {{"key": "...", "value": {{"text": "..."}}}}, or "data" or "integer" in place of "text")");
  };
  const json::object* row = document.if_object();
  if (row == nullptr) return wrong_shape();
  for (const auto& field : *row) {
    if (field.key() != "key" && field.key() != "value" && field.key() != "version") {
      return make_error(ErrorCode::kInvalidArgument, "unknown field {}; expected key, value and version",
                        quote_text(field.key()));
    }
  }
  const json::string* key = row->contains("key") ? row->at("key").if_string() : nullptr;
  const json::object* value = row->contains("value") ? row->at("value").if_object() : nullptr;
  if (key == nullptr || value == nullptr || value->size() != 1) return wrong_shape();
  const auto& [type, content] = *value->begin();
  const json::value* field = reads_version ? row->if_contains("version") : nullptr;
  const std::string version = field == nullptr ? "" : get_json_text(*field);
  if (content.is_string()) return make_row(make_record(*key, type, content.get_string()), version);
  if (type != "integer") return wrong_shape();
  return make_row(make_record(*key, type, json::serialize(content)), version);
}

Result<CsvColumns> CsvColumns::parse_header(const std::vector<std::string>& names) {
  CsvColumns columns;
  const std::string_view expected =
      "the first row must name the columns key, value and optionally type and version, separated by commas, "
      "semicolons, tabs or |";
  for (const std::string& field : names) {
    std::string name = normalize_name(field);
    const bool is_known = name == "key" || name == "type" || name == "value" || name == "version";
    if (!name.empty() && (!is_known || std::ranges::count(columns.names_, name) > 0)) {
      return make_error(ErrorCode::kInvalidArgument, "{} column {}; {}", is_known ? "repeated" : "unknown",
                        quote_text(field), expected);
    }
    if (name == "value") columns.is_value_padded_ = field.starts_with(' ');
    columns.names_.push_back(std::move(name));
  }
  for (const char* required : {"key", "value"}) {
    if (std::ranges::count(columns.names_, required) == 0) {
      return make_error(ErrorCode::kInvalidArgument, "column {} is missing; {}", required, expected);
    }
  }
  return columns;
}

Result<RecordRow> CsvColumns::parse_row(const std::vector<std::string>& fields, bool reads_version) const {
  std::string_view key;
  std::string_view value;
  std::string type = "text";
  std::string_view version;
  for (size_t index = 0; index < std::max(fields.size(), names_.size()); ++index) {
    const std::string_view name = index < names_.size() ? names_[index] : std::string_view();
    if (index >= fields.size()) {
      if (name.empty()) continue;
      return make_error(ErrorCode::kInvalidArgument, "the row has {} fields, so column {} is missing",
                        fields.size(), name);
    }
    if (name.empty() && !fields[index].empty()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "field {} has no column name; quote a value that contains the delimiter", index + 1);
    }
    if (name == "key") key = fields[index];
    if (name == "type") type = normalize_name(fields[index]);
    if (name == "version") version = fields[index];
    if (name == "value") value = fields[index];
  }
  // A row with a version is from an export, so its key is not a typing error.
  if (version.empty() && ends_with_space(key)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "key {} ends with a space; remove it, or if it is intended give the row a version",
                      quote_text(key));
  }
  if (is_value_padded_ && value.starts_with(' ')) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the value and its column name start with a space; remove the spaces after delimiters, "
                      "or only the header's if values keep theirs");
  }
  return make_row(make_record(key, type, value), reads_version ? version : "");
}

}  // namespace twinstore
