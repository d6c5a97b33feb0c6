#pragma once

#include <array>
#include <deque>

#include "common/runtime.h"

namespace twinstore::sim {

class Machine;
class World;

// The event loop time that a node's input and output take. It includes the work that they cause.
struct CpuCosts {
  // For each peer message, at its sender and again at its receiver.
  Duration message{};
  // For each client request and its response, whether or not the request is admitted.
  Duration request{};
  // For each KiB of those.
  Duration kibibyte{};
  // For each KiB that a repair exports, and again for each that it ingests. Another thread spends it on the
  // same core.
  Duration repair_kibibyte{};

  [[nodiscard]] Duration get_size_cost(size_t bytes) const {
    return kibibyte * static_cast<int64_t>(bytes) / 1024;
  }
};

// The one core of a process's event loop, with the queues of src/net/event_loop.cc. A task runs at one
// instant, and the next starts once the time that has been charged has passed. Timers and control messages do
// not queue and cost nothing, because the real loop pauses for them every 2 ms.
class Cpu {
 public:
  // The process of `machine` is running, and owns the Cpu.
  Cpu(World& world, Machine& machine);

  void charge(Duration cost);
  void post_input(Task task);
  void post(Task task);
  void post_background(WorkClass work_class, Task task);
  // Runs `done` once another thread has had the core for `cost`, after its earlier work. It gets a third of
  // a core that the loop wants too, like the threads of src/disk/cpu_sharing.cc.
  void run_on_other_thread(Duration cost, Task done);
  [[nodiscard]] LoopLoad get_load() const { return load_; }

 private:
  struct BackgroundTask {
    Time deadline;
    Task task;
  };

  struct ThreadWork {
    Duration remaining_cost;
    Task done;
  };

  void run_thread_slice();
  void request_run();
  void run_next_task();
  // The one with the earliest deadline, or null if all are empty.
  std::deque<BackgroundTask>* find_background_queue();
  void sample_load();

  World& world_;
  Machine& machine_;
  // A turn runs the inputs that are ready at its start, and then the tasks posted so far.
  std::deque<Task> inputs_;
  std::deque<Task> posted_tasks_;
  std::deque<Task> running_tasks_;
  bool is_running_inputs_ = false;
  std::array<std::deque<BackgroundTask>, kWorkClassCount> background_queues_;
  Duration background_credit_{};
  bool is_run_requested_ = false;
  Time idle_time_{};
  Duration charged_time_{};
  std::deque<ThreadWork> thread_work_;
  // For how long the loop has waited for the other thread.
  Duration run_queue_time_{};
  LoopLoad load_;
};

}  // namespace twinstore::sim
