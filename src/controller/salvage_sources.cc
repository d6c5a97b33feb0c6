#include "controller/salvage_sources.h"

#include <algorithm>

#include "cluster/disk_history.h"
#include "cluster/outvoted_copy.h"
#include "controller/member_evidence.h"

namespace twinstore {
namespace {

const wire::DiskInventory::Copy* find_reported_copy(const ClusterView& view, const wire::DiskInfo& disk,
                                                    const wire::VolumeInfo& volume) {
  if (!has_reported_copies(view, disk, volume)) return nullptr;
  const auto& copies = view.disks[disk.id()].report->waiting_copies();
  const auto copy = std::ranges::find(copies, volume.id(), &wire::DiskInventory::Copy::volume);
  return copy != copies.end() ? &*copy : find_unlisted_copy(view, disk, volume);
}

}  // namespace

SalvageSources list_salvage_sources(const ClusterMap& map, const ClusterView& view,
                                    const wire::VolumeInfo& volume) {
  const std::set<DiskId> listed_disks = get_copy_disks(volume);
  // A salvage moves a base across the entries that it skips, so an unfinished one leaves no base to rely on.
  const bool has_unfinished_salvage = volume.salvage_epoch() > volume.activated_epoch();
  // A controller's wall clock gave the creation time, and may have been ahead.
  const uint64_t creation_micros =
      map.get_settings().creation_micros() <= view.timestamp ? map.get_settings().creation_micros() : 0;
  // Release 0.3.0 sets and clears only `degraded_since_seconds`.
  const uint64_t degradation_micros = volume.degraded_since_timestamp() != 0
                                          ? volume.degraded_since_timestamp()
                                          : volume.degraded_since_seconds() * 1'000'000;
  SalvageSources sources;
  for (const auto& [id, disk] : map.get_disks()) {
    const DiskCondition condition = view.disks[id].condition;
    const wire::DiskInventory::Copy* copy = find_reported_copy(view, disk, volume);
    // The salvage waits for each of its sources, so a disk that is cut off is not added to them.
    const bool is_source = listed_disks.contains(id)
                               ? condition >= DiskCondition::kCutOff
                               : copy != nullptr && condition >= DiskCondition::kSuspect;
    if (!is_source || is_fenced(disk, disk.uuid())) continue;
    SalvageSource& source = sources[id];
    if (is_outvoted(volume, id)) continue;
    source.last_full_epoch = get_last_full_epoch(disk, volume);
    if (has_unfinished_salvage || !(copy != nullptr ? copy->has_base() : source.last_full_epoch != 0))
      continue;

    // Each of these is a lower bound. A reopened copy reports that of its checkpoint, which may be old.
    uint64_t micros = std::max(creation_micros, copy != nullptr ? copy->min_later_version() : 0);
    if (source.last_full_epoch != 0 && volume.forced_recovery_revision() == 0)
      micros = std::max(micros, degradation_micros);
    source.complete_seconds = micros / 1'000'000;
  }
  return sources;
}

}  // namespace twinstore
