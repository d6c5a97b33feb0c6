#pragma once

#include <cstdint>
#include <string>

#include "common/result.h"

namespace twinstore {

// `seconds` since 1970, as "2026-01-31 23:59:59".
std::string format_utc_time(uint64_t seconds);
// Converts "2026-01-31T23:59:59Z" to seconds since 1970. It also accepts an offset in place of the Z, and a
// date alone, which means its start in UTC.
Result<int64_t> parse_utc_time(const std::string& text);
// "from ... to ... UTC", widened to whole seconds. A `start_micros` of 0 has no start.
std::string format_period(uint64_t start_micros, uint64_t end_micros);

}  // namespace twinstore
