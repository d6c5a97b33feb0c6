#include "controller/space_ledger.h"

#include <algorithm>

#include "cluster/status.h"
#include "controller/volume_size.h"

namespace twinstore {
namespace {

// Volumes that together take this fraction of a disk share its slot, so that many small ones do not wait for
// a map revision each. They keep the slot up to the second fraction, since their sizes are estimates.
constexpr double kMaxJoiningFraction = 0.01;
constexpr double kMaxSyncingFraction = 0.02;
static_assert(kMaxJoiningFraction < kMaxSyncingFraction &&
              kMaxCopyFraction + kMaxSyncingFraction < kFullFraction);

int64_t get_stored_bytes(const DiskView& disk, VolumeId volume) {
  if (disk.report == nullptr) return 0;
  const auto& volumes = disk.report->usage().volumes();
  const auto found = std::ranges::lower_bound(volumes, volume, {}, &wire::VolumeBytes::volume);
  return found != volumes.end() && found->volume() == volume ? static_cast<int64_t>(found->bytes()) : 0;
}

// `copy_counts` is the number of volumes on each disk.
int64_t estimate_volume_bytes(const ClusterView& view, const std::vector<int64_t>& copy_counts,
                              const wire::VolumeInfo& volume) {
  std::optional<int64_t> measured_bytes;
  const auto large_bytes = static_cast<int64_t>(get_large_volume_bytes(view, volume));
  int64_t estimated_bytes = 0;
  for (const wire::Member& member : volume.config().members()) {
    const DiskView& disk = view.disks[member.disk()];
    if (disk.report == nullptr || member.is_log_only()) continue;
    if (!disk.report->has_usage()) {
      estimated_bytes = std::max(
          estimated_bytes, static_cast<int64_t>(disk.report->used_bytes()) / copy_counts[member.disk()]);
    } else if (member.is_in_sync()) {
      measured_bytes = std::max(measured_bytes.value_or(0), get_stored_bytes(disk, volume.id()));
    } else {
      // It may hold part of the volume, or two generations.
      estimated_bytes = std::max(estimated_bytes, get_stored_bytes(disk, volume.id()));
    }
  }
  // Every report has the large volumes, but only some have the usage, which can therefore be older.
  return std::max(large_bytes, measured_bytes.value_or(estimated_bytes));
}

}  // namespace

SpaceLedger::SpaceLedger(const ClusterMap& map, const ClusterView& view)
    : map_(map), view_(view), disks_(view.disks.size()) {
  std::vector<int64_t> copy_counts(view.disks.size());
  for (const auto& [id, volume] : map.get_volumes()) {
    for (const wire::Member& member : volume.config().members())
      copy_counts[member.disk()] += member.is_log_only() ? 0 : 1;
  }
  volume_bytes_.reserve(map.get_volumes().size());
  for (const auto& [id, volume] : map.get_volumes()) {
    volume_bytes_[id] = estimate_volume_bytes(view, copy_counts, volume);
    count_config(id, volume.config(), 1);
  }
}

int64_t SpaceLedger::get_volume_bytes(VolumeId volume) const {
  const auto found = volume_bytes_.find(volume);
  return found == volume_bytes_.end() ? 0 : found->second;
}

int64_t SpaceLedger::get_missing_bytes(DiskId disk, VolumeId volume) const {
  return std::max<int64_t>(0, get_volume_bytes(volume) - get_stored_bytes(view_.disks[disk], volume));
}

int64_t SpaceLedger::get_staged_bytes(DiskId disk, VolumeId volume) const {
  return std::max<int64_t>(0, get_stored_bytes(view_.disks[disk], volume) - get_volume_bytes(volume));
}

bool SpaceLedger::is_fetching(const wire::VolumeConfig& config, const wire::Member& member) const {
  const auto is_working = [&](const wire::Member& other) {
    const DiskView& disk = view_.disks[other.disk()];
    return disk.condition >= DiskCondition::kCutOff && disk.incarnation == other.incarnation();
  };
  return !member.is_in_sync() && !member.is_log_only() && is_working(member) &&
         std::ranges::any_of(config.members(), [&](const wire::Member& other) {
           return other.is_in_sync() && is_working(other);
         });
}

bool SpaceLedger::has_sync_slot(DiskId disk, VolumeId volume, bool is_syncing) const {
  const int64_t bytes = get_volume_bytes(volume);
  const int64_t other_bytes = is_syncing ? disks_[disk].syncing_bytes - bytes : disks_[disk].slot_bytes;
  const wire::DiskReport* report = view_.disks[disk].report;
  if (other_bytes <= 0 || report == nullptr || (is_syncing && disks_[disk].most_staged.second == volume))
    return true;
  return static_cast<double>(other_bytes + bytes) <=
         (is_syncing ? kMaxSyncingFraction : kMaxJoiningFraction) *
             static_cast<double>(report->capacity_bytes());
}

void SpaceLedger::count_config(VolumeId volume, const wire::VolumeConfig& config, int sign) {
  const int64_t bytes = sign * get_volume_bytes(volume);
  std::array<bool, 2> has_copy{};
  for (const wire::Member& member : config.members()) {
    if (member.is_log_only()) continue;
    DiskBytes& disk = disks_[member.disk()];
    disk.member_bytes += bytes;
    if (is_fetching(config, member)) {
      disk.syncing_bytes += bytes;
      disk.slot_bytes = std::max(disk.slot_bytes, disk.syncing_bytes);
      if (const int64_t staged_bytes = get_staged_bytes(member.disk(), volume);
          staged_bytes > disk.most_staged.first)
        disk.most_staged = {staged_bytes, volume};
    }
    const int64_t missing_bytes = get_missing_bytes(member.disk(), volume);
    // A copy may have been completed after the last measurement of its disk.
    const wire::DiskReport* report = view_.disks[member.disk()].report;
    const bool is_unmeasured =
        report != nullptr && report->has_usage() && 2 * missing_bytes > get_volume_bytes(volume);
    if (!member.is_in_sync() || is_unmeasured) disk.pending_bytes += sign * missing_bytes;
    if (view_.disks[member.disk()].condition >= DiskCondition::kCutOff)
      has_copy[map_.get_disk_site(member.disk())] = true;
  }
  for (const SiteId site : {0U, 1U}) unplaced_bytes_[site] += has_copy[site] ? 0 : bytes;
}

void SpaceLedger::assign_copy(VolumeId volume, DiskId disk) {
  disks_[disk].pending_bytes += get_volume_bytes(volume);
}

std::optional<int64_t> SpaceLedger::find_free_bytes(DiskId disk, double fraction) const {
  const wire::DiskReport* report = view_.disks[disk].report;
  if (report == nullptr || report->capacity_bytes() == 0) return std::nullopt;
  // `pending_bytes` is relative to the measurement, and the current usage includes later chunks.
  const uint64_t measured_bytes = report->has_usage() ? report->usage().used_bytes() : report->used_bytes();
  return static_cast<int64_t>(fraction * static_cast<double>(report->capacity_bytes())) -
         std::max(static_cast<int64_t>(report->used_bytes()),
                  static_cast<int64_t>(measured_bytes) + disks_[disk].pending_bytes);
}

bool SpaceLedger::has_room(DiskId disk, VolumeId volume, double fraction, bool is_resumed) const {
  // If the usage is unknown, the node stops a copy that does not fit.
  return find_free_bytes(disk, fraction).value_or(INT64_MAX) >=
         (is_resumed ? get_missing_bytes(disk, volume) : get_volume_bytes(volume));
}

bool SpaceLedger::has_spare_room(SiteId site, VolumeId volume) const {
  if (unplaced_bytes_[site] == 0) return true;
  int64_t required_bytes = unplaced_bytes_[site] + get_volume_bytes(volume);
  for (const auto& [id, disk] : map_.get_disks()) {
    if (view_.disks[id].condition < DiskCondition::kCutOff || map_.get_disk_site(id) != site) continue;
    // Up to one volume's size of each disk is too small a remainder for a copy.
    required_bytes -=
        std::max<int64_t>(0, find_free_bytes(id, kFillingFraction).value_or(0) - get_volume_bytes(volume));
    if (required_bytes <= 0) return true;
  }
  return false;
}

double SpaceLedger::get_member_fraction(DiskId disk) const {
  const wire::DiskReport* report = view_.disks[disk].report;
  if (report == nullptr || report->capacity_bytes() == 0) return 0;
  return static_cast<double>(disks_[disk].member_bytes) / static_cast<double>(report->capacity_bytes());
}

}  // namespace twinstore
