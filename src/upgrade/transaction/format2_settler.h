#pragma once

#include <map>
#include <set>

#include "transaction/owner_context.h"

namespace twinstore {

// Migrates a volume from disk format 2, in which an attempt is committed exactly if all its participants
// logged their prepares. Nothing logs prepares any more, so every serving owner's answer is final.
class Format2Settler {
 public:
  explicit Format2Settler(OwnerContext& owner);

  // Whether every prepare of the volume has its decision.
  [[nodiscard]] bool is_settled() const;
  // Once settled: logs the aborts, and returns the commits, which the caller logs.
  std::vector<wire::Commit> log_decisions();

  void handle_query(NodeId sender, const wire::Format2Query& query) const;
  void handle_answer(const wire::Format2Answer& answer);
  void tick(Time now);

 private:
  struct Tally {
    wire::Format2Decision decision;
    // The decision is final once this is empty.
    std::set<VolumeId> missing_volumes;
  };

  void add_answer(Tally& tally, VolumeId volume, const wire::Format2Answer::Attempt& answer) const;
  [[nodiscard]] const Format2Attempts& get_attempts() const { return owner_.state.get_format2_attempts(); }

  OwnerContext& owner_;
  // By attempt id.
  std::map<uint64_t, Tally> tallies_;
  // The participants that have logged the decision of an attempt, and so never ask for it again.
  std::set<std::pair<uint64_t, VolumeId>> finished_participants_;
  bool has_forgotten_commits_ = false;
  Time next_query_time_{};
};

}  // namespace twinstore
