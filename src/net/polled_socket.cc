#include "net/polled_socket.h"

#include <sys/epoll.h>
#include <sys/socket.h>

#include <array>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/steady_timer.hpp>
#include <cstring>
#include <optional>

#include "common/check.h"

namespace twinstore {
namespace {

namespace asio = boost::asio;

constexpr uint32_t kInputEvents = EPOLLIN | EPOLLRDHUP | EPOLLET;
constexpr uint32_t kFailureEvents = EPOLLERR | EPOLLHUP;
// The other ready sockets follow after Asio's other handlers.
constexpr size_t kMaxEventCount = 512;

}  // namespace

// One epoll instance.
class SocketSet {
 public:
  SocketSet(asio::io_context& io, bool is_coalesced) : is_coalesced_(is_coalesced), waiters_(io) {}
  SocketSet(const SocketSet&) = delete;
  SocketSet& operator=(const SocketSet&) = delete;
  ~SocketSet() {
    if (descriptor_ >= 0) close(descriptor_);
  }

  // Returns false, and sets errno, on failure.
  bool add_socket(PolledSocket& socket) {
    if (descriptor_ < 0) {
      descriptor_ = epoll_create1(EPOLL_CLOEXEC);
      if (descriptor_ < 0) return false;
      wait_for_events();
    }
    const bool is_added = control_socket(EPOLL_CTL_ADD, socket);
    socket_count_ += is_added ? 1 : 0;
    return is_added;
  }

  void remove_socket(PolledSocket& socket) {
    // A forked child may share the socket, and close() alone would then leave it in the epoll instance.
    socket_count_ -= control_socket(EPOLL_CTL_DEL, socket) ? 1 : 0;
    for (epoll_event& event : ready_events_) {
      if (event.data.ptr == &socket) event.data.ptr = nullptr;
    }
  }

  bool control_socket(int operation, PolledSocket& socket) const {
    epoll_event event{.events = socket.is_awaiting_output_ ? kInputEvents | EPOLLOUT : kInputEvents,
                      .data = {.ptr = &socket}};
    return epoll_ctl(descriptor_, operation, socket.descriptor_, &event) == 0;
  }

  // Call before Asio's services are destroyed.
  void stop_waiting() {
    if (waiters_ && waiters_->events.is_open()) waiters_->events.release();
    waiters_.reset();
  }

  // When the poll in progress was due, since 1970, if it is a periodic one.
  [[nodiscard]] std::optional<Duration> get_poll_time() const { return poll_time_; }

 private:
  struct Waiters {
    explicit Waiters(asio::io_context& io) : events(io), timer(io) {}

    // Borrows `descriptor_`. While it is open, each event wakes the thread, even without a wait.
    asio::posix::stream_descriptor events;
    asio::steady_timer timer;
  };

  void wait_for_events() {
    auto& [events, timer] = waiters_.value();  // NOLINT(bugprone-unchecked-optional-access): the loop runs.
    const bool is_periodic = is_coalesced_ && socket_count_ >= PolledSocket::kMinCoalescedCount;
    if (is_periodic && events.is_open()) events.release();
    // If the kernel has no memory for that, the next poll tries again.
    boost::system::error_code assign_error;
    if (!is_periodic && (events.is_open() || !events.assign(descriptor_, assign_error))) {
      return events.async_wait(asio::posix::descriptor_base::wait_read, [this](const auto& error) {
        if (error) return;
        dispatch_events();
        wait_for_events();
      });
    }
    timer.expires_after(PolledSocket::kCoalescingInterval);
    timer.async_wait([this, due_time = timer.expiry()](const auto& error) {
      if (error) return;
      poll_time_ =
          std::chrono::system_clock::now().time_since_epoch() - (std::chrono::steady_clock::now() - due_time);
      dispatch_events();
      poll_time_.reset();
      wait_for_events();
    });
  }

  // An observer may close or destroy any socket, which clears its pointer in `ready_events_`.
  void dispatch_events() {
    const int count = epoll_wait(descriptor_, events_.data(), kMaxEventCount, 0);
    ready_events_ = std::span(events_).first(std::max(count, 0));
    for (; !ready_events_.empty(); ready_events_ = ready_events_.subspan(1)) {
      const epoll_event& event = ready_events_.front();
      auto* socket = static_cast<PolledSocket*>(event.data.ptr);
      if (socket != nullptr && (event.events & (kInputEvents | kFailureEvents)) != 0) {
        socket->has_unread_input_ = true;
        socket->has_hung_up_ |= (event.events & (EPOLLRDHUP | kFailureEvents)) != 0;
        if (std::exchange(socket->is_awaiting_input_, false)) socket->observer_.handle_readable();
      }
      if (event.data.ptr != nullptr && (event.events & (EPOLLOUT | kFailureEvents)) != 0 &&
          std::exchange(socket->is_awaiting_output_, false))
        socket->observer_.handle_writable();
    }
  }

