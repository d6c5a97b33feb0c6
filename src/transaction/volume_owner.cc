#include "transaction/volume_owner.h"

namespace twinstore {

VolumeOwner::VolumeOwner(const NodeContext& node, HybridClock& clock, AppliedOutbox& outbox, Replica& replica,
                         Mirror& mirror, VolumeState& state, DeadLogDetector& dead_logs, Task retry_messages)
    : context_(node, clock, outbox, replica, mirror, state),
      values_(context_, replica),
      retry_messages_(std::move(retry_messages)),
      excluder_(context_, participant_, dead_logs, retry_messages_),
      purger_(context_, replica) {
  context_.snapshots.set_close_condition(std::bind_front(&LogExcluder::try_secure_timestamp, &excluder_));
  context_.locks.set_add_ordering([this](std::string_view key) {
    return scan_server_.has_unclosed_snapshot() || context_.snapshots.has_unclosed_snapshot(key);
  });
}

void VolumeOwner::take_over(std::vector<wire::Commit> unreleased_commits) {
  unreleased_commits_ = std::move(unreleased_commits);
  replay_if_ready();
}

void VolumeOwner::replay_if_ready() {
  if (!unreleased_commits_ || !settler_.is_settled()) return;
  std::vector<wire::Commit> commits = settler_.log_decisions();
  std::ranges::move(*unreleased_commits_, std::back_inserter(commits));
  unreleased_commits_.reset();
  for (const wire::Commit& commit : commits) writer_.report_if_applied(commit.log(), commit.timestamp());
  values_.inherit_values(context_.state.select_missing_commits(std::move(commits)),
                         [this](std::vector<wire::Commit> missing) {
                           replay_.start(std::move(missing), [this] {
                             is_open_ = true;
                             retry_messages_();
                           });
                         });
}

bool VolumeOwner::can_be_split() const {
  return is_open_ && !direct_committer_.is_loading() &&
         context_.state.get_format2_attempts().get_prepares().empty();
}

bool VolumeOwner::handle_message(NodeId sender, wire::PeerMessage& message) {
  if (message.has_format2_query()) {
    settler_.handle_query(sender, message.format2_query());
  } else if (message.has_format2_answer()) {
    settler_.handle_answer(message.format2_answer());
    replay_if_ready();
  } else if (is_open_ && (!message.has_lock() || excluder_.admit_lock(message.lock()))) {
    dispatch_message(sender, message);
    handle_commit();
  } else {
    return false;
  }
  return true;
}

void VolumeOwner::handle_commit() {
  excluder_.handle_commit();
  scan_server_.advance_steps();
  context_.snapshots.advance();
}

void VolumeOwner::dispatch_message(NodeId sender, wire::PeerMessage& message) {
  switch (message.kind_case()) {
    case wire::PeerMessage::kLock:
      return participant_.handle_lock(*message.mutable_lock());
    case wire::PeerMessage::kDirectCommit:
      return direct_committer_.handle_request(sender, *message.mutable_direct_commit());
    case wire::PeerMessage::kLockProbe:
      return participant_.handle_probe(sender, message.lock_probe());
    case wire::PeerMessage::kDecision:
      return participant_.handle_decision(*message.mutable_decision());
    case wire::PeerMessage::kRead:
      return read_server_.handle_read(sender, *message.mutable_read());
    case wire::PeerMessage::kSnapshotStep:
      return scan_server_.handle_step(sender, message.snapshot_step());
    case wire::PeerMessage::kStageRequest:
      return values_.handle_request(sender, message.stage_request());
    default:
      return;
  }
}

void VolumeOwner::tick() {
  const Time now = context_.node.runtime.now();
  participant_.tick(now);
  context_.retry_pacer.remove_expired(now);
  direct_committer_.tick(now);
  excluder_.handle_commit();
  if (is_open_) excluder_.propose_change();
  read_server_.tick(now);
  if (is_open_) values_.tick();
  if (is_open_) purger_.tick();
  if (context_.records.take_unresolved_sum_flag()) {
    // An abort is not logged, so only a closed timestamp tells the change feed that the sum is final.
    wire::SnapshotStep step;
    step.set_volume(context_.volume);
    step.set_timestamp(context_.max_logged_timestamp);
    scan_server_.handle_step(context_.node.node, std::move(step));
  }
  scan_server_.advance_steps();
  context_.snapshots.tick();
  settler_.tick(now);
  context_.log.tick();
}

}  // namespace twinstore
