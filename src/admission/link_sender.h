#pragma once

#include <deque>
#include <map>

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
//
// Acknowledgements reveal a burst one round trip late, and a burst in their own direction stalls them. So the
// sender also acts on notices from BurstAnnouncer.
class LinkSender {
 public:
  LinkSender(ControlOptions options, Runtime& runtime, Transport& transport);

  // `priority` is 0 to 3. Lower numbers go first, and give their sender a larger share of the link. Ties
  // go to the lowest volume, so that volumes finish one after another.
  void send_reply(NodeId target, const wire::FetchReply& reply, int priority);
  void handle_ack(NodeId sender, const wire::FragmentAck& ack);
  // A live message of `window_count` times the site's windows is entering the link, in the direction of the
  // data or of the acknowledgements.
  void handle_burst(double window_count, bool is_forward);
  // The sum of get_active_window() over the nodes of this site.
  void set_site_window(size_t bytes) { site_window_ = static_cast<double>(bytes); }
  void tick();

  [[nodiscard]] uint64_t get_sent_bytes() const { return sent_bytes_; }
  [[nodiscard]] bool is_limiting() const { return !transfers_.empty(); }
  // 0 unless the window is in use and follows the delay.
  [[nodiscard]] size_t get_active_window() const;

 private:
  struct Transfer {
    NodeId target = 0;
    // The reply's routing fields.
    wire::FetchReply head;
    std::string bytes;
    size_t offset = 0;
    int priority = 0;
    // When the reply was queued or its latest fragment was sent.
    Time service_time{};
  };

  struct Fragment {
    uint64_t sequence = 0;
    NodeId target = 0;
    size_t bytes = 0;
    Time send_time{};
  };

  // The transit time of a target's acknowledgements through an empty queue, plus the offset of its clock.
  struct ReverseBaseline {
    Duration transit_time{};
    Time update_time{};
  };

  [[nodiscard]] bool has_room() const;
  // Refilling the window would prolong a burst's queue, so single small fragments probe it.
  [[nodiscard]] bool is_probing() const;
  void send_fragments();
  void send_fragment();
  [[nodiscard]] size_t get_fragment_bytes() const;
  [[nodiscard]] Duration get_delay_target() const;
  // Fragments are spaced so that one window takes this long.
  [[nodiscard]] Duration get_window_interval() const;
  Duration measure_forward_delay(const Fragment& fragment, const wire::FragmentAck& ack);
  void adjust_window(const Fragment& fragment, const wire::FragmentAck& ack);

  const ControlOptions options_;
  Runtime& runtime_;
  Transport& transport_;
  // Least recently served first.
  std::deque<Transfer> transfers_;
  size_t queued_bytes_ = 0;
  std::deque<Fragment> in_flight_;
  size_t in_flight_bytes_ = 0;
  uint64_t next_sequence_;
  double window_;
  double site_window_ = 0;
  // The latest fragment met a long queue that no notice had announced.
  bool is_behind_burst_ = false;
  RollingMinimum round_trip_time_;
  std::map<NodeId, ReverseBaseline> reverse_baselines_;
  Time forward_burst_start_time_{};
  Time forward_burst_end_time_{};
  // Until then a burst holds up the acknowledgements, so the window does not apply.
  Time reverse_burst_end_time_{};
  Time next_send_time_{};
  bool is_timer_set_ = false;
  uint64_t sent_bytes_ = 0;
  Lifetime lifetime_;
};

}  // namespace twinstore
