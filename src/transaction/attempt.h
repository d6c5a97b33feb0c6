#pragma once

#include "transaction/owner_context.h"
#include "transaction/record_operation.h"
#include "transaction/vote_tally.h"

namespace twinstore {

// Who is waiting for a vote: a coordinator, or the owner of `volume` that resolves an orphan.
struct VoteRecipient {
  NodeId node = 0;
  VolumeId volume = 0;

  bool operator==(const VoteRecipient&) const = default;
};

// One volume's part of an attempt, at its owner, from its first message until its decision is applied.
// It takes locks, checks the conditions, logs the prepare or a refusal, and holds the locks until the
// decision. If no decision arrives, it derives one from the other participants' votes.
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
  [[nodiscard]] const wire::Vote* find_refusal_reason() const { return refusal_reason_.get(); }

  void handle_grant() override;
  void handle_wound() override;
  void handle_contention() override;
  void handle_predecessor_release() override { log_deferred_decision(); }

 private:
  enum class Stage : uint8_t { kLocking, kLoading, kLogging, kPrepared, kDecided };

  void describe_locks(bool is_inherited);
  void load_records();
  void finish_load();
  void check_condition(const RecordOperation& condition, v1::Record record);
  void check_adds();
  void log_prepare();
  void log_decision(wire::Decision decision);
  void log_deferred_decision();
  void send_tentative_vote();
  void query_participants(Time now);
  void send_query(VolumeId volume);
  wire::Vote& get_refusal_reason();
  [[nodiscard]] bool has_timestamp() const { return stage_ == Stage::kLogging || stage_ == Stage::kPrepared; }
  [[nodiscard]] bool is_single_volume() const { return prepare_->participants_size() == 1; }

  OwnerContext& owner_;
  const AttemptId id_;
  const Timestamp start_timestamp_;
  Stage stage_ = Stage::kLocking;
  // Null for a refusal of an attempt whose prepare never arrived.
  std::shared_ptr<wire::Prepare> prepare_;
  std::vector<RecordOperation> adds_;
  std::string outcome_key_;
  bool is_inherited_ = false;
  bool is_wounded_ = false;
  bool is_contended_ = false;
  bool needs_tentative_vote_ = false;
  bool has_begun_adds_ = false;
  int pending_load_count_ = 0;
  uint32_t query_round_count_ = 0;
  // When waiting for locks ends; later, when resolution starts or repeats.
  Time timeout_time_{};
  std::unique_ptr<wire::Vote> refusal_reason_;
  size_t conflict_bytes_ = 0;
  // A decision that waits until the attempt is prepared and no other holds one of its keys before it.
  std::unique_ptr<wire::Decision> deferred_decision_;
  std::unique_ptr<VoteTally> tally_;
  // Set once it is decided to commit.
  std::optional<WriteList> writes_;
  absl::InlinedVector<VoteRecipient, 1> recipients_;
  Lifetime lifetime_;
};

// The vote of a volume that has committed `prepare`.
wire::Vote make_prepared_vote(const wire::Prepare& prepare, v1::Durability durability);

}  // namespace twinstore
