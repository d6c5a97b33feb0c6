#pragma once

#include <string>

#include "common/result.h"
#include "twinstore/wire/scan.pb.h"

namespace twinstore {

std::string format_page_token(wire::ScanPosition position);
Result<wire::ScanPosition> parse_page_token(const std::string& token);

}  // namespace twinstore
