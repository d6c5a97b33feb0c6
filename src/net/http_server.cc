#include "net/http_server.h"

#include <algorithm>

#include "net/http_server_connection.h"
#include "net/tcp_listener.h"

namespace twinstore {
namespace {

class TlsHttpServer final : public HttpServer {
 public:
  TlsHttpServer(EventLoop& loop, std::shared_ptr<TlsContext> tls, HttpServerOptions options,
                HttpHandler& handler)
      : tls_(std::move(tls)),
        handshake_queue_(loop, [&handler] { return handler.get_load(); }),
        state_{.loop = loop,
               .options = std::move(options),
               .handler = handler,
               .handshake_queue = handshake_queue_},
        listener_(loop, [this](AcceptedSocket socket) { queue_connection(std::move(socket)); }) {}

  Result<> start_listening() {
    return listener_.listen(state_.options.listen_address).map([this] { close_timed_out_connections(); });
  }

  [[nodiscard]] uint16_t get_port() const override { return listener_.get_port(); }
  [[nodiscard]] size_t get_connection_count() const override { return state_.connections.size(); }

 private:
  void queue_connection(AcceptedSocket accepted) {
    const uint32_t source_hash = accepted.hash_source_address();
    handshake_queue_.push_accept_task(
        source_hash, [this, source_hash, socket = std::make_shared<AcceptedSocket>(std::move(accepted))] {
          if (socket->is_closed_by_peer()) return handshake_queue_.record_close(source_hash);
          start_connection(socket->release_socket(state_.loop.get_io_context()), source_hash);
        });
  }

  void start_connection(TcpSocket socket, uint32_t source_hash) {
    if (state_.connections.size() >= state_.options.max_connections) {
      const auto evicted = std::ranges::find_if(state_.connections, &HttpServerConnection::is_evictable);
      if (evicted == state_.connections.end()) return;
      (*evicted)->close();
    }
    std::make_shared<HttpServerConnection>(state_, source_hash)->start(*tls_, std::move(socket));
  }

  void close_timed_out_connections() {
    const Time now = state_.loop.now();
    for (auto position = state_.connections.begin(); position != state_.connections.end();) {
      HttpServerConnection& connection = **position++;
      if (connection.has_timed_out(now)) connection.close();
    }
    const Duration interval = std::min(state_.options.progress_timeout, state_.options.idle_timeout) / 10;
    state_.loop.schedule(interval, lifetime_.bind([this] { close_timed_out_connections(); }));
  }

  std::shared_ptr<TlsContext> tls_;
  HandshakeQueue handshake_queue_;
  HttpServerState state_;
  TcpListener listener_;
  Lifetime lifetime_;
};

}  // namespace

Result<std::unique_ptr<HttpServer>> HttpServer::start(EventLoop& loop, std::shared_ptr<TlsContext> tls,
                                                      HttpServerOptions options, HttpHandler& handler) {
  auto server = std::make_unique<TlsHttpServer>(loop, std::move(tls), std::move(options), handler);
  if (const Result<> result = server->start_listening(); !result) return tl::unexpected(result.error());
  return server;
}

}  // namespace twinstore
