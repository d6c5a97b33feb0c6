#include "disk/io_scheduler.h"

#include <algorithm>

#include "disk/read_cost.h"

namespace twinstore {
namespace {

struct DeviceModel {
  double read_seconds = 0;
  double sync_seconds = 0;
  double seconds_per_byte = 0;
};

// The modelled figures are typical of a SATA SSD and a 7,200 rpm disk; they are not measurements.
DeviceModel get_device_model(DiskMode mode) {
  if (mode == DiskMode::kModelledSsd) return {100e-6, 200e-6, 1 / 500e6};
  if (mode == DiskMode::kModelledHdd) return {8e-3, 8e-3, 1 / 180e6};
  return {};
}

constexpr int kQueueDepth = 16;
// Keeps the device's own queue short, so that a counter operation waits behind few others.
constexpr int kMaxBackgroundCount = 3;
constexpr Duration kPowerOffTimeout = 1s;
// Background operations wait this long for a sequence's next operation. The sequence may need a mutex that
// their threads hold.
constexpr Duration kSequenceGap = 2ms;
// And at most this long for its operation in progress.
constexpr Duration kMaxSequenceWait = 100ms;

thread_local int sequence_count = 0;

Duration convert_seconds(double seconds) {
  constexpr double kMaxSeconds = 86400;
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(std::min(seconds, kMaxSeconds)));
}

}  // namespace

ScopedIoSequence::ScopedIoSequence() { ++sequence_count; }

ScopedIoSequence::~ScopedIoSequence() { --sequence_count; }

Result<> IoScheduler::perform(IoKind kind, size_t byte_count, absl::FunctionRef<Result<>()> operation) {
  Request request{
      .kind = kind, .byte_count = byte_count, .is_background = current_work_class != WorkClass::kCounter};
  request.is_in_sequence = sequence_count > 0 && !request.is_background;
  Lock lock(mutex_);
  acquire_slot(lock, request);
  if (request.service_time > 0ns) sleep_until(lock, request.service_end, request.fault_generation);
  const bool is_counter_read = kind == IoKind::kRead && !request.is_background;
  const auto stall_start_time = SteadyClock::now() + (is_counter_read ? 0ns : grace_period_);
  stall_start_times_.push_back(stall_start_time);
  publish_stall_start();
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
      sleep_until(lock, start + convert_seconds(elapsed.count() * faults_.slowdown), fault_generation_);
    }
    const Duration duration =
        request.service_time + (mode_ == DiskMode::kReal ? SteadyClock::now() - start : 0ns);
    if (kind == IoKind::kSync || kind == IoKind::kWrite)
      transfer_sizer_.record_write(byte_count, kind == IoKind::kSync, duration);
    if (kind == IoKind::kRead) thread_read_cost += {1, byte_count, duration};
  }

  stall_start_times_.erase(std::ranges::find(stall_start_times_, stall_start_time));
  publish_stall_start();
  --admitted_count_;
  if (request.is_background) --background_count_;
  if (request.is_in_sequence) hold_background_until(SteadyClock::now() + kSequenceGap);
  admit_waiters(lock);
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
  const auto now = SteadyClock::now();
  return now - std::min(now, min_stall_start_time_.load());
}

void IoScheduler::publish_stall_start() {
  min_stall_start_time_ =
      stall_start_times_.empty() ? SteadyClock::time_point::max() : std::ranges::min(stall_start_times_);
}

void IoScheduler::inject_bit_flip(std::span<char> data) {
  const Lock lock(mutex_);
  if (data.empty() || !draw_event(faults_.bit_flip_probability)) return;
  data[random_() % data.size()] ^= static_cast<char>(1 << (random_() % 8));
}

