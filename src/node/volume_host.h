#pragma once

#include <map>
#include <set>

#include "cluster/volume_selection.h"
#include "node/disk_set.h"
#include "node/hosted_commit_log.h"
#include "node/hosted_record_volume.h"
#include "node/retained_logs.h"
#include "node/tick_schedule.h"
#include "node/value_repairer.h"
#include "node/volume_forks.h"
#include "scan/owner_scan_server.h"

namespace twinstore {

// Keeps the copies that the map assigns to this node's attached disks, and routes messages to them. It
// deletes any other copy, unless that may be the last readable one of its volume.
class VolumeHost final : public DiskSet::Listener {
 public:
  VolumeHost(const NodeContext& context, HybridClock& clock, const MapFollower& map_follower);

  void attach_disk(LocalDisk disk, std::vector<StoredVolume> volumes) override;
  void detach_disk(DiskId disk) override;

  // Returns true if this node stopped owning a volume.
  bool apply_map(const wire::MapUpdate& update);
  // Ignores a message for a copy that is not here.
  void handle_message(NodeId sender, wire::PeerMessage& message);
  // Does what need not wait for the next tick after a map change, or cannot because a deadline is near.
  void resume_transactions();
  // Call when a heartbeat may have released a former owner's lease.
  void advance_new_owners();
  void tick();
  void fill_report(wire::NodeReport& report);
  // While a commit log has one failure domain: the highest snapshot version of this node's volumes that also
  // have one. Otherwise 0. Reported before any scan, because the controllers may lose their quorum next.
  [[nodiscard]] Timestamp compute_required_timestamp_floor();
  // Null unless this node serves the volume, or reads before its takeover.
  OwnerContext* find_owner_context(VolumeId volume);
  // The volumes and commit logs whose owner is on this node, according to the map.
  [[nodiscard]] const std::set<VolumeId>& get_owned_volumes() const { return owned_volumes_.get_volumes(); }
  UnrecordedScrubs& get_unrecorded_scrubs() { return services_.unrecorded_scrubs; }

  ValueRepairer& get_value_repairer() { return value_repairer_; }

  // These return null if there is none.
  HostedVolume* find_copy(VolumeId volume, DiskId disk);
  [[nodiscard]] bool is_attached(DiskId disk) const { return disks_.contains(disk); }
  HostedVolume* find_owner(VolumeId volume);
  CommitCoordinator* find_coordinator(VolumeId log);

 private:
  struct UnlistedCopy {
    // When this node learned that the map does not list the copy.
    Time unlisted_time;
    // When the copy's disk was first seen working after that. A member must have worked even later.
    std::optional<Time> return_time = std::nullopt;
    // The lineage that an in-sync member has sent since.
    std::optional<wire::Lineage> history = std::nullopt;
  };

  void add_copy(const LocalDisk& disk, const StoredVolume& stored);
  void remove_copy(VolumeId volume, DiskId disk);
  void apply_volume(VolumeId volume);
  // Suspends each copy of `volume` that is from before one of its splits, until it has forked.
  void add_forks(VolumeId volume);
  // `volume`, and those that the pending forks of its copy on `disk` would create.
  [[nodiscard]] std::vector<VolumeId> list_dependent_volumes(VolumeId volume, DiskId disk) const;
  // Whether the map needs neither the copy nor its forks, so that it only waits for its deletion.
  [[nodiscard]] bool can_skip_fork(VolumeId parent, DiskId disk) const;
  // A fork copies the unapplied entries, for which the disk may lack room, so only the needed ones start.
  void start_forks();
  void finish_fork(VolumeId parent, DiskId disk, const StoredVolume& child);
  // What `disk` has of `volume`. Both strings are empty if it has nothing.
  StoredVolume get_stored_volume(VolumeId volume, DiskId disk);
  // Whether the attached `disk` has completed an operation that started at or after `min_evidence_time`.
  [[nodiscard]] bool has_disk_evidence(DiskId disk, Time min_evidence_time) const;
  // Whether an in-sync member is up in the map, and its node confirms that its disk has worked since
  // `min_evidence_time`. The map alone lacks recent failures, and is outdated while this node replays
  // missed revisions.
  [[nodiscard]] bool has_confirmed_copy(VolumeId volume, Time min_evidence_time) const;
  // Asks the working in-sync members of `volume` for their lineages.
  void request_history(VolumeId volume);
  void handle_seal_reply(const wire::SealReply& reply);
  // For a copy that the map does not list. Returns false if it is retained.
  bool try_delete_copy(VolumeId volume, DiskId disk);
  // Lets new owners serve when a former owner's lease expires, not at the next tick.
  void schedule_lease_release();
  // Like find_owner(), for an event that may start a timer.
  HostedVolume* activate_owner(VolumeId volume);
  IntactValueFinder* find_value_finder(VolumeId volume, DiskId disk);
  OwnerScanServer::CopyList list_owner_snapshots(VolumeId volume);
  // Returns all copies.
  std::deque<HostedVolume*> start_sweep();
  void tick_copy(HostedVolume& copy, bool is_sweep);
  // Returns whether the next report may have something of `copy`, even if no message arrives.
  bool report_copy(HostedVolume& copy, wire::NodeReport& report) const;
  void fill_inventory(DiskId disk, wire::DiskInventory& inventory);
  void handle_fetch(NodeId sender, const wire::Fetch& fetch);
  void handle_scan_read(NodeId sender, const wire::ScanRead& read);

  const NodeContext& context_;
  const MapFollower& map_follower_;
  RecordVolumeServices services_;
  OwnerScanServer owner_scans_{context_, services_.clock,
                               [this](VolumeId volume) { return find_owner_context(volume); },
                               std::bind_front(&VolumeHost::list_owner_snapshots, this)};
  std::map<DiskId, LocalDisk> disks_;
  // A node has more than one copy of a volume only while some are stale.
  absl::flat_hash_map<VolumeId, absl::InlinedVector<HostedVolume*, 1>> copies_;
  // The same copies, for visiting them all.
  std::map<std::pair<VolumeId, DiskId>, std::unique_ptr<HostedVolume>> all_copies_;
  // Those that the map does not list.
  std::map<std::pair<VolumeId, DiskId>, UnlistedCopy> unlisted_copies_;
  // The unlisted copies of each detached full disk. Such a disk may stay open only if it frees space at once,
  // so the evidence since its previous attachment counts.
  std::map<DiskId, std::map<VolumeId, UnlistedCopy>> full_disk_copies_;
  // Stored volumes that a forced recovery has dropped from the map. Their data stays until a map outline
  // restores them, or a new volume with the same id gets a copy on that disk.
  std::map<DiskId, std::map<VolumeId, StoredVolume>> unknown_volumes_;
  RetainedLogs retained_logs_{context_};
  ValueRepairer value_repairer_{context_, disks_, std::bind_front(&VolumeHost::find_value_finder, this)};
  // After the copies, whose replicas it uses.
  VolumeForks forks_{context_, std::bind_front(&VolumeHost::finish_fork, this)};
  // That of the map's splits at the last apply_map().
  Revision split_revision_ = 0;
  VolumeSelection owned_volumes_;
  VolumeSelection volumes_lacking_copy_;
  TickSchedule<HostedVolume> ticks_;
  // Volumes that this node owns and may not serve yet.
  std::set<VolumeId> new_owners_;
  bool is_release_scheduled_ = false;
  Lifetime lifetime_;
};

}  // namespace twinstore
