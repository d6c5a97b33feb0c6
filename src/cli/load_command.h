#pragma once

#include "twinstore/v1/monitor.pb.h"

namespace twinstore {

// The line "Load" of `twinstore status`: the conflict rate, the busiest office and the first keys.
std::string summarize_load(const v1::LoadProfile& load);

// Such as "1.5 GiB".
std::string format_size(double bytes);

}  // namespace twinstore
