#pragma once

#include <absl/container/btree_set.h>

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
  using RecordPointer = std::unique_ptr<const wire::CommitRecord>;
  // Receives the outcome of a committed record, with its final durability.
  using CommitCallback = std::function<void(AttemptId, wire::StoredOutcome)>;

  CommitLog(const NodeContext& node, HybridClock& clock, VolumeId id, Mirror& mirror, CommitLogState& state,
            CommitCallback on_commit);
  ~CommitLog() override;

  // The record's timestamp exceeds that of every earlier record.
  void append(RecordPointer record);
  // Sends `volume` the attempt's decision again if it is committed. Returns false if it has no record.
  bool repeat_decision(AttemptId attempt, VolumeId volume);
  void handle_applied(const wire::Applied& applied);
  void handle_barrier(NodeId sender, wire::BarrierRequest request);
  void tick();

  [[nodiscard]] VolumeId get_id() const { return id_; }
  // It holds the records that are appended and not released.
  [[nodiscard]] CommitLogSpace& get_space() { return space_; }
  [[nodiscard]] const CommitLogSpace& get_space() const { return space_; }

 private:
  // A committed record that is not released.
  struct Delivery : CommittedRecord {
    using CommittedRecord::CommittedRecord;

    // The volumes that do not yet hold it as durably as the record says.
    absl::InlinedVector<VolumeId, 8> waiting_volumes;
    Time resend_time{};
    CommitLogSpace::Charge charge;
    // It is counted in the space's retained bytes.
    bool is_retained = false;
  };

  struct WaitingBarrier {
    NodeId sender = 0;
    wire::BarrierRequest request;
    // Of the last record that was appended when the request arrived.
    Timestamp timestamp = 0;
  };

  void commit_next_record() override;
  Delivery& start_delivery(RecordPointer record);
  void send_decision(const Delivery& delivery, const wire::CommitRecord::Part& part) const;
  void charge_record(const wire::CommitRecord& record);
  // Returns whether the record must stay although `volume` holds it in one site.
  bool retain_record(Delivery& delivery, VolumeId volume);
  void answer_barrier(NodeId sender, const wire::BarrierRequest& request) const;

  const NodeContext& node_;
  HybridClock& clock_;
  const VolumeId id_;
  const Mirror& mirror_;
  CommitLogState& state_;
  const CommitCallback on_commit_;
  CommandLog commands_;
  DurabilityTracker durability_{mirror_, state_.get_max_version()};
  // In log order.
  std::deque<RecordPointer> uncommitted_;
  std::deque<WaitingBarrier> barriers_;
  absl::btree_map<Timestamp, Delivery> deliveries_;
  // The parts that their volumes have not reported as committed. A volume's first is its floor.
  absl::btree_set<std::pair<VolumeId, Timestamp>> unapplied_;
  CommitLogSpace space_{node_.commit_limits};
};

}  // namespace twinstore
