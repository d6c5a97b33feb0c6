#include "node/volume_host.h"

#include <algorithm>

#include "common/check.h"

namespace twinstore {
namespace {

constexpr Duration kWatermarkInterval = 700ms;
// Unchanged watermarks are repeated this rarely, for nodes that restarted or lost a message.
constexpr uint64_t kFullBroadcastPeriod = 8;

}  // namespace

void VolumeHost::attach_disk(LocalDisk disk, std::vector<StoredVolume> volumes) {
  context_.leases.enable_grants();
  disks_.emplace(disk.id, disk);
  for (const StoredVolume& stored : volumes) {
    // Data of a volume that the map does not know is left alone.
    if (context_.map.get_volumes().contains(stored.id)) add_copy(disk, stored);
  }
  for (const auto& [id, info] : context_.map.get_volumes()) apply_volume(id);
}

void VolumeHost::detach_disk(DiskId disk) {
  disks_.erase(disk);
  std::erase_if(all_copies_, [&](const auto& entry) { return entry.first.second == disk; });
  for (auto& copies : copies_)
    std::erase_if(copies, [&](const auto& copy) { return copy->get_disk() == disk; });
}

void VolumeHost::add_copy(const LocalDisk& disk, const StoredVolume& stored) {
  if (stored.id >= copies_.size()) copies_.resize(stored.id + 1);
  copies_[stored.id].push_back(std::make_unique<HostedVolume>(context_, clock_, watermarks_, disk, stored));
  all_copies_[{stored.id, disk.id}] = copies_[stored.id].back().get();
}

bool VolumeHost::apply_map(const wire::MapUpdate& update) {
  bool has_lost_ownership = false;
  for (const wire::VolumeInfo& volume : update.volumes()) {
    apply_volume(volume.id());
    // The history also covers an owner whose disk has failed and whose copy is gone.
    has_lost_ownership |= !volume.history().empty() &&
                          volume.history().rbegin()->owner() != volume.config().owner() &&
                          volume.history().rbegin()->owner() != 0 &&
                          context_.map.get_disk(volume.history().rbegin()->owner()).node() == context_.node;
  }
  return has_lost_ownership;
}

void VolumeHost::apply_volume(VolumeId volume) {
  const std::set<DiskId> copy_disks = get_copy_disks(context_.map.get_volume(volume));
  for (const DiskId id : copy_disks) {
    const auto disk = disks_.find(id);
    if (disk != disks_.end() && find_copy(volume, id) == nullptr) add_copy(disk->second, {.id = volume});
  }
  if (volume >= copies_.size()) return;
  std::erase_if(copies_[volume], [&](const std::unique_ptr<HostedVolume>& copy) {
    if (copy_disks.contains(copy->get_disk())) return false;
    TWINSTORE_PROBE("node.remove_copy");
    disks_.at(copy->get_disk()).store.remove_volume(volume);
    all_copies_.erase({volume, copy->get_disk()});
    return true;
  });
  for (const auto& copy : copies_[volume]) {
    copy->get_replication().apply_map();
    if (copy->get_replication().is_owner() && !copy->is_serving()) new_owners_.insert(volume);
  }
}

HostedVolume* VolumeHost::find_copy(VolumeId volume, DiskId disk) {
  if (volume >= copies_.size()) return nullptr;
  const auto found = std::ranges::find(copies_[volume], disk, &HostedVolume::get_disk);
  return found == copies_[volume].end() ? nullptr : found->get();
}

HostedVolume* VolumeHost::find_owner(VolumeId volume) {
  if (volume >= copies_.size()) return nullptr;
  const auto found = std::ranges::find_if(
      copies_[volume], [](const auto& copy) { return copy->get_replication().is_owner(); });
  return found == copies_[volume].end() ? nullptr : found->get();
}

OwnerContext* VolumeHost::find_owner_context(VolumeId volume) {
  HostedVolume* owner = find_owner(volume);
  return owner == nullptr ? nullptr : owner->find_owner_context();
}

void VolumeHost::handle_message(NodeId sender, wire::PeerMessage& message) {
  switch (message.kind_case()) {
    case wire::PeerMessage::kAppend:
      if (!message.append().forwarded_to().empty()) forward_append(context_, message);
      if (auto* copy = find_copy(message.append().volume(), message.append().disk())) {
        copy->get_replication().handle_append(*message.mutable_append());
      }
      return;
    case wire::PeerMessage::kAppendAck:
      if (auto* owner = find_owner(message.append_ack().volume())) {
        owner->handle_ack(message.append_ack());
      }
      return;
    case wire::PeerMessage::kSeal:
      if (auto* copy = find_copy(message.seal().volume(), message.seal().disk())) {
        copy->get_replication().handle_seal(sender, message.seal());
      }
      return;
    case wire::PeerMessage::kSealReply:
      if (auto* owner = find_owner(message.seal_reply().volume())) {
        owner->get_replication().handle_seal_reply(message.seal_reply());
      }
      return;
    case wire::PeerMessage::kFetch:
      if (auto* copy = find_copy(message.fetch().volume(), message.fetch().source_disk())) {
        copy->get_replication().handle_fetch(sender, message.fetch());
      } else {
        context_.transport.send(sender, Lane::kBulk,
                                make_fetch_reply(message.fetch(), wire::FetchReply::STATUS_UNAVAILABLE));
      }
      return;
    case wire::PeerMessage::kFetchReply:
      if (message.fetch_reply().has_fragment()) {
        wire::PeerMessage ack;
        ack.mutable_fragment_ack()->set_sequence(message.fetch_reply().fragment().sequence());
        ack.mutable_fragment_ack()->set_loop_delay_us(context_.runtime.get_load().queueing_delay / 1us);
        ack.mutable_fragment_ack()->set_receive_time(context_.runtime.now().count());
        context_.transport.send(sender, Lane::kControl, std::move(ack));
      }
      if (auto* copy = find_copy(message.fetch_reply().volume(), message.fetch_reply().target_disk())) {
        copy->get_replication().handle_fetch_reply(*message.mutable_fetch_reply());
      }
      return;
    case wire::PeerMessage::kWatermarks:
      return watermarks_.add_watermarks(message.watermarks());
    case wire::PeerMessage::kSnapshotLease:
      return snapshot_leases_.set_lease(message.snapshot_lease());
    case wire::PeerMessage::kScanRead:
      return handle_scan_read(sender, message.scan_read());
    case wire::PeerMessage::kOwnerScanRequest:
      return owner_scans_.handle_request(sender, std::move(*message.mutable_owner_scan_request()));
    default:
      if (auto* owner = find_owner(get_addressed_volume(message)))
        owner->handle_owner_message(sender, message);
  }
}

void VolumeHost::handle_scan_read(NodeId sender, const wire::ScanRead& read) {
  if (HostedVolume* copy = find_copy(read.volume(), read.disk())) {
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

void VolumeHost::tick() {
  for (const auto& [key, copy] : all_copies_) copy->tick(snapshot_leases_);
  snapshot_leases_.remove_expired();
  if (const Time now = context_.runtime.now(); now >= next_broadcast_time_) {
    next_broadcast_time_ = now + kWatermarkInterval;
    broadcast_watermarks();
  }
}

void VolumeHost::broadcast_watermarks() {
  if (++broadcast_count_ % kFullBroadcastPeriod == 0) sent_watermarks_.clear();
  wire::PeerMessage message;
  for (const auto& [key, copy] : all_copies_) {
    if (!copy->is_serving()) continue;
    wire::Watermark watermark = copy->get_state().make_watermark();
    const std::pair summary(watermark.timestamp(), watermark.undecided_attempts_size());
    if (std::exchange(sent_watermarks_[key.first], summary) == summary) continue;
    watermark.set_volume(key.first);
    *message.mutable_watermarks()->add_watermarks() = std::move(watermark);
  }
  if (message.has_watermarks()) context_.broadcast(message);
}

void VolumeHost::fill_report(wire::NodeReport& report) {
  for (const auto& [key, copy] : all_copies_) {
    if (auto volume = copy->get_replication().make_report()) *report.add_volumes() = std::move(*volume);
    if (copy->get_blocked_count() == 0) continue;
    wire::BlockedVolume& blocked = *report.add_blocked_volumes();
    blocked.set_id(key.first);
    blocked.set_transaction_count(copy->get_blocked_count());
  }
}

}  // namespace twinstore
