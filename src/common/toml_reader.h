#pragma once

#include <toml++/toml.h>

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "common/result.h"

namespace twinstore {

// Reads typed fields from one TOML table. A bad field throws an exception, which read_toml() turns into an
// Error. A getter without `default_value` requires the field.
class TomlReader {
 public:
  // `path` names the table in errors, and is empty for the root.
  TomlReader(const toml::table& table, std::string path) : table_(&table), path_(std::move(path)) {}

  [[nodiscard]] bool has_key(const std::string& key) const { return table_->contains(key); }
  [[nodiscard]] std::vector<std::string> list_keys() const;

  std::string get_string(const std::string& key, std::optional<std::string> default_value = {});
  std::string get_address(const std::string& key, std::optional<std::string> default_value = {});
  // Returns the index of the value in `choices`.
  uint32_t get_choice(const std::string& key, const std::vector<std::string>& choices,
                      std::optional<uint32_t> default_value = {});
  int64_t get_integer(const std::string& key, int64_t minimum, int64_t maximum,
                      std::optional<int64_t> default_value = {});
  const toml::array& get_array(const std::string& key);
  // These treat a missing field as empty.
  TomlReader get_table(const std::string& key);
  std::vector<TomlReader> get_tables(const std::string& key);

  // Call after the last getter.
  void reject_unknown_keys() const;
  [[noreturn]] void fail_field(const std::string& key, const std::string& reason) const;
  [[nodiscard]] std::string get_field_path(const std::string& key) const;

 private:
  const toml::node* find_field(const std::string& key, bool is_required);

  const toml::table* table_;
  std::string path_;
  std::set<std::string> known_keys_;
};

// Parses `text`, checks that its `version` is 1, and calls `read_root`.
Result<> read_toml(std::string_view text, std::string_view file_name,
                   const std::function<void(TomlReader&)>& read_root);

}  // namespace twinstore
