#include "replication/in_flight_messages.h"

#include "common/memory_budget.h"

namespace twinstore {
namespace {

// Beyond this, only large messages are added. The transport's queues bound their number.
constexpr size_t kMaxEntryCount = 16384;
// The end of a message passes the kernel's and the network's buffers after it has left the transport's queue.
constexpr Duration kLargeMessageRetention = 1s;

// Their requests are repeated sooner than a saturated link's buffers drain.
bool is_owner_read_reply(wire::PeerMessage::KindCase kind) {
  return kind == wire::PeerMessage::kReadReply || kind == wire::PeerMessage::kOwnerScanReply;
}

}  // namespace

void InFlightMessages::send_once(const Id& id, Lane lane, wire::PeerMessage message) {
  if (!contains(id)) send_message(id.receiver, {&id, 1}, lane, std::move(message));
}

void InFlightMessages::send_message(PeerId receiver, std::span<const Id> ids, Lane lane,
                                    wire::PeerMessage message) {
  const size_t backlog_bytes = transport_.get_queued_bytes(receiver, lane);
  transport_.send(receiver, lane, std::move(message));
  const size_t queued_bytes = transport_.get_queued_bytes(receiver, lane);
  const bool is_large = queued_bytes > backlog_bytes + MemoryBudget::kSmallBytes;
  if (!is_large && (queued_bytes <= MemoryBudget::kSmallBytes || entries_.size() >= kMaxEntryCount)) return;
  for (const Id& id : ids) {
    entries_[id] = {.lane = lane,
                    .end_offset = transport_.get_accepted_bytes(receiver, lane),
                    .retention = is_large || is_owner_read_reply(id.kind) ? kLargeMessageRetention : 0ns,
                    .last_queued_time = runtime_.now()};
  }
}

void InFlightMessages::tick() {
  const Time now = runtime_.now();
  for (auto& [id, entry] : entries_) {
    const uint64_t later_bytes = transport_.get_accepted_bytes(id.receiver, entry.lane) - entry.end_offset;
    if (transport_.get_queued_bytes(id.receiver, entry.lane) > later_bytes) entry.last_queued_time = now;
  }
  std::erase_if(entries_, [now](const auto& item) {
    return now > item.second.last_queued_time + item.second.retention;
  });
}

}  // namespace twinstore
