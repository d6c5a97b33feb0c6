#pragma once

#include <string>

namespace twinstore {

// The release of this program, such as "0.1.0".
std::string get_version();

}  // namespace twinstore
