#include "replication/in_flight_messages.h"

#include "common/memory_budget.h"

namespace twinstore {
namespace {

// Beyond this, only large messages are added. The transport's queues bound their number.
constexpr size_t kMaxEntryCount = 16384;
// Repetitions of smaller messages cost about as much as the requests that cause them.
constexpr size_t kMinTrackedBytes = 1024;
// The receiver may need this long to process a large message.
constexpr Duration kLargeMessageRetention = 1s;

// Their requests are repeated sooner than a saturated link's buffers drain.
bool is_owner_read_reply(wire::PeerMessage::KindCase kind) {
  return kind == wire::PeerMessage::kReadReply || kind == wire::PeerMessage::kOwnerScanReply;
}

}  // namespace

bool InFlightMessages::contains(const Id& id) {
  index_recent_entries();
  return entries_.contains(id) || held_ids_.contains(id);
}

void InFlightMessages::release_ids(std::span<const Id> ids) {
  for (const Id& id : ids) held_ids_.erase(held_ids_.find(id));
}

void InFlightMessages::index_recent_entries() {
  for (const auto& [id, entry] : recent_entries_) entries_[id] = entry;
  recent_entries_.clear();
}

void InFlightMessages::send_once(const Id& id, Lane lane, const wire::PeerMessage& message) {
  if (!contains(id)) send_message(id.receiver, {&id, 1}, lane, message);
}

void InFlightMessages::send_message(PeerId receiver, std::span<const Id> ids, Lane lane,
                                    const wire::PeerMessage& message) {
  const size_t backlog_bytes = transport_.get_queued_bytes(receiver, lane);
  const uint64_t start_offset = transport_.get_accepted_bytes(receiver, lane);
  transport_.send(receiver, lane, message);
  const size_t queued_bytes = transport_.get_queued_bytes(receiver, lane);
  const bool is_large = queued_bytes > backlog_bytes + MemoryBudget::kSmallBytes ||
                        message.message_fragment().total_bytes() > MemoryBudget::kSmallBytes;
  if (!is_large && entries_.size() + recent_entries_.size() >= kMaxEntryCount) return;
  const bool is_backlogged = queued_bytes > MemoryBudget::kSmallBytes;
  const uint64_t end_offset = transport_.get_accepted_bytes(receiver, lane);
  if (transport_.get_unacknowledged_bytes(receiver, lane) == 0) return;
  for (const Id& id : ids) {
    const bool is_read_reply = is_owner_read_reply(id.kind);
    if (!is_large && !is_backlogged && !is_read_reply && end_offset - start_offset < kMinTrackedBytes)
      continue;
    recent_entries_.emplace_back(
        id, Entry{.lane = lane,
                  .end_offset = end_offset,
                  .retention = is_large || (is_backlogged && is_read_reply) ? kLargeMessageRetention : 0ns,
                  .last_queued_time = runtime_.get_task_time()});
  }
}

bool InFlightMessages::has_ended(const Id& id, Entry& entry, Time now) const {
  const uint64_t later_bytes = transport_.get_accepted_bytes(id.receiver, entry.lane) - entry.end_offset;
  if (transport_.get_queued_bytes(id.receiver, entry.lane) > later_bytes) entry.last_queued_time = now;
  return now > entry.last_queued_time + entry.retention &&
         transport_.get_unacknowledged_bytes(id.receiver, entry.lane) <= later_bytes;
}

void InFlightMessages::tick() {
  const Time now = runtime_.now();
  for (auto entry = entries_.begin(); entry != entries_.end();)
    entry = has_ended(entry->first, entry->second, now) ? entries_.erase(entry) : std::next(entry);
  for (auto& [id, entry] : recent_entries_) {
    if (!has_ended(id, entry, now)) entries_[id] = entry;
  }
  recent_entries_.clear();
}

}  // namespace twinstore
