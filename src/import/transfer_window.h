#pragma once

#include <chrono>
#include <condition_variable>
#include <mutex>

#include "common/result.h"
#include "common/runtime.h"

namespace twinstore {

// Limits the bytes of concurrent calls to what the link transfers in a fraction of their timeout. Otherwise
// calls that share a slow link would all time out together. Thread-safe.
class TransferWindow {
 public:
  explicit TransferWindow(Duration call_timeout);

  // Waits until `byte_count` fits the window or no other call is in flight, and returns the Result of `call`.
  // If another call gets no answer meanwhile, it returns that error instead of waiting for a timeout of its
  // own.
  template <typename Call>
  std::invoke_result_t<Call> run_call(size_t byte_count, const Call& call) {
    const Result<Transfer> transfer = start_transfer(byte_count);
    if (!transfer) return tl::unexpected(transfer.error());
    auto result = call();
    finish_transfer(*transfer, result ? nullptr : &result.error());
    return result;
  }

 private:
  struct Transfer {
    size_t byte_count = 0;
    std::chrono::steady_clock::time_point start_time;
    uint64_t delivered_bytes_at_start = 0;
  };

  Result<Transfer> start_transfer(size_t byte_count);
  void finish_transfer(const Transfer& transfer, const Error* error);

  const Duration target_duration_;
  std::mutex mutex_;
  std::condition_variable transfer_finished_;
  size_t window_bytes_;
  size_t in_flight_bytes_ = 0;
  uint64_t delivered_bytes_ = 0;
  uint64_t timeout_count_ = 0;
  Error last_timeout_{};
};

}  // namespace twinstore
