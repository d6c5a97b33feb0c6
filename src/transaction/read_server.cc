#include "transaction/read_server.h"

#include "common/check.h"

namespace twinstore {
namespace {

// Beyond this, new reads are dropped; their coordinators resend them.
constexpr size_t kMaxPendingReadCount = 16384;

}  // namespace

void ReadServer::handle_read(NodeId sender, wire::Read& read) {
  if (reads_.size() >= kMaxPendingReadCount) return;
  PendingRead& pending = reads_[++next_sequence_];
  pending.sequence = next_sequence_;
  pending.sender = sender;
  pending.expiry = owner_.node.runtime.now() + read.timeout_ms() * 1ms;
  pending.request = std::move(read);
  pending.missing_count = pending.request.keys_size() + 1;
  const LockRank rank{pending.request.priority(), owner_.clock.generate_timestamp(),
                      pending.request.read_id()};
  for (int index = 0; index < pending.request.keys_size(); ++index) {
    pending.message.mutable_read_reply()->add_records();
    KeyRead& key = pending.keys.emplace_back(*this, pending, index);
    key.rank = rank;
    key.is_brief = true;
    key.add_lock(pending.request.keys(index), LockMode::kShared);
    if (owner_.locks.acquire(key)) read_key(key);
  }
  finish_key(pending);
}

void ReadServer::read_key(KeyRead& key) {
  PendingRead& read = key.read;
  auto store_record = [this, &key, &read](v1::Record record) {
    read.bytes += record.ByteSizeLong();
    if (read.bytes <= kMaxRequestBytes)
      *read.message.mutable_read_reply()->mutable_records(key.index) = std::move(record);
    owner_.locks.release(key);
    finish_key(read);
  };
  if (read.bytes > kMaxRequestBytes) return store_record({});
  owner_.records.read(read.request.keys(key.index), static_cast<WorkClass>(read.request.priority()),
                      read.lifetime.bind(store_record));
}

void ReadServer::finish_key(PendingRead& read) {
  if (--read.missing_count == 0 && try_reply(read)) reads_.erase(uint64_t{read.sequence});
}

bool ReadServer::try_reply(PendingRead& read) {
  const wire::VolumeConfig& config = owner_.mirror.get_config();
  if (!owner_.node.leases.has_leases(config)) {
    TWINSTORE_PROBE("read.wait_for_lease");
    return false;
  }
  wire::ReadReply& reply = *read.message.mutable_read_reply();
  reply.set_volume(owner_.volume);
  reply.set_read_id(read.request.read_id());
  reply.set_durability(get_settled_durability(owner_.node.map, config));
  if (read.bytes > kMaxRequestBytes) {
    reply.clear_records();
    reply.set_is_too_large(true);
  }
  owner_.node.transport.send(read.sender, Lane::kData, std::move(read.message));
  return true;
}

void ReadServer::tick(Time now) {
  // Releasing one read's locks can finish others, so each step looks its successor up again.
  for (auto entry = reads_.begin(); entry != reads_.end();) {
    const uint64_t sequence = entry->first;
    PendingRead& read = entry->second;
    if (now >= read.expiry) {
      ++read.missing_count;
      for (KeyRead& key : read.keys) owner_.locks.release(key);
      reads_.erase(sequence);
    } else if (read.missing_count == 0 && try_reply(read)) {
      reads_.erase(sequence);
    }
    entry = reads_.upper_bound(sequence);
  }
}

}  // namespace twinstore
