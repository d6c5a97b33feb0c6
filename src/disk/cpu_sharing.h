#pragma once

// Background threads work in short bursts, and pause longer the longer they have to wait for a CPU.
//
// Niceness is not enough. It ranks only the threads of one scheduling group, which is usually one process.
// And a thread that wakes behind a busy one may wait for the rest of its time slice, up to 4 ms, at each of a
// transaction's steps. journal/decisions/repair-latency.md has the measurements.

namespace twinstore {

// Makes share_cpu() take effect on the calling thread. The thread keeps the policy SCHED_BATCH afterwards.
class ScopedCpuSharing {
 public:
  ScopedCpuSharing();
  ScopedCpuSharing(const ScopedCpuSharing&) = delete;
  ScopedCpuSharing& operator=(const ScopedCpuSharing&) = delete;
  ~ScopedCpuSharing();
};

// Pauses if the thread's burst is over. Call it every few tens of microseconds, while holding no lock.
void share_cpu();

}  // namespace twinstore
