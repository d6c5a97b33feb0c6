#pragma once

#include <filesystem>
#include <memory>

#include "common/result.h"
#include "common/state_file.h"

namespace twinstore {

// Opens a versioned, checksummed StateFile that its own thread writes. A missing file is empty; a damaged
// one is an error. The destructor waits up to one second for the last value to be written.
Result<std::unique_ptr<StateFile>> open_state_file(const std::filesystem::path& path);

}  // namespace twinstore
