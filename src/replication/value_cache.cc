#include "replication/value_cache.h"

#include <xxhash.h>

#include "common/check.h"

namespace twinstore {
namespace {

constexpr Duration kStagedRetention = 30s;
constexpr size_t kMaxBytes = size_t{256} << 20;
// A committed value is needed again only if a new owner repeats its entry.
constexpr Duration kCommittedRetention = 2s;
constexpr size_t kMaxBytesWithCommitted = size_t{32} << 20;
static_assert(kCommittedRetention < kStagedRetention && kMaxBytesWithCommitted < kMaxBytes);

// Calls `edit` with each span, which returns whether it has changed it.
void edit_spans(ValueCache::Entries& entries, const auto& edit) {
  for (std::string& payload : entries) {
    if (!may_have_values(payload)) continue;
    SpannedEntry entry = decode_spanned_entry(payload).value();
    bool is_changed = false;
    for (ValueSpan& span : entry.spans) is_changed |= edit(span);
    if (is_changed) payload = entry.encode();
  }
}

}  // namespace

ValueCache::Item& ValueCache::renew_item(const ValueId& id, VolumeId volume, bool is_committed) {
  const auto [entry, is_new] = items_.try_emplace(id, Item{.volume = volume});
  Item& item = entry->second;
  byte_count_ += is_new ? id.size : 0;
  expiries_.erase({item.expiry, id});
  item.is_committed = is_committed;
  item.expiry = runtime_.now() + (is_committed ? kCommittedRetention : kStagedRetention);
  expiries_.emplace(item.expiry, id);
  return item;
}

size_t ValueCache::add_fragment(const wire::ValueFragment& fragment) {
  const ValueId id = decode_value_id(fragment.id());
  Item& item = renew_item(id, fragment.volume(), false);
  item.holders.insert(fragment.holders().begin(), fragment.holders().end());
  if (item.bytes) return id.size;
  std::string& received = item.received;
  if (fragment.offset() <= received.size() && received.size() < fragment.offset() + fragment.data().size()) {
    received.reserve(id.size);
    received.append(fragment.data(), received.size() - fragment.offset());
  }
  if (received.size() < id.size) return received.size();
  std::string bytes = std::exchange(received, {});
  if (bytes.size() != id.size || XXH3_64bits(bytes.data(), bytes.size()) != id.checksum) return 0;
  item.bytes = std::make_shared<const std::string>(std::move(bytes));
  return id.size;
}

Payload ValueCache::find_value(const ValueId& id) const {
  const auto found = items_.find(id);
  return found == items_.end() ? nullptr : found->second.bytes;
}

void ValueCache::add_members_as_holders(const ValueId& id) {
  const auto found = items_.find(id);
  if (found == items_.end()) return;
  for (const wire::Member& member : map_.get_volume(found->second.volume).config().members())
    found->second.holders.insert(map_.get_disk(member.disk()).node());
}

void ValueCache::omit_held_values(wire::Append& append, NodeId receiver) {
  add_lacking_values(append, receiver);
  edit_spans(*append.mutable_entries(), [&](ValueSpan& span) {
    if (span.bytes.empty() || !find_value(span.id) ||
        !renew_item(span.id, append.volume(), !span.is_staging()).holders.contains(receiver))
      return false;
    span.bytes = {};
    return true;
  });
}

void ValueCache::add_lacking_values(wire::Append& append, NodeId receiver) const {
  edit_spans(*append.mutable_entries(), [&](ValueSpan& span) {
    const Payload bytes = span.bytes.empty() ? find_value(span.id) : nullptr;
    if (!bytes || items_.at(span.id).holders.contains(receiver)) return false;
    TWINSTORE_PROBE("values.add_lacking_value");
    span.bytes = *bytes;
    return true;
  });
}

bool ValueCache::try_restore_values(wire::Append& append) {
  return try_restore_entries(append.volume(), *append.mutable_entries(), true);
}

bool ValueCache::try_restore_values(wire::FetchReply& reply) {
  return try_restore_entries(reply.volume(), *reply.mutable_entries(), false);
}

bool ValueCache::try_restore_entries(VolumeId volume, Entries& entries, bool is_sent_to_members) {
  bool is_complete = true;
  edit_spans(entries, [&](ValueSpan& span) {
    const bool is_omitted = span.bytes.empty();
    if (is_omitted && !find_value(span.id)) return is_complete = false;
    Item& item = renew_item(span.id, volume, !span.is_staging());
    if (!item.bytes) item.bytes = std::make_shared<const std::string>(span.bytes);
    if (is_sent_to_members && span.is_staging()) add_members_as_holders(span.id);
    span.bytes = *item.bytes;
    return is_omitted;
  });
  if (!is_complete) TWINSTORE_PROBE("values.lack_omitted_value");
  return is_complete;
}

void ValueCache::list_held_values(wire::Fetch& fetch) const {
  for (const auto& [id, item] : items_) {
    if (item.volume == fetch.volume() && item.bytes && !item.is_committed)
      fetch.add_held_values(encode_value_id(id));
  }
}

void ValueCache::tick() {
  while (!expiries_.empty()) {
    const auto [expiry, id] = *expiries_.begin();
    if (runtime_.now() < expiry &&
        byte_count_ <= (items_.at(id).is_committed ? kMaxBytesWithCommitted : kMaxBytes))
      return;
    byte_count_ -= id.size;
    items_.erase(id);
    expiries_.erase(expiries_.begin());
  }
}

ValueFilter make_fetch_filter(const wire::Fetch& fetch) {
  const auto held = std::make_shared<std::set<ValueId>>();
  for (const std::string& id : fetch.held_values()) held->insert(decode_value_id(id));
  return [held](const ValueSpan& span) { return held->insert(span.id).second; };
}

}  // namespace twinstore
