#include "transaction/snapshot/open_owner_snapshots.h"

namespace twinstore {

void OpenOwnerSnapshots::add_snapshot(SnapshotId id, Snapshot snapshot, Time now) {
  remove_snapshot(id);
  evict_snapshots(true, kMaxCount / 2);
  evict_snapshots(false, (kMaxCount / 2) - 1);
  snapshot.expiry = now + kSnapshotLease;
  expiries_.emplace(snapshot.expiry, id);
  snapshots_.emplace(id, std::move(snapshot));
}

// First pages and continued scans each keep half of the snapshots, so neither kind can push out the other.
// A snapshot that is being read stays: its scan would open another, and queue the same read again.
// OwnerSnapshotSet::can_open() bounds how many of those exceed kMaxCount.
void OpenOwnerSnapshots::evict_snapshots(bool is_continued, size_t kept_count) {
  if (snapshots_.size() < kMaxCount) return;
  std::vector<SnapshotId> oldest_first;
  for (const auto& [expiry, id] : expiries_) {
    if (snapshots_.at(id).is_continued == is_continued) oldest_first.push_back(id);
  }
  for (size_t index = 0; index + kept_count < oldest_first.size() && snapshots_.size() >= kMaxCount;
       ++index) {
    if (!snapshots_.at(oldest_first[index]).records->has_active_reads()) remove_snapshot(oldest_first[index]);
  }
}

OpenOwnerSnapshots::Snapshot* OpenOwnerSnapshots::find_snapshot(SnapshotId id) {
  const auto found = snapshots_.find(id);
  if (found == snapshots_.end()) return nullptr;
  const std::optional<CancellationToken>& tenure = found->second.unconfirmed_tenure;
  if (!tenure || !tenure->is_cancelled()) return &found->second;
  remove_snapshot(id);
  return nullptr;
}

void OpenOwnerSnapshots::set_lease(SnapshotId id, Duration duration, Time now) {
  if (duration == Duration::zero()) return remove_snapshot(id);
  Snapshot* snapshot = find_snapshot(id);
  if (snapshot == nullptr) return;
  snapshot->is_continued = duration == kSnapshotLease;
  expiries_.erase({std::exchange(snapshot->expiry, now + duration), id});
  expiries_.emplace(snapshot->expiry, id);
}

void OpenOwnerSnapshots::remove_expired(Time now) {
  while (!expiries_.empty() && expiries_.begin()->first <= now) remove_snapshot(expiries_.begin()->second);
}

void OpenOwnerSnapshots::remove_snapshot(SnapshotId id) {
  if (const auto removed = snapshots_.extract(id)) expiries_.erase({removed.mapped().expiry, id});
}

}  // namespace twinstore
