#include "node/hosted_commit_log.h"

namespace twinstore {

void HostedCommitLog::handle_ownership(Mirror* mirror) {
  forwarded_commits_.reset();
  coordinator_.reset();
  if (mirror == nullptr) return;
  coordinator_.emplace(get_node(), clock_, get_replication().get_replica().get_volume(), *mirror,
                       static_cast<CommitLogState&>(get_state_machine()));
  forwarded_commits_.emplace(get_node(), *coordinator_);
  retry_waiting_messages();
}

void HostedCommitLog::apply_map() {
  pending_writes_.reset();
  HostedVolume::apply_map();
}

PendingWriteIndex& HostedCommitLog::get_pending_writes() {
  if (pending_writes_) return *pending_writes_;
  return pending_writes_.emplace(get_node().map, get_replication().get_replica(),
                                 static_cast<CommitLogState&>(get_state_machine()));
}

void HostedCommitLog::answer_query(const wire::HolderNotice& query) {
  const Mirror* mirror = get_replication().find_readable_mirror();
  if (mirror == nullptr || get_node().map.find_volume(query.volume()) == nullptr) return;
  std::optional<wire::Decision> decision = get_pending_writes().find_decision(query);
  if (!decision || (decision->timestamp() == 0 && mirror->may_lack_recoverable_records())) return;
  TWINSTORE_PROBE("commit_log.decide_before_serving");
  wire::PeerMessage message;
  *message.mutable_decision() = std::move(*decision);
  get_node().send_to_owner(query.volume(), std::move(message));
}

void HostedCommitLog::answer_pending_writes(NodeId sender, const wire::PendingWritesRequest& request) {
  const Mirror* mirror = get_replication().find_readable_mirror();
  if (mirror == nullptr) return;
  // An unacknowledged write may take effect after a Get, but not below the version of a snapshot (L17).
  if (mirror->may_lack_recoverable_records() &&
      std::ranges::count(request.key_hashes(), hash_volume(request.volume())) > 0)
    return;
  const InFlightMessages::Id reply_id{sender, wire::PeerMessage::kPendingWritesReply, request.log(),
                                      request.call_id()};
  if (get_node().in_flight.contains(reply_id)) return;
  wire::PeerMessage message;
  *message.mutable_pending_writes_reply() = get_pending_writes().find_records(request);
  message.mutable_pending_writes_reply()->set_may_lack_records(mirror->may_lack_recoverable_records());
  get_node().in_flight.send_once(reply_id, Lane::kData, std::move(message));
}

bool HostedCommitLog::try_handle_message(NodeId sender, wire::PeerMessage& message) {
  if (message.has_pending_writes_request()) {
    answer_pending_writes(sender, message.pending_writes_request());
    return true;
  }
  if (!coordinator_) {
    if (message.has_holder_notice() && message.holder_notice().kind() == wire::HolderNotice::KIND_QUERY)
      answer_query(message.holder_notice());
    return false;
  }
  if (message.has_vote()) {
    coordinator_->handle_vote(*message.mutable_vote());
  } else if (message.has_applied()) {
    coordinator_->get_log().handle_applied(message.applied());
  } else if (message.has_holder_notice()) {
    coordinator_->handle_notice(message.holder_notice());
  } else if (message.has_barrier_request()) {
    coordinator_->get_log().handle_barrier(sender, std::move(*message.mutable_barrier_request()));
  } else if (message.has_forwarded_commit()) {
    forwarded_commits_->handle_commit(sender, *message.mutable_forwarded_commit());
  }
  return true;
}

void HostedCommitLog::tick() {
  HostedVolume::tick();
  if (!coordinator_) return;
  coordinator_->tick();
  forwarded_commits_->tick();
}

}  // namespace twinstore
