#pragma once

#include <deque>

#include "common/runtime.h"
#include "common/transport.h"

namespace twinstore {

// For tests only: slows a whole node. It stands between the transport and the node.
class NodeFaultInjector : public PeerHandler {
 public:
  NodeFaultInjector(Runtime& runtime, PeerHandler& handler) : runtime_(runtime), handler_(handler) {}

  // Each peer message waits `peer_delay`, in order, and each turn of the event loop blocks for `loop_delay`.
  void set_delays(Duration peer_delay, Duration loop_delay);
  void handle_message(PeerId sender, wire::PeerMessage& message) override;

 private:
  void block_loop();

  Runtime& runtime_;
  PeerHandler& handler_;
  Duration peer_delay_{};
  Duration loop_delay_{};
  bool is_blocking_ = false;
  std::deque<std::pair<PeerId, wire::PeerMessage>> delayed_messages_;
  Lifetime lifetime_;
};

}  // namespace twinstore
