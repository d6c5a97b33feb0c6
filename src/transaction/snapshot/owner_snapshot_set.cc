#include "transaction/snapshot/owner_snapshot_set.h"

#include <algorithm>

#include "common/check.h"

namespace twinstore {
namespace {

constexpr size_t kMaxSnapshotCount = 128;
// With this many, new snapshots are refused.
constexpr int kMaxPendingReadCount = kMaxSnapshotCount / 2;
// The rest is reserved for counters.
constexpr int kMaxBackgroundReadCount = kMaxPendingReadCount * 3 / 4;
// Until it is closed, a snapshot keeps every write to its range.
constexpr Duration kOpeningTimeout = 5s;

}  // namespace

void OwnerSnapshotSet::Snapshot::apply_commit(const RecordOperationList& mutations,
                                              Timestamp commit_timestamp) const {
  if (commit_timestamp > timestamp) return;
  for (const RecordOperation& mutation : mutations) {
    if (!is_in_range(mutation)) continue;
    TWINSTORE_PROBE("owner_snapshot.apply_late_commit");
    records->apply_mutation(mutation, commit_timestamp);
  }
}

OwnerSnapshotSet::Snapshot& OwnerSnapshotSet::add_snapshot(SnapshotId id, const std::string& start_key,
                                                           const std::string& end_key) {
  if (const auto found = snapshots_.find(id); found != snapshots_.end()) return found->second;
  evict_snapshots(true, kMaxSnapshotCount / 2);
  evict_snapshots(false, kMaxSnapshotCount / 2 - 1);
  Snapshot& snapshot = snapshots_[id] = {.id = id,
                                         .start_key = start_key,
                                         .end_key = end_key,
                                         .writers = locks_.watch_writers(start_key, end_key)};
  set_expiry(snapshot, Group::kOpening, kOpeningTimeout);
  return snapshot;
}

// First pages and continued scans each keep half of the snapshots, so neither kind can push out the other.
// A snapshot that is being read stays: its scan would open another, and queue the same read again.
// can_open() bounds how many of those exceed kMaxSnapshotCount.
void OwnerSnapshotSet::evict_snapshots(bool is_continued, size_t kept_count) {
  if (snapshots_.size() < kMaxSnapshotCount) return;
  std::vector<std::pair<Time, SnapshotId>> oldest_first;
  for (const auto& [id, snapshot] : snapshots_) {
    const Duration lease = snapshot.group == Group::kOpening ? kOpeningTimeout : kSnapshotLease;
    if ((snapshot.group == Group::kContinued) == is_continued)
      oldest_first.emplace_back(snapshot.expiry - lease, id);
  }
  std::ranges::sort(oldest_first);
  for (size_t index = 0; index + kept_count < oldest_first.size() && snapshots_.size() >= kMaxSnapshotCount;
       ++index) {
    const SnapshotId id = oldest_first[index].second;
    if (snapshots_.at(id).is_idle()) remove_snapshot(id);
  }
}

bool OwnerSnapshotSet::can_open(SnapshotId id, bool is_background) const {
  const int limit = is_background ? kMaxBackgroundReadCount : kMaxPendingReadCount;
  return read_counter_.use_count() - 1 < limit || snapshots_.contains(id);
}

void OwnerSnapshotSet::remove_snapshot(SnapshotId id) {
  const auto removed = snapshots_.extract(id);
  get_index(removed.mapped().group).erase({removed.mapped().expiry, id});
}

void OwnerSnapshotSet::set_expiry(Snapshot& snapshot, Group group, Duration duration) {
  get_index(snapshot.group).erase({snapshot.expiry, snapshot.id});
  snapshot.group = group;
  snapshot.expiry = runtime_.now() + duration;
  get_index(group).emplace(snapshot.expiry, snapshot.id);
}

void OwnerSnapshotSet::pin(SnapshotId id, const std::string& start_key, const std::string& end_key,
                           StepCallback done) {
  Snapshot& snapshot = add_snapshot(id, start_key, end_key);
  if (snapshot.stage != Stage::kPinning) return done(snapshot.timestamp);
  snapshot.done = std::move(done);
  advance_snapshot(snapshot);
}

void OwnerSnapshotSet::close(SnapshotId id, Timestamp timestamp, StepCallback done) {
  const auto found = snapshots_.find(id);
  // A higher timestamp belongs to a repeated pin, which came after the loss of the first.
  if (found == snapshots_.end() || found->second.stage == Stage::kPinning ||
      found->second.timestamp > timestamp)
    return done(0);
  Snapshot& snapshot = found->second;
  if (snapshot.stage == Stage::kOpen) return done(snapshot.instance);
  snapshot.done = std::move(done);
  if (snapshot.stage == Stage::kPinned) start_close(snapshot, timestamp);
  advance_snapshot(snapshot);
}

void OwnerSnapshotSet::open(SnapshotId id, const std::string& start_key, const std::string& end_key,
                            StepCallback done) {
  Snapshot& snapshot = add_snapshot(id, start_key, end_key);
  if (snapshot.stage == Stage::kOpen) return done(snapshot.instance);
  snapshot.closes_itself = true;
  snapshot.done = std::move(done);
  advance_snapshot(snapshot);
}

void OwnerSnapshotSet::start_close(Snapshot& snapshot, Timestamp timestamp) {
  clock_.observe(timestamp);
  snapshot.stage = Stage::kClosing;
  snapshot.timestamp = timestamp;
  snapshot.instance = snapshot.closes_itself ? runtime_.generate_random() | 1 : timestamp;
  snapshot.writers = locks_.watch_writers(snapshot.start_key, snapshot.end_key);
  for (const auto& [mutations, commit_timestamp] : std::exchange(snapshot.commits, {}))
    snapshot.apply_commit(decode_operations(*mutations), commit_timestamp);
}

void OwnerSnapshotSet::advance_snapshot(Snapshot& snapshot) {
  if (snapshot.stage == Stage::kPinning && snapshot.writers.are_all_released()) {
    snapshot.stage = Stage::kPinned;
    snapshot.records = records_.capture(snapshot.start_key, snapshot.end_key);
    snapshot.timestamp = clock_.generate_timestamp();
    if (!snapshot.closes_itself) return std::exchange(snapshot.done, nullptr)(snapshot.timestamp);
    start_close(snapshot, snapshot.timestamp);
  }
  if (snapshot.stage == Stage::kClosing && snapshot.writers.are_all_released() &&
      (snapshot.closes_itself || may_close_(snapshot.timestamp))) {
    snapshot.stage = Stage::kOpen;
    snapshot.writers = {};
    set_expiry(snapshot, Group::kFirstPage, kSnapshotLease);
    std::exchange(snapshot.done, nullptr)(snapshot.instance);
  }
}

void OwnerSnapshotSet::set_lease(SnapshotId id, Duration duration) {
  const auto found = snapshots_.find(id);
  if (found == snapshots_.end()) return;
  if (duration == Duration::zero()) return remove_snapshot(id);
  if (found->second.stage == Stage::kOpen)
    set_expiry(found->second, duration == kSnapshotLease ? Group::kContinued : Group::kFirstPage, duration);
}

RecordSnapshot* OwnerSnapshotSet::find_records(SnapshotId id, uint64_t instance) {
  const auto found = snapshots_.find(id);
  if (found == snapshots_.end() || found->second.stage != Stage::kOpen || found->second.instance != instance)
    return nullptr;
  return found->second.records.get();
}

bool OwnerSnapshotSet::has_unclosed_snapshot(std::string_view key) {
  return std::ranges::any_of(get_index(Group::kOpening), [&](const auto& entry) {
    const Snapshot& snapshot = snapshots_.at(entry.second);
    return snapshot.stage < Stage::kClosing && snapshot.start_key <= key && key < snapshot.end_key;
  });
}

void OwnerSnapshotSet::record_commit(std::string_view mutations, Timestamp commit_timestamp) {
  max_commit_timestamp_ = std::max(max_commit_timestamp_, commit_timestamp);
  if (get_index(Group::kOpening).empty()) return;
  const RecordOperationList decoded = decode_operations(mutations);
  std::shared_ptr<const std::string> copy;
  for (const auto& [expiry, id] : get_index(Group::kOpening)) {
    Snapshot& snapshot = snapshots_.at(id);
    if (snapshot.stage == Stage::kClosing) snapshot.apply_commit(decoded, commit_timestamp);
    if (snapshot.stage != Stage::kPinned ||
        std::ranges::none_of(decoded, std::bind_front(&Snapshot::is_in_range, &snapshot))) {
      continue;
    }
    if (!copy) copy = std::make_shared<const std::string>(mutations);
    snapshot.commits.emplace_back(copy, commit_timestamp);
  }
}

void OwnerSnapshotSet::record_outcome(const RecordWrite& write) {
  for (const auto& [expiry, id] : get_index(Group::kOpening)) {
    const Snapshot& snapshot = snapshots_.at(id);
    if (snapshot.records && snapshot.start_key <= write.key)
      snapshot.records->write(write.key, make_cell(write.version, write.value));
  }
}

void OwnerSnapshotSet::advance() {
  const ExpiryIndex& opening = get_index(Group::kOpening);
  // A snapshot that opens leaves the index.
  for (auto next = opening.begin(); next != opening.end();) advance_snapshot(snapshots_.at((next++)->second));
}

void OwnerSnapshotSet::tick() {
  if (snapshots_.empty()) return;
  const Time now = runtime_.now();
  for (const ExpiryIndex& index : expiry_indexes_) {
    while (!index.empty() && index.begin()->first <= now) remove_snapshot(index.begin()->second);
  }
  advance();
}

}  // namespace twinstore
