#include "net/http_client.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <list>
#include <map>

#include "net/host_cache.h"
#include "net/http_parser.h"
#include "net/tls_stream.h"

namespace twinstore {
namespace {

constexpr size_t kMaxResponseHeaderBytes = size_t{64} << 10;
constexpr Duration kSweepInterval = 1s;
constexpr Duration kPrefetchInterval = 60s;
// A handshake costs as much CPU as a hundred requests. Without a bound, a short stall starts one for every
// waiting request, and they keep the client stalled.
constexpr size_t kMaxDialCountPerOrigin = 4;
// Once the oldest request has waited this long, the newest gets the next connection. In order of arrival, a
// surge would send every request with too little time left.
constexpr Duration kMaxOrderedWait = 100ms;
// A transfer counts as progress in steps of one TLS record.
constexpr size_t kProgressBytes = size_t{16} << 10;
// After such a wait for a connection, a hedge may be waiting too, so the start of an upload counts as
// progress.
constexpr Duration kMinHedgedWait = 100ms;
constexpr Duration kUploadCheckInterval = 50ms;
// A request that has had no response for this long gets TCP keepalive, and a check at each sweep.
constexpr Duration kLivenessCheckDelay = 500ms;
constexpr std::chrono::seconds kKeepaliveInterval = 2s;
// Counts of consecutive unanswered packets. The kernel of a busy or paused server still answers. On a fast
// link, retransmissions reach these counts after about 1 s and 7 s; on a slow link they take longer.
constexpr int kSuspectPacketCount = 2;
constexpr int kDeadPacketCount = 5;

struct Origin;
class Connection;

// A request from send() until its completion.
struct Call {
  HttpRequest request;
  // Empty once the call has timed out.
  Completion<HttpResponse> done;
  Origin* origin = nullptr;
  Time start_time{};
  Time deadline{};
  // Null while the call is in Origin::waiting_calls, at `waiting_position`.
  Connection* connection = nullptr;
  std::list<std::shared_ptr<Call>>::iterator waiting_position;
};

struct Origin {
  std::string name;
  std::string authority;
  Address address;
  TlsSession session;
  std::list<std::shared_ptr<Connection>> connections;
  // Connections whose handshake has not finished. They carry no call.
  size_t dial_count = 0;
  // The most recently used is last.
  std::vector<Connection*> idle_connections;
  std::list<std::shared_ptr<Call>> waiting_calls;
  std::optional<Time> last_response_time;

  [[nodiscard]] size_t count_calls() const {
    return waiting_calls.size() + connections.size() - idle_connections.size() - dial_count;
  }

  void close_connections_idle_since(Time time);

  std::shared_ptr<Call> take_waiting_call() {
    std::shared_ptr<Call> call = std::move(waiting_calls.front());
    waiting_calls.pop_front();
    return call;
  }

  std::shared_ptr<Call> take_next_call(Time now) {
    const Call& oldest = *waiting_calls.front();
    if (!oldest.request.max_queue_time || now - oldest.start_time < kMaxOrderedWait)
      return take_waiting_call();
    std::shared_ptr<Call> call = std::move(waiting_calls.back());
    waiting_calls.pop_back();
    return call;
  }
};

class PooledHttpClient final : public HttpClient {
 public:
  PooledHttpClient(EventLoop& loop, std::shared_ptr<TlsContext> tls, HttpClientOptions options)
      : loop_(loop), tls_(std::move(tls)), options_(std::move(options)), handshake_queue_(loop) {
    close_idle_connections();
    check_active_connections();
  }

  void send(const std::string& origin_name, HttpRequest request, Duration timeout,
            Completion<HttpResponse> done) override;
  void prefetch_addresses(const std::string& origin_name) override;

 private:
  friend class Connection;

  Result<Origin*> find_origin(const std::string& name);
  void assign_waiting_calls(Origin& origin);
  void expire_call(const std::shared_ptr<Call>& call, Duration timeout);
  [[nodiscard]] tl::unexpected<Error> make_busy_error(const Call& call) const;
  void refuse_waiting_call(const std::shared_ptr<Call>& call, bool is_known_busy);
  void close_idle_connections();
  void check_active_connections();

