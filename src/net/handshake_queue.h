#pragma once

#include <deque>

#include "net/accept_backlog.h"
#include "net/event_loop.h"

namespace twinstore {

// Limits the handshake work in one loop turn, so that new and established connections both make progress.
// It holds at most one task per connection.
class HandshakeQueue {
 public:
  // While `is_congested` returns true, sources that keep reconnecting get a minimum rate of handshakes.
  explicit HandshakeQueue(
      EventLoop& loop, std::function<bool()> is_congested = [] { return false; })
      : loop_(loop), is_congested_(std::move(is_congested)), accept_backlog_(loop) {}
  // For a step that continues a handshake, or that dials. These run first, in order.
  void push_task(Task task);
  // For the first step of an accepted connection, which costs the most.
  void push_accept_task(uint32_t source_hash, AcceptBacklog::AcceptTask task);
  void record_close(uint32_t source_hash) { accept_backlog_.record_close(source_hash); }
  [[nodiscard]] EventLoop& get_loop() const { return loop_; }

 private:
  void schedule_tasks();
  [[nodiscard]] bool has_ready_task() const;
  void run_next_task();
  void run_tasks(Duration budget);

  EventLoop& loop_;
  std::function<bool()> is_congested_;
  std::deque<Task> tasks_;
  AcceptBacklog accept_backlog_;
  Time last_accept_time_{};
  bool is_scheduled_ = false;
  bool is_polling_ = false;
  Lifetime lifetime_;
};

}  // namespace twinstore
