#include "scan/scan_coordinator.h"

#include <algorithm>
#include <set>

#include "cluster/timestamp_samples.h"
#include "common/check.h"
#include "common/request_trace.h"
#include "replication/write_set.h"
#include "scan/aggregate_cursor.h"
#include "scan/owner_scan_round.h"
#include "scan/scan_cursor.h"

namespace twinstore {
namespace {

// For each priority: the scans of several volumes, and all scans.
constexpr size_t kMaxCursorCount = 32;
constexpr size_t kMaxScanCount = 1024;
// First pages of several volumes that this node reads at once. More would only share the owners' time, until
// none finishes by its deadline. One that is older than kOwnerScanTimeout may be waiting for a lock, and does
// not count.
constexpr int kMaxActiveFirstPageCount = 2;
constexpr Duration kIdleCursorTimeout = 10s;
// A snapshot may take this long to open while the node's map has been unconfirmed for as long.
constexpr Duration kIsolationTimeout = 1s;
// Reports that start within this time of each other share a snapshot.
constexpr Duration kSnapshotSharingPeriod = 1s;
// A report's page may be older only with `allow_stale_pages`.
constexpr Duration kMaxReportStaleness = 5min;
// Heartbeats spread a jump of the clocks within this time. A node that has missed them jumps when it receives
// the snapshot's timestamp.
constexpr Duration kClockSettlingPeriod = 250ms;
// A page that is not full after this share of its timeout is returned with the records that it has. A refusal
// would discard them, and so would each resend, until the snapshot's lease has expired.
constexpr int kPageFillTimePercent = 75;

// Otherwise the first read opens the owner snapshot.
bool needs_two_rounds(const ScanPlan& plan) { return plan.volumes.size() > 1 || plan.partition_count != 0; }

}  // namespace

void ScanCoordinator::scan(RequestContext request, const v1::ScanRequest& body,
                           Completion<v1::ScanResponse> done) {
  Result<ScanPlan> plan = plan_scan(context_.map, body);
  if (!plan) return done(tl::unexpected(plan.error()));
  if (plan->volumes.empty() && (plan->position || !plan->can_gain_volumes)) {
    v1::ScanResponse empty;
    if (plan->is_aggregate) *empty.mutable_totals() = format_totals({});
    return done(std::move(empty));
  }
  if (const Result<> exists = check_volumes_exist(*plan); !exists)
    return done(tl::unexpected(exists.error()));
  if (body.nearest_copy() && try_scan_copy(request, body, done)) return;
  if (body.release_snapshot() || body.renew_snapshot()) {
    change_lease(*plan, body.renew_snapshot() ? kSnapshotLease : 0s);
    // The lease of an isolated node may reach no current copy, so the client must fail over.
    if (has_unconfirmed_map()) return done(make_unconfirmed_map_error());
    return done(v1::ScanResponse());
  }
  auto entry = plan->position && !plan->is_aggregate ? find_idle_scan(*plan) : scans_.end();
  if (entry == scans_.end()) {
    if (!make_room(plan->volumes.size() > 1, request.priority))
      return done(make_scan_busy_error("this node has too many scans in progress"));
    entry = scans_.try_emplace(++next_id_).first;
  }
  auto& [id, scan] = *entry;
  scan.plan = std::move(*plan);
  scan.request = request;
  const Time now = context_.runtime.now();
  scan.truncation_time = now + (request.deadline - now) * kPageFillTimePercent / 100;
  scan.done = std::move(done);
  scan.restart_revision.reset();
  if (scan.plan.position) {
    scan.position = *scan.plan.position;
    scan.is_on_owners = scan.position.owner_instance() != 0;
    start_cursor(id, scan);
  } else {
    scan.position.set_range_hash(scan.plan.range_hash);
    if (share_recent_snapshot(id, scan)) return;
    const bool is_on_owners = !scan.plan.needs_replicas || !can_log_snapshot(scan.plan);
    if (scan.plan.volumes.size() > 1 && is_on_owners) {
      scan.queue_timeout_time = (now + request.deadline) / 2;
      return start_queued_scans();
    }
    open_snapshot(id, scan, is_on_owners);
  }
  advance(entry);
}

bool ScanCoordinator::try_scan_copy(const RequestContext& request, const v1::ScanRequest& body,
                                    const Completion<v1::ScanResponse>& done) {
  return copies_.try_scan(request, body,
                          [this, request, body = body, done](std::optional<v1::ScanResponse> page) mutable {
                            if (page) return done(std::move(*page));
                            body.clear_nearest_copy();
                            scan(request, body, done);
                          });
}

bool ScanCoordinator::has_unconfirmed_map() const {
  return context_.leases.get_map_confirmation_time() <
         context_.runtime.now() - context_.leases.get_timing().cover_heartbeats(kIsolationTimeout);
}

Result<> ScanCoordinator::check_volumes_exist(const ScanPlan& plan) const {
  for (const VolumeId volume : plan.volumes) {
    if (!context_.map.get_volumes().contains(volume))
      return make_error(ErrorCode::kUnavailable, "volume {} has not been created yet", volume);
  }
  return {};
}

void ScanCoordinator::start_queued_scans() {
  const Time now = context_.runtime.now();
  int active_count = 0;
  std::set<std::pair<WorkClass, uint32_t>> queued_ids;
  for (const auto& [id, scan] : scans_) {
    if (scan.queue_timeout_time) queued_ids.emplace(scan.request.priority, id);
    active_count +=
        static_cast<int>(scan.is_on_owners && scan.is_snapshot_new && scan.plan.volumes.size() > 1 &&
                         !scan.confirmation_timestamp && now < scan.snapshot_start_time + kOwnerScanTimeout);
  }
  for (const auto& [priority, id] : queued_ids) {
    if (active_count++ >= kMaxActiveFirstPageCount) return;
    Scan& scan = scans_.at(id);
    scan.queue_timeout_time.reset();
    open_snapshot(id, scan, true);
  }
}

// The range is compared in full, because the caller may be allowed to read only that range.
ScanCoordinator::ScanMap::iterator ScanCoordinator::find_idle_scan(const ScanPlan& plan) {
  const wire::ScanPosition& position = plan.position.value();
  return std::ranges::find_if(scans_, [&](const auto& entry) {
    const Scan& scan = entry.second;
    return !scan.done && scan.position.scan_id() == position.scan_id() &&
           scan.position.snapshot_id() == position.snapshot_id() &&
           scan.position.next_key() == position.next_key() &&
           scan.plan.range_start_key == plan.range_start_key && scan.plan.end_key == plan.end_key;
  });
}

bool ScanCoordinator::make_room(bool is_wide, WorkClass priority) {
  const auto competes = [&](const ScanMap::value_type& entry) {
    return entry.second.request.priority == priority && (!is_wide || entry.second.plan.volumes.size() > 1);
  };
  if (std::cmp_less(std::ranges::count_if(scans_, competes), is_wide ? kMaxCursorCount : kMaxScanCount))
    return true;
  const auto idle =
      std::ranges::find_if(scans_, [&](const auto& entry) { return !entry.second.done && competes(entry); });
  if (idle == scans_.end()) return false;
  scans_.erase(idle);
  return true;
}

bool ScanCoordinator::can_log_snapshot(const ScanPlan& plan) const {
  const auto has_one_domain = [this](VolumeId volume) {
    return get_write_durability(context_.map, context_.map.get_volume(volume).config()) ==
           v1::DURABILITY_UNSPECIFIED;
  };
  return std::ranges::none_of(plan.volumes, has_one_domain);
}

bool ScanCoordinator::is_long(const Scan& scan) const {
  return (scan.request.priority != WorkClass::kCounter || scan.plan.limit >= kDefaultScanLimit) &&
         can_log_snapshot(scan.plan);
}

bool ScanCoordinator::exceeds_owner_memory(const Scan& scan) const {
  return scan.cursor->exceeds_memory_limit() && can_log_snapshot(scan.plan);
}

// The owners' replies have made this node apply every split that precedes the snapshot (S5).
bool ScanCoordinator::has_missed_split(const Scan& scan) const {
  if (context_.map.get_splits().get_child_count() == 0) return false;
  ScanPlan current = scan.plan;
  return update_volumes(context_.map, current);
}

// A first page on the owners that does not end a long scan is read again from a replicated snapshot.
bool ScanCoordinator::can_truncate_page(const Scan& scan) {
  return scan.done && scan.cursor && !scan.is_verifying &&
         (scan.plan.position || !scan.is_on_owners || scan.plan.is_aggregate);
}

bool ScanCoordinator::can_restart(const Scan& scan) const {
  // Without a split or another change of the map, a second loss is an eviction, which would recur.
  if (!scan.done || scan.restart_revision == context_.map.get_revision()) return false;
  if (!scan.plan.position) return true;
  if (scan.plan.needs_replicas) return false;
  // Wall clocks decide only whether an expired token gets another chance.
  const wire::ReturnedRecords& returned = scan.position.returned();
  return returned.count() != 0 && returned.count() <= kMaxScanLimit &&
         context_.runtime.get_wall_micros() < returned.last_page_time() + kSnapshotLease / 1us;
}

uint64_t ScanCoordinator::generate_scan_id(uint32_t id) {
  return uint64_t{id} << 32 | static_cast<uint32_t>(context_.runtime.generate_random() | 1);
}

bool ScanCoordinator::share_recent_snapshot(uint32_t id, Scan& scan) {
  if (scan.request.priority != WorkClass::kReport || scan.plan.partition_count != 0) return false;
  const auto recent = std::ranges::find_if(recent_snapshots_, [&](const RecentSnapshot& candidate) {
    return context_.runtime.now() < candidate.expiry && candidate.volumes == scan.plan.volumes;
  });
  if (recent == recent_snapshots_.end()) return false;
  scan.position.set_snapshot_id(recent->position.snapshot_id());
  scan.position.set_scan_id(generate_scan_id(id));
  scan.position.set_last_volume(recent->position.last_volume());
  scan.snapshot_start_time = recent->start_time;
  start_cursor(id, scan);
  return true;
}

void ScanCoordinator::open_snapshot(uint32_t id, Scan& scan, bool is_on_owners) {
  const SnapshotId snapshot = generate_scan_id(id);
  scan.position.set_snapshot_id(snapshot);
  scan.position.set_scan_id(snapshot);
  scan.position.clear_owner_instance();
  scan.position.set_map_revision(is_on_owners ? context_.map.get_revision() : 0);
  scan.position.set_last_volume(scan.plan.volumes.empty() ? 0 : std::ranges::max(scan.plan.volumes));
  scan.confirmation_timestamp.reset();
  scan.open_timestamp = 0;
  scan.required_timestamp_floor = 0;
  scan.reopen_time.reset();
  scan.is_on_owners = is_on_owners;
  scan.is_snapshot_new = true;
  scan.snapshot_start_time = context_.runtime.now();
  if (!is_on_owners) {
    scan.opener =
        std::make_unique<SnapshotOpener>(context_, snapshot, scan.plan.volumes, scan.request.priority,
                                         scan.plan.partition_count != 0, hash_office(scan.request.trace));
  } else if (needs_two_rounds(scan.plan)) {
    scan.owner_opener =
        std::make_unique<OwnerSnapshotOpener>(context_, snapshot, scan.plan, scan.request.priority);
  } else {
    start_cursor(id, scan);
  }
}

void ScanCoordinator::start_cursor(uint32_t id, Scan& scan) {
  if (!scan.cursor) {
    const SnapshotAddress address{
        id, scan.position.snapshot_id(),
        scan.is_on_owners ? std::optional(scan.position.owner_instance()) : std::nullopt,
        scan.position.map_revision(), owners_};
    if (scan.plan.is_aggregate) {
      scan.cursor = std::make_unique<AggregateCursor>(context_, address, scan.plan);
    } else {
      scan.cursor = std::make_unique<ScanCursor>(context_, address, scan.plan);
    }
  }
  scan.cursor->set_request(scan.request);
  scan.cursor->start_page(scan.is_verifying ? scan.position.returned().count() : scan.plan.limit,
                          scan.request.priority);
}

// A snapshot is the commits up to a timestamp. A node whose clock lags could commit below that timestamp
// after another node has acknowledged a commit above it.
bool ScanCoordinator::confirm_stable_clock(Scan& scan, uint64_t clock_jump_age_ms) {
  if (scan.reopen_time) return false;
  const bool is_opening = !scan.cursor || scan.cursor->get_owner_instance() == 0;
  if (clock_jump_age_ms == 0 || !is_opening) return true;
  const Time settled_time = context_.runtime.now() - static_cast<int64_t>(clock_jump_age_ms) * 1ms +
                            context_.leases.get_timing().cover_heartbeats(kClockSettlingPeriod);
  if (settled_time <= scan.snapshot_start_time) return true;
  TWINSTORE_PROBE("scan.wait_for_clocks");
  send_lease(scan, 0s);
  scan.opener.reset();
  scan.owner_opener.reset();
  scan.cursor.reset();
  scan.reopen_time = settled_time + kTickInterval;
  return false;
}

void ScanCoordinator::handle_step_reply(const wire::SnapshotStepReply& reply) {
  const auto entry = scans_.find(reply.step().snapshot_id() >> 32);
  if (entry == scans_.end() || !entry->second.opener ||
      entry->second.position.snapshot_id() != reply.step().snapshot_id()) {
    return;
  }
  if (!confirm_stable_clock(entry->second, reply.clock_jump_age_ms())) return;
  entry->second.opener->handle_reply(reply);
  advance(entry);
}

void ScanCoordinator::handle_read_reply(NodeId sender, wire::ScanReadReply& reply) {
  const auto entry = scans_.find(reply.call_id() >> 32);
  if (entry == scans_.end() || !entry->second.cursor) return;
  entry->second.cursor->handle_reply(sender, reply);
  advance(entry);
}

void ScanCoordinator::handle_owner_reply(NodeId sender, wire::OwnerScanReply& reply) {
  const uint64_t id = reply.reads().empty() ? reply.snapshot_id() : reply.reads(0).call_id();
  const auto entry = scans_.find(id >> 32);
  if (entry == scans_.end() || entry->second.position.snapshot_id() != reply.snapshot_id()) return;
  Scan& scan = entry->second;
  if (!confirm_stable_clock(scan, reply.clock_jump_age_ms())) return;
  if (reply.blocked_volume() != 0) {
    return finish_scan(
        entry, make_error(ErrorCode::kUnavailable,
                          "volume {} has pending writes, which it cannot apply with one failure domain left",
                          reply.blocked_volume()));
  }
  if (scan.owner_opener) scan.owner_opener->handle_reply(reply);
  if (scan.cursor) scan.cursor->handle_owner_reply(sender, reply);
  const bool is_wide = scan.plan.volumes.size() > 1;
  advance(entry);
  if (is_wide) start_queued_scans();
}

void ScanCoordinator::advance(ScanMap::iterator entry) {
  Scan& scan = entry->second;
  if (!scan.cursor) {
    const Result<bool> is_open =
        scan.opener ? scan.opener->get_progress() : scan.owner_opener->get_progress();
    if (!is_open) return handle_error(entry, is_open.error());
    if (!*is_open) return;
    clock_.observe(scan.opener ? scan.opener->get_timestamp() : scan.owner_opener->get_instance());
    if (scan.open_timestamp == 0) {
      if (has_missed_split(scan)) return replace_snapshot(entry, scan.is_on_owners);
      scan.open_timestamp = clock_.generate_timestamp();
    }
    if (scan.plan.partition_count != 0) return finish_partitioning(entry);
    handle_open_snapshot(entry->first, scan);
  }
  const Result<bool> is_complete = scan.cursor->get_progress();
  if (!is_complete) return handle_error(entry, is_complete.error());
  if (!*is_complete || !scan.done) return;
  scan.is_verifying ? finish_verification(entry) : finish_page(entry);
}

void ScanCoordinator::handle_open_snapshot(uint32_t id, Scan& scan) {
  if (scan.owner_opener) {
    scan.position.set_owner_instance(scan.owner_opener->get_instance());
  } else if (scan.request.priority == WorkClass::kReport && !scan.plan.position) {
    recent_snapshots_.push_back({scan.plan.volumes, scan.position, scan.snapshot_start_time,
                                 scan.snapshot_start_time + kSnapshotSharingPeriod});
    // The initial lease now serves all the reports that share the snapshot, so this scan takes its own.
    scan.position.set_scan_id(scan.position.scan_id() - 1);
    scan.is_snapshot_new = false;
  }
  scan.opener.reset();
  scan.owner_opener.reset();
  start_cursor(id, scan);
}

void ScanCoordinator::handle_error(ScanMap::iterator entry, Error error) {
  Scan& scan = entry->second;
  if (error.code != ErrorCode::kAborted || !can_restart(scan))
    return finish_scan(entry, tl::unexpected(std::move(error)));
  TWINSTORE_PROBE("scan.restart_on_new_snapshot");
  scan.restart_revision = context_.map.get_revision();
  scan.is_verifying = scan.plan.position.has_value();
  replace_snapshot(entry, scan.is_verifying ? !is_long(scan) : scan.is_on_owners);
}

bool ScanCoordinator::confirm_volumes(ScanMap::iterator entry) {
  Scan& scan = entry->second;
  if (scan.plan.can_gain_volumes) {
    // Any timestamp above the snapshot's serves, and heartbeats confirm an earlier one while the page is
    // read.
    if (!scan.confirmation_timestamp)
      scan.confirmation_timestamp =
          scan.open_timestamp != 0 ? scan.open_timestamp : clock_.generate_timestamp();
    if (context_.leases.get_map_confirmation() < *scan.confirmation_timestamp) return false;
    scan.confirmation_timestamp.reset();
  }
  // A split after the two rounds leaves the snapshot complete.
  if (!(scan.open_timestamp == 0 && has_missed_split(scan)) &&
      !(scan.plan.can_gain_volumes && has_new_keyspace(context_.map, scan.plan)))
    return true;
  replace_snapshot(entry, scan.is_on_owners);
  return false;
}

void ScanCoordinator::replace_snapshot(ScanMap::iterator entry, bool is_on_owners) {
  send_lease(entry->second, 0s);
  if (ScanPlan current = entry->second.plan; update_volumes(context_.map, current)) {
    if (const Result<> exists = check_volumes_exist(current); !exists)
      return finish_scan(entry, tl::unexpected(exists.error()));
    entry->second.plan = std::move(current);
  }
  // Under a new id, it receives no reply that was meant for the old cursor.
  auto node = scans_.extract(entry);
  node.key() = ++next_id_;
  entry = scans_.insert(std::move(node)).position;
  Scan& scan = entry->second;
  scan.owner_opener.reset();
  scan.cursor.reset();
  scan.lease_renewal_time = {};
  scan.plan.start_key = scan.plan.range_start_key;
  open_snapshot(entry->first, scan, is_on_owners);
  advance(entry);
}

// If the new snapshot begins with the records of the earlier pages, those pages are also pages of it.
void ScanCoordinator::finish_verification(ScanMap::iterator entry) {
  Scan& scan = entry->second;
  if (exceeds_owner_memory(scan)) return replace_snapshot(entry, false);
  if (!confirm_volumes(entry)) return;
  wire::ReturnedRecords current;
  add_returned_page(current, scan.cursor->take_page());
  if (current.digest() != scan.position.returned().digest()) {
    return finish_scan(entry, make_error(ErrorCode::kAborted,
                                         "the scan's snapshot was lost, and the records of its earlier pages "
                                         "have changed; start the scan again"));
  }
  scan.is_verifying = false;
  start_cursor(entry->first, scan);
  advance(entry);
}

Result<> ScanCoordinator::update_staleness(Scan& scan) const {
  wire::ScanPosition& position = scan.position;
  const int64_t now_micros = elapsed_clock_.get_micros();
  if (!scan.plan.position || scan.is_snapshot_new) {
    position.set_snapshot_start_micros(now_micros -
                                       (context_.runtime.now() - scan.snapshot_start_time) / 1us);
    position.clear_staleness_ms();
  }
  // This node's clock may trail that of the previous page's node by the delay of a heartbeat. The division
  // comes first, so that no value in a token overflows.
  const int64_t age_ms = now_micros / 1000 - position.snapshot_start_micros() / 1000;
  position.set_staleness_ms(std::max<uint64_t>(position.staleness_ms(), std::max<int64_t>(age_ms, 0)));
  position.set_allow_stale_pages(scan.plan.allows_stale_pages);
  if (scan.request.priority != WorkClass::kReport || scan.plan.allows_stale_pages ||
      std::cmp_less_equal(position.staleness_ms(), kMaxReportStaleness / 1ms))
    return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "the report's snapshot is {} s old, and the limit is {} s; resend the request with "
                    "allowStalePages, or start the scan again",
                    position.staleness_ms() / 1000, kMaxReportStaleness / 1s);
}

