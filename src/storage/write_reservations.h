#pragma once

#include <absl/container/flat_hash_map.h>

#include "storage/space_budget.h"

namespace twinstore {

// Reserves the space of the writes that a store has been given or must expect, until they are in its files or
// in its write buffer. Use it on the event loop.
class WriteReservations {
 public:
  explicit WriteReservations(SpaceBudget& budget) : budget_(budget) {}

  // An appended entry comes back as cells, or as part of a commit log's header.
  void add_entry(VolumeId volume, uint64_t byte_count) {
    uint64_t& bytes = unapplied_bytes_[volume];
    const uint64_t added_bytes = bytes < kMaxUnappliedBytes ? byte_count : 0;
    bytes += added_bytes;
    total_unapplied_bytes_ += added_bytes;
  }
  // Call when a batch of `volume` is written, or the volume is removed.
  void release_entries(VolumeId volume) {
    if (auto entry = unapplied_bytes_.extract(volume)) total_unapplied_bytes_ -= entry.mapped();
  }
  // `queued_bytes` is what the log and the cells have been given, and have not stored yet.
  void update_budget(uint64_t queued_bytes) {
    const auto bytes = static_cast<int64_t>(queued_bytes + total_unapplied_bytes_);
    budget_.add_reserved_bytes(bytes - std::exchange(reserved_bytes_, bytes));
  }

 private:
  // A replica writes a batch once it has applied this much. One that cannot apply its entries yet will later
  // free their segments as it does.
  static constexpr uint64_t kMaxUnappliedBytes = uint64_t{1} << 20;

  SpaceBudget& budget_;
  absl::flat_hash_map<VolumeId, uint64_t> unapplied_bytes_;
  uint64_t total_unapplied_bytes_ = 0;
  int64_t reserved_bytes_ = 0;
};

}  // namespace twinstore
