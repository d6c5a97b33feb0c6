#include "transaction/snapshot_set.h"

#include <algorithm>
#include <set>

#include "common/check.h"
#include "transaction/record_cell.h"
#include "transaction/record_operation.h"

namespace twinstore {
namespace {

constexpr size_t kMaxSnapshotCount = 128;
constexpr size_t kCounterReserveCount = 32;
// Above this many, the snapshots of scans that stopped after their first page are dropped, oldest first.
constexpr size_t kEvictionThreshold = 64;

void apply_commit(RecordSnapshot& records, std::string_view mutations, Timestamp commit_timestamp) {
  TWINSTORE_PROBE("snapshot.apply_late_commit");
  for (const RecordOperation& mutation : decode_operations(mutations))
    records.apply_mutation(mutation, commit_timestamp);
}

}  // namespace

void SnapshotLeases::add_initial_lease(SnapshotId snapshot) {
  leases_.try_emplace({snapshot, snapshot}, Lease{.expiry = runtime_.now() + kInitialSnapshotLease});
}

void SnapshotLeases::set_lease(const wire::SnapshotLease& lease) {
  Lease& known = leases_[{lease.snapshot_id(), lease.scan_id()}];
  if (known.is_final && !lease.is_final()) return TWINSTORE_PROBE("snapshot.ignore_late_lease");
  if (known.is_continued && lease.is_first_page()) return;
  known = {.expiry = runtime_.now() + lease.duration_ms() * 1ms,
           .is_final = lease.is_final(),
           .is_first_page = lease.is_first_page(),
           .is_continued = !lease.is_first_page()};
}

void SnapshotLeases::remove_expired() {
  if (leases_.empty()) return;
  std::erase_if(leases_, [now = runtime_.now()](const auto& entry) {
    return entry.second.expiry + kInitialSnapshotLease <= now;
  });
}

bool SnapshotLeases::is_leased(SnapshotId snapshot, bool includes_first_pages) const {
  return std::any_of(leases_.lower_bound({snapshot, 0}), leases_.upper_bound({snapshot, UINT64_MAX}),
                     [&, now = runtime_.now()](const auto& entry) {
                       return entry.second.expiry > now &&
                              (includes_first_pages || !entry.second.is_first_page);
                     });
}

void SnapshotSet::pin(SnapshotId id, Timestamp max_timestamp, const CellBuffer& cells) {
  if (!cells.is_exact() || snapshots_.size() >= 2 * kMaxSnapshotCount || snapshots_.contains(id)) return;
  snapshots_[id] = {.records = std::make_unique<RecordSnapshot>(cells, kFirstOutcomeKey, kEndRecordKey),
                    .pin_timestamp = max_timestamp};
}

void SnapshotSet::close(SnapshotId id, Timestamp timestamp) {
  const auto found = snapshots_.find(id);
  if (found == snapshots_.end() || found->second.timestamp != 0) return;
  Snapshot& snapshot = found->second;
  if (snapshot.pin_timestamp > timestamp) {
    // This copy missed the first pin and applied a repeated one.
    snapshots_.erase(found);
    return;
  }
  snapshot.timestamp = timestamp;
  for (const auto& [mutations, commit_timestamp] : std::exchange(snapshot.commits, {})) {
    if (commit_timestamp <= timestamp) apply_commit(*snapshot.records, *mutations, commit_timestamp);
  }
}

void SnapshotSet::record_commit(std::string_view mutations, Timestamp commit_timestamp) {
  std::shared_ptr<const std::string> retained;
  for (auto& [id, snapshot] : snapshots_) {
    // A close follows every commit up to its timestamp in the log (L12).
    if (snapshot.timestamp != 0 || mutations.empty()) continue;
    if (!retained) retained = std::make_shared<const std::string>(mutations);
    snapshot.commits.emplace_back(retained, commit_timestamp);
  }
}

void SnapshotSet::record_outcome(std::string_view key, Timestamp commit_timestamp, std::string_view value) {
  for (auto& [id, snapshot] : snapshots_) {
    if (snapshot.timestamp == 0) snapshot.records->write(key, make_cell(commit_timestamp, value));
  }
}

void SnapshotSet::release_expired(SnapshotLeases& leases, bool is_catching_up) {
  for (auto& [id, snapshot] : snapshots_) {
    if (!std::exchange(snapshot.has_initial_lease, true) && !is_catching_up) leases.add_initial_lease(id);
  }
  std::erase_if(snapshots_, [&](const auto& entry) { return !leases.is_leased(entry.first, true); });
  if (snapshots_.size() <= kEvictionThreshold) return;
  std::set<std::pair<Timestamp, SnapshotId>> evictable;
  for (const auto& [id, snapshot] : snapshots_) {
    if (!leases.is_leased(id, false)) evictable.emplace(snapshot.pin_timestamp, id);
  }
  for (const auto& [pin_timestamp, id] : evictable) {
    if (snapshots_.size() > kEvictionThreshold) snapshots_.erase(id);
  }
}

const SnapshotSet::Snapshot* SnapshotSet::find_snapshot(SnapshotId id) const {
  const auto found = snapshots_.find(id);
  return found == snapshots_.end() ? nullptr : &found->second;
}

bool SnapshotSet::has_unclosed_snapshot() const {
  return std::ranges::any_of(snapshots_, [](const auto& entry) { return entry.second.timestamp == 0; });
}

bool SnapshotSet::is_full(WorkClass priority) const {
  return snapshots_.size() + (priority == WorkClass::kCounter ? 0 : kCounterReserveCount) >=
         kMaxSnapshotCount;
}

}  // namespace twinstore
