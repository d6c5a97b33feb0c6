#pragma once

#include <map>
#include <set>

#include "transaction/snapshot/record_snapshot.h"
#include "transaction/snapshot/snapshot_leases.h"

namespace twinstore {

// The snapshots that one copy has opened as the owner. They outlast the owner's tenure, so a split or a
// planned move loses none that has been read. A new one evicts an idle one when there are too many.
class OpenOwnerSnapshots {
 public:
  static constexpr size_t kMaxCount = 128;

  struct Snapshot {
    uint64_t instance = 0;
    std::unique_ptr<RecordSnapshot> records;
    // That of its owner. Absent once that owner has held its leases after every volume closed the snapshot,
    // which shows that no successor gave out a timestamp before then.
    std::optional<CancellationToken> unconfirmed_tenure;
    // Returns the snapshot's bytes to the node's limit. Null before the first read.
    std::shared_ptr<const void> memory_charge = nullptr;
    bool exceeds_memory_limit = false;
    // A second page has been read.
    bool is_continued = false;
    Time expiry{};
  };

  void add_snapshot(SnapshotId id, Snapshot snapshot, Time now);
  // Null if it is lost.
  [[nodiscard]] Snapshot* find_snapshot(SnapshotId id);
  void set_lease(SnapshotId id, Duration duration, Time now);
  void remove_expired(Time now);
  [[nodiscard]] bool is_empty() const { return snapshots_.empty(); }

 private:
  void evict_snapshots(bool is_continued, size_t kept_count);
  void remove_snapshot(SnapshotId id);

  std::map<SnapshotId, Snapshot> snapshots_;
  std::set<std::pair<Time, SnapshotId>> expiries_;
};

}  // namespace twinstore
