#include "net/tls_stream.h"

#include <netinet/tcp.h>
#include <openssl/ssl.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <array>
#include <boost/asio/post.hpp>

#include "common/check.h"
#include "common/files.h"
#include "net/certificate_authority.h"
#include "net/host_cache.h"
#include "net/openssl.h"
#include "net/tcp_dialer.h"

namespace twinstore {
namespace {

constexpr Duration kLookupPollInterval = 2ms;
constexpr size_t kRecordBytes = size_t{16} << 10;
// One connection reads and writes at most this much per turn, so that it cannot delay the others.
constexpr size_t kTurnBytes = size_t{256} << 10;
constexpr size_t kChunkBytes = size_t{64} << 10;
constexpr size_t kInitialChunkBytes = 4000;
// A key update of 27 bytes costs as much as many kilobytes of data. A real peer sends one after gigabytes.
constexpr Duration kKeyUpdateInterval = 1s;
constexpr int kMaxKeyUpdateBurstCount = 32;
constexpr const char* kClosedReason = "connection closed by the other end";

TlsSession copy_session(const SSL_SESSION* session) { return {SSL_SESSION_dup(session), SSL_SESSION_free}; }

void clear_openssl_errors() {
  // Peeking is much cheaper than clearing.
  if (ERR_peek_error() != 0) ERR_clear_error();
}

}  // namespace

TlsStream::TlsStream(HandshakeQueue& queue, const TlsContext& tls, Observer& observer)
    : handshake_queue_(queue), loop_(queue.get_loop()), tls_(tls), observer_(&observer) {}

void TlsStream::create_ssl() {
  ssl_.reset(SSL_new(tls_.get_native_handle()), SSL_free);
  TWINSTORE_CHECK(ssl_ != nullptr);
  if (tls_.get_role() != TlsRole::kHttpServer) attach_ssl();
}

void TlsStream::attach_ssl() {
  is_ssl_attached_ = true;
  static const BIO_METHOD* const kBioMethod = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "twinstore socket");
    BIO_meth_set_read(method, read_bio);
    BIO_meth_set_write(method, write_bio);
    BIO_meth_set_ctrl(method,
                      [](BIO*, int command, long, void*) -> long { return command == BIO_CTRL_FLUSH; });
    return method;
  }();
  BIO* bio = BIO_new(kBioMethod);
  TWINSTORE_CHECK(bio != nullptr);
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(ssl_.get(), bio, bio);
  SSL_set_msg_callback_arg(ssl_.get(), this);
  SSL_set_msg_callback(
      ssl_.get(), [](int is_write, int, int content_type, const void* data, size_t size, SSL*, void* stream) {
        if (is_write == 0 && content_type == SSL3_RT_HANDSHAKE && size > 0 &&
            *static_cast<const uint8_t*>(data) == SSL3_MT_KEY_UPDATE)
          static_cast<TlsStream*>(stream)->count_key_update();
      });
}

void TlsStream::count_key_update() {
  const Time now = loop_.now();
  key_update_time_ = std::max(key_update_time_, now) + kKeyUpdateInterval;
  has_excess_key_updates_ |= key_update_time_ > now + kMaxKeyUpdateBurstCount * kKeyUpdateInterval;
}

int TlsStream::read_bio(BIO* bio, char* data, int size) {
  TlsStream& stream = *static_cast<TlsStream*>(BIO_get_data(bio));
  BIO_clear_retry_flags(bio);
  if (stream.read_budget_ > 0 && !stream.has_excess_key_updates_) {
    const ssize_t byte_count = stream.socket_.receive({data, static_cast<size_t>(size)});
    // A short read has drained the socket, which saves the recv() that would return EAGAIN.
    stream.read_budget_ =
        byte_count < size ? 0 : stream.read_budget_ - std::min<size_t>(size, stream.read_budget_);
    if (byte_count > 0) {
      stream.received_bytes_ += byte_count;
      return byte_count;
    }
    if (byte_count == 0 || (errno != EAGAIN && errno != EINTR)) {
      stream.read_error_ = byte_count == 0 ? 0 : errno;
      return -1;
    }
  }
  BIO_set_retry_read(bio);
  return -1;
}

