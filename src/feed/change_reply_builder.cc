#include "feed/change_reply_builder.h"

#include "cluster/key_share.h"
#include "common/keys.h"
#include "common/stored_message.h"
#include "replication/entry_body.h"
#include "storage/value_spans.h"
#include "transaction/author.h"
#include "transaction/command_codec.h"
#include "transaction/record_cell.h"
#include "transaction/record_operation.h"
#include "transaction/write_list.h"
#include "twinstore/wire/scan.pb.h"

namespace twinstore {

struct ChangeReplyBuilder::DecodedEntry {
  void add_changes(const wire::Commit& commit, const wire::ChangeRead& read, const std::string& keyspace);
  void add_commands(const LogEntry& entry, const wire::ChangeRead& read, const std::string& keyspace);

  wire::ChangeReadReply part;
  // For each change of `part`, whether a later add may keep its version.
  std::vector<bool> may_be_superseded;
  // No later entry has a commit up to this timestamp.
  Timestamp resolved_timestamp = 0;
};

void ChangeReplyBuilder::DecodedEntry::add_changes(const wire::Commit& commit, const wire::ChangeRead& read,
                                                   const std::string& keyspace) {
  if (commit.timestamp() <= read.delivered_timestamp()) return;
  const RecordOperationList mutations = decode_operations(commit.mutations());
  size_t mutation_index = 0;
  int sum_index = 0;
  for (const RecordWrite& write : WriteList(commit)) {
    const size_t index = mutation_index++;
    const bool is_outcome = write.key.starts_with(kFirstOutcomeKey);
    const bool is_concurrent_add =
        !is_outcome && mutations[index].is_add() && !commit.sums(sum_index++).is_only_add();
    if (is_outcome ? !read.includes_outcomes() : !write.key.starts_with(read.prefix())) continue;
    if (!contains_cell(read.share(), write.key)) continue;
    may_be_superseded.push_back(is_concurrent_add);
    v1::Change& change = *part.add_changes();
    *change.mutable_record() = decode_record(make_cell(write.version, write.value));
    change.mutable_record()->set_key(is_outcome ? qualify_outcome_key(keyspace, write.key)
                                                : std::string(write.key));
    change.set_commit_version(commit.timestamp());
    if (is_outcome) continue;
    change.set_transaction_id(commit.transaction_id());
    decode_author(commit.author(), change);
    if (mutations[index].is_add()) change.set_delta(mutations[index].delta);
    if (mutations[index].kind == RecordOperation::Kind::kAddReturningValue) change.set_returns_value(true);
  }
}

void ChangeReplyBuilder::DecodedEntry::add_commands(const LogEntry& entry, const wire::ChangeRead& read,
                                                    const std::string& keyspace) {
  // Only a staging is read without its value, and it changes no record.
  if (has_omitted_value(*entry.payload)) return;
  visit_commands(decode_entry_body(*entry.payload).command, [&](CommandKind kind, std::string_view message) {
    if (kind == CommandKind::kCommit) {
      const auto commit = parse_stored<wire::Commit>(message);
      add_changes(commit, read, keyspace);
      if (commit.later_commit_offset() == 0) return;
      resolved_timestamp =
          std::max(resolved_timestamp, commit.timestamp() - commit.later_commit_offset() - 1);
    } else if (kind == CommandKind::kSnapshotStep) {
      part.set_closed_timestamp(
          std::max(part.closed_timestamp(), parse_stored<wire::SnapshotStep>(message).timestamp()));
    }
  });
  resolved_timestamp = std::max(resolved_timestamp, part.closed_timestamp());
}

ChangeReplyBuilder::ChangeReplyBuilder(wire::ChangeRead read, std::string keyspace)
    : read_(std::move(read)), keyspace_(std::move(keyspace)), next_index_(read_.index() + 1) {
  reply_.set_status(wire::ChangeReadReply::STATUS_TRIMMED);
  reply_.set_epoch(read_.epoch());
  reply_.set_index(read_.index());
}

void ChangeReplyBuilder::add_entries(const std::vector<LogEntry>& entries, uint32_t nonce) {
  if (!is_full_) reply_.set_nonce(nonce);
  for (const LogEntry& entry : entries) {
    if (is_full_ && !has_unresolved_changes()) break;
    next_index_ = entry.index + 1;
    DecodedEntry decoded;
    decoded.add_commands(entry, read_, keyspace_);
    add_entry(std::move(decoded), {entry.epoch, entry.index});
  }
  is_full_ = true;
}

void ChangeReplyBuilder::add_pending_commits(const std::vector<const wire::Commit*>& commits,
                                             Timestamp closed_timestamp) {
  DecodedEntry decoded{.resolved_timestamp = closed_timestamp};
  decoded.part.set_closed_timestamp(closed_timestamp);
  for (const wire::Commit* commit : commits) decoded.add_changes(*commit, read_, keyspace_);
  add_entry(std::move(decoded), {reply_.epoch(), reply_.index()});
  if (!is_full_ && !commits.empty()) reply_.set_delivered_timestamp(closed_timestamp);
}

void ChangeReplyBuilder::add_entry(DecodedEntry decoded, LogPosition position) {
  wire::ChangeReadReply& part = decoded.part;
  byte_count_ += part.ByteSizeLong();
  if (!is_full_ && byte_count_ > read_.max_bytes()) {
    is_full_ = true;
    if (reply_.index() == read_.index()) {
      reply_.set_status(wire::ChangeReadReply::STATUS_TOO_LARGE);
      reply_.set_needed_bytes(byte_count_);
    }
  }
  const int previous_change_count = reply_.changes_size();
  for (int index = 0; index < part.changes_size(); ++index) {
    v1::Change& change = *part.mutable_changes(index);
    if (const auto previous = unresolved_changes_.extract(change.record().key())) {
      if (previous.mapped().version == change.record().version())
        reply_.add_superseded_indexes(previous.mapped().change_index);
    }
    if (is_full_) continue;
    if (decoded.may_be_superseded[index]) {
      unresolved_changes_[change.record().key()] = {reply_.changes_size(),
                                                    change.record().version(),
                                                    previous_change_count,
                                                    {reply_.epoch(), reply_.index()},
                                                    reply_.closed_timestamp()};
    }
    *reply_.add_changes() = std::move(change);
  }
  std::erase_if(unresolved_changes_, [&](const auto& unresolved) {
    return unresolved.second.version <= decoded.resolved_timestamp;
  });
  if (is_full_) return;
  reply_.set_closed_timestamp(std::max(reply_.closed_timestamp(), part.closed_timestamp()));
  reply_.set_epoch(position.epoch);
  reply_.set_index(position.index);
  reply_.set_status(wire::ChangeReadReply::STATUS_OK);
}

wire::ChangeReadReply ChangeReplyBuilder::take_reply(LogIndex last_index, Timestamp overdue_version) {
  reply_.set_has_more(!has_unresolved_changes() && reply_.index() < last_index);
  for (const auto& [key, change] : unresolved_changes_) {
    if (change.version < overdue_version) reply_.set_has_more(true);
    if (change.previous_change_count >= reply_.changes_size()) continue;
    reply_.mutable_changes()->erase(reply_.changes().begin() + change.previous_change_count,
                                    reply_.changes().end());
    reply_.set_epoch(change.previous_position.epoch);
    reply_.set_index(change.previous_position.index);
    reply_.set_closed_timestamp(change.previous_closed_timestamp);
  }
  auto& indexes = *reply_.mutable_superseded_indexes();
  indexes.erase(std::remove_if(indexes.begin(), indexes.end(),
                               [&](int index) { return index >= reply_.changes_size(); }),
                indexes.end());
  if (reply_.index() == read_.index()) reply_.set_nonce(read_.nonce());
  return std::move(reply_);
}

}  // namespace twinstore
