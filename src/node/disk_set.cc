#include "node/disk_set.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/disk_history.h"
#include "cluster/timestamp_samples.h"
#include "cluster/update_codec.h"
#include "common/text.h"
#include "node/disk_identity_check.h"
#include "node/space_guard.h"

namespace twinstore {
namespace {

constexpr Duration kFirstReopenDelay = 1s;
// A disk that opens and then fails again waits twice as long each time.
constexpr Duration kMaxReopenDelay = 60s;

uint32_t to_saturated_micros(Duration duration) { return std::min<int64_t>(duration / 1us, UINT32_MAX); }

void add_volume_bytes(const std::map<VolumeId, uint64_t>& volumes,
                      google::protobuf::RepeatedPtrField<wire::VolumeBytes>& rows) {
  for (const auto& [volume, bytes] : volumes) {
    wire::VolumeBytes& row = *rows.Add();
    row.set_volume(volume);
    row.set_bytes(bytes);
  }
}

std::optional<wire::MapUpdate> parse_outline(const std::vector<StoredVolume>& volumes) {
  const auto stored = std::ranges::find(volumes, kOutlineVolumeId, &StoredVolume::id);
  if (stored == volumes.end()) return std::nullopt;
  wire::MapUpdate packed;
  const bool is_valid = packed.ParseFromString(stored->metadata);
  return is_valid ? unpack_if_compressed(packed) : std::nullopt;
}

// Whether only lost map revisions registered the data of `opened`, and `declare-lost` has covered it since.
bool is_fenced_by_wildcard(const wire::DiskInfo& row, const OpenedDisk& opened) {
  const Revision wildcard_revision = get_wildcard_revision(row);
  const auto is_known = [&](const std::string& uuid) { return find_last_incarnation(row, uuid).has_value(); };
  if (wildcard_revision == 0 || opened.volumes.empty() || is_known(opened.uuid) ||
      std::ranges::any_of(opened.recorded_uuids, is_known)) {
    return false;
  }
  return parse_outline(opened.volumes).value_or(wire::MapUpdate()).revision() < wildcard_revision;
}

// A copy that is behind, or a snapshot's scratch cells, may have a value that the others have overwritten.
size_t count_current_damage(const ClusterMap& map, DiskId disk, const DiskHealth& health) {
  size_t total = 0;
  for (const auto& [id, count] : health.unrepaired_value_counts) {
    const wire::VolumeInfo* volume = map.find_volume(id);
    const wire::Member* member = volume == nullptr ? nullptr : find_member(volume->config(), disk);
    if (member != nullptr && member->is_in_sync()) total += count;
  }
  return total;
}

}  // namespace

DiskSet::DiskSet(NodeId node, const std::vector<DiskId>& disks, const Timing& timing, Runtime& runtime,
                 const ClusterMap& map, DiskOpener& opener)
    : node_(node), timing_(timing), runtime_(runtime), map_(map), opener_(opener) {
  for (const DiskId id : disks) slots_[id].reopen_time = runtime_.now();
}

void DiskSet::open_disk_if_due(DiskId id, Slot& slot) {
  const wire::DiskInfo* row = map_.find_disk(id);
  if (slot.opened.store || slot.is_opening || runtime_.now() < slot.reopen_time || row == nullptr ||
      row->node() != node_)
    return;
  slot.is_opening = true;
  const Incarnation incarnation = runtime_.generate_random() | 1;
  opener_.open_disk({.label = {map_.get_settings().cluster_id(), id},
                     .incarnation = incarnation,
                     .registered_incarnation = row->incarnation(),
                     .check_identity = DiskIdentityCheck(map_, id)},
                    lifetime_.bind([this, id, incarnation, &slot](Result<OpenedDisk> opened) {
                      slot.is_opening = false;
                      if (!opened) return fail_disk(id, slot, opened.error());
                      slot.opened = std::move(*opened);
                      slot.incarnation = incarnation;
                      slot.write_counter_at_open = slot.opened.store->get_health().write_counter;
                      slot.open_time = runtime_.now();
                      slot.error.clear();
                      slot.is_refused = false;
                    }));
}

void DiskSet::fail_disk(DiskId id, Slot& slot, Error error) {
  // It may quote a damaged file or name, and a report with invalid UTF-8 does not parse.
  if (!is_valid_utf8(error.message)) error.message = escape_text(error.message);
  slot.is_refused = error.code == ErrorCode::kPermissionDenied;
  if (error.message != slot.error)
    spdlog::error("disk {} {}: {}", id, slot.is_refused ? "is refused" : "failed", error.message);
  const Time now = runtime_.now();
  if (slot.opened.store) {
    const bool was_stable = now - slot.open_time > kMaxReopenDelay;
    slot.reopen_delay =
        std::clamp(was_stable ? 0ns : 2 * slot.reopen_delay, kFirstReopenDelay, kMaxReopenDelay);
  }
  slot.reopen_time = now + (slot.opened.store ? slot.reopen_delay : kFirstReopenDelay);
  slot.opened = {};
  slot.incarnation = 0;
  slot.error = std::move(error.message);
}

std::optional<Error> DiskSet::find_error(DiskId id, const Slot& slot) const {
  const wire::DiskInfo* row = map_.find_disk(id);
  if (row == nullptr) return Error{ErrorCode::kNotFound, "it was removed from the cluster"};
  if (row->node() != node_) return Error{ErrorCode::kNotFound, "another node has taken it over"};
  if (is_fenced(*row, slot.opened.uuid) || is_data_fenced(*row, slot.opened.recorded_uuids) ||
      (!slot.is_attached && is_fenced_by_wildcard(*row, slot.opened))) {
    return make_fenced_disk_error();
  }
  if (slot.is_attached && *slot.has_diverged_copy) return make_diverged_disk_error();
  if (auto message = slot.opened.store->get_health().error)
    return Error{ErrorCode::kUnavailable, std::move(*message)};
  return std::nullopt;
}

void DiskSet::attach_registered_disks(Listener& listener, MapFollower& follower) {
  std::vector<DiskId> new_disks;
  for (auto& [id, slot] : slots_) {
    open_disk_if_due(id, slot);
    if (slot.opened.store) {
      slot.opened.store->set_expiry_timestamp(get_expiry_timestamp(map_.get_settings()));
      slot.opened.store->set_scrub_interval(scrub_interval_);
    }
    if (!slot.opened.store || slot.is_attached || !map_.get_disks().contains(id) ||
        map_.get_disk(id).incarnation() != slot.incarnation) {
      continue;
    }
    slot.is_attached = true;
    slot.outline_digest = 0;
    if (auto outline = parse_outline(slot.opened.volumes)) follower.offer_outline(std::move(*outline));
    std::erase_if(slot.opened.volumes,
                  [](const StoredVolume& volume) { return volume.id == kOutlineVolumeId; });
    new_disks.push_back(id);
  }
  store_outline(follower);
  for (const DiskId id : new_disks) {
    Slot& slot = slots_.at(id);
    const LocalDisk disk{id, slot.incarnation, *slot.opened.store};
    slot.has_diverged_copy = disk.has_diverged_copy;
    listener.attach_disk(disk, std::move(slot.opened.volumes));
  }
}

void DiskSet::store_outline(const MapFollower& follower) {
  std::string metadata;
  for (auto& [id, slot] : slots_) {
    if (!slot.is_attached || slot.outline_digest == follower.get_outline_digest()) continue;
    slot.outline_digest = follower.get_outline_digest();
    if (metadata.empty()) metadata = pack_update(follower.get_outline()).SerializeAsString();
    slot.opened.store->write_metadata(kOutlineVolumeId, metadata);
  }
}

bool DiskSet::tick(Listener& listener) {
  bool needs_report = false;
  for (auto& [id, slot] : slots_) {
    if (!slot.opened.store) {
      open_disk_if_due(id, slot);
    } else if (auto error = find_error(id, slot)) {
      if (std::exchange(slot.is_attached, false)) listener.detach_disk(id);
      fail_disk(id, slot, std::move(*error));
      needs_report = true;
    } else {
      const Duration excess = slot.opened.store->get_health().stall - timing_.get_stall_timeout();
      needs_report |= excess >= 0ns && excess < 2 * timing_.heartbeat_interval;
    }
  }
  return needs_report;
}

std::map<DiskId, DiskHealth> DiskSet::get_healths() const {
  std::map<DiskId, DiskHealth> healths;
  for (const auto& [id, slot] : slots_) {
    if (slot.is_attached) healths[id] = slot.opened.store->get_health();
  }
  return healths;
}

void DiskSet::fill_heartbeat(wire::Heartbeat& heartbeat) const {
  Duration max_evidence_age{};
  for (const auto& [id, slot] : slots_) {
    const DiskHealth health = slot.is_attached ? slot.opened.store->get_health() : DiskHealth();
    if (!slot.is_attached || health.stall >= timing_.suspicion_timeout) {
      heartbeat.add_unavailable_disks(id);
    } else {
      max_evidence_age = std::max(max_evidence_age, health.evidence_age);
    }
    if (health.growth_room_bytes < kAmpleRoomBytesPerNode * map_.get_nodes().size()) {
      wire::Heartbeat::DiskRoom& room = *heartbeat.add_disk_rooms();
      room.set_disk(id);
      room.set_growth_bytes(health.growth_room_bytes);
      room.set_deletion_bytes(health.deletion_room_bytes);
    }
  }
  heartbeat.set_max_evidence_age_ms(std::min<int64_t>(max_evidence_age / 1ms + 1, UINT32_MAX));
}

void DiskSet::fill_report(wire::NodeReport& report) const {
  for (const auto& [id, slot] : slots_) {
    wire::DiskReport& disk = *report.add_disks();
    disk.set_id(id);
    disk.set_is_failed(!slot.error.empty());
    disk.set_error(slot.error);
    disk.set_is_refused(slot.is_refused);
    if (!slot.opened.store || (!slot.is_attached && find_error(id, slot))) continue;
    const DiskHealth health = slot.opened.store->get_health();
    disk.set_uuid(slot.opened.uuid);
    disk.set_incarnation(slot.incarnation);
    if (const wire::DiskInfo* row = map_.find_disk(id)) {
      // A disk of format 2 lists no incarnations, and takes over the registered one when it is first opened.
      const std::optional<Incarnation> last = find_last_incarnation(*row, slot.opened.uuid);
      disk.set_has_missed_incarnation(last &&
                                      std::ranges::none_of(slot.opened.incarnations, [&](Incarnation own) {
                                        return own == *last || own == row->incarnation();
                                      }));
    }
    disk.set_write_counter_at_open(slot.write_counter_at_open);
    disk.set_write_counter(health.write_counter);
    disk.set_stall_us(to_saturated_micros(health.stall));
    disk.set_io_stall_us(to_saturated_micros(health.io_stall));
    disk.set_queue_delay_us(to_saturated_micros(health.queue_delay));
    disk.set_min_read_latency_us(to_saturated_micros(health.min_read_latency));
    disk.set_max_read_latency_us(to_saturated_micros(health.max_read_latency));
    disk.set_evidence_age_us(to_saturated_micros(health.evidence_age));
    disk.set_stalled_bytes(health.stalled_bytes);
    disk.set_sync_latency_us(to_saturated_micros(health.sync_latency));
    disk.set_sync_bytes(static_cast<uint32_t>(health.sync_bytes));
    disk.set_sync_queue_length(static_cast<float>(health.sync_queue_length));
    disk.set_used_bytes(health.used_bytes);
    disk.set_capacity_bytes(health.capacity_bytes);
    add_volume_bytes(health.large_volumes, *disk.mutable_large_volumes());
    disk.set_is_migrating(health.is_migrating);
    disk.set_quarantined_bytes(health.quarantined_bytes);
    disk.set_unrepaired_value_count(count_current_damage(map_, id, health));
    disk.set_has_unverified_values(health.has_unverified_values);
    disk.set_index_cache_bytes(health.index_cache_bytes);
    disk.set_node_cache_bytes(health.node_cache_bytes);
    disk.set_last_verification_micros(health.last_verification_micros);
  }
}

void DiskSet::remove_foreign_disks(wire::NodeReport& report) const {
  auto& disks = *report.mutable_disks();
  const auto is_foreign = [&](const wire::DiskReport& disk) {
    const wire::DiskInfo* row = map_.find_disk(disk.id());
    return row != nullptr && row->node() != node_;
  };
  disks.erase(std::remove_if(disks.begin(), disks.end(), is_foreign), disks.end());
}

void DiskSet::add_usage(wire::NodeReport& report) const {
  for (wire::DiskReport& disk : *report.mutable_disks()) {
    if (disk.incarnation() == 0) continue;
    const std::shared_ptr<const DiskUsage> usage = slots_.at(disk.id()).opened.store->get_health().usage;
    if (!usage) continue;
    disk.mutable_usage()->set_used_bytes(usage->used_bytes);
    add_volume_bytes(usage->volume_bytes, *disk.mutable_usage()->mutable_volumes());
    for (wire::VolumeBytes& volume : *disk.mutable_usage()->mutable_volumes()) {
      if (const auto found = usage->value_bytes.find(volume.volume()); found != usage->value_bytes.end())
        volume.set_value_bytes(found->second);
    }
  }
}

}  // namespace twinstore
