#pragma once

#include "replication/context.h"
#include "transaction/attempt_id.h"

namespace twinstore {

// What all Locks of one attempt have in common.
struct AttemptHeader {
  AttemptId attempt{};
  VolumeId log = 0;
  WorkClass priority = WorkClass::kCounter;
  Time deadline{};
};

// Returns the node's reused message with the Lock for `part` of `plan`. It names the tenure that the log has
// in the node's map.
wire::PeerMessage& make_lock_message(const NodeContext& context, const AttemptHeader& header,
                                     const wire::TransactionPlan& plan, const wire::Lock& part);

}  // namespace twinstore
