#include "replication/mirror.h"

#include <algorithm>

#include "common/check.h"
#include "replication/entry_body.h"
#include "replication/recovery_evidence.h"

namespace twinstore {
namespace {

constexpr size_t kMaxUncommittedBytes = 32 << 20;
constexpr size_t kMaxUncommittedEntries = 8192;
constexpr size_t kAppendBytes = 1 << 20;
constexpr Duration kFirstProbeTimeout = 200ms;
constexpr Duration kMaxProbeTimeout = 1s;
// An idle volume sends its commit index after this long, so that members can apply the last entries.
constexpr Duration kIdleCommitDelay = 500ms;

// The highest version in the applied state and in the unapplied entries.
uint64_t compute_max_version(const Replica& replica) {
  const StateMachine& state = replica.get_state_machine();
  uint64_t max_version = state.get_max_version();
  for (const LogEntry& entry : replica.get_unapplied()) {
    for (const uint64_t version : state.list_versions(decode_entry_body(*entry.payload).command))
      max_version = std::max(max_version, version);
  }
  return max_version;
}

// Discards the records that a sole in-sync member lacked, and so its snapshots (L17). Empty if there is none.
std::string make_discard_command(const wire::VolumeInfo& volume, Replica& replica) {
  const StateMachine& state = replica.get_state_machine();
  std::vector<uint64_t> versions;
  for (const LogEntry& entry : replica.get_unapplied())
    collect_absent_versions(volume.history(), state, entry, versions);
  if (versions.empty()) return {};
  TWINSTORE_PROBE("mirror.discard_absent_records");
  return state.make_discard_command(versions);
}

}  // namespace

Mirror::Mirror(const NodeContext& context, Replica& replica, Task on_local_sync)
    : context_(context),
      replica_(replica),
      on_local_sync_(std::move(on_local_sync)),
      first_epoch_(context.map.get_volume(replica.get_volume()).config().epoch()) {
  start_epoch();
}

void Mirror::start_epoch() {
  const wire::VolumeInfo& volume = context_.map.get_volume(replica_.get_volume());
  config_ = volume.config();
  durability_ = get_write_durability(context_.map, config_);
  wire::Lineage lineage = extend_lineage(replica_.get_lineage(), replica_.get_contiguous_index(),
                                         config_.epoch(), get_epoch_nonce(config_));
  const auto in_sync_count = std::ranges::count_if(config_.members(), &wire::Member::is_in_sync);
  if (in_sync_count == std::ssize(get_copy_disks(volume))) prune_lineage(lineage, get_commit_index());
  replica_.adopt_lineage(std::move(lineage));
  // A syncing member's gap may end here, and a salvage then needs the state (L10).
  const bool has_syncing_member = in_sync_count < config_.members_size();
  std::string command = make_discard_command(volume, replica_);
  if (has_syncing_member) command += replica_.get_state_machine().make_epoch_command();
  epoch_start_index_ = append_locally(std::move(command)).index;

  followers_.clear();
  for (const wire::Member& member : config_.members()) {
    if (member.disk() == config_.owner()) continue;
    Follower follower{.disk = member.disk(),
                      .node = context_.map.get_disk(member.disk()).node(),
                      .incarnation = member.incarnation(),
                      .probe_timeout = kFirstProbeTimeout};
    const SiteId site = context_.map.get_disk_site(member.disk());
    const auto relay = std::ranges::find(
        followers_, site, [&](const Follower& other) { return context_.map.get_disk_site(other.disk); });
    const bool is_remote = site != context_.map.get_disk_site(config_.owner());
    if (is_remote && relay != followers_.end()) follower.relay_node = relay->node;
    followers_.push_back(follower);
  }
  restart_stream(nullptr);
}

LogEntry Mirror::append_locally(std::string command, std::vector<NodeId> observers) {
  LogEntry entry{
      config_.epoch(), replica_.get_contiguous_index() + 1,
      std::make_shared<const std::string>(encode_entry_body(std::move(command), get_commit_index()))};
  replica_.append({entry}, lifetime_.bind([this, position = LogPosition{entry.epoch, entry.index},
                                           observers = std::move(observers)] {
    local_synced_index_ = position.index;
    if (position.epoch == config_.epoch()) notify_observers(context_, replica_, position, observers);
    advance_commit();
    on_local_sync_();
  }));
  TWINSTORE_CHECK(replica_.get_contiguous_index() == entry.index);
  return entry;
}

LogIndex Mirror::propose(std::string command, const std::vector<NodeId>& observers) {
  const LogIndex index = append_locally(std::move(command), observers).index;
  send_entries(nullptr, index, index, false, observers);
  return index;
}

InFlightMessages::Id Mirror::make_restart_id(const Follower& follower) const {
  return {follower.get_next_hop(), wire::PeerMessage::kAppend, replica_.get_volume(),
          uint64_t{config_.epoch()} << 32 | follower.disk};
}

void Mirror::restart_stream(Follower* follower) {
  const LogIndex last_index = replica_.get_contiguous_index();
  LogIndex first_index = std::max(follower != nullptr ? follower->synced_index : 0, get_commit_index()) + 1;
  // Only the first message has the lineage: a member starts its stream at that message's index.
  bool with_lineage = true;
  size_t bytes = 0;
  for (LogIndex index = first_index; index <= last_index; ++index) {
    bytes += replica_.get_unapplied()[index - get_commit_index() - 1].payload->size();
    if (bytes < kAppendBytes && index < last_index) continue;
    send_entries(follower, first_index, index, std::exchange(with_lineage, false));
    first_index = index + 1;
    bytes = 0;
  }
}

void Mirror::send_entries(Follower* follower, LogIndex first_index, LogIndex last_index, bool with_lineage,
                          std::span<const NodeId> observers) {
  const Time now = context_.runtime.get_task_time();
  const std::span<Follower> recipients = follower != nullptr ? std::span(follower, 1) : std::span(followers_);
  for (Follower& recipient : recipients) {
    recipient.last_send_time = now;
    if (with_lineage || recipient.synced_index + 1 == first_index) recipient.last_progress_time = now;
  }
  wire::PeerMessage& message = context_.reset_message(wire::PeerMessage::kAppend);
  message.set_required_revision(config_.revision());
  wire::Append& append = *message.mutable_append();
  append.set_volume(replica_.get_volume());
  append.set_epoch(config_.epoch());
  append.set_first_index(first_index);
  append.set_commit_index(get_commit_index());
  for (LogIndex index = first_index; index <= last_index; ++index)
    append.add_entries(*replica_.get_unapplied()[index - get_commit_index() - 1].payload);
  append.mutable_observers()->Add(observers.begin(), observers.end());
  if (with_lineage) *append.mutable_lineage() = replica_.get_lineage();
  // Recipients with a relay share the message of the first recipient with that next hop.
  for (const Follower& recipient : recipients) {
    const NodeId node = recipient.get_next_hop();
    const Follower& first = *std::ranges::find(recipients, node, &Follower::get_next_hop);
    const bool is_direct = recipient.relay_node == 0;
    if (!is_direct && &first != &recipient) continue;
    append.set_disk(is_direct ? recipient.disk : 0);
    append.set_incarnation(is_direct ? recipient.incarnation : 0);
    append.clear_forwarded_to();
    for (const Follower& other : recipients) {
      if (other.relay_node != node || &first != &recipient) continue;
      wire::Append::Recipient& forwarded = *append.add_forwarded_to();
      forwarded.set_disk(other.disk);
      forwarded.set_incarnation(other.incarnation);
    }
    // A follower may have asked for its own stream because it lacks a value.
    if (follower == nullptr) context_.values.omit_held_values(append, node);
    if (follower != nullptr && !append.entries().empty()) {
      const InFlightMessages::Id id = make_restart_id(*follower);
      context_.in_flight.send_message(node, {&id, 1}, Lane::kData, message);
    } else {
      context_.transport.send(node, Lane::kData, message);
    }
  }
}

void Mirror::handle_ack(const wire::AppendAck& ack) {
  const auto follower = std::ranges::find(followers_, ack.disk(), &Follower::disk);
  if (ack.epoch() != config_.epoch() || follower == followers_.end() ||
      follower->incarnation != ack.incarnation()) {
    TWINSTORE_PROBE("mirror.ignore_outdated_ack");
    return;
  }
  const Time now = context_.runtime.get_task_time();
  if (ack.needs_restart()) {
    // Every message after a lost one asks for a restart; one restart answers them all.
    if (now - follower->last_progress_time >= kTickInterval &&
        !context_.in_flight.contains(make_restart_id(*follower)))
      restart_stream(&*follower);
    return;
  }
  follower->is_complete |= ack.is_complete();
  follower->commit_index = std::max(follower->commit_index, ack.commit_index());
  if (ack.synced_index() <= follower->synced_index) return;
  follower->synced_index = ack.synced_index();
  follower->last_progress_time = now;
  follower->probe_timeout = kFirstProbeTimeout;
  advance_commit();
}

void Mirror::advance_commit() {
  LogIndex index = local_synced_index_;
  for (const Follower& follower : followers_) index = std::min(index, follower.synced_index);
  if (index < epoch_start_index_ || durability_ == v1::DURABILITY_UNSPECIFIED) return;
  replica_.advance_commit(index);
  is_serving_ = true;
}

void Mirror::announce_commit() {
  const LogIndex last_index = replica_.get_contiguous_index();
  send_entries(nullptr, last_index + 1, last_index, false);
}

bool Mirror::is_queued_for_relay(const Follower& follower) const {
  const auto relay = std::ranges::find(followers_, follower.relay_node, &Follower::node);
  return relay != followers_.end() && relay->synced_index <= follower.synced_index &&
         context_.transport.get_queued_bytes(relay->node, Lane::kData) > MemoryBudget::kSmallBytes;
}

void Mirror::tick() {
  const Time now = context_.runtime.now();
  const LogIndex last_index = replica_.get_contiguous_index();
  for (Follower& follower : followers_) {
    if (follower.synced_index >= last_index) {
      if (follower.commit_index < get_commit_index() && now - follower.last_send_time >= kIdleCommitDelay) {
        send_entries(&follower, last_index + 1, last_index, false);
      }
      continue;
    }
    if (now - std::max(follower.last_progress_time, follower.last_probe_time) < follower.probe_timeout)
      continue;
    TWINSTORE_PROBE("mirror.probe_stream");
    if (is_queued_for_relay(follower)) follower.probe_timeout = kFirstProbeTimeout;
    // The relay may be unable to reach the follower.
    if (follower.probe_timeout == kMaxProbeTimeout) follower.relay_node = 0;
    follower.probe_timeout = std::min(2 * follower.probe_timeout, kMaxProbeTimeout);
    // The entries may still be crossing a congested link, where a resend would lengthen the queue. An empty
    // Append follows them, and the member answers it with its synced index or asks for a restart.
    follower.last_probe_time = now;
    send_entries(&follower, last_index + 1, last_index, false);
  }
}

bool Mirror::is_backlogged() const {
  return replica_.get_unapplied_bytes() >= kMaxUncommittedBytes ||
         replica_.get_unapplied().size() >= kMaxUncommittedEntries;
}

bool Mirror::may_lack_recoverable_records() const {
  return !is_serving_ && is_commit_log(replica_.get_volume()) && is_sole_in_sync_owner(config_) &&
         context_.map.get_volume(replica_.get_volume()).config().first_absent_version() == 0;
}

void Mirror::fill_report(wire::VolumeReport& report) const {
  if (may_lack_recoverable_records()) report.set_first_absent_version(compute_max_version(replica_) + 1);
  if (get_commit_index() < epoch_start_index_) return;
  report.set_is_activated(true);
  for (const wire::Member& member : config_.members()) {
    if (member.is_in_sync()) continue;
    const auto follower = std::ranges::find(followers_, member.disk(), &Follower::disk);
    if (follower == followers_.end() || follower->is_complete) report.add_caught_up_disks(member.disk());
  }
}

void notify_observers(const NodeContext& context, const Replica& replica, LogPosition position,
                      std::span<const NodeId> observers) {
  if (observers.empty()) return;
  wire::PeerMessage& message = context.reset_message(wire::PeerMessage::kAppendAck);
  wire::AppendAck& ack = *message.mutable_append_ack();
  ack.set_volume(replica.get_volume());
  ack.set_epoch(position.epoch);
  ack.set_disk(replica.get_disk().id);
  ack.set_incarnation(replica.get_disk().incarnation);
  ack.set_synced_index(position.index);
  ack.set_is_for_observer(true);
  for (const NodeId observer : observers) context.transport.send(observer, Lane::kData, message);
}

void forward_append(const NodeContext& context, wire::PeerMessage& message) {
  wire::Append& append = *message.mutable_append();
  const DiskId own_disk = append.disk();
  const Incarnation own_incarnation = append.incarnation();
  google::protobuf::RepeatedPtrField<wire::Append::Recipient> recipients;
  recipients.Swap(append.mutable_forwarded_to());
  for (const wire::Append::Recipient& recipient : recipients) {
    append.set_disk(recipient.disk());
    append.set_incarnation(recipient.incarnation());
    const NodeId node = context.map.get_disk(recipient.disk()).node();
    context.values.add_lacking_values(append, node);
    context.transport.send(node, Lane::kData, message);
  }
  append.set_disk(own_disk);
  append.set_incarnation(own_incarnation);
}

}  // namespace twinstore
