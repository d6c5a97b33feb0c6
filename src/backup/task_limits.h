#pragma once

#include "common/runtime.h"

namespace twinstore {

// A command gives up on a node that does not answer a poll within this time.
inline constexpr Duration kTaskPollTimeout = 5s;
// A node stops a task that has not been polled for this long, so within 15 s of its command's end.
inline constexpr Duration kTaskLease = 12s;
static_assert(kTaskLease > 2 * kTaskPollTimeout);

// A command moves a task that has made no progress for the timeout of its calls, and at least for this long.
inline constexpr Duration kMinTaskProgressTimeout = 15s;

// The tasks that one node runs: for one command, and in all. Each takes up to about 200 MB of memory.
inline constexpr int kMaxCommandTaskCount = 4;
inline constexpr int kMaxNodeTaskCount = 8;
static_assert(kMaxNodeTaskCount >= 2 * kMaxCommandTaskCount, "a restore runs beside a follower");

}  // namespace twinstore
