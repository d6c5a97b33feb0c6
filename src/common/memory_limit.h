#pragma once

#include <cstdint>
#include <filesystem>

namespace twinstore {

// The machine's memory, or the lowest limit of this process's cgroup and its ancestors if that is lower. It
// reads /proc and /sys/fs/cgroup under `root`, and understands both cgroup versions.
uint64_t read_memory_limit(const std::filesystem::path& root = "/");

}  // namespace twinstore
