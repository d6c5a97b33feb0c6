#include "replication/replicated_volume.h"

#include "common/check.h"
#include "replication/recovery_evidence.h"
#include "replication/salvage_source.h"

namespace twinstore {
namespace {

// If so, every member has granted each lease that a former owner may hold. Whichever of them later takes over
// or gives recovery evidence waits for its own grants, so entries of this epoch may precede their expiry.
bool has_only_former_members(const wire::VolumeInfo& volume) {
  return std::ranges::all_of(volume.history(), [&](const wire::VolumeConfig& former) {
    return std::ranges::all_of(volume.config().members(), [&](const wire::Member& member) {
      return find_member(former, member.disk()) != nullptr;
    });
  });
}

}  // namespace

ReplicatedVolume::ReplicatedVolume(const NodeContext& context, LocalDisk disk, const StoredVolume& stored,
                                   StateMachine& state_machine, OwnershipListener listener)
    : context_(context),
      listener_(std::move(listener)),
      replica_(context.runtime, disk, stored, state_machine),
      fetch_server_(context, replica_),
      fetcher_(context, replica_),
      history_check_(context, replica_, [this] { resume_held_append(); }) {}

void ReplicatedVolume::apply_map() {
  const wire::VolumeConfig& config = get_info().config();
  // A scrub's result may exclude a source within an epoch.
  if (config.epoch() == epoch_ && stream_) update_resync_sources();
  if (config.epoch() == epoch_) return;
  TWINSTORE_CHECK(config.epoch() > epoch_);
  epoch_ = config.epoch();
  const LocalDisk& disk = replica_.get_disk();
  const wire::Member* member = find_member(config, disk.id);
  const bool is_member =
      member != nullptr && member->incarnation() == disk.incarnation && config.owner() != 0;
  is_owner_ = is_member && config.owner() == disk.id;
  is_in_sync_ = is_member && member->is_in_sync();

  stream_.reset();
  recovery_.reset();
  resync_sources_.clear();
  if (is_member && !is_owner_) {
    update_resync_sources();
  } else {
    fetcher_.set_goal({}, 0, false);
  }
  if (mirror_ && is_owner_ && are_leases_released_ &&
      config.owner_since_epoch() <= mirror_->get_first_epoch()) {
    mirror_->start_epoch();
    return;
  }
  if (std::exchange(is_serving_, false)) listener_(nullptr);
  mirror_.reset();
  are_leases_released_ = false;
  if (is_owner_) {
    if (!member->is_in_sync())
      recovery_ = std::make_unique<Recovery>(context_, replica_, fetcher_, history_check_);
    advance_ownership();
  } else if (is_member) {
    stream_ = std::make_unique<MemberStream>(context_, replica_, config);
  }
}

void ReplicatedVolume::suspend() {
  epoch_ = 0;
  is_owner_ = is_in_sync_ = are_leases_released_ = false;
  stream_ = nullptr;
  recovery_ = nullptr;
  resync_sources_.clear();
  fetcher_.set_goal({}, 0, false);
  if (std::exchange(is_serving_, false)) listener_(nullptr);
  mirror_.reset();
}

void ReplicatedVolume::update_resync_sources() {
  resync_sources_ = choose_resync_sources(context_.map, replica_.get_volume(), replica_.get_disk().id);
  // A fetch outlasts an epoch that keeps its sources, since its reply is checked against the lineage.
  if (!fetcher_.has_sources(resync_sources_)) fetcher_.set_goal({}, 0, false);
}

void ReplicatedVolume::advance_ownership() {
  if (!is_owner_ || is_serving_) return;
  are_leases_released_ = are_leases_released_ || context_.leases.are_former_leases_released(get_info());
  if (mirror_) {
    is_serving_ = are_leases_released_ && mirror_->is_serving();
    if (is_serving_) listener_(mirror_.get());
    return;
  }
  if (!(recovery_ ? recovery_->is_finished() : replica_.is_complete())) return;
  if (!are_leases_released_) {
    if (recovery_ || !has_only_former_members(get_info())) return;
    TWINSTORE_PROBE("owner.start_epoch_during_lease_wait");
  }
  used_single_survivor_ = recovery_ && recovery_->uses_single_survivor();
  recovery_.reset();
  fetcher_.set_goal({}, 0, false);
  mirror_ = std::make_unique<Mirror>(context_, replica_, [this] { advance_ownership(); });
}

Mirror* ReplicatedVolume::find_readable_mirror() const {
  return is_serving_ || (are_leases_released_ && is_sole_in_sync_owner(get_info().config())) ? mirror_.get()
                                                                                             : nullptr;
}

void ReplicatedVolume::handle_append(wire::Append& append) {
  if (stream_ && append.epoch() == epoch_ && append.incarnation() == replica_.get_disk().incarnation) {
    if (append.has_lineage() && !is_in_sync_ && !history_check_.try_accept_history(append.lineage())) {
      held_append_ = append;
      return;
    }
    stream_->handle_append(append);
  } else {
    TWINSTORE_PROBE("member.reject_fenced_append");
  }
}

void ReplicatedVolume::resume_held_append() {
  if (std::optional<wire::Append> append = std::exchange(held_append_, std::nullopt)) handle_append(*append);
}

void ReplicatedVolume::handle_ack(const wire::AppendAck& ack) {
  if (!mirror_) return;
  mirror_->handle_ack(ack);
  advance_ownership();
}

void ReplicatedVolume::handle_seal(NodeId sender, const wire::Seal& seal) {
  // Applying the map sealed the older epochs. The sender repeats the request until the leases are over.
  if (seal.epoch() != epoch_ || !context_.leases.are_former_leases_released(get_info())) return;
  wire::PeerMessage message;
  wire::SealReply& reply = *message.mutable_seal_reply();
  reply.set_volume(seal.volume());
  reply.set_epoch(epoch_);
  reply.set_disk(replica_.get_disk().id);
  reply.set_incarnation(replica_.get_disk().incarnation);
  if (seal.has_salvage_read()) {
    const InFlightMessages::Id reply_id{sender, wire::PeerMessage::kSealReply, seal.volume(),
                                        std::hash<std::string>{}(seal.SerializeAsString())};
    return serve_salvage_read(
        replica_, seal.salvage_read(),
        [&in_flight = context_.in_flight, reply_id, message](wire::SalvageRead read) mutable {
          *message.mutable_seal_reply()->mutable_salvage_read() = std::move(read);
          in_flight.send_once(reply_id, Lane::kBulk, std::move(message));
        });
  }
  if (const wire::ReplicaHeader::Staging* staging = replica_.find_staging()) {
    reply.set_staged_epoch(staging->checkpoint().epoch());
    reply.set_staged_index(staging->checkpoint().index());
  }
  *reply.mutable_lineage() = replica_.get_lineage();
  reply.set_last_epoch(replica_.get_last().epoch);
  reply.set_last_index(replica_.get_last().index);
  reply.set_applied_epoch(replica_.get_applied().epoch);
  reply.set_applied_index(replica_.get_applied().index);
  for (const LogRun& run : replica_.get_disk().store.get_runs(seal.volume())) {
    wire::EntryRun& stored = *reply.add_runs();
    stored.set_epoch(run.epoch);
    stored.set_first(run.first);
    stored.set_last(run.last);
  }
  context_.transport.send(sender, Lane::kData, message);
}

void ReplicatedVolume::handle_seal_reply(const wire::SealReply& reply) {
  if (!recovery_ || reply.epoch() != epoch_) return;
  recovery_->handle_reply(reply);
  advance_ownership();
}

void ReplicatedVolume::tick() {
  replica_.tick();
  if (stream_) {
    stream_->tick();
    if (!resync_sources_.empty() && stream_->has_started()) {
      fetcher_.set_goal(std::exchange(resync_sources_, {}), 0, false);
    }
  }
  if (recovery_) recovery_->tick();
  fetcher_.tick();
  fetch_server_.tick();
  if (mirror_) mirror_->tick();
  advance_ownership();
}

bool ReplicatedVolume::has_recovered_last_copy() const {
  const wire::VolumeInfo& volume = get_info();
  if (is_in_sync_ || volume.config().members_size() != 1 || !mirror_ || !mirror_->has_synced_epoch_start())
    return false;
  // A recovery that may have lost entries is final only once its epoch start has committed.
  if (used_single_survivor_ || volume.salvage_epoch() > volume.activated_epoch() ||
      volume.forced_recovery_revision() != 0)
    return false;
  return std::ranges::any_of(volume.history(), [&](const wire::VolumeConfig& former) {
    return is_sole_in_sync_owner(former) && former.owner() == volume.config().owner();
  });
}

std::optional<wire::VolumeReport> ReplicatedVolume::make_report() const {
  if (!is_owner_) return std::nullopt;
  wire::VolumeReport report;
  if (recovery_) recovery_->fill_report(report);
  // Activation removes the former owners from the map.
  if (mirror_ && are_leases_released_) mirror_->fill_report(report);
  if (has_recovered_last_copy()) report.add_caught_up_disks(replica_.get_disk().id);
  const bool is_newly_activated = report.is_activated() && get_info().activated_epoch() < epoch_;
  if (!is_newly_activated && report.caught_up_disks().empty() && report.awaited_disks().empty() &&
      !report.needs_new_epoch() && report.first_absent_version() == 0)
    return std::nullopt;
  report.set_id(replica_.get_volume());
  report.set_epoch(epoch_);
  if (replica_.get_lineage().has_lost_period())
    *report.mutable_lost_period() = replica_.get_lineage().lost_period();
  report.set_used_single_survivor(used_single_survivor_ &&
                                  !find_member(get_info().config(), replica_.get_disk().id)->is_in_sync());
  return report;
}

}  // namespace twinstore
