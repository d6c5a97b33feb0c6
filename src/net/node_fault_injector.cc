#include "net/node_fault_injector.h"

#include <thread>

namespace twinstore {

void NodeFaultInjector::set_delays(Duration peer_delay, Duration loop_delay) {
  peer_delay_ = peer_delay;
  loop_delay_ = loop_delay;
  if (!std::exchange(is_blocking_, true)) runtime_.post(lifetime_.bind([this] { block_loop(); }));
}

void NodeFaultInjector::block_loop() {
  is_blocking_ = loop_delay_ > 0ns;
  if (!is_blocking_) return;
  std::this_thread::sleep_for(loop_delay_);
  // The loop catches up for a fifth of the delay.
  runtime_.schedule(loop_delay_ / 5, lifetime_.bind([this] { block_loop(); }));
}

void NodeFaultInjector::handle_message(PeerId sender, wire::PeerMessage& message) {
  if (peer_delay_ == 0ns && delayed_messages_.empty()) return handler_.handle_message(sender, message);
  delayed_messages_.emplace_back(sender, std::move(message));
  runtime_.schedule(peer_delay_, lifetime_.bind([this] {
    auto [first_sender, first_message] = std::move(delayed_messages_.front());
    delayed_messages_.pop_front();
    handler_.handle_message(first_sender, first_message);
  }));
}

}  // namespace twinstore
