#pragma once

#include <future>
#include <thread>

#include "net/event_loop.h"

namespace twinstore {

// An event loop that runs on its own thread from construction until stop().
class LoopThread {
 public:
  LoopThread() = default;
  ~LoopThread() { stop(); }

  [[nodiscard]] EventLoop& get_loop() { return loop_; }

  // Runs `start` on the loop, passing it a task. The future is ready once that task has been called.
  std::future<void> start_task(std::function<void(Task done)> start) {
    auto promise = std::make_shared<std::promise<void>>();
    loop_.post([promise, start = std::move(start)] { start([promise] { promise->set_value(); }); });
    return promise->get_future();
  }

  // Runs `task` on the loop, and blocks until it returns.
  void run_task(const Task& task) {
    start_task([&](const Task& done) {
      task();
      done();
    }).wait();
  }

  // Afterwards the caller may destroy the objects that use the loop.
  void stop() {
    loop_.stop();
    if (thread_.joinable()) thread_.join();
  }

 private:
  EventLoop loop_;
  std::thread thread_{[this] { loop_.run(); }};
};

}  // namespace twinstore
