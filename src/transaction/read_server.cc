#include "transaction/read_server.h"

#include <algorithm>

#include "common/check.h"
#include "transaction/owner_call.h"

namespace twinstore {
namespace {

// Beyond this, new reads are dropped; their coordinators resend them.
constexpr size_t kMaxPendingReadCount = 16384;
// Per request, so that an oversized one is noticed before much of it is in memory.
constexpr int kMaxActiveKeyCount = 4;
constexpr size_t kMaxQueuedBulkBytes = size_t{32} << 20;
// Counters' adds pass a waiting read of a lower priority, and may never leave the key without a holder.
constexpr Duration kPromotionDelay = 100ms;
constexpr auto kCounterPriority = static_cast<uint32_t>(WorkClass::kCounter);

}  // namespace

InFlightMessages::Id ReadServer::make_reply_id(ReadId id) const {
  return {id.first, wire::PeerMessage::kReadReply, owner_.volume, id.second};
}

void ReadServer::handle_read(NodeId sender, wire::Read& read, bool are_sums_final) {
  // The coordinator has given up the read.
  if (read.keys().empty()) {
    if (const auto entry = reads_.find({sender, read.read_id()}); entry != reads_.end())
      entry->second.is_refused = true;
    return owner_.node.link.cancel_message(make_reply_id({sender, read.read_id()}));
  }
  if (reads_.size() >= kMaxPendingReadCount) return;
  if (read.is_repeated() && owner_.node.in_flight.contains(make_reply_id({sender, read.read_id()}))) return;
  if (are_sums_final && !read.is_repeated() && try_answer_at_once(sender, read)) return;
  const auto [entry, is_new] = reads_.try_emplace({sender, read.read_id()});
  // The first copy of a resent read is still in progress, and answers both.
  if (!is_new) return;
  PendingRead& pending = entry->second;
  pending.id = entry->first;
  pending.expiry = owner_.node.runtime.get_task_time() + read.timeout_ms() * 1ms;
  pending.request = std::move(read);
  pending.are_sums_final = are_sums_final;
  pending.rank = {pending.request.priority(), owner_.clock.generate_timestamp(), pending.request.read_id()};
  pending.memory = owner_.node.memory.make_reservation(static_cast<WorkClass>(pending.request.priority()));
  advance_read(pending);
}

bool ReadServer::try_answer_at_once(NodeId sender, const wire::Read& read) {
  if (read.priority() != kCounterPriority || read.keys_size() > kMaxActiveKeyCount) return false;
  constexpr size_t kMaxRecordBytes = MemoryBudget::kSmallBytes / kMaxActiveKeyCount;
  wire::PeerMessage& message = owner_.node.reset_message(wire::PeerMessage::kReadReply);
  wire::ReadReply& reply = *message.mutable_read_reply();
  for (const std::string& key : read.keys()) {
    if (key.front() == kExpiringKeyPrefix || owner_.locks.is_in_use(key) ||
        !owner_.records.try_read(key, kMaxRecordBytes, *reply.add_records()))
      return false;
  }
  if (!owner_.node.leases.has_leases(owner_.mirror.get_config())) return false;
  reply.set_volume(owner_.volume);
  reply.set_read_id(read.read_id());
  const InFlightMessages::Id reply_id = make_reply_id({sender, read.read_id()});
  const LinkScheduler::Route route{sender, Lane::kData, WorkClass::kCounter, read.office_hash(),
                                   owner_.node.runtime.get_task_time() + read.timeout_ms() * 1ms};
  if (!owner_.node.link.has_room(route, message)) return false;
  owner_.node.link.send_message(route, {&reply_id, 1}, message);
  return true;
}

void ReadServer::advance_read(PendingRead& read) {
  if (std::exchange(read.is_advancing, true)) return;
  wire::ReadReply& reply = *read.message.mutable_read_reply();
  while (read.active_count < kMaxActiveKeyCount && reply.records_size() < read.request.keys_size() &&
         read.bytes <= kMaxRequestBytes && !read.is_refused && !read.is_disk_busy) {
    KeyRead& key = read.keys.emplace_back(*this, read, reply.records_size());
    reply.add_records();
    ++read.active_count;
    key.rank = read.rank;
    key.is_brief = true;
    lock_key(key);
  }
  read.is_advancing = false;
  if (read.active_count == 0 && try_reply(read)) reads_.erase(ReadId{read.id});
}

void ReadServer::lock_key(KeyRead& key) {
  key.add_lock(key.read.request.keys(key.index), LockMode::kShared);
  if (owner_.locks.acquire(key)) return read_key(key);
  if (key.rank.priority == kCounterPriority) return;
  key.promotion_time = owner_.node.runtime.now() + kPromotionDelay;
  key.read.promotion_time = std::min(key.read.promotion_time, *key.promotion_time);
}

void ReadServer::promote_keys(PendingRead& read, Time now) {
  read.promotion_time = Time::max();
  read.is_advancing = true;
  for (KeyRead& key : read.keys) {
    if (!key.promotion_time) continue;
    if (now < *key.promotion_time) {
      read.promotion_time = std::min(read.promotion_time, *key.promotion_time);
      continue;
    }
    TWINSTORE_PROBE("read.promote_key");
    key.promotion_time.reset();
    owner_.locks.release(key);
    key.rank.priority = kCounterPriority;
    lock_key(key);
  }
  read.is_advancing = false;
  advance_read(read);
}

void ReadServer::read_key(KeyRead& key) {
  PendingRead& read = key.read;
  key.promotion_time.reset();
  const auto work_class =
      key.is_reread ? WorkClass::kCounter : static_cast<WorkClass>(read.request.priority());
  // Reads that wait for their disk would block writes for as long as they overlap. The grant has ordered this
  // one after the earlier writes, and any later value that it finds is committed.
  auto release_lock = read.lifetime.bind([this, &key, is_reread = key.is_reread] {
    if (is_reread) return;
    key.keeps_lock = false;
    owner_.locks.release(key);
  });
  key.keeps_lock = true;
  if (owner_.records.get_recent_write_bytes(read.request.keys(key.index)) > MemoryBudget::kSmallBytes) {
    release_lock();
    // One task can start or grant hundreds of reads, and their copies of the value would delay heartbeats.
    owner_.node.runtime.post_background(
        work_class, read.lifetime.bind([this, &key, work_class] { read_record(key, work_class); }));
  } else if (work_class == WorkClass::kCounter) {
    // A cached integer is read inline under the lock, and so needs no reread.
    read_record(key, work_class);
    release_lock();
  } else {
    release_lock();
    read_record(key, work_class);
  }
}

void ReadServer::read_record(KeyRead& key, WorkClass work_class) {
  PendingRead& read = key.read;
  const std::string& name = read.request.keys(key.index);
  if (work_class == WorkClass::kCounter &&
      owner_.records.is_disk_busy(read.expiry - owner_.node.runtime.get_task_time()) &&
      owner_.records.needs_disk_read(name)) {
    TWINSTORE_PROBE("read.refuse_for_disk_backlog");
    read.is_disk_busy = true;
    return finish_key(key);
  }
  owner_.records.read(name, work_class, read.lifetime.bind([this, &key, &read](v1::Record record) {
    // Without the lock, an integer may lack an add below its version (C8). It is cached now.
    if (record.value().has_integer() && !key.keeps_lock) {
      key.is_reread = true;
      return lock_key(key);
    }
    if (is_value_damaged(record)) {
      const std::string& damaged_key = read.request.keys(key.index);
      read.message.mutable_read_reply()->set_damaged_key(damaged_key);
      // With `damaged_key`, it tells the coordinator that the value may still be repaired.
      read.is_disk_busy = read.is_disk_busy || !owner_.store.is_value_lost(owner_.volume, damaged_key);
      read.is_refused = true;
    }
    read.bytes += record.value().text().size() + record.value().data().size();
    read.is_refused = read.is_refused || !read.memory.try_resize(read.bytes);
    if (!read.is_refused) *read.message.mutable_read_reply()->mutable_records(key.index) = std::move(record);
    finish_key(key);
  }),
                      read.lifetime.make_token());
}

void ReadServer::finish_key(KeyRead& key) {
  owner_.locks.release(key);
  --key.read.active_count;
  advance_read(key.read);
}

bool ReadServer::try_reply(PendingRead& read) {
  const wire::VolumeConfig& config = owner_.mirror.get_config();
  if (!owner_.node.leases.has_leases(config)) {
    TWINSTORE_PROBE("read.wait_for_lease");
    return false;
  }
  wire::ReadReply& reply = *read.message.mutable_read_reply();
  const auto is_sum = [](const v1::Record& record) { return record.value().has_integer(); };
  if (!read.are_sums_final && std::ranges::any_of(reply.records(), is_sum)) return true;
  reply.set_volume(owner_.volume);
  reply.set_read_id(read.request.read_id());
  for (int index = 0; index < reply.records_size(); ++index) {
    if (read.request.keys(index).front() != kExpiringKeyPrefix) continue;
    // The coordinator judges an outcome from before disk format 5 by the restores in its map.
    read.message.set_required_revision(owner_.node.map.get_revision());
    if (std::optional<wire::StoredOutcome> outcome = decode_outcome(reply.records(index))) {
      settle_durability(*outcome, owner_.durability);
      reply.mutable_records(index)->mutable_value()->set_data(outcome->SerializeAsString());
    }
  }
  const NodeId coordinator = read.id.first;
  read.message.set_work_class(read.request.priority());
  const auto priority = static_cast<WorkClass>(read.request.priority());
  LinkScheduler::Route route{coordinator, choose_reply_lane(owner_.node, coordinator, priority, read.bytes),
                             priority, read.request.office_hash(), read.expiry};
  if (is_bulk_lane(route.lane) &&
      owner_.node.transport.get_queued_bytes(coordinator, route.lane) > kMaxQueuedBulkBytes)
    read.is_refused = true;
  if (!read.is_refused && !owner_.node.link.has_room(route, read.message)) {
    TWINSTORE_PROBE("read.refuse_for_link_backlog");
    read.is_refused = true;
    reply.set_is_link_busy(true);
  }
  if (read.bytes > kMaxRequestBytes || read.is_refused || read.is_disk_busy) {
    route.lane = Lane::kData;
    reply.clear_records();
    reply.set_is_too_large(read.bytes > kMaxRequestBytes);
    reply.set_is_busy(read.is_refused);
    reply.set_is_disk_busy(read.is_disk_busy);
  }
  const InFlightMessages::Id reply_id = make_reply_id(read.id);
  owner_.node.link.send_message(route, {&reply_id, 1}, read.message);
  return true;
}

void ReadServer::tick(Time now) {
  // Releasing one read's locks can finish others, so each step looks its successor up again.
  for (auto entry = reads_.begin(); entry != reads_.end();) {
    const ReadId id = entry->first;
    PendingRead& read = entry->second;
    if (now >= read.expiry) {
      read.is_advancing = true;
      for (KeyRead& key : read.keys) owner_.locks.release(key);
      reads_.erase(id);
    } else if (now >= read.promotion_time) {
      promote_keys(read, now);
    } else if (read.active_count == 0 && try_reply(read)) {
      reads_.erase(id);
    }
    entry = reads_.upper_bound(id);
  }
}

}  // namespace twinstore
