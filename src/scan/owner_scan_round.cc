#include "scan/owner_scan_round.h"

namespace twinstore {

wire::OwnerScanRequest& OwnerScanRound::get_request(NodeId node, VolumeId volume) {
  const auto [entry, is_new] = messages_.try_emplace(node);
  wire::PeerMessage& message = entry->second;
  if (is_new) *message.mutable_owner_scan_request() = header_;
  message.set_required_revision(
      std::max(message.required_revision(), context_.map.get_volume(volume).config().revision()));
  return *message.mutable_owner_scan_request();
}

int OwnerScanRound::send_requests() {
  for (auto& [node, message] : messages_) context_.transport.send(node, Lane::kData, message);
  return static_cast<int>(std::exchange(messages_, {}).size());
}

}  // namespace twinstore