void ScanCoordinator::finish_page(ScanMap::iterator entry) {
  if (!elapsed_clock_.is_synchronized(context_.leases.get_timing())) return;
  Scan& scan = entry->second;
  const Time now = context_.runtime.now();
  const bool is_first_page = !scan.plan.position;
  scan.cursor->save_position(scan.position);
  const bool is_last_page = scan.position.next_key().empty() || scan.plan.is_single_page;
  if (is_first_page && !is_last_page && scan.is_on_owners && (is_long(scan) || exceeds_owner_memory(scan))) {
    TWINSTORE_PROBE("scan.fall_back_to_snapshot");
    return replace_snapshot(entry, false);
  }
  if (is_first_page && !confirm_volumes(entry)) return;
  if (const Result<> accepted = update_staleness(scan); !accepted)
    return finish_scan(entry, tl::unexpected(accepted.error()));
  v1::ScanResponse response = scan.cursor->take_page();
  response.set_staleness_ms(scan.position.staleness_ms());
  if (is_last_page) {
    response.set_next_start_key(scan.position.next_key());
    if (!is_first_page)
      send_lease(scan, scan.plan.is_on_shared_snapshot() ? kSnapshotLease : kFinalSnapshotLease);
    return finish_scan(entry, std::move(response));
  }
  scan.is_snapshot_new = false;
  scan.position.set_owner_instance(scan.cursor->get_owner_instance().value_or(0));
  if (is_first_page || scan.position.has_returned()) {
    wire::ReturnedRecords& returned = *scan.position.mutable_returned();
    add_returned_page(returned, response);
    returned.set_last_page_time(context_.runtime.get_wall_micros());
    // One page must be able to verify them.
    if (returned.count() > kMaxScanLimit || returned.bytes() > kMaxPageBytes) scan.position.clear_returned();
  }
  response.set_next_page_token(format_page_token(scan.position));
  if (is_first_page && scan.is_on_owners) return finish_scan(entry, std::move(response));
  if (is_first_page) {
    broadcast_lease(scan.position, kSnapshotLease, true);
  } else if (now >= scan.lease_renewal_time) {
    scan.lease_renewal_time = now + kLeaseRenewalInterval;
    send_lease(scan, kSnapshotLease);
  }
  if (scan.plan.is_aggregate) return finish_scan(entry, std::move(response));
  scan.timeout_time = now + kIdleCursorTimeout;
  std::exchange(scan.done, nullptr)(std::move(response));
}

