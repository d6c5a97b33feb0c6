#include "lab/link/link_worker.h"

#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/prctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <span>

#include "common/check.h"

namespace twinstore {
namespace {

constexpr size_t kMaxReadBytes = 128 << 10;
// Reading stops while the receiving process leaves this much unread, as a closed TCP window would stop it.
constexpr size_t kMaxUnsentBytes = 256 << 10;
// Bounds the bytes that wait in the kernel ahead of the bottleneck, where the sender cannot see them.
constexpr int kReceiveBufferBytes = 128 << 10;
// Another process heals the link by a store to shared memory, so a cut is polled.
constexpr Duration kCutPollInterval = 5ms;
// The emulator's own latency must not add to the link's delay (journal/decisions/lab.md). So the delay counts
// from the kernel's receive timestamp, if that is at most kMaxAge old, and a delivery starts kDeliveryLead
// early.
constexpr Duration kMaxAge = 1ms;
constexpr Duration kDeliveryLead = 100us;

// As recv(). Sets `age` to the time since the sender wrote the last of the bytes.
ssize_t receive_with_age(int socket, std::span<char> buffer, Duration& age) {
  iovec vector{.iov_base = buffer.data(), .iov_len = buffer.size()};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(timespec))> control{};
  msghdr message{
      .msg_iov = &vector, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
  const ssize_t byte_count = recvmsg(socket, &message, 0);
  const cmsghdr* header = CMSG_FIRSTHDR(&message);
  if (byte_count > 0 && header != nullptr && header->cmsg_type == SCM_TIMESTAMPNS) {
    timespec stamp{};
    std::memcpy(&stamp, CMSG_DATA(header), sizeof(stamp));
    const Duration wall_time = std::chrono::system_clock::now().time_since_epoch();
    age = std::clamp(wall_time - stamp.tv_sec * 1s - Duration(stamp.tv_nsec), Duration::zero(), kMaxAge);
  }
  return byte_count;
}

}  // namespace

LinkWorker::LinkWorker(LinkState& link)
    : link_(link),
      epoll_(epoll_create1(EPOLL_CLOEXEC)),
      wakeup_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)),
      read_buffer_(kMaxReadBytes) {
  epoll_event event{.events = EPOLLIN | EPOLLET, .data = {.ptr = nullptr}};
  TWINSTORE_CHECK(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, wakeup_.get(), &event) == 0);
  thread_ = std::thread([this] { run(); });
}

LinkWorker::~LinkWorker() {
  is_stopping_ = true;
  eventfd_write(wakeup_.get(), 1);
  thread_.join();
}

void LinkWorker::add_connection(Descriptor socket, uint16_t target_port, std::optional<SiteId> source_site) {
  auto connection = std::make_shared<Connection>();
  connection->target_port = target_port;
  connection->dialer = {.connection = connection.get(),
                        .peer = &connection->target,
                        .socket = std::move(socket),
                        .site = source_site,
                        .is_readable = true};
  connection->target.connection = connection.get();
  connection->target.peer = &connection->dialer;
  if (source_site) connection->target.site = 1 - *source_site;
  const std::scoped_lock lock(mutex_);
  new_connections_.push_back(std::move(connection));
  eventfd_write(wakeup_.get(), 1);
}

LinkWorker::EndpointPointer LinkWorker::share_endpoint(Endpoint& endpoint) {
  return {endpoint.connection->shared_from_this(), &endpoint};
}

void LinkWorker::run() {
  // The default timer slack would add up to 50 microseconds to each delay.
  prctl(PR_SET_TIMERSLACK, 1);
  while (!is_stopping_) {
    wait_for_events();
    const Time now = LinkState::get_time();
    while (!throttled_.empty() && throttled_.begin()->first <= now) {
      ready_.push_back(std::move(throttled_.extract(throttled_.begin()).mapped()));
    }
    if (now >= next_cut_check_) {
      next_cut_check_ = now + kCutPollInterval;
      std::ranges::move(cut_off_, std::back_inserter(ready_));
      cut_off_.clear();
    }
    for (const EndpointPointer& endpoint : std::exchange(ready_, {})) read_endpoint(endpoint);
    for (const SiteId site : {0, 1}) {
      std::multimap<Time, Packet>& packets = in_flight_[site];
      while (!packets.empty() && !link_.is_cut(site) && packets.begin()->first <= LinkState::get_time())
        deliver_packet(packets.extract(packets.begin()).mapped());
    }
    closed_connections_.clear();
  }
}

