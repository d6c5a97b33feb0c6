#pragma once

#include <array>
#include <map>

#include "cluster/cluster_map.h"
#include "common/runtime.h"
#include "common/transport.h"

namespace twinstore {

// Wraps a node's transport. Before a large live message crosses the link, it sends a BurstNotice to the nodes
// whose LinkSender is active. On a link whose windows are much larger than any message it sends none.
class BurstAnnouncer final : public Transport {
 public:
  BurstAnnouncer(NodeId node, const Runtime& runtime, Transport& transport, const ClusterMap& map)
      : node_(node), runtime_(runtime), transport_(transport), map_(map) {}

  void set_peer_address(PeerId peer, const std::string& address) override {
    transport_.set_peer_address(peer, address);
  }
  void send(PeerId peer, Lane lane, wire::PeerMessage message) override;
  [[nodiscard]] size_t get_queued_bytes(PeerId peer, Lane lane) const override {
    return transport_.get_queued_bytes(peer, lane);
  }

  // `bytes` is LinkSender::get_active_window() of `node`, which may be this one. It expires unless repeated.
  void set_window(NodeId node, size_t bytes);
  // The sum of the windows of the nodes in `site`.
  [[nodiscard]] size_t get_site_window(SiteId site) const;

 private:
  struct Window {
    SiteId site = 0;
    size_t bytes = 0;
    Time expiry_time{};
  };

  void announce_burst(size_t bytes);

  const NodeId node_;
  const Runtime& runtime_;
  Transport& transport_;
  const ClusterMap& map_;
  std::map<NodeId, Window> windows_;
};

}  // namespace twinstore
