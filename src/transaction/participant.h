#pragma once

#include <absl/container/btree_map.h>

#include "transaction/attempt.h"

namespace twinstore {

// An owner's side of the commit protocol. Every vote that it sends states what the volume's log has
// committed, so a vote stays true across a change of owner and needs no lease.
class Participant final : private VolumeState::Observer {
 public:
  // Takes over the attempts that earlier owners prepared.
  explicit Participant(OwnerContext& owner);
  ~Participant() override;

  void handle_prepare(NodeId sender, std::unique_ptr<wire::Prepare> prepare);
  void handle_probe(NodeId sender, const wire::PrepareProbe& probe);
  void handle_decision(const wire::Decision& decision);
  void handle_query(NodeId sender, const wire::VoteQuery& query);
  void handle_vote(const wire::Vote& vote);
  void tick(Time now);
  // As of the last tick; see Attempt::is_blocked().
  [[nodiscard]] uint32_t get_blocked_count() const { return blocked_count_; }

 private:
  std::shared_ptr<const wire::Prepare> take_logged_prepare() override;
  void handle_applied_prepare(const wire::Prepare& prepare) override;
  void handle_applied_decision(const wire::Decision& decision) override;

  // Sends the vote once it is committed. Returns false if the attempt is unknown.
  bool subscribe_to_vote(AttemptId id, VoteRecipient recipient, bool stops_waiting);
  // Returns false if the log has committed nothing about the attempt.
  bool send_committed_vote(AttemptId id, VoteRecipient recipient);
  void send_vote(AttemptId id, VoteRecipient recipient, wire::Vote vote);
  Attempt* find_attempt(AttemptId id);
  Attempt& add_attempt(AttemptId id, Timestamp start_timestamp);
  [[nodiscard]] bool can_accept_prepare() const;
  [[nodiscard]] bool is_expired(Timestamp start_timestamp) const;

  OwnerContext& owner_;
  absl::btree_map<AttemptId, std::unique_ptr<Attempt>> attempts_;
  uint32_t blocked_count_ = 0;
};

}  // namespace twinstore