  EventLoop& loop_;
  std::shared_ptr<TlsContext> tls_;
  HttpClientOptions options_;
  HandshakeQueue handshake_queue_;
  std::map<std::string, Origin> origins_;
  Lifetime lifetime_;
};

// Carries one call at a time. A completion may destroy the client, so it is always the last step.
class Connection final : public std::enable_shared_from_this<Connection>, private TlsStream::Observer {
 public:
  Connection(PooledHttpClient& client, Origin& origin) : client_(client), origin_(origin) {}
  ~Connection() override { stream_->close(); }

  // `is_path_check`: once it is established, older connections without an acknowledgement are dead.
  void dial(bool is_path_check = false) {
    if (is_path_check) path_check_time_ = client_.loop_.now();
    position_ = origin_.connections.insert(origin_.connections.end(), shared_from_this());
    ++origin_.dial_count;
    stream_ = TlsStream::dial(client_.handshake_queue_, *client_.tls_,
                              {.address = origin_.address,
                               .session = origin_.session,
                               .local_address = client_.options_.local_address},
                              *this);
    client_.loop_.schedule(client_.options_.connect_timeout, [weak_self = weak_from_this()] {
      const auto self = weak_self.lock();
      if (self && !self->is_established_) self->handle_close("the connection was not established in time");
    });
  }

  void start_call(std::shared_ptr<Call> call) {
    call_ = std::move(call);
    call_->connection = this;
    request_time_ = client_.loop_.now();
    write_request();
  }

  // Closes the connection. `sent_code` is the call's error code if any byte of its request was sent.
  void fail_connection(ErrorCode sent_code, const std::string& reason) {
    const std::shared_ptr<Connection> self = shared_from_this();
    const bool is_sent = parser_ && stream_->get_sent_bytes() > sent_bytes_before_call_;
    finish_call(make_error(is_sent ? sent_code : ErrorCode::kUnavailable, "{}: {}", origin_.name, reason),
                false);
  }

  void expire_call(const std::string& reason) {
    // The rest of a request must not be sent after its caller has the result.
    if (stream_->get_unsent_bytes() > 0) return fail_connection(ErrorCode::kDeadlineExceeded, reason);
    client_.loop_.schedule(client_.options_.late_response_timeout, [weak_call = std::weak_ptr(call_)] {
      if (const auto call = weak_call.lock()) call->connection->handle_close("no late response");
    });
    std::exchange(call_->done,
                  nullptr)(make_error(ErrorCode::kDeadlineExceeded, "{}: {}", origin_.name, reason));
  }

  // Runs no completion inline.
  void check_liveness() {
    if (!call_ || client_.loop_.now() - request_time_ < kLivenessCheckDelay) return;
    if (!std::exchange(has_keepalive_, true)) stream_->enable_keepalive(kKeepaliveInterval, kDeadPacketCount);
    const int packet_count = stream_->count_unanswered_packets();
    // A firewall that has lost its state drops the packets of all older connections too.
    if (packet_count >= kSuspectPacketCount) origin_.close_connections_idle_since(request_time_);
    if (packet_count >= kDeadPacketCount) return post_failure();
    // A saturated link causes the same retransmissions, but there a handshake takes longer than they do.
    if (is_request_unacknowledged() && origin_.dial_count < kMaxDialCountPerOrigin &&
        origin_.connections.size() < client_.options_.max_connections_per_origin)
      std::make_shared<Connection>(client_, origin_)->dial(true);
  }

  [[nodiscard]] Time get_idle_since() const { return idle_since_; }

 private:
  bool is_request_unacknowledged() {
    return call_ && stream_->count_unanswered_packets() >= kSuspectPacketCount &&
           stream_->get_acknowledged_bytes() <= sent_bytes_before_call_;
  }

  void post_failure() {
    client_.loop_.post([weak_call = std::weak_ptr(call_)] {
      if (const auto call = weak_call.lock())
        call->connection->fail_connection(ErrorCode::kUnknown,
                                          "the connection's packets are not acknowledged");
    });
  }

