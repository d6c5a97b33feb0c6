#include "transaction/read_only_owner.h"

#include <algorithm>

#include "common/stored_message.h"
#include "replication/entry_body.h"
#include "transaction/pending_write_index.h"

namespace twinstore {
namespace {

// Beyond this, new reads wait for the takeover.
constexpr size_t kMaxPendingReadCount = 4096;
constexpr Duration kResendInterval = 500ms;
// The read's coordinator resends it.
constexpr Duration kReplyTimeout = 3s;

}  // namespace

ReadOnlyOwner::ReadOnlyOwner(const NodeContext& node, HybridClock& clock, AppliedOutbox& outbox,
                             Replica& replica, Mirror& mirror, VolumeState& state)
    : owner_(node, clock, outbox, replica, mirror, state),
      can_serve_(replica.get_applied().index >= replica.get_consistent_index() &&
                 state.get_format2_attempts().get_prepares().empty()) {
  for (const LogEntry& entry : replica.get_unapplied()) {
    visit_commands(decode_entry_body(*entry.payload).command,
                   [&](CommandKind kind, std::string_view message) {
                     can_serve_ = can_serve_ && kind != CommandKind::kFormat2Prepare;
                     if (kind == CommandKind::kCommit)
                       add_unapplied_commit(parse_stored<wire::Commit>(message));
                   });
  }
  owner_.confirm_records =
      std::bind_front(&ReadOnlyOwner::confirm_keys, this, std::vector{hash_volume(owner_.volume)});
}

// A recovery may drop the entry, but its transaction has committed, so a commit log would deliver it again.
void ReadOnlyOwner::add_unapplied_commit(wire::Commit commit) {
  // In disk format 2, the entry itself decides the transaction.
  can_serve_ = can_serve_ && commit.log() != 0;
  unapplied_records_.emplace(commit.log(), commit.timestamp());
  owner_.clock.observe(commit.timestamp());
  owner_.snapshots.record_commit(commit.mutations(), commit.timestamp());
  owner_.records.add_writes(
      unapplied_writes_.emplace_back(unapplied_commits_.emplace_back(std::move(commit))));
}

void ReadOnlyOwner::handle_read(NodeId sender, const wire::Read& read) {
  std::vector<uint64_t> key_hashes;
  for (const std::string& key : read.keys()) {
    // Outcomes are not among a record's mutations.
    key_hashes.push_back(key.starts_with(kExpiringKeyPrefix) ? hash_volume(owner_.volume) : hash_key(key));
  }
  confirm_keys(std::move(key_hashes), [this, sender, request = read](bool is_current) mutable {
    if (is_current) server_.handle_read(sender, request);
  });
}

void ReadOnlyOwner::confirm_keys(std::vector<uint64_t> key_hashes, std::function<void(bool)> done) {
  if (!can_serve_) return done(false);
  if (reads_.size() >= kMaxPendingReadCount) return;
  Runtime& runtime = owner_.node.runtime;
  const uint64_t call_id = runtime.generate_random();
  PendingRead& pending = reads_[call_id] = {
      .key_hashes = std::move(key_hashes), .done = std::move(done), .expiry = runtime.now() + kReplyTimeout};
  for (const auto& [log, info] : owner_.node.map.get_commit_logs()) pending.logs.insert(log);
  send_requests(call_id, pending);
}

void ReadOnlyOwner::send_requests(uint64_t call_id, PendingRead& read) const {
  read.resend_time = owner_.node.runtime.now() + kResendInterval;
  wire::PeerMessage message;
  // The log then appends no further record with a former owner's vote (L2).
  message.set_required_revision(owner_.node.map.get_revision());
  wire::PendingWritesRequest& request = *message.mutable_pending_writes_request();
  request.set_volume(owner_.volume);
  request.set_call_id(call_id);
  request.mutable_key_hashes()->Add(read.key_hashes.begin(), read.key_hashes.end());
  for (const VolumeId log : read.logs) {
    request.set_log(log);
    owner_.node.send_to_owner(log, message);
  }
}

void ReadOnlyOwner::handle_reply(const wire::PendingWritesReply& reply) {
  const auto entry = reads_.find(reply.call_id());
  if (entry == reads_.end()) return;
  PendingRead& read = entry->second;
  const auto is_applied = [&](Timestamp timestamp) {
    return owner_.state.has_applied(reply.log(), timestamp) ||
           unapplied_records_.contains({reply.log(), timestamp});
  };
  const bool is_current = std::ranges::all_of(reply.timestamps(), is_applied);
  if (is_current) {
    read.logs.erase(reply.log());
    if (!read.logs.empty()) return;
    TWINSTORE_PROBE("read.serve_before_takeover");
  }
  reads_.extract(entry).mapped().done(is_current);
}

void ReadOnlyOwner::tick() {
  const Time now = owner_.node.runtime.now();
  std::erase_if(reads_, [&](const auto& entry) { return now >= entry.second.expiry; });
  for (auto& [call_id, read] : reads_) {
    if (now >= read.resend_time) send_requests(call_id, read);
  }
  server_.tick(now);
  owner_.snapshots.tick();
}

}  // namespace twinstore
