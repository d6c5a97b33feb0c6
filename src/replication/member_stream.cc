#include "replication/member_stream.h"

#include "common/check.h"
#include "replication/mirror.h"

namespace twinstore {
namespace {

// A syncing member repeats that it is complete until the map promotes it.
constexpr Duration kCompletionAckInterval = 200ms;

}  // namespace

MemberStream::MemberStream(const NodeContext& context, Replica& replica, const wire::VolumeConfig& config)
    : context_(context),
      replica_(replica),
      epoch_(config.epoch()),
      owner_node_(context.map.get_disk(config.owner()).node()),
      is_in_sync_(find_member(config, replica.get_disk().id)->is_in_sync()) {}

void MemberStream::handle_append(wire::Append& append) {
  if (!context_.values.try_restore_values(append)) return send_ack(true);
  if (next_index_ == 0 && append.has_lineage()) {
    replica_.adopt_lineage(append.lineage());
    next_index_ = append.first_index();
  }
  if (append.first_index() > next_index_) {
    TWINSTORE_PROBE("member.request_restart");
    send_ack(true);
    return;
  }

  std::vector<LogEntry> entries;
  for (; next_index_ < append.first_index() + append.entries_size(); ++next_index_) {
    std::string& payload = *append.mutable_entries(static_cast<int>(next_index_ - append.first_index()));
    entries.push_back({get_epoch_at(replica_.get_lineage(), next_index_), next_index_,
                       std::make_shared<const std::string>(std::move(payload))});
  }
  commit_index_ = std::max(commit_index_, append.commit_index());
  if (!append.entries().empty()) {
    replica_.append(std::move(entries),
                    lifetime_.bind([this, index = next_index_ - 1,
                                    observers = std::vector<NodeId>(append.observers().begin(),
                                                                    append.observers().end())] {
                      synced_index_ = index;
                      notify_observers(context_, replica_, {epoch_, index}, observers);
                      send_ack(false);
                    }));
  } else {
    // The owner repeats an empty Append until it knows this member's indexes.
    send_ack(false);
  }
  replica_.advance_commit(append.commit_index());
}

void MemberStream::send_ack(bool needs_restart) {
  wire::PeerMessage& message = context_.reset_message(wire::PeerMessage::kAppendAck);
  wire::AppendAck& ack = *message.mutable_append_ack();
  ack.set_volume(replica_.get_volume());
  ack.set_epoch(epoch_);
  ack.set_disk(replica_.get_disk().id);
  ack.set_incarnation(replica_.get_disk().incarnation);
  ack.set_synced_index(synced_index_);
  ack.set_commit_index(commit_index_);
  ack.set_is_complete(!is_in_sync_ && has_started() && replica_.is_complete());
  ack.set_needs_restart(needs_restart);
  context_.transport.send(owner_node_, Lane::kData, message);
}

void MemberStream::tick() {
  if (is_in_sync_ || !has_started() || !replica_.is_complete()) return;
  const Time now = context_.runtime.now();
  if (now < next_completion_ack_time_) return;
  next_completion_ack_time_ = now + kCompletionAckInterval;
  send_ack(false);
}

}  // namespace twinstore
