#include "controller/change_tickets.h"

#include <algorithm>

namespace twinstore {
namespace {

// Bounds `expiry_times_`, whatever the callers' timeouts are.
constexpr Duration kMaxTicketLifetime = 10s;

}  // namespace

wire::ChangeTicket ChangeTickets::issue_ticket() {
  if (!process_id_) process_id_ = runtime_.generate_random();
  wire::ChangeTicket ticket;
  ticket.set_controller(controller_);
  ticket.set_process_id(*process_id_);
  ticket.set_issue_time_ns(runtime_.now() / 1ns);
  return ticket;
}

std::optional<Time> ChangeTickets::accept_call(const wire::AdminCall& call) {
  const Time now = runtime_.now();
  std::erase_if(expiry_times_, [now](const auto& entry) { return entry.second <= now; });
  const wire::ChangeTicket& ticket = call.ticket();
  // The caller measured its timeout from a later moment, so the ticket expires first.
  const Time expiry_time =
      ticket.issue_time_ns() * 1ns + std::min<Duration>(ticket.timeout_ms() * 1ms, kMaxTicketLifetime);
  if (ticket.process_id() == process_id_ && now < expiry_time &&
      expiry_times_.emplace(call.call_id(), expiry_time).second)
    return expiry_time;
  return std::nullopt;
}

}  // namespace twinstore
