#include "common/version.h"

// cmake/source_revision.cmake defines it for the program twinstore alone, so that a commit relinks no other.
extern "C" [[gnu::weak]] const char* twinstore_get_version_suffix();

namespace twinstore {

std::string get_version() {
  return std::string(TWINSTORE_VERSION) +
         (twinstore_get_version_suffix == nullptr ? "" : twinstore_get_version_suffix());
}

FeatureRange get_supported_features() { return {.min_level = 1, .max_level = 1}; }

}  // namespace twinstore
