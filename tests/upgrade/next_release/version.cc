#include "common/version.h"

namespace twinstore {

std::string get_version() { return "0.0.0-next"; }

FeatureRange get_supported_features() { return {.min_level = 1, .max_level = 2}; }

}  // namespace twinstore
