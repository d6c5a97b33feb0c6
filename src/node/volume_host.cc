#include "node/volume_host.h"

#include <algorithm>

#include "cluster/outvoted_copy.h"
#include "common/check.h"
#include "replication/write_set.h"
#include "scan/snapshot_retention.h"

namespace twinstore {
namespace {

// A node deletes an unlisted copy only if a member's node has echoed a heartbeat within this period.
constexpr Duration kMaxConfirmationAge = 1s;

HostedRecordVolume* as_record_volume(VolumeId volume, HostedVolume* copy) {
  return is_commit_log(volume) ? nullptr : static_cast<HostedRecordVolume*>(copy);
}

VolumeId get_volume(HostedVolume& copy) { return copy.get_replication().get_replica().get_volume(); }

size_t count_blocked_transactions(HostedVolume& copy) {
  const HostedRecordVolume* records = as_record_volume(get_volume(copy), &copy);
  return records == nullptr ? 0 : records->get_blocked_count();
}

bool has_unmirrored_snapshot(HostedVolume& copy) {
  const HostedRecordVolume* records = as_record_volume(get_volume(copy), &copy);
  return records != nullptr && records->has_unmirrored_snapshot();
}

// Whether `copy` needs every tick, or has something to report, although no message arrives.
bool has_lasting_work(HostedVolume& copy) {
  const ReplicatedVolume& replication = copy.get_replication();
  if (has_unmirrored_snapshot(copy)) return true;
  if (!replication.is_owner()) return !replication.is_in_sync();
  return is_commit_log(get_volume(copy)) || !copy.is_serving() || replication.make_report() ||
         count_blocked_transactions(copy) > 0 || as_record_volume(get_volume(copy), &copy)->has_split_work();
}

wire::DiskInventory::Copy make_inventory_entry(HostedVolume& copy) {
  const Replica& replica = copy.get_replication().get_replica();
  wire::DiskInventory::Copy entry;
  entry.set_volume(replica.get_volume());
  entry.set_last_epoch(replica.get_last().epoch);
  const std::optional<LogRun> gap = replica.find_gap_after(replica.get_contiguous_index());
  const LogIndex complete_index = gap ? gap->first - 1 : replica.get_last().index;
  const bool is_consistent = replica.is_base_usable() && complete_index >= replica.get_consistent_index();
  entry.set_is_full(is_consistent && !gap);
  entry.set_has_base(is_consistent && complete_index > 0);
  entry.set_min_later_version(replica.get_state_machine().get_min_later_version());
  return entry;
}

bool is_working_copy(const ClusterMap& map, const wire::VolumeInfo& volume, const wire::Member& member) {
  const wire::DiskInfo& disk = map.get_disk(member.disk());
  return is_usable_copy(volume, member) && disk.state() == wire::DISK_STATE_UP &&
         disk.incarnation() == member.incarnation();
}

bool has_working_copy(const ClusterMap& map, const wire::VolumeInfo& volume) {
  return std::ranges::any_of(volume.config().members(), [&](const wire::Member& member) {
    return is_working_copy(map, volume, member);
  });
}

}  // namespace

VolumeHost::VolumeHost(const NodeContext& context, HybridClock& clock, const MapFollower& map_follower)
    : context_(context),
      map_follower_(map_follower),
      services_(context, clock),
      owned_volumes_(context.map,
                     [&context](const wire::VolumeInfo& volume) {
                       return context.map.find_owner_node(volume.id()) == context.node;
                     }),
      volumes_lacking_copy_(context.map, std::bind_front(lacks_local_copy, std::cref(context))),
      ticks_(context.runtime, std::bind_front(&VolumeHost::tick_copy, this)) {}

void VolumeHost::attach_disk(LocalDisk disk, std::vector<StoredVolume> volumes) {
  context_.leases.enable_grants();
  disks_.emplace(disk.id, disk);
  retained_logs_.remove_disk(disk.id);
  const Time now = context_.runtime.now();
  std::map<VolumeId, UnlistedCopy> copies = std::exchange(full_disk_copies_[disk.id], {});
  for (const StoredVolume& stored : volumes) {
    if (is_scratch_volume(stored.id)) {
      disk.store.remove_volume(stored.id);
    } else if (context_.map.find_volume(stored.id) != nullptr) {
      add_copy(disk, stored);
      unlisted_copies_[{stored.id, disk.id}] =
          copies.try_emplace(stored.id, UnlistedCopy{now, now}).first->second;
    } else {
      unknown_volumes_[disk.id].emplace(stored.id, stored);
    }
  }
  for (const auto& [id, info] : context_.map.get_all_volumes()) apply_volume(id);
  start_forks();
}

void VolumeHost::detach_disk(DiskId disk) {
  disks_.erase(disk);
  unknown_volumes_.erase(disk);
  if (const wire::DiskInfo* row = context_.map.find_disk(disk); row != nullptr && row->is_full()) {
    for (const auto& [key, copy] : unlisted_copies_) {
      if (key.second == disk && copy.return_time) full_disk_copies_[disk][key.first] = copy;
    }
  }
  for (auto entry = all_copies_.begin(); entry != all_copies_.end();) {
    const auto [volume, copy_disk] = (entry++)->first;
    if (copy_disk != disk) continue;
    retained_logs_.add_copy(find_copy(volume, disk)->get_replication().get_replica());
    remove_copy(volume, disk);
  }
}

void VolumeHost::add_copy(const LocalDisk& disk, const StoredVolume& stored) {
  std::unique_ptr<HostedVolume>& copy = all_copies_[{stored.id, disk.id}];
  if (is_commit_log(stored.id)) {
    copy = std::make_unique<HostedCommitLog>(context_, services_.clock, disk, stored);
  } else {
    copy = std::make_unique<HostedRecordVolume>(context_, services_, disk, stored);
  }
  copies_[stored.id].push_back(copy.get());
}

void VolumeHost::remove_copy(VolumeId volume, DiskId disk) {
  auto& copies = copies_.at(volume);
  auto* const copy = std::ranges::find(copies, disk, &HostedVolume::get_disk);
  ticks_.remove(**copy);
  forks_.remove_copy(volume, disk);
  copies.erase(copy);
  if (copies.empty()) copies_.erase(volume);
  all_copies_.erase({volume, disk});
  unlisted_copies_.erase({volume, disk});
}

bool VolumeHost::has_disk_evidence(DiskId disk, Time min_evidence_time) const {
  // Read first, so that the difference is not later than the operation's start.
  const Time now = context_.runtime.now();
  return now - disks_.at(disk).store.get_health().evidence_age >= min_evidence_time;
}

bool VolumeHost::has_confirmed_copy(VolumeId volume, Time min_evidence_time) const {
  const wire::VolumeInfo& row = context_.map.get_volume(volume);
  const Time min_send_time =
      context_.runtime.now() - context_.leases.get_timing().cover_heartbeats(kMaxConfirmationAge);
  return std::ranges::any_of(row.config().members(), [&](const wire::Member& member) {
    const wire::DiskInfo& disk = context_.map.get_disk(member.disk());
    if (!is_working_copy(context_.map, row, member)) return false;
    return disk.node() == context_.node
               ? disks_.contains(disk.id()) && has_disk_evidence(disk.id(), min_evidence_time)
               : context_.leases.is_disk_confirmed(disk, min_send_time, min_evidence_time);
  });
}

void VolumeHost::request_history(VolumeId volume) {
  const wire::VolumeInfo& row = context_.map.get_volume(volume);
  for (const wire::Member& member : row.config().members()) {
    if (is_working_copy(context_.map, row, member)) send_seal(context_, row, member.disk());
  }
}

void VolumeHost::handle_seal_reply(const wire::SealReply& reply) {
  if (auto* owner = find_owner(reply.volume())) owner->get_replication().handle_seal_reply(reply);
  const wire::VolumeInfo* row = context_.map.find_volume(reply.volume());
  if (row == nullptr || reply.epoch() != row->config().epoch() || reply.has_salvage_read()) return;
  const wire::Member* member = find_member(row->config(), reply.disk());
  if (member == nullptr || !member->is_in_sync() || member->incarnation() != reply.incarnation()) return;
  for (auto entry = unlisted_copies_.lower_bound({reply.volume(), 0});
       entry != unlisted_copies_.end() && entry->first.first == reply.volume(); ++entry)
    entry->second.history = reply.lineage();
  for (auto& [disk, copies] : full_disk_copies_) {
    if (const auto copy = copies.find(reply.volume()); copy != copies.end())
      copy->second.history = reply.lineage();
  }
}

bool VolumeHost::try_delete_copy(VolumeId volume, DiskId disk) {
  if (forks_.is_waiting(volume, disk) && !(forks_.is_forking(volume, disk) && can_skip_fork(volume, disk)))
    return false;
  const wire::DiskInfo& row = context_.map.get_disk(disk);
  const Time now = context_.runtime.now();
  UnlistedCopy& copy =
      unlisted_copies_.try_emplace({volume, disk}, UnlistedCopy{.unlisted_time = now}).first->second;
  if (!copy.return_time && has_disk_evidence(disk, copy.unlisted_time)) copy.return_time = now;
  // The merge of the outline may request the disk's inventory again.
  if (map_follower_.find_unmerged_outline() != nullptr || row.inventory_revision() != 0) return false;
  // A former copy of a commit log holds records that were released since, which must not apply again.
  if (!is_commit_log(volume)) {
    if (!copy.history) request_history(volume);
    const auto is_confirmed = [&](VolumeId dependent) {
      return has_confirmed_copy(dependent, *copy.return_time);
    };
    if (!copy.history ||
        !find_copy(volume, disk)->get_replication().get_history_check().try_accept_history(*copy.history) ||
        !copy.return_time || !std::ranges::all_of(list_dependent_volumes(volume, disk), is_confirmed))
      return false;
    // No other copy has the snapshots that this one opened as the owner.
    const OpenOwnerSnapshots* snapshots =
        as_record_volume(volume, find_copy(volume, disk))->find_owner_snapshots();
    if (snapshots != nullptr && !snapshots->is_empty() && !is_filling(disks_.at(disk))) return false;
  }
  TWINSTORE_PROBE("node.remove_copy");
  // An interrupted fork may have written to them.
  for (const VolumeId child : forks_.list_pending_children(volume, disk))
    disks_.at(disk).store.remove_volume(child);
  disks_.at(disk).store.remove_volume(volume);
  remove_copy(volume, disk);
  return true;
}

bool VolumeHost::apply_map(const wire::MapUpdate& update) {
  bool has_lost_ownership = false;
  owned_volumes_.apply_update(update);
  volumes_lacking_copy_.apply_update(update);
  // A volume may have lost its last working copy.
  if (!update.disks().empty()) ticks_.request_all_reports();
  services_.unrecorded_scrubs.apply_map();
  if (const Revision revision = context_.map.get_splits().get_revision();
      std::exchange(split_revision_, revision) != revision) {
    for (const auto& [log, row] : context_.map.get_commit_logs()) {
      if (CommitCoordinator* coordinator = find_coordinator(log)) coordinator->get_log().follow_splits();
    }
  }
  for (const wire::VolumeInfo& volume : update.volumes()) {
    apply_volume(volume.id());
    // The history also covers an owner whose disk has failed and whose copy is gone.
    has_lost_ownership |= !volume.history().empty() &&
                          volume.history().rbegin()->owner() != volume.config().owner() &&
                          volume.history().rbegin()->owner() != 0 &&
                          context_.map.get_disk(volume.history().rbegin()->owner()).node() == context_.node;
  }
  start_forks();
  retained_logs_.apply_map();
  schedule_lease_release();
  return has_lost_ownership;
}

void VolumeHost::schedule_lease_release() {
  if (new_owners_.empty() || is_release_scheduled_) return;
  const std::optional<Time> time = context_.leases.find_next_release_time();
  if (!time) return;
  is_release_scheduled_ = true;
  context_.runtime.schedule(*time - context_.runtime.now(), lifetime_.bind([this] {
    is_release_scheduled_ = false;
    advance_new_owners();
    schedule_lease_release();
  }));
}

void VolumeHost::apply_volume(VolumeId volume) {
  // No volume is created while an inventory is awaited, so the map has regained the stored one.
  for (auto& [disk, stored_volumes] : unknown_volumes_) {
    if (context_.map.get_disk(disk).inventory_revision() == 0) continue;
    if (const auto stored = stored_volumes.extract(volume)) add_copy(disks_.at(disk), stored.mapped());
  }
  if (const VolumeId parent = context_.map.get_splits().get_parent(volume)) add_forks(parent);
  add_forks(volume);
  const std::set<DiskId> copy_disks = get_copy_disks(context_.map.get_volume(volume));
  for (const DiskId id : copy_disks) {
    const auto disk = disks_.find(id);
    if (disk == disks_.end() || find_copy(volume, id) != nullptr || forks_.is_waiting(volume, id)) continue;
    if (unknown_volumes_[id].erase(volume) > 0) disk->second.store.remove_volume(volume);
    add_copy(disk->second, {.id = volume});
  }
  for (auto entry = all_copies_.lower_bound({volume, 0});
       entry != all_copies_.end() && entry->first.first == volume;) {
    HostedVolume& copy = *(entry++)->second;
    if (copy_disks.contains(copy.get_disk())) {
      unlisted_copies_.erase({volume, copy.get_disk()});
    } else if (try_delete_copy(volume, copy.get_disk())) {
      continue;
    }
    if (forks_.is_forking(volume, copy.get_disk())) continue;
    copy.apply_map();
    ticks_.activate(copy, context_.runtime.now());
    if (copy.get_replication().is_owner() && !copy.is_serving()) new_owners_.insert(volume);
  }
}

StoredVolume VolumeHost::get_stored_volume(VolumeId volume, DiskId disk) {
  if (HostedVolume* copy = find_copy(volume, disk)) {
    Replica& replica = copy->get_replication().get_replica();
    return {volume, replica.get_lineage().SerializeAsString(), replica.make_header()};
  }
  const auto stored = unknown_volumes_[disk].find(volume);
  return stored == unknown_volumes_[disk].end() ? StoredVolume{.id = volume} : stored->second;
}

void VolumeHost::add_forks(VolumeId volume) {
  if (context_.map.get_splits().get_children(volume).empty()) return;
  for (const auto& [disk, local_disk] : disks_) {
    HostedRecordVolume* copy = as_record_volume(volume, find_copy(volume, disk));
    if (copy == nullptr) continue;
    Replica& replica = copy->get_replication().get_replica();
    for (const VolumeId child : forks_.take_new_children(replica)) {
      if (!needs_fork(replica, context_.map.get_volume(child).origin(), get_stored_volume(child, disk)))
        continue;
      if (find_copy(child, disk) != nullptr) remove_copy(child, disk);
      unknown_volumes_[disk].erase(child);
      copy->suspend_replication();
      forks_.add_fork(replica, child);
    }
  }
}

std::vector<VolumeId> VolumeHost::list_dependent_volumes(VolumeId volume, DiskId disk) const {
  std::vector<VolumeId> volumes = forks_.list_pending_children(volume, disk);
  for (size_t index = 0; index < volumes.size(); ++index)
    std::ranges::copy(context_.map.get_splits().get_children(volumes[index]), std::back_inserter(volumes));
  volumes.push_back(volume);
  return volumes;
}

bool VolumeHost::can_skip_fork(VolumeId parent, DiskId disk) const {
  // The controller learns of a child's copy only once it exists.
  const auto is_served_elsewhere = [&](VolumeId volume) {
    const wire::VolumeInfo* row = context_.map.find_volume(volume);
    return row != nullptr && !get_copy_disks(*row).contains(disk) && has_working_copy(context_.map, *row);
  };
  return map_follower_.find_unmerged_outline() == nullptr &&
         context_.map.get_disk(disk).inventory_revision() == 0 &&
         std::ranges::all_of(list_dependent_volumes(parent, disk), is_served_elsewhere);
}

IntactValueFinder* VolumeHost::find_value_finder(VolumeId volume, DiskId disk) {
  HostedRecordVolume* copy = as_record_volume(volume, find_copy(volume, disk));
  return copy == nullptr ? nullptr : &copy->get_value_finder();
}

OwnerScanServer::CopyList VolumeHost::list_owner_snapshots(VolumeId volume) {
  OwnerScanServer::CopyList list;
  const auto copies = copies_.find(volume);
  if (copies == copies_.end() || is_commit_log(volume)) return list;
  for (HostedVolume* copy : copies->second) {
    if (OpenOwnerSnapshots* snapshots = as_record_volume(volume, copy)->find_owner_snapshots())
      list.emplace_back(copy->get_disk(), snapshots);
  }
  return list;
}

void VolumeHost::start_forks() { forks_.start_forks(std::bind_front(&VolumeHost::can_skip_fork, this)); }

void VolumeHost::finish_fork(VolumeId parent, DiskId disk, const StoredVolume& child) {
  add_copy(disks_.at(disk), child);
  as_record_volume(child.id, find_copy(child.id, disk))
      ->inherit_verdicts(*as_record_volume(parent, find_copy(parent, disk)));
  const Time now = context_.runtime.now();
  unlisted_copies_[{child.id, disk}] = {now, now};
  // The tick starts to load the unapplied entries, which an owner needs.
  find_copy(child.id, disk)->tick();
  apply_volume(parent);
  // Those that needed no fork may have waited for this one.
  for (std::vector<VolumeId> volumes{child.id}; !volumes.empty();) {
    const VolumeId volume = volumes.back();
    volumes.pop_back();
    apply_volume(volume);
    std::ranges::copy(context_.map.get_splits().get_children(volume), std::back_inserter(volumes));
  }
  start_forks();
  schedule_lease_release();
  services_.barrier.tick();
  for (MessageQueue::Entry& entry : forks_.take_messages()) handle_message(entry.sender, entry.message);
}

HostedVolume* VolumeHost::find_copy(VolumeId volume, DiskId disk) {
  const auto copies = copies_.find(volume);
  if (copies == copies_.end()) return nullptr;
  const auto* found = std::ranges::find(copies->second, disk, &HostedVolume::get_disk);
  return found == copies->second.end() ? nullptr : *found;
}

HostedVolume* VolumeHost::find_owner(VolumeId volume) {
  const auto copies = copies_.find(volume);
  if (copies == copies_.end()) return nullptr;
  const auto* found = std::ranges::find_if(
      copies->second, [](HostedVolume* copy) { return copy->get_replication().is_owner(); });
  return found == copies->second.end() ? nullptr : *found;
}

HostedVolume* VolumeHost::activate_owner(VolumeId volume) {
  HostedVolume* owner = find_owner(volume);
  if (owner != nullptr) ticks_.activate(*owner, context_.runtime.get_task_time());
  return owner;
}

CommitCoordinator* VolumeHost::find_coordinator(VolumeId log) {
  HostedVolume* owner = find_owner(log);
  return owner == nullptr ? nullptr : static_cast<HostedCommitLog*>(owner)->find_coordinator();
}

OwnerContext* VolumeHost::find_owner_context(VolumeId volume) {
  HostedRecordVolume* owner = as_record_volume(volume, activate_owner(volume));
  return owner == nullptr ? nullptr : owner->find_owner_context();
}

void VolumeHost::handle_message(NodeId sender, wire::PeerMessage& message) {
  switch (message.kind_case()) {
    case wire::PeerMessage::kAppend:
      if (!message.append().forwarded_to().empty()) forward_append(context_, message);
      if (forks_.try_hold_message(sender, message)) return;
      if (auto* copy = find_copy(message.append().volume(), message.append().disk())) {
        copy->get_replication().handle_append(*message.mutable_append());
      }
      return;
    case wire::PeerMessage::kAppendAck:
      if (auto* owner = activate_owner(message.append_ack().volume())) {
        owner->handle_ack(message.append_ack());
      }
      return;
    case wire::PeerMessage::kSeal:
      if (auto* copy = find_copy(message.seal().volume(), message.seal().disk())) {
        copy->get_replication().handle_seal(sender, message.seal());
      } else {
        retained_logs_.handle_seal(sender, message.seal());
      }
      return;
    case wire::PeerMessage::kSealReply:
      return handle_seal_reply(message.seal_reply());
    case wire::PeerMessage::kFetch:
      return handle_fetch(sender, message.fetch());
    case wire::PeerMessage::kFetchReply:
      if (auto* copy = find_copy(message.fetch_reply().volume(), message.fetch_reply().target_disk())) {
        copy->get_replication().handle_fetch_reply(*message.mutable_fetch_reply());
      }
      return;
    case wire::PeerMessage::kBarrierReply:
      return services_.barrier.handle_reply(*message.mutable_barrier_reply());
    case wire::PeerMessage::kSnapshotLease:
      return services_.snapshot_leases.set_lease(message.snapshot_lease());
    case wire::PeerMessage::kSnapshotTransfer: {
      const wire::SnapshotTransfer& transfer = message.snapshot_transfer();
      if (auto* copy =
              as_record_volume(transfer.volume(), find_copy(transfer.volume(), transfer.target_disk())))
        copy->handle_snapshot_transfer(transfer);
      return;
    }
    case wire::PeerMessage::kScanRead:
      return handle_scan_read(sender, message.scan_read());
    case wire::PeerMessage::kCopyRead: {
      wire::CopyRead& read = *message.mutable_copy_read();
      if (auto* copy = as_record_volume(read.volume(), find_copy(read.volume(), read.disk())))
        copy->handle_copy_read(sender, read);
      return;
    }
    case wire::PeerMessage::kOwnerScanRequest:
      return owner_scans_.handle_request(sender, std::move(*message.mutable_owner_scan_request()));
    default:
      if (forks_.try_hold_message(sender, message)) return;
      if (auto* owner = activate_owner(get_addressed_volume(message)))
        owner->handle_owner_message(sender, message);
  }
}

void VolumeHost::handle_fetch(NodeId sender, const wire::Fetch& fetch) {
  HostedVolume* copy = find_copy(fetch.volume(), fetch.source_disk());
  if (retained_logs_.try_handle_fetch(sender, fetch,
                                      copy == nullptr ? nullptr : &copy->get_replication().get_replica()))
    return;
  if (copy != nullptr) return copy->get_replication().handle_fetch(sender, fetch);
  context_.transport.send(sender, Lane::kData, make_fetch_reply(fetch, wire::FetchReply::STATUS_UNAVAILABLE));
}

void VolumeHost::handle_scan_read(NodeId sender, const wire::ScanRead& read) {
  if (read.has_unrecorded_scrub())
    services_.unrecorded_scrubs.add_result(read.volume(), read.unrecorded_scrub());
  HostedRecordVolume* copy = as_record_volume(read.volume(), find_copy(read.volume(), read.disk()));
  if (copy != nullptr) {
    copy->handle_scan_read(sender, read);
  } else {
    send_scan_status(context_, sender, read, wire::ScanReadReply::STATUS_MISSING);
  }
}

void VolumeHost::advance_new_owners() {
  std::erase_if(new_owners_, [&](VolumeId volume) {
    HostedVolume* owner = find_owner(volume);
    if (owner != nullptr) owner->get_replication().advance_ownership();
    return owner == nullptr || owner->is_serving();
  });
}

void VolumeHost::resume_transactions() {
  services_.barrier.tick();
  for (auto entry = all_copies_.lower_bound({kFirstCommitLogId, 0}); entry != all_copies_.end(); ++entry) {
    if (CommitCoordinator* coordinator = static_cast<HostedCommitLog&>(*entry->second).find_coordinator())
      coordinator->tick();
  }
}

std::deque<HostedVolume*> VolumeHost::start_sweep() {
  update_snapshot_leases(context_, disks_, !volumes_lacking_copy_.get_volumes().empty(),
                         services_.snapshot_leases);
  for (auto entry = unlisted_copies_.begin(); entry != unlisted_copies_.end();) {
    const auto [volume, disk] = (entry++)->first;
    try_delete_copy(volume, disk);
  }
  std::deque<HostedVolume*> copies;
  for (const auto& [key, copy] : all_copies_) copies.push_back(copy.get());
  return copies;
}

void VolumeHost::tick_copy(HostedVolume& copy, bool is_sweep) {
  copy.tick();
  if (is_sweep && has_lasting_work(copy)) ticks_.activate(copy, context_.runtime.now());
  if (count_blocked_transactions(copy) > 0 || has_unmirrored_snapshot(copy)) ticks_.request_report(copy);
}

void VolumeHost::tick() {
  services_.dead_logs.tick();
  ticks_.start_tick([this] { return start_sweep(); });
  services_.snapshot_leases.remove_expired();
  services_.barrier.tick();
  services_.outbox.flush();
}

void VolumeHost::fill_inventory(DiskId disk, wire::DiskInventory& inventory) {
  for (const auto& [volume, stored] : unknown_volumes_[disk]) inventory.add_copies()->set_volume(volume);
  for (const auto& [key, copy] : all_copies_) {
    if (copy->get_disk() == disk) *inventory.add_copies() = make_inventory_entry(*copy);
  }
}

Timestamp VolumeHost::compute_required_timestamp_floor() {
  const auto has_one_domain = [this](const auto& entry) {
    return get_write_durability(context_.map, entry.second.config()) == v1::DURABILITY_UNSPECIFIED;
  };
  if (std::ranges::none_of(context_.map.get_commit_logs(), has_one_domain)) return 0;
  Timestamp floor = 0;
  for (const VolumeId volume : get_owned_volumes()) {
    const OwnerContext* owner = is_commit_log(volume) ? nullptr : find_owner_context(volume);
    if (owner != nullptr && !owner->can_log()) floor = std::max(floor, owner->get_durable_timestamp());
  }
  return floor;
}

bool VolumeHost::report_copy(HostedVolume& copy, wire::NodeReport& report) const {
  const wire::VolumeInfo& row = context_.map.get_volume(get_volume(copy));
  const auto get_disk_report = [&]() -> wire::DiskReport& {
    const auto disk = std::ranges::find(*report.mutable_disks(), copy.get_disk(), &wire::DiskReport::id);
    TWINSTORE_CHECK(disk != report.mutable_disks()->end());
    return *disk;
  };
  const bool is_waiting = !has_working_copy(context_.map, row);
  if (is_waiting && !unlisted_copies_.contains({row.id(), copy.get_disk()}))
    *get_disk_report().add_waiting_copies() = make_inventory_entry(copy);
  const HostedRecordVolume* record_copy = as_record_volume(row.id(), &copy);
  const bool was_emptied = record_copy != nullptr && record_copy->was_emptied_after_verdict();
  if (was_emptied) get_disk_report().add_emptied_volumes(row.id());
  ReplicatedVolume& replication = copy.get_replication();
  const bool is_unmirrored = has_unmirrored_snapshot(copy);
  if (is_unmirrored) report.add_unmirrored_snapshot_volumes(row.id());
  if (!replication.is_owner()) return is_waiting || is_unmirrored || was_emptied;
  // The owner's own sync may activate an epoch.
  bool needs_report =
      is_waiting || is_unmirrored || !copy.is_serving() || row.activated_epoch() < row.config().epoch();
  if (auto volume = replication.make_report()) {
    *report.add_volumes() = std::move(*volume);
    needs_report = true;
  }
  if (const auto* records = as_record_volume(row.id(), &copy);
      records != nullptr && records->has_split_work()) {
    records->report_split_state(report);
    needs_report = true;
  }
  const size_t blocked_count = count_blocked_transactions(copy);
  if (blocked_count == 0) return needs_report;
  wire::BlockedVolume& blocked = *report.add_blocked_volumes();
  blocked.set_id(row.id());
  blocked.set_transaction_count(blocked_count);
  return true;
}

void VolumeHost::fill_report(wire::NodeReport& report) {
  for (wire::DiskReport& disk : *report.mutable_disks()) {
    if (disks_.contains(disk.id()) && context_.map.get_disk(disk.id()).inventory_revision() != 0 &&
        !forks_.has_fork(disk.id()))
      fill_inventory(disk.id(), *disk.mutable_inventory());
    for (const auto& [key, copy] : unlisted_copies_) {
      if (key.second == disk.id() && !is_commit_log(key.first))
        *disk.add_unlisted_copies() = make_inventory_entry(*all_copies_.at(key));
    }
  }
  ticks_.visit_reported_copies([&](HostedVolume& copy) { return report_copy(copy, report); });
  retained_logs_.fill_report(report);
  if (services_.dead_logs.get_dead_logs().empty()) return;
  for (const auto& [key, copy] : all_copies_) {
    if (HostedRecordVolume* records = as_record_volume(key.first, copy.get()))
      records->report_exclusion(report);
  }
}

}  // namespace twinstore
