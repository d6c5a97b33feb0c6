#pragma once

#include <algorithm>
#include <atomic>

#include "disk/disk.h"

namespace twinstore {

// What space is taken for. Each use leaves a share of the disk to the later ones, so that the work that frees
// space can always run.
enum class SpaceUse : uint8_t {
  // Puts, copies of volumes and the migration.
  kGrowth,
  kDeletion,
  kCompaction,
};

// The ledger of one disk's space: its files, and the bytes that accepted writes will still add to them. Those
// writes are never refused, so everything else asks here first. Thread-safe.
class SpaceBudget {
 public:
  // `max_capacity_bytes` limits only growth, since the file system does not enforce it. 0 is no limit.
  SpaceBudget(Disk& disk, uint64_t max_capacity_bytes)
      : disk_(disk), max_capacity_bytes_(max_capacity_bytes == 0 ? UINT64_MAX : max_capacity_bytes) {}

  // Measures the file system, whose free space other programs may change. Blocks.
  Result<> measure_capacity();
  // The disk's files plus the free space, within the configured limit.
  [[nodiscard]] uint64_t get_capacity_bytes() const;
  // The bytes that `use` may take now.
  [[nodiscard]] uint64_t get_room(SpaceUse use) const { return std::max<int64_t>(0, compute_balance(use)); }
  // The bytes that would have to be freed before `use` has any room.
  [[nodiscard]] uint64_t get_deficit(SpaceUse use) const {
    return std::max<int64_t>(0, -compute_balance(use));
  }
  // Whether the disk is so full that freeing space is worth more than the rewrites that it takes.
  [[nodiscard]] bool is_low() const;

  // For a write that is already accepted. Subtract the bytes once they are in a file.
  void add_reserved_bytes(int64_t byte_count) { reserved_bytes_ += byte_count; }
  // Runs `write`, which adds at most `byte_count` bytes to the files, and returns true; unless they do not
  // fit.
  bool try_write(SpaceUse use, uint64_t byte_count, absl::FunctionRef<void()> write);

 private:
  [[nodiscard]] uint64_t get_physical_bytes() const;
  [[nodiscard]] int64_t compute_balance(SpaceUse use) const;

  Disk& disk_;
  const uint64_t max_capacity_bytes_;
  std::atomic<uint64_t> measured_bytes_ = INT64_MAX;
  std::atomic<int64_t> reserved_bytes_ = 0;
};

}  // namespace twinstore
