#include "disk/disk.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>
#include <future>
#include <latch>
#include <thread>

#include "common/files.h"
#include "disk/thread_pool.h"
#include "tests/support/temporary_directory.h"

namespace twinstore {
namespace {

// The tests assert only lower bounds, which hold on a busy machine.
Duration measure_operations(DiskMode mode, const DiskFaults& faults, IoKind kind, size_t byte_count) {
  IoScheduler scheduler(mode);
  scheduler.set_faults(faults);
  const auto start = SteadyClock::now();
  for (int count = 0; count < 10; ++count) {
    EXPECT_TRUE(scheduler.perform(kind, byte_count, [] { return Result<>(); }));
  }
  return (SteadyClock::now() - start) / 10;
}

TEST(IoSchedulerTest, AppliesModelledServiceTimes) {
  EXPECT_GE(measure_operations(DiskMode::kModelledSsd, {}, IoKind::kSync, 0), 199us);
  EXPECT_GE(measure_operations(DiskMode::kModelledSsd, {}, IoKind::kWrite, 5'000'000), 9ms);
  EXPECT_GE(measure_operations(DiskMode::kModelledHdd, {}, IoKind::kRead, 4096), 8ms);
}

TEST(IoSchedulerTest, AppliesInjectedLimits) {
  EXPECT_GE(measure_operations(DiskMode::kModelledSsd, {.slowdown = 100}, IoKind::kSync, 0), 19ms);
  EXPECT_GE(measure_operations(DiskMode::kReal, {.latency_ms = 11}, IoKind::kRead, 0), 10ms);
  EXPECT_GE(measure_operations(DiskMode::kReal, {.bytes_per_second = 1000}, IoKind::kWrite, 11), 10ms);
  EXPECT_GE(measure_operations(DiskMode::kReal, {.operations_per_second = 90}, IoKind::kWrite, 0), 10ms);
}

TEST(IoSchedulerTest, PowerOffFailsHungOperation) {
  IoScheduler scheduler(DiskMode::kReal);
  scheduler.set_faults({.is_hung = true});
  auto result = std::async(std::launch::async,
                           [&] { return scheduler.perform(IoKind::kRead, 0, [] { return Result<>(); }); });
  EXPECT_EQ(result.wait_for(50ms), std::future_status::timeout);
  scheduler.power_off();
  EXPECT_FALSE(result.get());
}

TEST(IoSchedulerTest, DescheduledBackgroundThreadDoesNotOccupySerialDevice) {
  for (const DiskMode mode : {DiskMode::kModelledHdd, DiskMode::kModelledSsd}) {
    IoScheduler scheduler(mode);
    if (mode == DiskMode::kModelledSsd) scheduler.set_faults({.operations_per_second = 100});
    std::future<Result<>> log_write;
    const ScopedWorkClass scope(WorkClass::kResync);
    EXPECT_TRUE(scheduler.perform(IoKind::kRead, 0, [&] {
      log_write = std::async(std::launch::async,
                             [&] { return scheduler.perform(IoKind::kSync, 0, [] { return Result<>(); }); });
      EXPECT_EQ(log_write.wait_for(20s), std::future_status::ready) << get_disk_mode_name(mode);
      return Result<>();
    }));
    EXPECT_TRUE(log_write.get());
  }
}

TEST(IoSchedulerTest, HardDiskServesConcurrentOperationsSerially) {
  constexpr int kThreadCount = 24;
  IoScheduler scheduler(DiskMode::kModelledHdd);
  const auto start = SteadyClock::now();
  std::vector<std::jthread> threads(kThreadCount);
  for (int index = 0; index < kThreadCount; ++index) {
    threads[index] = std::jthread([&, index] {
      const ScopedWorkClass scope(index % 2 == 0 ? WorkClass::kCounter : WorkClass::kResync);
      EXPECT_TRUE(scheduler.perform(IoKind::kRead, 0, [] { return Result<>(); }));
    });
  }
  threads.clear();
  EXPECT_GE(SteadyClock::now() - start, kThreadCount * 8ms);
}

// Returns the stall 20 ms into the system call of an operation.
Duration measure_stall(IoKind kind, WorkClass work_class, Duration grace_period) {
  IoScheduler scheduler(DiskMode::kReal, grace_period);
  const ScopedWorkClass scope(work_class);
  Duration stall{};
  EXPECT_TRUE(scheduler.perform(kind, 0, [&] {
    std::this_thread::sleep_for(20ms);
    stall = scheduler.get_stall();
    return Result<>();
  }));
  EXPECT_EQ(scheduler.get_stall(), 0ns);
  return stall;
}

TEST(IoSchedulerTest, OnlyCounterReadsStallWithinTheGracePeriod) {
  EXPECT_GE(measure_stall(IoKind::kRead, WorkClass::kCounter, 1h), 20ms);
  EXPECT_EQ(measure_stall(IoKind::kRead, WorkClass::kResync, 1h), 0ns);
  EXPECT_EQ(measure_stall(IoKind::kSync, WorkClass::kCounter, 1h), 0ns);
  for (const IoKind kind : {IoKind::kMetadata, IoKind::kRead, IoKind::kWrite, IoKind::kSync})
    EXPECT_GE(measure_stall(kind, WorkClass::kResync, 5ms), 15ms);
}

TEST(WorkQueueTest, BlockedQueueDelaysNoOtherAndKeepsOrderBehindHigherClass) {
  const auto pool = std::make_shared<ThreadPool>();
  WorkQueue blocked_queue(pool, 1);
  WorkQueue other_queue(pool, 1);
  std::latch release(1);
  std::vector<WorkClass> order;
  blocked_queue.submit(WorkClass::kCounter, [&] { release.wait(); });
  const std::vector classes{WorkClass::kCounter, WorkClass::kResync, WorkClass::kScrub};
  for (const WorkClass work_class : classes) {
    blocked_queue.submit(work_class, [&] { order.push_back(current_work_class); });
  }
  other_queue.submit(WorkClass::kScrub, [&] { release.count_down(); });
  blocked_queue.wait_until_idle();
  EXPECT_EQ(order, classes);
  EXPECT_TRUE(pool->shut_down(60s));
}

class DiskTest : public testing::Test {
 protected:
  TemporaryDirectory directory_;
  Disk disk_{directory_.get_path(), DiskMode::kReal, true};
  std::string path_ = directory_.get_path() / "file";
  std::unique_ptr<DiskFile> file_ = disk_.open_file(path_, FileAccess::kCreate).value();
};

TEST_F(DiskTest, PowerLossKeepsSyncedBytesAndDropsSomeOthers) {
  ASSERT_TRUE(file_->append("synced"));
  ASSERT_TRUE(file_->sync());
  ASSERT_TRUE(file_->append("unsynced"));
  ASSERT_TRUE(disk_.rename_file(path_, path_ + ".new"));
  disk_.discard_unsynced_writes();
  const std::string contents = read_file(path_ + ".new").value();
  EXPECT_TRUE(contents.starts_with("synced"));
  EXPECT_LT(contents.size(), 14);
  EXPECT_FALSE(file_->sync());
}

TEST_F(DiskTest, ReadErrorIsDataLossOnlyIfAnotherFileIsReadable) {
  ASSERT_TRUE(file_->append(std::string(10000, 'x')));
  struct stat attributes{};
  ASSERT_EQ(::stat(path_.c_str(), &attributes), 0);
  disk_.set_faults({.unreadable_inode = attributes.st_ino, .unreadable_offset = 5000});
  const auto input = disk_.open_file(path_, FileAccess::kRead).value();
  std::string buffer(12000, '?');
  size_t unreadable_count = 0;
  EXPECT_EQ(input->read(100, buffer, &unreadable_count).error().code, ErrorCode::kUnavailable);

  ASSERT_TRUE(disk_.replace_file(path_ + ".other", std::string(4096, 'y')));
  EXPECT_EQ(input->read(100, buffer).error().code, ErrorCode::kDataLoss);
  buffer.resize(input->read(100, buffer, &unreadable_count).value());
  EXPECT_EQ(unreadable_count, 1);
  EXPECT_TRUE(buffer == std::string(3996, 'x') + std::string(4096, '\0') + std::string(1808, 'x'));
}

TEST_F(DiskTest, CapacityCountsWritesAndRemovals) {
  disk_.set_faults({.capacity_bytes = 10});
  ASSERT_TRUE(file_->append("12345678"));
  EXPECT_EQ(disk_.measure_free_space().value(), 2);
  EXPECT_FALSE(file_->append("123"));
  ASSERT_TRUE(disk_.remove_file(path_));
  EXPECT_EQ(disk_.get_used_bytes(), 0);
  EXPECT_TRUE(disk_.replace_file(path_, "1234567890"));
}

TEST_F(DiskTest, SizeBelongsToOpenedFileWhileItsPathIsReplaced) {
  ASSERT_TRUE(file_->append("1"));
  const std::jthread replacer([this](const std::stop_token& stop) {
    for (size_t count = 0; !stop.stop_requested(); ++count) {
      std::ofstream(path_ + ".new") << std::string(1 + count % 7, 'x');
      std::filesystem::rename(path_ + ".new", path_);
    }
  });
  std::string buffer(8, '\0');
  for (int count = 0; count < 20000; ++count) {
    const auto file = disk_.open_file(path_, FileAccess::kRead).value();
    ASSERT_EQ(file->read(0, buffer).value(), file->get_size());
  }
}

// XFS gives a growing file such blocks by itself.
TEST_F(DiskTest, BlocksBeyondTheEndOfAFileDoNotHideItsHoles) {
  constexpr uint64_t kMebibyte = 1 << 20;
  const std::string path = path_ + std::string(kSparseFileExtension);
  const auto file = disk_.open_file(path, FileAccess::kCreate).value();
  ASSERT_TRUE(file->append(std::string(16 * kMebibyte, 'x')));
  const int descriptor = ::open(path.c_str(), O_WRONLY | O_CLOEXEC);
  ASSERT_EQ(::fallocate(descriptor, FALLOC_FL_KEEP_SIZE, 16 * kMebibyte, 16 * kMebibyte), 0);
  ::close(descriptor);
  ASSERT_TRUE(file_->append("other"));

  const std::array<ByteRange, 2> holes{{{2 * kMebibyte, 4 * kMebibyte}, {10 * kMebibyte, 6 * kMebibyte}}};
  for (int count = 0; count < 2; ++count) {
    ASSERT_TRUE(disk_.punch_holes(path, holes));
    EXPECT_EQ(disk_.get_used_bytes(), (6 * kMebibyte) + 5);
  }
  ASSERT_TRUE(disk_.measure_usage());
  EXPECT_EQ(disk_.get_used_bytes(), (6 * kMebibyte) + 5);
  ASSERT_TRUE(disk_.remove_file(path));
  EXPECT_EQ(disk_.get_used_bytes(), 5);
}

TEST_F(DiskTest, BitFlipChangesReadButNotFile) {
  ASSERT_TRUE(file_->append("contents"));
  disk_.set_faults({.bit_flip_probability = 1});
  std::string buffer(8, '\0');
  EXPECT_EQ(disk_.open_file(path_, FileAccess::kRead).value()->read(0, buffer).value(), 8);
  EXPECT_NE(buffer, "contents");
  EXPECT_EQ(read_file(path_).value(), "contents");
}

}  // namespace
}  // namespace twinstore
