#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <memory>
#include <optional>

#include "common/address.h"
#include "common/ids.h"
#include "net/handshake_queue.h"
#include "net/polled_socket.h"
#include "net/tls_context.h"

struct ssl_st;
struct ssl_session_st;
struct bio_st;

namespace twinstore {

class TcpDialer;

using TcpSocket = boost::asio::ip::tcp::socket;
using TlsSession = std::shared_ptr<ssl_session_st>;

// A TLS connection that drives OpenSSL directly on a non-blocking socket: one recv() per readiness event,
// one send() per loop turn, and no buffers while a client is idle (journal/decisions/network-transport.md).
//
// The observer is never called from inside a method of this class, and may call any of them. Its owner
// calls close() before it destroys the observer, the TlsContext or the HandshakeQueue.
class TlsStream final : public std::enable_shared_from_this<TlsStream>, private PolledSocket::Observer {
 public:
  class Observer {
   public:
    virtual ~Observer() = default;
    virtual void handle_handshake() {}
    // `data` is valid only during the call.
    virtual void handle_data(std::string_view data) = 0;
    // Bytes have arrived that complete no record.
    virtual void handle_partial_record() {}
    // All output has been passed to the kernel.
    virtual void handle_drain() {}
    // The connection failed or the other end closed it. This is the last call.
    virtual void handle_close(const std::string& reason) = 0;
  };

  // The rank of the stream's reads and writes in the event loop.
  enum class Priority : uint8_t {
    // For heartbeats and leases. It ranks with timers, above counters.
    kControl,
    kCounter,
    kBackground,
  };

  struct DialOptions {
    Address address;
    // Requires the server's certificate to name `address.host`.
    bool verify_host = true;
    TlsSession session;
    // The IP address to dial from; empty: any.
    std::string local_address;
    // Sent before the handshake.
    std::string preamble;
  };

  static std::shared_ptr<TlsStream> accept(HandshakeQueue& queue, const TlsContext& tls, TcpSocket socket,
                                           Observer& observer);
  static std::shared_ptr<TlsStream> dial(HandshakeQueue& queue, const TlsContext& tls, DialOptions options,
                                         Observer& observer);
  TlsStream(HandshakeQueue& queue, const TlsContext& tls, Observer& observer);

  // Output is sent in order at the end of the loop turn, once the handshake is complete.
  void write(std::string data);
  // Returns `size` bytes of output, which the caller fills before any other call.
  char* append_output(size_t size);
  // Probes the other end every `interval` while the connection is idle, and closes it after a reset or
  // `probe_count` unanswered probes. Requires a completed handshake.
  void enable_keepalive(std::chrono::seconds interval = 1s, int probe_count = 3);
  void disable_keepalive();
  void set_priority(Priority priority) { priority_ = priority; }
  // See PolledSocket. Requires Priority::kControl, whose reads run during the poll.
  void coalesce_wakeups() { socket_.coalesce_wakeups(); }
  // Stops or resumes handle_data().
  void set_reading_paused(bool is_paused);
  // Sends close_notify after the queued output. Reading continues.
  void finish_output();
  // Discards unsent output. The observer is not called again.
  void close();

  [[nodiscard]] size_t get_unsent_bytes() const {
    return plaintext_bytes_ + ciphertext_.size() - ciphertext_offset_;
  }
  // These count bytes on the socket, handshake included.
  [[nodiscard]] uint64_t get_received_bytes() const { return received_bytes_; }
  [[nodiscard]] uint64_t get_sent_bytes() const { return sent_bytes_; }
  // The sent bytes that the other end's kernel has received.
  [[nodiscard]] uint64_t get_acknowledged_bytes();
  // The consecutive TCP retransmissions or probes that the other end's kernel has not answered.
  [[nodiscard]] int count_unanswered_packets();
  [[nodiscard]] Duration get_coalescing_delay() const { return socket_.get_coalescing_delay(); }
  [[nodiscard]] bool is_established() const { return is_established_; }
  // Whether the next read or handshake step waits for this process, not for the other end.
  [[nodiscard]] bool is_input_queued() const { return is_input_queued_; }
  // Whether a read has found the socket closed or reset.
  [[nodiscard]] bool has_input_ended() const { return read_error_.has_value(); }
  [[nodiscard]] std::optional<PeerId> get_peer_id() const;
  [[nodiscard]] bool is_peer_revoked() const;
  // Null unless the server has sent a resumption ticket.
  [[nodiscard]] TlsSession get_session() const;

 private:
  static int read_bio(bio_st* bio, char* data, int size);
  static int write_bio(bio_st* bio, const char* data, int size);

  void create_ssl();
  void attach_ssl();
  void count_key_update();
  void connect_host(const Address& address, const std::string& local_address);
  void handle_connect(Result<TcpSocket> socket);
  Result<> start_socket(TcpSocket socket);
  void handle_readable() override;
  void handle_writable() override { queue_flush(); }
  void wait_readable();
  void queue_handshake();
  void continue_handshake();
  void answer_client_hello();
  void queue_input();
  void read_input();
  void request_flush();
  void queue_flush();
  void flush_output();
  bool transmit_output();
  bool encrypt_output();
  bool send_ciphertext();
  [[nodiscard]] std::string describe_failure(int status) const;
  void fail_stream(const std::string& reason);

  HandshakeQueue& handshake_queue_;
  EventLoop& loop_;
  PolledSocket socket_{*this};
  // Present while connecting.
  std::shared_ptr<TcpDialer> dialer_;
  const TlsContext& tls_;
  std::shared_ptr<ssl_st> ssl_;
  // Null once closed.
  Observer* observer_;

  // Chunks before `plaintext_index_` have been encrypted, as have `plaintext_offset_` bytes of that chunk.
  std::vector<std::string> plaintext_;
  size_t plaintext_index_ = 0;
  size_t plaintext_offset_ = 0;
  size_t plaintext_bytes_ = 0;
  // An empty chunk for reuse, if `keeps_buffers_`.
  std::string spare_chunk_;
  std::string ciphertext_;
  size_t ciphertext_offset_ = 0;

  uint64_t received_bytes_ = 0;
  uint64_t sent_bytes_ = 0;
  // Bytes that may still be read before the next readiness event; 0 once the socket is drained.
  size_t read_budget_ = 0;
  // The errno of a failed recv(), or 0 at end of stream.
  std::optional<int> read_error_;
  // The key updates so far are within the allowed rate once this time has passed.
  Time key_update_time_{};
  bool has_excess_key_updates_ = false;
  // Until then `ssl_` has no BIO, or belongs to a worker.
  bool is_ssl_attached_ = false;
  bool is_established_ = false;
  // Peers are few and rarely idle, so each of their connections keeps up to 210 KiB.
  bool keeps_buffers_ = false;
  Priority priority_ = Priority::kCounter;
  bool is_input_queued_ = false;
  bool is_reading_paused_ = false;
  // A readiness wait or a read is pending or running.
  bool is_reading_ = false;
  // A flush or a writability wait is pending.
  bool is_flush_pending_ = false;
  bool is_finishing_ = false;
};

}  // namespace twinstore
