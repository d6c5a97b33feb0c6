#include "node/hosted_record_volume.h"

#include "cluster/outvoted_copy.h"
#include "replication/write_set.h"
#include "transaction/copy_read_server.h"

namespace twinstore {
namespace {

bool is_planned_before_split(const ClusterMap& map, const wire::PeerMessage& message) {
  const auto is_outdated = [&](const auto& request) {
    return request.split_count() != map.get_splits().get_split_count(request.volume());
  };
  return message.has_lock() ? is_outdated(message.lock()) : message.has_read() && is_outdated(message.read());
}

}  // namespace

void HostedRecordVolume::apply_map() {
  const VolumeId volume = get_replication().get_replica().get_volume();
  const Tenure tenure = get_tenure(get_node().map, volume);
  if (tenure != tenure_) unreleased_commits_.reset();
  gap_filler_.reset();
  affected_adds_.reset();
  read_only_owner_.reset();
  const bool was_outvoted =
      std::exchange(is_outvoted_, is_outvoted(get_node().map.get_volume(volume), get_disk()));
  // The scrub that ends a verdict says nothing about earlier snapshots.
  if (was_outvoted && !is_outvoted_) get_state().get_snapshots().release_closed_snapshots();
  // A salvage may discard commits that they show.
  const Epoch salvage_epoch = get_node().map.get_volume(volume).salvage_epoch();
  if (std::exchange(salvage_epoch_, salvage_epoch) != salvage_epoch || was_outvoted)
    get_state().get_owner_snapshots() = {};
  if (is_outvoted_) snapshot_receiver_.cancel_transfers();
  was_emptied_after_verdict_ = is_outvoted_ && (was_emptied_after_verdict_ ||
                                                get_replication().get_replica().get_applied().index == 0);
  HostedVolume::apply_map();
  reject_misforked_base();
  if (!get_replication().is_owner() || std::exchange(tenure_, tenure) == tenure) return;
  // The barrier runs while the former owner's leases expire (L13).
  services_.barrier.add_volume(volume, lifetime_.bind([this](std::vector<wire::Commit> commits) {
    unreleased_commits_ = std::move(commits);
    take_over_if_ready();
  }));
}

void HostedRecordVolume::reject_misforked_base() {
  const wire::VolumeInfo& row = get_node().map.get_volume(volume_);
  Replica& replica = get_replication().get_replica();
  if (!is_misforked(row, get_disk())) return replica.set_base_rejected(false);
  const std::pair base(row.last_scrub().epoch(), replica.get_cells().get_space().generation);
  if (misforked_base_.first != base.first) misforked_base_ = base;
  // An owner that is outvoted runs a salvage, which needs whatever it has.
  replica.set_base_rejected(misforked_base_ == base && !get_replication().is_in_sync() &&
                            !get_replication().is_owner());
}

void HostedRecordVolume::suspend_replication() {
  read_only_owner_.reset();
  get_replication().suspend();
}

void HostedRecordVolume::handle_ownership(Mirror* mirror) {
  owner_.reset();
  is_taking_over_ = false;
  if (mirror == nullptr) return;
  owner_ = std::make_unique<VolumeOwner>(get_node(), services_.clock, services_.outbox,
                                         get_replication().get_replica(), *mirror, get_state(),
                                         services_.dead_logs, [this] { retry_waiting_messages(); });
  const wire::VolumeInfo& volume = get_node().map.get_volume(owner_->get_context().volume);
  services_.barrier.skip_logs(volume.id(), get_excluded_logs(volume, get_state().get_log_exclusion()));
  take_over_if_ready();
  if (!owner_->is_open()) retry_waiting_messages();
}

void HostedRecordVolume::take_over_if_ready() {
  if (!owner_ || !unreleased_commits_) return;
  is_taking_over_ = true;
  read_only_owner_.reset();
  owner_->take_over(*std::exchange(unreleased_commits_, std::nullopt));
}

ReadOnlyOwner* HostedRecordVolume::find_read_only_owner() {
  Mirror* mirror = get_replication().find_readable_mirror();
  const auto has_one_domain = [&](const auto& log) {
    return get_write_durability(get_node().map, log.second.config()) == v1::DURABILITY_UNSPECIFIED;
  };
  // In any other case the takeover is about to finish.
  if (mirror == nullptr || is_taking_over_ ||
      (mirror->is_serving() && std::ranges::none_of(get_node().map.get_commit_logs(), has_one_domain)))
    return nullptr;
  if (!read_only_owner_) {
    read_only_owner_ = std::make_unique<ReadOnlyOwner>(get_node(), services_.clock, services_.outbox,
                                                       get_replication().get_replica(), *mirror, get_state());
  }
  return read_only_owner_.get();
}

OwnerContext* HostedRecordVolume::find_owner_context() {
  if (is_serving()) return &owner_->get_context();
  ReadOnlyOwner* owner = find_read_only_owner();
  return owner == nullptr ? nullptr : &owner->get_context();
}

void HostedRecordVolume::report_exclusion(wire::NodeReport& report) {
  if (!owner_ || !owner_->has_excluded_dead_logs()) return;
  const auto disk = std::ranges::find(*report.mutable_disks(), get_disk(), &wire::DiskReport::id);
  TWINSTORE_CHECK(disk != report.mutable_disks()->end());
  const std::vector<VolumeId>& logs = services_.dead_logs.get_dead_logs();
  disk->mutable_excluded_logs()->Assign(logs.begin(), logs.end());
  disk->add_excluding_volumes(owner_->get_context().volume);
}

bool HostedRecordVolume::has_split_work() const {
  if (!owner_) return false;
  const VolumeId volume = owner_->get_context().volume;
  return owner_->has_foreign_cells() || get_node().map.get_volume(volume).has_foreign_cells() ||
         get_node().map.is_split_pending(volume);
}

void HostedRecordVolume::report_split_state(wire::NodeReport& report) const {
  if (!has_split_work() || owner_->has_foreign_cells() || is_suspended()) return;
  const auto disk = std::ranges::find(*report.mutable_disks(), get_disk(), &wire::DiskReport::id);
  TWINSTORE_CHECK(disk != report.mutable_disks()->end());
  const VolumeId volume = owner_->get_context().volume;
  if (get_node().map.get_volume(volume).has_foreign_cells()) disk->add_purged_volumes(volume);
  if (get_node().map.is_split_pending(volume) && owner_->can_be_split()) disk->add_splittable_volumes(volume);
}

bool HostedRecordVolume::try_fill_gap(const GapEnd& end) {
  if (!unreleased_commits_) return false;
  if (!gap_filler_) {
    gap_filler_ = std::make_unique<GapFiller>(get_state(), get_replication().get_replica().get_cells(),
                                              *unreleased_commits_, end);
  }
  if (!gap_filler_->try_apply()) return false;
  gap_filler_.reset();
  return true;
}

std::optional<uint64_t> HostedRecordVolume::find_max_affected_version(uint64_t version) {
  if (!unreleased_commits_) return std::nullopt;
  if (!affected_adds_) {
    affected_adds_.emplace(get_replication().get_replica().get_cells(),
                           get_state().select_missing_commits(*unreleased_commits_), version);
  }
  return affected_adds_->find_max_timestamp();
}

bool HostedRecordVolume::try_handle_message(NodeId sender, wire::PeerMessage& message) {
  if (is_suspended()) return false;
  // It may have keys of the other volume. Its sender divides the request again once it has this map (S4).
  if (is_planned_before_split(get_node().map, message)) {
    TWINSTORE_PROBE("split.ignore_outdated_request");
    return true;
  }
  if (message.has_pending_writes_reply()) {
    if (read_only_owner_) read_only_owner_->handle_reply(*message.mutable_pending_writes_reply());
    return true;
  }
  if (message.has_read()) {
    if (ReadOnlyOwner* owner = find_read_only_owner()) owner->handle_read(sender, message.read());
  }
  return owner_ && owner_->handle_message(sender, message);
}

void HostedRecordVolume::handle_ack(const wire::AppendAck& ack) {
  HostedVolume::handle_ack(ack);
  if (owner_) owner_->handle_commit();
}

bool HostedRecordVolume::may_be_outvoted(VolumeId volume) const {
  const NodeContext& node = get_node();
  const auto is_latest = [&](const std::optional<wire::ScrubResult>& scrub) {
    return scrub && is_same_scrub(*scrub, node.map.get_volume(volume).last_scrub());
  };
  return is_latest(scrub_before_verdict_) ||
         (is_latest(scrub_before_digest_) && !undecided_scrubs_.empty() &&
          !node.leases.has_excluded_verdicts(node.map.find_owner_node(volume), kComparedCopyLease));
}

OpenOwnerSnapshots* HostedRecordVolume::find_owner_snapshots() const {
  return is_suspended() || may_be_outvoted(volume_) ? nullptr : &get_state().get_owner_snapshots();
}

void HostedRecordVolume::handle_scan_read(NodeId sender, const wire::ScanRead& read) {
  const wire::ScrubResult& last_scrub = get_node().map.get_volume(read.volume()).last_scrub();
  if (read.is_outvoted() && !read.has_unrecorded_scrub()) scrub_before_verdict_ = last_scrub;
  undecided_scrubs_.erase(read.passed_snapshot_id());
  if (read.is_digest()) {
    if (scrub_before_digest_ && !is_same_scrub(*scrub_before_digest_, last_scrub)) undecided_scrubs_.clear();
    scrub_before_digest_ = last_scrub;
    undecided_scrubs_.insert(read.snapshot_id());
  }
  if ((is_suspended() || may_be_outvoted(read.volume())) && !read.is_digest())
    return send_scan_status(get_node(), sender, read, wire::ScanReadReply::STATUS_MISSING);
  serve_snapshot_read(get_node(), get_state(), sender, read);
}

void HostedRecordVolume::handle_copy_read(NodeId sender, wire::CopyRead& read) {
  const bool is_usable = get_replication().is_in_sync() && !is_suspended() && !may_be_outvoted(read.volume());
  serve_copy_read(get_node(), is_usable ? &get_replication().get_replica() : nullptr, lifetime_.make_token(),
                  sender, std::move(read));
}

void HostedRecordVolume::handle_snapshot_transfer(const wire::SnapshotTransfer& transfer) {
  if (is_suspended() || may_be_outvoted(transfer.volume())) return;
  if (transfer.has_offer() && get_replication().is_in_sync()) snapshot_receiver_.handle_offer(transfer);
  if (transfer.has_page()) snapshot_receiver_.handle_page(transfer);
  if (transfer.has_request()) snapshot_sender_.handle_request(transfer);
  if (transfer.has_has_snapshot()) snapshot_sender_.handle_confirmation(transfer);
}

void HostedRecordVolume::tick() {
  get_state().get_snapshots().release_expired(services_.snapshot_leases,
                                              !owner_ && !get_replication().is_in_sync());
  get_state().get_owner_snapshots().remove_expired(get_node().runtime.get_task_time());
  if (!is_suspended()) snapshot_sender_.tick();
  snapshot_receiver_.tick();
  HostedVolume::tick();
  if (owner_) owner_->tick();
  if (read_only_owner_ && read_only_owner_->is_outdated()) read_only_owner_.reset();
  if (read_only_owner_) read_only_owner_->tick();
}

}  // namespace twinstore
