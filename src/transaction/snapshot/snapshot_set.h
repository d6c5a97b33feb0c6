#pragma once

#include <map>

#include "transaction/snapshot/record_snapshot.h"
#include "transaction/snapshot/snapshot_leases.h"
#include "twinstore/wire/transaction.pb.h"

namespace twinstore {

// One copy's open snapshots. Every copy that applies a pin has the snapshot, so it survives a failover.
// SnapshotSender gives it to the copies that restart or join later.
//
// A snapshot is pinned before its timestamp T is chosen, and T is at least every timestamp applied by
// then. It therefore consists of the records at the pin, plus the later commits up to T (C8).
class SnapshotSet {
 public:
  void pin(const wire::SnapshotStep& step, Timestamp max_timestamp, const CellBuffer& cells);
  void close(SnapshotId id, Timestamp timestamp);
  void record_commit(std::string_view mutations, Timestamp commit_timestamp);
  // A snapshot has every outcome up to its timestamp, and may have later ones.
  void record_outcome(std::string_view key, Timestamp commit_timestamp, std::string_view value);
  // A copy that is catching up replays the pins of scans that ended long ago, so they get no initial lease.
  void release_expired(SnapshotLeases& leases, bool is_catching_up);
  void release_closed_snapshots();

  struct Snapshot {
    std::unique_ptr<RecordSnapshot> records;
    // `records` were captured when this entry was being applied or was the last one applied.
    LogIndex capture_index = 0;
    // The first entry that has writes after the capture.
    LogIndex first_later_index = 0;
    Timestamp pin_timestamp = 0;
    // 0 until it is closed.
    Timestamp timestamp = 0;
    // The mutations applied between the pin and the close.
    std::vector<std::pair<std::shared_ptr<const std::string>, Timestamp>> commits;
    bool has_initial_lease = false;
    WorkClass priority = WorkClass::kCounter;
    // 0 in a copy that has received the snapshot from another.
    uint32_t office_hash = 0;
    SnapshotUse use = SnapshotUse::kActive;

    // Whether it came from another copy.
    [[nodiscard]] bool is_received() const { return first_later_index != capture_index; }
  };
  // Null if this copy does not have it.
  [[nodiscard]] const Snapshot* find_snapshot(SnapshotId id) const;
  [[nodiscard]] const std::map<SnapshotId, Snapshot>& get_all() const { return snapshots_; }
  // For a closed snapshot from another copy.
  void add_snapshot(SnapshotId id, Snapshot snapshot);
  [[nodiscard]] bool has_unclosed_snapshot() const;
  // Reports' snapshots limit only reports, and one office's limit another only up to its own number.
  [[nodiscard]] bool is_full(const wire::SnapshotStep& pin) const;
  // It grows whenever a snapshot is added, closed or removed, or changes its use.
  [[nodiscard]] uint64_t get_revision() const { return revision_; }

 private:
  std::map<SnapshotId, Snapshot> snapshots_;
  uint64_t revision_ = 0;
  // This set's revision and that of the leases, after release_expired() last ran.
  std::pair<uint64_t, uint64_t> checked_revisions_;
};

}  // namespace twinstore
