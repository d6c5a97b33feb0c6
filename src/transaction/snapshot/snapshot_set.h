#pragma once

#include <map>

#include "transaction/snapshot/record_snapshot.h"
#include "twinstore/wire/transaction.pb.h"

namespace twinstore {

using SnapshotId = uint64_t;

// How long a snapshot is kept after it is pinned, unless its first scan sets another lease.
inline constexpr Duration kInitialSnapshotLease = 15s;
inline constexpr Duration kLeaseRenewalInterval = 5s;
// A client may pause for a minute between pages.
inline constexpr Duration kSnapshotLease = 60s + kLeaseRenewalInterval;
// The last page may be requested again if its reply is lost.
inline constexpr Duration kFinalSnapshotLease = 60s;

// How much a snapshot is needed, in ascending order.
enum class SnapshotUse : uint8_t {
  kNone,
  // Its scans have read only a first page, or have ended. It gives way to newer snapshots.
  kEvictable,
  // It has partitions, of which no page has been requested.
  kUnread,
  kActive,
};

// Which snapshots scans still need, on one node.
class SnapshotLeases {
 public:
  explicit SnapshotLeases(const Runtime& runtime) : runtime_(runtime) {}

  // The initial lease belongs to the scan whose id is the snapshot's.
  void add_initial_lease(SnapshotId snapshot);
  void set_lease(const wire::SnapshotLease& lease);
  // For a lease from list_leases() on another node. It shortens none.
  void merge_lease(const wire::SnapshotLease& lease);
  // The unexpired ones, with their remaining durations.
  [[nodiscard]] std::vector<wire::SnapshotLease> list_leases(SnapshotId snapshot) const;
  void set_other_site_reachable(bool is_reachable) { is_other_site_reachable_ = is_reachable; }
  // A scan may be reading the other site's copies, whose renewals do not arrive. This renews each lease that
  // the other site may know. Beyond its last real renewal, such a lease is evictable.
  void renew_for_other_site();
  void remove_expired();
  [[nodiscard]] bool is_empty() const { return leases_.empty(); }
  [[nodiscard]] SnapshotUse get_use(SnapshotId snapshot) const;

 private:
  struct Lease {
    Time expiry{};
    bool is_final = false;
    SnapshotUse use = SnapshotUse::kActive;
    // When a final lease becomes evictable.
    Time eviction_time = Time::max();
    // Not set for an initial lease.
    bool is_continued = false;
    // It began while the other site was reachable.
    bool is_in_both_sites = false;
  };

  const Runtime& runtime_;
  bool is_other_site_reachable_ = true;
  // By snapshot and scan. An ended lease stays for a while, because a release can overtake the pin, which
  // would then get a new initial lease.
  std::map<std::pair<SnapshotId, uint64_t>, Lease> leases_;
};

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
    SnapshotUse use = SnapshotUse::kActive;
  };
  // Null if this copy does not have it.
  [[nodiscard]] const Snapshot* find_snapshot(SnapshotId id) const;
  [[nodiscard]] const std::map<SnapshotId, Snapshot>& get_all() const { return snapshots_; }
  // For a closed snapshot from another copy.
  void add_snapshot(SnapshotId id, Snapshot snapshot);
  [[nodiscard]] bool has_unclosed_snapshot() const;
  [[nodiscard]] bool is_full(const wire::SnapshotStep& pin) const;

 private:
  std::map<SnapshotId, Snapshot> snapshots_;
};

}  // namespace twinstore
