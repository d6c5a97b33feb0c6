#pragma once

#include <memory>

#include "common/http.h"
#include "common/keys.h"
#include "net/event_loop.h"
#include "net/tls_context.h"

namespace twinstore {

struct HttpServerOptions {
  // host:port. Port 0 selects a free one.
  std::string listen_address;
  // Includes those that wait for their handshake, which may be half. At the limit a new connection replaces
  // one that has been idle for `min_idle_time`, or one that has just been answered. Until then it waits.
  size_t max_connections = 20480;
  Duration min_idle_time = 2s;
  size_t max_header_bytes = size_t{16} << 10;
  size_t max_body_bytes = kMaxRequestBytes;
  // The sum over all connections of request bodies being received or handled, and of unsent responses
  // without HttpResponse::memory, for counters. Batch work has a further quarter, and reports an eighth.
  size_t max_buffered_bytes = size_t{512} << 20;
  // Between requests.
  Duration idle_timeout = 300s;
  // For the handshake, for the request head, and for each 64 KiB of a request or response body.
  Duration progress_timeout = 10s;
};

// An HTTP/1.1 server over TLS. Destroying it closes its connections; later responses are discarded.
class HttpServer {
 public:
  // `tls` has role kHttpServer. `handler` outlives the server.
  static Result<std::unique_ptr<HttpServer>> start(EventLoop& loop, std::shared_ptr<TlsContext> tls,
                                                   HttpServerOptions options, HttpHandler& handler);
  virtual ~HttpServer() = default;

  [[nodiscard]] virtual uint16_t get_port() const = 0;
  [[nodiscard]] virtual size_t get_connection_count() const = 0;
};

}  // namespace twinstore
