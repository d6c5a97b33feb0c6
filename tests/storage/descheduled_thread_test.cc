// A healthy disk whose threads get no CPU.

#include <dlfcn.h>
#include <pthread.h>

#include <atomic>

#include "storage/directory_store.h"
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

// Known issue S26: the controller evicts a disk as hung if only that disk reports such a stall.
TEST_F(DescheduledThreadTest, WriteThatWaitsForAThreadIsExpectedToCountAsAStallOfTheDisk) {
  constexpr Duration kDelay = 200ms;
  const auto disk = std::make_shared<Disk>(get_disk_path(""), DiskMode::kModelledSsd, false);
  const auto cell_pool = std::make_shared<ThreadPool>();
  Result<RecoveredDisk> recovered =
      recover_disk(*disk, {.label = {"test", 1}}, {.pool = cell_pool, .block_cache = create_block_cache(0)});
  ASSERT_TRUE(recovered) << recovered.error().message;
  const auto pool = std::make_shared<ThreadPool>();
  const auto channel = std::make_shared<LoopChannel>(loop_);
  const WorkQueue close_queue(pool, 1);

  are_new_threads_blocked = true;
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
  run_loop_for(2 * kDelay);
  const Duration stall = get_store().get_health().stall;
  EXPECT_EQ(disk->get_queue_length(), 0);

  are_new_threads_blocked = false;
  are_new_threads_blocked.notify_all();
  wait_until([&] { return is_synced; });
  disk_ = {};
  close_queue.wait_until_idle();
  channel->disconnect();
  EXPECT_TRUE(pool->shut_down(120s) && cell_pool->shut_down(120s));
  ASSERT_GE(stall, kDelay) << "the bug is fixed: require a stall below kDelay";
  GTEST_SKIP() << "expected failure: a disk that was given no operation reports a stall";
}

}  // namespace
}  // namespace twinstore
