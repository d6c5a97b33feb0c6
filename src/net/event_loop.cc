#include "net/event_loop.h"

#include <algorithm>
#include <atomic>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/signal_set.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/thread_pool.hpp>
#include <deque>
#include <list>
#include <mutex>
#include <optional>
#include <random>
#include <thread>
#include <tuple>
#include <vector>

#include "common/cpu_affinity.h"
#include "common/run_queue_clock.h"

namespace twinstore {
namespace {

namespace asio = boost::asio;

constexpr Duration kLoadSampleInterval = 10ms;
constexpr Duration kLoadWindow = 100ms;
// After this long a turn pauses for timers and heartbeats.
constexpr Duration kMaxForegroundSlice = 2ms;
// A counter transaction waits in about ten event loops, and so for up to ten of these.
constexpr Duration kBackgroundSlice = 200us;
// Background tasks get at least the time of the other tasks divided by this.
constexpr int kForegroundWeight = 8;
// A commit's lock, vote and append on one node are such a chain.
constexpr int kMaxChainLength = 6;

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

struct BackgroundTask {
  Time deadline;
  Task task;
};

std::mt19937_64 make_generator() {
  std::random_device device;
  std::seed_seq seed{device(), device(), device(), device()};
  return std::mt19937_64(seed);
}

// Its thread is detached, because work that hangs must not keep the loop from being destroyed.
struct BlockingWorker {
  asio::io_context queue;
  asio::executor_work_guard<asio::io_context::executor_type> work_guard = asio::make_work_guard(queue);
  std::mutex mutex;
  // Null once the loop is destroyed.
  EventLoop* loop = nullptr;
};

}  // namespace

struct EventLoop::State {
  // Asio queues the turn behind the handlers of the events that are ready now.
  void request_turn() {
    if (!std::exchange(is_turn_requested, true)) asio::post(io, [this] { run_turn(); });
  }

  void run_turn() {
    const bool is_idle = phase == 0 && std::ranges::all_of(queues, &std::vector<Task>::empty);
    if (!is_idle && !run_foreground_slice()) return asio::post(io, [this] { run_turn(); });
    const bool has_background = find_background_queue() != nullptr;
    if (has_background && (is_idle || background_credit > 0ns)) run_background_slice();
    if (!has_background) background_credit = {};
    is_turn_requested = false;
    if (!std::ranges::all_of(queues, &std::vector<Task>::empty)) return request_turn();
    // Asio runs this before the handlers of the events that it finds next, and the turn after them.
    if (has_background) asio::post(io, [this] { request_turn(); });
  }

  // Returns whether the turn's last phase has ended. Tasks that are added to a queue during its phase stay in
  // it, except that short chains of posted tasks finish before the turn's output is sent.
  bool run_foreground_slice() {
    const Time start = read_clock(CLOCK_BOOTTIME);
    task_time = start;
    while (*task_time - start < kMaxForegroundSlice) {
      if (running_index < running_tasks.size()) {
        std::exchange(running_tasks[running_index++], nullptr)();
        task_time = read_clock(CLOCK_BOOTTIME);
        continue;
      }
      running_tasks.clear();
      running_index = 0;
      if (phase - 1 != kPostedQueue || queues[kPostedQueue].empty() || ++chain_length == kMaxChainLength) {
        chain_length = 0;
        phase = (phase + 1) % (queues.size() + 1);
      }
      if (phase == 0) break;
      running_tasks.swap(queues[phase - 1]);
    }
    background_credit += (*std::exchange(task_time, std::nullopt) - start) / kForegroundWeight;
    return phase == 0;
  }

  // Returns the queue with the earliest deadline, or null if all are empty.
  std::deque<BackgroundTask>* find_background_queue() {
    std::deque<BackgroundTask>* first = nullptr;
    for (auto& queue : background_queues) {
      if (!queue.empty() && (first == nullptr || queue.front().deadline < first->front().deadline))
        first = &queue;
    }
    return first;
  }

  void run_background_slice() {
    const Time start = read_clock(CLOCK_BOOTTIME);
    const Duration limit = std::clamp(background_credit, kBackgroundSlice, kMaxForegroundSlice);
    Duration elapsed{};
    for (auto* queue = find_background_queue(); queue != nullptr && elapsed < limit;
         queue = find_background_queue()) {
      Task task = std::move(queue->front().task);
      queue->pop_front();
      std::exchange(task, nullptr)();
      elapsed = read_clock(CLOCK_BOOTTIME) - start;
    }
    // Idle time is free.
    if (background_credit > 0ns) background_credit -= elapsed;
  }

  void add_task(size_t queue_index, Task task) {
    queues[queue_index].push_back(std::move(task));
    request_turn();
  }

