#pragma once

#include <absl/container/inlined_vector.h>

#include <deque>

#include "transaction/owner_context.h"

namespace twinstore {

// Runs a round on an owner snapshot for all of this node's volumes, and sends one reply. Background requests
// run in short slices, so that no number of them delays a commit by more than one slice.
class OwnerScanServer {
 public:
  // Returns null unless this node serves the volume.
  using OwnerFinder = std::function<OwnerContext*(VolumeId)>;
  // The open snapshots of each copy of a volume that may answer scans.
  using CopyList = absl::InlinedVector<std::pair<DiskId, OpenOwnerSnapshots*>, 1>;
  using CopyLister = std::function<CopyList(VolumeId)>;

  OwnerScanServer(const NodeContext& context, const HybridClock& clock, OwnerFinder find_owner,
                  CopyLister list_copies)
      : context_(context),
        clock_(clock),
        find_owner_(std::move(find_owner)),
        list_copies_(std::move(list_copies)) {}

  void handle_request(NodeId sender, wire::OwnerScanRequest request);

 private:
  // A request has one part per volume or read.
  struct Round {
    NodeId sender = 0;
    wire::OwnerScanRequest request;
    // Selects the lane of a KIND_READ reply. The disk reads may have a lower priority.
    WorkClass caller_priority = WorkClass::kCounter;
    wire::OwnerScanReply reply;
    // The coordinator needs this map to find the owners that have replaced this node.
    Revision required_revision = 0;
    int part_count = 0;
    int started_count = 0;
    int finished_count = 0;
  };
  using RoundPointer = std::shared_ptr<Round>;

  void schedule_slice();
  void run_slice();
  void start_next_part(const RoundPointer& round);
  void start_step(const RoundPointer& round, VolumeId volume);
  void start_read(const RoundPointer& round, const wire::ScanRead& read);
  void find_and_read_records(const RoundPointer& round, const wire::ScanRead& read, uint64_t instance);
  void read_records(const RoundPointer& round, const wire::ScanRead& read, DiskId disk,
                    OpenOwnerSnapshots::Snapshot& snapshot);
  // Counts the copies of recent writes in `snapshot` toward the node's limit.
  void charge_memory(OpenOwnerSnapshots::Snapshot& snapshot);
  // Null unless a read of `round` may have counter priority again on `disk`.
  std::shared_ptr<bool> take_counter_read_token(const Round& round, DiskId disk);
  void require_volume_revision(Round& round, VolumeId volume) const;
  void finish_read(Round& round, const wire::ScanRead& read, wire::ScanReadReply::Status status,
                   wire::ScanReadReply reply = {});
  void finish_part(Round& round);
  void send_reply(Round& round);

  const NodeContext& context_;
  const HybridClock& clock_;
  const OwnerFinder find_owner_;
  const CopyLister list_copies_;
  // The sum of the snapshots' memory charges.
  const std::shared_ptr<size_t> copied_bytes_ = std::make_shared<size_t>(0);
  // A slice is scheduled while it is not empty.
  std::deque<RoundPointer> background_rounds_;
  // Each read of a counter's scan of several volumes holds a copy while it has counter priority on that disk.
  std::map<DiskId, std::shared_ptr<bool>> counter_read_tokens_;
  Lifetime lifetime_;
};

}  // namespace twinstore