void LinkWorker::wait_for_events() {
  const Time now = LinkState::get_time();
  Time deadline = ready_.empty() ? now + 1h : now;
  if (!throttled_.empty()) deadline = std::min(deadline, throttled_.begin()->first);
  if (!cut_off_.empty()) deadline = std::min(deadline, next_cut_check_);
  for (const SiteId site : {0, 1}) {
    if (in_flight_[site].empty()) continue;
    deadline = std::min(deadline, link_.is_cut(site) ? next_cut_check_ : in_flight_[site].begin()->first);
  }
  const Duration timeout = std::max(deadline - now, Duration::zero());
  const timespec timeout_spec{.tv_sec = timeout / 1s, .tv_nsec = (timeout % 1s).count()};
  std::array<epoll_event, 64> events;
  const int event_count = epoll_pwait2(epoll_.get(), events.data(), events.size(), &timeout_spec, nullptr);
  TWINSTORE_CHECK(event_count >= 0 || errno == EINTR);

  for (const epoll_event& event : std::span(events).first(std::max(event_count, 0))) {
    auto* endpoint = static_cast<Endpoint*>(event.data.ptr);
    if (endpoint == nullptr) {
      adopt_connections();
      continue;
    }
    if ((event.events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0) endpoint->has_hung_up = true;
    if ((event.events & EPOLLIN) != 0 || endpoint->has_hung_up) endpoint->is_readable = true;
    schedule_read(*endpoint);
    flush_endpoint(*endpoint);
  }
}

void LinkWorker::adopt_connections() {
  const std::scoped_lock lock(mutex_);
  for (std::shared_ptr<Connection>& connection : std::exchange(new_connections_, {})) {
    connections_[connection.get()] = connection;
    watch_socket(connection->dialer);
    schedule_read(connection->dialer);
  }
}

void LinkWorker::watch_socket(Endpoint& endpoint) {
  const int socket = endpoint.socket.get();
  const int enabled = 1;
  setsockopt(socket, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof(enabled));
  setsockopt(socket, SOL_SOCKET, SO_TIMESTAMPNS, &enabled, sizeof(enabled));
  setsockopt(socket, SOL_SOCKET, SO_RCVBUF, &kReceiveBufferBytes, sizeof(kReceiveBufferBytes));
  epoll_event event{.events = EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET, .data = {.ptr = &endpoint}};
  if (epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, socket, &event) != 0) close_connection(*endpoint.connection);
}

void LinkWorker::schedule_read(Endpoint& endpoint) {
  if (!endpoint.is_readable || endpoint.is_scheduled) return;
  endpoint.is_scheduled = true;
  ready_.push_back(share_endpoint(endpoint));
}

bool LinkWorker::is_cut_off(const Endpoint& endpoint) const {
  if (!endpoint.site) return false;
  // A handshake needs both directions.
  return link_.is_cut(*endpoint.site) ||
         (!endpoint.connection->is_handshake_sent && link_.is_cut(*endpoint.peer->site));
}

