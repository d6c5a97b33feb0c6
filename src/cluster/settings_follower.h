#pragma once

#include <functional>

#include "cluster/cluster_map.h"
#include "common/map_settings.h"
#include "common/runtime.h"

namespace twinstore {

// The settings that are in force in one process: those of its map, or of its file while the map has none.
//
// Processes learn of a change at different times. For one suspicion timeout after it, each therefore keeps
// the shorter heartbeat interval and the longer suspicion timeout, so that none suspects a peer that has the
// other values. The lease duration changes at once, so the map's revision determines it.
class SettingsFollower {
 public:
  // `listener` runs after the settings have changed.
  SettingsFollower(FileSettings file, Runtime& runtime, const ClusterMap& map,
                   std::function<void()> listener);

  // Call after each update of the map, before anything else acts on it.
  void apply_map();

  // The references stay valid, and their values change.
  [[nodiscard]] const Settings& get_settings() const { return settings_; }
  [[nodiscard]] const Timing& get_timing() const { return settings_.timing; }
  // The longest lease that an earlier process of this node may have granted, beside the current duration.
  [[nodiscard]] Duration get_former_lease_duration() const;
  // For the controllers: the values that the file states and the map does not have. While the map has no
  // settings, all values of the file.
  [[nodiscard]] const SettingList& get_reported_values() const { return reported_values_; }

 private:
  void update_reported_values();
  void set_settings(const Settings& settings);

  const FileSettings file_;
  Runtime& runtime_;
  const ClusterMap& map_;
  const std::function<void()> listener_;
  Settings settings_;
  // list_map_settings() at the last change.
  std::vector<std::string> map_values_;
  SettingList reported_values_;
  Lifetime transition_;
};

}  // namespace twinstore
