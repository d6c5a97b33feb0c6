#include "disk/cpu_sharing.h"

#include <sched.h>
#include <sys/prctl.h>

#include <algorithm>
#include <atomic>
#include <optional>
#include <thread>

#include "common/run_queue_clock.h"
#include "disk/work_class.h"

namespace twinstore {
namespace {

constexpr Duration kMinBurst = 200us;
// Long enough for the thread to leave its CPU.
constexpr Duration kMinPause = 20us;
// A pause is this many times as long as the thread has lately waited for a CPU in each burst.
constexpr int kPauseFactor = 4;
// The pauses leave the threads of a process one part in this many of a CPU, together. If the waits alone take
// more, as behind other programs that fill the CPUs, the bursts grow up to about a time slice.
constexpr int kMinShareDivisor = 3;
constexpr Duration kMaxBurst = 4ms;
constexpr int kBurstsPerSample = 16;
// The default would add up to 50 us to each pause.
constexpr Duration kTimerSlack = 1us;

std::atomic<int> sharing_thread_count = 0;
thread_local bool is_sharing = false;

class BurstPacer {
 public:
  BurstPacer() {
    // With this policy, the end of a pause preempts no other thread. A failure of either call costs only
    // latency.
    const sched_param parameters{};
    std::ignore = sched_setscheduler(0, SCHED_BATCH, &parameters);
    std::ignore = prctl(PR_SET_TIMERSLACK, kTimerSlack / 1ns);
  }

  void pause_if_due() {
    if (SteadyClock::now() < burst_end_) return;
    if (++burst_count_ % kBurstsPerSample == 0) {
      const Duration total = RunQueueClock().read_time();
      wait_ += (((total - std::exchange(run_queue_time_, total)) / kBurstsPerSample) - wait_) / 2;
    }
    // The wait and the pause together take at most this many bursts.
    const int max_idle_factor = (kMinShareDivisor * sharing_thread_count) - 1;
    const Duration pause = std::min(kPauseFactor * wait_, (max_idle_factor * kMinBurst) - wait_);
    std::this_thread::sleep_for(std::max(pause, kMinPause));
    burst_end_ = SteadyClock::now() + std::clamp(wait_ / max_idle_factor, kMinBurst, kMaxBurst);
  }

 private:
  SteadyClock::time_point burst_end_;
  uint64_t burst_count_ = 0;
  Duration run_queue_time_ = RunQueueClock().read_time();
  // The recent mean for each burst.
  Duration wait_{};
};

thread_local std::optional<BurstPacer> thread_pacer;

}  // namespace

ScopedCpuSharing::ScopedCpuSharing() {
  is_sharing = true;
  ++sharing_thread_count;
}

ScopedCpuSharing::~ScopedCpuSharing() {
  is_sharing = false;
  --sharing_thread_count;
}

void share_cpu() {
  if (is_sharing) (thread_pacer ? *thread_pacer : thread_pacer.emplace()).pause_if_due();
}

}  // namespace twinstore
