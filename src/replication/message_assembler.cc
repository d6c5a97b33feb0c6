#include "replication/message_assembler.h"

namespace twinstore {
namespace {

constexpr Duration kMaxFragmentGap = 1s;
// A message of a low priority may get no fragment for a long time.
constexpr Duration kPartialMessageTimeout = 10s;

}  // namespace

std::optional<wire::PeerMessage> MessageAssembler::add_fragment(NodeId sender,
                                                                wire::MessageFragment& fragment) {
  wire::PeerMessage reply;
  reply.mutable_message_fragment_ack()->set_sequence(fragment.sequence());
  reply.mutable_message_fragment_ack()->set_loop_delay_us(runtime_.get_load().queueing_delay / 1us);
  transport_.send(sender, Lane::kData, reply);
  // It follows a message that was sent whole.
  if (fragment.total_bytes() == 0) return std::nullopt;

  const Time now = runtime_.now();
  receiving_end_times_[sender] = fragment.has_more() ? now + kMaxFragmentGap : now;
  const auto entry = partial_messages_.try_emplace({sender, fragment.message_id()}).first;
  PartialMessage& partial = entry->second;
  partial.arrival_time = now;
  // It is a duplicate, or follows a lost one.
  if (fragment.offset() != partial.bytes.size()) return std::nullopt;
  if (partial.bytes.empty()) {
    partial.bytes = std::move(*fragment.mutable_data());
    partial.bytes.reserve(fragment.total_bytes());
  } else {
    partial.bytes += fragment.data();
  }
  if (partial.bytes.size() < fragment.total_bytes()) return std::nullopt;
  wire::PeerMessage message;
  if (!message.ParseFromString(partial_messages_.extract(entry).mapped().bytes)) return std::nullopt;
  return message;
}

bool MessageAssembler::is_receiving(NodeId sender) const {
  const auto entry = receiving_end_times_.find(sender);
  return entry != receiving_end_times_.end() && runtime_.now() < entry->second;
}

void MessageAssembler::tick() {
  std::erase_if(partial_messages_, [this](const auto& entry) {
    return runtime_.now() - entry.second.arrival_time > kPartialMessageTimeout;
  });
}

}  // namespace twinstore
