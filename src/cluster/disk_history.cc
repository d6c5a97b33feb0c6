#include "cluster/disk_history.h"

#include <algorithm>
#include <charconv>

namespace twinstore {
namespace {

constexpr int kMaxPeriodCount = 16;
// Nodes generate only odd incarnations.
constexpr Incarnation kUnknownIncarnation = 2;
constexpr std::string_view kWildcardUuidPrefix = "any-before-";

bool contains_revision(const wire::DiskPeriod& period, Revision revision) {
  return period.first_revision() <= revision && revision < period.end_revision();
}

void remove_periods(wire::DiskInfo& disk, const auto& predicate) {
  auto& periods = *disk.mutable_earlier_periods();
  periods.erase(std::remove_if(periods.begin(), periods.end(), predicate), periods.end());
}

// Whether a volume may still need what `disk` stored in `period`.
bool is_period_needed(const ClusterMap& map, DiskId disk, const wire::DiskPeriod& period) {
  const Revision inventory_revision = map.get_disk(disk).inventory_revision();
  if (inventory_revision != 0 && contains_revision(period, inventory_revision)) return true;
  const auto is_in_period = [&](const wire::VolumeConfig& config) {
    return contains_revision(period, config.revision());
  };
  for (const auto& [id, volume] : map.get_all_volumes()) {
    if ((is_in_period(volume.config()) || std::ranges::any_of(volume.history(), is_in_period)) &&
        get_copy_disks(volume).contains(disk)) {
      return true;
    }
  }
  return false;
}

bool holds_data_at(const wire::DiskInfo& disk, Revision revision) {
  return disk.trusted_since_revision() <= revision ||
         std::ranges::any_of(disk.earlier_periods(), [&](const wire::DiskPeriod& period) {
           return period.uuid() == disk.uuid() && contains_revision(period, revision);
         });
}

// Calls `visit(disk, revision)` for the data that list_absent_disks() describes.
void visit_absent_data(const ClusterMap& map, const wire::VolumeInfo& volume, const auto& visit) {
  const auto check_disk = [&](DiskId disk, Revision revision) {
    if (locate_data(map.get_disk(disk), revision) == DataLocation::kAbsent) visit(disk, revision);
  };
  const auto check_members = [&](const wire::VolumeConfig& config) {
    for (const wire::Member& member : config.members()) check_disk(member.disk(), config.revision());
  };
  check_members(volume.config());
  std::ranges::for_each(volume.history(), check_members);
  if (volume.forced_recovery_revision() == 0) return;
  for (const DiskId disk : get_copy_disks(volume)) check_disk(disk, volume.forced_recovery_revision());
}

}  // namespace

bool holds_data(const wire::DiskInfo& disk, const wire::VolumeConfig& config) {
  return holds_data_at(disk, config.revision());
}

DataLocation locate_data(const wire::DiskInfo& disk, const wire::VolumeConfig& config) {
  return locate_data(disk, config.revision());
}

DataLocation locate_data(const wire::DiskInfo& disk, Revision revision) {
  if (is_fenced(disk, disk.uuid())) return DataLocation::kLost;
  if (holds_data_at(disk, revision)) return DataLocation::kPresent;
  return revision < disk.lost_before_revision() ? DataLocation::kLost : DataLocation::kAbsent;
}

std::optional<Incarnation> find_last_incarnation(const wire::DiskInfo& disk, std::string_view uuid) {
  if (disk.uuid() == uuid) return disk.incarnation();
  std::optional<Incarnation> incarnation;
  for (const wire::DiskPeriod& period : disk.earlier_periods()) {
    if (period.uuid() == uuid) incarnation = period.last_incarnation();
  }
  return incarnation;
}

std::set<DiskId> list_absent_disks(const ClusterMap& map, const wire::VolumeInfo& volume) {
  std::set<DiskId> disks;
  visit_absent_data(map, volume, [&](DiskId disk, Revision) { disks.insert(disk); });
  return disks;
}

std::map<DiskId, Revision> list_awaited_revisions(const ClusterMap& map) {
  std::map<DiskId, Revision> revisions;
  const auto add_revision = [&](DiskId disk, Revision revision) {
    Revision& earliest = revisions.try_emplace(disk, revision).first->second;
    earliest = std::min(earliest, revision);
  };
  for (const auto& [id, volume] : map.get_all_volumes()) visit_absent_data(map, volume, add_revision);
  for (const auto& [id, disk] : map.get_disks()) {
    const Revision revision = disk.inventory_revision();
    if (revision != 0 && locate_data(disk, revision) == DataLocation::kAbsent) add_revision(id, revision);
  }
  return revisions;
}

void rewind_disk(wire::DiskInfo& disk, Revision revision) {
  disk.set_incarnation_revision(revision);
  disk.set_trusted_since_revision(revision);
  // Data without a period has been rolled back, so every later open counts as a rollback.
  disk.set_write_checkpoint(UINT64_MAX);
  disk.set_incarnation(kUnknownIncarnation);
  for (const wire::DiskPeriod& period : disk.earlier_periods()) {
    if (!contains_revision(period, revision)) continue;
    disk.set_uuid(period.uuid());
    disk.set_trusted_since_revision(period.first_revision());
    disk.set_write_checkpoint(period.write_checkpoint());
    disk.set_incarnation(period.last_incarnation());
  }
  remove_periods(disk, [&](const wire::DiskPeriod& period) { return period.end_revision() > revision; });
}

Epoch get_last_full_epoch(const wire::DiskInfo& disk, const wire::VolumeInfo& volume) {
  const auto get_member_epoch = [&](const wire::VolumeConfig& config) -> Epoch {
    const wire::Member* member = find_member(config, disk.id());
    if (member == nullptr || !holds_data(disk, config)) return 0;
    return member->is_in_sync() ? config.epoch() : member->last_full_epoch();
  };
  Epoch epoch = get_member_epoch(volume.config());
  // The stale copies are listed when a configuration is created, and describe the data of that time.
  const auto stale = std::ranges::find(volume.stale(), disk.id(), &wire::StaleCopy::disk);
  if (stale != volume.stale().end() && holds_data(disk, volume.config())) epoch = stale->last_full_epoch();
  for (const wire::VolumeConfig& config : volume.history()) epoch = std::max(epoch, get_member_epoch(config));
  return epoch;
}

void reset_disk(const ClusterMap& map, wire::DiskInfo& disk, uint64_t write_counter,
                const wire::DiskReport& report, Revision revision) {
  if (is_fenced(disk, disk.uuid())) {
    disk.clear_earlier_periods();
    // The awaited inventory may be that of a replacement, which the fence does not cover.
    disk.set_lost_before_revision(disk.inventory_revision() != 0 ? disk.inventory_revision() : revision);
  } else {
    wire::DiskPeriod& period = *disk.add_earlier_periods();
    period.set_uuid(disk.uuid());
    period.set_first_revision(disk.trusted_since_revision());
    period.set_end_revision(revision);
    period.set_write_checkpoint(write_counter);
    period.set_last_incarnation(disk.incarnation());
  }
  const bool is_rolled_back =
      std::ranges::any_of(disk.earlier_periods(), [&](const wire::DiskPeriod& period) {
        return period.uuid() == report.uuid() && report.write_counter_at_open() < period.write_checkpoint();
      });
  if (is_rolled_back || report.has_missed_incarnation())
    remove_periods(disk, [&](const wire::DiskPeriod& period) { return period.uuid() == report.uuid(); });
  int excess_count = disk.earlier_periods_size() - kMaxPeriodCount;
  remove_periods(disk, [&](const wire::DiskPeriod& period) {
    if (excess_count <= 0 || is_period_needed(map, disk.id(), period)) return false;
    --excess_count;
    return true;
  });
  disk.set_uuid(report.uuid());
  disk.set_trusted_since_revision(revision);
  disk.set_write_checkpoint(0);
}

bool is_data_fenced(const wire::DiskInfo& disk, std::span<const std::string> uuids) {
  bool has_fenced_uuid = false;
  for (const std::string& uuid : uuids) {
    if (is_fenced(disk, uuid)) {
      has_fenced_uuid = true;
    } else if (find_last_incarnation(disk, uuid)) {
      return false;
    }
  }
  return has_fenced_uuid;
}

std::string make_wildcard_uuid(Revision recovery_revision) {
  return std::string(kWildcardUuidPrefix) + std::to_string(recovery_revision);
}

Revision get_wildcard_revision(const wire::DiskInfo& disk, Revision end) {
  Revision highest_revision = 0;
  for (const std::string& uuid : disk.fenced_uuids()) {
    if (!uuid.starts_with(kWildcardUuidPrefix)) continue;
    Revision revision = 0;
    std::from_chars(uuid.data() + kWildcardUuidPrefix.size(), uuid.data() + uuid.size(), revision);
    if (revision < end) highest_revision = std::max(highest_revision, revision);
  }
  return highest_revision;
}

void fence_absent_data(wire::DiskInfo& disk) {
  const auto is_absent = [&](const wire::DiskPeriod& period) { return period.uuid() != disk.uuid(); };
  for (const wire::DiskPeriod& period : disk.earlier_periods()) {
    if (is_absent(period) && !is_fenced(disk, period.uuid())) disk.add_fenced_uuids(period.uuid());
  }
  remove_periods(disk, is_absent);
  disk.set_lost_before_revision(disk.trusted_since_revision());
}

}  // namespace twinstore
