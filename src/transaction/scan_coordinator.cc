#include "transaction/scan_coordinator.h"

#include <algorithm>

#include "common/check.h"

namespace twinstore {
namespace {

constexpr size_t kMaxCursorCount = 32;
constexpr size_t kMaxScanCount = 1024;
constexpr uint32_t kBusyRetryMs = 500;
constexpr Duration kDirectReadTimeout = 300ms;
constexpr Duration kIdleCursorTimeout = 10s;
// Reports that start within this time of each other share a snapshot.
constexpr Duration kSnapshotSharingPeriod = 1s;
constexpr Duration kLeaseRenewalInterval = 5s;
// A client may pause for a minute between pages.
constexpr Duration kSnapshotLease = 60s + kLeaseRenewalInterval;
// The last page may be requested again if its reply is lost.
constexpr Duration kFinalSnapshotLease = 5s;

tl::unexpected<Error> make_busy_error(std::string message) {
  return tl::unexpected(Error{ErrorCode::kResourceExhausted, std::move(message), kBusyRetryMs});
}

}  // namespace

void ScanCoordinator::scan(RequestContext request, const v1::ScanRequest& body,
                           Completion<v1::ScanResponse> done) {
  Result<ScanPlan> plan = plan_scan(context_.map, body);
  if (!plan) return done(tl::unexpected(plan.error()));
  if (plan->volumes.empty()) return done(v1::ScanResponse());
  for (const VolumeId volume : plan->volumes) {
    if (!context_.map.get_volumes().contains(volume)) {
      return done(make_error(ErrorCode::kUnavailable, "volume {} has not been created yet", volume));
    }
  }
  auto entry = plan->position ? find_idle_scan(*plan->position) : scans_.end();
  if (entry == scans_.end()) {
    if (!make_room(plan->volumes.size() > 1))
      return done(make_busy_error("this node has too many scans in progress"));
    entry = scans_.try_emplace(++next_id_).first;
  }
  auto& [id, scan] = *entry;
  scan.plan = std::move(*plan);
  scan.request = request;
  scan.done = std::move(done);
  if (scan.plan.position) {
    scan.position = *scan.plan.position;
    start_cursor(id, scan);
  } else if (scan.plan.volumes.size() == 1 && scan.plan.partition_count == 0) {
    return read_directly(id, scan);
  } else {
    open_snapshot(id, scan);
  }
  advance(entry);
}

ScanCoordinator::ScanMap::iterator ScanCoordinator::find_idle_scan(const wire::ScanPosition& position) {
  return std::ranges::find_if(scans_, [&](const auto& entry) {
    const wire::ScanPosition& own = entry.second.position;
    return !entry.second.done && own.scan_id() == position.scan_id() &&
           own.snapshot_id() == position.snapshot_id() && own.range_hash() == position.range_hash() &&
           own.next_key() == position.next_key();
  });
}

bool ScanCoordinator::make_room(bool is_wide) {
  const auto wide_count =
      std::ranges::count_if(scans_, [](const auto& entry) { return entry.second.plan.volumes.size() > 1; });
  if (is_wide ? std::cmp_less(wide_count, kMaxCursorCount) : scans_.size() < kMaxScanCount) return true;
  const auto idle = std::ranges::find_if(scans_, [&](const auto& entry) {
    return !entry.second.done && (!is_wide || entry.second.plan.volumes.size() > 1);
  });
  if (idle == scans_.end()) return false;
  scans_.erase(idle);
  return true;
}

void ScanCoordinator::read_directly(uint32_t id, Scan& scan) {
  wire::PeerMessage message;
  wire::ScanRead& read = *message.mutable_scan_read();
  read.set_volume(scan.plan.volumes.front());
  read.set_call_id(uint64_t{id} << 32);
  read.set_start_key(scan.plan.start_key);
  read.set_end_key(scan.plan.end_key);
  // One more than the limit shows whether the range ends within it.
  read.set_max_count(scan.plan.limit + 1);
  read.set_max_bytes(kMaxPageBytes);
  read.set_priority(static_cast<uint32_t>(scan.request.priority));
  scan.timeout_time = context_.runtime.now() + kDirectReadTimeout;
  context_.send_to_owner(scan.plan.volumes.front(), std::move(message));
}

void ScanCoordinator::open_snapshot(uint32_t id, Scan& scan) {
  const uint64_t scan_id = uint64_t{id} << 32 | static_cast<uint32_t>(context_.runtime.generate_random() | 1);
  const auto recent = std::ranges::find_if(recent_snapshots_, [&](const RecentSnapshot& candidate) {
    return context_.runtime.now() < candidate.expiry && candidate.volumes == scan.plan.volumes;
  });
  if (scan.request.priority == WorkClass::kReport && scan.plan.partition_count == 0 &&
      recent != recent_snapshots_.end()) {
    scan.position = recent->position;
    scan.snapshot_start_time = recent->start_time;
    start_cursor(id, scan);
  } else {
    scan.position.set_snapshot_id(scan_id);
    scan.snapshot_start_time = context_.runtime.now();
    scan.opener =
        std::make_unique<SnapshotOpener>(context_, scan_id, scan.plan.volumes, scan.request.priority);
  }
  scan.position.set_scan_id(scan_id);
  scan.position.set_range_hash(scan.plan.range_hash);
}

void ScanCoordinator::start_cursor(uint32_t id, Scan& scan) {
  if (!scan.cursor)
    scan.cursor = std::make_unique<ScanCursor>(context_, id, scan.position.snapshot_id(), scan.plan);
  scan.cursor->start_page(scan.plan.limit, scan.request.priority);
}

void ScanCoordinator::handle_step_reply(const wire::SnapshotStepReply& reply) {
  const auto entry = scans_.find(reply.step().snapshot_id() >> 32);
  if (entry == scans_.end() || !entry->second.opener ||
      entry->second.position.snapshot_id() != reply.step().snapshot_id()) {
    return;
  }
  entry->second.opener->handle_reply(reply);
  advance(entry);
}

void ScanCoordinator::handle_read_reply(wire::ScanReadReply& reply) {
  const auto entry = scans_.find(reply.call_id() >> 32);
  if (entry == scans_.end() || entry->second.opener) return;
  Scan& scan = entry->second;
  if (scan.cursor) {
    scan.cursor->handle_reply(reply);
  } else if (reply.status() == wire::ScanReadReply::STATUS_OK && reply.next_key().empty() &&
             std::cmp_less_equal(reply.records_size(), scan.plan.limit) &&
             std::ranges::all_of(reply.records(), &v1::Record::has_value)) {
    v1::ScanResponse response;
    response.mutable_records()->Swap(reply.mutable_records());
    return finish_scan(entry, std::move(response));
  } else {
    TWINSTORE_PROBE("scan.fall_back_to_snapshot");
    open_snapshot(entry->first, scan);
  }
  advance(entry);
}

void ScanCoordinator::advance(ScanMap::iterator entry) {
  Scan& scan = entry->second;
  if (scan.opener) {
    const Result<bool> is_open = scan.opener->get_progress();
    if (!is_open) return finish_scan(entry, tl::unexpected(is_open.error()));
    if (!*is_open) return;
    if (scan.plan.partition_count != 0) return finish_partitioning(entry);
    scan.opener.reset();
    if (scan.request.priority == WorkClass::kReport) {
      recent_snapshots_.push_back({scan.plan.volumes, scan.position, scan.snapshot_start_time,
                                   context_.runtime.now() + kSnapshotSharingPeriod});
      // The initial lease now serves all the reports that share the snapshot, so this scan takes its own.
      scan.position.set_scan_id(scan.position.scan_id() - 1);
    }
    start_cursor(entry->first, scan);
  }
  if (!scan.cursor) return;
  const Result<bool> is_complete = scan.cursor->get_progress();
  if (!is_complete) return finish_scan(entry, tl::unexpected(is_complete.error()));
  if (*is_complete && scan.done) finish_page(entry);
}

void ScanCoordinator::finish_page(ScanMap::iterator entry) {
  Scan& scan = entry->second;
  const Time now = context_.runtime.now();
  v1::ScanResponse response = scan.cursor->take_page();
  if (!scan.plan.position) scan.position.set_staleness_ms((now - scan.snapshot_start_time) / 1ms);
  response.set_staleness_ms(scan.position.staleness_ms());
  scan.position.set_next_key(scan.cursor->get_next_key());
  if (scan.position.next_key().empty()) {
    if (scan.plan.position) broadcast_lease(scan.position, kFinalSnapshotLease);
    return finish_scan(entry, std::move(response));
  }
  if (now >= scan.lease_renewal_time) {
    scan.lease_renewal_time = now + kLeaseRenewalInterval;
    broadcast_lease(scan.position, kSnapshotLease);
  }
  response.set_next_page_token(format_page_token(scan.position));
  scan.timeout_time = now + kIdleCursorTimeout;
  std::exchange(scan.done, nullptr)(std::move(response));
}

void ScanCoordinator::finish_partitioning(ScanMap::iterator entry) {
  const Scan scan = std::move(scans_.extract(entry).mapped());
  wire::ScanPosition position = scan.position;
  position.set_next_key(scan.plan.start_key);
  position.set_partition_count(scan.plan.partition_count);
  position.set_staleness_ms((context_.runtime.now() - scan.snapshot_start_time) / 1ms);
  v1::ScanResponse response;
  response.set_staleness_ms(position.staleness_ms());
  response.set_snapshot_version(scan.opener->get_timestamp());
  for (uint32_t index = 0; index < scan.plan.partition_count; ++index) {
    // Each partition has its own lease, so the snapshot lasts until the slowest has finished.
    position.set_scan_id(scan.position.scan_id() + 1 + index);
    position.set_partition_index(index);
    broadcast_lease(position, kSnapshotLease);
    response.add_partition_tokens(format_page_token(position));
  }
  broadcast_lease(scan.position, 0s);
  scan.done(std::move(response));
}

void ScanCoordinator::finish_scan(ScanMap::iterator entry, Result<v1::ScanResponse> result) {
  const Scan scan = std::move(scans_.extract(entry).mapped());
  const bool is_aborted = !result && result.error().code == ErrorCode::kAborted;
  // One volume has lost the snapshot, and the others would keep it until the lease expires.
  if (is_aborted && scan.position.scan_id() != 0) broadcast_lease(scan.position, 0s);
  if (!scan.done) return;
  if (!scan.plan.position) {
    // No token refers to the snapshot, and a resent request opens another.
    const wire::ScanPosition& position = scan.position;
    if (position.snapshot_id() != 0 && position.snapshot_id() == position.scan_id())
      broadcast_lease(position, 0s);
    if (is_aborted) result.error().code = ErrorCode::kUnavailable;
  }
  scan.done(std::move(result));
}

void ScanCoordinator::broadcast_lease(const wire::ScanPosition& position, Duration duration) {
  wire::PeerMessage message;
  wire::SnapshotLease& lease = *message.mutable_snapshot_lease();
  lease.set_snapshot_id(position.snapshot_id());
  lease.set_scan_id(position.scan_id());
  lease.set_duration_ms(duration / 1ms);
  lease.set_is_final(duration < kSnapshotLease);
  context_.broadcast(message);
}

void ScanCoordinator::release_shared_snapshots() {
  std::erase_if(recent_snapshots_, [&](const RecentSnapshot& recent) {
    // A scan takes its own lease with its first reply.
    const auto needs_initial_lease = [&](const auto& entry) {
      const Scan& scan = entry.second;
      return scan.done && !scan.plan.position && scan.position.snapshot_id() == recent.position.snapshot_id();
    };
    if (context_.runtime.now() < recent.expiry || std::ranges::any_of(scans_, needs_initial_lease))
      return false;
    broadcast_lease(recent.position, 0s);
    return true;
  });
}

void ScanCoordinator::tick() {
  const Time now = context_.runtime.now();
  release_shared_snapshots();
  for (auto next = scans_.begin(); next != scans_.end();) {
    const auto entry = next++;
    Scan& scan = entry->second;
    if (scan.done ? is_due(scan.request, now) : now >= scan.timeout_time) {
      finish_scan(entry, make_busy_error("the page was not ready before the deadline"));
      continue;
    }
    if (scan.opener) {
      scan.opener->tick();
    } else if (scan.cursor) {
      scan.cursor->tick();
    } else if (now >= scan.timeout_time) {
      open_snapshot(entry->first, scan);
    }
    advance(entry);
  }
}

}  // namespace twinstore