  void receive_foreign_tasks() {
    const std::lock_guard lock(foreign_mutex);
    for (Task& task : foreign_tasks) add_task(kInputQueue, std::move(task));
    foreign_tasks.clear();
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

  // The lateness of a timer's input task is the queueing delay of other events.
  void sample_load() {
    if (!is_sampling_load) return;
    const Time start = read_clock(CLOCK_BOOTTIME);
    const Duration start_cpu_time = read_clock(CLOCK_THREAD_CPUTIME_ID);
    const auto finish_sample = [=, this] {
      const Duration elapsed = read_clock(CLOCK_BOOTTIME) - start;
      const double weight = std::min(elapsed * 1.0 / kLoadWindow, 0.5);
      const auto update_fraction = [&](double& fraction, Duration time) {
        fraction += weight * (std::clamp(time * 1.0 / elapsed, 0.0, 1.0) - fraction);
      };
      update_fraction(load.busy_fraction, read_clock(CLOCK_THREAD_CPUTIME_ID) - start_cpu_time);
      // Any thread may run the loop.
      thread_local const RunQueueClock kRunQueueClock;
      const Duration total = kRunQueueClock.read_time();
      update_fraction(load.run_queue_fraction, total - std::exchange(run_queue_time, total).value_or(total));
      // The cap lets the average recover quickly after the process was paused.
      const Duration delay = std::min<Duration>(elapsed - kLoadSampleInterval, 2 * kLoadWindow);
      load.queueing_delay += std::chrono::duration_cast<Duration>(weight * (delay - load.queueing_delay));
      sample_load();
    };
    add_timer(kLoadSampleInterval, [=, this] { add_task(kInputQueue, finish_sample); });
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

  static constexpr size_t kInputQueue = 0;
  static constexpr size_t kPostedQueue = 1;
  static constexpr size_t kEndOfTurnQueue = 2;
  std::array<std::vector<Task>, 3> queues;
  // 0 between turns; otherwise one more than the index of the queue that `running_tasks` came from.
  size_t phase = 0;
  std::vector<Task> running_tasks;
  size_t running_index = 0;
  // How often this turn has returned to the posted tasks.
  int chain_length = 0;
  // The start of the running foreground task.
  std::optional<Time> task_time;
  // By WorkClass.
  std::array<std::deque<BackgroundTask>, kWorkClassCount> background_queues;
  Duration background_credit{};
  bool is_turn_requested = false;

  std::mutex foreign_mutex;
  std::vector<Task> foreign_tasks;

  asio::steady_timer timer{io};
  std::vector<Timer> timers;
  uint64_t next_timer_sequence = 0;
  Time armed_deadline = Time::max();

  // One thread each, started on demand. They would otherwise inherit the CPU of a pinned loop.
  std::optional<asio::thread_pool> counter_worker;
  std::optional<asio::thread_pool> background_worker;
  std::shared_ptr<BlockingWorker> blocking_worker;
  const std::vector<int> worker_cpus = get_cpu_affinity();

  std::list<asio::signal_set> signal_sets;
  std::mt19937_64 generator = make_generator();
  LoopLoad load;
  // At the end of the last sample.
  std::optional<Duration> run_queue_time;
  bool is_sampling_load = true;
};

EventLoop::EventLoop() : state_(std::make_unique<State>()) {
  post([this] { state_->sample_load(); });
}

EventLoop::~EventLoop() {
  // A task's destructor may post another task, so tasks are destroyed while the state is intact.
  State& state = *state_;
  state.counter_worker.reset();
  state.background_worker.reset();
  if (state.blocking_worker) {
    const std::scoped_lock lock(state.blocking_worker->mutex);
    state.blocking_worker->loop = nullptr;
    state.blocking_worker->queue.stop();
  }
  while (!std::ranges::all_of(state.queues, &std::vector<Task>::empty) || !state.running_tasks.empty() ||
         state.find_background_queue() != nullptr || !state.foreign_tasks.empty() || !state.timers.empty()) {
    std::exchange(state.queues, {});
    std::exchange(state.running_tasks, {});
    std::exchange(state.background_queues, {});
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

void EventLoop::stop_load_sampling() { state_->is_sampling_load = false; }

void EventLoop::handle_signal(int signal_number, Task handler) {
  state_->wait_for_signal(state_->signal_sets.emplace_back(state_->io, signal_number), std::move(handler));
}

asio::io_context& EventLoop::get_io_context() { return state_->io; }

Time EventLoop::now() const { return read_clock(CLOCK_BOOTTIME); }

Time EventLoop::get_task_time() const { return state_->task_time ? *state_->task_time : now(); }

uint64_t EventLoop::get_wall_micros() const { return read_clock(CLOCK_REALTIME) / 1us; }

uint64_t EventLoop::generate_random() { return state_->generator(); }

void EventLoop::post(Task task) {
  State& state = *state_;
  if (state.io.get_executor().running_in_this_thread()) {
    return state.add_task(State::kPostedQueue, std::move(task));
  }
  // The lock is held until the wake-up is sent, so the loop cannot run `task` and be destroyed before.
  const std::lock_guard lock(state.foreign_mutex);
  state.foreign_tasks.push_back(std::move(task));
  if (state.foreign_tasks.size() == 1) asio::post(state.io, [&state] { state.receive_foreign_tasks(); });
}

void EventLoop::post_input(Task task) { state_->add_task(State::kInputQueue, std::move(task)); }

void EventLoop::post_at_end_of_turn(Task task) { state_->add_task(State::kEndOfTurnQueue, std::move(task)); }

void EventLoop::post_background(WorkClass work_class, Task task) {
  state_->background_queues[static_cast<size_t>(work_class)].push_back(
      {now() + get_scheduling_delay(work_class), std::move(task)});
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

void EventLoop::run_blocking_work(Task work, Task done) {
  std::shared_ptr<BlockingWorker>& worker = state_->blocking_worker;
  if (!worker) {
    worker = std::make_shared<BlockingWorker>();
    worker->loop = this;
    std::thread([worker, cpus = state_->worker_cpus] {
      std::ignore = set_cpu_affinity(cpus);
      worker->queue.run();
    }).detach();
  }
  asio::post(worker->queue, [&shared = *worker, work = std::move(work), done = std::move(done)]() mutable {
    std::exchange(work, nullptr)();
    const std::scoped_lock lock(shared.mutex);
    if (shared.loop != nullptr) shared.loop->post(std::exchange(done, nullptr));
  });
}

LoopLoad EventLoop::get_load() const { return state_->load; }

}  // namespace twinstore
