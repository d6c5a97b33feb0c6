#pragma once

#include <map>
#include <set>

#include "node/disk_set.h"
#include "node/hosted_volume.h"
#include "transaction/owner_scan_server.h"

namespace twinstore {

// Keeps exactly the copies that the map assigns to this node's attached disks, and routes messages to them.
class VolumeHost final : public DiskSet::Listener {
 public:
  VolumeHost(const NodeContext& context, HybridClock& clock) : context_(context), clock_(clock) {}

  void attach_disk(LocalDisk disk, std::vector<StoredVolume> volumes) override;
  void detach_disk(DiskId disk) override;

  // Returns true if this node stopped owning a volume.
  bool apply_map(const wire::MapUpdate& update);
  // Ignores a message for a copy that is not here.
  void handle_message(NodeId sender, wire::PeerMessage& message);
  // Call when a heartbeat may have released a former owner's lease.
  void advance_new_owners();
  void tick();
  void fill_report(wire::NodeReport& report);

  // These return null if there is none.
  HostedVolume* find_copy(VolumeId volume, DiskId disk);
  HostedVolume* find_owner(VolumeId volume);

 private:
  void add_copy(const LocalDisk& disk, const StoredVolume& stored);
  void apply_volume(VolumeId volume);
  OwnerContext* find_owner_context(VolumeId volume);
  void handle_scan_read(NodeId sender, const wire::ScanRead& read);
  void broadcast_watermarks();

  const NodeContext& context_;
  HybridClock& clock_;
  WatermarkTable watermarks_;
  SnapshotLeases snapshot_leases_{context_.runtime};
  OwnerScanServer owner_scans_{context_, [this](VolumeId volume) { return find_owner_context(volume); }};
  std::map<DiskId, LocalDisk> disks_;
  // By volume id. A node has more than one copy of a volume only while some are stale.
  std::vector<std::vector<std::unique_ptr<HostedVolume>>> copies_;
  // The same copies, for visiting them all.
  std::map<std::pair<VolumeId, DiskId>, HostedVolume*> all_copies_;
  // Volumes that this node owns and may not serve yet.
  std::set<VolumeId> new_owners_;

  Time next_broadcast_time_{};
  uint64_t broadcast_count_ = 0;
  // The timestamp and the number of undecided attempts in each volume's last broadcast.
  std::map<VolumeId, std::pair<Timestamp, int>> sent_watermarks_;
};

}  // namespace twinstore
