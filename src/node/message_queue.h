#pragma once

#include <deque>

#include "common/runtime.h"
#include "common/transport.h"

namespace twinstore {

// Holds peer messages that arrived before this node could handle them. It is bounded in size and age;
// senders resend what it drops.
class MessageQueue {
 public:
  struct Entry {
    PeerId sender;
    Time arrival_time;
    size_t bytes;
    wire::PeerMessage message;
  };

  void push(PeerId sender, wire::PeerMessage& message, Time now) {
    while (!entries_.empty() && now - entries_.front().arrival_time > kMaxAge) {
      bytes_ -= entries_.front().bytes;
      entries_.pop_front();
    }
    if (bytes_ >= kMaxBytes) return;
    entries_.push_back({sender, now, sizeof(Entry) + message.ByteSizeLong(), std::move(message)});
    bytes_ += entries_.back().bytes;
  }

  // In arrival order.
  std::deque<Entry> take_all() {
    bytes_ = 0;
    return std::exchange(entries_, {});
  }

 private:
  static constexpr Duration kMaxAge = 1s;
  static constexpr size_t kMaxBytes = 16 << 20;

  std::deque<Entry> entries_;
  size_t bytes_ = 0;
};

}  // namespace twinstore
