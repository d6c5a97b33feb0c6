#pragma once

#include "replication/replica.h"
#include "transaction/snapshot/snapshot_set.h"

namespace twinstore {

// A receiver abandons a transfer whose holder has made no offer for this long.
inline constexpr Duration kSnapshotOfferTimeout = 5s;

// Offers one copy's snapshots to the members that may lack them, and answers their requests.
//
// The receiver captures its records at index I. They differ from the snapshot only in the records that this
// copy keeps beside its own capture, and in those that the log has written between that capture and I. So a
// transfer costs as much as the writes since the pin, whatever the volume's size. If that log is trimmed,
// or longer than the volume, this copy compares the snapshot with its current records instead, which reads
// both.
class SnapshotSender {
 public:
  SnapshotSender(const NodeContext& node, Replica& replica, const SnapshotSet& snapshots,
                 SnapshotLeases& leases)
      : node_(node), replica_(replica), snapshots_(snapshots), leases_(leases) {}

  void handle_request(const wire::SnapshotTransfer& transfer);
  void handle_confirmation(const wire::SnapshotTransfer& transfer);
  void tick();
  // Whether a site has members, of which none is known to have one of this copy's snapshots.
  [[nodiscard]] bool has_unmirrored_snapshot() const { return has_unmirrored_snapshot_; }

 private:
  struct Holder {
    Incarnation incarnation = 0;
    // In which it last had the snapshot.
    Epoch epoch = 0;
  };

  // This copy's records at `index`, for the transfer to a receiver that captured its own at `receiver_index`.
  struct Comparison {
    LogIndex index = 0;
    LogIndex receiver_index = 0;
    std::unique_ptr<RecordSnapshot> records;
    Time request_time{};
  };

  struct Offers {
    Epoch epoch = 0;
    // The members that have had the snapshot, and have been in sync since.
    std::map<DiskId, Holder> holders;
    // In `epoch`, and in all.
    int round_count = 0;
    int total_round_count = 0;
    Time next_time{};
    // A record of the snapshot cannot be read.
    bool has_failed = false;
    // By receiver.
    std::map<DiskId, Comparison> comparisons;
    // The calls whose pages are being read.
    std::set<uint64_t> active_calls;

    [[nodiscard]] bool has_confirmed(DiskId disk) const {
      const auto holder = holders.find(disk);
      return holder != holders.end() && holder->second.epoch == epoch;
    }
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
  void update_holders(const SnapshotSet::Snapshot& snapshot, Offers& offers) const;
  [[nodiscard]] bool is_mirrored(const Offers& offers) const;
  void send_offers(SnapshotId id, const SnapshotSet::Snapshot& snapshot, Offers& offers) const;
  void list_changed_keys(const PagePointer& pending, const SnapshotSet::Snapshot& snapshot);
  void list_logged_keys(const PagePointer& pending);
  // Answers with the first cursor of a new comparison.
  void start_comparison(PendingPage& pending);
  // Null unless the cursor of `pending` belongs to it.
  Comparison* find_comparison(const PendingPage& pending);
  void compare_records(const PagePointer& pending, const SnapshotSet::Snapshot& snapshot);
  void read_next_record(const PagePointer& pending);
  void send_page(PendingPage& pending);

  const NodeContext& node_;
  Replica& replica_;
  const SnapshotSet& snapshots_;
  SnapshotLeases& leases_;
  std::map<SnapshotId, Offers> offers_;
  // send_due_offers() has nothing to do before this time, unless the snapshots' revision or the epoch
  // changes.
  Time next_offer_time_ = Time::max();
  std::pair<uint64_t, Epoch> checked_state_;
  bool is_task_posted_ = false;
  bool has_unmirrored_snapshot_ = false;
  Lifetime lifetime_;
};

// A message from the disk of `replica` to `target_disk`, without a kind.
wire::PeerMessage make_transfer_message(const Replica& replica, DiskId target_disk, SnapshotId snapshot);

}  // namespace twinstore
