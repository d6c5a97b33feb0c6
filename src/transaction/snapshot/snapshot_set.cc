#include "transaction/snapshot/snapshot_set.h"

#include <algorithm>
#include <set>

#include "common/check.h"
#include "transaction/record_cell.h"
#include "transaction/record_operation.h"

namespace twinstore {
namespace {

constexpr size_t kMaxSnapshotCount = 128;
constexpr size_t kCounterReserveCount = 32;
// An evictable snapshot is dropped once this many are newer.
constexpr size_t kEvictionThreshold = 64;
// Of all offices and priorities. Each lower priority leaves kCounterReserveCount more of them free.
constexpr size_t kMaxTotalCount = 4 * kMaxSnapshotCount;
// Above what is_full() admits. It bounds a copy that replays many pins at once.
constexpr size_t kMaxPinnedCount = 5 * kMaxSnapshotCount;

void apply_commit(RecordSnapshot& records, std::string_view mutations, Timestamp commit_timestamp) {
  TWINSTORE_PROBE("snapshot.apply_late_commit");
  for (const RecordOperation& mutation : decode_operations(mutations))
    records.apply_mutation(mutation, commit_timestamp);
}

}  // namespace

void SnapshotSet::pin(const wire::SnapshotStep& step, Timestamp max_timestamp, const CellBuffer& cells) {
  const SnapshotId id = step.snapshot_id();
  if (!cells.is_exact() || snapshots_.size() >= kMaxPinnedCount || snapshots_.contains(id)) return;
  ++revision_;
  snapshots_[id] = {.records = std::make_unique<RecordSnapshot>(cells, kFirstOutcomeKey, kEndRecordKey),
                    .capture_index = cells.get_entry_index(),
                    .first_later_index = cells.get_entry_index(),
                    .pin_timestamp = max_timestamp,
                    .priority = static_cast<WorkClass>(step.priority()),
                    .office_hash = step.office_hash()};
}

void SnapshotSet::add_snapshot(SnapshotId id, Snapshot snapshot) {
  TWINSTORE_CHECK(snapshot.timestamp != 0);
  ++revision_;
  if (snapshots_.size() < kMaxPinnedCount) snapshots_.try_emplace(id, std::move(snapshot));
}

void SnapshotSet::close(SnapshotId id, Timestamp timestamp) {
  const auto found = snapshots_.find(id);
  if (found == snapshots_.end() || found->second.timestamp != 0) return;
  ++revision_;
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
  if (snapshots_.empty() || checked_revisions_ == std::pair(revision_, leases.get_revision())) return;
  for (auto& [id, snapshot] : snapshots_) {
    if (!std::exchange(snapshot.has_initial_lease, true) && !is_catching_up) leases.add_initial_lease(id);
    snapshot.use = leases.get_use(id);
  }
  checked_revisions_ = {++revision_, leases.get_revision()};
  std::erase_if(snapshots_, [](const auto& entry) { return entry.second.use == SnapshotUse::kNone; });
  if (snapshots_.size() <= kEvictionThreshold) return;
  std::set<std::pair<Timestamp, SnapshotId>, std::greater<>> newest_first;
  for (const auto& [id, snapshot] : snapshots_) newest_first.emplace(snapshot.pin_timestamp, id);
  for (auto entry = std::next(newest_first.begin(), kEvictionThreshold); entry != newest_first.end();
       ++entry) {
    if (snapshots_.at(entry->second).use == SnapshotUse::kEvictable) snapshots_.erase(entry->second);
  }
}

void SnapshotSet::release_closed_snapshots() {
  ++revision_;
  std::erase_if(snapshots_, [](const auto& entry) { return entry.second.timestamp != 0; });
}

const SnapshotSet::Snapshot* SnapshotSet::find_snapshot(SnapshotId id) const {
  const auto found = snapshots_.find(id);
  return found == snapshots_.end() ? nullptr : &found->second;
}

bool SnapshotSet::has_unclosed_snapshot() const {
  return std::ranges::any_of(snapshots_, [](const auto& entry) { return entry.second.timestamp == 0; });
}

bool SnapshotSet::is_full(const wire::SnapshotStep& pin) const {
  const auto priority = static_cast<WorkClass>(pin.priority());
  if (snapshots_.size() + (pin.priority() * kCounterReserveCount) >= kMaxTotalCount) return true;
  std::map<uint32_t, size_t> office_counts;
  size_t counter_count = 0;
  for (const auto& [id, snapshot] : snapshots_) {
    // Unread partitions may be abandoned, and limit only further partitions.
    const bool is_in_use = snapshot.use == SnapshotUse::kActive ||
                           (snapshot.use == SnapshotUse::kUnread && pin.is_partitioned());
    if (!is_in_use || (snapshot.priority == WorkClass::kReport && priority < WorkClass::kReport)) continue;
    ++office_counts[snapshot.office_hash];
    if (snapshot.priority == WorkClass::kCounter) ++counter_count;
  }
  const size_t share = office_counts[pin.office_hash()] + 1;
  size_t count = 0;
  for (const auto& [office_hash, office_count] : office_counts) count += std::min(office_count, share);
  if (priority != WorkClass::kCounter) return count + kCounterReserveCount >= kMaxSnapshotCount;
  return count >= kMaxSnapshotCount && counter_count >= kCounterReserveCount;
}

}  // namespace twinstore
