#pragma once

#include <atomic>
#include <mutex>
#include <thread>
#include <vector>

#include "client/blocking_client.h"

namespace twinstore {

// Writes one key again as soon as each write returns, so that it resolves a pause of that key's volume to one
// commit latency. The workload's writes to a volume are too far apart for that.
class CommitProbe {
 public:
  using Clock = std::chrono::steady_clock;

  CommitProbe(std::unique_ptr<BlockingClient> client, std::string key);
  ~CommitProbe();

  // The longest time without an acknowledged commit, from `start` until now.
  [[nodiscard]] Duration measure_longest_gap(Clock::time_point start);

 private:
  void commit_until_stopped(const std::string& key);

  std::unique_ptr<BlockingClient> client_;
  std::atomic<bool> is_stopped_ = false;
  std::mutex mutex_;
  std::vector<Clock::time_point> commit_times_;
  std::thread thread_;
};

}  // namespace twinstore
