#include "disk/cpu_sharing.h"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include <future>

#include "disk/thread_pool.h"

namespace twinstore {
namespace {

// Counts how often a thread of `pool` gives up its CPU during 100 ms of CPU time.
int64_t count_pauses(const std::shared_ptr<ThreadPool>& pool) {
  std::promise<int64_t> pause_count;
  std::future<int64_t> result = pause_count.get_future();
  pool->submit([&] {
    rusage start{};
    getrusage(RUSAGE_THREAD, &start);
    for (timespec time{}; time.tv_sec == 0 && time.tv_nsec < 100'000'000; share_cpu())
      clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    rusage end{};
    getrusage(RUSAGE_THREAD, &end);
    pause_count.set_value(end.ru_nvcsw - start.ru_nvcsw);
  });
  const int64_t count = result.get();
  EXPECT_TRUE(pool->shut_down(60s));
  return count;
}

TEST(CpuSharing, OnlyThreadsOfLowPriorityWorkInBursts) {
  EXPECT_GE(count_pauses(std::make_shared<ThreadPool>(16)), 20);
  EXPECT_LT(count_pauses(std::make_shared<ThreadPool>()), 10);
}

}  // namespace
}  // namespace twinstore
