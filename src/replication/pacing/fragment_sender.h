#pragma once

#include <atomic>
#include <deque>
#include <limits>
#include <map>
#include <optional>

#include "common/runtime.h"
#include "common/transport.h"
#include "replication/pacing/congestion_window.h"

namespace twinstore {

// Sends fetch replies over one path at a given rate, in fragments that each take a moment of it. Its methods
// but handle_ack() may be called from any thread; the work is done on the thread of `runtime`.
class FragmentSender {
 public:
  static constexpr size_t kMinFragmentBytes = 2 << 10;
  // A reply that waits sends an empty fragment this often, so that its fetch does not time out.
  static constexpr Duration kProgressInterval = 1s;

  // What a CongestionWindow needs from the rest of the node. Rates are in bytes per second.
  struct WindowInputs {
    // The ElapsedClock minus Runtime::now().
    Duration cluster_time_offset{};
    // It is kept at any delay.
    double min_rate = 0;
    // The mean get_window_rate() of the site's active senders.
    double mean_rate = 0;
    // Of the heartbeats across the link.
    Duration heartbeat_jitter{};
  };

  FragmentSender(Runtime& runtime, Transport& transport);

  // Replies go in order of `priority`, lowest first, and then of arrival. A window is shared by the first two
  // targets whose priorities have the same upper 32 bits. `reply` replaces an unfinished one for the same
  // copy.
  void queue_reply(NodeId target, std::string address, uint64_t priority, wire::FetchReply reply);
  void set_rate(double bytes_per_second) { rate_ = bytes_per_second; }
  // Limits the unacknowledged data to what the rate sends in `duration`. By default there is no limit.
  void set_window(Duration duration) { window_ = duration; }
  // With `inputs`, a CongestionWindow replaces that limit, and the rate is only a maximum. Call once per
  // heartbeat interval.
  void adapt_window(std::optional<WindowInputs> inputs);
  // The path is one queue, so every earlier fragment has left it too.
  void handle_ack(uint64_t sequence);

  // The shortest time from a fragment to its acknowledgement since the previous call. Unlike a heartbeat's
  // round trip, it includes the wait in the sender's socket while the path is full.
  std::optional<Duration> take_ack_delay();
  // What the sender can achieve, as of the latest adapt_window().
  [[nodiscard]] double get_window_rate() const { return window_rate_; }
  [[nodiscard]] uint64_t get_sent_bytes() const { return sent_bytes_; }
  [[nodiscard]] uint64_t get_queued_bytes() const { return queued_bytes_; }

 private:
  struct Transfer {
    NodeId target = 0;
    // The reply's routing fields.
    wire::FetchReply head;
    std::string bytes;
    size_t offset = 0;
    // When it was queued, or its latest fragment was sent.
    Time service_time{};
  };

  struct SentFragment {
    // get_sent_bytes() after it.
    uint64_t sequence = 0;
    NodeId target = 0;
    Time send_time{};
    // A reply's last fragment is short. This keeps its round trip from passing for the path's base delay.
    Duration missing_send_time{};
  };

  struct Limits {
    // In bytes per second.
    double rate = 0;
    double window_bytes = std::numeric_limits<double>::infinity();
    size_t fragment_bytes = 0;
    // 0 if fragments are not acknowledged.
    Duration round_trip{};
  };

  [[nodiscard]] Limits get_limits() const;
  [[nodiscard]] bool has_room(const Limits& limits) const;
  [[nodiscard]] bool can_send(const Transfer& transfer) const;
  // Null if none can be sent.
  Transfer* find_next_transfer();
  // Takes those up to `sequence` out of the window.
  void remove_fragments(uint64_t sequence);
  void send_fragments();
  void send_fragment(Transfer& transfer, size_t max_bytes, Duration round_trip);
  void remove_transfers(const std::function<bool(const Transfer&)>& predicate);

  Runtime& runtime_;
  Transport& transport_;
  std::atomic<double> rate_ = 0;
  std::atomic<Duration> window_{};
  std::atomic<Duration> ack_delay_ = Duration::max();
  std::atomic<double> window_rate_ = 0;
  std::atomic<uint64_t> sent_bytes_ = 0;
  std::atomic<uint64_t> queued_bytes_ = 0;

  std::multimap<uint64_t, Transfer> transfers_;
  std::optional<WindowInputs> window_inputs_;
  CongestionWindow congestion_window_;
  std::deque<SentFragment> unacknowledged_;
  uint64_t acknowledged_bytes_ = 0;
  // The bytes that may be sent now; negative after a fragment that exceeded it.
  double credit_bytes_ = 0;
  Time credit_time_{};
  bool is_timer_set_ = false;
};

}  // namespace twinstore
