#pragma once

#include "common/rolling_minimum.h"

namespace twinstore {

// The bytes of clients' large transfers that one sender may have in flight across the link. It reaches a fast
// link's rate within a few round trips, and keeps the link's queue short.
class TransferWindow {
 public:
  struct Acknowledgement {
    size_t bytes = 0;
    Duration round_trip{};
    // The sum of the queueing delays of both event loops.
    Duration loop_delay{};
    // The latest one to the same peer. Heartbeats wait in the link's queue, but not in the event loops.
    Duration heartbeat_round_trip{};
  };

  // Call before each series of fragments. An idle window returns to its initial size.
  void start_sending(Time now);
  // Call after it.
  void finish_sending(size_t unacknowledged_bytes, Time now);
  void handle_ack(const Acknowledgement& ack, Time now);

  [[nodiscard]] size_t get_bytes() const { return bytes_; }
  [[nodiscard]] size_t get_fragment_bytes() const;
  [[nodiscard]] Duration get_last_round_trip() const { return last_round_trip_; }

  static constexpr size_t kMaxFragmentBytes = size_t{256} << 10;

 private:
  size_t bytes_ = 0;
  bool is_full_ = false;
  Time expiry_ = Time::min();
  RollingMinimum min_round_trip_;
  Duration last_round_trip_{};
};

}  // namespace twinstore