int TlsStream::write_bio(BIO* bio, const char* data, int size) {
  static_cast<TlsStream*>(BIO_get_data(bio))->ciphertext_.append(data, size);
  return size;
}

std::shared_ptr<TlsStream> TlsStream::accept(HandshakeQueue& queue, const TlsContext& tls, TcpSocket socket,
                                             Observer& observer) {
  auto stream = std::make_shared<TlsStream>(queue, tls, observer);
  stream->create_ssl();
  SSL_set_accept_state(stream->ssl_.get());
  if (const Result<> started = stream->start_socket(std::move(socket)); !started)
    stream->loop_.post([stream, reason = started.error().message] { stream->fail_stream(reason); });
  return stream;
}

std::shared_ptr<TlsStream> TlsStream::dial(HandshakeQueue& queue, const TlsContext& tls, DialOptions options,
                                           Observer& observer) {
  auto stream = std::make_shared<TlsStream>(queue, tls, observer);
  stream->create_ssl();
  SSL* ssl = stream->ssl_.get();
  SSL_set_connect_state(ssl);
  stream->ciphertext_ = std::move(options.preamble);
  // OpenSSL invalidates a session when it is used, so each connection gets a copy.
  if (options.session) SSL_set_session(ssl, copy_session(options.session.get()).get());

  const std::string& host = options.address.host;
  // SSL_set1_host() also accepts an IP address.
  if (options.verify_host) TWINSTORE_CHECK(SSL_set1_host(ssl, host.c_str()) == 1);
  if (!is_ip_address(host)) SSL_set_tlsext_host_name(ssl, host.c_str());
  stream->connect_host(options.address, options.local_address);
  return stream;
}

void TlsStream::connect_host(const Address& address, const std::string& local_address) {
  const Result<IpAddresses> addresses = HostCache::get_instance().find_addresses(address.host);
  if (!addresses) {
    return loop_.post(
        [self = shared_from_this(), reason = addresses.error().message] { self->fail_stream(reason); });
  }
  if (addresses->empty()) {
    return loop_.schedule(kLookupPollInterval, [self = shared_from_this(), address, local_address] {
      if (self->observer_) self->connect_host(address, local_address);
    });
  }
  dialer_ = TcpDialer::dial_host(
      loop_, {address, *addresses, local_address},
      [this](Result<TcpSocket> socket) { shared_from_this()->handle_connect(std::move(socket)); });
}

void TlsStream::handle_connect(Result<TcpSocket> socket) {
  dialer_.reset();
  if (!socket) return fail_stream(socket.error().message);
  if (const Result<> started = start_socket(std::move(*socket)); !started)
    fail_stream(started.error().message);
}

Result<> TlsStream::start_socket(TcpSocket socket) {
  if (!socket_.open(loop_.get_io_context(), std::move(socket)))
    return make_error(ErrorCode::kUnavailable, "cannot watch the socket: {}", get_errno_message());
  const int descriptor = socket_.get_descriptor();
  const int enabled = 1;
  setsockopt(descriptor, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof(enabled));
  // Keeps the backlog in this process, where get_unsent_bytes() sees it, instead of in the kernel.
  const int unsent_limit = kTurnBytes;
  setsockopt(descriptor, IPPROTO_TCP, TCP_NOTSENT_LOWAT, &unsent_limit, sizeof(unsent_limit));
  fcntl(descriptor, F_SETFD, FD_CLOEXEC);
  queue_handshake();
  return {};
}

uint64_t TlsStream::get_acknowledged_bytes() {
  int queued_bytes = 0;
  ioctl(socket_.get_descriptor(), TIOCOUTQ, &queued_bytes);
  return sent_bytes_ - std::min<uint64_t>(queued_bytes, sent_bytes_);
}

int TlsStream::count_unanswered_packets() {
  tcp_info info{};
  socklen_t size = sizeof(info);
  getsockopt(socket_.get_descriptor(), IPPROTO_TCP, TCP_INFO, &info, &size);
  return std::max(info.tcpi_retransmits, info.tcpi_probes);
}

void TlsStream::disable_keepalive() {
  const int disabled = 0;
  setsockopt(socket_.get_descriptor(), SOL_SOCKET, SO_KEEPALIVE, &disabled, sizeof(disabled));
}

