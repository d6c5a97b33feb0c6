#include "sim/network.h"

#include <algorithm>
#include <deque>

namespace twinstore::sim {
namespace {

constexpr size_t kMaxTracedBytes = 600;
constexpr Duration kMaxUsualDelay = 100ms;

bool affects_direction(const NetworkFault& fault, PeerId sender, PeerId receiver) {
  const auto matches = [&](PeerId source, PeerId target) {
    return std::ranges::count(fault.sources, source) != 0 && std::ranges::count(fault.targets, target) != 0;
  };
  return sender != receiver &&
         (matches(sender, receiver) || (fault.is_symmetric && matches(receiver, sender)));
}

}  // namespace

class Network::Endpoint : public Transport {
 public:
  Endpoint(Network& network, Machine& owner) : machine(owner), network_(network) {}

  void set_peer_address(PeerId peer, const std::string& /*address*/) override { lanes.try_emplace(peer); }

  void send(PeerId peer, Lane lane, const wire::PeerMessage& message) override {
    if (peer != machine.get_id() && !lanes.contains(peer)) return;
    accepted_bytes_[{peer, lane}] += message.ByteSizeLong();
    if (peer != machine.get_id() && lane != Lane::kControl) machine.charge_sending(message.GetCachedSize());
    network_.send({machine.get_id(), peer, lane, message, network_.world_.now()});
  }

  [[nodiscard]] size_t get_queued_bytes(PeerId peer, Lane lane) const override {
    const Duration buffer = network_.options_.link_buffer;
    return get_buffered_bytes(peer, lane) +
           (buffer == Duration::max() ? 0
                                      : get_transmitted_bytes(peer, lane, network_.world_.now() + buffer));
  }

  // Those that a buffering fault holds.
  [[nodiscard]] size_t get_buffered_bytes(PeerId peer, Lane lane) const {
    size_t bytes = 0;
    for (const auto& [id, active] : network_.faults_) {
      for (const Packet& packet : active.buffered) {
        if (packet.sender != machine.get_id() || packet.receiver != peer || packet.lane != lane) continue;
        bytes += packet.message.ByteSizeLong();
      }
    }
    return bytes;
  }

  [[nodiscard]] uint64_t get_accepted_bytes(PeerId peer, Lane lane) const override {
    const auto found = accepted_bytes_.find({peer, lane});
    return found == accepted_bytes_.end() ? 0 : found->second;
  }

  [[nodiscard]] size_t get_unacknowledged_bytes(PeerId peer, Lane lane) const override {
    return get_buffered_bytes(peer, lane) + get_transmitted_bytes(peer, lane, network_.world_.now());
  }

  // Those of the messages that arrive after `time`.
  [[nodiscard]] size_t get_transmitted_bytes(PeerId peer, Lane lane, Time time) const {
    size_t bytes = 0;
    if (const auto found = transmissions_.find({peer, lane}); found != transmissions_.end()) {
      for (const auto& [arrival_time, size] : found->second) {
        if (arrival_time > time) bytes += size;
      }
    }
    return bytes;
  }

  [[nodiscard]] bool is_receiving_message(PeerId peer, Lane lane) const override {
    const auto found = link_end_times_.find({peer, lane});
    return found != link_end_times_.end() && network_.world_.now() < found->second;
  }

  // Only what has crossed the link, at whose rate a message arrives gradually.
  [[nodiscard]] uint64_t get_received_data_bytes(PeerId peer) const override {
    const auto found = link_inputs_.find(peer);
    if (found == link_inputs_.end()) return 0;
    Duration duration = found->second.finished_duration;
    for (const auto& [start, end] : found->second.periods)
      duration += std::clamp(network_.world_.now(), start, end) - start;
    return static_cast<uint64_t>(duration / 1.0s *
                                 static_cast<double>(network_.options_.link_bytes_per_second));
  }

