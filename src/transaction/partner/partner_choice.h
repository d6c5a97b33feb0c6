#pragma once

#include <map>

#include "replication/context.h"
#include "transaction/partner/contended_keys.h"

namespace twinstore {

// Chooses the transactions of this node that another node's commit log coordinates better. That is its
// partner's for volumes of the other site. For an overwrite of a hot key it is the log at the key's owner,
// because each such write holds up the next for a round trip between that owner and its coordinator.
class PartnerChoice {
 public:
  explicit PartnerChoice(const NodeContext& context) : context_(context) {}

  // Returns 0 if this node's own log is the best coordinator of `plan`. A log in the other site is a partner.
  [[nodiscard]] VolumeId find_better_log(const wire::TransactionPlan& plan, WorkClass priority);
  void record_transaction(const wire::TransactionPlan& plan, WorkClass priority,
                          const wire::LockTiming& timing);
  void tick(Time now) { contended_keys_.tick(now); }

 private:
  [[nodiscard]] bool is_eligible(const wire::TransactionPlan& plan, WorkClass priority) const;
  void update_logs();

  const NodeContext& context_;
  ContendedKeys contended_keys_;
  // In the map of `revision_`: the other nodes' logs that may be chosen, and the usual partner's, or 0.
  std::map<NodeId, VolumeId> logs_by_node_;
  VolumeId partner_log_ = 0;
  Revision revision_ = 0;
};

}  // namespace twinstore
