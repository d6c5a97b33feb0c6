#pragma once

#include <memory>

#include "common/http.h"
#include "net/event_loop.h"
#include "net/tls_context.h"

namespace twinstore {

struct HttpClientOptions {
  // Each concurrent request has its own connection. Beyond this count requests wait for a free one.
  size_t max_connections_per_origin = 512;
  // Beyond this count of waiting requests, send() fails with kUnavailable.
  size_t max_waiting_requests_per_origin = 65536;
  size_t max_response_bytes = size_t{256} << 20;
  // Limits the TCP connect and the TLS handshake together.
  Duration connect_timeout = 5s;
  // After a request's timeout, its connection waits this long for the response, and is then reused. Closing
  // it at once would make an overloaded client or server pay a handshake for each timeout.
  Duration late_response_timeout = 5s;
  // Below HttpServerOptions::idle_timeout, so that a request does not race the server's close.
  Duration idle_timeout = 240s;
  // The IP address to dial from; empty: any.
  std::string local_address;
};

// An HTTPS client that verifies the origin's host name or IP address. `tls` has role kHttpClient.
// Destroying the client drops its pending completions.
std::unique_ptr<HttpClient> make_http_client(EventLoop& loop, std::shared_ptr<TlsContext> tls,
                                             HttpClientOptions options = {});

}  // namespace twinstore
