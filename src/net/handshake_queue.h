#pragma once

#include <deque>

#include "common/http.h"
#include "net/accept_backlog.h"
#include "net/event_loop.h"

namespace twinstore {

// Limits the handshake work in one loop turn, so that new and established connections both make progress.
// It holds at most one task per connection.
class HandshakeQueue {
 public:
  // `get_load` describes the handler of the accepted connections.
  explicit HandshakeQueue(
      EventLoop& loop, std::function<HandlerLoad()> get_load = [] { return HandlerLoad::kNormal; })
      : loop_(loop), get_load_(std::move(get_load)), accept_backlog_(loop) {}
  // For a step of a handshake. These run first, in order.
  void push_task(Task task);
  // For a task that starts the handshake of a client's connection. See AcceptBacklog::push_task().
  void push_accept_task(uint32_t source_hash, Task task, std::function<bool()> is_abandoned);
  [[nodiscard]] AcceptBacklog& get_accept_backlog() { return accept_backlog_; }
  [[nodiscard]] EventLoop& get_loop() const { return loop_; }

 private:
  void schedule_tasks();
  [[nodiscard]] bool has_ready_task() const;
  void run_next_task();
  void run_tasks(Duration budget);

  EventLoop& loop_;
  std::function<HandlerLoad()> get_load_;
  std::deque<Task> tasks_;
  AcceptBacklog accept_backlog_;
  Time last_light_time_{};
  Time last_ranked_time_{};
  bool is_scheduled_ = false;
  bool is_polling_ = false;
  Lifetime lifetime_;
};

}  // namespace twinstore