Timestamp ScanCoordinator::get_required_timestamp_floor() const {
  Timestamp floor = 0;
  for (const auto& [id, scan] : scans_) floor = std::max(floor, scan.required_timestamp_floor);
  return floor;
}

void ScanCoordinator::finish_partitioning(ScanMap::iterator entry) {
  if (Scan& scan = entry->second; scan.owner_opener) {
    // Not every volume has logged the version, so only the map keeps their commits above it after a restart.
    const Timestamp version = scan.owner_opener->get_version();
    scan.required_timestamp_floor = version > get_timestamp_floor(context_.map.get_settings()) ? version : 0;
    if (scan.required_timestamp_floor != 0) return;
  }
  if (!elapsed_clock_.is_synchronized(context_.leases.get_timing()) || !confirm_volumes(entry)) return;
  if (const Result<> accepted = update_staleness(entry->second); !accepted)
    return finish_scan(entry, tl::unexpected(accepted.error()));
  const Scan scan = std::move(scans_.extract(entry).mapped());
  wire::ScanPosition position = scan.position;
  const std::vector<std::string>& prefixes = scan.plan.snapshot_prefixes;
  position.mutable_snapshot_prefixes()->Assign(prefixes.begin(), prefixes.end());
  position.set_next_key(prefixes.empty() ? scan.plan.start_key : "");
  position.set_partition_count(std::min<size_t>(scan.plan.partition_count, scan.plan.volumes.size()));
  v1::ScanResponse response;
  response.set_staleness_ms(position.staleness_ms());
  response.set_snapshot_version(scan.opener ? scan.opener->get_timestamp()
                                            : scan.owner_opener->get_version());
  if (scan.is_on_owners) position.set_owner_instance(scan.owner_opener->get_instance());
  for (uint32_t index = 0; index < position.partition_count(); ++index) {
    // Each partition has its own lease, so the snapshot lasts until the slowest has finished.
    position.set_scan_id(scan.position.scan_id() + 1 + index);
    position.set_partition_index(index);
    if (!scan.is_on_owners) broadcast_lease(position, kSnapshotLease, true);
    *(prefixes.empty() ? response.add_partition_tokens() : response.mutable_snapshot_token()) =
        format_page_token(position);
  }
  // An owner has one lease for each volume, and so for each partition.
  send_lease(scan, scan.is_on_owners ? kSnapshotLease : 0s);
  scan.done(std::move(response));
}

