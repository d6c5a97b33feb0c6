#include "common/map_settings.h"

#include <algorithm>

namespace twinstore {
namespace {

void add_setting(SettingList& list, std::string_view name, std::string value) {
  v1::Setting& setting = *list.Add();
  setting.set_name(std::string(name));
  setting.set_value(std::move(value));
}

}  // namespace

SettingList format_settings(const Settings& settings) {
  SettingList list;
  for (const SettingSpec& spec : list_setting_specs())
    add_setting(list, spec.get_name(), spec.format_value(settings));
  return list;
}

Settings parse_settings(const SettingList& list) {
  Settings settings;
  for (const v1::Setting& setting : list) {
    const SettingSpec* spec = find_setting_spec(setting.name());
    if (spec == nullptr) continue;
    if (const std::optional<int64_t> value = spec->parse_value(setting.value()))
      spec->set_value(settings, *value);
  }
  return settings;
}

SettingList list_map_settings(const wire::ClusterSettings& row) {
  SettingList list = row.values();
  if (row.site_names().empty()) return list;
  add_setting(list, kCopiesPerSiteName, std::to_string(row.copies_per_site()));
  add_setting(list, kPreferredSiteName, row.site_names(static_cast<int>(row.preferred_site())));
  return list;
}

void store_settings(const Settings& settings, Revision revision, wire::ClusterSettings& row) {
  const Duration former_duration = parse_settings(row.values()).timing.lease_duration;
  if (!row.values().empty() && settings.timing.lease_duration < former_duration)
    record_former_lease(former_duration, revision, row);
  SettingList values = format_settings(settings);
  // The settings of a later release survive a change by this one.
  for (const v1::Setting& setting : row.values()) {
    if (find_setting_spec(setting.name()) == nullptr) *values.Add() = setting;
  }
  *row.mutable_values() = std::move(values);
  row.set_values_revision(revision);
}

void record_former_lease(Duration duration, Revision revision, wire::ClusterSettings& row) {
  wire::FormerLease& lease = *row.mutable_former_lease();
  lease.set_duration_ms(std::max<int64_t>(lease.duration_ms(), duration / 1ms));
  lease.set_end_revision(revision);
}

}  // namespace twinstore
