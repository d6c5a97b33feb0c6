#pragma once

#include "transaction/owner_context.h"
#include "transaction/vote_tally.h"

namespace twinstore {

// Derives the decision of a prepared attempt from its participants' votes, when no coordinator delivers it.
class OrphanResolver {
 public:
  static constexpr Duration kQueryInterval = 100ms;

  // The volume has committed `prepare`, which outlives this object.
  OrphanResolver(const OwnerContext& owner, const wire::Prepare& prepare);

  // Asks each participant that has not voted. Called every kQueryInterval.
  void send_queries();
  void add_vote(const wire::Vote& vote);

  // Null while votes are missing.
  [[nodiscard]] const wire::Decision* find_decision() const {
    return tally_.is_decided() ? &tally_.get_decision() : nullptr;
  }
  // Whether queries have been unanswered for longer than a failover takes.
  [[nodiscard]] bool is_blocked() const;

 private:
  const OwnerContext& owner_;
  const wire::Prepare& prepare_;
  VoteTally tally_;
  uint32_t query_round_count_ = 0;
};

}  // namespace twinstore
