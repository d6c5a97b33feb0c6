#pragma once

// The map's feature level says which formats the cluster uses, on disks and between processes. A release uses
// a new format only while get_feature_level() is at least that format's level, so it can be rolled back until
// `upgrade finalize` raises the level. CONTRIBUTING.md has the rules for adding one.

#include <algorithm>
#include <functional>
#include <string>

#include "common/version.h"
#include "twinstore/wire/cluster.pb.h"

namespace twinstore {

// EX_CONFIG of sysexits.h. The systemd units do not restart a process that exits with it.
inline constexpr int kExitUnsupportedFeatureLevel = 78;

inline uint32_t get_feature_level(const wire::ClusterSettings& settings) {
  return std::max(settings.feature_level(), 1U);
}

// Logs `reason`, and exits with kExitUnsupportedFeatureLevel.
[[noreturn]] void exit_unsupported_process(const std::string& reason);

// What one process supports. The simulator runs several releases in one program.
struct FeatureSupport {
  uint32_t max_level = get_supported_features().max_level;
  std::function<void(const std::string& reason)> stop_process = exit_unsupported_process;

  // Stops the process and returns false if `settings`, which come from `source`, have a higher level.
  bool require_support(const wire::ClusterSettings& settings, std::string_view source) const;
};

}  // namespace twinstore
