#include "transaction/pending_write_index.h"

#include <absl/container/flat_hash_set.h>
#include <xxhash.h>

#include <algorithm>

#include "common/stored_message.h"
#include "replication/entry_body.h"
#include "transaction/command_codec.h"
#include "transaction/record_operation.h"

namespace twinstore {

uint64_t hash_key(std::string_view key) { return XXH3_64bits(key.data(), key.size()); }

uint64_t hash_volume(VolumeId volume) { return XXH3_64bits_withSeed("", 0, volume); }

void append_key_hashes(std::string_view mutations, std::vector<uint64_t>& hashes) {
  for (const RecordOperation& mutation : decode_operations(mutations))
    hashes.push_back(hash_key(mutation.key));
}

PendingWriteIndex::Summary PendingWriteIndex::summarize_record(const wire::CommitRecord& record) {
  Summary summary{.attempt_id = record.attempt_id()};
  for (const wire::CommitRecord::Part& part : record.parts()) {
    summary.parts.push_back(
        {part.volume(), part.vote_epoch(), !part.mutations().empty() || part.stores_outcome()});
    append_key_hashes(part.mutations(), summary.key_hashes);
  }
  return summary;
}

void PendingWriteIndex::update_records() {
  const std::pair indexes(replica_.get_applied().index, replica_.get_contiguous_index());
  if (std::exchange(indexes_, indexes) == indexes) return;
  auto previous = std::exchange(records_, {});
  for (const auto& [timestamp, serialized] : state_.get_records()) {
    auto known = previous.extract(timestamp);
    records_[timestamp] =
        known ? std::move(known.mapped()) : summarize_record(parse_stored<wire::CommitRecord>(serialized));
  }
  for (const LogEntry& entry : replica_.get_unapplied()) {
    visit_commands(decode_entry_body(*entry.payload).command,
                   [&](CommandKind kind, std::string_view message) {
                     if (kind != CommandKind::kRecord) return;
                     const auto record = parse_stored<wire::CommitRecord>(message);
                     records_[record.timestamp()] = summarize_record(record);
                   });
  }
}

std::optional<CommittedRecord> PendingWriteIndex::find_committed_record(Timestamp timestamp) const {
  const auto found = state_.get_records().find(timestamp);
  if (found == state_.get_records().end()) return std::nullopt;
  return CommittedRecord(found->second, v1::DURABILITY_TWO_DISK_GROUPS);
}

wire::PendingWritesReply PendingWriteIndex::find_records(const wire::PendingWritesRequest& request) {
  update_records();
  const absl::flat_hash_set<uint64_t> requested(request.key_hashes().begin(), request.key_hashes().end());
  wire::PendingWritesReply reply;
  reply.set_log(request.log());
  reply.set_volume(request.volume());
  reply.set_call_id(request.call_id());
  reply.set_max_committed_timestamp(state_.get_max_version());
  for (const auto& [timestamp, summary] : records_) {
    const auto part = std::ranges::find_if(summary.parts, [&](const PartSummary& voted) {
      return map_.get_splits().has_inherited_epoch(request.volume(), voted.volume, voted.vote_epoch);
    });
    const bool has_part = part != summary.parts.end();
    if ((has_part && part->is_written && requested.contains(hash_volume(request.volume()))) ||
        std::ranges::any_of(summary.key_hashes, [&](uint64_t hash) { return requested.contains(hash); }))
      reply.add_timestamps(timestamp);
    if (!request.needs_commits() || !has_part) continue;
    if (const std::optional<CommittedRecord> committed = find_committed_record(timestamp)) {
      *reply.add_commits() = committed->make_commit(
          map_, request.log(), *find_record_part(map_, committed->record, request.volume()));
    }
  }
  return reply;
}

std::optional<wire::Decision> PendingWriteIndex::find_decision(const wire::HolderNotice& query) {
  update_records();
  const auto found = std::ranges::find(records_, query.attempt_id(),
                                       [](const auto& entry) { return entry.second.attempt_id; });
  if (found == records_.end()) {
    wire::Decision abort;
    abort.set_volume(query.volume());
    abort.set_attempt_id(query.attempt_id());
    return abort;
  }
  const std::optional<CommittedRecord> committed = find_committed_record(found->first);
  if (!committed) return std::nullopt;
  const auto part =
      std::ranges::find(committed->record.parts(), query.volume(), &wire::CommitRecord::Part::volume);
  // A volume outside the record has not voted for this attempt.
  if (part == committed->record.parts().end()) return std::nullopt;
  return committed->make_decision(map_, query.log(), *part);
}

}  // namespace twinstore
