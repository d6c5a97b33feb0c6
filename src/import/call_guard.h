#pragma once

#include <functional>

#include "common/result.h"

namespace twinstore {

// Runs before each call to the cluster, also before the retry of a busy refusal, and on any thread. If it
// fails, the call is not made, and has that error.
using CallGuard = std::function<Result<>()>;

inline Result<> allow_call() { return {}; }

}  // namespace twinstore
