#pragma once

#include <string>

#include "common/result.h"
#include "twinstore/wire/scan.pb.h"

namespace twinstore {

// An aggregate reads this many volumes at once, and its token has a key for each.
inline constexpr size_t kMaxAggregateCursorCount = 64;

std::string format_page_token(wire::ScanPosition position);
Result<wire::ScanPosition> parse_page_token(const std::string& token);

}  // namespace twinstore
