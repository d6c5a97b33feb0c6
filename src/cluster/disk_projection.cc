#include "cluster/disk_projection.h"

#include <algorithm>

namespace twinstore {
namespace {

// A logged byte is written again to a table or value file.
constexpr double kWriteAmplification = 2;
// Each site already takes every write, so the estimate for writes alone must not show it as saturated.
constexpr double kMaxWriteUtilization = 0.8;

double estimate_read_utilization(const wire::VolumeReadLoad& reads, const wire::DiskSpeed& speed) {
  return reads.reads_per_second() * speed.seconds_per_read() +
         reads.bytes_per_second() * speed.seconds_per_byte();
}

double estimate_present_utilization(const wire::DiskLoad& load, double counter_share) {
  const double written_bytes_per_second = kWriteAmplification * counter_share * load.log_bytes_per_second();
  double utilization =
      std::min(kMaxWriteUtilization, written_bytes_per_second * load.speed().seconds_per_byte());
  // The measured time is the lower one if the page cache serves the reads.
  for (const wire::VolumeReadLoad& reads : load.volumes())
    utilization += std::min(reads.busy_fraction(), estimate_read_utilization(reads, load.speed()));
  return utilization;
}

// The disks of `site` that could become the owner of `volume`.
std::vector<DiskId> list_successors(const ClusterMap& map, SiteId site, VolumeId volume,
                                    const std::map<DiskId, wire::DiskLoad>& loads) {
  std::vector<DiskId> disks;
  if (!map.get_volumes().contains(volume)) return disks;
  for (const wire::Member& member : map.get_volume(volume).config().members()) {
    if (member.is_in_sync() && loads.contains(member.disk()) && map.get_disk_site(member.disk()) == site)
      disks.push_back(member.disk());
  }
  return disks;
}

}  // namespace

std::optional<std::map<DiskId, double>> project_disk_utilizations(
    const ClusterMap& map, SiteId site, const std::map<DiskId, wire::DiskLoad>& loads, double counter_share) {
  std::map<DiskId, double> utilizations;
  // Many volumes spread evenly over their successors, but one volume has one owner. Each disk therefore
  // counts all reads of its busiest volume.
  std::map<DiskId, double> largest_remainders;
  for (const auto& [disk, load] : loads) {
    if (map.get_disk_site(disk) == site) {
      utilizations[disk] += estimate_present_utilization(load, counter_share);
      continue;
    }
    for (const wire::VolumeReadLoad& reads : load.volumes()) {
      const std::vector<DiskId> successors = list_successors(map, site, reads.volume(), loads);
      for (const DiskId successor : successors) {
        if (!loads.at(successor).has_speed()) return std::nullopt;
        const double utilization = estimate_read_utilization(reads, loads.at(successor).speed());
        const double share = utilization / static_cast<double>(successors.size());
        utilizations[successor] += share;
        largest_remainders[successor] = std::max(largest_remainders[successor], utilization - share);
      }
    }
  }
  for (const auto& [disk, remainder] : largest_remainders) utilizations[disk] += remainder;
  return utilizations;
}

}  // namespace twinstore
