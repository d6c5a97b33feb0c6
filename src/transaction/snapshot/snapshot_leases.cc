#include "transaction/snapshot/snapshot_leases.h"

#include <algorithm>

#include "common/check.h"

namespace twinstore {
namespace {

// A scan's last page is safe from eviction for this long.
constexpr Duration kFinalProtectionPeriod = 5s;

}  // namespace

void SnapshotLeases::add_initial_lease(SnapshotId snapshot) {
  if (snapshots_[snapshot]
          .leases.try_emplace(snapshot, Lease{.expiry = runtime_.now() + kInitialSnapshotLease})
          .second)
    update_snapshot(snapshot);
}

void SnapshotLeases::set_lease(const wire::SnapshotLease& lease) {
  store_lease(lease, snapshots_[lease.snapshot_id()].leases);
  update_snapshot(lease.snapshot_id());
}

void SnapshotLeases::store_lease(const wire::SnapshotLease& lease, std::map<uint64_t, Lease>& leases) const {
  Lease& known = leases[lease.scan_id()];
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
  for (auto& [scan, other] : leases) {
    if (!other.is_final) other.expiry = now + kSnapshotLease;
  }
}

void SnapshotLeases::merge_leases(SnapshotId snapshot,
                                  const google::protobuf::RepeatedPtrField<wire::SnapshotLease>& offered) {
  if (offered.empty()) return;
  std::map<uint64_t, Lease>& leases = snapshots_[snapshot].leases;
  for (const wire::SnapshotLease& lease : offered) {
    if (const auto known = leases.find(lease.scan_id()); known == leases.end()) {
      store_lease(lease, leases);
    } else if (!known->second.is_final) {
      known->second.expiry = std::max(known->second.expiry, runtime_.now() + lease.duration_ms() * 1ms);
    }
  }
  update_snapshot(snapshot);
}

std::vector<wire::SnapshotLease> SnapshotLeases::list_leases_to_offer(SnapshotId snapshot, NodeId receiver,
                                                                      Duration interval) {
  const Time now = runtime_.now();
  const auto found = snapshots_.find(snapshot);
  if (found == snapshots_.end()) return {};
  Time& offer_time = found->second.offer_times.try_emplace(receiver, now - interval).first->second;
  if (now < offer_time + interval) return {};
  offer_time = now;
  std::vector<wire::SnapshotLease> leases;
  for (const auto& [scan, known] : found->second.leases) {
    if (known.expiry <= now) continue;
    wire::SnapshotLease& lease = leases.emplace_back();
    lease.set_snapshot_id(snapshot);
    lease.set_scan_id(scan);
    lease.set_duration_ms((known.expiry - now) / 1ms);
    lease.set_is_final(known.is_final);
    lease.set_is_first_page(!known.is_continued);
    lease.set_is_partitioned(known.use == SnapshotUse::kUnread);
  }
  return leases;
}

void SnapshotLeases::renew_for_other_site() {
  const Time now = runtime_.now();
  if (now < next_renewal_time_) return;
  next_renewal_time_ = now + kLeaseRenewalInterval;
  // A later expiry changes no use before a snapshot's deadline.
  for (auto& [id, snapshot] : snapshots_) {
    for (auto& [scan, lease] : snapshot.leases) {
      if (!lease.is_in_both_sites || lease.is_final || lease.expiry <= now) continue;
      lease.eviction_time = std::min(lease.eviction_time, lease.expiry);
      lease.expiry = now + kSnapshotLease;
    }
  }
}

void SnapshotLeases::remove_expired() {
  while (!deadlines_.empty() && deadlines_.begin()->first <= runtime_.now())
    update_snapshot(deadlines_.begin()->second);
}

SnapshotUse SnapshotLeases::get_use(SnapshotId snapshot) const {
  const auto found = snapshots_.find(snapshot);
  return found == snapshots_.end() ? SnapshotUse::kNone : found->second.use;
}

void SnapshotLeases::update_snapshot(SnapshotId id) {
  const Time now = runtime_.now();
  LeasedSnapshot& snapshot = snapshots_.at(id);
  deadlines_.erase({snapshot.deadline, id});
  std::erase_if(snapshot.leases,
                [&](const auto& entry) { return entry.second.expiry + kInitialSnapshotLease <= now; });
  SnapshotUse use = SnapshotUse::kNone;
  snapshot.deadline = Time::max();
  for (const auto& [scan, lease] : snapshot.leases) {
    if (now < lease.expiry)
      use = std::max(use, now < lease.eviction_time ? lease.use : SnapshotUse::kEvictable);
    for (const Time time : {lease.eviction_time, lease.expiry, lease.expiry + kInitialSnapshotLease}) {
      if (time > now) snapshot.deadline = std::min(snapshot.deadline, time);
    }
  }
  if (std::exchange(snapshot.use, use) != use) ++revision_;
  if (snapshot.leases.empty()) {
    snapshots_.erase(id);
  } else {
    deadlines_.emplace(snapshot.deadline, id);
  }
}

}  // namespace twinstore
