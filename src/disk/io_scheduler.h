#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <condition_variable>
#include <map>
#include <memory>
#include <mutex>
#include <random>
#include <span>
#include <vector>

#include "disk/disk_mode.h"
#include "disk/fault_plan.h"
#include "disk/transfer_sizer.h"
#include "disk/work_class.h"

namespace twinstore {

enum class IoKind : uint8_t { kMetadata, kRead, kWrite, kSync };

// While it exists, background operations wait for this thread's, and briefly for its next one. Otherwise one
// or more of them would run between any two operations of a sequence that requests wait for.
class ScopedIoSequence {
 public:
  ScopedIoSequence();
  ScopedIoSequence(const ScopedIoSequence&) = delete;
  ScopedIoSequence& operator=(const ScopedIoSequence&) = delete;
  ~ScopedIoSequence();
};

// Admits one disk's operations in the order of their thread's class, and applies the disk's modelled
// service times and injected faults. Thread-safe.
//
// A thread with a low CPU priority may not run for hundreds of milliseconds. An operation's modelled service
// therefore starts at its admission and ends on time, whether or not its thread runs.
class IoScheduler {
 public:
  // Any operation but a counter's read may take `grace_period` on a healthy disk, because it syncs a whole
  // file, or because its thread has a low CPU priority.
  explicit IoScheduler(DiskMode mode, Duration grace_period = 10s)
      : mode_(mode), grace_period_(grace_period) {}

  // Blocks until the disk can serve `operation`, and runs it unless an error is injected.
  Result<> perform(IoKind kind, size_t byte_count, absl::FunctionRef<Result<>()> operation);
  // The size to which long transfers are split, so that a log write waits only briefly for one part.
  [[nodiscard]] size_t get_max_transfer_bytes() const;
  // The operations that are admitted or waiting.
  [[nodiscard]] size_t get_queue_length() const;
  // The longest time that an operation in progress has spent in the device, beyond any grace period. The wait
  // for admission does not count. Never blocks.
  [[nodiscard]] Duration get_stall() const;
  void inject_bit_flip(std::span<char> data);

  void set_faults(const DiskFaults& faults);
  [[nodiscard]] DiskFaults get_faults() const;
  // Fails all waiting and later operations, and waits briefly for those inside a system call.
  void power_off();

 private:
  using Lock = std::unique_lock<std::mutex>;

  // Shared, so that the notifier can first release `mutex_`.
  using Wakeup = std::shared_ptr<std::condition_variable>;

  struct Request {
    IoKind kind = IoKind::kMetadata;
    size_t byte_count = 0;
    bool is_background = false;
    // See ScopedIoSequence.
    bool is_in_sequence = false;
    // Null unless the request has waited.
    Wakeup wakeup;
    // The remaining fields are set at admission.
    bool is_admitted = false;
    uint64_t fault_generation = 0;
    Duration service_time{};
    SteadyClock::time_point service_end;
  };

  // Whether the device serves one operation at a time.
  [[nodiscard]] bool is_serial() const;
  bool try_admit(Request& request);
  void acquire_slot(Lock& lock, Request& request);
  // Releases `lock` while it notifies the admitted threads, which may preempt the caller.
  void admit_waiters(Lock& lock);
  // Also wakes the waiters, whose timeouts depend on it.
  void hold_background_until(SteadyClock::time_point time);
  void reserve_service(Request& request);
  // Returns early once `fault_generation_` differs from `fault_generation`.
  void sleep_until(Lock& lock, SteadyClock::time_point deadline, uint64_t fault_generation);
  void publish_stall_start();
  bool draw_event(double probability);

  const DiskMode mode_;
  const Duration grace_period_;
  mutable std::mutex mutex_;
  std::condition_variable state_changed_;
  DiskFaults faults_;
  // Increases with each change of `faults_`.
  uint64_t fault_generation_ = 0;
  std::multimap<SteadyClock::time_point, Request*> waiters_;
  int admitted_count_ = 0;
  int background_count_ = 0;
  int system_call_count_ = 0;
  // For each operation in the device, its start plus any grace period.
  std::vector<SteadyClock::time_point> stall_start_times_;
  std::atomic<SteadyClock::time_point> min_stall_start_time_ = SteadyClock::time_point::max();
  // When a serial device finishes the modelled service of its last admitted operation.
  SteadyClock::time_point serial_service_end_;
  // No background operation is admitted before this.
  SteadyClock::time_point background_hold_end_;
  // When the bandwidth that admitted operations reserved is used up.
  SteadyClock::time_point transfer_end_;
  TransferSizer transfer_sizer_;
  bool is_powered_off_ = false;
  std::minstd_rand random_{std::random_device{}()};
};

}  // namespace twinstore
