#include "disk/thread_pool.h"

#include <gtest/gtest.h>
#include <unistd.h>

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

TEST(ThreadPoolTest, TaskOfLowPriorityLeavesNoSlowThreadBehind) {
  if (nice(0) > 14) GTEST_SKIP() << "the niceness of the threads would reach its maximum";
  const auto pool = std::make_shared<ThreadPool>();
  const auto background_pool = std::make_shared<ThreadPool>(5);
  const auto run_task = [](const std::shared_ptr<ThreadPool>& task_pool, const Task& task) {
    WorkQueue queue(task_pool, 1);
    queue.submit(WorkClass::kCounter, task);
    queue.wait_until_idle();
  };
  int niceness = 0;
  run_task(background_pool, [&] {
    niceness = nice(0);
    run_task(pool, [] {});
  });
  EXPECT_EQ(niceness, nice(0) + 5);
  for (int count = 0; count < 100; ++count) {
    run_task(pool, [&] { niceness = nice(0); });
    ASSERT_EQ(niceness, nice(0));
  }
  EXPECT_TRUE(pool->shut_down(60s) && background_pool->shut_down(60s));
}

}  // namespace
}  // namespace twinstore
