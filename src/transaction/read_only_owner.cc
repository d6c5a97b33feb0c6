#include "transaction/read_only_owner.h"

#include <algorithm>
#include <ranges>

#include "common/stored_message.h"
#include "replication/entry_body.h"
#include "transaction/log_excluder.h"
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
      cells_(replica.get_cells()),
      can_serve_(replica.get_applied().index >= replica.get_consistent_index() &&
                 state.get_format2_attempts().get_prepares().empty()),
      collection_id_(node.runtime.generate_random()) {
  // The last one holds even if it is uncommitted: its owner gave those logs no vote from then on (X2), and
  // any later owner that served has entries here.
  wire::LogExclusion exclusion = state.get_log_exclusion();
  bool is_loading = state.is_loading();
  for (const LogEntry& entry : replica.get_unapplied()) {
    visit_commands(decode_entry_body(*entry.payload).command,
                   [&](CommandKind kind, std::string_view message) {
                     can_serve_ = can_serve_ && kind != CommandKind::kFormat2Prepare;
                     if (kind == CommandKind::kStagedValue) values_.add_command(message);
                     if (kind == CommandKind::kCommit)
                       add_unapplied_commit(parse_stored<wire::Commit>(message));
                     if (kind == CommandKind::kLogExclusion)
                       exclusion = parse_stored<wire::LogExclusion>(message);
                     if (kind == CommandKind::kLoadState)
                       is_loading = parse_stored<wire::LoadState>(message).is_loading();
                   });
  }
  // Other copies may have a direct commit that this one lacks, and may yet recover it (B3).
  can_serve_ = can_serve_ && (mirror.is_serving() || !is_loading);
  std::ranges::copy(get_excluded_logs(node.map.get_volume(owner_.volume), exclusion),
                    std::back_inserter(excluded_logs_));
  owner_.confirm_records = [this](std::function<void(bool)> done) {
    confirm_keys({hash_volume(owner_.volume)}, [done = std::move(done)](Confirmation confirmation) {
      done(confirmation == Confirmation::kCurrent);
    });
  };
  owner_.find_pending_commits = [this](Timestamp /*timestamp*/) { return find_pending_commits(); };
  if (can_serve_) start_read(collection_id_, {.expiry = Time::max()});
}

bool ReadOnlyOwner::has_record(VolumeId log, Timestamp timestamp) const {
  return owner_.state.has_applied(log, timestamp) || unapplied_records_.contains({log, timestamp});
}

void ReadOnlyOwner::add_collected_commit(wire::Commit commit) {
  TWINSTORE_PROBE("read.collect_committed_record");
  owner_.records.add_sums(commit);
  add_unapplied_commit(std::move(commit));
  owner_.records.end_adds(unapplied_commits_.back());
}

void ReadOnlyOwner::finish_collection() {
  values_.load_values(cells_, collected_commits_, [this] {
    // No read of its keys is confirmed.
    std::erase_if(collected_commits_,
                  [this](const wire::Commit& commit) { return values_.lacks_value(commit); });
    for (wire::Commit& commit : collected_commits_) values_.resolve_commit(commit);
    replay_collection();
  });
}

// An earlier write of the same key may be in a log's uncommitted entries. No read of that key is confirmed.
void ReadOnlyOwner::replay_collection() {
  replay_.start(owner_.state.select_missing_commits(std::move(collected_commits_)), [this] {
    is_collected_ = true;
    for (auto& [call_id, read] : reads_) send_requests(call_id, read);
    confirm_volume();
  });
}

void ReadOnlyOwner::confirm_volume() {
  next_confirmation_time_ = owner_.node.runtime.now() + kReplyTimeout;
  owner_.confirm_records([this](bool is_current) { is_volume_confirmed_ |= is_current; });
}

std::optional<std::vector<const wire::Commit*>> ReadOnlyOwner::find_pending_commits() const {
  if (!is_volume_confirmed_) return std::nullopt;
  std::vector<const wire::Commit*> commits;
  for (const wire::Commit& commit : unapplied_commits_) {
    if (!owner_.state.has_applied(commit.log(), commit.timestamp())) commits.push_back(&commit);
  }
  return commits;
}

