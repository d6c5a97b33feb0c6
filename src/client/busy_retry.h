#pragma once

#include <algorithm>
#include <functional>
#include <thread>

#include "common/result.h"

namespace twinstore {

// Whether the same read may succeed later.
inline bool is_transient(const Error& error) {
  return error.code == ErrorCode::kUnavailable || error.code == ErrorCode::kResourceExhausted ||
         error.code == ErrorCode::kDeadlineExceeded || error.code == ErrorCode::kUnknown;
}

// Receives a busy refusal, and returns whether to retry.
using BusyHandler = std::function<bool(const Error&)>;

// Repeats `call`, which returns a Result, while the cluster refuses it as busy and `should_retry` agrees. It
// sleeps for the refusal's retry delay in between. The refusal of a full disk is returned at once.
template <typename Call>
auto retry_while_busy(const Call& call, const BusyHandler& should_retry) {
  constexpr uint32_t kMinRetryDelayMs = 100;
  while (true) {
    auto result = call();
    if (result) return result;
    const Error& error = result.error();
    if (error.code != ErrorCode::kResourceExhausted || error.is_disk_full || !should_retry(error))
      return result;
    std::this_thread::sleep_for(std::chrono::milliseconds(std::max(error.retry_after_ms, kMinRetryDelayMs)));
  }
}

}  // namespace twinstore
