#include "storage/space_reserve.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <random>

#include "disk/aligned_buffer.h"
#include "storage/disk_layout.h"

namespace twinstore {
namespace {

constexpr uint64_t kMinReserveBytes = uint64_t{512} << 10;
constexpr uint64_t kMaxReserveBytes = uint64_t{1} << 30;
constexpr uint64_t kUsedBytesPerReserveByte = 100;
constexpr uint64_t kMinStepBytes = uint64_t{64} << 10;
constexpr uint64_t kMaxStepBytes = uint64_t{4} << 20;
constexpr Duration kUpdateInterval = 1s;

// Returns 0 if the reserve does not exist.
Result<uint64_t> measure_reserve(Disk& disk) {
  const auto file = disk.open_file(get_reserve_path(disk), FileAccess::kRead);
  if (!file && file.error().code == ErrorCode::kNotFound) return 0;
  return file.map([](const auto& opened) { return opened->get_size(); });
}

Result<> release_reserve(Disk& disk) {
  const Result<uint64_t> reserve_bytes = measure_reserve(disk);
  if (reserve_bytes.value_or(0) == 0) return reserve_bytes.map([](uint64_t) {});
  spdlog::warn("disk {} is out of space; releasing its reserve of {} bytes", disk.get_directory().string(),
               *reserve_bytes);
  TWINSTORE_TRY_IO(disk.remove_file(get_reserve_path(disk)));
  // A journaling file system reuses the blocks only after the deletion is durable.
  return disk.sync_directory(disk.get_directory());
}

}  // namespace

Result<> release_reserve_if_full(Disk& disk) {
  const Result<uint64_t> reserve_bytes = measure_reserve(disk);
  TWINSTORE_TRY_IO(reserve_bytes);
  const Result<uint64_t> free_bytes = disk.measure_free_space();
  TWINSTORE_TRY_IO(free_bytes);
  return *free_bytes < *reserve_bytes ? release_reserve(disk) : Result<>();
}

Result<> grow_reserve(Disk& disk, uint64_t max_step_bytes) {
  const Result<uint64_t> reserve_bytes = measure_reserve(disk);
  TWINSTORE_TRY_IO(reserve_bytes);
  const Result<uint64_t> free_bytes = disk.measure_free_space();
  TWINSTORE_TRY_IO(free_bytes);
  const uint64_t target_bytes = std::min(
      {std::clamp(disk.get_used_bytes() / kUsedBytesPerReserveByte, kMinReserveBytes, kMaxReserveBytes),
       (*reserve_bytes + *free_bytes) / 2, *reserve_bytes + std::min(max_step_bytes, kMaxStepBytes)});
  const uint64_t offset = align_down(*reserve_bytes);
  if (offset + kMinStepBytes > target_bytes) return {};

  if (*reserve_bytes == 0) TWINSTORE_TRY_IO(disk.open_file(get_reserve_path(disk), FileAccess::kCreate));
  const auto file = disk.open_file(get_reserve_path(disk), FileAccess::kUpdateDirect);
  TWINSTORE_TRY_IO(file);
  // A file system that compresses would allocate nothing for zeros.
  const AlignedBuffer buffer(align_down(target_bytes - offset));
  std::ranges::generate(buffer.get_span(), std::minstd_rand(std::random_device()()));
  return (*file)->write_synced(offset, {buffer.data(), buffer.size()});
}

SpaceMonitor::SpaceMonitor(AsyncExecutor& executor, const std::shared_ptr<ThreadPool>& pool, Disk& disk,
                           std::shared_ptr<CellDatabase> database)
    : executor_(executor), disk_(disk), database_(std::move(database)), queue_(pool, 1) {
  executor_.schedule(kUpdateInterval, [this] { update_space(); });
}

void SpaceMonitor::update_space() {
  executor_.execute(
      queue_, WorkClass::kScrub,
      [&disk = disk_, database = database_]() -> Result<> {
        SpaceBudget& budget = database->get_budget();
        TWINSTORE_TRY_IO(budget.measure_capacity());
        if (budget.get_deficit(SpaceUse::kDeletion) != 0) return release_reserve(disk);
        return grow_reserve(disk, budget.get_room(SpaceUse::kGrowth));
      },
      [this] { executor_.schedule(kUpdateInterval, [this] { update_space(); }); });
}

Task SpaceMonitor::create_close_task() const {
  return [queue = queue_] { queue.wait_until_idle(); };
}

}  // namespace twinstore
