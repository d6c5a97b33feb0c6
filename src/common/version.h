#pragma once

#include <cstdint>
#include <string>

namespace twinstore {

// The release of this program, such as "0.3.0". A build from a Git checkout adds "+" and the commit.
std::string get_version();

// The feature levels of the clusters in which a release can run. See cluster/feature_level.h.
struct FeatureRange {
  uint32_t min_level = 0;
  uint32_t max_level = 0;
};

FeatureRange get_supported_features();

}  // namespace twinstore
