#include "replication/pacing/transfer_window.h"

namespace twinstore {
namespace {

constexpr size_t kMinFragmentBytes = size_t{16} << 10;
constexpr size_t kMinWindowBytes = 2 * kMinFragmentBytes;
constexpr size_t kInitialWindowBytes = TransferWindow::kMaxFragmentBytes;
// Fills 10 Gb/s at a round trip of 13 ms.
constexpr size_t kMaxWindowBytes = size_t{16} << 20;
// The window doubles in each round trip below this queueing delay, and halves in each above it.
constexpr Duration kTargetDelay = 25ms;
constexpr Duration kIdleTimeout = 1s;
// A loop's queueing delay is the mean wait for its next turn, which is half a turn. A fragment waits that
// long for its turn, and its acknowledgement for the end of the following one.
constexpr int kLoopDelayFactor = 4;

}  // namespace

void TransferWindow::start_sending(Time now) {
  if (now >= expiry_) bytes_ = kInitialWindowBytes;
}

void TransferWindow::finish_sending(size_t unacknowledged_bytes, Time now) {
  is_full_ = unacknowledged_bytes >= bytes_;
  if (unacknowledged_bytes != 0) expiry_ = now + kIdleTimeout;
}

void TransferWindow::handle_ack(const Acknowledgement& ack, Time now) {
  last_round_trip_ = ack.round_trip;
  const Duration delay = min_round_trip_.add_sample(ack.round_trip, now);
  // A busy event loop explains a delay only as far as the heartbeats do not share it.
  const Duration heartbeat_delay = std::min(delay, ack.heartbeat_round_trip - min_round_trip_.get_minimum());
  if (std::max(delay - kLoopDelayFactor * ack.loop_delay, heartbeat_delay) > kTargetDelay) {
    bytes_ = std::max(kMinWindowBytes, bytes_ - std::min(bytes_, ack.bytes) / 2);
  } else if (is_full_) {
    bytes_ = std::min(kMaxWindowBytes, bytes_ + ack.bytes);
  }
}

size_t TransferWindow::get_fragment_bytes() const {
  return std::clamp(bytes_ / 2, kMinFragmentBytes, kMaxFragmentBytes);
}

}  // namespace twinstore
