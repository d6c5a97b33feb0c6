// The frames of a byte stream must not depend on how it is split, and parsing them must not crash.

#include <vector>

#include "common/check.h"
#include "net/frame_decoder.h"
#include "twinstore/wire/peer.pb.h"
#include "twinstore/wire/transport.pb.h"

namespace twinstore {
namespace {

// Returns the frames, and whether the stream was accepted.
std::pair<std::vector<std::string>, bool> decode_stream(std::string_view stream, size_t piece_size) {
  FrameDecoder decoder;
  std::vector<std::string> frames;
  const auto collect_frame = [&](std::string_view payload) {
    frames.emplace_back(payload);
    return true;
  };
  for (size_t offset = 0; offset < stream.size(); offset += piece_size) {
    if (!decoder.decode(stream.substr(offset, piece_size), collect_frame)) return {frames, false};
  }
  return {frames, true};
}

void check_stream(std::string_view stream, size_t piece_size) {
  const auto whole = decode_stream(stream, stream.size());
  TWINSTORE_CHECK(whole == decode_stream(stream, piece_size));
  const google::protobuf::LogSilencer silencer;
  for (const std::string& frame : whole.first) {
    wire::PeerHello().ParseFromString(frame);
    wire::PeerMessage message;
    if (message.ParseFromString(frame))
      TWINSTORE_CHECK(wire::PeerMessage().ParseFromString(message.SerializeAsString()));
  }
}

}  // namespace
}  // namespace twinstore

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size > 0) twinstore::check_stream({reinterpret_cast<const char*>(data) + 1, size - 1}, data[0] + 1);
  return 0;
}
