#include "cluster/feature_level.h"

#include <spdlog/spdlog.h>

#include <cstdlib>

namespace twinstore {

void exit_unsupported_process(const std::string& reason) {
  spdlog::critical("{}", reason);
  // Nothing is acknowledged before it is durable, so skipping the cleanup loses no data.
  std::_Exit(kExitUnsupportedFeatureLevel);
}

bool FeatureSupport::require_support(const wire::ClusterSettings& settings, std::string_view source) const {
  if (get_feature_level(settings) <= max_level) return true;
  stop_process(
      fmt::format("{} has feature level {}, and release {} supports at most level {}. An upgrade has been "
                  "finalized, so it "
                  "cannot be rolled back: install the release that `twinstore upgrade status` shows for the "
                  "other processes",
                  source, get_feature_level(settings), get_version(), max_level));
  return false;
}

}  // namespace twinstore
