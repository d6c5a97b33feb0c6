#pragma once

#include <algorithm>
#include <array>
#include <string_view>

namespace twinstore {

// Whether the message of an event may name a key or a token's limits. `token_name` is empty for an automatic
// decision.
inline bool may_event_name_keys(std::string_view code, std::string_view token_name) {
  // The administrative actions whose messages name only hardware, keyspaces, settings and backups.
  constexpr auto kKeylessCodePrefixes =
      std::to_array<std::string_view>({"BACKUP_", "DATA_LOSS_", "DISK", "DRAIN_", "KEYSPACE_", "MIRRORING_",
                                       "NODE_", "SETTINGS_", "SITE_", "UPGRADE_"});
  return !token_name.empty() && std::ranges::none_of(kKeylessCodePrefixes, [&](std::string_view prefix) {
    return code.starts_with(prefix);
  });
}

}  // namespace twinstore
