#pragma once

#include <array>
#include <map>
#include <memory>
#include <vector>

#include "common/transport.h"
#include "net/frame_decoder.h"
#include "sim/machine.h"

namespace twinstore::sim {

struct NetworkOptions {
  // One way.
  Duration local_latency = 100us;
  Duration link_latency = 1500us;
  Duration witness_latency = 5ms;
  // One FIFO per direction between the two data sites.
  int64_t link_bytes_per_second = 25'000'000;
  // Data beyond this much of the queue waits at its senders, as with TCP, so control messages overtake it.
  Duration link_buffer = Duration::max();
  // A longer message to another process is dropped, as by the real transport.
  size_t max_message_bytes = kMaxFrameBytes;
};

// A fault of the messages from any of `sources` to any of `targets`.
struct NetworkFault {
  std::vector<PeerId> sources;
  std::vector<PeerId> targets;
  // Also affects the opposite direction.
  bool is_symmetric = true;
  // Empty selects every message.
  std::function<bool(const wire::PeerMessage&)> selector;

  // Keeps the messages, and delivers them in order when the fault ends, as TCP does after a short cut.
  bool is_buffering = false;
  double loss_probability = 0;
  double duplicate_probability = 0;
  // Such a message is delayed by up to `max_reorder_delay`, and later ones overtake it.
  double reorder_probability = 0;
  Duration max_reorder_delay = 2s;
  Duration extra_latency{};
};

using FaultId = uint64_t;

// Carries peer messages between the machines of a cluster.
class Network {
 public:
  using Observer = std::function<void(PeerId sender, PeerId receiver, const wire::PeerMessage&)>;

  Network(World& world, NetworkOptions options);
  ~Network();

  // The transport is valid for the network's lifetime.
  Transport& add_machine(Machine& machine);
  // Null while the machine has no process. A message may reach a process that started after it was sent.
  void set_handler(PeerId peer, PeerHandler* handler);
  // Sees every message when it is sent.
  void add_observer(Observer observer) { observers_.push_back(std::move(observer)); }

  // Messages that are already queued keep their arrival times.
  void set_link_rate(int64_t bytes_per_second) { options_.link_bytes_per_second = bytes_per_second; }

  FaultId add_fault(NetworkFault fault);
  // Has no effect if the fault has already ended.
  void remove_fault(FaultId id);
  void remove_all_faults();

  // Whether no fault stops all messages in either direction.
  [[nodiscard]] bool is_connected(PeerId first, PeerId second) const;
  // The earliest time at which a control message was sent that arrives at `arrival_time` or later.
  [[nodiscard]] Time find_earliest_send_time(Time arrival_time) const;
  Duration draw_latency(SiteId source, SiteId target);

 private:
  class Endpoint;
  struct Packet {
    PeerId sender;
    PeerId receiver;
    Lane lane;
    wire::PeerMessage message;
    Time send_time;
  };
  struct ActiveFault {
    NetworkFault fault;
    std::vector<Packet> buffered;
  };

  void send(Packet packet);
  void route(Packet packet);
  void schedule_delivery(Packet packet, Duration delay);
  Duration reserve_link(const Packet& packet);
  void trace_packet(const char* action, const Packet& packet) const;

  World& world_;
  NetworkOptions options_;
  std::map<PeerId, std::unique_ptr<Endpoint>> endpoints_;
  std::vector<Observer> observers_;
  std::map<FaultId, ActiveFault> faults_;
  FaultId next_fault_id_ = 1;
  // The send and arrival times of control messages that took unusually long.
  std::vector<std::pair<Time, Time>> late_deliveries_;
  // By sending site.
  std::array<Time, 2> link_idle_times_{};
};

}  // namespace twinstore::sim
