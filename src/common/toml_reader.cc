#include "common/toml_reader.h"

#include <algorithm>
#include <stdexcept>

#include "common/address.h"

namespace twinstore {
namespace {

struct TomlError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

}  // namespace

std::string TomlReader::get_field_path(const std::string& key) const {
  return path_.empty() ? key : path_ + "." + key;
}

void TomlReader::fail_field(const std::string& key, const std::string& reason) const {
  const toml::node* node = table_->get(key);
  const uint32_t line = std::max((node ? node : table_)->source().begin.line, 1U);
  throw TomlError(fmt::format("{}: {}: {}", line, get_field_path(key), reason));
}

const toml::node* TomlReader::find_field(const std::string& key, bool is_required) {
  known_keys_.insert(key);
  const toml::node* node = table_->get(key);
  if (!node && is_required) {
    fail_field(key, fmt::format("the field is required; the table has: {}", fmt::join(list_keys(), ", ")));
  }
  return node;
}

std::vector<std::string> TomlReader::list_keys() const {
  std::vector<std::string> keys;
  for (const auto& [key, value] : *table_) keys.emplace_back(key.str());
  return keys;
}

std::string TomlReader::get_string(const std::string& key, std::optional<std::string> default_value) {
  const toml::node* node = find_field(key, !default_value);
  if (!node) return *default_value;
  std::string value = node->value_exact<std::string>().value_or("");
  if (value.empty() || value.find('\0') != std::string::npos) {
    fail_field(key, "expected a non-empty string without NUL characters");
  }
  return value;
}

std::string TomlReader::get_address(const std::string& key, std::optional<std::string> default_value) {
  std::string text = get_string(key, std::move(default_value));
  const Result<Address> address = parse_address(text);
  if (!address) fail_field(key, address.error().message);
  if (address->port == 0) fail_field(key, "the port must not be 0");
  return text;
}

uint32_t TomlReader::get_choice(const std::string& key, const std::vector<std::string>& choices,
                                std::optional<uint32_t> default_value) {
  if (!find_field(key, !default_value)) return *default_value;
  const std::string value = get_string(key);
  const auto match = std::ranges::find(choices, value);
  if (match == choices.end()) {
    fail_field(key, fmt::format("{:?} is not one of: {}", value, fmt::join(choices, ", ")));
  }
  return match - choices.begin();
}

int64_t TomlReader::get_integer(const std::string& key, int64_t minimum, int64_t maximum,
                                std::optional<int64_t> default_value) {
  const toml::node* node = find_field(key, !default_value);
  if (!node) return *default_value;
  const std::optional<int64_t> value = node->value_exact<int64_t>();
  if (!value) fail_field(key, "expected an integer");
  if (*value < minimum || *value > maximum) {
    fail_field(key, fmt::format("{} is outside the range {} to {}", *value, minimum, maximum));
  }
  return *value;
}

const toml::array& TomlReader::get_array(const std::string& key) {
  const toml::array* array = find_field(key, true)->as_array();
  if (!array) fail_field(key, "expected an array");
  return *array;
}

TomlReader TomlReader::get_table(const std::string& key) {
  static const toml::table kEmptyTable;
  const toml::node* node = find_field(key, false);
  if (node && !node->is_table()) fail_field(key, "expected a table");
  return {node ? *node->as_table() : kEmptyTable, get_field_path(key)};
}

std::vector<TomlReader> TomlReader::get_tables(const std::string& key) {
  std::vector<TomlReader> tables;
  if (!find_field(key, false)) return tables;
  for (const toml::node& element : get_array(key)) {
    if (!element.is_table()) fail_field(key, "expected an array of tables");
    tables.emplace_back(*element.as_table(), fmt::format("{}[{}]", get_field_path(key), tables.size()));
  }
  return tables;
}

void TomlReader::reject_unknown_keys() const {
  for (const std::string& key : list_keys()) {
    if (!known_keys_.contains(key)) {
      fail_field(key, fmt::format("unknown field; expected one of: {}", fmt::join(known_keys_, ", ")));
    }
  }
}

Result<> read_toml(std::string_view text, std::string_view file_name,
                   const std::function<void(TomlReader&)>& read_root) {
  try {
    const toml::table table = toml::parse(text, file_name);
    TomlReader root(table, "");
    root.get_integer("version", 1, 1);
    read_root(root);
    root.reject_unknown_keys();
    return {};
  } catch (const toml::parse_error& error) {
    return make_error(ErrorCode::kInvalidArgument, "{}:{}: {}", file_name, error.source().begin.line,
                      error.description());
  } catch (const TomlError& error) {
    return make_error(ErrorCode::kInvalidArgument, "{}:{}", file_name, error.what());
  }
}

}  // namespace twinstore
