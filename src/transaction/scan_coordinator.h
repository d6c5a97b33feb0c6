#pragma once

#include <map>

#include "transaction/scan_cursor.h"
#include "transaction/snapshot_opener.h"

namespace twinstore {

// Runs client scans. A page token is self-contained, so any node can serve the next page; the node that
// served the last one keeps its cursor for a while and has already read ahead.
class ScanCoordinator {
 public:
  explicit ScanCoordinator(const NodeContext& context)
      : context_(context), next_id_(static_cast<uint32_t>(context.runtime.generate_random())) {}

  // `done` runs by the deadline, possibly inline.
  void scan(RequestContext request, const v1::ScanRequest& body, Completion<v1::ScanResponse> done);

  void handle_step_reply(const wire::SnapshotStepReply& reply);
  void handle_read_reply(wire::ScanReadReply& reply);
  void tick();

 private:
  // It waits for the owner's direct reply while it has neither an opener nor a cursor.
  struct Scan {
    ScanPlan plan;
    wire::ScanPosition position;
    // Set while a page is requested.
    Completion<v1::ScanResponse> done;
    RequestContext request;
    std::unique_ptr<SnapshotOpener> opener;
    std::unique_ptr<ScanCursor> cursor;
    // When this node began to open the snapshot. Not set for a scan that continues from a token.
    Time snapshot_start_time{};
    // Ends the wait for the direct reply, or for the next page request.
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

  ScanMap::iterator find_idle_scan(const wire::ScanPosition& position);
  // Evicts an idle cursor if needed. A wide scan reads more than one volume.
  bool make_room(bool is_wide);
  void read_directly(uint32_t id, Scan& scan);
  void open_snapshot(uint32_t id, Scan& scan);
  void start_cursor(uint32_t id, Scan& scan);
  // These may erase the scan.
  void advance(ScanMap::iterator entry);
  void finish_page(ScanMap::iterator entry);
  void finish_partitioning(ScanMap::iterator entry);
  void finish_scan(ScanMap::iterator entry, Result<v1::ScanResponse> result);
  void release_shared_snapshots();
  // A lease shorter than the full one is the scan's last.
  void broadcast_lease(const wire::ScanPosition& position, Duration duration);

  const NodeContext& context_;
  uint32_t next_id_;
  ScanMap scans_;
  std::deque<RecentSnapshot> recent_snapshots_;
};

}  // namespace twinstore