void ScanCoordinator::finish_scan(ScanMap::iterator entry, Result<v1::ScanResponse> result) {
  const Scan scan = std::move(scans_.extract(entry).mapped());
  const bool is_aborted = !result && result.error().code == ErrorCode::kAborted;
  // After one volume has lost the snapshot, the others would keep it until the lease expires.
  if (is_aborted || scan.is_snapshot_new) send_lease(scan, 0s);
  if (!scan.done) return;
  // A resent request opens another snapshot.
  if (is_aborted && !scan.plan.position) result.error().code = ErrorCode::kUnavailable;
  scan.done(std::move(result));
}

void ScanCoordinator::change_lease(const ScanPlan& plan, Duration duration) {
  const wire::ScanPosition& position = plan.position.value();
  if (duration == 0s) {
    if (const auto idle = find_idle_scan(plan); idle != scans_.end()) scans_.erase(idle);
    if (plan.is_on_shared_snapshot()) return;
  }
  send_lease({.plan = plan, .position = position, .is_on_owners = position.owner_instance() != 0}, duration);
}

void ScanCoordinator::send_lease(const Scan& scan, Duration duration) {
  if (!scan.is_on_owners) return broadcast_lease(scan.position, duration);
  send_owner_lease(scan, scan.plan.volumes, duration);
  // A partition is not idle while another is being read.
  if (duration != 0s) send_owner_lease(scan, scan.plan.other_volumes, kSnapshotLease);
}

