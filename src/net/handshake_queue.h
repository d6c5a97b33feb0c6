#pragma once

#include <deque>

#include "common/http.h"
#include "net/accept_backlog.h"
#include "net/event_loop.h"

namespace boost::asio {
class thread_pool;  // NOLINT(readability-identifier-naming)
}

namespace twinstore {

// Limits the handshake work in one loop turn, so that new and established connections both make progress.
// It holds at most one task per connection.
class HandshakeQueue {
 public:
  // `get_load` describes the handler of the accepted connections.
  explicit HandshakeQueue(
      EventLoop& loop, std::function<HandlerLoad()> get_load = [] { return HandlerLoad::kNormal; });
  // Waits for the running work of run_in_worker(), and drops the rest.
  ~HandshakeQueue();
  // For a step of a handshake. These run first, in order.
  void push_task(Task task);
  // For a task that starts the handshake of a client's connection. See AcceptBacklog::push_task().
  void push_accept_task(uint32_t source_hash, Task task, std::function<bool()> is_abandoned);
  // Runs `work`, which shares no state with the loop, on another thread, and then `done` on the loop. While
  // much work is unfinished, new connections stay in the backlog, which ranks them.
  void run_in_worker(Task work, Task done);
  [[nodiscard]] AcceptBacklog& get_accept_backlog() { return accept_backlog_; }
  [[nodiscard]] EventLoop& get_loop() const { return loop_; }

 private:
  [[nodiscard]] size_t get_worker_count() const;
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
  // The workers would otherwise inherit the CPU of a pinned loop.
  const std::vector<int> worker_cpus_;
  size_t unfinished_work_count_ = 0;
  // Started on demand.
  std::unique_ptr<boost::asio::thread_pool> workers_;
  Lifetime lifetime_;
};

}  // namespace twinstore
