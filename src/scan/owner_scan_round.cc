#include "scan/owner_scan_round.h"

namespace twinstore {

wire::OwnerScanRequest* OwnerScanRound::find_request(VolumeId volume) {
  const wire::VolumeConfig& config = context_.map.get_volume(volume).config();
  if (config.owner() == 0) return nullptr;
  const auto [entry, is_new] = messages_.try_emplace(context_.map.get_disk(config.owner()).node());
  wire::PeerMessage& message = entry->second;
  if (is_new) *message.mutable_owner_scan_request() = header_;
  message.set_required_revision(std::max(message.required_revision(), config.revision()));
  return message.mutable_owner_scan_request();
}

void OwnerScanRound::add_volume(VolumeId volume) {
  if (wire::OwnerScanRequest* request = find_request(volume)) request->add_volumes(volume);
}

void OwnerScanRound::add_read(const wire::ScanRead& read) {
  if (wire::OwnerScanRequest* request = find_request(read.volume())) *request->add_reads() = read;
}

void OwnerScanRound::send_requests() {
  for (auto& [node, message] : std::exchange(messages_, {}))
    context_.transport.send(node, Lane::kData, message);
}

}  // namespace twinstore
