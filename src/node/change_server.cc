#include "node/change_server.h"

#include <algorithm>

#include "cluster/timestamp_samples.h"
#include "feed/change_position.h"

namespace twinstore {
namespace {

// A feed is complete up to a time about this long ago. Each close costs the volume one log command.
constexpr Duration kCloseInterval = 2s;
// Bounds the decoding in one turn of the event loop, unless a single entry is larger.
constexpr size_t kMaxLogReadBytes = size_t{512} << 10;
// A reader that is not caught up asks again at once, even if the next change is withheld.
constexpr Duration kWithheldReplyDelay = 100ms;
// A feed that withholds an older change is not caught up. On a busy ledger it always withholds a newer one.
constexpr Duration kMaxCaughtUpDelay = 100ms;

// Such a copy is kept only for feeds, and will not catch up, so no reader must wait for it.
bool is_surplus_copy(const ClusterMap& map, const wire::ChangeRead& read) {
  const wire::VolumeInfo* volume = map.find_volume(read.volume());
  return volume != nullptr && volume->degraded_since_seconds() == 0 && volume->history().empty() &&
         std::ranges::count(volume->stale(), read.disk(), &wire::StaleCopy::disk) > 0;
}

// A reader with one cursor for both volumes of a split must not pass the split in either's log (S7).
bool has_current_share(const ClusterMap& map, const wire::ChangeRead& read) {
  return read.share().split_count() == map.get_splits().get_split_count(read.volume());
}

// The volume in whose log the replica's disk has the first entry of `run`, if any does. A fork copies only
// the unapplied entries, so the earlier ones are in an ancestor's log.
VolumeId find_log_volume(const ClusterMap& map, const Replica& replica, const LogRun& run) {
  const auto has_first_entry = [&](const LogRun& stored) {
    return stored.epoch == run.epoch && stored.first <= run.first && run.first <= stored.last;
  };
  VolumeId volume = replica.get_volume();
  while (run.epoch < map.get_volume(volume).origin().epoch() &&
         std::ranges::none_of(replica.get_disk().store.get_runs(volume), has_first_entry))
    volume = map.get_splits().get_parent(volume);
  return volume;
}

}  // namespace

void ChangeServer::handle_read(NodeId sender, const wire::ChangeRead& read) {
  HostedVolume* copy = volumes_.find_copy(read.volume(), read.disk());
  if (copy == nullptr || !has_current_share(context_.map, read))
    return send_status(sender, read, wire::ChangeReadReply::STATUS_NOT_READY);
  if (copy->is_serving()) close_timestamp_if_due(read.volume(), *copy);
  const Replica& replica = copy->get_replication().get_replica();
  const LogPosition applied = replica.get_applied();
  // A copy of a later epoch has applied all that any reader has seen. The owner of the same one has created
  // all of it, but a successor may have committed entries that it has not applied.
  if (replica.is_base_usable() && ((applied.epoch > read.epoch() && applied.index < read.index()) ||
                                   (applied.epoch == read.epoch() && copy->is_serving() &&
                                    replica.get_contiguous_index() < read.index())))
    return send_status(sender, read, wire::ChangeReadReply::STATUS_DIVERGED);
  const bool is_owner = copy->is_serving() || find_stopped_owner(*copy) != nullptr;
  if (!replica.is_base_usable() || (read.is_opening() ? !is_owner : applied.index < read.index()))
    return send_status(sender, read, wire::ChangeReadReply::STATUS_NOT_READY);
  const bool is_current_owner =
      is_owner && context_.leases.has_leases(context_.map.get_volume(read.volume()).config());
  // A stale copy or deposed owner of an earlier epoch may hold entries that a salvage has discarded.
  if (applied.epoch < read.epoch() && !is_current_owner)
    return send_status(sender, read, wire::ChangeReadReply::STATUS_NOT_READY);
  const Epoch epoch = get_epoch_at(replica.get_lineage(), read.index());
  if (!read.is_opening() && read.index() != 0 && epoch != 0 &&
      (epoch != read.epoch() || get_nonce_at(replica.get_lineage(), read.index()) != read.nonce()))
    return send_status(sender, read, wire::ChangeReadReply::STATUS_DIVERGED);
  const auto builder =
      std::make_shared<ChangeReplyBuilder>(read, context_.map.find_volume_keyspace(read.volume())->name());
  if (!read.is_opening() && applied.index > read.index())
    return read_entries(sender, builder, is_current_owner);
  // Another copy or a deposed owner cannot tell that nothing follows.
  if (!is_current_owner) return send_status(sender, read, wire::ChangeReadReply::STATUS_NOT_READY);
  if (!read.is_opening() && try_add_pending_commits(*copy, *builder)) {
    wire::ChangeReadReply reply = builder->take_reply(applied.index, 0);
    if (reply.needed_bytes() <= kMaxEntryBytes) return send_reply(sender, read, std::move(reply));
  }
  // Before its takeover, an owner cannot tell either.
  if (!read.is_opening() && !copy->is_serving())
    return send_status(sender, read, wire::ChangeReadReply::STATUS_NOT_READY);
  wire::ChangeReadReply reply;
  reply.set_epoch(applied.epoch);
  reply.set_index(applied.index);
  reply.set_nonce(get_nonce_at(replica.get_lineage(), applied.index));
  reply.set_max_timestamp(replica.get_state_machine().get_max_version());
  send_reply(sender, read, std::move(reply));
}

void ChangeServer::read_entries(NodeId sender, const std::shared_ptr<ChangeReplyBuilder>& builder,
                                bool is_current_owner) {
  const wire::ChangeRead& read = builder->get_read();
  HostedVolume* copy = volumes_.find_copy(read.volume(), read.disk());
  if (copy == nullptr) return send_status(sender, read, wire::ChangeReadReply::STATUS_NOT_READY);
  const Replica& replica = copy->get_replication().get_replica();
  const LogIndex first = builder->get_next_index();
  const LogIndex last = replica.get_applied().index;
  const uint32_t nonce = get_nonce_at(replica.get_lineage(), first);
  auto add_entries = [=, this](const std::vector<LogEntry>& entries) {
    if (!has_current_share(context_.map, builder->get_read()))
      return send_status(sender, builder->get_read(), wire::ChangeReadReply::STATUS_NOT_READY);
    builder->add_entries(entries, nonce);
    const bool has_unread_entries = builder->get_next_index() <= last;
    if (builder->has_unresolved_changes() && !entries.empty() && has_unread_entries)
      return read_entries(sender, builder, is_current_owner);
    HostedVolume* source = volumes_.find_copy(builder->get_read().volume(), builder->get_read().disk());
    // They resolve the last changes, and the next read returns them.
    const bool has_pending_commits = is_current_owner && !has_unread_entries && source != nullptr &&
                                     try_add_pending_commits(*source, *builder);
    wire::ChangeReadReply reply =
        builder->take_reply(last, clock_.estimate_past_timestamp(kMaxCaughtUpDelay));
    if (reply.status() == wire::ChangeReadReply::STATUS_OK && reply.index() == builder->get_read().index()) {
      if (!is_current_owner) reply.set_status(wire::ChangeReadReply::STATUS_NOT_READY);
      if (has_unread_entries) reply.set_status(wire::ChangeReadReply::STATUS_TRIMMED);
      if (reply.status() == wire::ChangeReadReply::STATUS_OK && reply.has_more()) {
        return context_.runtime.schedule(kWithheldReplyDelay, lifetime_.bind([=, this] {
          send_reply(sender, builder->get_read(), reply);
        }));
      }
    }
    // Another copy or a deposed owner cannot tell that nothing follows.
    if (!is_current_owner || has_pending_commits || source == nullptr || !source->is_serving())
      reply.set_has_more(true);
    send_reply(sender, builder->get_read(), std::move(reply));
  };
  const std::optional<LogRun> run =
      clip_run(replica.get_lineage(), {get_epoch_at(replica.get_lineage(), first), first, last});
  if (!run) return add_entries({});
  replica.get_disk().store.read_partial_log(
      find_log_volume(context_.map, replica, *run), *run,
      builder->has_unresolved_changes() ? kMaxLogReadBytes
                                        : std::min<size_t>(read.max_bytes(), kMaxLogReadBytes),
      static_cast<WorkClass>(read.priority()), std::not_fn(&ValueSpan::is_staging),
      lifetime_.bind(std::move(add_entries)));
}

const OwnerContext* ChangeServer::find_stopped_owner(HostedVolume& copy) const {
  if (!copy.get_replication().is_owner()) return nullptr;
  const OwnerContext* owner = volumes_.find_owner_context(copy.get_replication().get_replica().get_volume());
  return owner != nullptr && !owner->can_log() ? owner : nullptr;
}

bool ChangeServer::try_add_pending_commits(HostedVolume& copy, ChangeReplyBuilder& builder) const {
  const OwnerContext* owner = find_stopped_owner(copy);
  // This owner and every later one vote above the floor.
  const Timestamp floor = get_timestamp_floor(context_.map.get_settings());
  if (owner == nullptr || floor < owner->get_durable_timestamp() ||
      builder.get_next_index() != copy.get_replication().get_replica().get_applied().index + 1)
    return false;
  const auto commits = owner->find_pending_commits(floor);
  if (!commits) return false;
  TWINSTORE_PROBE("feed.close_at_timestamp_floor");
  builder.add_pending_commits(*commits, floor);
  return true;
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
  // A failed disk may return with the entries.
  if (reply.status() == wire::ChangeReadReply::STATUS_NOT_READY && volumes_.is_attached(read.disk()) &&
      is_surplus_copy(context_.map, read))
    reply.set_status(wire::ChangeReadReply::STATUS_TRIMMED);
  wire::PeerMessage message;
  *message.mutable_change_read_reply() = std::move(reply);
  message.set_work_class(read.priority());
  // The coordinator must know every keyspace that had commits before this reply's closed timestamp.
  message.set_required_revision(context_.map.get_revision());
  const Lane lane = choose_bulk_lane(static_cast<WorkClass>(read.priority()));
  context_.link.send_message(context_.link.make_reply_route(sender, lane, read), {}, message);
}

void ChangeServer::send_status(NodeId sender, const wire::ChangeRead& read,
                               wire::ChangeReadReply::Status status) const {
  wire::ChangeReadReply reply;
  reply.set_status(status);
  send_reply(sender, read, std::move(reply));
}

}  // namespace twinstore
