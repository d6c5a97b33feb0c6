#pragma once

#include <deque>
#include <map>

#include "common/elapsed_clock.h"
#include "scan/owner_snapshot_opener.h"
#include "scan/snapshot_opener.h"
#include "scan/snapshot_reader.h"
#include "transaction/copy_reader.h"
#include "transaction/hybrid_clock.h"

namespace twinstore {

// Runs client scans. A page token is self-contained, so any node can serve the next page; the node that
// served the last one keeps its cursor for a while and has already read ahead.
//
// A first page is read from an owner snapshot, which is cheap. If the range goes on and the scan is likely to
// be long, it starts again on a replicated snapshot, which survives a failover.
class ScanCoordinator {
 public:
  ScanCoordinator(const NodeContext& context, HybridClock& clock, const ElapsedClock& elapsed_clock,
                  CopyReader& copies)
      : context_(context),
        clock_(clock),
        elapsed_clock_(elapsed_clock),
        copies_(copies),
        next_id_(static_cast<uint32_t>(context.runtime.generate_random())) {}

  // `done` runs by the deadline, possibly inline.
  void scan(RequestContext request, const v1::ScanRequest& body, Completion<v1::ScanResponse> done);

  void handle_step_reply(const wire::SnapshotStepReply& reply);
  void handle_read_reply(NodeId sender, wire::ScanReadReply& reply);
  void handle_owner_reply(NodeId sender, wire::OwnerScanReply& reply);
  // Call with each update, once the map has applied it.
  void apply_map(const wire::MapUpdate& update) { owners_.apply_update(update); }
  void tick();

  // The highest snapshot version that waits to be stored in the map, or 0.
  [[nodiscard]] Timestamp get_required_timestamp_floor() const;

 private:
  // It has one of the openers or a cursor, unless it is queued or waits for the clocks.
  struct Scan {
    ScanPlan plan;
    wire::ScanPosition position;
    // Set while a page is requested.
    Completion<v1::ScanResponse> done;
    RequestContext request;
    // From then on, the requested page may have fewer records than its limit.
    Time truncation_time{};
    std::unique_ptr<SnapshotOpener> opener;
    std::unique_ptr<OwnerSnapshotOpener> owner_opener;
    std::unique_ptr<SnapshotReader> cursor;
    // Set while the first page of several volumes waits for its turn: when it gives up.
    std::optional<Time> queue_timeout_time;
    // Set while the nodes' clocks may disagree after a jump: when the snapshot is opened again.
    std::optional<Time> reopen_time;
    bool is_on_owners = false;
    // No token refers to the snapshot yet.
    bool is_snapshot_new = false;
    // The map's revision when a lost snapshot was last replaced during this request.
    std::optional<Revision> restart_revision;
    // The cursor is reading the records that earlier pages returned.
    bool is_verifying = false;
    // Of this node's clock when two rounds had opened the snapshot; otherwise 0.
    Timestamp open_timestamp = 0;
    // Set once a new snapshot has been read, while the map must be confirmed up to it.
    std::optional<Timestamp> confirmation_timestamp;
    // The version of an open owner snapshot, while it exceeds the map's timestamp floor. Otherwise 0.
    Timestamp required_timestamp_floor = 0;
    // When this node began to open the snapshot. Not set for a scan that continues from a token.
    Time snapshot_start_time{};
    // Ends the wait for the next page request.
    Time timeout_time{};
    Time lease_renewal_time{};
  };
  using ScanMap = std::map<uint32_t, Scan>;

  // A snapshot that further reports of the same volumes may share.
  struct RecentSnapshot {
    std::vector<VolumeId> volumes;
    wire::ScanPosition position;
    Time start_time{};
    Time expiry{};
  };

  bool try_scan_copy(const RequestContext& request, const v1::ScanRequest& body,
                     const Completion<v1::ScanResponse>& done);
  ScanMap::iterator find_idle_scan(const ScanPlan& plan);
  // Evicts an idle cursor if needed. A wide scan reads more than one volume.
  bool make_room(bool is_wide, WorkClass priority);
  [[nodiscard]] bool can_log_snapshot(const ScanPlan& plan) const;
  // Whether pages after the first need a replicated snapshot, and the volumes can log one.
  [[nodiscard]] bool is_long(const Scan& scan) const;
  // Whether the owners lack the memory to keep the snapshot, and the volumes can log one instead.
  [[nodiscard]] bool exceeds_owner_memory(const Scan& scan) const;
  [[nodiscard]] bool has_missed_split(const Scan& scan) const;
  [[nodiscard]] static bool can_truncate_page(const Scan& scan);
  [[nodiscard]] bool can_restart(const Scan& scan) const;
  [[nodiscard]] bool has_unconfirmed_map() const;
  [[nodiscard]] Result<> check_volumes_exist(const ScanPlan& plan) const;
  bool share_recent_snapshot(uint32_t id, Scan& scan);
  void start_queued_scans();
  void open_snapshot(uint32_t id, Scan& scan, bool is_on_owners);
  void start_cursor(uint32_t id, Scan& scan);
  void handle_open_snapshot(uint32_t id, Scan& scan);
  // Whether timestamps have followed real time while the snapshot opened, as far as one owner's reply shows.
  // Otherwise it releases the snapshot and sets `reopen_time`.
  bool confirm_stable_clock(Scan& scan, uint64_t clock_jump_age_ms);
  // Sets the age and the consent in `scan.position`. Fails if the caller does not accept that age.
  Result<> update_staleness(Scan& scan) const;
  // These may erase the scan.
  void advance(ScanMap::iterator entry);
  void handle_error(ScanMap::iterator entry, Error error);
  // Whether the snapshot is known to have all volumes of its range. Replaces it if one is missing.
  bool confirm_volumes(ScanMap::iterator entry);
  void replace_snapshot(ScanMap::iterator entry, bool is_on_owners);
  void finish_verification(ScanMap::iterator entry);
  void finish_page(ScanMap::iterator entry);
  void finish_partitioning(ScanMap::iterator entry);
  void finish_scan(ScanMap::iterator entry, Result<v1::ScanResponse> result);
  // For a request that has a page token, and reads nothing. A duration of 0 ends the scan.
  void change_lease(const ScanPlan& plan, Duration duration);
  void release_shared_snapshots();
  // A lease shorter than the full one is the scan's last.
  void send_lease(const Scan& scan, Duration duration);
  void send_owner_lease(const Scan& scan, const std::vector<VolumeId>& volumes, Duration duration);
  void broadcast_lease(const wire::ScanPosition& position, Duration duration, bool is_first_page = false);
  uint64_t generate_scan_id(uint32_t id);

  const NodeContext& context_;
  HybridClock& clock_;
  const ElapsedClock& elapsed_clock_;
  CopyReader& copies_;
  OwnerHistory owners_{context_};
  uint32_t next_id_;
  ScanMap scans_;
  std::deque<RecentSnapshot> recent_snapshots_;
};

}  // namespace twinstore
