#include "net/peer_connection.h"

#include "twinstore/wire/transport.pb.h"

namespace twinstore {
namespace {

// Bulk data queues behind other traffic on a saturated link.
constexpr int kBulkTimeoutFactor = 3;
// Bounds a handshake that makes progress slowly.
constexpr int kSetUpTimeoutFactor = 10;
// An acknowledgement waits at least one whole tick, because a message usually replaces it by then.
constexpr int kAcknowledgementTickCount = 2;

}  // namespace

void PeerConnection::dial(HandshakeQueue& queue, const TlsContext& tls, const Address& address, PeerId peer,
                          Lane lane) {
  peer_ = peer;
  lane_ = lane;
  is_dialled_ = true;
  // The peer id in the certificate is checked instead of the host.
  stream_ = TlsStream::dial(queue, tls,
                            {.address = address, .verify_host = false, .preamble = options_.preamble}, *this);
}

void PeerConnection::accept(HandshakeQueue& queue, const TlsContext& tls, TcpSocket socket) {
  stream_ = TlsStream::accept(queue, tls, std::move(socket), *this);
}

void PeerConnection::send(const google::protobuf::MessageLite& message, size_t size) {
  // An empty frame is an acknowledgement, and an empty message has no meaning.
  if (size == 0) return;
  if (unacknowledged_input_bytes_ != 0) write_acknowledgement();
  write_frame(message, size);
  if (has_sent_hello_) unacknowledged_output_bytes_ += kFrameHeaderBytes + size;
  is_answer_expected_ = true;
  unanswered_tick_count_.reset();
}

void PeerConnection::write_frame(const google::protobuf::MessageLite& message, size_t size) {
  char* output = stream_->append_output(kFrameHeaderBytes + size);
  encode_frame_header(size, output);
  message.SerializeWithCachedSizesToArray(reinterpret_cast<uint8_t*>(output + kFrameHeaderBytes));
}

void PeerConnection::write_acknowledgement() {
  wire::PeerMessage message;
  message.set_acknowledged_bytes(std::exchange(unacknowledged_input_bytes_, 0));
  write_frame(message, message.ByteSizeLong());
}

void PeerConnection::send_hello(bool is_duplicate) {
  wire::PeerHello hello;
  hello.set_version(kProtocolVersion);
  hello.set_cluster_id(options_.cluster_id);
  hello.set_receiver(*stream_->get_peer_id());
  hello.set_lane(static_cast<uint32_t>(lane_));
  hello.set_process_id(process_id_);
  hello.set_is_duplicate(is_duplicate);
  hello.set_min_feature_level(options_.features.min_level);
  hello.set_max_feature_level(options_.features.max_level);
  hello.set_release(get_version());
  send(hello, hello.ByteSizeLong());
  has_sent_hello_ = true;
}

void PeerConnection::handle_handshake() {
  // A cut hides the peer's close or restart. The first message afterwards would be lost, and its sender would
  // wait for a timeout once per peer (journal/decisions/bulk-transfer.md).
  stream_->enable_keepalive();
  const std::optional<PeerId> certified_peer = stream_->get_peer_id();
  if (!certified_peer) return handle_close("the certificate has no peer id");
  if (!is_dialled_) return;
  if (certified_peer != peer_)
    return handle_close(fmt::format("the certificate names peer {}", *certified_peer));
  send_hello();
}

void PeerConnection::handle_data(std::string_view data) {
  // Any byte answers what was sent so far; anything but acknowledgements needs an answer in turn.
  is_answer_expected_ = !is_ready_;
  const bool was_ready = is_ready_;
  Result<> frame_result;
  const Result<> decode_result = decoder_.decode(data, [&](std::string_view payload) {
    frame_result = handle_frame(payload);
    return frame_result && !is_closed_;
  });
  if (!was_ready || unacknowledged_input_bytes_ != 0 || decoder_.has_partial_frame())
    unanswered_tick_count_ = unanswered_tick_count_.value_or(0);
  if (!frame_result) return handle_close(frame_result.error().message);
  if (!decode_result) handle_close(decode_result.error().message);
}

Result<> PeerConnection::handle_frame(std::string_view payload) {
  if (!is_ready_) return handle_hello_frame(payload);
  if (payload.empty()) return {};
  Result<> result;
  const bool is_valid = parser_.parse_message(payload, [&](wire::PeerMessage& message) {
    if (message.has_acknowledged_bytes()) {
      result = handle_acknowledgement(message.acknowledged_bytes());
    } else {
      unacknowledged_input_bytes_ += kFrameHeaderBytes + payload.size();
      if (message.has_heartbeat())
        message.mutable_heartbeat()->set_coalescing_delay_us(stream_->get_coalescing_delay() / 1us);
      owner_.deliver_message(peer_, message);
    }
  });
  if (is_valid) return result;
  return make_error(ErrorCode::kInvalidArgument, "a frame of {} bytes is not a PeerMessage", payload.size());
}

Result<> PeerConnection::handle_acknowledgement(uint64_t bytes) {
  if (bytes > unacknowledged_output_bytes_) {
    return make_error(ErrorCode::kInvalidArgument, "acknowledged_bytes is {}; expected at most {}", bytes,
                      unacknowledged_output_bytes_);
  }
  unacknowledged_output_bytes_ -= bytes;
  return {};
}

Result<> PeerConnection::handle_hello_frame(std::string_view payload) {
  wire::PeerHello hello;
  if (!hello.ParseFromArray(payload.data(), payload.size()) || hello.version() != kProtocolVersion) {
    return make_error(ErrorCode::kFailedPrecondition, "the hello has protocol version {}; expected {}",
                      hello.version(), kProtocolVersion);
  }
  if (hello.cluster_id() != options_.cluster_id) {
    return make_error(ErrorCode::kFailedPrecondition, "the hello has cluster_id {:?}; expected {:?}",
                      hello.cluster_id().substr(0, 64), options_.cluster_id);
  }
  if (hello.receiver() != options_.id || hello.lane() >= kLaneCount) {
    return make_error(ErrorCode::kFailedPrecondition, "the hello is for peer {} and lane {}; this is peer {}",
                      hello.receiver(), hello.lane(), options_.id);
  }
  if (hello.min_feature_level() > options_.features.max_level ||
      hello.max_feature_level() < options_.features.min_level) {
    // The dialler knows the peer's address, so it logs the cause.
    if (!is_dialled_) {
      send_hello();
      return {};
    }
    return make_error(ErrorCode::kFailedPrecondition,
                      "its release {:?} supports feature levels {} to {}, and this one, {}, levels {} to {}",
                      hello.release().substr(0, 64), hello.min_feature_level(), hello.max_feature_level(),
                      get_version(), options_.features.min_level, options_.features.max_level);
  }
  if (hello.is_duplicate()) {
    return make_error(ErrorCode::kAlreadyExists,
                      "it refuses this process, because another one is connected under the same name");
  }
  if (!owner_.admit_process(*stream_->get_peer_id(), hello.process_id())) {
    if (is_dialled_) return make_error(ErrorCode::kAlreadyExists, "a second process answers at this address");
    // The dialler closes the connection when it has read the refusal.
    send_hello(true);
    return {};
  }
  if (!is_dialled_ && !owner_.can_accept_hello(*stream_->get_peer_id(), static_cast<Lane>(hello.lane())))
    return {};
  is_ready_ = true;
  is_answer_expected_ = false;
  if (!is_dialled_) {
    peer_ = *stream_->get_peer_id();
    lane_ = static_cast<Lane>(hello.lane());
    send_hello();
  }
  if (lane_ == Lane::kControl) stream_->set_priority(TlsStream::Priority::kControl);
  // Controllers send the maps, for which a failover waits.
  if (lane_ == Lane::kControl && !is_controller(peer_)) stream_->coalesce_wakeups();
  if (is_bulk_lane(lane_)) stream_->set_priority(TlsStream::Priority::kBackground);
  owner_.handle_hello(*this);
  return {};
}

void PeerConnection::handle_tick() {
  if (is_closed_ || stream_->is_input_queued()) return;
  if (is_ready_ && unanswered_tick_count_ && ++*unanswered_tick_count_ >= kAcknowledgementTickCount) {
    unanswered_tick_count_.reset();
    if (unacknowledged_input_bytes_ != 0) {
      write_acknowledgement();
    } else if (stream_->get_unsent_bytes() == 0) {
      encode_frame_header(0, stream_->append_output(kFrameHeaderBytes));
    }
  }
  const uint64_t received_bytes = stream_->get_received_bytes();
  const bool has_received = std::exchange(received_bytes_at_tick_, received_bytes) != received_bytes;
  const bool is_waiting =
      is_answer_expected_ || unacknowledged_output_bytes_ != 0 || decoder_.has_partial_frame();
  silent_tick_count_ = is_waiting && !has_received ? silent_tick_count_ + 1 : 0;
  idle_tick_count_ = has_received ? 0 : std::min(idle_tick_count_ + 1, kTicksPerStallTimeout);
  if (!is_ready_) ++set_up_tick_count_;

  const int factor = is_ready_ && is_bulk_lane(lane_) ? kBulkTimeoutFactor : 1;
  if (silent_tick_count_ >= factor * kTicksPerStallTimeout) {
    handle_close(fmt::format("no answer within {} ms", factor * options_.stall_timeout / 1ms));
  } else if (set_up_tick_count_ >= kSetUpTimeoutFactor * kTicksPerStallTimeout) {
    handle_close("the handshake timed out");
  }
}

void PeerConnection::close_if_revoked() {
  if (!is_closed_ && stream_->is_peer_revoked()) handle_close("the certificate has been revoked");
}

void PeerConnection::handle_close(const std::string& reason) {
  if (is_closed_) return;
  close();
  owner_.handle_failure(*this, reason);
}

void PeerConnection::close() {
  is_closed_ = true;
  if (stream_) stream_->close();
}

}  // namespace twinstore
