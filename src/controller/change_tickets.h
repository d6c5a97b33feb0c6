#pragma once

#include <map>
#include <optional>

#include "common/ids.h"
#include "common/runtime.h"
#include "twinstore/wire/cluster.pb.h"

namespace twinstore {

// Administrative changes are not idempotent, and the network may delay or repeat them. A late one would
// revert what the operator has done since. Each change therefore needs a ticket from this controller process.
class ChangeTickets {
 public:
  ChangeTickets(Runtime& runtime, PeerId controller) : runtime_(runtime), controller_(controller) {}

  wire::ChangeTicket issue_ticket();
  // Returns the time until which the caller of `call` waits. Absent if that has passed, or if `call` may have
  // been accepted before. Such a call must get no refusal, which would tell its client to send it again.
  std::optional<Time> accept_call(const wire::AdminCall& call);

 private:
  Runtime& runtime_;
  const PeerId controller_;
  // Absent until the first ticket.
  std::optional<uint64_t> process_id_;
  // The expiry times of the accepted calls, by call id.
  std::map<uint64_t, Time> expiry_times_;
};

}  // namespace twinstore
