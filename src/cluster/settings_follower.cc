#include "cluster/settings_follower.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/settings_adoption.h"

namespace twinstore {

SettingsFollower::SettingsFollower(FileSettings file, Runtime& runtime, const ClusterMap& map,
                                   std::function<void()> listener)
    : file_(std::move(file)),
      runtime_(runtime),
      map_(map),
      listener_(std::move(listener)),
      settings_(file_.values) {
  update_reported_values();
}

void SettingsFollower::apply_map() {
  const wire::ClusterSettings& row = map_.get_settings();
  std::vector<std::string> values;
  for (const v1::Setting& setting : list_map_settings(row)) values.push_back(setting.value());
  if (values == map_values_) return;
  const bool is_first_map = std::exchange(map_values_, std::move(values)).empty();
  update_reported_values();
  transition_.reset();
  const Settings target = row.values().empty() ? file_.values : parse_settings(row.values());
  if (is_first_map) return set_settings(target);

  Settings interim = target;
  Timing& timing = interim.timing;
  timing.heartbeat_interval = std::min(timing.heartbeat_interval, settings_.timing.heartbeat_interval);
  timing.suspicion_timeout = std::max(timing.suspicion_timeout, settings_.timing.suspicion_timeout);
  runtime_.schedule(timing.suspicion_timeout, transition_.bind([this, target] { set_settings(target); }));
  set_settings(interim);
}

Duration SettingsFollower::get_former_lease_duration() const {
  const wire::ClusterSettings& row = map_.get_settings();
  if (!row.has_former_lease()) return 0ns;
  const Duration duration = row.former_lease().duration_ms() * 1ms;
  return row.former_lease().includes_files() ? std::max(duration, file_.values.timing.lease_duration)
                                             : duration;
}

void SettingsFollower::update_reported_values() {
  const wire::ClusterSettings& row = map_.get_settings();
  if (row.values().empty()) {
    reported_values_ = format_settings(file_.values);
    return;
  }
  reported_values_.Clear();
  const bool is_adopting = is_adoption_open(map_);
  const Settings map_settings = parse_settings(row.values());
  for (const v1::Setting& setting : list_map_settings(row)) {
    const SettingSpec* spec = find_setting_spec(setting.name());
    if (is_adopting && spec != nullptr &&
        is_safer_value(*spec, spec->get_value(file_.values), map_settings)) {
      (*reported_values_.Add() = setting).set_value(spec->format_value(file_.values));
      continue;
    }
    const auto stated = file_.stated_values.find(setting.name());
    if (stated == file_.stated_values.end() || stated->second == setting.value()) continue;
    spdlog::warn("ignoring {} = {} in topology.toml: the cluster map has {}", setting.name(), stated->second,
                 setting.value());
    (*reported_values_.Add() = setting).set_value(stated->second);
  }
}

void SettingsFollower::set_settings(const Settings& settings) {
  settings_ = settings;
  listener_();
}

}  // namespace twinstore
