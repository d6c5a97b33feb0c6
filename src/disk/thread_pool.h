#pragma once

#include <condition_variable>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "common/cpu_affinity.h"
#include "disk/work_class.h"

namespace twinstore {

// The threads of one node's disks. A task never waits for a thread: the pool grows on demand and shrinks
// when idle, so a hung disk cannot take threads from the others. WorkQueue limits bound its size.
// Thread-safe; create it with make_shared.
class ThreadPool : public std::enable_shared_from_this<ThreadPool> {
 public:
  // Its threads are nicer than the calling one by `niceness_increment`.
  explicit ThreadPool(int niceness_increment = 0);

  void submit(Task task);
  // Waits for all threads to finish their tasks and exit. Returns false on timeout.
  bool shut_down(Duration timeout);

 private:
  struct Worker {
    std::condition_variable wakeup;
    Task task;
  };

  void run_worker(Task task);

  // A thread would otherwise inherit the CPU of a pinned event loop that submits its first task.
  const std::vector<int> cpus_ = get_cpu_affinity();
  const int niceness_;
  const bool is_background_;
  std::mutex mutex_;
  std::condition_variable thread_exited_;
  // Used last in, first out, so that surplus threads reach their idle timeout.
  std::vector<std::shared_ptr<Worker>> idle_workers_;
  size_t thread_count_ = 0;
  bool is_shutting_down_ = false;
};

// Runs at most `max_concurrency` tasks at once, ordered by get_scheduling_deadline(). Thread-safe.
// Queued tasks still run after the queue is destroyed.
class WorkQueue {
 public:
  WorkQueue(std::shared_ptr<ThreadPool> pool, int max_concurrency);

  void submit(WorkClass work_class, Task task);
  void wait_until_idle() const;
  // How far the first queued task is past its scheduling deadline.
  [[nodiscard]] Duration get_delay() const;

 private:
  struct State {
    std::mutex mutex;
    std::condition_variable became_idle;
    std::multimap<SteadyClock::time_point, std::pair<WorkClass, Task>> tasks;
    int runner_count = 0;
  };

  static void run_tasks(State& state);

  std::shared_ptr<ThreadPool> pool_;
  int max_concurrency_;
  std::shared_ptr<State> state_ = std::make_shared<State>();
};

}  // namespace twinstore
