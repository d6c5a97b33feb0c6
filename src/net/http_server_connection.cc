#include "net/http_server_connection.h"

#include <absl/strings/match.h>

#include <boost/beast/http/status.hpp>

#include "common/connect_protocol.h"

namespace twinstore {
namespace {

namespace http = boost::beast::http;

// Skipping this much input costs less than the handshake of a new connection.
constexpr size_t kMaxSkippedBodyBytes = size_t{256} << 10;
constexpr size_t kProgressBytes = size_t{64} << 10;
// For a request with kUploadProgressHeader.
constexpr Duration kUploadReportInterval = 100ms;
constexpr const char* kContinueResponse = "HTTP/1.1 100 Continue\r\n\r\n";
// An upload is stalled after `progress_timeout` divided by this without kProgressBytes.
constexpr int kStallTimeoutDivisor = 10;
// Bodies above the first size may use three quarters of the buffer space, so that they cannot lock out
// smaller ones. Those above the second may use half, and are transferred in the background.
constexpr size_t kSmallBodyBytes = size_t{64} << 10;
constexpr size_t kLargeBodyBytes = size_t{1} << 20;

TlsStream::Priority get_transfer_priority(size_t body_size) {
  return body_size > kLargeBodyBytes ? TlsStream::Priority::kBackground : TlsStream::Priority::kCounter;
}

HttpResponse make_invalid_response(int status, std::string message) {
  HttpResponse response = make_error_response({ErrorCode::kInvalidArgument, std::move(message)});
  response.status = status;
  return response;
}

HttpResponse make_too_large_response(size_t limit) {
  return make_invalid_response(400, fmt::format("the request body exceeds the limit of {} bytes", limit));
}

bool expects_continue(const HttpParser<true>& parser) {
  const std::string_view value = find_header(parser.message.headers, "expect").value_or("");
  return parser.version >= 11 && absl::EqualsIgnoreCase({value.data(), value.size()}, "100-continue");
}

}  // namespace

void HttpServerConnection::start(const TlsContext& tls, TcpSocket socket) {
  position_ = server_.connections.insert(server_.connections.end(), shared_from_this());
  boost::system::error_code error;
  source_address_ = socket.remote_endpoint(error).address().to_string();
  stream_ = TlsStream::accept(server_.handshake_queue, tls, std::move(socket), *this);
  enter_phase(Phase::kHead, server_.options.progress_timeout);
}

void HttpServerConnection::close() {
  if (std::exchange(is_closed_, true)) return;
  stream_->close();
  server_.handshake_queue.get_accept_backlog().record_close(source_hash_);
  set_buffered_bytes(0);
  server_.connections.erase(position_);
}

void HttpServerConnection::handle_close(const std::string&) { close(); }

void HttpServerConnection::enter_phase(Phase phase, Duration timeout) {
  phase_ = phase;
  phase_start_time_ = server_.loop.now();
  deadline_ = phase_start_time_ + timeout;
  transferred_bytes_at_deadline_ = stream_->get_received_bytes() + stream_->get_sent_bytes();
}

bool HttpServerConnection::has_timed_out(Time now) {
  const uint64_t progress =
      stream_->get_received_bytes() + stream_->get_sent_bytes() - transferred_bytes_at_deadline_;
  const bool is_transferring =
      phase_ == Phase::kBody || phase_ == Phase::kSkippingBody || stream_->get_unsent_bytes() > 0;
  if (is_transferring && progress >= kProgressBytes) enter_phase(phase_, server_.options.progress_timeout);
  // A handshake that waits for this process is not the client's fault.
  if (stream_->is_input_queued() && !stream_->is_established())
    deadline_ = now + server_.options.progress_timeout;
  return now > deadline_;
}

bool HttpServerConnection::is_idle(Time now) const {
  const bool is_in_handshake = !stream_->is_established() && stream_->get_received_bytes() > 0;
  return (phase_ == Phase::kHead || phase_ == Phase::kClosing) && stream_->get_unsent_bytes() == 0 &&
         !is_in_handshake && !stream_->is_input_queued() &&
         now - phase_start_time_ >= server_.options.min_idle_time;
}

std::optional<HttpResponse> HttpServerConnection::reserve_buffer(size_t byte_count) {
  const size_t divisor = priority_ == WorkClass::kCounter ? 1 : priority_ == WorkClass::kBatch ? 4 : 8;
  const size_t quarter_count = byte_count <= kSmallBodyBytes ? 4 : byte_count <= kLargeBodyBytes ? 3 : 2;
  const size_t limit = server_.options.max_buffered_bytes / divisor / 4 * quarter_count;
  const auto index = static_cast<size_t>(priority_);
  auto& stalled_uploads = server_.stalled_uploads.at(index);
  while (byte_count > 0 && server_.buffered_bytes.at(index) - buffered_bytes_ + byte_count > limit) {
    if (stalled_uploads.empty()) return refuse_body(limit);
    const std::shared_ptr<HttpServerConnection> other = stalled_uploads.back().lock();
    stalled_uploads.pop_back();
    if (other && other.get() != this && other->is_upload_stalled())
      other->write_response(other->refuse_body(limit), false);
  }
  set_buffered_bytes(byte_count);
  return std::nullopt;
}

bool HttpServerConnection::is_upload_stalled() const {
  return !is_closed_ && phase_ == Phase::kBody &&
         server_.loop.now() - phase_start_time_ >= server_.options.progress_timeout / kStallTimeoutDivisor;
}

void HttpServerConnection::record_upload_stall() {
  if (!is_upload_stalled()) return;
  server_.stalled_uploads.at(static_cast<size_t>(priority_)).push_back(weak_from_this());
  if (body_handler_.record_stall) body_handler_.record_stall();
}

HttpResponse HttpServerConnection::refuse_body(size_t limit) {
  const Error error{
      ErrorCode::kResourceExhausted,
      fmt::format("buffered bodies of this priority have reached the limit of {} bytes", limit)};
  if (body_handler_.record_refusal) body_handler_.record_refusal(error);
  body_handler_ = nullptr;
  return make_error_response(error);
}

// Other methods need no body, and some of them no token.
size_t HttpServerConnection::get_max_body_bytes() const {
  return parser_->message.method == "POST" ? server_.options.max_body_bytes : kSmallBodyBytes;
}

void HttpServerConnection::set_buffered_bytes(size_t byte_count) {
  server_.buffered_bytes.at(static_cast<size_t>(priority_)) +=
      byte_count - std::exchange(buffered_bytes_, byte_count);
}

void HttpServerConnection::handle_handshake() { enter_phase(Phase::kHead, server_.options.progress_timeout); }

void HttpServerConnection::handle_data(std::string_view data) {
  if (phase_ == Phase::kClosing) return;
  if (unparsed_.empty()) return parse_input(data);
  unparsed_ += data;
  parse_input(std::exchange(unparsed_, {}));
}

void HttpServerConnection::parse_input(std::string_view data) {
  const HttpServerOptions& options = server_.options;
  for (size_t previous_size = 0;
       phase_ <= Phase::kSkippingBody && !data.empty() && data.size() != previous_size;) {
    previous_size = data.size();
    if (!parser_) {
      parser_ = std::make_unique<HttpParser<true>>(options.max_header_bytes);
      enter_phase(Phase::kHead, options.progress_timeout);
      server_.connections.splice(server_.connections.end(), server_.connections, position_);
    }
    const auto error = parser_->parse(data);
    if (error == http::error::header_limit) {
      const std::string message =
          fmt::format("the request head exceeds the limit of {} bytes", options.max_header_bytes);
      return write_response(make_invalid_response(431, message), false);
    }
    if (error) {
      return write_response(make_invalid_response(400, "malformed HTTP: " + error.message()), false);
    }
    if (phase_ == Phase::kHead && parser_->is_header_done()) handle_head();
    if (phase_ == Phase::kBody || phase_ == Phase::kSkippingBody) handle_body_progress();
  }
  if (phase_ == Phase::kClosing) return;
  unparsed_ = data;
  // A pipelined request waits until the current response is sent.
  if (phase_ >= Phase::kHandling && !data.empty()) stream_->set_reading_paused(true);
}

void HttpServerConnection::handle_head() {
  const HttpServerOptions& options = server_.options;
  // Beast treats an unknown transfer coding as no body, which would turn the body into a request.
  const auto coding = find_header(parser_->message.headers, "transfer-encoding");
  if (coding && !absl::EqualsIgnoreCase({coding->data(), coding->size()}, "chunked")) {
    return write_response(make_invalid_response(400, "transfer-encoding must be chunked"), false);
  }
  const uint64_t body_size = parser_->content_length().value_or(0);
  if (body_size > get_max_body_bytes())
    return refuse_request(make_too_large_response(get_max_body_bytes()), kMaxSkippedBodyBytes);
  parser_->message.source_address = source_address_;
  auto decision = server_.handler.accept_request(parser_->message);
  if (!decision) {
    // A busy node also defers handshakes, so the client's next request needs this connection.
    const bool is_busy = decision.error().status == static_cast<int>(http::status::too_many_requests);
    return refuse_request(std::move(decision.error()), is_busy ? get_max_body_bytes() : kMaxSkippedBodyBytes);
  }

  body_handler_ = std::move(*decision);
  if (body_handler_.ignores_body) return skip_body(kMaxSkippedBodyBytes);
  priority_ = body_handler_.priority;
  if (std::optional<HttpResponse> refusal = reserve_buffer(body_size))
    return refuse_request(std::move(*refusal), get_max_body_bytes());
  stream_->set_priority(get_transfer_priority(body_size));
  parser_->message.body.reserve(body_size);
  enter_phase(Phase::kBody, options.progress_timeout);
  if (!parser_->is_done() && expects_continue(*parser_)) stream_->write(kContinueResponse);
  const bool reports_upload = !parser_->is_done() && parser_->version >= 11 &&
                              find_header(parser_->message.headers, kUploadProgressHeader);
  upload_report_time_ = reports_upload ? phase_start_time_ + kUploadReportInterval : Time::max();
}

void HttpServerConnection::refuse_request(HttpResponse response, size_t max_skipped_bytes) {
  refusal_ = std::move(response);
  skip_body(max_skipped_bytes);
}

void HttpServerConnection::skip_body(size_t max_skipped_bytes) {
  if (parser_->is_done()) return answer_request({}, parser_->keep_alive());
  if (parser_->content_length().value_or(0) > max_skipped_bytes || expects_continue(*parser_)) {
    return answer_request({}, false);
  }
  skipped_bytes_ = 0;
  max_skipped_bytes_ = max_skipped_bytes;
  enter_phase(Phase::kSkippingBody, server_.options.progress_timeout);
}

void HttpServerConnection::handle_body_progress() {
  std::string& body = parser_->message.body;
  if (phase_ == Phase::kSkippingBody) {
    skipped_bytes_ += std::exchange(body, {}).size();
    if (!parser_->is_done() && skipped_bytes_ <= max_skipped_bytes_) return;
    return answer_request({}, parser_->is_done() && parser_->keep_alive());
  }
  // A chunked body's size is known only as it arrives.
  if (body.size() > get_max_body_bytes())
    return write_response(make_too_large_response(get_max_body_bytes()), false);
  if (body.size() > buffered_bytes_) {
    if (std::optional<HttpResponse> refusal = reserve_buffer(body.size()))
      return write_response(std::move(*refusal), false);
  }
  if (parser_->is_done()) return answer_request(std::move(body), parser_->keep_alive());
  report_upload_progress();
}

// On a link that many uploads share, one record takes longer than a client waits before a hedge.
void HttpServerConnection::handle_partial_record() {
  if (phase_ == Phase::kBody) report_upload_progress();
}

void HttpServerConnection::report_upload_progress() {
  if (server_.loop.now() < upload_report_time_ || stream_->get_unsent_bytes() > 0) return;
  upload_report_time_ = server_.loop.now() + kUploadReportInterval;
  stream_->write(kContinueResponse);
}

void HttpServerConnection::answer_request(std::string body, bool is_keep_alive) {
  if (refusal_) return write_response(*std::exchange(refusal_, std::nullopt), is_keep_alive);
  enter_phase(Phase::kHandling, server_.options.idle_timeout);
  std::exchange(body_handler_, nullptr)(std::move(body),
                                        [weak_self = weak_from_this(), is_keep_alive](HttpResponse response) {
                                          const auto self = weak_self.lock();
                                          if (self && !self->is_closed_)
                                            self->write_response(std::move(response), is_keep_alive);
                                        });
}

void HttpServerConnection::write_response(HttpResponse response, bool is_keep_alive) {
  is_keep_alive = is_keep_alive && !server_.is_full;
  const bool has_body = parser_->message.method != "HEAD";
  std::string head;
  head.reserve(256 + std::min<size_t>(response.body.size(), 4096));
  const std::string_view reason = http::obsolete_reason(http::int_to_status(response.status));
  head.append("HTTP/1.1 ").append(fmt::format_int(response.status).c_str()).append(" ");
  head.append(reason).append("\r\n");
  if (!is_keep_alive) head += "connection: close\r\n";
  if (is_keep_alive && parser_->version < 11) head += "connection: keep-alive\r\n";
  append_http_fields(response.headers, response.body.size(), head);
  stream_->set_priority(get_transfer_priority(response.body.size()));
  stream_->write(std::move(head));
  if (has_body) stream_->write(std::move(response.body));

  parser_.reset();
  body_handler_ = nullptr;
  response_memory_ = std::move(response.memory);
  set_buffered_bytes(response_memory_ ? 0 : stream_->get_unsent_bytes());
  enter_phase(is_keep_alive ? Phase::kResponding : Phase::kClosing, server_.options.progress_timeout);
  if (is_keep_alive) return;
  stream_->finish_output();
  stream_->set_reading_paused(false);
}

void HttpServerConnection::handle_drain() {
  if (phase_ < Phase::kResponding) return;
  set_buffered_bytes(0);
  priority_ = WorkClass::kReport;
  response_memory_.reset();
  stream_->set_priority(TlsStream::Priority::kCounter);
  if (phase_ == Phase::kClosing) return;
  enter_phase(Phase::kHead, server_.options.idle_timeout);
  if (!unparsed_.empty()) parse_input(std::exchange(unparsed_, {}));
  if (phase_ < Phase::kHandling || unparsed_.empty()) stream_->set_reading_paused(false);
}

}  // namespace twinstore
