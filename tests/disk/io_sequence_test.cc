#include <gtest/gtest.h>

#include <future>

#include "disk/io_scheduler.h"

namespace twinstore {
namespace {

// The sequence waits for the background operation, as it may for a mutex. The bound is a lower one.
TEST(IoSequenceTest, BackgroundOperationWaitsForASequenceButNotForever) {
  for (const DiskMode mode : {DiskMode::kReal, DiskMode::kModelledHdd}) {
    IoScheduler scheduler(mode);
    const auto run_background_operation = [&] {
      const ScopedWorkClass scope(WorkClass::kResync);
      return scheduler.perform(IoKind::kRead, 0, [] { return Result<>(); });
    };
    const ScopedIoSequence sequence;
    const auto start_time = SteadyClock::now();
    EXPECT_TRUE(scheduler.perform(
        IoKind::kSync, 0, [&] { return std::async(std::launch::async, run_background_operation).get(); }));
    EXPECT_GE(SteadyClock::now() - start_time, 100ms) << get_disk_mode_name(mode);
    EXPECT_TRUE(std::async(std::launch::async, run_background_operation).get());
  }
}

}  // namespace
}  // namespace twinstore
