#pragma once

#include <algorithm>

#include "cluster/cluster_map.h"
#include "common/settings.h"

// A map from before release 0.3.0 has no settings, and adopts the safest values of the topology files.
namespace twinstore {

inline constexpr std::string_view kAdoptionEventCode = "SETTINGS_ADOPTED";

// Whether the map's settings come from the files, and some node's file may not have been counted. An
// operator's change ends that.
inline bool is_adoption_open(const ClusterMap& map) {
  const wire::ClusterSettings& row = map.get_settings();
  return row.former_lease().includes_files() &&
         std::ranges::any_of(map.get_events(), [&](const wire::Event& event) {
           return event.revision() == row.values_revision() && event.code() == kAdoptionEventCode;
         });
}

inline bool is_safer_value(const SettingSpec& spec, int64_t value, const Settings& settings) {
  return spec.is_lower_value_safer ? value < spec.get_value(settings) : value > spec.get_value(settings);
}

}  // namespace twinstore