  void write_request() {
    HttpRequest& request = call_->request;
    // The time spent waiting for a connection is no longer the server's to use.
    for (auto& [name, value] : request.headers) {
      int64_t timeout_ms = 0;
      if (name != "connect-timeout-ms" || !absl::SimpleAtoi(value, &timeout_ms)) continue;
      const auto remaining =
          std::chrono::ceil<std::chrono::milliseconds>(call_->deadline - client_.loop_.now());
      if (remaining.count() < timeout_ms) value = std::to_string(std::max<int64_t>(remaining.count(), 1));
    }
    // A relay may acknowledge the whole body at once, so the server reports the progress too.
    const bool is_monitored = request.progress_time && request.body.size() > kProgressBytes;
    if (is_monitored) request.headers.emplace_back(kUploadProgressHeader, "true");
    if (is_monitored && request_time_ - call_->start_time >= kMinHedgedWait) record_progress();
    std::string head;
    // The stream appends a small body to the head.
    head.reserve(512 + std::min<size_t>(request.body.size(), 4096));
    head.append(request.method).append(" ").append(request.target);
    head.append(" HTTP/1.1\r\nhost: ").append(origin_.authority).append("\r\n");
    append_http_fields(request.headers, request.body.size(), head);
    sent_bytes_before_call_ = stream_->get_sent_bytes();
    received_bytes_at_progress_ = stream_->get_received_bytes();
    if (is_monitored)
      schedule_upload_check(sent_bytes_before_call_, sent_bytes_before_call_ + request.body.size());
    stream_->write(std::move(head));
    stream_->write(std::move(request.body));
    reset_parser();
  }

  void record_progress() {
    if (call_->request.progress_time) *call_->request.progress_time = client_.loop_.now();
  }

  // The arguments count the stream's acknowledged bytes at the last progress, and near the end of the
  // request.
  void schedule_upload_check(uint64_t start_bytes, uint64_t end_bytes) {
    client_.loop_.schedule(kUploadCheckInterval, [=, weak_call = std::weak_ptr(call_)] {
      const auto call = weak_call.lock();
      if (!call) return;
      Connection& connection = *call->connection;
      const uint64_t bytes = connection.stream_->get_acknowledged_bytes();
      const bool has_progress = bytes >= std::min(start_bytes + kProgressBytes, end_bytes);
      if (has_progress) connection.record_progress();
      if (bytes < end_bytes) connection.schedule_upload_check(has_progress ? bytes : start_bytes, end_bytes);
    });
  }

  void reset_parser() {
    parser_.emplace(kMaxResponseHeaderBytes);
    parser_->skip(call_->request.method == "HEAD");
  }

  void handle_handshake() override {
    is_established_ = true;
    --origin_.dial_count;
    if (path_check_time_) {
      for (const auto& other : origin_.connections) {
        if (other->request_time_ < *path_check_time_ && other->is_request_unacknowledged())
          other->post_failure();
      }
    }
    finish_call({}, true);
  }

  void handle_data(std::string_view data) override {
    if (!parser_) return handle_close("the server sent data without a request");
    if (stream_->get_received_bytes() >= received_bytes_at_progress_ + kProgressBytes) {
      received_bytes_at_progress_ = stream_->get_received_bytes();
      record_progress();
    }
    const std::string joined = unparsed_.empty() ? std::string() : std::exchange(unparsed_, {}).append(data);
    if (!joined.empty()) data = joined;
    for (size_t previous_size = 0; data.size() != previous_size;) {
      previous_size = data.size();
      if (const auto error = parser_->parse(data))
        return handle_close("malformed response: " + error.message());
      if (parser_->message.body.size() > client_.options_.max_response_bytes) {
        return fail_connection(ErrorCode::kUnknown, fmt::format("the response exceeds {} bytes",
                                                                client_.options_.max_response_bytes));
      }
      if (!parser_->is_done()) continue;
      if (parser_->message.status >= 200) {
        // After an early response the server may not have read the whole request.
        return finish_response(parser_->keep_alive() && data.empty() && stream_->get_unsent_bytes() == 0);
      }
      record_progress();
      reset_parser();
    }
    unparsed_ = data;
  }

  void finish_response(bool is_reusable) {
    const std::shared_ptr<Connection> self = shared_from_this();
    origin_.last_response_time = client_.loop_.now();
    // The ticket follows the handshake, so it has arrived by the first response.
    if (!std::exchange(has_saved_session_, true)) origin_.session = stream_->get_session();
    finish_call(std::move(parser_->message), is_reusable);
  }

