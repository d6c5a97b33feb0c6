#include "disk/io_scheduler.h"

#include <algorithm>

#include "disk/read_cost.h"

namespace twinstore {
namespace {

struct DeviceModel {
  int queue_depth = 0;
  double read_seconds = 0;
  double sync_seconds = 0;
  double seconds_per_byte = 0;
};

// The modelled figures are typical of a SATA SSD and a 7,200 rpm disk; they are not measurements.
DeviceModel get_device_model(DiskMode mode) {
  if (mode == DiskMode::kModelledSsd) return {16, 100e-6, 200e-6, 1 / 500e6};
  if (mode == DiskMode::kModelledHdd) return {1, 8e-3, 8e-3, 1 / 180e6};
  return {.queue_depth = 16};
}

// Keeps the device's own queue short, so that a counter operation waits behind few others.
constexpr int kMaxBackgroundCount = 3;
constexpr Duration kPowerOffTimeout = 1s;

Duration convert_seconds(double seconds) {
  constexpr double kMaxSeconds = 86400;
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(std::min(seconds, kMaxSeconds)));
}

}  // namespace

Result<> IoScheduler::perform(IoKind kind, size_t byte_count, absl::FunctionRef<Result<>()> operation) {
  const bool is_background = current_work_class != WorkClass::kCounter;
  Lock lock(mutex_);
  acquire_slot(lock, is_background);
  const Duration service_time = kind == IoKind::kMetadata ? 0ns : wait_for_service(lock, kind, byte_count);
  const bool is_counter_read = kind == IoKind::kRead && !is_background;
  const auto stall_start_time = SteadyClock::now() + (is_counter_read ? 0ns : grace_period_);
  stall_start_times_.push_back(stall_start_time);
  state_changed_.wait(lock, [this] { return !faults_.is_hung || is_powered_off_; });

  Result<> result;
  if (is_powered_off_ || faults_.is_failed || draw_event(faults_.error_probability)) {
    result = make_error(ErrorCode::kUnavailable, "injected I/O error");
  } else {
    ++system_call_count_;
    lock.unlock();
    const auto start = SteadyClock::now();
    result = operation();
    lock.lock();
    --system_call_count_;
    if (is_powered_off_) state_changed_.notify_all();
    if (mode_ == DiskMode::kReal && faults_.slowdown > 1) {
      const std::chrono::duration<double> elapsed = SteadyClock::now() - start;
      sleep_until(lock, start + convert_seconds(elapsed.count() * faults_.slowdown));
    }
    const Duration duration = service_time + (mode_ == DiskMode::kReal ? SteadyClock::now() - start : 0ns);
    if (kind == IoKind::kSync || kind == IoKind::kWrite)
      transfer_sizer_.record_write(byte_count, kind == IoKind::kSync, duration);
    if (kind == IoKind::kRead) thread_read_cost += {1, byte_count, duration};
  }

  stall_start_times_.erase(std::ranges::find(stall_start_times_, stall_start_time));
  --admitted_count_;
  if (is_background) --background_count_;
  admit_waiters();
  return result;
}

size_t IoScheduler::get_max_transfer_bytes() const {
  const Lock lock(mutex_);
  return transfer_sizer_.get_max_bytes();
}

size_t IoScheduler::get_queue_length() const {
  const Lock lock(mutex_);
  return admitted_count_ + waiters_.size();
}

Duration IoScheduler::get_stall() const {
  const Lock lock(mutex_);
  if (stall_start_times_.empty()) return {};
  return std::max<Duration>(0ns, SteadyClock::now() - std::ranges::min(stall_start_times_));
}

void IoScheduler::inject_bit_flip(std::span<char> data) {
  const Lock lock(mutex_);
  if (data.empty() || !draw_event(faults_.bit_flip_probability)) return;
  data[random_() % data.size()] ^= static_cast<char>(1 << (random_() % 8));
}

void IoScheduler::set_faults(const DiskFaults& faults) {
  const Lock lock(mutex_);
  if (faults == faults_) return;
  faults_ = faults;
  transfer_end_ = {};
  admit_waiters();
  state_changed_.notify_all();
}

DiskFaults IoScheduler::get_faults() const {
  const Lock lock(mutex_);
  return faults_;
}

void IoScheduler::power_off() {
  Lock lock(mutex_);
  is_powered_off_ = true;
  state_changed_.notify_all();
  state_changed_.wait_for(lock, kPowerOffTimeout, [this] { return system_call_count_ == 0; });
}

bool IoScheduler::try_admit(bool is_background) {
  // Under a rate limit every admitted operation delays the next, so only one is admitted.
  const bool is_rate_limited = faults_.bytes_per_second != 0 || faults_.operations_per_second != 0;
  if (admitted_count_ >= (is_rate_limited ? 1 : get_device_model(mode_).queue_depth)) return false;
  if (is_background && background_count_ >= kMaxBackgroundCount) return false;
  ++admitted_count_;
  if (is_background) ++background_count_;
  return true;
}

void IoScheduler::acquire_slot(Lock& lock, bool is_background) {
  if (try_admit(is_background)) return;
  Waiter waiter{.is_background = is_background};
  waiters_.emplace(get_scheduling_deadline(current_work_class), &waiter);
  waiter.wakeup.wait(lock, [&] { return waiter.is_admitted; });
}

void IoScheduler::admit_waiters() {
  std::erase_if(waiters_, [this](const auto& item) {
    Waiter& waiter = *item.second;
    waiter.is_admitted = try_admit(waiter.is_background);
    if (waiter.is_admitted) waiter.wakeup.notify_one();
    return waiter.is_admitted;
  });
}

Duration IoScheduler::wait_for_service(Lock& lock, IoKind kind, size_t byte_count) {
  const DeviceModel model = get_device_model(mode_);
  const auto bytes = static_cast<double>(byte_count);
  double transfer_seconds = bytes * model.seconds_per_byte * faults_.slowdown;
  if (faults_.bytes_per_second != 0) {
    transfer_seconds = std::max(transfer_seconds, bytes / static_cast<double>(faults_.bytes_per_second));
  }
  if (faults_.operations_per_second != 0) {
    transfer_seconds = std::max(transfer_seconds, 1 / static_cast<double>(faults_.operations_per_second));
  }
  double access_seconds = 0;
  if (kind != IoKind::kWrite) {
    access_seconds = (kind == IoKind::kRead ? model.read_seconds : model.sync_seconds) * faults_.slowdown +
                     faults_.latency_ms / 1000;
  }
  if (transfer_seconds + access_seconds == 0) return 0ns;
  transfer_end_ = std::max(transfer_end_, SteadyClock::now()) + convert_seconds(transfer_seconds);
  sleep_until(lock, transfer_end_ + convert_seconds(access_seconds));
  return convert_seconds(transfer_seconds + access_seconds);
}

void IoScheduler::sleep_until(Lock& lock, SteadyClock::time_point deadline) {
  const DiskFaults initial_faults = faults_;
  state_changed_.wait_until(lock, deadline, [&] { return faults_ != initial_faults || is_powered_off_; });
}

bool IoScheduler::draw_event(double probability) {
  return probability > 0 && std::bernoulli_distribution(probability)(random_);
}

}  // namespace twinstore
