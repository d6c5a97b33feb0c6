#pragma once

#include <deque>

#include "admission/rolling_minimum.h"
#include "common/control_options.h"
#include "common/transport.h"

namespace twinstore {

// Sends this node's resynchronization data over the inter-site link, in small fragments under one window.
//
// The window stops the data the moment live traffic builds a queue, and it is sized so that the link's
// queueing delay is below a target for about a quarter of the fragments. That low quantile is the standing
// queue, which bursts of live traffic do not move. Every sender aims at the same delay, so together they
// share one budget without exchanging messages.
class LinkSender {
 public:
  LinkSender(ControlOptions options, Runtime& runtime, Transport& transport);

  // A sender that holds data of a volume on its last copy takes a larger share of the link.
  void send_reply(NodeId target, const wire::FetchReply& reply, bool is_last_copy);
  void handle_ack(NodeId sender, const wire::FragmentAck& ack);
  void tick();

  [[nodiscard]] uint64_t get_sent_bytes() const { return sent_bytes_; }
  [[nodiscard]] bool is_limiting() const { return !transfers_.empty(); }

 private:
  struct Transfer {
    NodeId target = 0;
    // The reply's routing fields.
    wire::FetchReply head;
    std::string bytes;
    size_t offset = 0;
    bool is_last_copy = false;
  };

  struct Fragment {
    uint64_t sequence = 0;
    NodeId target = 0;
    size_t bytes = 0;
    Time send_time{};
  };

  [[nodiscard]] bool has_room() const;
  void send_fragments();
  void send_fragment();
  void adjust_window(size_t acked_bytes, Duration round_trip_time, Duration receiver_delay);

  const ControlOptions options_;
  Runtime& runtime_;
  Transport& transport_;
  // Served in turn, so that every fetch makes progress.
  std::deque<Transfer> transfers_;
  size_t queued_bytes_ = 0;
  std::deque<Fragment> in_flight_;
  size_t in_flight_bytes_ = 0;
  uint64_t next_sequence_;
  double window_;
  // The latest fragment met a long queue. Refilling the window would prolong it, so single fragments probe
  // it.
  bool is_behind_burst_ = false;
  RollingMinimum round_trip_time_;
  Time next_send_time_{};
  bool is_timer_set_ = false;
  uint64_t sent_bytes_ = 0;
  Lifetime lifetime_;
};

}  // namespace twinstore
