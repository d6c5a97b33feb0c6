#pragma once

#include <map>
#include <vector>

#include "common/runtime.h"
#include "transaction/attempt_id.h"
#include "twinstore/wire/peer.pb.h"

namespace twinstore {

// The attempts that entry nodes have begun for one coordinator, until their plans arrive. Their votes and
// wounds take other connections than the plans, and may come first.
class EarlyAttempts {
 public:
  // Keeps `message` for try_adopt(), unless `attempt` can no longer be adopted.
  void hold_message(AttemptId attempt, wire::PeerMessage message, Time now);
  // Returns the held messages, or nothing if `attempt` was adopted or aborted before (P2).
  std::optional<std::vector<wire::PeerMessage>> try_adopt(AttemptId attempt);
  // Call before aborting an unknown attempt.
  void forbid_adoption(AttemptId attempt);
  void remove_expired(Time now);

 private:
  struct HeldMessages {
    Time expiry;
    std::vector<wire::PeerMessage> messages;
  };

  [[nodiscard]] bool can_adopt(AttemptId attempt) const;

  // By the series of an attempt id. No attempt up to that id is adopted.
  std::map<uint64_t, AttemptId> watermarks_;
  std::map<AttemptId, HeldMessages> held_;
};

}  // namespace twinstore
