#pragma once

#include <cstdint>
#include <string_view>

#include "common/result.h"

namespace twinstore {

enum class DiskMode : uint8_t {
  // Syncs to the device.
  kReal,
  // For tests only, with the directory on tmpfs: each disk has the service times of its own SSD or hard
  // disk, and nothing is synced to a device.
  kModelledSsd,
  kModelledHdd,
};

// Accepts "real", "modelled-ssd" (or "modelled") and "modelled-hdd".
Result<DiskMode> parse_disk_mode(std::string_view name);
std::string_view get_disk_mode_name(DiskMode mode);

}  // namespace twinstore
