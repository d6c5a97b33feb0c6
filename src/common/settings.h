#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/control_options.h"
#include "common/timing.h"

namespace twinstore {

// The limit of every timing value.
inline constexpr Duration kMaxTimingValue = 60s;

// The settings that the cluster map gives to every process (docs/settings.md).
struct Settings {
  Timing timing;
  ControlOptions control;
  Duration scrub_interval = std::chrono::days(7);
  // A transaction's outcome is kept at least this long. The default outlasts a weekend of four days.
  Duration outcome_retention = std::chrono::days(5);
  bool is_read_log_required = false;
  // Whether a keyspace doubles its volumes when they grow large.
  bool splits_large_volumes = true;
};

// The text of each value, by the setting's name.
using SettingTexts = std::map<std::string, std::string>;

// One process's topology file. It seeds a new cluster, and otherwise counts only until the map has settings.
struct FileSettings {
  Settings values;
  // The values that the file spells out. It also has `copies_per_site` and `preferred_site`.
  SettingTexts stated_values;
};

struct SettingSpec {
  std::string table;
  std::string key;
  // Empty for an integer. Otherwise a value is an index into it.
  std::vector<std::string> choices;
  int64_t minimum = 0;
  int64_t maximum = 0;
  // Which of two values a cluster adopts if its files disagree.
  bool is_lower_value_safer = false;
  int64_t (*get_value)(const Settings&) = nullptr;
  void (*set_value)(Settings&, int64_t) = nullptr;

  [[nodiscard]] std::string get_name() const { return table + "." + key; }
  [[nodiscard]] std::string format_value(const Settings& settings) const;
  // Empty if `text` is no choice, or no integer in the range.
  [[nodiscard]] std::optional<int64_t> parse_value(std::string_view text) const;
};

std::span<const SettingSpec> list_setting_specs();
// Null if there is none.
const SettingSpec* find_setting_spec(std::string_view name);

// A value that does not fit the other settings.
struct SettingConflict {
  const SettingSpec* spec = nullptr;
  std::string reason;
};

std::optional<SettingConflict> find_setting_conflict(const Settings& settings);

}  // namespace twinstore
