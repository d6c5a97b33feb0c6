#pragma once

#include <cstdint>
#include <string>

namespace twinstore {

// `seconds` since 1970, as "2026-01-31 23:59:59".
std::string format_utc_time(uint64_t seconds);
// "from ... to ... UTC", widened to whole seconds. A `start_micros` of 0 has no start.
std::string format_period(uint64_t start_micros, uint64_t end_micros);

}  // namespace twinstore
