#pragma once

#include "net/frame_decoder.h"
#include "net/message_parser.h"
#include "net/peer_transport.h"
#include "net/tls_stream.h"

namespace twinstore {

// One lane's connection between two processes; it carries messages in both directions. After the TLS
// handshake the dialler sends a PeerHello, and the other end answers with its own. An empty frame
// acknowledges received bytes, so that a sender can tell a stalled connection from a quiet one. Complete
// messages are acknowledged by their size, ahead of the next message or in place of that empty frame.
class PeerConnection final : private TlsStream::Observer {
 public:
  // Of the frames and the hello. A change of the messages takes a feature level instead.
  static constexpr uint32_t kProtocolVersion = 5;
  // handle_tick() is called this many times per PeerTransportOptions::stall_timeout.
  static constexpr int kTicksPerStallTimeout = 10;

  // None of these calls may destroy the connection, or is made from inside send() or close().
  class Owner {
   public:
    virtual ~Owner() = default;
    // Whether to answer the hello of a connection that `peer` dialled. An unanswered one times out.
    virtual bool can_accept_hello(PeerId peer, Lane lane) = 0;
    // Whether the process with `process_id` may act as `peer`.
    virtual bool admit_process(PeerId peer, uint64_t process_id) = 0;
    virtual void handle_hello(PeerConnection& connection) = 0;
    virtual void deliver_message(PeerId sender, wire::PeerMessage& message) = 0;
    virtual void handle_failure(PeerConnection& connection, const std::string& reason) = 0;
  };

  // The references outlive the connection. Call dial() or accept() next.
  PeerConnection(Owner& owner, MessageParser& parser, const PeerTransportOptions& options,
                 uint64_t process_id)
      : owner_(owner), parser_(parser), options_(options), process_id_(process_id) {}
  ~PeerConnection() override { close(); }

  void dial(HandshakeQueue& queue, const TlsContext& tls, const Address& address, PeerId peer, Lane lane);
  void accept(HandshakeQueue& queue, const TlsContext& tls, TcpSocket socket);
  // Requires is_ready(), and the cached sizes that ByteSizeLong() has computed.
  void send(const google::protobuf::MessageLite& message, size_t size);
  void handle_tick();
  void close();

  void close_if_revoked();

  // 0 on an accepted connection before its hello.

  [[nodiscard]] PeerId get_peer() const { return peer_; }
  [[nodiscard]] Lane get_lane() const { return lane_; }
  [[nodiscard]] bool is_dialled() const { return is_dialled_; }
  [[nodiscard]] bool has_sent_hello() const { return has_sent_hello_; }
  [[nodiscard]] bool is_ready() const { return is_ready_; }
  // Whether the other end has sent a byte within the stall timeout.
  [[nodiscard]] bool is_peer_active() const { return is_ready_ && idle_tick_count_ < kTicksPerStallTimeout; }
  [[nodiscard]] bool is_closed() const { return is_closed_; }
  [[nodiscard]] bool has_input_ended() const { return stream_->has_input_ended(); }
  [[nodiscard]] uint64_t get_received_bytes() const { return stream_->get_received_bytes(); }
  [[nodiscard]] bool has_partial_frame() const { return decoder_.has_partial_frame(); }
  [[nodiscard]] size_t get_unsent_bytes() const { return stream_->get_unsent_bytes(); }
  [[nodiscard]] size_t get_unacknowledged_bytes() const { return unacknowledged_output_bytes_; }

 private:
  void handle_handshake() override;
  void handle_data(std::string_view data) override;
  void handle_close(const std::string& reason) override;
  Result<> handle_frame(std::string_view payload);
  Result<> handle_acknowledgement(uint64_t bytes);
  Result<> handle_hello_frame(std::string_view payload);
  void write_frame(const google::protobuf::MessageLite& message, size_t size);
  void write_acknowledgement();
  void send_hello(bool is_duplicate = false);

  Owner& owner_;
  MessageParser& parser_;
  const PeerTransportOptions& options_;
  const uint64_t process_id_;
  std::shared_ptr<TlsStream> stream_;
  FrameDecoder decoder_;
  PeerId peer_ = 0;
  Lane lane_ = Lane::kControl;
  bool is_dialled_ = false;
  bool has_sent_hello_ = false;
  bool is_ready_ = false;
  bool is_closed_ = false;

  // Of the messages after the hellos.
  size_t unacknowledged_output_bytes_ = 0;
  size_t unacknowledged_input_bytes_ = 0;

  bool is_answer_expected_ = true;
  // Ticks since the oldest received message that nothing has been sent after.
  std::optional<int> unanswered_tick_count_;
  uint64_t received_bytes_at_tick_ = 0;
  // Ticks, not elapsed time, so that a pause of this process does not fail its connections.
  int silent_tick_count_ = 0;
  int idle_tick_count_ = 0;
  int set_up_tick_count_ = 0;
};

}  // namespace twinstore
