#include "net/message_parser.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

namespace twinstore {
namespace {

using google::protobuf::internal::WireFormatLite;

// Fields are serialized in the order of their numbers, and only `required_revision` precedes the cached
// kinds.
int peek_kind(std::string_view bytes) {
  google::protobuf::io::CodedInputStream input(reinterpret_cast<const uint8_t*>(bytes.data()),
                                               static_cast<int>(bytes.size()));
  const int first_number = WireFormatLite::GetTagFieldNumber(input.ReadTag());
  uint64_t revision = 0;
  if (first_number != wire::PeerMessage::kRequiredRevisionFieldNumber || !input.ReadVarint64(&revision))
    return first_number;
  return WireFormatLite::GetTagFieldNumber(input.ReadTag());
}

}  // namespace

bool MessageParser::parse_message(std::string_view bytes,
                                  absl::FunctionRef<void(wire::PeerMessage&)> handler) {
  const auto merge_and_handle = [&](wire::PeerMessage& message) {
    const google::protobuf::stringpiece_internal::StringPiece input(bytes.data(), bytes.size());
    if (!message.ParseFrom<google::protobuf::MessageLite::kMergePartial>(input)) return false;
    handler(message);
    return true;
  };
  if (bytes.size() <= MessageCache::kMaxBytes) {
    if (wire::PeerMessage* cached = cache_.reset_message(peek_kind(bytes))) return merge_and_handle(*cached);
  }
  wire::PeerMessage message;
  return merge_and_handle(message);
}

}  // namespace twinstore