  const bool is_coalesced_;
  std::optional<Waiters> waiters_;
  int descriptor_ = -1;
  size_t socket_count_ = 0;
  std::optional<Duration> poll_time_;
  std::array<epoll_event, kMaxEventCount> events_{};
  // The part of `events_` that is not dispatched yet.
  std::span<epoll_event> ready_events_;
};

namespace {

class SocketSets final : public asio::io_context::service {
 public:
  // Asio finds a service by the address of this member.
  static inline asio::io_context::id id;

  explicit SocketSets(asio::io_context& io) : service(io), immediate(io, false), coalesced(io, true) {}

  SocketSet immediate;
  SocketSet coalesced;

 private:
  void shutdown() override {
    immediate.stop_waiting();
    coalesced.stop_waiting();
  }
};

}  // namespace

bool PolledSocket::open(asio::io_context& io, asio::ip::tcp::socket socket) {
  TWINSTORE_CHECK(descriptor_ < 0);
  boost::system::error_code error;
  descriptor_ = socket.release(error);
  if (error) {
    errno = error.value();
    return false;
  }
  io_ = &io;
  set_ = &asio::use_service<SocketSets>(io).immediate;
  return set_->add_socket(*this);
}

// On a failure the socket merely keeps its wake-ups.
void PolledSocket::coalesce_wakeups() {
  SocketSet& coalesced = asio::use_service<SocketSets>(*io_).coalesced;
  const int enabled = 1;
  if (setsockopt(descriptor_, SOL_SOCKET, SO_TIMESTAMPNS, &enabled, sizeof(enabled)) == 0 &&
      coalesced.add_socket(*this))
    std::exchange(set_, &coalesced)->remove_socket(*this);
}

void PolledSocket::close() {
  if (descriptor_ < 0) return;
  set_->remove_socket(*this);
  ::close(std::exchange(descriptor_, -1));
}

ssize_t PolledSocket::receive(std::span<char> buffer) {
  coalescing_delay_ = {};
  const ssize_t byte_count = set_->get_poll_time()
                                 ? receive_with_timestamp(buffer)
                                 : recv(descriptor_, buffer.data(), buffer.size(), MSG_DONTWAIT);
  const bool is_drained =
      byte_count < 0 ? errno == EAGAIN : byte_count > 0 && byte_count < std::ssize(buffer);
  has_unread_input_ = !is_drained || has_hung_up_;
  return byte_count;
}

ssize_t PolledSocket::receive_with_timestamp(std::span<char> buffer) {
  iovec part{buffer.data(), buffer.size()};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(timespec))> control{};
  msghdr message{
      .msg_iov = &part, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
  const ssize_t byte_count = recvmsg(descriptor_, &message, MSG_DONTWAIT);
  const cmsghdr* header = CMSG_FIRSTHDR(&message);
  if (byte_count <= 0 || header == nullptr || header->cmsg_type != SCM_TIMESTAMPNS) return byte_count;
  timespec arrival{};
  std::memcpy(&arrival, CMSG_DATA(header), sizeof(arrival));
  const Duration arrival_time = std::chrono::seconds(arrival.tv_sec) + Duration(arrival.tv_nsec);
  // The bounds also limit the effect of a step of the wall clock.
  coalescing_delay_ =
      std::clamp(set_->get_poll_time().value_or(0ns) - arrival_time, 0ns, kCoalescingInterval);
  return byte_count;
}

ssize_t PolledSocket::send(std::string_view data) const {
  return ::send(descriptor_, data.data(), data.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
}

void PolledSocket::wait_readable() {
  is_awaiting_input_ = true;
  if (has_unread_input_) renew_events();
}

void PolledSocket::wait_writable() {
  is_awaiting_output_ = true;
  renew_events();
}

void PolledSocket::renew_events() { TWINSTORE_CHECK(set_->control_socket(EPOLL_CTL_MOD, *this)); }

}  // namespace twinstore
