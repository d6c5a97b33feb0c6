#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <utility>

#include "common/ids.h"

namespace twinstore {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;
// Time since an arbitrary origin that differs between machines.
using Time = std::chrono::nanoseconds;
using Task = std::function<void()>;

// Recent load of an event loop, averaged over about 100 ms.
struct LoopLoad {
  // How long a counter's ready event waits before its handler runs.
  Duration queueing_delay{};
  // CPU time of the loop's thread divided by elapsed time, from 0 to 1.
  double busy_fraction = 0;
  // The same for the time in which it was runnable, but other threads had the CPUs.
  double run_queue_fraction = 0;
};

// Queues serve the earliest deadline first, which is a task's arrival plus this. A higher class therefore
// overtakes a lower one, but cannot starve it, and work never overtakes earlier work of its own or a higher
// class.
inline Duration get_scheduling_delay(WorkClass work_class) {
  constexpr std::array<Duration, kWorkClassCount> kDelays = {0ms, 25ms, 100ms, 200ms, 500ms};
  return kDelays[static_cast<size_t>(work_class)];
}

// The clock, timers and randomness of one single-threaded event loop. Protocol logic uses no other
// source of time or randomness, and never iterates over a hash table, so that a simulation replays.
class Runtime {
 public:
  virtual ~Runtime() = default;

  // Reads CLOCK_BOOTTIME; never cached, because leases depend on it.
  [[nodiscard]] virtual Time now() const = 0;
  // A cheaper now() for timeouts and statistics. It may be as old as the start of the running task.
  [[nodiscard]] virtual Time get_task_time() const { return now(); }
  // Microseconds since 1970. May be skewed and may jump.
  [[nodiscard]] virtual uint64_t get_wall_micros() const = 0;
  virtual uint64_t generate_random() = 0;

  // Runs `task` on the loop after the events that are ready now, which lets callers batch their work.
  // This is the only method that other threads may call.
  virtual void post(Task task) = 0;
  // Runs `task` when no counter's work is ready, or within the minimum share of the other classes. It should
  // take well under a millisecond, and hold nothing that a counter may wait for. One class keeps its order.
  virtual void post_background(WorkClass /*work_class*/, Task task) { post(std::move(task)); }
  virtual void schedule(Duration delay, Task task) = 0;
  // Runs and destroys `work`, which shares no state with the loop, on another thread. Then posts `done`.
  virtual void run_in_worker(WorkClass /*work_class*/, Task work, Task done) {
    std::exchange(work, nullptr)();
    post(std::move(done));
  }
  // The same for `work` that may block for ever, such as file I/O. It delays only other such work.
  virtual void run_blocking_work(Task work, Task done) {
    run_in_worker(WorkClass::kCounter, std::move(work), std::move(done));
  }

  [[nodiscard]] virtual LoopLoad get_load() const { return {}; }
};

// Between half and one and a half times `mean`, so that the periodic work of many volumes does not coincide.
inline Duration draw_interval(Runtime& runtime, Duration mean) {
  return mean / 2 + Duration(runtime.generate_random() % mean.count());
}

// Tells queued work that nobody waits for its result. Any thread may check it. By default it is never
// cancelled.
class CancellationToken {
 public:
  CancellationToken() = default;
  explicit CancellationToken(std::weak_ptr<bool> owner) : owner_(std::move(owner)) {}

  [[nodiscard]] bool is_cancelled() const { return owner_ && owner_->expired(); }

 private:
  std::optional<std::weak_ptr<bool>> owner_;
};

// A member that turns its owner's pending callbacks into no-ops when the owner is destroyed.
class Lifetime {
 public:
  Lifetime() = default;
  Lifetime(const Lifetime&) = delete;
  Lifetime& operator=(const Lifetime&) = delete;

  template <typename Callback>
  auto bind(Callback callback) const {
    return [token = get_weak_token(), callback = std::move(callback)](auto&&... args) mutable {
      if (!token.expired()) callback(std::forward<decltype(args)>(args)...);
    };
  }

  [[nodiscard]] CancellationToken make_token() const { return CancellationToken(get_weak_token()); }

  // Cancels every callback bound and every token made so far.
  void reset() { token_.reset(); }

 private:
  [[nodiscard]] std::weak_ptr<bool> get_weak_token() const {
    if (!token_) token_ = std::make_shared<bool>();
    return token_;
  }

  // Created on demand, since most short-lived owners bind nothing.
  mutable std::shared_ptr<bool> token_;
};

}  // namespace twinstore
