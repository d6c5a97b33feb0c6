#include "net/polled_socket.h"

#include <sys/epoll.h>
#include <sys/socket.h>

#include <array>
#include <boost/asio/posix/stream_descriptor.hpp>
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

class SocketPoller final : public asio::io_context::service {
 public:
  // Asio finds a service by the address of this member.
  static inline asio::io_context::id id;

  explicit SocketPoller(asio::io_context& io) : service(io), epoll_(io) {}

  // Returns false, and sets errno, on failure.
  bool add_socket(PolledSocket& socket) {
    if (!epoll_->is_open() && !create_epoll()) return false;
    return control_socket(EPOLL_CTL_ADD, socket);
  }

  void remove_socket(PolledSocket& socket) {
    // A forked child may share the socket, and close() alone would then leave it in the epoll instance.
    if (epoll_) control_socket(EPOLL_CTL_DEL, socket);
    for (epoll_event& event : ready_events_) {
      if (event.data.ptr == &socket) event.data.ptr = nullptr;
    }
  }

  bool control_socket(int operation, PolledSocket& socket) {
    epoll_event event{.events = socket.is_awaiting_output_ ? kInputEvents | EPOLLOUT : kInputEvents,
                      .data = {.ptr = &socket}};
    return epoll_ctl(epoll_->native_handle(), operation, socket.descriptor_, &event) == 0;
  }

 private:
  // The service of `epoll_` may be destroyed before this one.
  void shutdown() override { epoll_.reset(); }

  bool create_epoll() {
    const int descriptor = epoll_create1(EPOLL_CLOEXEC);
    if (descriptor < 0) return false;
    boost::system::error_code error;
    if (epoll_->assign(descriptor, error)) {
      close(descriptor);
      errno = error.value();
      return false;
    }
    wait_for_events();
    return true;
  }

  void wait_for_events() {
    epoll_->async_wait(asio::posix::descriptor_base::wait_read,
                       [this](const boost::system::error_code& error) {
                         TWINSTORE_CHECK(!error);
                         dispatch_events();
                         wait_for_events();
                       });
  }

  // An observer may close or destroy any socket, which clears its pointer in `ready_events_`.
  void dispatch_events() {
    const int count = epoll_wait(epoll_->native_handle(), events_.data(), kMaxEventCount, 0);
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

  std::optional<asio::posix::stream_descriptor> epoll_;
  std::array<epoll_event, kMaxEventCount> events_{};
  // The part of `events_` that is not dispatched yet.
  std::span<epoll_event> ready_events_;
};

bool PolledSocket::open(asio::io_context& io, asio::ip::tcp::socket socket) {
  TWINSTORE_CHECK(descriptor_ < 0);
  boost::system::error_code error;
  descriptor_ = socket.release(error);
  if (error) {
    errno = error.value();
    return false;
  }
  poller_ = &asio::use_service<SocketPoller>(io);
  return poller_->add_socket(*this);
}

void PolledSocket::close() {
  if (descriptor_ < 0) return;
  poller_->remove_socket(*this);
  ::close(std::exchange(descriptor_, -1));
}

ssize_t PolledSocket::receive(std::span<char> buffer) {
  const ssize_t byte_count = recv(descriptor_, buffer.data(), buffer.size(), MSG_DONTWAIT);
  const bool is_drained =
      byte_count < 0 ? errno == EAGAIN : byte_count > 0 && byte_count < std::ssize(buffer);
  has_unread_input_ = !is_drained || has_hung_up_;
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

void PolledSocket::renew_events() { TWINSTORE_CHECK(poller_->control_socket(EPOLL_CTL_MOD, *this)); }

}  // namespace twinstore
