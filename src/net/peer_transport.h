#pragma once

#include <map>
#include <memory>

#include "common/transport.h"
#include "common/version.h"
#include "net/event_loop.h"
#include "net/tls_context.h"

namespace twinstore {

struct PeerTransportOptions {
  PeerId id = 0;
  std::string cluster_id;
  // host:port. Port 0 selects a free one.
  std::string listen_address;
  // Maps an address given to set_peer_address() to the address that is dialled instead.
  std::map<std::string, std::string> dial_overrides;
  // A connection or dial that awaits an answer and receives no byte for this long is replaced.
  // The bulk lane allows three times as long once it is connected.
  Duration stall_timeout = 1s;
  // Per peer and lane: send() drops a message if this many bytes are already queued.
  size_t max_queued_bytes = size_t{64} << 20;
  // Further connections that peers dial are closed.
  size_t max_connection_count = 12000;
  FeatureRange features = get_supported_features();
  // Starts each dialled connection, ahead of TLS. Set by create_secondary().
  std::string preamble;
};

// The production Transport: length-prefixed protobuf over mutual TLS 1.3.
class PeerTransport : public Transport {
 public:
  // Starts listening. `tls` has role kPeer.
  static Result<std::unique_ptr<PeerTransport>> start(EventLoop& loop, std::shared_ptr<TlsContext> tls,
                                                      PeerTransportOptions options);

  // Returns a transport for another thread's `loop`, which exchanges messages with the peers' secondary
  // transports. It shares this one's port, and must exist whenever this one's loop runs.
  virtual std::unique_ptr<PeerTransport> create_secondary(EventLoop& loop,
                                                          std::shared_ptr<TlsContext> tls) = 0;

  // Messages that arrive while the handler is null are dropped.
  virtual void set_handler(PeerHandler* handler) = 0;
  // Call after reloading the TLS context.
  virtual void close_revoked_connections() = 0;
  [[nodiscard]] virtual uint16_t get_port() const = 0;
};

}  // namespace twinstore
