#pragma once

#include <absl/container/btree_map.h>

#include "transaction/commit_log.h"
#include "transaction/owner_call.h"
#include "transaction/partner/early_attempts.h"

namespace twinstore {

using SharedPlan = std::shared_ptr<const wire::TransactionPlan>;

// Runs transactions on one commit log, for as long as this node serves it. An attempt locks its keys at their
// owners, and commits by appending one record. Only this coordinator, or its successor, ends an attempt (L4).
class CommitCoordinator {
 public:
  using ResultCallback = std::function<void(wire::CommitResult)>;

  CommitCoordinator(const NodeContext& context, HybridClock& clock, VolumeId log, Mirror& mirror,
                    CommitLogState& state);

  // `done` runs by the deadline, possibly inline, unless the coordinator is destroyed first. It may run
  // before that with CommitResult.is_delayed.
  void commit(RequestContext request, SharedPlan plan, ResultCallback done);
  // Like commit(). It adopts the attempt that `entry_node` has begun, if that is still safe.
  void commit_as_partner(RequestContext request, NodeId entry_node, wire::ForwardedCommit& forwarded,
                         ResultCallback done);
  void handle_vote(wire::Vote& vote);
  void handle_notice(const wire::HolderNotice& notice);
  // Also call after a map change.
  void tick();

  [[nodiscard]] CommitLog& get_log() { return log_; }

 private:
  enum class Stage : uint8_t { kDelayed, kWaitingForSpace, kLocking, kAppended };

  struct Part {
    VolumeId volume = 0;
    const wire::Lock* lock = nullptr;
    OwnerCall call;
    // Of the owner that voted.
    std::optional<Tenure> tenure;
    Epoch vote_epoch = 0;
    bool is_contended = false;
  };

  struct Transaction {
    RequestContext request;
    SharedPlan plan;
    ResultCallback done;
    std::optional<CommitLog::ObservedCall> observed_call;
    // The vote that is stored as the outcome. After a failed condition, a second attempt takes only the id's
    // locks for that.
    std::unique_ptr<wire::Vote> failure;
    bool locks_adds_exclusively = false;
    // Where an attempt last waited for locks until its timeout; 0 if none has.
    VolumeId locked_volume = 0;
    // When its first attempt began.
    std::optional<Time> start_time;
    // The duration is set at the append.
    wire::LockTiming lock_timing;

    // The rest is about the current attempt.
    AttemptId attempt{};
    // LockTiming.wait_us at its start.
    uint32_t earlier_wait_us = 0;
    Stage stage = Stage::kWaitingForSpace;
    // Sorted by volume.
    absl::InlinedVector<Part, 8> parts;
    size_t missing_vote_count = 0;
    // It holds this space in the log while it is locking.
    CommitLogSpace::Charge charge;
    bool is_wounded = false;
    v1::CommitResponse response;
    // The first vote with an error. It becomes `failure` once every volume has voted.
    std::unique_ptr<wire::Vote> failed_add;
    Timestamp timestamp = 0;

    [[nodiscard]] Part* find_part(VolumeId volume);
  };
  using TransactionPointer = std::unique_ptr<Transaction>;

  // Returns null if the transaction is refused.
  Transaction* add_attempt(TransactionPointer transaction, AttemptId id);
  void start_attempt(TransactionPointer transaction);
  // Starts the attempt after `delay`, during which it holds nothing.
  void delay_attempt(TransactionPointer transaction, Duration delay);
  // For a transaction whose record has not committed.
  void send_result(Transaction& transaction, wire::CommitResult result) const;
  // Returns false if the attempt must wait for space. The Locks of `locked_volumes` have been sent.
  bool try_locking(Transaction& transaction, std::span<const VolumeId> locked_volumes = {});
  // For a vote or a wound of an unknown attempt.
  void hold_if_early(AttemptId attempt, const std::function<void(wire::PeerMessage&)>& fill_message);
  [[nodiscard]] const Part* find_part_without_room(const Transaction& transaction) const;
  void free_reserved_space(const Transaction& transaction);
  void send_probe(const Transaction& transaction, Part& part);
  void send_decision(AttemptId attempt, VolumeId volume, Timestamp tentative_timestamp) const;
  [[nodiscard]] bool has_current_owners(const Transaction& transaction) const;
  void append_record(Transaction& transaction);
  void handle_commit(AttemptId attempt, wire::StoredOutcome& outcome);
  // Ends the current attempt, which is aborted unless it was appended.
  TransactionPointer end_attempt(Transaction& transaction);
  void retry_attempt(TransactionPointer transaction, const Error& error);
  void handle_refusal(TransactionPointer transaction, wire::Vote& vote);
  [[nodiscard]] Result<> check_progress(const Transaction& transaction, Time now) const;
  void tick_transaction(Transaction& transaction, Time now);

  const NodeContext& context_;
  HybridClock& clock_;
  const Mirror& mirror_;
  CommitLog log_;
  uint64_t next_attempt_;
  absl::btree_map<AttemptId, TransactionPointer> attempts_;
  EarlyAttempts early_attempts_;
  // Reused, so that its buffers are allocated once.
  wire::CommitRecord record_;
  Lifetime lifetime_;
};

wire::CommitResult make_failed_result(const Error& error);

}  // namespace twinstore