  void handle_close(const std::string& reason) override {
    // A response with neither a length nor chunks ends with its connection.
    if (parser_ && parser_->is_header_done() && !parser_->is_done() && parser_->need_eof()) {
      return finish_response(false);
    }
    if (!is_established_) {
      --origin_.dial_count;
      // A failed dial fails the call that has waited longest.
      if (!origin_.waiting_calls.empty()) call_ = origin_.take_waiting_call();
    } else if (call_ && (call_->done || origin_.last_response_time <= request_time_)) {
      // A server that has lost power resets each old connection only when it is used. A missing late response
      // is no evidence of that while the origin answers other requests.
      origin_.close_connections_idle_since(request_time_);
    }
    fail_connection(ErrorCode::kUnknown, reason);
  }

  void finish_call(Result<HttpResponse> result, bool is_reusable) {
    const std::shared_ptr<Call> call = std::move(call_);
    parser_.reset();
    if (is_reusable) {
      if (std::exchange(has_keepalive_, false)) stream_->disable_keepalive();
      idle_since_ = client_.loop_.now();
      origin_.idle_connections.push_back(this);
    } else {
      stream_->close();
      if (!call) std::erase(origin_.idle_connections, this);
      origin_.connections.erase(position_);
    }
    client_.assign_waiting_calls(origin_);
    if (call && call->done) call->done(std::move(result));
  }

