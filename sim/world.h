#pragma once

#include <fmt/format.h>
#include <spdlog/fwd.h>

#include <optional>
#include <string>
#include <vector>

#include "common/runtime.h"
#include "sim/random.h"

namespace twinstore::sim {

class Machine;

enum class TraceLevel : uint8_t {
  kOff,
  // Faults, map changes, client operations and the processes' logs.
  kEvents,
  // Also peer messages, except periodic ones.
  kMessages,
  kAll,
};

// True time, the event queue and the only source of randomness of one simulation. It redirects spdlog's
// default logger to the trace, so only one may exist at a time.
class World {
 public:
  World(uint64_t seed, TraceLevel trace_level);
  ~World();
  World(const World&) = delete;
  World& operator=(const World&) = delete;

  [[nodiscard]] Time now() const { return now_; }
  Random& get_random() { return random_; }

  // Events with equal times run in call order.
  void schedule(Duration delay, Task task) { add_event(delay, {.task = std::move(task)}); }
  // The task runs in the machine's current process: late if that is paused, and never if it crashes.
  void schedule_on(Machine& machine, Duration delay, Task task);
  // As schedule_on(), for a delay that follows the machine's clock.
  void schedule_timer(Machine& machine, Duration delay, Task task);
  // Multiplies the remaining delay of each timer of `machine` by `factor`.
  void scale_timers(const Machine& machine, double factor);
  // The task runs in whichever process the machine has after `delay`, if any.
  void schedule_on_any_process(Machine& machine, Duration delay, Task task) {
    add_event(delay, {&machine, std::nullopt, std::move(task)});
  }
  // Runs `task` every `interval` from now on.
  void repeat(Duration interval, Task task);

  // These return early after a violation.
  void run_for(Duration duration);
  // Evaluates `condition` after every event, and returns whether it became true.
  bool run_until(const std::function<bool()>& condition, Duration timeout);

  // Records a broken invariant. Only the first is kept, since later ones usually follow from it.
  template <typename... Args>
  void report_violation(fmt::format_string<Args...> format, Args&&... args) {
    record_violation(fmt::format(format, std::forward<Args>(args)...));
  }
  // For a test that goes on after it has accepted the loss of committed entries.
  void ignore_violations() { ignores_violations_ = true; }
  [[nodiscard]] const std::optional<std::string>& get_violation() const { return violation_; }

  [[nodiscard]] bool is_tracing(TraceLevel level = TraceLevel::kEvents) const {
    return trace_level_ >= level;
  }
  template <typename... Args>
  void trace(fmt::format_string<Args...> format, Args&&... args) const {
    if (is_tracing()) print_trace(fmt::format(format, std::forward<Args>(args)...));
  }

  // Covers the time of every event and the values added. Equal seeds must give equal digests.
  [[nodiscard]] uint64_t get_digest() const { return digest_; }
  void add_to_digest(uint64_t value) { digest_ = Random(digest_ ^ value).generate(); }
  [[nodiscard]] uint64_t get_event_count() const { return event_count_; }

 private:
  struct Event {
    Machine* machine = nullptr;
    std::optional<uint64_t> process_number;
    Task task;
    bool is_timer = false;
  };
  // The heap holds small keys, so that sifting moves no task.
  struct EventKey {
    Time time;
    uint64_t sequence;
    size_t slot;

    auto operator<=>(const EventKey&) const = default;
  };

  void add_event(Duration delay, Event event);
  void run_next_event();
  void record_violation(std::string message);
  void print_trace(std::string_view text) const;

  Random random_;
  const TraceLevel trace_level_;
  std::shared_ptr<spdlog::logger> previous_logger_;
  Time now_{};
  std::vector<EventKey> heap_;
  std::vector<Event> events_;
  std::vector<size_t> free_slots_;
  uint64_t next_sequence_ = 0;
  uint64_t event_count_ = 0;
  uint64_t instant_event_count_ = 0;
  uint64_t digest_ = 0;
  const Machine* current_machine_ = nullptr;
  std::optional<std::string> violation_;
  bool ignores_violations_ = false;
};

}  // namespace twinstore::sim
