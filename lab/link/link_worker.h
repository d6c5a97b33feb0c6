#pragma once

#include <array>
#include <map>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

#include "lab/link/link_state.h"
#include "lab/posix.h"

namespace twinstore {

// One thread of the link emulator. It relays its share of the connections; all workers queue their bytes
// in the same LinkState, so the bottleneck is shared.
class LinkWorker {
 public:
  explicit LinkWorker(LinkState& link);
  ~LinkWorker();

  // Relays the accepted, non-blocking `socket` to `target_port`. `source_site` is the dialer's site, or
  // absent for a connection that does not cross the link. Thread-safe.
  void add_connection(Descriptor socket, uint16_t target_port, std::optional<SiteId> source_site);

 private:
  struct Connection;

  // One end of a connection: the dialer's or the target's.
  struct Endpoint {
    Connection* connection = nullptr;
    Endpoint* peer = nullptr;
    Descriptor socket;
    // The direction that bytes read from `socket` take.
    std::optional<SiteId> site;
    // Bytes that crossed the link and that `socket` has not accepted yet.
    std::string unsent_bytes;
    // Of the latest packet read from `socket`. No later one overtakes it.
    Time last_arrival{};
    bool is_readable = false;
    bool has_hung_up = false;
    // In ready_, throttled_ or cut_off_, or read to its end.
    bool is_scheduled = false;
    // The peer's close has crossed the link.
    bool is_closing = false;
  };

  struct Connection : std::enable_shared_from_this<Connection> {
    Endpoint dialer;
    Endpoint target;
    uint16_t target_port = 0;
    bool is_handshake_sent = false;
    bool is_closed = false;
  };

  // Shares ownership of the endpoint's connection.
  using EndpointPointer = std::shared_ptr<Endpoint>;

  struct Packet {
    enum class Kind : uint8_t { kConnect, kData, kClose };
    Kind kind;
    EndpointPointer destination;
    std::string bytes;
  };

  static EndpointPointer share_endpoint(Endpoint& endpoint);
  void run();
  void wait_for_events();
  void adopt_connections();
  void watch_socket(Endpoint& endpoint);
  void schedule_read(Endpoint& endpoint);
  void read_endpoint(const EndpointPointer& endpoint);
  [[nodiscard]] bool is_cut_off(const Endpoint& endpoint) const;
  // Returns the time at which `source` may send again.
  Time send_packet(Endpoint& source, Packet::Kind kind, std::string_view bytes = {}, Duration age = {});
  void deliver_packet(Packet& packet);
  void connect_target(Connection& connection);
  void flush_endpoint(Endpoint& endpoint);
  void close_connection(Connection& connection);

  LinkState& link_;
  Descriptor epoll_;
  Descriptor wakeup_;
  std::atomic<bool> is_stopping_ = false;
  std::mutex mutex_;
  // Guarded by mutex_.
  std::vector<std::shared_ptr<Connection>> new_connections_;

  std::map<Connection*, std::shared_ptr<Connection>> connections_;
  // Closed connections, kept until no epoll event can name them.
  std::vector<std::shared_ptr<Connection>> closed_connections_;
  // By arrival time.
  std::array<std::multimap<Time, Packet>, 2> in_flight_;
  std::vector<EndpointPointer> ready_;
  // Endpoints that wait for buffer space, by the time at which they get it.
  std::multimap<Time, EndpointPointer> throttled_;
  std::vector<EndpointPointer> cut_off_;
  Time next_cut_check_{};
  std::vector<char> read_buffer_;
  std::thread thread_;
};

}  // namespace twinstore
