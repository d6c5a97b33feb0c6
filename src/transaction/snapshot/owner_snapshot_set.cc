#include "transaction/snapshot/owner_snapshot_set.h"

#include <algorithm>

#include "common/check.h"

namespace twinstore {
namespace {

// With this many, new snapshots are refused.
constexpr int kMaxPendingReadCount = OpenOwnerSnapshots::kMaxCount / 2;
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
  if (snapshots_.size() >= OpenOwnerSnapshots::kMaxCount)
    snapshots_.erase(
        std::ranges::min_element(snapshots_, {}, [](const auto& entry) { return entry.second.expiry; }));
  return snapshots_[id] = {.id = id,
                           .start_key = start_key,
                           .end_key = end_key,
                           .writers = locks_.watch_writers(start_key, end_key),
                           .expiry = runtime_.now() + kOpeningTimeout};
}

bool OwnerSnapshotSet::can_open(SnapshotId id, bool is_background) const {
  const int limit = is_background ? kMaxBackgroundReadCount : kMaxPendingReadCount;
  return read_counter_.use_count() - 1 < limit || snapshots_.contains(id);
}

void OwnerSnapshotSet::pin(SnapshotId id, const std::string& start_key, const std::string& end_key,
                           PinCallback done) {
  Snapshot& snapshot = add_snapshot(id, start_key, end_key);
  if (snapshot.stage != Stage::kPinning) return done(snapshot.timestamp);
  snapshot.on_pinned = std::move(done);
  advance_snapshot(snapshot);
}

bool OwnerSnapshotSet::try_close(SnapshotId id, Timestamp timestamp, OpenCallback done) {
  const auto found = snapshots_.find(id);
  // A higher timestamp belongs to a repeated pin, which came after the loss of the first.
  if (found == snapshots_.end() || found->second.stage == Stage::kPinning ||
      found->second.timestamp > timestamp)
    return false;
  Snapshot& snapshot = found->second;
  snapshot.on_open = std::move(done);
  if (snapshot.stage == Stage::kPinned) start_close(snapshot, timestamp);
  advance_snapshot(snapshot);
  return true;
}

void OwnerSnapshotSet::open(SnapshotId id, const std::string& start_key, const std::string& end_key,
                            OpenCallback done) {
  Snapshot& snapshot = add_snapshot(id, start_key, end_key);
  snapshot.closes_itself = true;
  snapshot.on_open = std::move(done);
  advance_snapshot(snapshot);
}

void OwnerSnapshotSet::start_close(Snapshot& snapshot, Timestamp timestamp) {
  clock_.observe(timestamp);
  snapshot.stage = Stage::kClosing;
  snapshot.timestamp = timestamp;
  snapshot.writers = locks_.watch_writers(snapshot.start_key, snapshot.end_key);
  for (const auto& [mutations, commit_timestamp] : std::exchange(snapshot.commits, {}))
    snapshot.apply_commit(decode_operations(*mutations), commit_timestamp);
}

void OwnerSnapshotSet::advance_snapshot(Snapshot& snapshot) {
  if (snapshot.stage == Stage::kPinning && snapshot.writers.are_all_released()) {
    snapshot.stage = Stage::kPinned;
    snapshot.records = records_.capture(snapshot.start_key, snapshot.end_key);
    snapshot.timestamp = clock_.generate_timestamp();
    if (!snapshot.closes_itself) return std::exchange(snapshot.on_pinned, nullptr)(snapshot.timestamp);
    start_close(snapshot, snapshot.timestamp);
  }
  if (snapshot.stage == Stage::kClosing && snapshot.writers.are_all_released() &&
      (snapshot.closes_itself || may_close_(snapshot.timestamp))) {
    const uint64_t instance = snapshot.closes_itself ? runtime_.generate_random() | 1 : snapshot.timestamp;
    auto opened = snapshots_.extract(snapshot.id);
    opened.mapped().on_open({instance, std::move(opened.mapped().records), lifetime_.make_token()});
  }
}

bool OwnerSnapshotSet::has_unclosed_snapshot(std::string_view key) {
  return std::ranges::any_of(snapshots_, [&](const auto& entry) {
    const Snapshot& snapshot = entry.second;
    return snapshot.stage < Stage::kClosing && snapshot.start_key <= key && key < snapshot.end_key;
  });
}

void OwnerSnapshotSet::record_commit(std::string_view mutations, Timestamp commit_timestamp) {
  max_commit_timestamp_ = std::max(max_commit_timestamp_, commit_timestamp);
  if (snapshots_.empty()) return;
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

void OwnerSnapshotSet::record_outcome(const RecordWrite& write) {
  for (const auto& [id, snapshot] : snapshots_) {
    if (snapshot.records && snapshot.start_key <= write.key)
      snapshot.records->write(write.key, make_cell(write.version, write.value));
  }
}

void OwnerSnapshotSet::advance() {
  for (auto next = snapshots_.begin(); next != snapshots_.end();) advance_snapshot((next++)->second);
}

void OwnerSnapshotSet::tick() {
  if (snapshots_.empty()) return;
  std::erase_if(snapshots_, [now = runtime_.now()](const auto& entry) { return entry.second.expiry <= now; });
  advance();
}

}  // namespace twinstore