// A recovery may drop the entry, but its transaction has committed, so a commit log would deliver it again.
void ReadOnlyOwner::add_unapplied_commit(wire::Commit commit) {
  // The entry itself decides a direct commit, and a transaction of disk format 2.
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
  confirm_keys(std::move(key_hashes), [this, sender, request = read](Confirmation confirmation) mutable {
    if (confirmation != Confirmation::kOutdated)
      server_.handle_read(sender, request, confirmation == Confirmation::kCurrent);
  });
}

void ReadOnlyOwner::confirm_keys(std::vector<uint64_t> key_hashes, std::function<void(Confirmation)> done) {
  if (!can_serve_) return done(Confirmation::kOutdated);
  if (reads_.size() >= kMaxPendingReadCount) return;
  Runtime& runtime = owner_.node.runtime;
  start_read(runtime.generate_random(), {.key_hashes = std::move(key_hashes),
                                         .done = std::move(done),
                                         .expiry = runtime.now() + kReplyTimeout});
}

void ReadOnlyOwner::start_read(uint64_t call_id, PendingRead read) {
  std::ranges::set_difference(std::views::keys(owner_.node.map.get_commit_logs()), excluded_logs_,
                              std::inserter(read.logs, read.logs.end()));
  if (!excluded_logs_.empty()) TWINSTORE_PROBE("read.skip_excluded_log");
  if (read.logs.empty())
    return call_id == collection_id_ ? finish_collection() : read.done(read.confirmation);
  send_requests(call_id, reads_[call_id] = std::move(read));
}

void ReadOnlyOwner::send_requests(uint64_t call_id, PendingRead& read) const {
  if (!is_collected_ && call_id != collection_id_) return;
  read.resend_time = owner_.node.runtime.now() + kResendInterval;
  wire::PeerMessage message;
  // The log then appends no further record with a former owner's vote (L2).
  message.set_required_revision(owner_.node.map.get_revision());
  wire::PendingWritesRequest& request = *message.mutable_pending_writes_request();
  request.set_volume(owner_.volume);
  request.set_call_id(call_id);
  request.set_needs_commits(call_id == collection_id_);
  request.mutable_key_hashes()->Add(read.key_hashes.begin(), read.key_hashes.end());
  for (const VolumeId log : read.logs) {
    request.set_log(log);
    owner_.node.send_to_owner(log, message);
  }
}

void ReadOnlyOwner::handle_reply(wire::PendingWritesReply& reply) {
  const auto entry = reads_.find(reply.call_id());
  if (entry == reads_.end()) return;
  PendingRead& read = entry->second;
  if (reply.call_id() == collection_id_) {
    if (read.logs.erase(reply.log()) == 0) return;
    for (wire::Commit& commit : *reply.mutable_commits()) {
      if (!has_record(commit.log(), commit.timestamp())) collected_commits_.push_back(std::move(commit));
    }
    if (!read.logs.empty()) return;
    reads_.erase(entry);
    return finish_collection();
  }
  const auto missing = std::ranges::find_if_not(
      reply.timestamps(), std::bind_front(&ReadOnlyOwner::has_record, this, reply.log()));
  const bool is_current = missing == reply.timestamps().end();
  is_outdated_ |= !is_current && *missing <= reply.max_committed_timestamp();
  if (is_current) {
    if (reply.may_lack_records()) read.confirmation = Confirmation::kCurrentExceptSums;
    read.logs.erase(reply.log());
    if (!read.logs.empty()) return;
    TWINSTORE_PROBE("read.serve_before_takeover");
  }
  const Confirmation confirmation = is_current ? read.confirmation : Confirmation::kOutdated;
  reads_.extract(entry).mapped().done(confirmation);
}

void ReadOnlyOwner::tick() {
  const Time now = owner_.node.runtime.now();
  std::erase_if(reads_, [&](const auto& entry) { return now >= entry.second.expiry; });
  for (auto& [call_id, read] : reads_) {
    if (now >= read.resend_time) send_requests(call_id, read);
  }
  if (is_collected_ && !is_volume_confirmed_ && now >= next_confirmation_time_) confirm_volume();
  server_.tick(now);
  owner_.snapshots.tick();
}

}  // namespace twinstore
