#pragma once

#include <span>

#include "cluster/cluster_map.h"

// A disk's directory can hold different data over time: a node formats an empty mount point, and the
// original disk may be mounted there later. The map records which UUID the directory had at which revision.
namespace twinstore {

// Where the data is that a disk stored as a member of one configuration.
enum class DataLocation : uint8_t {
  kPresent,
  // The directory was emptied, damaged or rolled back since. The data may return.
  kAbsent,
  // An operator declared it lost.
  kLost
};

DataLocation locate_data(const wire::DiskInfo& disk, const wire::VolumeConfig& config);
// For the data that `disk` had at `revision`.
DataLocation locate_data(const wire::DiskInfo& disk, Revision revision);
// Whether the registered UUID is the one that the disk had in `config`, with no known rollback.
bool holds_data(const wire::DiskInfo& disk, const wire::VolumeConfig& config);
// The last one registered with `uuid`, which may be an earlier UUID of the disk.
std::optional<Incarnation> find_last_incarnation(const wire::DiskInfo& disk, std::string_view uuid);

// The members of the volume's configuration and history whose data is kAbsent. Until the volume is activated
// after a forced recovery, any of its copies may have been a member.
std::set<DiskId> list_absent_disks(const ClusterMap& map, const wire::VolumeInfo& volume);
// For each disk with kAbsent data that a volume waits for, the earliest revision whose data is awaited.
std::map<DiskId, Revision> list_awaited_revisions(const ClusterMap& map);
// Makes the kAbsent data that `disk` had at `revision` its registered data again.
void rewind_disk(wire::DiskInfo& disk, Revision revision);
// The last epoch in which the data that `disk` holds now was in sync; 0 if none.
Epoch get_last_full_epoch(const wire::DiskInfo& disk, const wire::VolumeInfo& volume);

// Registers in `revision` that the disk has opened with another UUID, or behind `write_counter`, which is the
// highest counter known for its current UUID.
void reset_disk(const ClusterMap& map, wire::DiskInfo& disk, uint64_t write_counter,
                const wire::DiskReport& report, Revision revision);
// Whether data that has had each of `uuids` was replaced or declared lost. It was not if the map knows it
// under a UUID that is not fenced, because fencing a UUID fences all its predecessors.
bool is_data_fenced(const wire::DiskInfo& disk, std::span<const std::string> uuids);
// Whether the data that `disk` had at some revision is kAbsent.
inline bool has_absent_data(const wire::DiskInfo& disk) {
  return disk.lost_before_revision() < disk.trusted_since_revision();
}
// Marks all kAbsent data as kLost, and fences its UUIDs.
void fence_absent_data(wire::DiskInfo& disk);
// The entry of `fenced_uuids` that stands for all UUIDs whose registration the forced recovery in
// `recovery_revision` lost. `declare-lost` adds it to a disk whose inventory is awaited.
std::string make_wildcard_uuid(Revision recovery_revision);
// The highest `recovery_revision` below `end` of the wildcards of `disk`; 0 if it has none.
Revision get_wildcard_revision(const wire::DiskInfo& disk, Revision end = UINT64_MAX);

}  // namespace twinstore
