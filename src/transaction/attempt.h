#pragma once

#include "transaction/attempt_id.h"
#include "transaction/attempt_records.h"
#include "transaction/commit_writer.h"

namespace twinstore {

// One volume's part of an attempt, at its owner. It takes locks, checks the records and votes, all in memory.
// Once it has voted it holds the locks until its commit log decides, however long that takes (L4).
class Attempt final : public LockRequest {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    // The attempt holds nothing any more. It must not be destroyed during this call.
    virtual void handle_finished_attempt(AttemptId id) = 0;
  };

  Attempt(OwnerContext& owner, CommitWriter& writer, Listener& listener, NodeId coordinator,
          wire::Lock&& lock);

  void start();
  // Repeats the vote if there is one. Otherwise `stops_waiting` refuses an attempt that waits for locks.
  void handle_probe(bool stops_waiting);
  void handle_decision(wire::Decision& decision);
  void tick(Time now);

  [[nodiscard]] VolumeId get_log() const { return lock_.log(); }
  // Whether it has voted with a timestamp up to `timestamp`.
  [[nodiscard]] bool has_voted_by(Timestamp timestamp) const {
    return timestamp_ != 0 && timestamp_ <= timestamp;
  }
  // Whether it has waited for its decision for longer than a failover takes.
  [[nodiscard]] bool is_blocked(Time now) const;
  // Whether its decision has waited unusually long for an earlier holder of one of its keys.
  [[nodiscard]] bool has_overdue_predecessor(Time now) const;

  void handle_grant() override;
  void handle_wound() override;
  void handle_contention() override;
  void handle_predecessor_release() override { write_if_ordered(); }

 private:
  enum class Stage : uint8_t { kWaitingForCredit, kLocking, kChecking, kVoted, kCommitted, kFinished };

  void finish_check();
  void send_approval() const;
  void send_notice(wire::HolderNotice::Kind kind) const;
  void refuse(wire::Vote vote);
  void set_retry_delay(wire::Vote& refusal);
  void end_lock_wait();
  void write_if_ordered();
  void finish();

  OwnerContext& owner_;
  CommitWriter& writer_;
  Listener& listener_;
  const NodeId coordinator_;
  wire::Lock lock_;
  AttemptRecords records_;
  StagedValueSet::Pins value_pins_;
  Stage stage_ = Stage::kWaitingForCredit;
  // Of the vote.
  Timestamp timestamp_ = 0;
  // Of the vote; unspecified if it writes nothing.
  v1::Durability durability_ = v1::DURABILITY_UNSPECIFIED;
  bool is_wounded_ = false;
  bool is_contended_ = false;
  // When it arrived, and later when it voted.
  Time start_time_;
  // Set while it waits for locks.
  std::optional<Time> wait_start_time_;
  Duration lock_wait_{};
  Time query_time_{};
  // The log's tenure when it was last asked.
  Tenure queried_tenure_;
  // From the decision until no other attempt holds one of its keys before it.
  struct {
    Timestamp timestamp = 0;
    Timestamp floor = 0;
    std::string outcome;
  } decision_;
};

// Fails if a restore forbids a mutation of `lock`. Call it while the locks are held.
Result<> check_restores(const ClusterMap& map, const wire::Lock& lock);

// Completes `vote` with its addresses.
void send_vote(const OwnerContext& owner, NodeId coordinator, VolumeId log, AttemptId attempt,
               wire::Vote vote);

}  // namespace twinstore