void TlsStream::enable_keepalive(std::chrono::seconds interval, int probe_count) {
  const auto set_option = [this](int level, int name, int value) {
    setsockopt(socket_.get_descriptor(), level, name, &value, sizeof(value));
  };
  set_option(SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(IPPROTO_TCP, TCP_KEEPIDLE, static_cast<int>(interval.count()));
  set_option(IPPROTO_TCP, TCP_KEEPINTVL, static_cast<int>(interval.count()));
  set_option(IPPROTO_TCP, TCP_KEEPCNT, probe_count);
}

void TlsStream::wait_readable() {
  is_reading_ = true;
  socket_.wait_readable();
}

void TlsStream::handle_readable() { is_established_ ? queue_input() : queue_handshake(); }

void TlsStream::queue_input() {
  is_input_queued_ = true;
  auto task = [self = shared_from_this()] {
    self->is_input_queued_ = false;
    self->read_budget_ = kTurnBytes;
    if (self->observer_) self->read_input();
  };
  if (priority_ == Priority::kControl) return task();
  if (priority_ == Priority::kCounter) return loop_.post_input(std::move(task));
  loop_.post_background(WorkClass::kBatch, std::move(task));
}

void TlsStream::queue_handshake() {
  is_reading_ = true;
  is_input_queued_ = true;
  handshake_queue_.push_task([weak_self = weak_from_this()] {
    const auto self = weak_self.lock();
    if (self && self->observer_) self->continue_handshake();
  });
}

// The key exchange and the signature are most of a server's handshake, and after a failover thousands of
// clients need one at once. A worker runs them on memory BIOs. Any further step runs on the loop.
void TlsStream::answer_client_hello() {
  // OpenSSL reads ahead by more than this, so it leaves no input in the memory BIO.
  std::array<char, kRecordBytes / 2> hello;
  const ssize_t byte_count = socket_.receive(hello);
  if (byte_count < 0 && (errno == EAGAIN || errno == EINTR)) {
    is_input_queued_ = false;
    return wait_readable();
  }
  if (byte_count <= 0) {
    read_error_ = byte_count == 0 ? 0 : errno;
    return loop_.post([self = shared_from_this()] { self->fail_stream(kClosedReason); });
  }
  received_bytes_ += byte_count;
  BIO* input = BIO_new(BIO_s_mem());
  BIO* output = BIO_new(BIO_s_mem());
  TWINSTORE_CHECK(input != nullptr && output != nullptr &&
                  BIO_write(input, hello.data(), byte_count) == byte_count);
  SSL_set_bio(ssl_.get(), input, output);
  const auto failure = std::make_shared<std::optional<std::string>>();
  handshake_queue_.run_in_worker(
      [ssl = ssl_, failure] {
        clear_openssl_errors();
        // No handshake ends before the client's second flight.
        if (SSL_get_error(ssl.get(), SSL_do_handshake(ssl.get())) != SSL_ERROR_WANT_READ)
          *failure = "TLS: " + take_openssl_error();
      },
      [weak_self = weak_from_this(), output, failure] {
        const auto self = weak_self.lock();
        if (!self || !self->observer_) return;
        char* data = nullptr;
        const size_t size = BIO_get_mem_data(output, &data);
        self->ciphertext_.append(data, size);
        if (*failure) {
          // The alert tells the other end why.
          std::ignore = self->socket_.send(self->ciphertext_);
          return self->fail_stream(**failure);
        }
        self->attach_ssl();
        self->is_input_queued_ = false;
        self->request_flush();
        self->wait_readable();
      });
}

void TlsStream::continue_handshake() {
  if (!is_ssl_attached_) return answer_client_hello();
  is_input_queued_ = false;
  read_budget_ = kTurnBytes;
  clear_openssl_errors();
  const int status = SSL_do_handshake(ssl_.get());
  // The observer may destroy the HandshakeQueue, so it is called only from posted tasks.
  if (status != 1 && SSL_get_error(ssl_.get(), status) != SSL_ERROR_WANT_READ) {
    const std::string reason = describe_failure(status);
    // The alert tells the other end why.
    std::ignore = socket_.send(ciphertext_);
    loop_.post([self = shared_from_this(), reason] { self->fail_stream(reason); });
    return;
  }
  is_established_ = status == 1;
  request_flush();
  if (!is_established_) return wait_readable();
  keeps_buffers_ = tls_.get_role() == TlsRole::kPeer;
  if (keeps_buffers_) SSL_clear_mode(ssl_.get(), SSL_MODE_RELEASE_BUFFERS);
  // Until the observer knows of the handshake, it must not take the connection for idle.
  is_input_queued_ = true;
  loop_.post([self = shared_from_this()] {
    self->is_input_queued_ = false;
    if (self->observer_) self->observer_->handle_handshake();
    if (self->observer_) self->read_input();
  });
}

void TlsStream::read_input() {
  thread_local std::array<char, kChunkBytes> buffer;
  int status = 1;
  bool is_drained = false;
  while (!is_reading_paused_ && !is_drained) {
    size_t size = 0;
    const uint64_t previous_received_bytes = received_bytes_;
    clear_openssl_errors();
    while (!is_drained && size + kRecordBytes <= buffer.size()) {
      status = SSL_read(ssl_.get(), buffer.data() + size, buffer.size() - size);
      if (status > 0) size += status;
      is_drained = status <= 0 || (read_budget_ == 0 && !SSL_has_pending(ssl_.get()));
    }
    std::optional<std::string> failure;
    if (status <= 0 && SSL_get_error(ssl_.get(), status) != SSL_ERROR_WANT_READ)
      failure = describe_failure(status);
    if (has_excess_key_updates_) failure = "TLS: too many key updates";
    if (size > 0) {
      observer_->handle_data({buffer.data(), size});
    } else if (received_bytes_ > previous_received_bytes) {
      observer_->handle_partial_record();
    }
    if (!observer_) return;
    if (failure) return fail_stream(*failure);
  }
  // OpenSSL answers a key update by itself.
  if (!ciphertext_.empty()) request_flush();
  is_reading_ = false;
  if (is_drained && !is_reading_paused_) wait_readable();
}

void TlsStream::set_reading_paused(bool is_paused) {
  is_reading_paused_ = is_paused;
  if (is_paused || is_reading_ || !is_established_ || !observer_) return;
  is_reading_ = true;
  // OpenSSL may hold records that no readiness event will announce.
  loop_.post([self = shared_from_this()] {
    if (self->observer_) self->read_input();
  });
}

void TlsStream::write(std::string data) {
  if (data.size() < kRecordBytes && !plaintext_.empty()) {
    std::ranges::copy(data, append_output(data.size()));
    return;
  }
  plaintext_bytes_ += data.size();
  plaintext_.push_back(std::move(data));
  request_flush();
}

char* TlsStream::append_output(size_t size) {
  if (plaintext_.empty() || plaintext_.back().size() + size > kChunkBytes)
    plaintext_.emplace_back(std::exchange(spare_chunk_, {})).reserve(std::max(size, kInitialChunkBytes));
  std::string& chunk = plaintext_.back();
  chunk.resize(chunk.size() + size);
  plaintext_bytes_ += size;
  request_flush();
  return chunk.data() + chunk.size() - size;
}

void TlsStream::finish_output() {
  is_finishing_ = true;
  request_flush();
}

void TlsStream::request_flush() {
  if (!observer_ || std::exchange(is_flush_pending_, true)) return;
  queue_flush();
}

void TlsStream::queue_flush() {
  auto task = [self = shared_from_this()] { self->flush_output(); };
  if (priority_ == Priority::kControl) return boost::asio::post(loop_.get_io_context(), std::move(task));
  if (priority_ == Priority::kCounter) return loop_.post_at_end_of_turn(std::move(task));
  loop_.post_background(WorkClass::kBatch, std::move(task));
}

void TlsStream::flush_output() {
  if (!observer_ || !transmit_output()) return;
  is_flush_pending_ = !ciphertext_.empty() || (is_established_ && !plaintext_.empty());
  if (is_flush_pending_) {
    socket_.wait_writable();
  } else if (is_established_) {
    observer_->handle_drain();
  }
}

// The kernel usually takes all of a small output, so the thread's streams encrypt those into one buffer.
bool TlsStream::transmit_output() {
  if (!ciphertext_.empty() || plaintext_bytes_ > kChunkBytes) {
    const bool is_open = encrypt_output() && send_ciphertext();
    if (ciphertext_.empty()) ciphertext_.shrink_to_fit();
    return is_open;
  }
  thread_local std::string shared_buffer;
  ciphertext_.swap(shared_buffer);
  const bool is_open = encrypt_output() && send_ciphertext();
  ciphertext_.swap(shared_buffer);
  ciphertext_.assign(shared_buffer, std::exchange(ciphertext_offset_, 0));
  shared_buffer.clear();
  return is_open;
}

bool TlsStream::encrypt_output() {
  if (!is_established_) return true;
  clear_openssl_errors();
  while (plaintext_index_ < plaintext_.size() && ciphertext_.size() < kTurnBytes) {
    std::string& chunk = plaintext_[plaintext_index_];
    const size_t size = std::min(chunk.size() - plaintext_offset_, kTurnBytes);
    // Each record adds less than 32 bytes.
    ciphertext_.reserve(ciphertext_.size() + size + 32 * (size / kRecordBytes + 1));
    if (const int status = SSL_write(ssl_.get(), chunk.data() + plaintext_offset_, size);
        status <= 0 && size > 0) {
      fail_stream(describe_failure(status));
      return false;
    }
    plaintext_bytes_ -= size;
    plaintext_offset_ += size;
    if (plaintext_offset_ == chunk.size()) {
      chunk.clear();
      if (keeps_buffers_ && chunk.capacity() <= 2 * kChunkBytes) spare_chunk_.swap(chunk);
      std::string().swap(chunk);
      plaintext_offset_ = 0;
      ++plaintext_index_;
    }
  }
  if (2 * plaintext_index_ >= plaintext_.size()) {
    plaintext_.erase(plaintext_.begin(), plaintext_.begin() + std::exchange(plaintext_index_, 0));
  }
  if (plaintext_.empty() && std::exchange(is_finishing_, false)) SSL_shutdown(ssl_.get());
  return true;
}

bool TlsStream::send_ciphertext() {
  if (ciphertext_.empty()) return true;
  const ssize_t byte_count = socket_.send(std::string_view(ciphertext_).substr(ciphertext_offset_));
  if (byte_count < 0) {
    if (errno == EAGAIN || errno == EINTR) return true;
    fail_stream(get_errno_message());
    return false;
  }
  sent_bytes_ += byte_count;
  ciphertext_offset_ += byte_count;
  if (ciphertext_offset_ == ciphertext_.size()) {
    ciphertext_.clear();
    ciphertext_offset_ = 0;
  }
  return true;
}

std::string TlsStream::describe_failure(int status) const {
  const bool is_closed = SSL_get_error(ssl_.get(), status) == SSL_ERROR_ZERO_RETURN || read_error_ == 0;
  const std::string tls_error = take_openssl_error();
  if (is_closed) return kClosedReason;
  if (read_error_) return std::generic_category().message(*read_error_);
  const long verify_result = SSL_get_verify_result(ssl_.get());
  if (verify_result == X509_V_OK) return "TLS: " + tls_error;
  return fmt::format("TLS: {}: {}", tls_error, X509_verify_cert_error_string(verify_result));
}

void TlsStream::fail_stream(const std::string& reason) {
  Observer* observer = observer_;
  close();
  if (observer) observer->handle_close(reason);
}

void TlsStream::close() {
  observer_ = nullptr;
  dialer_.reset();
  socket_.close();
}

std::optional<PeerId> TlsStream::get_peer_id() const {
  return find_peer_id(SSL_get0_peer_certificate(ssl_.get()));
}

bool TlsStream::is_peer_revoked() const {
  return is_established_ && tls_.is_revoked(SSL_get0_peer_certificate(ssl_.get()));
}

TlsSession TlsStream::get_session() const {
  const SSL_SESSION* session = SSL_get0_session(ssl_.get());
  if (!session || !SSL_SESSION_is_resumable(session)) return nullptr;
  return copy_session(session);
}

}  // namespace twinstore
