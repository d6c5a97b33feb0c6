#include "net/peer_transport.h"

#include <absl/container/inlined_vector.h>
#include <absl/container/node_hash_map.h>
#include <spdlog/spdlog.h>

#include <array>

#include "common/check.h"
#include "net/host_cache.h"
#include "net/peer_connection.h"
#include "net/tcp_listener.h"

namespace twinstore {
namespace {

constexpr Duration kMeanRedialDelay = 100ms;
// No TLS record starts with this byte.
constexpr std::string_view kSecondaryPreamble = "B";
constexpr Duration kLogInterval = 10s;
// A refused process dials again well within this time.
constexpr Duration kMaxRefusalGap = 3s;
// Fills a packet, even a jumbo frame.
constexpr size_t kLaneProbeBytes = 10'000;
constexpr int kTicksPerLaneProbe = PeerConnection::kTicksPerStallTimeout / 2;
// After this many ticks without a reply, the lanes to all other peers are probed too.
constexpr int kSuspectLaneTickCount = 2 * PeerConnection::kTicksPerStallTimeout;
constexpr int kStalledLaneTickCount = 5 * PeerConnection::kTicksPerStallTimeout;

// The state of one lane to one peer. Both ends share one connection, even if they dial at the same time:
// TCP's acknowledgements then travel with the replies, which halves the packets
// (journal/measurements/scale.md).
struct Channel {
  // Carries outgoing messages. It may still be connecting, or equal `accepted`.
  PeerConnection* sender = nullptr;
  // The latest ready connection that the peer dialled.
  PeerConnection* accepted = nullptr;
  // Messages that wait for a ready `sender`.
  std::vector<wire::PeerMessage> waiting_messages;
  size_t waiting_bytes = 0;
  uint64_t accepted_bytes = 0;
  bool is_redial_delayed = false;
};

struct Peer {
  std::string address;
  std::array<Channel, kLaneCount> channels;
  Time next_log_time{};
  // The process at the other end of all ready connections.
  uint64_t process_id = 0;
  // The first and the latest of a run of refusals of other processes.
  Time first_refusal_time = Time::min();
  Time last_refusal_time = Time::min();
  // Set from a failure of the data lane until a probe returns: the ticks in which the control lane worked.
  std::optional<int64_t> probe_tick_count;

  Channel& get_channel(Lane lane) { return channels[static_cast<size_t>(lane)]; }
};

class TlsPeerTransport final : public PeerTransport, private PeerConnection::Owner {
 public:
  TlsPeerTransport(EventLoop& loop, std::shared_ptr<TlsContext> tls, PeerTransportOptions options)
      : loop_(loop),
        tls_(std::move(tls)),
        options_(std::move(options)),
        handshake_queue_(loop),
        listener_(loop, [this](AcceptedSocket socket) { route_connection(std::move(socket)); }) {}

  Result<> start_listening() {
    return listener_.listen(options_.listen_address).map([this] { handle_tick(); });
  }

  std::unique_ptr<PeerTransport> create_secondary(EventLoop& loop, std::shared_ptr<TlsContext> tls) override {
    PeerTransportOptions options = options_;
    options.preamble = kSecondaryPreamble;
    auto secondary = std::make_unique<TlsPeerTransport>(loop, std::move(tls), std::move(options));
    secondary_ = secondary.get();
    secondary->handle_tick();
    return secondary;
  }

  void set_handler(PeerHandler* handler) override { handler_ = handler; }
  [[nodiscard]] uint16_t get_port() const override { return listener_.get_port(); }

  void close_revoked_connections() override {
    // Closing may add a connection, which invalidates iterators.
    for (size_t index = 0, count = connections_.size(); index < count; ++index)
      connections_[index]->close_if_revoked();
  }

  void set_peer_address(PeerId peer, const std::string& address) override {
    Peer& state = peers_[peer];
    if (std::exchange(state.address, address) == address) return;
    // The first dial may come only after the name servers have failed.
    if (const Result<Address> parsed = parse_address(address))
      std::ignore = HostCache::get_instance().find_addresses(parsed->host);
    for (Channel& channel : state.channels) {
      if (channel.sender && channel.sender->is_dialled()) drop_connection(*channel.sender);
    }
  }

  void send(PeerId peer, Lane lane, const wire::PeerMessage& message) override {
    if (peer == options_.id) return send_to_self(message);
    const auto entry = peers_.find(peer);
    if (entry == peers_.end()) return;
    Channel& channel = entry->second.get_channel(lane);
    const size_t size = message.ByteSizeLong();
    if (size > kMaxFrameBytes || get_queued_bytes(channel) >= options_.max_queued_bytes) {
      return log_warning(peer, fmt::format("dropped a message of {} bytes behind {} queued bytes", size,
                                           get_queued_bytes(channel)));
    }
    channel.accepted_bytes += kFrameHeaderBytes + size;
    if (channel.sender && channel.sender->is_ready()) return channel.sender->send(message, size);
    channel.waiting_messages.push_back(message);
    channel.waiting_bytes += kFrameHeaderBytes + size;
    open_channel(peer, lane);
  }

