#include "import/transfer_window.h"

#include <algorithm>

#include "common/connect_protocol.h"

namespace twinstore {
namespace {

constexpr size_t kInitialWindowBytes = size_t{512} << 10;
// The link may become this many times slower before a call times out.
constexpr int kTimeoutDivisor = 8;

}  // namespace

TransferWindow::TransferWindow(Duration call_timeout)
    : target_duration_(std::min(call_timeout, kMaxTimeout) / kTimeoutDivisor),
      window_bytes_(kInitialWindowBytes) {}

Result<TransferWindow::Transfer> TransferWindow::start_transfer(size_t byte_count) {
  std::unique_lock lock(mutex_);
  const uint64_t initial_timeout_count = timeout_count_;
  transfer_finished_.wait(
      lock, [&] { return in_flight_bytes_ == 0 || in_flight_bytes_ + byte_count <= window_bytes_; });
  if (timeout_count_ != initial_timeout_count) return tl::unexpected(last_timeout_);
  in_flight_bytes_ += byte_count;
  return Transfer{byte_count, std::chrono::steady_clock::now(), delivered_bytes_};
}

void TransferWindow::finish_transfer(const Transfer& transfer, const Error* error) {
  const std::scoped_lock lock(mutex_);
  in_flight_bytes_ -= transfer.byte_count;
  if (error == nullptr) {
    delivered_bytes_ += transfer.byte_count;
    const std::chrono::duration<double> duration =
        std::max<Duration>(std::chrono::steady_clock::now() - transfer.start_time, 1ms);
    const auto sample_bytes = static_cast<double>(delivered_bytes_ - transfer.delivered_bytes_at_start);
    // The window at most doubles per round trip, because a shaped link passes a first burst at a higher rate.
    window_bytes_ = std::min(window_bytes_ + transfer.byte_count,
                             static_cast<size_t>(sample_bytes * (target_duration_ / duration)));
  } else if (error->code == ErrorCode::kDeadlineExceeded || error->code == ErrorCode::kUnavailable ||
             error->code == ErrorCode::kUnknown) {
    ++timeout_count_;
    last_timeout_ = *error;
  }
  transfer_finished_.notify_all();
}

}  // namespace twinstore
