#pragma once

#include "common/runtime.h"
#include "transaction/staging/staged_value.h"

namespace twinstore {

// The commands of the log entry of a direct commit. If it has large values, each disk writes those once, for
// its log and its cells. Otherwise it is compressed. `staged_values` are those that were staged before.
std::string make_direct_entry(const wire::Commit& commit, const ValueOffsets& staged_values,
                              Runtime& runtime);

}  // namespace twinstore
