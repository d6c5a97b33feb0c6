#pragma once

#include "replication/replica.h"
#include "transaction/snapshot/snapshot_set.h"

namespace twinstore {

// Offers one copy's snapshots to the members that may lack them, and answers their requests.
//
// The receiver captures its records at index I. They differ from the snapshot only in the records that this
// copy keeps beside its own capture, and in those that the log has written between that capture and I. So a
// transfer costs as much as the writes since the pin, whatever the volume's size.
class SnapshotSender {
 public:
  SnapshotSender(const NodeContext& node, const Replica& replica, const SnapshotSet& snapshots,
                 SnapshotLeases& leases)
      : node_(node), replica_(replica), snapshots_(snapshots), leases_(leases) {}

  void handle_request(const wire::SnapshotTransfer& transfer);
  void handle_confirmation(const wire::SnapshotTransfer& transfer);
  void tick();

 private:
  struct Offers {
    Epoch epoch = 0;
    // The members that have confirmed the snapshot in `epoch`.
    std::set<DiskId> holders;
    int round_count = 0;
    Time next_time{};
    // The log no longer has the entries since the capture.
    bool is_trimmed = false;
    // The calls whose pages are being read.
    std::set<uint64_t> active_calls;
  };

  struct PendingPage {
    wire::SnapshotTransfer transfer;
    wire::SnapshotTransfer::Page page;
    // The page has the first of these, and `cursor` selects them all.
    std::vector<std::string> keys;
    wire::SnapshotTransfer::Cursor cursor;
    size_t byte_count = 0;
  };
  using PagePointer = std::shared_ptr<PendingPage>;

  void send_due_offers();
  void send_offers(SnapshotId id, const SnapshotSet::Snapshot& snapshot, Offers& offers) const;
  void list_changed_keys(const PagePointer& pending, const SnapshotSet::Snapshot& snapshot);
  void list_logged_keys(const PagePointer& pending);
  void read_next_record(const PagePointer& pending);
  void send_page(PendingPage& pending);

  const NodeContext& node_;
  const Replica& replica_;
  const SnapshotSet& snapshots_;
  SnapshotLeases& leases_;
  std::map<SnapshotId, Offers> offers_;
  // send_due_offers() has nothing to do before this time, unless the snapshots' revision or the epoch
  // changes.
  Time next_offer_time_ = Time::max();
  std::pair<uint64_t, Epoch> checked_state_;
  bool is_task_posted_ = false;
  Lifetime lifetime_;
};

// A message from the disk of `replica` to `target_disk`, without a kind.
wire::PeerMessage make_transfer_message(const Replica& replica, DiskId target_disk, SnapshotId snapshot);

}  // namespace twinstore
