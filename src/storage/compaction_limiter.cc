#include "storage/compaction_limiter.h"

#include <algorithm>
#include <unordered_set>

namespace twinstore {
namespace {

// RocksDB fails a flush that exceeds the allowed space. Adding this to both that and the compaction buffer
// limits only compactions.
constexpr uint64_t kFlushAllowanceBytes = uint64_t{1} << 60;
// The log and the flushes go on during a compaction, so it leaves this share of the free space to them.
constexpr uint64_t kFreeBytesPerMarginByte = 4;
// RocksDB deletes a compaction's input with a delay, so successive ones could otherwise take all free space.
constexpr uint64_t kUsedBytesPerMarginByte = 64;
constexpr uint64_t kMaxFixedMarginBytes = uint64_t{256} << 20;
// RocksDB deletes an obsolete table only after every job that started before its creation has ended.
constexpr Duration kDeletionTimeout = 5s;

}  // namespace

CompactionLimiter::CompactionLimiter(rocksdb::Env& env, Disk& disk)
    : disk_(disk), manager_(rocksdb::NewSstFileManager(&env)) {
  manager_->SetCompactionBufferSize(kFlushAllowanceBytes);
}

Result<uint64_t> CompactionLimiter::update_limit() {
  const uint64_t measurement_number = ++measurement_count_;
  return disk_.measure_free_space().map([&](uint64_t free_bytes) {
    const uint64_t margin_bytes =
        std::max(free_bytes / kFreeBytesPerMarginByte,
                 std::min(disk_.get_used_bytes() / kUsedBytesPerMarginByte, kMaxFixedMarginBytes));
    const uint64_t limit_bytes = free_bytes - std::min(free_bytes, margin_bytes);
    const std::lock_guard lock(mutex_);
    if (unlimited_count_ == 0 && measurement_number > applied_measurement_number_) {
      applied_measurement_number_ = measurement_number;
      manager_->SetMaxAllowedSpaceUsage(kFlushAllowanceBytes + manager_->GetTotalSize() + limit_bytes);
    }
    return limit_bytes;
  });
}

Result<> CompactionLimiter::run_without_limit(absl::FunctionRef<void()> compact) {
  std::unique_lock lock(mutex_);
  ++unlimited_count_;
  manager_->SetMaxAllowedSpaceUsage(0);
  lock.unlock();
  compact();
  lock.lock();
  --unlimited_count_;
  lock.unlock();
  return update_limit().map([](uint64_t) {});
}

uint64_t CompactionLimiter::measure_obsolete_tables(const rocksdb::ColumnFamilyMetaData& metadata) {
  std::unordered_set<std::string_view> live_names;
  for (const rocksdb::LevelMetaData& level : metadata.levels) {
    for (const rocksdb::SstFileMetaData& table : level.files) live_names.insert(table.relative_filename);
  }
  uint64_t obsolete_bytes = 0;
  for (const auto& [path, size] : manager_->GetTrackedFiles()) {
    const std::string_view name = std::string_view(path).substr(path.rfind('/') + 1);
    if (name.ends_with(".sst") && !live_names.contains(name)) obsolete_bytes += size;
  }
  return obsolete_bytes;
}

bool CompactionLimiter::has_pending_deletions(const rocksdb::ColumnFamilyMetaData& metadata) {
  const uint64_t obsolete_bytes = measure_obsolete_tables(metadata);
  const std::lock_guard lock(mutex_);
  const auto now = SteadyClock::now();
  if (std::exchange(obsolete_bytes_, obsolete_bytes) != obsolete_bytes)
    deletion_deadline_ = now + kDeletionTimeout;
  return obsolete_bytes != 0 && now < deletion_deadline_;
}

}  // namespace twinstore