void LinkWorker::read_endpoint(const EndpointPointer& endpoint) {
  Connection& connection = *endpoint->connection;
  if (connection.is_closed) return;
  if (is_cut_off(*endpoint)) {
    // An attempt that its dialer abandoned during the cut never reaches the target.
    if (!connection.is_handshake_sent && endpoint->has_hung_up) return close_connection(connection);
    return cut_off_.push_back(endpoint);
  }
  if (!std::exchange(connection.is_handshake_sent, true)) send_packet(*endpoint, Packet::Kind::kConnect);
  if (endpoint->peer->unsent_bytes.size() >= kMaxUnsentBytes) {
    endpoint->is_scheduled = false;
    return;
  }

  const size_t limit = endpoint->site ? link_.get_burst_limit(*endpoint->site, kMaxReadBytes) : kMaxReadBytes;
  Duration age{};
  const ssize_t byte_count =
      receive_with_age(endpoint->socket.get(), std::span(read_buffer_).first(limit), age);
  if (byte_count < 0 && errno == EAGAIN) {
    endpoint->is_readable = endpoint->is_scheduled = false;
    return;
  }
  if (byte_count <= 0) {
    send_packet(*endpoint, Packet::Kind::kClose);
    return;
  }
  const std::string_view bytes(read_buffer_.data(), byte_count);
  endpoint->is_readable = bytes.size() == limit || endpoint->has_hung_up;
  const Time resume_at = send_packet(*endpoint, Packet::Kind::kData, bytes, age);
  if (resume_at > LinkState::get_time()) {
    throttled_.emplace(resume_at, endpoint);
  } else {
    endpoint->is_scheduled = false;
    schedule_read(*endpoint);
  }
}

Time LinkWorker::send_packet(Endpoint& source, Packet::Kind kind, std::string_view bytes, Duration age) {
  Packet packet{.kind = kind, .destination = share_endpoint(*source.peer), .bytes = std::string(bytes)};
  if (!source.site) {
    deliver_packet(packet);
    return {};
  }
  const LinkState::Transmission transmission = link_.transmit(*source.site, bytes.size(), age);
  source.last_arrival = std::max(source.last_arrival, transmission.arrival - kDeliveryLead);
  in_flight_[*source.site].emplace(source.last_arrival, std::move(packet));
  return transmission.buffered_at;
}

void LinkWorker::deliver_packet(Packet& packet) {
  Endpoint& endpoint = *packet.destination;
  if (endpoint.connection->is_closed) return;
  if (packet.kind == Packet::Kind::kConnect) return connect_target(*endpoint.connection);
  endpoint.is_closing = packet.kind == Packet::Kind::kClose;
  if (!endpoint.unsent_bytes.empty()) {
    // The socket is full; its next EPOLLOUT event flushes.
    endpoint.unsent_bytes += packet.bytes;
    return;
  }
  endpoint.unsent_bytes = std::move(packet.bytes);
  flush_endpoint(endpoint);
}

void LinkWorker::connect_target(Connection& connection) {
  connection.target.socket = Descriptor(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const sockaddr_in address = make_loopback_address(connection.target_port);
  const int status =
      connect(connection.target.socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address));
  if (status != 0 && errno != EINPROGRESS) {
    send_packet(connection.target, Packet::Kind::kClose);
    return;
  }
  watch_socket(connection.target);
}

void LinkWorker::flush_endpoint(Endpoint& endpoint) {
  if (endpoint.connection->is_closed) return;
  std::string& bytes = endpoint.unsent_bytes;
  if (!bytes.empty()) {
    const ssize_t byte_count = send(endpoint.socket.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
    if (byte_count < 0 && errno == EAGAIN) return;
    // After an error the bytes are dropped. The next read of this socket sends the close across the link.
    bytes.erase(0, byte_count < 0 ? bytes.size() : static_cast<size_t>(byte_count));
    schedule_read(*endpoint.peer);
  }
  if (bytes.empty() && endpoint.is_closing) close_connection(*endpoint.connection);
}

void LinkWorker::close_connection(Connection& connection) {
  if (std::exchange(connection.is_closed, true)) return;
  for (Endpoint* endpoint : {&connection.dialer, &connection.target}) {
    // close() alone leaves the socket in the epoll set while a child between fork and exec holds a copy.
    epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, endpoint->socket.get(), nullptr);
    endpoint->socket = Descriptor();
  }
  closed_connections_.push_back(std::move(connections_.extract(&connection).mapped()));
}

}  // namespace twinstore
