#include "node/change_server.h"

#include "common/keys.h"
#include "common/stored_message.h"
#include "replication/entry_body.h"
#include "transaction/command_codec.h"
#include "transaction/record_cell.h"
#include "transaction/record_operation.h"
#include "transaction/write_list.h"

namespace twinstore {
namespace {

// A feed is complete up to a time about this long ago. Each close costs the volume one log command.
constexpr Duration kCloseInterval = 2s;
// Bounds the decoding in one turn of the event loop, unless a single entry is larger.
constexpr size_t kMaxLogReadBytes = size_t{512} << 10;

void add_changes(const wire::Commit& commit, const wire::ChangeRead& read, const std::string& keyspace,
                 wire::ChangeReadReply& reply) {
  const RecordOperationList mutations = decode_operations(commit.mutations());
  size_t mutation_index = 0;
  for (const RecordWrite& write : WriteList(commit)) {
    const size_t index = mutation_index++;
    const bool is_outcome = write.key.starts_with(kFirstOutcomeKey);
    if (is_outcome ? !read.includes_outcomes() : !write.key.starts_with(read.prefix())) continue;
    v1::Change& change = *reply.add_changes();
    *change.mutable_record() = decode_record(make_cell(write.version, write.value));
    change.mutable_record()->set_key(is_outcome ? qualify_outcome_key(keyspace, write.key)
                                                : std::string(write.key));
    change.set_commit_version(commit.timestamp());
    if (is_outcome) continue;
    change.set_transaction_id(commit.transaction_id());
    if (mutations[index].is_add()) change.set_delta(mutations[index].delta);
    if (mutations[index].kind == RecordOperation::Kind::kAddReturningValue) change.set_returns_value(true);
  }
}

wire::ChangeReadReply decode_entry(const LogEntry& entry, const wire::ChangeRead& read,
                                   const std::string& keyspace) {
  wire::ChangeReadReply part;
  visit_commands(decode_entry_body(*entry.payload).command, [&](CommandKind kind, std::string_view message) {
    if (kind == CommandKind::kCommit) {
      add_changes(parse_stored<wire::Commit>(message), read, keyspace, part);
    } else if (kind == CommandKind::kSnapshotStep) {
      part.set_closed_timestamp(
          std::max(part.closed_timestamp(), parse_stored<wire::SnapshotStep>(message).timestamp()));
    }
  });
  return part;
}

wire::ChangeReadReply decode_entries(const std::vector<LogEntry>& entries, const wire::ChangeRead& read,
                                     const std::string& keyspace) {
  wire::ChangeReadReply reply;
  reply.set_status(wire::ChangeReadReply::STATUS_TRIMMED);
  size_t byte_count = 0;
  for (const LogEntry& entry : entries) {
    wire::ChangeReadReply part = decode_entry(entry, read, keyspace);
    byte_count += part.ByteSizeLong();
    if (byte_count > read.max_bytes()) {
      if (&entry != &entries.front()) break;
      reply.set_status(wire::ChangeReadReply::STATUS_TOO_LARGE);
      reply.set_needed_bytes(byte_count);
      break;
    }
    for (v1::Change& change : *part.mutable_changes()) *reply.add_changes() = std::move(change);
    reply.set_closed_timestamp(std::max(reply.closed_timestamp(), part.closed_timestamp()));
    reply.set_epoch(entry.epoch);
    reply.set_index(entry.index);
    reply.set_status(wire::ChangeReadReply::STATUS_OK);
  }
  return reply;
}

}  // namespace

void ChangeServer::handle_read(NodeId sender, const wire::ChangeRead& read) {
  HostedVolume* copy = volumes_.find_copy(read.volume(), read.disk());
  if (copy == nullptr) return send_status(sender, read, wire::ChangeReadReply::STATUS_NOT_READY);
  if (copy->is_serving()) close_timestamp_if_due(read.volume(), *copy);
  const Replica& replica = copy->get_replication().get_replica();
  const LogPosition applied = replica.get_applied();
  // A copy of a later epoch has applied all that any reader has seen. The owner of the same one has created
  // all of it, but a successor may have committed entries that it has not applied.
  if (replica.is_base_usable() && ((applied.epoch > read.epoch() && applied.index < read.index()) ||
                                   (applied.epoch == read.epoch() && copy->is_serving() &&
                                    replica.get_contiguous_index() < read.index())))
    return send_status(sender, read, wire::ChangeReadReply::STATUS_DIVERGED);
  if (!replica.is_base_usable() || (read.is_opening() ? !copy->is_serving() : applied.index < read.index()))
    return send_status(sender, read, wire::ChangeReadReply::STATUS_NOT_READY);
  const bool is_current_owner =
      copy->is_serving() && context_.leases.has_leases(context_.map.get_volume(read.volume()).config());
  // A stale copy or deposed owner of an earlier epoch may hold entries that a salvage has discarded.
  if (applied.epoch < read.epoch() && !is_current_owner)
    return send_status(sender, read, wire::ChangeReadReply::STATUS_NOT_READY);
  const Epoch epoch = get_epoch_at(replica.get_lineage(), read.index());
  if (!read.is_opening() && read.index() != 0 && epoch != 0 &&
      (epoch != read.epoch() || get_nonce_at(replica.get_lineage(), read.index()) != read.nonce()))
    return send_status(sender, read, wire::ChangeReadReply::STATUS_DIVERGED);
  if (!read.is_opening() && applied.index > read.index()) return read_entries(sender, read, replica);
  // Another copy or a deposed owner cannot tell that nothing follows.
  if (!is_current_owner) return send_status(sender, read, wire::ChangeReadReply::STATUS_NOT_READY);
  wire::ChangeReadReply reply;
  reply.set_epoch(applied.epoch);
  reply.set_index(applied.index);
  reply.set_nonce(get_nonce_at(replica.get_lineage(), applied.index));
  reply.set_max_timestamp(replica.get_state_machine().get_max_version());
  send_reply(sender, read, std::move(reply));
}

void ChangeServer::read_entries(NodeId sender, const wire::ChangeRead& read, const Replica& replica) {
  const LogIndex first = read.index() + 1;
  const LogIndex last = replica.get_applied().index;
  const std::optional<LogRun> run =
      clip_run(replica.get_lineage(), {get_epoch_at(replica.get_lineage(), first), first, last});
  if (!run) return send_status(sender, read, wire::ChangeReadReply::STATUS_TRIMMED);
  const uint32_t nonce = get_nonce_at(replica.get_lineage(), first);
  replica.get_disk().store.read_log(
      read.volume(), *run, std::min<size_t>(read.max_bytes(), kMaxLogReadBytes),
      static_cast<WorkClass>(read.priority()),
      lifetime_.bind([this, sender, read, last, nonce](const std::vector<LogEntry>& entries) {
        wire::ChangeReadReply reply =
            decode_entries(entries, read, context_.map.find_volume_keyspace(read.volume())->name());
        reply.set_nonce(nonce);
        reply.set_has_more(reply.index() < last);
        send_reply(sender, read, std::move(reply));
      }));
}

void ChangeServer::close_timestamp_if_due(VolumeId volume, HostedVolume& owner) {
  Time& next_time = next_close_times_[volume];
  if (context_.runtime.now() < next_time) return;
  next_time = context_.runtime.now() + kCloseInterval;
  // It closes no snapshot, so nothing waits for its reply.
  wire::PeerMessage message;
  message.mutable_snapshot_step()->set_volume(volume);
  message.mutable_snapshot_step()->set_timestamp(clock_.generate_timestamp());
  owner.handle_owner_message(context_.node, message);
}

void ChangeServer::send_reply(NodeId sender, const wire::ChangeRead& read,
                              wire::ChangeReadReply reply) const {
  reply.set_call_id(read.call_id());
  wire::PeerMessage message;
  *message.mutable_change_read_reply() = std::move(reply);
  message.set_work_class(read.priority());
  // The coordinator must know every keyspace that had commits before this reply's closed timestamp.
  message.set_required_revision(context_.map.get_revision());
  context_.transport.send(sender, Lane::kBulk, std::move(message));
}

void ChangeServer::send_status(NodeId sender, const wire::ChangeRead& read,
                               wire::ChangeReadReply::Status status) const {
  wire::ChangeReadReply reply;
  reply.set_status(status);
  send_reply(sender, read, std::move(reply));
}

}  // namespace twinstore