void IoScheduler::set_faults(const DiskFaults& faults) {
  Lock lock(mutex_);
  if (faults == faults_) return;
  faults_ = faults;
  ++fault_generation_;
  transfer_end_ = serial_service_end_ = {};
  state_changed_.notify_all();
  admit_waiters(lock);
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

// Under a rate limit every admitted operation delays the next.
bool IoScheduler::is_serial() const {
  return !is_powered_off_ && (mode_ == DiskMode::kModelledHdd || faults_.bytes_per_second != 0 ||
                              faults_.operations_per_second != 0);
}

bool IoScheduler::try_admit(Request& request) {
  if (admitted_count_ >= (is_serial() && faults_.is_hung ? 1 : kQueueDepth)) return false;
  if (request.is_background &&
      (background_count_ >= kMaxBackgroundCount || SteadyClock::now() < background_hold_end_))
    return false;
  if (request.is_in_sequence) hold_background_until(SteadyClock::now() + kMaxSequenceWait);
  ++admitted_count_;
  if (request.is_background) ++background_count_;
  request.is_admitted = true;
  if (request.kind != IoKind::kMetadata) reserve_service(request);
  return true;
}

void IoScheduler::acquire_slot(Lock& lock, Request& request) {
  if (!is_serial() && try_admit(request)) return;
  request.wakeup = std::make_shared<std::condition_variable>();
  waiters_.emplace(get_scheduling_deadline(current_work_class), &request);
  while (!request.is_admitted) {
    const auto now = SteadyClock::now();
    admit_waiters(lock);
    if (request.is_admitted) return;
    const auto wakeup_time =
        request.is_background ? std::max(serial_service_end_, background_hold_end_) : serial_service_end_;
    if (wakeup_time > now) {
      request.wakeup->wait_until(lock, wakeup_time);
    } else {
      request.wakeup->wait(lock);
    }
  }
}

void IoScheduler::admit_waiters(Lock& lock) {
  std::vector<Wakeup> wakeups;
  for (auto item = waiters_.begin(); item != waiters_.end();) {
    if (is_serial() && SteadyClock::now() < serial_service_end_) break;
    if (try_admit(*item->second)) {
      wakeups.push_back(item->second->wakeup);
      item = waiters_.erase(item);
    } else {
      ++item;
    }
  }
  if (wakeups.empty()) return;
  lock.unlock();
  for (const Wakeup& wakeup : wakeups) wakeup->notify_one();
  lock.lock();
}

void IoScheduler::hold_background_until(SteadyClock::time_point time) {
  background_hold_end_ = time;
  for (const auto& [deadline, request] : waiters_) {
    if (request->is_background) request->wakeup->notify_one();
  }
}

void IoScheduler::reserve_service(Request& request) {
  const DeviceModel model = get_device_model(mode_);
  const auto bytes = static_cast<double>(request.byte_count);
  double transfer_seconds = bytes * model.seconds_per_byte * faults_.slowdown;
  if (faults_.bytes_per_second != 0) {
    transfer_seconds = std::max(transfer_seconds, bytes / static_cast<double>(faults_.bytes_per_second));
  }
  if (faults_.operations_per_second != 0) {
    transfer_seconds = std::max(transfer_seconds, 1 / static_cast<double>(faults_.operations_per_second));
  }
  double access_seconds = 0;
  if (request.kind != IoKind::kWrite) {
    access_seconds =
        (request.kind == IoKind::kRead ? model.read_seconds : model.sync_seconds) * faults_.slowdown +
        faults_.latency_ms / 1000;
  }
  if (transfer_seconds + access_seconds == 0) return;
  transfer_end_ = std::max(transfer_end_, SteadyClock::now()) + convert_seconds(transfer_seconds);
  request.fault_generation = fault_generation_;
  request.service_time = convert_seconds(transfer_seconds + access_seconds);
  request.service_end = transfer_end_ + convert_seconds(access_seconds);
  if (is_serial()) serial_service_end_ = request.service_end;
}

void IoScheduler::sleep_until(Lock& lock, SteadyClock::time_point deadline, uint64_t fault_generation) {
  state_changed_.wait_until(lock, deadline,
                            [&] { return fault_generation_ != fault_generation || is_powered_off_; });
}

bool IoScheduler::draw_event(double probability) {
  return probability > 0 && std::bernoulli_distribution(probability)(random_);
}

}  // namespace twinstore
