#include "disk/thread_pool.h"

#include <pthread.h>
#include <unistd.h>

#include <optional>
#include <thread>
#include <utility>

#include "disk/cpu_sharing.h"

namespace twinstore {
namespace {

constexpr Duration kIdleTimeout = 10s;

}  // namespace

// On Linux, nice() applies to the calling thread only.
ThreadPool::ThreadPool(int niceness_increment)
    : niceness_(nice(0) + niceness_increment), is_background_(niceness_increment != 0) {}

void ThreadPool::submit(Task task) {
  std::unique_lock lock(mutex_);
  if (idle_workers_.empty()) {
    ++thread_count_;
    lock.unlock();
    std::thread(&ThreadPool::run_worker, shared_from_this(), std::move(task)).detach();
    return;
  }
  const std::shared_ptr<Worker> worker = std::move(idle_workers_.back());
  idle_workers_.pop_back();
  worker->task = std::move(task);
  lock.unlock();
  worker->wakeup.notify_one();
}

bool ThreadPool::shut_down(Duration timeout) {
  std::unique_lock lock(mutex_);
  is_shutting_down_ = true;
  for (const auto& worker : idle_workers_) worker->wakeup.notify_one();
  return thread_exited_.wait_for(lock, timeout, [this] { return thread_count_ == 0; });
}

void ThreadPool::run_worker(Task task) {
  pthread_setname_np(pthread_self(), is_background_ ? "disk-bulk" : "disk");
  // A thread inherits the niceness of the one that submits its first task, and cannot regain its priority.
  const int inherited_niceness = nice(0);
  const bool is_reusable = inherited_niceness <= niceness_;
  if (is_reusable) std::ignore = nice(niceness_ - inherited_niceness);
  // It fails only if all of these CPUs were taken away, and the inherited ones then remain.
  std::ignore = set_cpu_affinity(cpus_);
  const auto worker = std::make_shared<Worker>();
  while (task) {
    {
      std::optional<ScopedCpuSharing> sharing;
      if (is_background_) sharing.emplace();
      std::exchange(task, nullptr)();
    }
    std::unique_lock lock(mutex_);
    if (is_reusable) {
      idle_workers_.push_back(worker);
      worker->wakeup.wait_for(lock, kIdleTimeout, [&] { return worker->task || is_shutting_down_; });
    }
    task = std::exchange(worker->task, nullptr);
    if (!task) {
      std::erase(idle_workers_, worker);
      --thread_count_;
      thread_exited_.notify_all();
    }
  }
}

WorkQueue::WorkQueue(std::shared_ptr<ThreadPool> pool, int max_concurrency)
    : pool_(std::move(pool)), max_concurrency_(max_concurrency) {}

void WorkQueue::submit(WorkClass work_class, Task task) {
  {
    const std::lock_guard lock(state_->mutex);
    state_->tasks.emplace(get_scheduling_deadline(work_class), std::pair(work_class, std::move(task)));
    if (state_->runner_count == max_concurrency_) return;
    ++state_->runner_count;
  }
  pool_->submit([state = state_] { run_tasks(*state); });
}

void WorkQueue::wait_until_idle() const {
  std::unique_lock lock(state_->mutex);
  state_->became_idle.wait(lock, [this] { return state_->runner_count == 0; });
}

Duration WorkQueue::get_delay() const {
  const std::lock_guard lock(state_->mutex);
  if (state_->tasks.empty()) return {};
  return std::max<Duration>(Duration::zero(), SteadyClock::now() - state_->tasks.begin()->first);
}

void WorkQueue::run_tasks(State& state) {
  std::unique_lock lock(state.mutex);
  while (!state.tasks.empty()) {
    {
      const auto node = state.tasks.extract(state.tasks.begin());
      lock.unlock();
      current_work_class = node.mapped().first;
      node.mapped().second();
    }
    lock.lock();
  }
  if (--state.runner_count == 0) state.became_idle.notify_all();
}

}  // namespace twinstore
