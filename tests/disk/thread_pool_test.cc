#include "disk/thread_pool.h"

#include <gtest/gtest.h>

#include <future>
#include <thread>

namespace twinstore {
namespace {

TEST(ThreadPoolTest, WorkersDoNotInheritTheAffinityOfAPinnedSubmitter) {
  const std::vector<int> cpus = get_cpu_affinity();
  if (cpus.size() < 2) GTEST_SKIP() << "needs two CPUs";
  const auto pool = std::make_shared<ThreadPool>();
  std::promise<std::vector<int>> worker_cpus;
  std::thread([&] {
    EXPECT_TRUE(set_cpu_affinity({cpus.front()}));
    EXPECT_EQ(get_cpu_affinity(), std::vector{cpus.front()});
    pool->submit([&] { worker_cpus.set_value(get_cpu_affinity()); });
  }).join();
  EXPECT_EQ(worker_cpus.get_future().get(), cpus);
  EXPECT_TRUE(pool->shut_down(60s));
}

}  // namespace
}  // namespace twinstore
