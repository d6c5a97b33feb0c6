#pragma once

#include <sys/types.h>

#include <filesystem>

#include "common/result.h"

namespace twinstore {

// The body of a lab's `link` process: runs the link emulator until the process is killed. With a non-zero
// `owner_pid`, which must be the parent, it is also the lab's watchdog: when the owner exits, it kills the
// lab's processes, deletes their data and returns.
Result<> run_link_process(const std::filesystem::path& directory, pid_t owner_pid);

}  // namespace twinstore
