#include "net/event_loop.h"

#include <algorithm>
#include <atomic>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/signal_set.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/thread_pool.hpp>
#include <list>
#include <mutex>
#include <optional>
#include <random>
#include <tuple>
#include <vector>

#include "common/cpu_affinity.h"

namespace twinstore {
namespace {

namespace asio = boost::asio;

constexpr Duration kLoadSampleInterval = 10ms;
constexpr Duration kLoadWindow = 100ms;

Duration read_clock(clockid_t clock) {
  timespec value{};
  clock_gettime(clock, &value);
  return std::chrono::seconds(value.tv_sec) + Duration(value.tv_nsec);
}

struct Timer {
  Time deadline;
  uint64_t sequence;
  Task task;

  bool operator>(const Timer& other) const {
    return std::tie(deadline, sequence) > std::tie(other.deadline, other.sequence);
  }
};

std::mt19937_64 make_generator() {
  std::random_device device;
  std::seed_seq seed{device(), device(), device(), device()};
  return std::mt19937_64(seed);
}

}  // namespace

struct EventLoop::State {
  // Asio queues the turn behind the handlers of the events that are ready now.
  void request_turn() {
    if (!std::exchange(is_turn_requested, true)) asio::post(io, [this] { finish_turn(); });
  }

  void finish_turn() {
    run_tasks(tasks);
    run_tasks(end_of_turn_tasks);
    is_turn_requested = false;
    if (!tasks.empty() || !end_of_turn_tasks.empty()) request_turn();
  }

  // Tasks that are added to `queue` meanwhile stay in it.
  void run_tasks(std::vector<Task>& queue) {
    running_tasks.swap(queue);
    for (Task& task : running_tasks) std::exchange(task, nullptr)();
    running_tasks.clear();
  }

  void run_foreign_tasks() {
    {
      const std::lock_guard lock(foreign_mutex);
      received_tasks.swap(foreign_tasks);
    }
    run_tasks(received_tasks);
  }

  void add_timer(Duration delay, Task task) {
    const Time deadline = read_clock(CLOCK_BOOTTIME) + std::clamp<Duration>(delay, 0s, Duration::max() / 4);
    timers.push_back({deadline, next_timer_sequence++, std::move(task)});
    std::ranges::push_heap(timers, std::greater<>());
    arm_timer();
  }

  // One Asio timer serves the whole heap, so a new timeout costs no system call unless it is the earliest.
  void arm_timer() {
    if (timers.empty() || timers.front().deadline >= armed_deadline) return;
    armed_deadline = timers.front().deadline;
    timer.expires_after(armed_deadline - read_clock(CLOCK_BOOTTIME));
    timer.async_wait([this](const boost::system::error_code& error) {
      if (!error) run_timers();
    });
  }

  void run_timers() {
    const Time now = read_clock(CLOCK_BOOTTIME);
    armed_deadline = Time::min();
    while (!timers.empty() && timers.front().deadline <= now) {
      std::ranges::pop_heap(timers, std::greater<>());
      const Task task = std::move(timers.back().task);
      timers.pop_back();
      task();
    }
    armed_deadline = Time::max();
    arm_timer();
  }

  // A timer waits in the same queue as other events, so its lateness is their queueing delay.
  void sample_load() {
    const Time start = read_clock(CLOCK_BOOTTIME);
    const Duration start_cpu_time = read_clock(CLOCK_THREAD_CPUTIME_ID);
    add_timer(kLoadSampleInterval, [=, this] {
      const Duration elapsed = read_clock(CLOCK_BOOTTIME) - start;
      const double busy =
          std::clamp((read_clock(CLOCK_THREAD_CPUTIME_ID) - start_cpu_time) * 1.0 / elapsed, 0.0, 1.0);
      const double weight = std::min(elapsed * 1.0 / kLoadWindow, 0.5);
      load.busy_fraction += weight * (busy - load.busy_fraction);
      // The cap lets the average recover quickly after the process was paused.
      const Duration delay = std::min<Duration>(elapsed - kLoadSampleInterval, 2 * kLoadWindow);
      load.queueing_delay += std::chrono::duration_cast<Duration>(weight * (delay - load.queueing_delay));
      sample_load();
    });
  }

  void wait_for_signal(asio::signal_set& signals, Task handler) {
    signals.async_wait([this, &signals, handler = std::move(handler)](const auto& error, int) mutable {
      if (error) return;
      handler();
      wait_for_signal(signals, std::move(handler));
    });
  }

