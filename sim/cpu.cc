#include "sim/cpu.h"

#include <algorithm>

#include "sim/machine.h"

namespace twinstore::sim {
namespace {

// As in src/net/event_loop.cc.
constexpr Duration kLoadSampleInterval = 10ms;
constexpr Duration kLoadWindow = 100ms;
constexpr int kForegroundWeight = 8;
constexpr Duration kThreadSlice = 1ms;
// After each slice of the other thread, a loop with work has this many.
constexpr int kLoopSliceCount = 2;

}  // namespace

Cpu::Cpu(World& world, Machine& machine) : world_(world), machine_(machine) { sample_load(); }

void Cpu::charge(Duration cost) {
  idle_time_ = std::max(idle_time_, world_.now()) + cost;
  charged_time_ += cost;
}

void Cpu::post_input(Task task) {
  inputs_.push_back(std::move(task));
  request_run();
}

void Cpu::post(Task task) {
  posted_tasks_.push_back(std::move(task));
  request_run();
}

void Cpu::post_background(WorkClass work_class, Task task) {
  background_queues_.at(static_cast<size_t>(work_class))
      .push_back({world_.now() + get_scheduling_delay(work_class), std::move(task)});
  request_run();
}

void Cpu::run_on_other_thread(Duration cost, Task done) {
  thread_work_.push_back({cost, std::move(done)});
  if (thread_work_.size() == 1) run_thread_slice();
}

void Cpu::run_thread_slice() {
  const Duration slice = std::min(thread_work_.front().remaining_cost, kThreadSlice);
  thread_work_.front().remaining_cost -= slice;
  idle_time_ = std::max(idle_time_, world_.now()) + slice;
  world_.schedule_on(machine_, slice, [this, slice] {
    const bool is_loop_waiting = is_run_requested_ || idle_time_ > world_.now();
    if (is_loop_waiting) run_queue_time_ += slice;
    world_.schedule_on(machine_, is_loop_waiting ? kLoopSliceCount * slice : 0ns, [this] {
      if (thread_work_.front().remaining_cost == 0ns) {
        post_input(std::move(thread_work_.front().done));
        thread_work_.pop_front();
      }
      if (!thread_work_.empty()) run_thread_slice();
    });
  });
}

void Cpu::request_run() {
  if (std::exchange(is_run_requested_, true)) return;
  world_.schedule_on(machine_, idle_time_ - world_.now(), [this] {
    is_run_requested_ = false;
    // A timer may have used the core meanwhile.
    world_.now() < idle_time_ ? request_run() : run_next_task();
  });
}

std::deque<Cpu::BackgroundTask>* Cpu::find_background_queue() {
  std::deque<BackgroundTask>* first = nullptr;
  for (auto& queue : background_queues_) {
    if (!queue.empty() && (first == nullptr || queue.front().deadline < first->front().deadline))
      first = &queue;
  }
  return first;
}

void Cpu::run_next_task() {
  for (int phase = 0; phase < 2 && running_tasks_.empty(); ++phase) {
    is_running_inputs_ = !is_running_inputs_;
    running_tasks_.swap(is_running_inputs_ ? inputs_ : posted_tasks_);
  }
  std::deque<BackgroundTask>* background = find_background_queue();
  if (background == nullptr) background_credit_ = {};
  const bool runs_background = background != nullptr && (running_tasks_.empty() || background_credit_ > 0ns);
  if (!runs_background && running_tasks_.empty()) return;
  const Task task = std::move(runs_background ? background->front().task : running_tasks_.front());
  runs_background ? background->pop_front() : running_tasks_.pop_front();

  const Duration earlier_time = charged_time_;
  task();
  const Duration cost = charged_time_ - earlier_time;
  if (!runs_background) {
    background_credit_ += cost / kForegroundWeight;
  } else if (background_credit_ > 0ns) {
    background_credit_ -= cost;
  }
  request_run();
}

void Cpu::sample_load() {
  const auto finish_sample = [this, start = world_.now(), earlier_time = charged_time_,
                              earlier_run_queue_time = run_queue_time_] {
    const Duration elapsed = world_.now() - start;
    const double weight = std::min(elapsed * 1.0 / kLoadWindow, 0.5);
    const auto update_fraction = [&](double& fraction, Duration time) {
      fraction += weight * (std::min(time * 1.0 / elapsed, 1.0) - fraction);
    };
    update_fraction(load_.busy_fraction, charged_time_ - earlier_time);
    update_fraction(load_.run_queue_fraction, run_queue_time_ - earlier_run_queue_time);
    const Duration delay = std::min<Duration>(elapsed - kLoadSampleInterval, 2 * kLoadWindow);
    load_.queueing_delay += std::chrono::duration_cast<Duration>(weight * (delay - load_.queueing_delay));
    sample_load();
  };
  world_.schedule_on(machine_, kLoadSampleInterval, [this, finish_sample] { post_input(finish_sample); });
}

}  // namespace twinstore::sim
