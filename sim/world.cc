#include "sim/world.h"

#include <spdlog/details/null_mutex.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstdio>

#include "sim/machine.h"

namespace twinstore::sim {
namespace {

constexpr uint64_t kMaxEventsPerInstant = 1'000'000;

class TraceSink : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  explicit TraceSink(const World& world) : world_(world) {}

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    world_.trace("log: {}", message.payload);
  }
  void flush_() override {}

  const World& world_;
};

}  // namespace

World::World(uint64_t seed, TraceLevel trace_level)
    : random_(Random(seed).generate()),
      trace_level_(trace_level),
      previous_logger_(spdlog::default_logger()) {
  auto logger = std::make_shared<spdlog::logger>("simulation", std::make_shared<TraceSink>(*this));
  logger->set_level(is_tracing() ? spdlog::level::debug : spdlog::level::off);
  spdlog::set_default_logger(std::move(logger));
}

World::~World() { spdlog::set_default_logger(previous_logger_); }

void World::schedule_on(Machine& machine, Duration delay, Task task) {
  add_event(delay, {&machine, machine.get_process_number(), std::move(task)});
}

void World::schedule_timer(Machine& machine, Duration delay, Task task) {
  add_event(delay, {&machine, machine.get_process_number(), std::move(task), true});
}

void World::scale_timers(const Machine& machine, double factor) {
  for (EventKey& key : heap_) {
    if (const Event& event = events_[key.slot]; event.is_timer && event.machine == &machine)
      key.time = now_ + std::chrono::ceil<Duration>((key.time - now_) * factor);
  }
  std::ranges::make_heap(heap_, std::greater{});
}

void World::add_event(Duration delay, Event event) {
  if (free_slots_.empty()) {
    free_slots_.push_back(events_.size());
    events_.emplace_back();
  }
  const size_t slot = free_slots_.back();
  free_slots_.pop_back();
  events_[slot] = std::move(event);
  heap_.push_back({now_ + std::max(delay, 0ns), next_sequence_++, slot});
  std::ranges::push_heap(heap_, std::greater{});
}

void World::repeat(Duration interval, Task task) {
  schedule(interval, [this, interval, task = std::move(task)]() mutable {
    task();
    repeat(interval, std::move(task));
  });
}

void World::run_next_event() {
  std::ranges::pop_heap(heap_, std::greater{});
  const EventKey key = heap_.back();
  heap_.pop_back();
  Event event = std::exchange(events_[key.slot], {});
  free_slots_.push_back(key.slot);

  instant_event_count_ = key.time == now_ ? instant_event_count_ + 1 : 0;
  if (instant_event_count_ > kMaxEventsPerInstant) {
    report_violation("livelock: {} events ran without time advancing", kMaxEventsPerInstant);
  }
  now_ = key.time;
  ++event_count_;
  add_to_digest(now_.count());
  current_machine_ = event.machine;
  if (event.machine == nullptr) {
    event.task();
  } else if (!event.process_number || event.process_number == event.machine->get_process_number()) {
    event.machine->run_task(std::move(event.task));
  }
  current_machine_ = nullptr;
}

void World::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

bool World::run_until(const std::function<bool()>& condition, Duration timeout) {
  const Time deadline = now_ + timeout;
  while (!violation_) {
    if (condition()) return true;
    if (heap_.empty() || heap_.front().time > deadline) {
      now_ = deadline;
      break;
    }
    run_next_event();
  }
  return false;
}

void World::record_violation(std::string message) {
  if (violation_ || ignores_violations_) return;
  trace("VIOLATION {}", message);
  violation_ = fmt::format("at {:.6f} s: {}", std::chrono::duration<double>(now_).count(), message);
}

void World::print_trace(std::string_view text) const {
  fmt::print("{:10.6f} {:<9} {}\n", std::chrono::duration<double>(now_).count(),
             current_machine_ == nullptr ? "-" : current_machine_->get_name(), text);
  // A failed TWINSTORE_CHECK aborts without flushing.
  std::fflush(stdout);
}

}  // namespace twinstore::sim
