#include "transaction/owner_snapshot_set.h"

#include <algorithm>

#include "common/check.h"

namespace twinstore {
namespace {

constexpr size_t kMaxSnapshotCount = 128;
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
  if (snapshots_.size() >= kMaxSnapshotCount) evict_snapshot();
  opening_ids_.push_back(id);
  return snapshots_[id] = {.start_key = start_key,
                           .end_key = end_key,
                           .writers = locks_.watch_writers(start_key, end_key),
                           .expiry = runtime_.now() + kOpeningTimeout};
}

// First pages and continued scans each keep half of the snapshots, so neither kind can push out the other.
void OwnerSnapshotSet::evict_snapshot() {
  const auto continued_count =
      std::ranges::count_if(snapshots_, [](const auto& entry) { return entry.second.is_continued; });
  const bool evicts_continued = std::cmp_greater(continued_count, kMaxSnapshotCount / 2);
  snapshots_.erase(std::ranges::min_element(snapshots_, {}, [&](const auto& entry) {
    const Snapshot& snapshot = entry.second;
    return std::tuple(snapshot.is_continued != evicts_continued, snapshot.stage != Stage::kOpen,
                      snapshot.expiry);
  }));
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
  if (snapshot.stage == Stage::kClosing && snapshot.writers.are_all_released()) {
    snapshot.stage = Stage::kOpen;
    snapshot.writers = {};
    snapshot.expiry = runtime_.now() + kSnapshotLease;
    std::exchange(snapshot.done, nullptr)(snapshot.instance);
  }
}

void OwnerSnapshotSet::set_lease(SnapshotId id, Duration duration) {
  const auto found = snapshots_.find(id);
  if (found == snapshots_.end()) return;
  found->second.expiry = runtime_.now() + duration;
  found->second.is_continued = duration == kSnapshotLease;
  if (duration == Duration::zero()) snapshots_.erase(found);
}

RecordSnapshot* OwnerSnapshotSet::find_records(SnapshotId id, uint64_t instance) {
  const auto found = snapshots_.find(id);
  if (found == snapshots_.end() || found->second.stage != Stage::kOpen || found->second.instance != instance)
    return nullptr;
  return found->second.records.get();
}

void OwnerSnapshotSet::record_commit(std::string_view mutations, Timestamp commit_timestamp) {
  if (opening_ids_.empty()) return;
  const RecordOperationList decoded = decode_operations(mutations);
  std::shared_ptr<const std::string> copy;
  for (auto& [id, snapshot] : snapshots_) {
    if (snapshot.stage == Stage::kClosing) snapshot.apply_commit(decoded, commit_timestamp);
    if (snapshot.stage != Stage::kPinned ||
        std::ranges::none_of(decoded, std::bind_front(&Snapshot::is_in_range, &snapshot))) {
      continue;
    }
    if (!copy) copy = std::make_shared<const std::string>(mutations);
    snapshot.commits.emplace_back(copy, commit_timestamp);
  }
}

void OwnerSnapshotSet::advance() {
  std::erase_if(opening_ids_, [&](SnapshotId id) {
    const auto found = snapshots_.find(id);
    if (found == snapshots_.end()) return true;
    advance_snapshot(found->second);
    return found->second.stage == Stage::kOpen;
  });
}

void OwnerSnapshotSet::tick() {
  if (snapshots_.empty()) return;
  std::erase_if(snapshots_, [now = runtime_.now()](const auto& entry) { return entry.second.expiry <= now; });
  advance();
}

}  // namespace twinstore
