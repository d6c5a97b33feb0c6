#pragma once

#include "transaction/attempt_records.h"
#include "transaction/orphan_resolver.h"
#include "transaction/owner_context.h"

namespace twinstore {

// Who is waiting for a vote: a coordinator, or the owner of `volume` that resolves an orphan.
struct VoteRecipient {
  NodeId node = 0;
  VolumeId volume = 0;

  bool operator==(const VoteRecipient&) const = default;
};

// One volume's part of an attempt, at its owner, from its first message until its decision is applied.
// It takes locks, logs the prepare or a refusal, and holds the locks until the decision.
class Attempt final : public LockRequest {
 public:
  Attempt(OwnerContext& owner, AttemptId id, Timestamp start_timestamp);

  // Exactly one of these three starts the attempt.
  void prepare(std::unique_ptr<wire::Prepare> prepare);
  void inherit(const wire::Prepare& prepare);
  void refuse();

  // Refuses the attempt if it is waiting for locks.
  void stop_waiting();
  // Refuses the attempt if its prepare is not logged yet.
  void refuse_if_unprepared();
  void decide(const wire::Decision& decision);
  // Sends the coordinator a tentative vote, as soon as the prepare has its timestamp.
  void request_tentative_vote();
  void handle_tentative_decision(Timestamp commit_timestamp);
  void handle_applied_prepare();
  void handle_applied_decision();
  void handle_vote(const wire::Vote& vote);
  void resolve_soon();
  void tick(Time now);

  // Whether it is prepared, and other participants have left several seconds of queries unanswered.
  [[nodiscard]] bool is_blocked() const;
  // Whether its decision has waited unusually long for an earlier holder of one of its keys.
  [[nodiscard]] bool has_overdue_predecessor(Time now) const {
    return stage_ == Stage::kPrepared && deferred_decision_ && now >= timeout_time_;
  }

  void add_recipient(VoteRecipient recipient);
  // Those that have not been answered yet.
  auto take_recipients() { return std::exchange(recipients_, {}); }
  // Why the attempt was refused, in the fields of a vote; may be null.
  [[nodiscard]] const wire::Vote* find_refusal_reason() const {
    return records_ ? records_->find_refusal_reason() : nullptr;
  }

  void handle_grant() override;
  void handle_wound() override;
  void handle_contention() override;
  void handle_predecessor_release() override { log_deferred_decision(); }

 private:
  enum class Stage : uint8_t { kLocking, kLoading, kLogging, kPrepared, kDecided };

  void describe_locks();
  void finish_load();
  void log_prepare();
  void log_decision(wire::Decision decision);
  void log_deferred_decision();
  void send_tentative_vote();
  void query_participants(Time now);
  [[nodiscard]] bool has_timestamp() const { return stage_ == Stage::kLogging || stage_ == Stage::kPrepared; }
  [[nodiscard]] bool is_single_volume() const { return prepare_->participants_size() == 1; }

  OwnerContext& owner_;
  const AttemptId id_;
  const Timestamp start_timestamp_;
  Stage stage_ = Stage::kLocking;
  // Both are empty for a refusal of an attempt whose prepare never arrived.
  std::shared_ptr<wire::Prepare> prepare_;
  std::optional<AttemptRecords> records_;
  bool is_inherited_ = false;
  bool is_wounded_ = false;
  bool is_contended_ = false;
  bool needs_tentative_vote_ = false;
  // When waiting for locks ends; later, when resolution starts or repeats.
  Time timeout_time_{};
  // A decision that waits until the attempt is prepared and no other holds one of its keys before it.
  std::unique_ptr<wire::Decision> deferred_decision_;
  std::unique_ptr<OrphanResolver> resolver_;
  absl::InlinedVector<VoteRecipient, 1> recipients_;
};

}  // namespace twinstore
