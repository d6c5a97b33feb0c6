#pragma once

#include <deque>

#include "transaction/attempt_id.h"
#include "transaction/command_log.h"
#include "transaction/commit_log_space.h"
#include "transaction/commit_log_state.h"
#include "transaction/committed_record.h"
#include "transaction/durability_tracker.h"
#include "transaction/hybrid_clock.h"

namespace twinstore {

// The serving owner of a commit log. It appends records, delivers each to its volumes until they have
// committed it, and then releases it. It exists only once the owner's epoch start has committed (L3).
class CommitLog final : private CommitLogState::Observer {
 public:
  // Receives the outcome of a committed record, with its final durability.
  using CommitCallback = std::function<void(AttemptId, wire::StoredOutcome&)>;

  // A forwarded call whose entry node observes this log.
  struct ObservedCall {
    NodeId node = 0;
    uint64_t call_id = 0;
    wire::LockTiming lock_timing = {};
  };

  CommitLog(const NodeContext& node, HybridClock& clock, VolumeId id, Mirror& mirror, CommitLogState& state,
            CommitCallback on_commit);
  ~CommitLog() override;

  // The record's timestamp exceeds that of every earlier record. Its outcome is moved out.
  void append(wire::CommitRecord& record, std::optional<ObservedCall> call);
  // Sends `volume` the attempt's decision again if it is committed. Returns false if it has no record.
  bool repeat_decision(AttemptId attempt, VolumeId volume);
  void handle_applied(const wire::Applied& applied);
  // Call when the map has gained a split, before any further message.
  void follow_splits();
  void handle_barrier(NodeId sender, wire::BarrierRequest request);
  void tick();

  [[nodiscard]] VolumeId get_id() const { return id_; }
  // It holds the records that are appended and not released.
  [[nodiscard]] CommitLogSpace& get_space() { return space_; }
  [[nodiscard]] const CommitLogSpace& get_space() const { return space_; }

 private:
  // A part of the record, for the volume that voted or for one that was split off since.
  struct DeliveredPart {
    VolumeId volume = 0;
    Epoch vote_epoch = 0;
    bool stores_outcome = false;
    // False if the volume only checked conditions.
    bool is_written = false;
    // The volume has reported it as committed.
    bool is_applied = false;
    // The volume holds it as durably as the record says.
    bool is_durable = false;
  };

  // What the delivery of a record needs unless a message is lost. The record itself is only in the state.
  struct Delivery {
    explicit Delivery(const wire::CommitRecord& record);

    Timestamp timestamp;
    AttemptId attempt;
    CommitLogSpace::Charge charge;
    absl::InlinedVector<DeliveredPart, 8> parts;
    Time resend_time{};
    // The record's own label.
    v1::Durability max_durability;
    v1::Durability log_durability = v1::DURABILITY_UNSPECIFIED;
    bool is_failure;
    bool has_results;
    // It is counted in the space's retained bytes.
    bool is_retained = false;
  };

  struct UncommittedRecord {
    Delivery delivery;
    wire::StoredOutcome outcome;
    size_t outcome_cell_count = 0;
  };

  struct ObservedRecord {
    ObservedCall call;
    UncommittedRecord record;
  };

  struct WaitingBarrier {
    NodeId sender = 0;
    wire::BarrierRequest request;
    // Of the last record that was appended when the request arrived.
    Timestamp timestamp = 0;
  };

  void propose_entry(std::string commands);
  void send_pending_result(ObservedRecord observed, LogIndex index);
  void commit_next_record() override;
  Delivery& start_delivery(Delivery delivery);
  [[nodiscard]] CommittedRecord read_record(const Delivery& delivery) const;
  // These two read the record into `outcome` if that is empty and needed.
  void fill_decision(const Delivery& delivery, const DeliveredPart& part,
                     std::optional<CommittedOutcome>& outcome, wire::Decision& decision);
  void send_decision(const Delivery& delivery, const DeliveredPart& part,
                     std::optional<CommittedOutcome>& outcome);
  // Counts an appended record in the space, and in its volumes' floors.
  void track_record(const Delivery& delivery);
  // A part that was voted before a split may have keys of both volumes, so both must commit it (S3).
  void add_child_parts(Delivery& delivery);
  // Returns whether the record must stay although the volume of `part` holds it in one site.
  bool retain_record(Delivery& delivery, const DeliveredPart& part);
  void answer_barrier(NodeId sender, const wire::BarrierRequest& request) const;

  const NodeContext& node_;
  HybridClock& clock_;
  const VolumeId id_;
  Mirror& mirror_;
  CommitLogState& state_;
  const CommitCallback on_commit_;
  CommandLog commands_;
  DurabilityTracker durability_{mirror_, state_.get_max_version()};
  // In log order.
  std::deque<UncommittedRecord> uncommitted_;
  // Not yet proposed.
  std::vector<ObservedRecord> observed_;
  std::deque<WaitingBarrier> barriers_;
  // Of the committed records that are not released, in log order.
  std::vector<Delivery> deliveries_;
  // The records whose parts each volume has not reported as committed, in log order. The first is its floor.
  // They include uncommitted records, since an observer may decide a later one before this owner commits them
  // (P4).
  absl::flat_hash_map<VolumeId, std::deque<Timestamp>> unapplied_;
  CommitLogSpace space_{node_.commit_limits};
};

}  // namespace twinstore
