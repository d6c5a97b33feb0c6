#pragma once

#include <sys/types.h>

#include <boost/asio/ip/tcp.hpp>
#include <span>
#include <string_view>

#include "common/runtime.h"

namespace twinstore {

class SocketSet;

// A connected socket whose readiness waits usually need no system call. Asio's async_wait() calls epoll_ctl()
// each time, and its async_read_some() first tries a recv() that fails, and needs a buffer while it waits.
//
// The sockets of one io_context share an edge-triggered epoll instance, for which Asio waits. Use and destroy
// it on that context's thread.
class PolledSocket {
 public:
  // A wake-up with cold caches costs several times as much as a message (journal/decisions/idle-cost.md).
  static constexpr Duration kCoalescingInterval = 10ms;
  // Fewer sockets, with a message every 50 ms each, would save too few wake-ups.
  static constexpr size_t kMinCoalescedCount = 16;

  // Each call ends one wait, and is made from an Asio handler. An error or a hang-up ends both kinds.
  class Observer {
   public:
    virtual ~Observer() = default;
    virtual void handle_readable() = 0;
    virtual void handle_writable() = 0;
  };

  explicit PolledSocket(Observer& observer) : observer_(observer) {}
  PolledSocket(const PolledSocket&) = delete;
  PolledSocket& operator=(const PolledSocket&) = delete;
  ~PolledSocket() { close(); }

  // Takes `socket` over from `io`. Returns false, and sets errno, if it is closed or cannot be watched.
  [[nodiscard]] bool open(boost::asio::io_context& io, boost::asio::ip::tcp::socket socket);
  // For a socket whose messages are periodic, and can wait for kCoalescingInterval. While the context has
  // kMinCoalescedCount such sockets, they do not wake its thread, and are polled together at that interval.
  void coalesce_wakeups();
  // Cancels the waits.
  void close();

  // Like recv() and send(). They never block.
  ssize_t receive(std::span<char> buffer);
  [[nodiscard]] ssize_t send(std::string_view data) const;
  void wait_readable();
  void wait_writable();

  // -1 unless it is open.
  [[nodiscard]] int get_descriptor() const { return descriptor_; }
  // How long the last bytes received waited only because of coalesce_wakeups(). A late poll does not count.
  [[nodiscard]] Duration get_coalescing_delay() const { return coalescing_delay_; }

 private:
  friend class SocketSet;

  // Makes epoll report the socket if it is ready now.
  void renew_events();
  ssize_t receive_with_timestamp(std::span<char> buffer);

  Observer& observer_;
  boost::asio::io_context* io_ = nullptr;
  SocketSet* set_ = nullptr;
  Duration coalescing_delay_{};
  int descriptor_ = -1;
  bool is_awaiting_input_ = false;
  bool is_awaiting_output_ = false;
  // Input may be left that no further edge will announce.
  bool has_unread_input_ = false;
  // An end of stream or an error has arrived. A short read does not report one that follows its data.
  bool has_hung_up_ = false;
};

}  // namespace twinstore
