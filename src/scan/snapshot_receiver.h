#pragma once

#include "replication/replica.h"
#include "transaction/snapshot/snapshot_set.h"

namespace twinstore {

// Fetches the snapshots that one copy lacks from a SnapshotSender, one at a time.
class SnapshotReceiver {
 public:
  SnapshotReceiver(const NodeContext& node, Replica& replica, SnapshotSet& snapshots, SnapshotLeases& leases,
                   ScratchVolumeIds& scratch_ids)
      : node_(node), replica_(replica), snapshots_(snapshots), leases_(leases), scratch_ids_(scratch_ids) {}

  // The copy is in sync.
  void handle_offer(const wire::SnapshotTransfer& transfer);
  void handle_page(const wire::SnapshotTransfer& transfer);
  void cancel_transfers();
  void tick();

 private:
  struct Offer {
    DiskId holder = 0;
    Timestamp timestamp = 0;
    WorkClass priority = WorkClass::kCounter;
    LogIndex min_index = 0;
    // The holder repeats its offer for as long as it can answer.
    Time time{};
  };

  struct Transfer {
    SnapshotId id = 0;
    DiskId holder = 0;
    VolumeId scratch_volume = 0;
    SnapshotSet::Snapshot snapshot;
    // Its call id is 0 while a page is being stored.
    wire::SnapshotTransfer::Request request;
    Time resend_time{};
  };

  [[nodiscard]] bool is_disk_full() const;
  void start_next_transfer();
  void request_next_page(Transfer& transfer) const;
  void send_request(Transfer& transfer) const;

  const NodeContext& node_;
  Replica& replica_;
  SnapshotSet& snapshots_;
  SnapshotLeases& leases_;
  ScratchVolumeIds& scratch_ids_;
  // Of the snapshots that this copy lacks, including that of `transfer_`.
  std::map<SnapshotId, Offer> offers_;
  std::unique_ptr<Transfer> transfer_;
};

}  // namespace twinstore
