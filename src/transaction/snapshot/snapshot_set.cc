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
// Above what is_full() admits. It bounds a copy that replays many pins at once.
constexpr size_t kMaxPinnedCount = 5 * kMaxSnapshotCount;
// A scan's last page is safe from eviction for this long.
constexpr Duration kFinalProtectionPeriod = 5s;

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
  // A shorter lease is a scrub's, which does not fail over.
  const bool is_in_both_sites = known.is_in_both_sites || (is_other_site_reachable_ &&
                                                           lease.duration_ms() * 1ms > kInitialSnapshotLease);
  if (known.is_final && !lease.is_final()) return TWINSTORE_PROBE("snapshot.ignore_late_lease");
  if (known.is_continued && lease.is_first_page()) return;
  const Time now = runtime_.now();
  known = {.expiry = now + lease.duration_ms() * 1ms,
           .is_final = lease.is_final(),
           .is_continued = !lease.is_first_page(),
           .is_in_both_sites = is_in_both_sites};
  if (lease.is_final()) known.eviction_time = now + kFinalProtectionPeriod;
  if (lease.is_first_page())
    known.use = lease.is_partitioned() ? SnapshotUse::kUnread : SnapshotUse::kEvictable;
  if (!lease.is_partitioned() || lease.is_first_page() || lease.duration_ms() == 0) return;
  // A partition is not idle while another is being read.
  for (auto other = leases_.lower_bound({lease.snapshot_id(), 0});
       other != leases_.end() && other->first.first == lease.snapshot_id(); ++other) {
    if (!other->second.is_final) other->second.expiry = now + kSnapshotLease;
  }
}

void SnapshotLeases::merge_lease(const wire::SnapshotLease& lease) {
  const auto known = leases_.find({lease.snapshot_id(), lease.scan_id()});
  if (known == leases_.end()) return set_lease(lease);
  if (!known->second.is_final)
    known->second.expiry = std::max(known->second.expiry, runtime_.now() + lease.duration_ms() * 1ms);
}

std::vector<wire::SnapshotLease> SnapshotLeases::list_leases(SnapshotId snapshot) const {
  const Time now = runtime_.now();
  std::vector<wire::SnapshotLease> leases;
  for (auto entry = leases_.lower_bound({snapshot, 0});
       entry != leases_.end() && entry->first.first == snapshot; ++entry) {
    const Lease& known = entry->second;
    if (known.expiry <= now) continue;
    wire::SnapshotLease& lease = leases.emplace_back();
    lease.set_snapshot_id(snapshot);
    lease.set_scan_id(entry->first.second);
    lease.set_duration_ms((known.expiry - now) / 1ms);
    lease.set_is_final(known.is_final);
    lease.set_is_first_page(!known.is_continued);
    lease.set_is_partitioned(known.use == SnapshotUse::kUnread);
  }
  return leases;
}

void SnapshotLeases::renew_for_other_site() {
  const Time now = runtime_.now();
  for (auto& [id, lease] : leases_) {
    if (!lease.is_in_both_sites || lease.is_final || lease.expiry <= now) continue;
    lease.eviction_time = std::min(lease.eviction_time, lease.expiry);
    lease.expiry = now + kSnapshotLease;
  }
}

void SnapshotLeases::remove_expired() {
  if (leases_.empty()) return;
  std::erase_if(leases_, [now = runtime_.now()](const auto& entry) {
    return entry.second.expiry + kInitialSnapshotLease <= now;
  });
}

SnapshotUse SnapshotLeases::get_use(SnapshotId snapshot) const {
  const Time now = runtime_.now();
  SnapshotUse use = SnapshotUse::kNone;
  for (auto entry = leases_.lower_bound({snapshot, 0});
       entry != leases_.end() && entry->first.first == snapshot; ++entry) {
    const Lease& lease = entry->second;
    if (now < lease.expiry)
      use = std::max(use, now < lease.eviction_time ? lease.use : SnapshotUse::kEvictable);
  }
  return use;
}

void SnapshotSet::pin(const wire::SnapshotStep& step, Timestamp max_timestamp, const CellBuffer& cells) {
  const SnapshotId id = step.snapshot_id();
  if (!cells.is_exact() || snapshots_.size() >= kMaxPinnedCount || snapshots_.contains(id)) return;
  snapshots_[id] = {.records = std::make_unique<RecordSnapshot>(cells, kFirstOutcomeKey, kEndRecordKey),
                    .capture_index = cells.get_entry_index(),
                    .first_later_index = cells.get_entry_index(),
                    .pin_timestamp = max_timestamp,
                    .priority = static_cast<WorkClass>(step.priority())};
}

void SnapshotSet::add_snapshot(SnapshotId id, Snapshot snapshot) {
  TWINSTORE_CHECK(snapshot.timestamp != 0);
  if (snapshots_.size() < kMaxPinnedCount) snapshots_.try_emplace(id, std::move(snapshot));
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
    snapshot.use = leases.get_use(id);
  }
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
  size_t count = 0;
  size_t counter_count = 0;
  for (const auto& [id, snapshot] : snapshots_) {
    // Unread partitions may be abandoned. They limit only further partitions, and a report's only reports'.
    const bool is_limiting = snapshot.use == SnapshotUse::kActive ||
                             (snapshot.use == SnapshotUse::kUnread && pin.is_partitioned() &&
                              (snapshot.priority != WorkClass::kReport || priority == WorkClass::kReport));
    if (!is_limiting) continue;
    ++count;
    if (snapshot.priority == WorkClass::kCounter) ++counter_count;
  }
  if (priority != WorkClass::kCounter) return count + kCounterReserveCount >= kMaxSnapshotCount;
  return count >= kMaxSnapshotCount && counter_count >= kCounterReserveCount;
}

}  // namespace twinstore
