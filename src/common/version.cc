#include "common/version.h"

namespace twinstore {

std::string get_version() { return TWINSTORE_VERSION; }

}  // namespace twinstore