  PooledHttpClient& client_;
  Origin& origin_;
  std::list<std::shared_ptr<Connection>>::iterator position_;
  std::shared_ptr<TlsStream> stream_;
  std::shared_ptr<Call> call_;
  // Present from when the request is written until the call finishes.
  std::optional<HttpParser<false>> parser_;
  std::string unparsed_;
  uint64_t sent_bytes_before_call_ = 0;
  uint64_t received_bytes_at_progress_ = 0;
  Time idle_since_{};
  Time request_time_{};
  std::optional<Time> path_check_time_;
  bool has_keepalive_ = false;
  bool is_established_ = false;
  bool has_saved_session_ = false;
};

void Origin::close_connections_idle_since(Time time) {
  while (!idle_connections.empty() && idle_connections.front()->get_idle_since() <= time)
    idle_connections.front()->fail_connection(ErrorCode::kUnknown, "idle");
}

bool is_request_line_token(std::string_view text) {
  return !text.empty() && std::ranges::all_of(text, absl::ascii_isgraph);
}

Result<Origin*> PooledHttpClient::find_origin(const std::string& name) {
  if (const auto entry = origins_.find(name); entry != origins_.end()) return &entry->second;
  constexpr std::string_view kScheme = "https://";
  if (!name.starts_with(kScheme)) {
    return make_error(ErrorCode::kUnavailable, "origin {:?} does not start with {}", name, kScheme);
  }
  std::string authority = name.substr(kScheme.size());
  if (authority.ends_with('/')) authority.pop_back();
  const bool has_port = authority.find(':') != std::string::npos && !authority.ends_with(']');
  const Result<Address> address = parse_address(has_port ? authority : authority + ":443");
  if (!address) return make_error(ErrorCode::kUnavailable, "{}", address.error().message);
  return &origins_.emplace(name, Origin{.name = name, .authority = authority, .address = *address})
              .first->second;
}

void PooledHttpClient::prefetch_addresses(const std::string& origin_name) {
  const Result<Origin*> origin = find_origin(origin_name);
  if (!origin || is_ip_address((*origin)->address.host)) return;
  std::ignore = HostCache::get_instance().find_addresses((*origin)->address.host);
  // The lookup may fail, or the addresses may change before the first dial.
  loop_.schedule(kPrefetchInterval, lifetime_.bind([this, origin_name] { prefetch_addresses(origin_name); }));
}

void PooledHttpClient::send(const std::string& origin_name, HttpRequest request, Duration timeout,
                            Completion<HttpResponse> done) {
  Result<Origin*> origin = find_origin(origin_name);
  if (!is_request_line_token(request.method) || !is_request_line_token(request.target)) {
    origin = make_error(ErrorCode::kUnavailable,
                        "method {:?} or target {:?} is not printable ASCII without spaces", request.method,
                        request.target);
  } else if (origin && (*origin)->count_calls() >=
                           options_.max_connections_per_origin + options_.max_waiting_requests_per_origin) {
    origin = make_error(ErrorCode::kUnavailable, "{}: {} requests already wait for a connection", origin_name,
                        options_.max_waiting_requests_per_origin);
  }
  if (!origin) {
    loop_.post(
        lifetime_.bind([done = std::move(done), error = origin.error()] { done(tl::unexpected(error)); }));
    return;
  }
  const auto call = std::make_shared<Call>(std::move(request), std::move(done), *origin, loop_.now(),
                                           loop_.now() + timeout);
  call->waiting_position = call->origin->waiting_calls.insert(call->origin->waiting_calls.end(), call);
  // The client holds the only strong reference, and drops it when the call finishes.
  loop_.schedule(timeout, [this, weak_call = std::weak_ptr(call), timeout] {
    if (const auto expired_call = weak_call.lock()) expire_call(expired_call, timeout);
  });
  assign_waiting_calls(**origin);
  const auto schedule_refusal = [&](std::optional<Duration> delay, bool is_known_busy) {
    if (call->connection != nullptr || !delay) return;
    loop_.schedule(*delay, [this, is_known_busy, weak_call = std::weak_ptr(call)] {
      if (const auto waiting_call = weak_call.lock()) refuse_waiting_call(waiting_call, is_known_busy);
    });
  };
  schedule_refusal(call->request.max_queue_time, false);
  if (const Time time = call->request.get_max_send_time(); time != Time::max())
    schedule_refusal(std::max<Duration>(time - loop_.now(), 0ns), true);
}

void PooledHttpClient::refuse_waiting_call(const std::shared_ptr<Call>& call, bool is_known_busy) {
  // A silent origin is not busy, and the caller must learn that it has failed.
  if (call->connection != nullptr || (!is_known_busy && call->origin->last_response_time <= call->start_time))
    return;
  call->origin->waiting_calls.erase(call->waiting_position);
  call->done(make_busy_error(*call));
}

tl::unexpected<Error> PooledHttpClient::make_busy_error(const Call& call) const {
  return make_error(ErrorCode::kResourceExhausted, "{} is busy: no connection was free within {} ms",
                    call.origin->name, (loop_.now() - call.start_time) / 1ms);
}

void PooledHttpClient::assign_waiting_calls(Origin& origin) {
  while (!origin.waiting_calls.empty() && !origin.idle_connections.empty()) {
    std::shared_ptr<Call> call = origin.take_next_call(loop_.now());
    const bool is_late = loop_.now() > call->request.get_max_send_time();
    // The attempts of a call share `progress_time`, and a second copy would take half of the link.
    if (is_late || (call->request.progress_time && *call->request.progress_time > call->start_time)) {
      const auto error =
          is_late ? make_busy_error(*call)
                  : make_error(ErrorCode::kUnavailable, "{}: another attempt is in transit", origin.name);
      loop_.post(lifetime_.bind([done = std::move(call->done), error] { done(error); }));
      continue;
    }
    Connection* connection = origin.idle_connections.back();
    origin.idle_connections.pop_back();
    connection->start_call(std::move(call));
  }
  while (origin.dial_count < std::min(origin.waiting_calls.size(), kMaxDialCountPerOrigin) &&
         origin.connections.size() < options_.max_connections_per_origin) {
    std::make_shared<Connection>(*this, origin)->dial();
  }
}

void PooledHttpClient::expire_call(const std::shared_ptr<Call>& call, Duration timeout) {
  const std::string reason = fmt::format("no response within {} ms", timeout / 1ms);
  if (call->connection) return call->connection->expire_call(reason);
  call->origin->waiting_calls.erase(call->waiting_position);
  call->done(
      make_error(ErrorCode::kUnavailable, "{}: {}; no connection was free", call->origin->name, reason));
}

void PooledHttpClient::close_idle_connections() {
  for (auto& [name, origin] : origins_)
    origin.close_connections_idle_since(loop_.now() - options_.idle_timeout);
  loop_.schedule(kSweepInterval, lifetime_.bind([this] { close_idle_connections(); }));
}

void PooledHttpClient::check_active_connections() {
  for (auto& [name, origin] : origins_) {
    // A check erases only other connections from the list.
    for (const auto& connection : origin.connections) connection->check_liveness();
  }
  loop_.schedule(kSweepInterval, lifetime_.bind([this] { check_active_connections(); }));
}

}  // namespace

std::unique_ptr<HttpClient> make_http_client(EventLoop& loop, std::shared_ptr<TlsContext> tls,
                                             HttpClientOptions options) {
  return std::make_unique<PooledHttpClient>(loop, std::move(tls), std::move(options));
}

}  // namespace twinstore
