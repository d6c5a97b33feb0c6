#include "common/process_restart.h"

#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <filesystem>

#include "common/cpu_affinity.h"
#include "common/files.h"

namespace twinstore {

Task create_process_restarter() {
  // Each argument ends with a null byte.
  std::vector<std::string> arguments = absl::StrSplit(read_file("/proc/self/cmdline").value_or(""), '\0');
  arguments.pop_back();
  return [arguments, cpus = get_cpu_affinity()]() mutable {
    std::vector<char*> pointers;
    pointers.reserve(arguments.size() + 1);
    for (std::string& argument : arguments) pointers.push_back(argument.data());
    pointers.push_back(nullptr);
    spdlog::default_logger()->flush();
    std::ignore = set_cpu_affinity(cpus);
    close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_CLOEXEC);
    // The path keeps the process's name. After an upgrade of the package, only the link has this release.
    std::error_code error;
    execv(std::filesystem::read_symlink("/proc/self/exe", error).c_str(), pointers.data());
    execv("/proc/self/exe", pointers.data());
    spdlog::critical("cannot restart the process: {}", get_errno_message());
    std::_Exit(EXIT_FAILURE);
  };
}

}  // namespace twinstore
