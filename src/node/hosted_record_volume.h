#pragma once

#include <set>

#include "node/hosted_volume.h"
#include "scan/snapshot_receiver.h"
#include "scan/snapshot_sender.h"
#include "scan/unrecorded_scrubs.h"
#include "transaction/gap_filler.h"
#include "transaction/intact_value_finder.h"
#include "transaction/read_only_owner.h"
#include "transaction/takeover_barrier.h"
#include "transaction/volume_owner.h"

namespace twinstore {

// What the record volumes of one node share.
struct RecordVolumeServices {
  RecordVolumeServices(const NodeContext& node, HybridClock& clock)
      : clock(clock),
        outbox(node),
        barrier(node, clock),
        dead_logs(node),
        snapshot_leases(node.runtime),
        unrecorded_scrubs(node) {}

  HybridClock& clock;
  AppliedOutbox outbox;
  TakeoverBarrier barrier;
  DeadLogDetector dead_logs;
  SnapshotLeases snapshot_leases;
  ScratchVolumeIds scratch_ids;
  UnrecordedScrubs unrecorded_scrubs;
};

// A copy of a keyspace's volume. Its owner serves reads and locks records.
class HostedRecordVolume final : public HostedVolume, private VolumeState::GapHandler {
 public:
  HostedRecordVolume(const NodeContext& context, RecordVolumeServices& services, LocalDisk disk,
                     const StoredVolume& stored)
      : HostedVolume(context, disk, stored, std::make_unique<VolumeState>()),
        services_(services),
        volume_(stored.id) {
    get_state().set_gap_handler(this);
  }

  [[nodiscard]] bool is_serving() const override { return owner_ && owner_->is_open() && !is_suspended(); }
  [[nodiscard]] bool is_stalled() const override { return owner_ && owner_->is_stalled(); }
  void apply_map() override;
  // Until the next apply_map(), it takes no entry and serves nothing but its snapshots and its log.
  void suspend_replication();
  void handle_ack(const wire::AppendAck& ack) override;
  void tick() override;

  [[nodiscard]] uint32_t get_blocked_count() const { return owner_ ? owner_->get_blocked_count() : 0; }
  // Adds this volume to its disk's `excluding_volumes`, if it is one. Call in the order of the volumes.
  void report_exclusion(wire::NodeReport& report);
  // See wire::DiskReport::emptied_volumes.
  [[nodiscard]] bool was_emptied_after_verdict() const { return was_emptied_after_verdict_; }
  // Whether it is an owner with foreign cells, or with something to tell the planner of splits.
  [[nodiscard]] bool has_split_work() const;
  void report_split_state(wire::NodeReport& report) const;
  // Null unless it serves, or reads before its takeover.
  [[nodiscard]] OwnerContext* find_owner_context();
  // Null if a scrub may have outvoted this copy.
  [[nodiscard]] OpenOwnerSnapshots* find_owner_snapshots() const;
  // Reads a snapshot; any copy that has it may answer.
  void handle_scan_read(NodeId sender, const wire::ScanRead& read);
  void handle_copy_read(NodeId sender, wire::CopyRead& read);
  void handle_snapshot_transfer(const wire::SnapshotTransfer& transfer);
  [[nodiscard]] bool has_unmirrored_snapshot() const {
    return !is_suspended() && snapshot_sender_.has_unmirrored_snapshot();
  }
  [[nodiscard]] IntactValueFinder& get_value_finder() { return value_finder_; }
  // For a copy that was just forked from `parent`: takes over its part in the scrubs that the map lacks.
  void inherit_verdicts(const HostedRecordVolume& parent) {
    scrub_before_verdict_ = parent.scrub_before_verdict_;
    scrub_before_digest_ = parent.scrub_before_digest_;
    undecided_scrubs_ = parent.undecided_scrubs_;
  }

 private:
  [[nodiscard]] bool is_suspended() const {
    return is_outvoted_ || services_.unrecorded_scrubs.is_outvoted(volume_, get_disk());
  }
  // Whether a scrub result that this node's map lacks may have outvoted this copy.
  [[nodiscard]] bool may_be_outvoted(VolumeId volume) const;
  // Makes a misforked copy fetch a snapshot, once the controller has made it a syncing member.
  void reject_misforked_base();
  void handle_ownership(Mirror* mirror) override;
  bool try_handle_message(NodeId sender, wire::PeerMessage& message) override;
  void take_over_if_ready();
  // Null unless the takeover cannot finish.
  ReadOnlyOwner* find_read_only_owner();
  bool try_fill_gap(const GapEnd& end) override;
  std::optional<uint64_t> find_max_affected_version(uint64_t version) override;
  [[nodiscard]] VolumeState& get_state() const { return static_cast<VolumeState&>(get_state_machine()); }

  RecordVolumeServices& services_;
  const VolumeId volume_;
  SnapshotSender snapshot_sender_{get_node(), get_replication().get_replica(), get_state().get_snapshots(),
                                  services_.snapshot_leases};
  SnapshotReceiver snapshot_receiver_{get_node(), get_replication().get_replica(),
                                      get_state().get_snapshots(), services_.snapshot_leases,
                                      services_.scratch_ids};
  IntactValueFinder value_finder_{get_node().runtime, get_replication().get_replica()};
  // The latest in which this copy was named the owner.
  Tenure tenure_{};
  // That tenure's barrier has passed, and its mirror does not serve yet.
  std::optional<std::vector<wire::Commit>> unreleased_commits_;
  std::unique_ptr<GapFiller> gap_filler_;
  std::optional<AffectedAddFinder> affected_adds_;
  std::unique_ptr<VolumeOwner> owner_;
  // The takeover of `owner_` has begun.
  bool is_taking_over_ = false;
  std::unique_ptr<ReadOnlyOwner> read_only_owner_;
  bool was_emptied_after_verdict_ = false;
  // According to the map.
  bool is_outvoted_ = false;
  Epoch salvage_epoch_ = 0;
  // The epoch of the scrub that found this copy misforked, and the generation of its cells then.
  std::pair<Epoch, uint32_t> misforked_base_;
  // The map's scrub result when an owner of release 0.3.0 said that this copy is outvoted. It serves no scan
  // until the map has a later result.
  std::optional<wire::ScrubResult> scrub_before_verdict_;
  // The map's scrub result when this copy last sent a digest.
  std::optional<wire::ScrubResult> scrub_before_digest_;
  // The snapshots that this copy has digested since that result, except those of scrubs that it passed.
  std::set<SnapshotId> undecided_scrubs_;
  Lifetime lifetime_;
};

}  // namespace twinstore
