#pragma once

#include <cstdint>
#include <filesystem>

#include "common/result.h"

namespace twinstore {

// Reserves `port_count` consecutive free loopback ports and returns the first. They lie below the kernel's
// ephemeral range, so no outgoing connection takes one while its process is down. No other lab of this
// user gets them for as long as the file `owner_file` exists.
Result<uint16_t> reserve_ports(uint32_t port_count, const std::filesystem::path& owner_file);

}  // namespace twinstore
