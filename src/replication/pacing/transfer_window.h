#pragma once

#include "replication/pacing/congestion_window.h"

namespace twinstore {

// The bytes of clients' large reads, or of their large values, that one node may have in flight across the
// link. It adapts a CongestionWindow to senders that start and stop, and that know nothing of each other.
//
// A transfer starts with this node's share of the link's queue, at the capacity that earlier acknowledgements
// have proved. So all nodes of a site may start at once, as they do for a read of many volumes.
// journal/decisions/transfer-window.md has the measurements.
class TransferWindow {
 public:
  static constexpr size_t kMaxFragmentBytes = size_t{256} << 10;

  // What the heartbeats tell about the path to the receiver. They wait in the link's queue, but not in the
  // event loops.
  struct Path {
    Duration round_trip{};
    // Of the last 10 to 20 s.
    Duration min_round_trip{};
    // The nodes of the sender's site, which share the link.
    size_t sender_count = 1;
    // See JitterMeter.
    Duration jitter{};
  };

  struct Acknowledgement {
    size_t bytes = 0;
    Time send_time{};
    // The sum of the queueing delays of both event loops.
    Duration loop_delay{};
    // The ElapsedClock's reading.
    Duration cluster_time{};
    Path path;
  };

  TransferWindow();

  // Call before each series of fragments.
  void start_sending(Time now);
  // Call after it.
  void finish_sending(size_t unacknowledged_bytes, Time now);
  void handle_ack(const Acknowledgement& ack, Time now);

  [[nodiscard]] size_t get_bytes() const { return window_.get_bytes(); }
  [[nodiscard]] size_t get_fragment_bytes() const;
  [[nodiscard]] Duration get_mean_round_trip() const { return window_.get_mean_round_trip(); }

 private:
  // The state before the decreases that have followed each other since the last increase.
  struct Peak {
    double window_bytes = 0;
    double share_bytes = 0;
    Duration base_delay{};
    // The longest round trip since then that a heartbeat has confirmed.
    Duration max_round_trip{};
  };

  void update_share(const Acknowledgement& ack, Time now);
  // Drains a long queue at once, and reverts the decreases if the delay proves to be no queue.
  void handle_delay(Duration round_trip, Duration noise, double previous_bytes);

  CongestionWindow window_;
  // The link's queue stays within its limit if every node of the site sends this much at once.
  double share_bytes_;
  std::optional<Peak> peak_;
  // Since when nothing is in flight.
  std::optional<Time> idle_time_;
  bool is_noisy_ = false;
  Time ack_time_{};
  // The acknowledged fragments that were sent at about the same time.
  Time burst_time_{};
  size_t burst_bytes_ = 0;
};

}  // namespace twinstore
