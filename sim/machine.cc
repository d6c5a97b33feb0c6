#include "sim/machine.h"

#include <utility>

#include "common/check.h"

namespace twinstore::sim {
namespace {

// 2027-01-15, in microseconds since 1970.
constexpr int64_t kWallClockOrigin = 1'800'000'000'000'000;
constexpr Duration kStateFileSyncTime = 30ms;
constexpr Duration kMaxTimerSlack = 100us;

}  // namespace

Machine::Machine(World& world, PeerId id, std::string name, SiteId site)
    : world_(world), id_(id), name_(std::move(name)), site_(site) {
  reboot();
}

void Machine::start_process() {
  ++process_number_;
  is_up_ = true;
  running_since_ = world_.now();
  state_at_start_ = durable_state_;
  if (cpu_costs_) cpu_.emplace(world_, *this);
}

void Machine::stop_process() {
  ++process_number_;
  is_up_ = false;
  is_paused_ = false;
  deferred_tasks_.clear();
  cpu_.reset();
  const size_t kept_count = world_.get_random().draw_index(unsynced_states_.size() + 1);
  if (kept_count > 0) durable_state_ = unsynced_states_[kept_count - 1];
  unsynced_states_.clear();
}

void Machine::pause() { is_paused_ = is_up_; }

void Machine::resume() {
  if (!std::exchange(is_paused_, false)) return;
  running_since_ = world_.now();
  for (Task& task : std::exchange(deferred_tasks_, {})) world_.schedule_on(*this, 0ns, std::move(task));
}

void Machine::reboot() {
  TWINSTORE_CHECK(!is_up_);
  clock_origin_ = world_.get_random().draw_logarithmic_duration(1s, 1000h);
  true_origin_ = world_.now();
}

void Machine::erase_state_file() {
  TWINSTORE_CHECK(!is_up_);
  durable_state_.clear();
}

void Machine::set_clock_drift(double drift) {
  TWINSTORE_CHECK(std::abs(drift) <= kMaxClockDrift);
  clock_origin_ = now();
  true_origin_ = world_.now();
  world_.scale_timers(*this, (1 + clock_drift_) / (1 + drift));
  clock_drift_ = drift;
}

void Machine::run_task(Task task) {
  if (is_paused_) {
    deferred_tasks_.push_back(std::move(task));
  } else if (is_up_) {
    task();
  }
}

void Machine::charge_sending(size_t bytes) {
  if (cpu_) cpu_->charge(cpu_costs_->message + cpu_costs_->get_size_cost(bytes));
}

void Machine::handle_message(size_t bytes, Task task) {
  cpu_ ? handle_input(cpu_costs_->message + cpu_costs_->get_size_cost(bytes), std::move(task)) : task();
}

void Machine::handle_request(size_t bytes, Task task) {
  cpu_ ? handle_input(cpu_costs_->request + cpu_costs_->get_size_cost(bytes), std::move(task)) : task();
}

void Machine::run_repair_work(size_t bytes, Task done) {
  if (!cpu_ || cpu_costs_->repair_kibibyte == 0ns) return done();
  cpu_->run_on_other_thread(cpu_costs_->repair_kibibyte * static_cast<int64_t>(bytes) / 1024,
                            std::move(done));
}

void Machine::handle_input(Duration cost, Task task) {
  cpu_->post_input([this, cost, task = std::move(task)] {
    cpu_->charge(cost);
    task();
  });
}

void Machine::post(Task task) {
  cpu_ ? cpu_->post(std::move(task)) : world_.schedule_on(*this, 0ns, std::move(task));
}

void Machine::post_background(WorkClass work_class, Task task) {
  cpu_ ? cpu_->post_background(work_class, std::move(task)) : post(std::move(task));
}

Time Machine::now() const {
  const Duration elapsed = world_.now() - true_origin_;
  return clock_origin_ + elapsed + std::chrono::duration_cast<Duration>(elapsed * clock_drift_);
}

uint64_t Machine::get_wall_micros() const {
  return kWallClockOrigin + (world_.now() + wall_clock_skew_) / 1us;
}

void Machine::schedule(Duration delay, Task task) {
  const Duration true_delay = std::chrono::duration_cast<Duration>(delay / (1 + clock_drift_)) +
                              world_.get_random().draw_duration(1us, kMaxTimerSlack);
  world_.schedule_timer(*this, true_delay, std::move(task));
}

void Machine::store(std::string value) {
  unsynced_states_.push_back(std::move(value));
  world_.schedule_on(*this, kStateFileSyncTime, [this] {
    durable_state_ = std::move(unsynced_states_.front());
    unsynced_states_.pop_front();
  });
}

}  // namespace twinstore::sim
