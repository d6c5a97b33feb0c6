#include "transaction/pending_write_index.h"

#include <absl/container/flat_hash_set.h>
#include <xxhash.h>

#include <algorithm>

#include "common/stored_message.h"
#include "replication/entry_body.h"
#include "transaction/command_codec.h"
#include "transaction/record_operation.h"

namespace twinstore {
namespace {

std::vector<uint64_t> list_key_hashes(const wire::CommitRecord& record) {
  std::vector<uint64_t> hashes;
  for (const wire::CommitRecord::Part& part : record.parts()) {
    append_key_hashes(part.mutations(), hashes);
    if (!part.mutations().empty() || part.stores_outcome()) hashes.push_back(hash_volume(part.volume()));
  }
  return hashes;
}

}  // namespace

uint64_t hash_key(std::string_view key) { return XXH3_64bits(key.data(), key.size()); }

uint64_t hash_volume(VolumeId volume) { return XXH3_64bits_withSeed("", 0, volume); }

void append_key_hashes(std::string_view mutations, std::vector<uint64_t>& hashes) {
  for (const RecordOperation& mutation : decode_operations(mutations))
    hashes.push_back(hash_key(mutation.key));
}

void PendingWriteIndex::update_records(const Replica& replica, const CommitLogState& state) {
  const std::pair indexes(replica.get_applied().index, replica.get_contiguous_index());
  if (std::exchange(indexes_, indexes) == indexes) return;
  auto previous = std::exchange(key_hashes_, {});
  for (const auto& [timestamp, serialized] : state.get_records()) {
    auto known = previous.extract(timestamp);
    key_hashes_[timestamp] =
        known ? std::move(known.mapped()) : list_key_hashes(parse_stored<wire::CommitRecord>(serialized));
  }
  for (const LogEntry& entry : replica.get_unapplied()) {
    visit_commands(decode_entry_body(*entry.payload).command,
                   [&](CommandKind kind, std::string_view message) {
                     if (kind != CommandKind::kRecord) return;
                     const auto record = parse_stored<wire::CommitRecord>(message);
                     key_hashes_[record.timestamp()] = list_key_hashes(record);
                   });
  }
}

wire::PendingWritesReply PendingWriteIndex::find_records(const Replica& replica, const CommitLogState& state,
                                                         const wire::PendingWritesRequest& request) {
  update_records(replica, state);
  const absl::flat_hash_set<uint64_t> requested(request.key_hashes().begin(), request.key_hashes().end());
  wire::PendingWritesReply reply;
  reply.set_log(request.log());
  reply.set_volume(request.volume());
  reply.set_call_id(request.call_id());
  for (const auto& [timestamp, hashes] : key_hashes_) {
    if (std::ranges::any_of(hashes, [&](uint64_t hash) { return requested.contains(hash); }))
      reply.add_timestamps(timestamp);
  }
  return reply;
}

}  // namespace twinstore
