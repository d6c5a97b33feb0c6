#pragma once

#include <memory>

#include "common/runtime.h"

namespace boost::asio {
class io_context;  // NOLINT(readability-identifier-naming)
}

namespace twinstore {

// The production Runtime. One turn runs the input tasks, then the posted tasks, then the end-of-turn tasks,
// and then perhaps a slice of background tasks. Timers and Asio's handlers, which carry the heartbeats, rank
// above them all: a long turn pauses for them. Objects that use the loop are created and destroyed on its
// thread, or while it is not running, and are destroyed before it.
class EventLoop final : public Runtime {
 public:
  EventLoop();
  ~EventLoop() override;

  // Runs on the calling thread until stop(). May be called again afterwards.
  void run();
  // Makes the current or the next run() return. Thread-safe. Pending tasks are kept.
  void stop();
  // Runs until `is_done` returns true, which is tested after every handler, or until stop().
  // Returns the last value of `is_done`, which is false on timeout.
  bool run_until(const std::function<bool()>& is_done, Duration timeout);

  // Saves an idle loop 100 wake-ups a second. Afterwards get_load() is stale, and run_until() may be late.
  void stop_load_sampling();
  // Runs `handler` on the loop whenever the process receives `signal_number`.
  void handle_signal(int signal_number, Task handler);
  // For the handling of a ready event: runs `task` at the start of a turn.
  void post_input(Task task);
  // Runs `task` after this turn's posted tasks, so that one write carries all that they produced.
  void post_at_end_of_turn(Task task);
  boost::asio::io_context& get_io_context();

  [[nodiscard]] Time now() const override;
  [[nodiscard]] Time get_task_time() const override;
  [[nodiscard]] uint64_t get_wall_micros() const override;
  // Not for secrets.
  uint64_t generate_random() override;
  // Safe from any thread for as long as this object exists, also after run() has returned.
  void post(Task task) override;
  void post_background(WorkClass work_class, Task task) override;
  void schedule(Duration delay, Task task) override;
  void run_in_worker(WorkClass work_class, Task work, Task done) override;
  void run_blocking_work(Task work, Task done) override;
  [[nodiscard]] LoopLoad get_load() const override;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace twinstore