  void add_link_period(PeerId sender, Lane lane, Time start, Time end) {
    link_end_times_[{sender, lane}] = end;
    auto& [finished_duration, periods] = link_inputs_[sender];
    for (; !periods.empty() && periods.front().second <= network_.world_.now(); periods.pop_front())
      finished_duration += periods.front().second - periods.front().first;
    periods.emplace_back(start, end);
  }

  void add_transmission(const Packet& packet, Time arrival_time) {
    auto& transmissions = transmissions_[{packet.receiver, packet.lane}];
    while (!transmissions.empty() && transmissions.front().first <= network_.world_.now())
      transmissions.pop_front();
    transmissions.emplace_back(arrival_time, packet.message.ByteSizeLong());
  }

  Machine& machine;
  PeerHandler* handler = nullptr;
  // For each peer whose address the process knows, the latest arrival time on each lane.
  std::map<PeerId, std::array<Time, kLaneCount>> lanes;

 private:
  // The times at which the link carries one sender's data to this machine.
  struct LinkInput {
    Duration finished_duration{};
    std::deque<std::pair<Time, Time>> periods;
  };

  Network& network_;
  std::map<PeerId, LinkInput> link_inputs_;
  // When the link will have carried each sender's latest message.
  std::map<std::pair<PeerId, Lane>, Time> link_end_times_;
  std::map<std::pair<PeerId, Lane>, uint64_t> accepted_bytes_;
  // The arrival times and sizes of this machine's latest messages.
  std::map<std::pair<PeerId, Lane>, std::deque<std::pair<Time, size_t>>> transmissions_;
};

Network::Network(World& world, NetworkOptions options) : world_(world), options_(options) {}

Network::~Network() = default;

Transport& Network::add_machine(Machine& machine) {
  return *(endpoints_[machine.get_id()] = std::make_unique<Endpoint>(*this, machine));
}

void Network::set_handler(PeerId peer, PeerHandler* handler) {
  Endpoint& endpoint = *endpoints_.at(peer);
  endpoint.handler = handler;
  if (handler == nullptr) endpoint.lanes.clear();
}

FaultId Network::add_fault(NetworkFault fault) {
  faults_[next_fault_id_].fault = std::move(fault);
  return next_fault_id_++;
}

void Network::remove_fault(FaultId id) {
  auto removed = faults_.extract(id);
  if (removed.empty()) return;
  for (Packet& packet : removed.mapped().buffered) route(std::move(packet));
}

void Network::remove_all_faults() {
  while (!faults_.empty()) remove_fault(faults_.begin()->first);
}

bool Network::is_connected(PeerId first, PeerId second) const {
  return std::ranges::none_of(faults_, [&](const auto& entry) {
    const NetworkFault& fault = entry.second.fault;
    return !fault.selector && (fault.is_buffering || fault.loss_probability >= 1) &&
           (affects_direction(fault, first, second) || affects_direction(fault, second, first));
  });
}

Time Network::find_earliest_send_time(Time arrival_time) const {
  Time earliest = arrival_time - kMaxUsualDelay;
  for (const auto& [send_time, delivery_time] : late_deliveries_) {
    if (delivery_time >= arrival_time) earliest = std::min(earliest, send_time);
  }
  return earliest;
}

Duration Network::draw_latency(SiteId source, SiteId target) {
  Duration latency = options_.local_latency;
  if (source != target) {
    latency =
        source == kWitnessSite || target == kWitnessSite ? options_.witness_latency : options_.link_latency;
  }
  return world_.get_random().draw_duration(latency, latency * 3 / 2);
}

void Network::send(Packet packet) {
  world_.add_to_digest(uint64_t{packet.sender} << 40 | uint64_t{packet.receiver} << 16 |
                       packet.message.kind_case());
  for (const Observer& observer : observers_) observer(packet.sender, packet.receiver, packet.message);
  if (packet.sender != packet.receiver && packet.message.ByteSizeLong() > options_.max_message_bytes)
    return trace_packet("dropped oversized", packet);
  route(std::move(packet));
}

void Network::route(Packet packet) {
  Random& random = world_.get_random();
  Endpoint& source = *endpoints_.at(packet.sender);
  Duration delay =
      draw_latency(source.machine.get_site(), endpoints_.at(packet.receiver)->machine.get_site());
  bool is_ordered = true;
  for (auto& [id, active] : faults_) {
    const NetworkFault& fault = active.fault;
    if (!affects_direction(fault, packet.sender, packet.receiver)) continue;
    if (fault.selector && !fault.selector(packet.message)) continue;
    if (random.draw_chance(fault.loss_probability)) return trace_packet("lost", packet);
    if (fault.is_buffering) return active.buffered.push_back(std::move(packet));
    if (random.draw_chance(fault.duplicate_probability)) {
      schedule_delivery(packet, random.draw_logarithmic_duration(100us, fault.max_reorder_delay));
    }
    if (random.draw_chance(fault.reorder_probability)) {
      is_ordered = false;
      delay += random.draw_logarithmic_duration(100us, fault.max_reorder_delay);
    }
    delay += fault.extra_latency;
  }
  delay += reserve_link(packet);
  if (const auto lanes = source.lanes.find(packet.receiver); is_ordered && lanes != source.lanes.end()) {
    Time& arrival_time = lanes->second[static_cast<size_t>(packet.lane)];
    arrival_time = std::max(arrival_time, world_.now() + delay);
    delay = arrival_time - world_.now();
  } else if (packet.sender == packet.receiver) {
    delay = 0ns;
  }
  source.add_transmission(packet, world_.now() + delay);
  schedule_delivery(std::move(packet), delay);
}

Duration Network::reserve_link(const Packet& packet) {
  const SiteId source = endpoints_.at(packet.sender)->machine.get_site();
  const SiteId target = endpoints_.at(packet.receiver)->machine.get_site();
  if (source == target || source == kWitnessSite || target == kWitnessSite) return 0ns;
  Time& idle_time = link_idle_times_[source];
  idle_time = std::max(idle_time, world_.now());
  // Control messages wait in the queue; their own size is negligible.
  if (packet.lane == Lane::kControl) return std::min(idle_time - world_.now(), options_.link_buffer);
  const Time start_time = idle_time;
  idle_time +=
      Duration(1s) * static_cast<int64_t>(packet.message.ByteSizeLong()) / options_.link_bytes_per_second;
  endpoints_.at(packet.receiver)->add_link_period(packet.sender, packet.lane, start_time, idle_time);
  return idle_time - world_.now();
}

void Network::schedule_delivery(Packet packet, Duration delay) {
  Endpoint& target = *endpoints_.at(packet.receiver);
  const bool is_loopback = packet.sender == packet.receiver;
  const bool is_control = packet.lane == Lane::kControl;
  const size_t bytes = packet.message.GetCachedSize();
  Task deliver = [this, &target, packet = std::move(packet)]() mutable {
    trace_packet("received", packet);
    if (packet.lane == Lane::kControl && world_.now() - packet.send_time > kMaxUsualDelay) {
      late_deliveries_.emplace_back(packet.send_time, world_.now());
    }
    target.handler->handle_message(packet.sender, packet.message);
  };
  if (is_loopback) return target.machine.post(std::move(deliver));
  world_.schedule_on_any_process(target.machine, delay, [=, &target, deliver = std::move(deliver)]() mutable {
    is_control ? deliver() : target.machine.handle_message(bytes, std::move(deliver));
  });
}

void Network::trace_packet(const char* action, const Packet& packet) const {
  if (!world_.is_tracing(TraceLevel::kMessages)) return;
  const bool is_periodic = packet.lane == Lane::kControl;
  if (is_periodic && !world_.is_tracing(TraceLevel::kAll)) return;
  world_.trace("{} {} > {}: {}", action, endpoints_.at(packet.sender)->machine.get_name(),
               endpoints_.at(packet.receiver)->machine.get_name(),
               packet.message.ShortDebugString().substr(0, kMaxTracedBytes));
}

}  // namespace twinstore::sim
