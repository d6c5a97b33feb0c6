#pragma once

#include <deque>
#include <string>
#include <vector>

#include "common/ids.h"
#include "common/runtime.h"
#include "common/state_file.h"
#include "sim/cpu.h"
#include "sim/world.h"

namespace twinstore::sim {

// Clocks run at 1 +- this rate, which uses nearly all of the margin that Timing::lease_duration allows.
inline constexpr double kMaxClockDrift = 0.05;

// A computer that runs one process at a time: its clocks, its event loop and its state file.
class Machine final : public Runtime, public StateFile {
 public:
  Machine(World& world, PeerId id, std::string name, SiteId site);

  [[nodiscard]] PeerId get_id() const { return id_; }
  [[nodiscard]] const std::string& get_name() const { return name_; }
  [[nodiscard]] SiteId get_site() const { return site_; }
  [[nodiscard]] bool is_up() const { return is_up_; }
  [[nodiscard]] bool is_running() const { return is_up_ && !is_paused_; }
  // Changes whenever a process starts or stops.
  [[nodiscard]] uint64_t get_process_number() const { return process_number_; }
  // Whether the process has run without a pause or restart since true time `time`.
  [[nodiscard]] bool has_run_since(Time time) const { return is_running() && running_since_ <= time; }

  void start_process();
  // Cancels the process's tasks, and loses some of its latest state file writes.
  void stop_process();
  void pause();
  void resume();
  // Restarts the monotonic clock at an unrelated value. The process must be stopped.
  void reboot();
  void erase_state_file();
  void set_clock_drift(double drift);
  void set_wall_clock_skew(Duration skew) { wall_clock_skew_ = skew; }

  // From the next process on, computation takes time.
  void set_cpu_costs(CpuCosts costs) { cpu_costs_ = costs; }

  // Runs `task` now, or after the pause.
  void run_task(Task task);
  // These charge the CPU. Input waits for its turn.
  void charge_sending(size_t bytes);
  void handle_message(size_t bytes, Task task);
  void handle_request(size_t bytes, Task task);
  // Runs `done` after the export or ingestion of `bytes`; inline if that costs nothing.
  void run_repair_work(size_t bytes, Task done);

  [[nodiscard]] Time now() const override;
  [[nodiscard]] uint64_t get_wall_micros() const override;
  uint64_t generate_random() override { return world_.get_random().generate(); }
  void post(Task task) override;
  void post_background(WorkClass work_class, Task task) override;
  [[nodiscard]] LoopLoad get_load() const override { return cpu_ ? cpu_->get_load() : LoopLoad(); }
  void schedule(Duration delay, Task task) override;

  [[nodiscard]] std::string load() const override { return state_at_start_; }
  void store(std::string value) override;

 private:
  void handle_input(Duration cost, Task task);

  World& world_;
  const PeerId id_;
  const std::string name_;
  const SiteId site_;

  bool is_up_ = false;
  bool is_paused_ = false;
  uint64_t process_number_ = 0;
  Time running_since_{};
  std::vector<Task> deferred_tasks_;
  std::optional<CpuCosts> cpu_costs_;
  // Absent while computation takes no time.
  std::optional<Cpu> cpu_;

  // The monotonic clock read `clock_origin_` at true time `true_origin_`.
  Time clock_origin_{};
  Time true_origin_{};
  double clock_drift_ = 0;
  Duration wall_clock_skew_{};

  std::string state_at_start_;
  std::string durable_state_;
  std::deque<std::string> unsynced_states_;
};

}  // namespace twinstore::sim
