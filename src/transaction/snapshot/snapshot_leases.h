#pragma once

#include <map>
#include <set>

#include "common/ids.h"
#include "common/runtime.h"
#include "twinstore/wire/scan.pb.h"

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

// Which snapshots scans still need, on one node. A tick costs only as much as the leases that fall due in it.
class SnapshotLeases {
 public:
  explicit SnapshotLeases(const Runtime& runtime) : runtime_(runtime) {}

  // The initial lease belongs to the scan whose id is the snapshot's.
  void add_initial_lease(SnapshotId snapshot);
  void set_lease(const wire::SnapshotLease& lease);
  // For the result of list_leases_to_offer() on another node. It shortens none.
  void merge_leases(SnapshotId snapshot,
                    const google::protobuf::RepeatedPtrField<wire::SnapshotLease>& offered);
  // The unexpired ones, with their remaining durations. All copies of a node share them, so the result is
  // empty if `receiver` has got them within `interval`.
  std::vector<wire::SnapshotLease> list_leases_to_offer(SnapshotId snapshot, NodeId receiver,
                                                        Duration interval);
  void set_other_site_reachable(bool is_reachable) { is_other_site_reachable_ = is_reachable; }
  // A scan may be reading the other site's copies, whose renewals do not arrive. This renews each lease that
  // the other site may know. Beyond its last real renewal, such a lease is evictable.
  void renew_for_other_site();
  // Also applies the passage of time to the results below.
  void remove_expired();
  [[nodiscard]] bool is_empty() const { return snapshots_.empty(); }
  [[nodiscard]] SnapshotUse get_use(SnapshotId snapshot) const;
  // It grows whenever a result of get_use() changes.
  [[nodiscard]] uint64_t get_revision() const { return revision_; }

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

  struct LeasedSnapshot {
    // By scan. An ended lease stays for a while, because a release can overtake the pin, which would then get
    // a new initial lease.
    std::map<uint64_t, Lease> leases;
    SnapshotUse use = SnapshotUse::kNone;
    // Its key in `deadlines_`: the next time at which `use` may change, or a lease can be removed.
    Time deadline{};
    std::map<NodeId, Time> offer_times;
  };

  void store_lease(const wire::SnapshotLease& lease, std::map<uint64_t, Lease>& leases) const;
  // Derives `use` and `deadline` from the leases, and removes those that have ended long ago.
  void update_snapshot(SnapshotId id);

  const Runtime& runtime_;
  bool is_other_site_reachable_ = true;
  Time next_renewal_time_{};
  uint64_t revision_ = 1;
  std::map<SnapshotId, LeasedSnapshot> snapshots_;
  std::set<std::pair<Time, SnapshotId>> deadlines_;
};

}  // namespace twinstore
