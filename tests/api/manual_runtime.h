#pragma once

#include <map>
#include <random>

#include "common/runtime.h"

namespace twinstore {

// A runtime whose clock moves only in advance_time().
class ManualRuntime final : public Runtime {
 public:
  [[nodiscard]] Time now() const override { return now_; }
  [[nodiscard]] uint64_t get_wall_micros() const override { return now_ / 1us; }
  uint64_t generate_random() override { return generator_(); }
  void post(Task task) override { schedule(0s, std::move(task)); }
  void schedule(Duration delay, Task task) override { tasks_.emplace(now_ + delay, std::move(task)); }
  void run_blocking_work(Task work, Task done) override {
    schedule(blocking_work_duration, std::move(work));
    schedule(blocking_work_duration, std::move(done));
  }

  Duration blocking_work_duration{};

  void advance_time(Duration duration) {
    const Time end = now_ + duration;
    while (!tasks_.empty() && tasks_.begin()->first <= end) {
      auto entry = tasks_.extract(tasks_.begin());
      now_ = std::max(now_, entry.key());
      entry.mapped()();
    }
    now_ = end;
  }

 private:
  Time now_ = 1h;
  std::mt19937_64 generator_{1};  // NOLINT(bugprone-random-generator-seed): tests must replay.
  std::multimap<Time, Task> tasks_;
};

}  // namespace twinstore
