#include "replication/pacing/fragment_receiver.h"

#include "replication/fetch_server.h"

namespace twinstore {

void FragmentReceiver::handle_message(PeerId sender, wire::PeerMessage& message) {
  const wire::FetchReply::Fragment& fragment = message.fetch_reply().fragment();
  if (fragment.total_bytes() == 0) return link_sender_.handle_ack(fragment.sequence());
  if (fragment.sequence() != 0) {
    wire::PeerMessage ack;
    ack.mutable_fetch_reply()->mutable_fragment()->set_sequence(fragment.sequence());
    bulk_.transport.send(sender, Lane::kBulk, ack);
  }
  const Time now = bulk_.runtime.now();
  std::erase_if(partial_replies_,
                [&](const auto& entry) { return now - entry.second.notice_time > kFetchTimeout; });
  const auto [entry, is_new] = partial_replies_.try_emplace(message.fetch_reply().fetch_id());
  PartialReply& partial = entry->second;
  // A duplicate.
  if (fragment.offset() < partial.bytes.size()) return;

  wire::PeerMessage result;
  wire::FetchReply& reply = *result.mutable_fetch_reply();
  const auto set_status = [&](wire::FetchReply::Status status) {
    (reply = copy_reply_head(message.fetch_reply())).set_status(status);
  };
  const bool is_contiguous = fragment.offset() == partial.bytes.size();
  if (is_contiguous) {
    partial.bytes.reserve(fragment.total_bytes());
    partial.bytes += fragment.data();
  }
  if (is_contiguous && partial.bytes.size() < fragment.total_bytes()) {
    if (!is_new && now - partial.notice_time < FragmentSender::kProgressInterval / 2) return;
    partial.notice_time = now;
    set_status(wire::FetchReply::STATUS_PENDING);
  } else {
    if (!is_contiguous || !reply.ParseFromString(partial.bytes))
      set_status(wire::FetchReply::STATUS_UNAVAILABLE);
    partial_replies_.erase(entry);
  }
  deliver_(sender, std::move(result));
}

}  // namespace twinstore