  [[nodiscard]] size_t get_queued_bytes(PeerId peer, Lane lane) const override {
    const auto entry = peers_.find(peer);
    return entry == peers_.end() ? 0 : get_queued_bytes(entry->second.channels[static_cast<size_t>(lane)]);
  }

  [[nodiscard]] uint64_t get_accepted_bytes(PeerId peer, Lane lane) const override {
    const auto entry = peers_.find(peer);
    return entry == peers_.end() ? 0 : entry->second.channels[static_cast<size_t>(lane)].accepted_bytes;
  }

  [[nodiscard]] size_t get_unacknowledged_bytes(PeerId peer, Lane lane) const override {
    const auto entry = peers_.find(peer);
    if (entry == peers_.end()) return 0;
    const Channel& channel = entry->second.channels[static_cast<size_t>(lane)];
    return channel.waiting_bytes + (channel.sender ? channel.sender->get_unacknowledged_bytes() : 0);
  }

  [[nodiscard]] bool is_receiving_message(PeerId peer, Lane lane) const override {
    const auto entry = peers_.find(peer);
    if (entry == peers_.end()) return false;
    const Channel& channel = entry->second.channels[static_cast<size_t>(lane)];
    return (channel.accepted && channel.accepted->has_partial_frame()) ||
           (channel.sender && channel.sender->has_partial_frame());
  }

  [[nodiscard]] bool is_data_lane_stalled(PeerId peer) const override {
    const auto entry = peers_.find(peer);
    return entry != peers_.end() && entry->second.probe_tick_count >= kStalledLaneTickCount;
  }

  [[nodiscard]] uint64_t get_received_data_bytes(PeerId peer) const override {
    const auto entry = peers_.find(peer);
    if (entry == peers_.end()) return 0;
    uint64_t bytes = 0;
    for (const Lane lane : {Lane::kData, Lane::kBulk, Lane::kCounterBulk}) {
      const Channel& channel = entry->second.channels[static_cast<size_t>(lane)];
      if (channel.accepted) bytes += channel.accepted->get_received_bytes();
      if (channel.sender && channel.sender != channel.accepted && channel.sender->is_ready())
        bytes += channel.sender->get_received_bytes();
    }
    return bytes;
  }

  [[nodiscard]] std::optional<uint64_t> find_connected_process(PeerId peer) const override {
    const auto entry = peers_.find(peer);
    if (entry == peers_.end()) return std::nullopt;
    const Channel& channel = entry->second.channels[static_cast<size_t>(Lane::kControl)];
    const bool is_connected = channel.accepted || (channel.sender && channel.sender->is_ready());
    return is_connected ? std::optional(entry->second.process_id) : std::nullopt;
  }

  [[nodiscard]] std::set<PeerId> list_duplicate_peers() const override {
    std::set<PeerId> duplicates;
    for (const auto& [id, peer] : peers_) {
      if (is_duplicate(peer)) duplicates.insert(id);
    }
    return duplicates;
  }

 private:
  // A restarted process is refused too, but only until its predecessor's connections have timed out.
  [[nodiscard]] bool is_duplicate(const Peer& peer) const {
    return peer.last_refusal_time > loop_.now() - kMaxRefusalGap &&
           peer.last_refusal_time - peer.first_refusal_time > 2 * options_.stall_timeout;
  }

  static size_t get_queued_bytes(const Channel& channel) {
    return channel.waiting_bytes + (channel.sender ? channel.sender->get_unsent_bytes() : 0);
  }

  static std::vector<wire::PeerMessage> take_waiting_messages(Channel& channel) {
    channel.waiting_bytes = 0;
    return std::exchange(channel.waiting_messages, {});
  }

  // The queue holds one turn's messages at most. Serializing a message is cheaper than copying it.
  void send_to_self(const wire::PeerMessage& message) {
    message.AppendToString(&own_messages_);
    own_message_ends_.push_back(own_messages_.size());
    if (own_message_ends_.size() == 1) loop_.post(lifetime_.bind([this] { deliver_own_messages(); }));
  }

