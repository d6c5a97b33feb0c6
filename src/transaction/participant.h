#pragma once

#include <absl/container/btree_map.h>

#include "transaction/attempt.h"

namespace twinstore {

// An owner's side of the commit protocol: its attempts in progress. A vote needs no lease, because a commit
// log appends it only while the voter is the owner in its map, and a successor asks that log first.
class Participant final : private Attempt::Listener {
 public:
  Participant(OwnerContext& owner, CommitWriter& writer) : owner_(owner), writer_(writer) {}

  void handle_lock(wire::Lock& lock);
  void handle_probe(NodeId sender, const wire::LockProbe& probe);
  void handle_decision(wire::Decision& decision);
  void tick(Time now);

  // Whether an attempt that voted with a timestamp up to `timestamp` is not yet aborted or logged.
  [[nodiscard]] bool has_undecided(Timestamp timestamp) const;
  // Whether an attempt that `log` decides may yet vote or write.
  [[nodiscard]] bool has_attempt_of(VolumeId log) const;
  // As of the last tick; see Attempt::is_blocked().
  [[nodiscard]] uint32_t get_blocked_count() const { return blocked_count_; }

 private:
  void handle_finished_attempt(AttemptId id) override { finished_.push_back(id); }
  void remove_finished_attempts();
  Attempt* find_attempt(uint64_t id);

  OwnerContext& owner_;
  CommitWriter& writer_;
  absl::btree_map<AttemptId, std::unique_ptr<Attempt>> attempts_;
  std::vector<AttemptId> finished_;
  uint32_t blocked_count_ = 0;
};

}  // namespace twinstore
