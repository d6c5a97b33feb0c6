#include "net/http_server.h"

#include <algorithm>

#include "net/http_server_connection.h"
#include "net/tcp_listener.h"

namespace twinstore {
namespace {

constexpr Duration kLimitCheckInterval = 10ms;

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
    // A client's probe needs no handshake, and must not rank its source as reconnecting.
    if (accepted.is_closed_without_data()) return;
    const uint32_t source_hash = accepted.hash_source_address();
    const auto socket = std::make_shared<AcceptedSocket>(std::move(accepted));
    handshake_queue_.push_accept_task(
        source_hash,
        [this, source_hash, socket] {
          std::make_shared<HttpServerConnection>(state_, source_hash)
              ->start(*tls_, socket->release_socket(state_.loop.get_io_context()));
        },
        [socket] { return socket->is_closed_by_peer(); });
    enforce_connection_limit();
  }

  // The count may exceed the limit by one, which shows that a client is waiting.
  void enforce_connection_limit() {
    const size_t limit = state_.options.max_connections;
    AcceptBacklog& backlog = handshake_queue_.get_accept_backlog();
    // A pause would put every source behind the storm's connections, in the kernel's queue.
    if (2 * backlog.get_size() > limit) backlog.drop_ranked_task();
    const size_t waiting_count = backlog.get_size();
    const auto is_full = [&] { return state_.connections.size() + waiting_count > limit; };
    if (is_full()) {
      const auto idle = std::ranges::find_if(
          state_.connections, [now = state_.loop.now()](const auto& entry) { return entry->is_idle(now); });
      if (idle != state_.connections.end()) (*idle)->close();
    }
    state_.is_full = is_full();
    const bool is_paused = state_.is_full || 2 * waiting_count > limit;
    listener_.set_paused(is_paused);
    if (!is_paused || std::exchange(is_limit_check_pending_, true)) return;
    state_.loop.schedule(kLimitCheckInterval, lifetime_.bind([this] {
      is_limit_check_pending_ = false;
      enforce_connection_limit();
    }));
  }

  void close_timed_out_connections() {
    const Time now = state_.loop.now();
    state_.stalled_uploads = {};
    for (auto position = state_.connections.begin(); position != state_.connections.end();) {
      HttpServerConnection& connection = **position++;
      if (connection.has_timed_out(now)) {
        connection.close();
      } else {
        connection.record_upload_stall();
      }
    }
    handshake_queue_.get_accept_backlog().drop_abandoned_tasks();
    const Duration interval = std::min(state_.options.progress_timeout, state_.options.idle_timeout) / 10;
    state_.loop.schedule(interval, lifetime_.bind([this] { close_timed_out_connections(); }));
  }

  std::shared_ptr<TlsContext> tls_;
  HandshakeQueue handshake_queue_;
  HttpServerState state_;
  TcpListener listener_;
  bool is_limit_check_pending_ = false;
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
