// A healthy disk whose threads get no CPU, or whose event loop is busy.

#include <dlfcn.h>
#include <pthread.h>

#include <atomic>
#include <thread>

#include "storage/directory_store.h"
#include "storage/log_progress.h"
#include "tests/storage/store_fixture.h"

namespace {

std::atomic<bool> are_new_threads_blocked = false;

}  // namespace

// Replaces the C library's function in this executable. A thread of a pool calls it before its first task.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): glibc uses reserved names.
extern "C" int pthread_setname_np(pthread_t thread, const char* name) noexcept {
  are_new_threads_blocked.wait(true);
  return reinterpret_cast<decltype(&pthread_setname_np)>(dlsym(RTLD_NEXT, "pthread_setname_np"))(thread,
                                                                                                 name);
}

namespace twinstore {
namespace {

using DescheduledThreadTest = StoreFixture;

// The controller evicts a disk as hung if only that disk reports a stall.
TEST_F(DescheduledThreadTest, WriteWhoseCompletionWaitsInTheEventLoopIsNoStall) {
  restart_process();
  bool is_synced = false;
  const Time append_time = loop_.now();
  const auto block_loop = [&](const Task& done) {
    // It posts the start of its write, ahead of the task below.
    get_store().append(kFirstCommitLogId, {{1, 1, create_payload(1)}}, [&] { is_synced = true; });
    loop_.post([&, done] {
      const auto is_finished = [&] {
        const DiskHealth health = get_store().get_health();
        return health.stall == 0ns && health.evidence_age + append_time <= loop_.now();
      };
      EXPECT_NE(get_store().get_health().stalled_bytes, 0);
      std::this_thread::sleep_for(200ms);
      for (int count = 0; count < 1000 && !is_finished(); ++count) std::this_thread::sleep_for(20ms);
      EXPECT_TRUE(is_finished() && !is_synced);
      done();
    });
  };
  wait_for_task([&](const Task& done) { loop_.post([&, done] { block_loop(done); }); });
  wait_until([&] { return is_synced; });
}

// To the kernel, a thread that spins is in the state of one that waits for a CPU.
TEST(LogProgressTest, WriteIsNoStallWhileItsThreadIsRunnable) {
  LogProgress progress({});
  std::atomic<bool> is_started = false;
  std::atomic<bool> should_sleep = false;
  std::atomic<bool> should_finish = false;
  const auto start_time = SteadyClock::now();
  const std::jthread writer([&] {
    std::ignore = progress.run_operation({}, [&] {
      is_started = true;
      while (!should_sleep) continue;
      should_finish.wait(false);
      return Result<>();
    });
  });
  while (!is_started) std::this_thread::yield();
  std::this_thread::sleep_for(150ms);
  const Duration stall = progress.get_stall();
  EXPECT_TRUE(stall == 0ns || SteadyClock::now() - start_time >= LogProgress::kMaxThreadWait);
  should_sleep = true;
  while (progress.get_stall() < 100ms) std::this_thread::sleep_for(10ms);
  should_finish = true;
  should_finish.notify_all();
}

TEST_F(DescheduledThreadTest, OnlyALongWaitForAThreadIsAStall) {
  const auto disk = std::make_shared<Disk>(get_disk_path(""), DiskMode::kModelledSsd, false);
  const auto cell_pool = std::make_shared<ThreadPool>();
  Result<RecoveredDisk> recovered =
      recover_disk(*disk, {.label = {"test", 1}}, {.pool = cell_pool, .block_cache = create_block_cache(0)});
  ASSERT_TRUE(recovered) << recovered.error().message;
  const auto pool = std::make_shared<ThreadPool>();
  const auto channel = std::make_shared<LoopChannel>(loop_);
  const WorkQueue close_queue(pool, 1);

  are_new_threads_blocked = true;
  const Time start_time = loop_.now();
  disk_ = create_directory_store(loop_,
                                 {.pool = pool,
                                  .bulk_pool = pool,
                                  .disk = disk,
                                  .session = std::make_shared<DiskSession>("test", channel),
                                  .scrub_interval = 24h,
                                  .reclaim_interval = 24h,
                                  .close_queue = close_queue},
                                 std::move(*recovered));
  bool is_synced = false;
  get_store().append(1, {{1, 1, create_payload(1)}}, [&] { is_synced = true; });
  wait_until([this] { return get_store().get_health().stalled_bytes != 0; });
  wait_until([this] { return get_store().get_health().stall > 0ns; });
  EXPECT_GE(loop_.now() - start_time, LogProgress::kMaxThreadWait);
  EXPECT_EQ(disk->get_queue_length(), 0);

  are_new_threads_blocked = false;
  are_new_threads_blocked.notify_all();
  wait_until([&] { return is_synced; });
  disk_ = {};
  close_queue.wait_until_idle();
  channel->disconnect();
  EXPECT_TRUE(pool->shut_down(120s) && cell_pool->shut_down(120s));
}

}  // namespace
}  // namespace twinstore