void ScanCoordinator::send_owner_lease(const Scan& scan, const std::vector<VolumeId>& volumes,
                                       Duration duration) {
  wire::OwnerScanRequest header;
  header.set_kind(wire::OwnerScanRequest::KIND_LEASE);
  header.set_snapshot_id(scan.position.snapshot_id());
  header.set_lease_ms(duration / 1ms);
  // In the same queue as the pins, so that a release does not overtake them.
  header.set_is_background(needs_two_rounds(scan.plan));
  OwnerScanRound round(context_, std::move(header));
  for (const VolumeId volume : volumes) {
    for (const NodeId node : owners_.list_snapshot_nodes(volume, scan.position.map_revision()))
      round.add_volume(node, volume);
  }
  round.send_requests();
}

void ScanCoordinator::broadcast_lease(const wire::ScanPosition& position, Duration duration,
                                      bool is_first_page) {
  wire::PeerMessage message;
  wire::SnapshotLease& lease = *message.mutable_snapshot_lease();
  lease.set_snapshot_id(position.snapshot_id());
  lease.set_scan_id(position.scan_id());
  lease.set_duration_ms(duration / 1ms);
  lease.set_is_final(duration < kSnapshotLease);
  lease.set_is_first_page(is_first_page);
  lease.set_is_partitioned(position.partition_count() != 0);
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
      finish_scan(entry, scan.confirmation_timestamp || scan.required_timestamp_floor != 0
                             ? make_unconfirmed_map_error()
                             : make_scan_busy_error("the page was not ready before the deadline"));
      continue;
    }
    if (scan.queue_timeout_time) {
      if (now >= *scan.queue_timeout_time)
        finish_scan(entry, make_scan_busy_error("this node has too many scans of several volumes waiting"));
      continue;
    }
    if (scan.reopen_time) {
      if (now >= *scan.reopen_time) replace_snapshot(entry, scan.is_on_owners);
      continue;
    }
    // An isolated node reaches the owners in its outdated map, which never answer. The client must fail over.
    if ((!scan.cursor || scan.confirmation_timestamp) &&
        now >= scan.snapshot_start_time + kIsolationTimeout && has_unconfirmed_map()) {
      finish_scan(entry, make_unconfirmed_map_error());
      continue;
    }
    if (scan.opener) scan.opener->tick();
    if (scan.owner_opener) scan.owner_opener->tick();
    if (scan.cursor) scan.cursor->tick();
    if (now >= scan.truncation_time && can_truncate_page(scan)) scan.cursor->truncate_page();
    advance(entry);
  }
  start_queued_scans();
}

}  // namespace twinstore
