#pragma once

#include <memory>
#include <optional>
#include <string>

#include "twinstore/wire/peer.pb.h"

namespace twinstore::sim {

// For a network fault between all processes. Selects the decisions of the latest attempt of `transaction_id`.
inline auto make_decision_selector(std::string transaction_id) {
  return [transaction_id = std::move(transaction_id),
          attempt = std::make_shared<std::optional<uint64_t>>()](const wire::PeerMessage& message) {
    if (message.lock().transaction_id() == transaction_id) *attempt = message.lock().attempt_id();
    return message.has_decision() && message.decision().attempt_id() == *attempt;
  };
}

}  // namespace twinstore::sim
