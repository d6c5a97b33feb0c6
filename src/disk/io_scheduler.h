#pragma once

#include <absl/functional/function_ref.h>

#include <condition_variable>
#include <map>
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

// Admits one disk's operations in the order of their thread's class, and applies the disk's modelled
// service times and injected faults. Thread-safe.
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
  // for admission does not count.
  [[nodiscard]] Duration get_stall() const;
  void inject_bit_flip(std::span<char> data);

  void set_faults(const DiskFaults& faults);
  [[nodiscard]] DiskFaults get_faults() const;
  // Fails all waiting and later operations, and waits briefly for those inside a system call.
  void power_off();

 private:
  using Lock = std::unique_lock<std::mutex>;

  struct Waiter {
    bool is_background = false;
    bool is_admitted = false;
    std::condition_variable wakeup;
  };

  bool try_admit(bool is_background);
  void acquire_slot(Lock& lock, bool is_background);
  void admit_waiters();
  // Returns the modelled service time.
  Duration wait_for_service(Lock& lock, IoKind kind, size_t byte_count);
  void sleep_until(Lock& lock, SteadyClock::time_point deadline);
  bool draw_event(double probability);

  const DiskMode mode_;
  const Duration grace_period_;
  mutable std::mutex mutex_;
  std::condition_variable state_changed_;
  DiskFaults faults_;
  std::multimap<SteadyClock::time_point, Waiter*> waiters_;
  int admitted_count_ = 0;
  int background_count_ = 0;
  int system_call_count_ = 0;
  // For each operation in the device, its start plus any grace period.
  std::vector<SteadyClock::time_point> stall_start_times_;
  // When the bandwidth that admitted operations reserved is used up.
  SteadyClock::time_point transfer_end_;
  TransferSizer transfer_sizer_;
  bool is_powered_off_ = false;
  std::minstd_rand random_{std::random_device{}()};
};

}  // namespace twinstore