  void deliver_own_messages() {
    const std::string messages = std::exchange(own_messages_, {});
    own_messages_.reserve(std::min(messages.size(), MessageCache::kMaxBytes));
    size_t start = 0;
    for (const size_t end : std::exchange(own_message_ends_, {})) {
      TWINSTORE_CHECK(parser_.parse_message(
          std::string_view(messages).substr(start, end - start),
          [this](wire::PeerMessage& message) { deliver_message(options_.id, message); }));
      start = end;
    }
  }

  PeerConnection& create_connection() {
    Owner& owner = *this;
    return *connections_.emplace_back(
        std::make_unique<PeerConnection>(owner, parser_, options_, process_id_));
  }

  // The listener reports a connection only once its first bytes have arrived.
  void route_connection(AcceptedSocket socket) {
    if (secondary_ == nullptr || !socket.consume_preamble(kSecondaryPreamble))
      return accept_connection(std::move(socket));
    secondary_->loop_.post(
        [secondary = secondary_, moved = std::make_shared<AcceptedSocket>(std::move(socket))] {
          secondary->accept_connection(std::move(*moved));
        });
  }

  void accept_connection(AcceptedSocket socket) {
    if (connections_.size() >= options_.max_connection_count) return log_warning(0, "too many connections");
    create_connection().accept(handshake_queue_, *tls_, socket.release_socket(loop_.get_io_context()));
  }

  // Finds a connection for the channel's waiting messages, and sends them if it is ready.
  void open_channel(PeerId peer, Lane lane) {
    Peer& state = peers_[peer];
    Channel& channel = state.get_channel(lane);
    if (!channel.sender) channel.sender = channel.accepted;
    if (channel.sender && channel.sender->is_ready()) {
      for (const wire::PeerMessage& message : take_waiting_messages(channel)) {
        channel.sender->send(message, message.ByteSizeLong());
      }
    }
    if (channel.sender || channel.is_redial_delayed || channel.waiting_messages.empty()) return;

    const auto replacement = options_.dial_overrides.find(state.address);
    const Result<Address> address =
        parse_address(replacement == options_.dial_overrides.end() ? state.address : replacement->second);
    if (!address) {
      take_waiting_messages(channel);
      return log_warning(peer, address.error().message);
    }
    channel.sender = &create_connection();
    channel.sender->dial(handshake_queue_, *tls_, *address, peer, lane);
  }

  // Closes `connection`. Messages that waited for it are lost, unless the peer has dialled meanwhile.
  void drop_connection(PeerConnection& connection) {
    connection.close();
    const PeerId peer = connection.get_peer();
    const Lane lane = connection.get_lane();
    if (peer == 0) return;
    Channel& channel = peers_[peer].get_channel(lane);
    if (channel.accepted == &connection) channel.accepted = nullptr;
    if (channel.sender != &connection) return;
    channel.sender = nullptr;
    if (channel.accepted) return open_channel(peer, lane);
    take_waiting_messages(channel);
    if (std::exchange(channel.is_redial_delayed, true)) return;
    const Duration delay = draw_interval(loop_, kMeanRedialDelay);
    loop_.schedule(delay, lifetime_.bind([this, peer, lane] {
      peers_[peer].get_channel(lane).is_redial_delayed = false;
      open_channel(peer, lane);
    }));
  }

  // When two hellos cross, only the one from the lower id is answered.
  bool can_accept_hello(PeerId peer, Lane lane) override {
    const PeerConnection* sender = peers_[peer].get_channel(lane).sender;
    return peer < options_.id || !sender || !sender->has_sent_hello() || sender->is_ready();
  }

  bool admit_process(PeerId peer, uint64_t process_id) override {
    Peer& state = peers_[peer];
    if (state.process_id == process_id) return true;
    std::set<PeerConnection*> established;
    for (const Channel& channel : state.channels) {
      for (PeerConnection* connection : {channel.sender, channel.accepted}) {
        if (connection != nullptr && connection->is_ready()) established.insert(connection);
      }
    }
    if (std::ranges::none_of(established, &PeerConnection::is_peer_active)) {
      for (PeerConnection* connection : established) drop_connection(*connection);
      state.process_id = process_id;
      return true;
    }
    if (state.last_refusal_time < loop_.now() - kMaxRefusalGap) state.first_refusal_time = loop_.now();
    state.last_refusal_time = loop_.now();
    if (is_duplicate(state)) log_warning(peer, "refusing a second process that runs under the same name");
    return false;
  }

  void handle_hello(PeerConnection& connection) override {
    // Its handshake may have started before the last reload.
    connection.close_if_revoked();
    if (connection.is_closed()) return;
    Channel& channel = peers_[connection.get_peer()].get_channel(connection.get_lane());
    if (!connection.is_dialled()) {
      // The peer dials only after it has abandoned its previous connection.
      if (PeerConnection* previous = std::exchange(channel.accepted, &connection)) drop_connection(*previous);
      // This end's own dial has carried no message yet.
      if (channel.sender && !channel.sender->is_ready()) drop_connection(*channel.sender);
    }
    open_channel(connection.get_peer(), connection.get_lane());
  }

