#pragma once

#include <atomic>
#include <set>

#include "net/peer_thread.h"

namespace twinstore {

// A node's transport, whose data lane to other nodes runs on a thread of its own. The sockets, TLS and
// serialization of that lane would otherwise take two fifths of the event loop (journal/data-thread.md).
class DataLane final : public Transport, private PeerHandler {
 public:
  // `thread` is stopped before this object is destroyed.
  DataLane(PeerId self, EventLoop& loop, Transport& main_transport, PeerThread& thread);

  // `handler` runs on the node's loop.
  void start(PeerHandler& handler);

  void set_peer_address(PeerId peer, const std::string& address) override;
  void send(PeerId peer, Lane lane, wire::PeerMessage message) override;
  [[nodiscard]] size_t get_queued_bytes(PeerId peer, Lane lane) const override;
  [[nodiscard]] std::set<PeerId> list_duplicate_peers() const override {
    return main_transport_.list_duplicate_peers();
  }

 private:
  struct Envelope {
    PeerId peer;
    size_t bytes;
    wire::PeerMessage message;
  };
  using Batch = std::vector<Envelope>;

  // The bytes for one node that wait for the thread, and in its connection.
  struct Backlog {
    std::atomic<size_t> posted_bytes = 0;
    std::atomic<size_t> queued_bytes = 0;
  };

  [[nodiscard]] bool is_on_thread(PeerId peer, Lane lane) const {
    return lane == Lane::kData && peer != self_ && !is_controller(peer);
  }
  void post_outgoing();

  // These run on the thread.
  void send_batch(Batch& batch);
  void publish_backlogs();
  void handle_message(PeerId sender, wire::PeerMessage& message) override;
  void post_incoming();

  const PeerId self_;
  EventLoop& loop_;
  Transport& main_transport_;
  PeerThread& thread_;
  PeerHandler* handler_ = nullptr;
  Batch outgoing_;
  // By node.
  std::vector<Backlog> backlogs_{kFirstControllerId};
  // Of the batches that wait for the node's loop.
  std::atomic<size_t> incoming_bytes_ = 0;

  // These belong to the thread.
  Batch incoming_;
  std::set<PeerId> backlogged_peers_;
};

}  // namespace twinstore
