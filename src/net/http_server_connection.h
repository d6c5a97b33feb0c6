#pragma once

#include <list>

#include "net/http_parser.h"
#include "net/http_server.h"
#include "net/tls_stream.h"

namespace twinstore {

class HttpServerConnection;

// What the connections of one server share.
struct HttpServerState {
  EventLoop& loop;
  HttpServerOptions options;
  HttpHandler& handler;
  HandshakeQueue& handshake_queue;
  // Counted against HttpServerOptions::max_buffered_bytes, by WorkClass.
  std::array<size_t, kWorkClassCount> buffered_bytes{};
  // By WorkClass, the uploads that were stalled at the last sweep. They yield their buffer space to others.
  std::array<std::vector<std::weak_ptr<HttpServerConnection>>, kWorkClassCount> stalled_uploads{};
  // A client waits for room under HttpServerOptions::max_connections.
  bool is_full = false;
  // Owns the connections, least recently active first.
  std::list<std::shared_ptr<HttpServerConnection>> connections;
};

// Serves one client connection, one request at a time.
class HttpServerConnection final : public std::enable_shared_from_this<HttpServerConnection>,
                                   private TlsStream::Observer {
 public:
  HttpServerConnection(HttpServerState& server, uint32_t source_hash)
      : server_(server), source_hash_(source_hash) {}
  ~HttpServerConnection() override { stream_->close(); }

  // Adds the connection to HttpServerState::connections.
  void start(const TlsContext& tls, TcpSocket socket);
  // Removes the connection from HttpServerState::connections, which may destroy it.
  void close();
  [[nodiscard]] bool has_timed_out(Time now);
  // Adds a stalled upload to HttpServerState::stalled_uploads. Call after has_timed_out().
  void record_upload_stall();
  // Whether it has no request, and has waited for its client for HttpServerOptions::min_idle_time.
  [[nodiscard]] bool is_idle(Time now) const;

 private:
  enum class Phase : uint8_t {
    kHead,
    kBody,
    // The request was refused, and its small body is skipped.
    kSkippingBody,
    kHandling,
    kResponding,
    // The last response is queued. Input is discarded until the client closes, because closing a socket
    // with unread input resets the connection and may destroy the response.
    kClosing,
  };

  void handle_handshake() override;
  void handle_data(std::string_view data) override;
  void handle_partial_record() override;
  void handle_drain() override;
  void handle_close(const std::string& reason) override;

  void parse_input(std::string_view data);
  void handle_head();
  void handle_body_progress();
  void report_upload_progress();
  // Keeps the connection if the body has at most `max_skipped_bytes`.
  void refuse_request(HttpResponse response, size_t max_skipped_bytes);
  void skip_body(size_t max_skipped_bytes);
  // Sends `refusal_` if it is set, and otherwise calls `body_handler_`.
  void answer_request(std::string body, bool is_keep_alive);
  void write_response(HttpResponse response, bool is_keep_alive);
  void enter_phase(Phase phase, Duration timeout);
  void set_buffered_bytes(size_t byte_count);
  [[nodiscard]] size_t get_max_body_bytes() const;
  // Returns the response that refuses the request, if its priority has no space for `byte_count`.
  std::optional<HttpResponse> reserve_buffer(size_t byte_count);
  [[nodiscard]] bool is_upload_stalled() const;
  // Drops the body handler, and returns the busy response.
  HttpResponse refuse_body(size_t limit);

  HttpServerState& server_;
  const uint32_t source_hash_;
  std::string source_address_;
  std::list<std::shared_ptr<HttpServerConnection>>::iterator position_;
  std::shared_ptr<TlsStream> stream_;
  // Null between requests.
  std::unique_ptr<HttpParser<true>> parser_;
  HttpHandler::BodyHandler body_handler_;
  std::optional<HttpResponse> refusal_;
  // HttpResponse::memory of the response being sent.
  std::shared_ptr<void> response_memory_;
  std::string unparsed_;
  // It changes only while `buffered_bytes_` is 0.
  WorkClass priority_ = WorkClass::kReport;
  size_t buffered_bytes_ = 0;
  size_t skipped_bytes_ = 0;
  size_t max_skipped_bytes_ = 0;
  Phase phase_ = Phase::kHead;
  Time phase_start_time_{};
  Time deadline_{};
  // From then on, the next part of the body gets an interim response.
  Time upload_report_time_ = Time::max();
  uint64_t transferred_bytes_at_deadline_ = 0;
  bool is_closed_ = false;
};

}  // namespace twinstore