  void deliver_message(PeerId sender, wire::PeerMessage& message) override {
    if (message.has_lane_probe()) {
      wire::PeerMessage reply;
      reply.set_lane_probe_reply(message.lane_probe());
      send(sender, Lane::kData, reply);
    } else if (message.has_lane_probe_reply()) {
      peers_[sender].probe_tick_count.reset();
    } else if (handler_) {
      handler_->handle_message(sender, message);
    }
  }

  void handle_failure(PeerConnection& connection, const std::string& reason) override {
    // A peer abandons its dial when this end's succeeds first, which is no fault.
    if (connection.get_peer() != 0 || !connection.has_input_ended())
      log_warning(connection.get_peer(), reason);
    if (connection.get_lane() == Lane::kData) start_probing(connection.get_peer());
    drop_connection(connection);
  }

  void start_probing(PeerId peer) {
    if (peer == 0 || is_controller(peer) || is_controller(options_.id)) return;
    std::optional<int64_t>& tick_count = peers_[peer].probe_tick_count;
    tick_count = tick_count.value_or(0);
  }

  // Heartbeats are small and keep their connection, so they pass a path that drops large packets or new
  // connections.
  void probe_data_lanes() {
    std::vector<PeerId> due_peers;
    bool is_any_suspect = false;
    for (auto& [id, peer] : peers_) {
      const PeerConnection* control = peer.get_channel(Lane::kControl).sender;
      if (!peer.probe_tick_count || control == nullptr || !control->is_peer_active()) continue;
      const int64_t tick_count = (*peer.probe_tick_count)++;
      if (tick_count % kTicksPerLaneProbe == 0) due_peers.push_back(id);
      is_any_suspect |= tick_count == kSuspectLaneTickCount;
      if (tick_count == kStalledLaneTickCount) {
        spdlog::error(
            "peer {} at {} answers heartbeats, but no message of {} bytes; check the path's MTU and "
            "firewalls",
            id, peer.address, kLaneProbeBytes);
      }
    }
    // Otherwise each eviction would move the traffic to a lane whose stall is noticed only then.
    if (is_any_suspect) {
      for (const auto& [id, peer] : peers_) start_probing(id);
    }
    for (const PeerId peer : due_peers) {
      wire::PeerMessage probe;
      probe.mutable_lane_probe()->resize(kLaneProbeBytes);
      send(peer, Lane::kData, probe);
    }
  }

  // Logs at most one line per peer and kLogInterval. Peer 0 stands for unidentified connections.
  void log_warning(PeerId peer, const std::string& text) {
    Peer& state = peers_[peer];
    if (loop_.now() < state.next_log_time) return;
    state.next_log_time = loop_.now() + kLogInterval;
    if (peer == 0) return spdlog::warn("incoming peer connection: {}", text);
    spdlog::warn("peer {} at {}: {}", peer, state.address, text);
  }

  void handle_tick() {
    // A tick may add a connection, which invalidates iterators.
    for (size_t index = 0, count = connections_.size(); index < count; ++index)
      connections_[index]->handle_tick();
    std::erase_if(connections_, [](const auto& connection) { return connection->is_closed(); });
    probe_data_lanes();
    loop_.schedule(options_.stall_timeout / PeerConnection::kTicksPerStallTimeout,
                   lifetime_.bind([this] { handle_tick(); }));
  }

  EventLoop& loop_;
  std::shared_ptr<TlsContext> tls_;
  PeerTransportOptions options_;
  const uint64_t process_id_ = loop_.generate_random();
  PeerHandler* handler_ = nullptr;
  TlsPeerTransport* secondary_ = nullptr;
  HandshakeQueue handshake_queue_;
  TcpListener listener_;
  MessageParser parser_;
  // A closed connection stays here until the next tick, so none is destroyed inside its own callback.
  std::vector<std::unique_ptr<PeerConnection>> connections_;
  absl::node_hash_map<PeerId, Peer> peers_;
  std::string own_messages_;
  absl::InlinedVector<size_t, 16> own_message_ends_;
  Lifetime lifetime_;
};

}  // namespace

Result<std::unique_ptr<PeerTransport>> PeerTransport::start(EventLoop& loop, std::shared_ptr<TlsContext> tls,
                                                            PeerTransportOptions options) {
  auto transport = std::make_unique<TlsPeerTransport>(loop, std::move(tls), std::move(options));
  if (const Result<> result = transport->start_listening(); !result) return tl::unexpected(result.error());
  return transport;
}

}  // namespace twinstore
