#include "admission/burst_announcer.h"

namespace twinstore {
namespace {

// Below either bound, a message delays others too little to be worth the notices.
constexpr size_t kMinBurstBytes = 16 << 10;
constexpr double kMinWindowCount = 0.5;
constexpr Duration kWindowLifetime = 400ms;

}  // namespace

void BurstAnnouncer::set_window(NodeId node, size_t bytes) {
  const Time now = runtime_.now();
  if (bytes != 0 && map_.get_nodes().contains(node))
    windows_[node] = {map_.get_node(node).site(), bytes, now + kWindowLifetime};
  if (node == node_)
    std::erase_if(windows_, [&](const auto& entry) { return entry.second.expiry_time < now; });
}

size_t BurstAnnouncer::get_site_window(SiteId site) const {
  size_t bytes = 0;
  for (const auto& [node, window] : windows_) bytes += window.site == site ? window.bytes : 0;
  return bytes;
}

void BurstAnnouncer::send(PeerId peer, Lane lane, wire::PeerMessage message) {
  if (!windows_.empty() && lane == Lane::kData && map_.are_in_different_sites(node_, peer)) {
    if (const size_t bytes = message.ByteSizeLong(); bytes >= kMinBurstBytes) announce_burst(bytes);
  }
  transport_.send(peer, lane, std::move(message));
}

void BurstAnnouncer::announce_burst(size_t bytes) {
  const std::array site_bytes = {get_site_window(0), get_site_window(1)};
  for (const auto& [node, window] : windows_) {
    const double window_count = static_cast<double>(bytes) / static_cast<double>(site_bytes.at(window.site));
    if (window_count < kMinWindowCount) continue;
    wire::PeerMessage notice;
    notice.mutable_burst_notice()->set_window_count(static_cast<float>(window_count));
    transport_.send(node, Lane::kControl, std::move(notice));
  }
}

}  // namespace twinstore