  // The hint removes the per-descriptor locks; posting from other threads stays safe.
  asio::io_context io{BOOST_ASIO_CONCURRENCY_HINT_UNSAFE_IO};
  asio::executor_work_guard<asio::io_context::executor_type> work_guard{io.get_executor()};
  std::atomic<bool> is_stop_requested = false;

  std::vector<Task> tasks;
  std::vector<Task> end_of_turn_tasks;
  std::vector<Task> running_tasks;
  bool is_turn_requested = false;

  std::mutex foreign_mutex;
  std::vector<Task> foreign_tasks;
  std::vector<Task> received_tasks;

  asio::steady_timer timer{io};
  std::vector<Timer> timers;
  uint64_t next_timer_sequence = 0;
  Time armed_deadline = Time::max();

  // One thread each, started on demand. They would otherwise inherit the CPU of a pinned loop.
  std::optional<asio::thread_pool> counter_worker;
  std::optional<asio::thread_pool> background_worker;
  const std::vector<int> worker_cpus = get_cpu_affinity();

  std::list<asio::signal_set> signal_sets;
  std::mt19937_64 generator = make_generator();
  LoopLoad load;
};

EventLoop::EventLoop() : state_(std::make_unique<State>()) {
  post([this] { state_->sample_load(); });
}

EventLoop::~EventLoop() {
  // A task's destructor may post another task, so tasks are destroyed while the state is intact.
  State& state = *state_;
  state.counter_worker.reset();
  state.background_worker.reset();
  while (!state.tasks.empty() || !state.end_of_turn_tasks.empty() || !state.foreign_tasks.empty() ||
         !state.timers.empty()) {
    std::exchange(state.tasks, {});
    std::exchange(state.end_of_turn_tasks, {});
    std::exchange(state.foreign_tasks, {});
    std::exchange(state.timers, {});
  }
}

void EventLoop::run() {
  while (!state_->is_stop_requested.exchange(false)) {
    state_->io.run();
    state_->io.restart();
  }
}

void EventLoop::stop() {
  state_->is_stop_requested = true;
  state_->io.stop();
}

bool EventLoop::run_until(const std::function<bool()>& is_done, Duration timeout) {
  // The load sampler wakes the loop often enough to notice the deadline.
  const Time start = now();
  while (!is_done()) {
    if (now() - start >= timeout || state_->is_stop_requested.exchange(false)) return false;
    if (state_->io.run_one() == 0) state_->io.restart();
  }
  return true;
}

void EventLoop::handle_signal(int signal_number, Task handler) {
  state_->wait_for_signal(state_->signal_sets.emplace_back(state_->io, signal_number), std::move(handler));
}

asio::io_context& EventLoop::get_io_context() { return state_->io; }

Time EventLoop::now() const { return read_clock(CLOCK_BOOTTIME); }

uint64_t EventLoop::get_wall_micros() const { return read_clock(CLOCK_REALTIME) / 1us; }

uint64_t EventLoop::generate_random() { return state_->generator(); }

void EventLoop::post(Task task) {
  State& state = *state_;
  if (state.io.get_executor().running_in_this_thread()) {
    state.tasks.push_back(std::move(task));
    state.request_turn();
    return;
  }
  // The lock is held until the wake-up is sent, so the loop cannot run `task` and be destroyed before.
  const std::lock_guard lock(state.foreign_mutex);
  state.foreign_tasks.push_back(std::move(task));
  if (state.foreign_tasks.size() == 1) asio::post(state.io, [&state] { state.run_foreign_tasks(); });
}

void EventLoop::post_at_end_of_turn(Task task) {
  state_->end_of_turn_tasks.push_back(std::move(task));
  state_->request_turn();
}

void EventLoop::schedule(Duration delay, Task task) { state_->add_timer(delay, std::move(task)); }

void EventLoop::run_in_worker(WorkClass work_class, Task work, Task done) {
  auto& worker = work_class == WorkClass::kCounter ? state_->counter_worker : state_->background_worker;
  if (!worker) asio::post(worker.emplace(1), [this] { std::ignore = set_cpu_affinity(state_->worker_cpus); });
  asio::post(*worker, [this, work = std::move(work), done = std::move(done)]() mutable {
    std::exchange(work, nullptr)();
    post(std::exchange(done, nullptr));
  });
}

LoopLoad EventLoop::get_load() const { return state_->load; }

}  // namespace twinstore
