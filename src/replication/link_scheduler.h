#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <map>
#include <set>

#include "cluster/cluster_map.h"
#include "common/elapsed_clock.h"
#include "common/rolling_minimum.h"
#include "replication/in_flight_messages.h"
#include "replication/lease_table.h"
#include "replication/pacing/transfer_window.h"

namespace twinstore {

// Sends the requests and replies of reads. Large ones for the other site wait here, and cross the link in
// fragments under a TransferWindow, so that mirroring never queues behind them. MessageAssembler receives
// those.
//
// The waiting messages form flows, which share the window by weighted fair queueing.
class LinkScheduler {
 public:
  struct Route {
    NodeId receiver = 0;
    // A large message that is paced takes a bulk lane instead of kData.
    Lane lane = Lane::kData;
    WorkClass priority = WorkClass::kCounter;
    // Messages of one priority get equal shares by this: the hash of an office, or else a node's id.
    uint32_t share_id = receiver;
    // The message is dropped if it has not been sent by then. Absent if only the receiver knows it.
    std::optional<Time> deadline = std::nullopt;
  };
  using Ids = std::span<const InFlightMessages::Id>;

  LinkScheduler(NodeId node, Runtime& runtime, Transport& transport, const ClusterMap& map,
                const LeaseTable& leases, const ElapsedClock& elapsed_clock, InFlightMessages& in_flight)
      : node_(node),
        runtime_(runtime),
        transport_(transport),
        map_(map),
        leases_(leases),
        elapsed_clock_(elapsed_clock),
        in_flight_(in_flight) {}

  // `read` is a wire::ScanRead or wire::ChangeRead. Its reply then takes the share of the office, and is
  // dropped after `timeout`.
  template <typename Read>
  static void set_caller(Read& read, uint32_t office_hash, Duration timeout) {
    read.set_office_hash(office_hash);
    read.set_timeout_ms(std::max<int64_t>(1, timeout / 1ms));
  }
  // For the reply to such a `read`. Those of a scrub and of release 0.3.0 have no caller.
  template <typename Read>
  [[nodiscard]] Route make_reply_route(NodeId receiver, Lane lane, const Read& read) const {
    Route route{receiver, lane, static_cast<WorkClass>(read.priority())};
    if (read.timeout_ms() == 0) return route;
    route.share_id = read.office_hash();
    route.deadline = runtime_.now() + read.timeout_ms() * 1ms;
    return route;
  }
  [[nodiscard]] bool is_paced(NodeId receiver, const wire::PeerMessage& message) const;
  // False if `message` would wait so long that its read should get make_refusal() instead.
  [[nodiscard]] bool has_room(const Route& route, const wire::PeerMessage& message) const;
  static Error make_refusal();
  // InFlightMessages contains `ids` until the message has arrived or is lost.
  void send_message(const Route& route, Ids ids, const wire::PeerMessage& message);
  // Drops what has not been sent of the message with `id`.
  void cancel_message(const InFlightMessages::Id& id);

  [[nodiscard]] TransferWindow::Path describe_path(NodeId receiver) const;

  void handle_heartbeat(NodeId sender, const wire::Heartbeat& heartbeat);
  void handle_ack(const wire::MessageFragmentAck& ack);
  void tick();

 private:
  struct FlowId {
    WorkClass priority{};
    // An office's small messages pass its own large ones.
    bool is_large = false;
    uint32_t share_id = 0;

    auto operator<=>(const FlowId&) const = default;
  };

  struct Connection {
    NodeId receiver = 0;
    Lane lane{};

    auto operator<=>(const Connection&) const = default;
  };

  struct Message {
    uint64_t id = 0;
    Connection connection;
    Time deadline{};
    std::vector<InFlightMessages::Id> ids;
    std::string bytes;
    size_t offset = 0;
  };

  struct Flow {
    std::deque<Message> messages;
    size_t queued_bytes = 0;
    // Advances by the bytes sent, divided by the flow's weight. The flow with the lowest goes next.
    double virtual_time = 0;
  };

  struct Fragment {
    Connection connection;
    size_t bytes = 0;
    Time send_time{};
    // Transport::get_accepted_bytes() just after it.
    uint64_t end_offset = 0;
    // It blocks its connection, and has left the window so that the others can go on.
    bool is_late = false;
  };
  using FragmentMap = std::map<uint64_t, Fragment>;

  static FlowId make_flow_id(const Route& route, size_t bytes);
  // The queued bytes that would be sent before the end of a new message of `bytes`.
  [[nodiscard]] double count_preceding_bytes(const FlowId& flow_id, size_t bytes) const;
  [[nodiscard]] bool is_unreachable(NodeId node) const {
    return leases_.get_unreachable_duration(node) > 0ns;
  }
  // Saves the copies of a message that need not wait. An empty fragment follows it, for the acknowledgement.
  bool try_send_whole(Connection connection, Ids ids, const wire::PeerMessage& message);
  void send_fragments();
  // Returns false if no message can be sent.
  bool send_next_fragment();
  void send_fragment(Flow& flow, Message& message, size_t bytes);
  // The fragment takes `bytes` of the window.
  void transmit_fragment(Connection connection, Ids ids, wire::PeerMessage& envelope, size_t bytes);
  void dequeue_bytes(Flow& flow, const Message& message, size_t bytes);
  void remove_fragment(FragmentMap::iterator entry);
  void expire_fragments(Time now);
  void drop_messages(absl::FunctionRef<bool(const Message&)> is_obsolete);
  void measure_rate(Time now);

  const NodeId node_;
  Runtime& runtime_;
  Transport& transport_;
  const ClusterMap& map_;
  const LeaseTable& leases_;
  const ElapsedClock& elapsed_clock_;
  InFlightMessages& in_flight_;
  std::set<NodeId> fragment_receivers_;
  // Of messages and fragments. The random start tells them from those of an earlier process.
  uint64_t next_id_ = leases_.get_process_id();

  // None is empty.
  std::map<FlowId, Flow> flows_;
  double virtual_time_ = 0;
  size_t queued_bytes_ = 0;
  std::map<NodeId, size_t> queued_bytes_by_receiver_;

  // Of the heartbeats across the link.
  RollingMinimum min_round_trip_{10s};
  JitterMeter jitter_;
  TransferWindow window_;
  // By sequence number.
  FragmentMap unacknowledged_fragments_;
  // Of those that are not late.
  size_t window_bytes_ = 0;
  // One entry for each that is late.
  std::multiset<Connection> blocked_connections_;

  // In bytes per second. Absent unless messages have recently waited for the window throughout a sample.
  std::optional<double> rate_;
  Time rate_expiry_{};
  Time sample_start_time_{};
  size_t sample_bytes_ = 0;
};

}  // namespace twinstore
