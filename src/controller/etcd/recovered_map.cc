#include "controller/etcd/recovered_map.h"

#include <algorithm>

#include "cluster/disk_history.h"
#include "cluster/generation.h"
#include "controller/revision_planner.h"

namespace twinstore {
namespace {

// A generation is a Unix time, and etcd commits far fewer revisions in a second. The product is below 2^53.
constexpr Revision kRevisionsPerSecond = 1'000'000;

// Continues `volume` in a new epoch with the same owner and members.
wire::VolumeInfo make_recovered_row(const ClusterMap& base, const wire::VolumeInfo& volume,
                                    Revision revision) {
  wire::VolumeInfo row = volume;
  *row.add_history() = volume.config();
  wire::VolumeConfig& config = *row.mutable_config();
  config.set_epoch(std::max(revision, config.epoch() + kMinGenerationGap));
  config.set_revision(revision);
  // A configuration describes the data that its disks have at its revision.
  for (wire::Member& member : *config.mutable_members()) {
    const wire::DiskInfo& disk = base.get_disk(member.disk());
    if (holds_data(disk, volume.config())) continue;
    member.set_is_in_sync(false);
    member.set_last_full_epoch(get_last_full_epoch(disk, volume));
  }
  for (wire::StaleCopy& stale : *row.mutable_stale())
    stale.set_last_full_epoch(get_last_full_epoch(base.get_disk(stale.disk()), volume));
  return row;
}

}  // namespace

wire::MapUpdate make_recovered_map(const ClusterMap& base, uint64_t generation, uint64_t wall_micros) {
  const Revision revision =
      std::max(generation * kRevisionsPerSecond, base.get_revision() + kMinGenerationGap);
  wire::MapUpdate update = base.make_complete_update();
  update.clear_ancestor_hashes();
  for (wire::VolumeInfo& row : *update.mutable_volumes()) row = make_recovered_row(base, row, revision);
  wire::Event& event = add_event(
      update, "CONTROLLERS_RECOVERED",
      fmt::format(
          "Generation {} continues from map revision {}; any later revision is lost, and so may be the "
          "writes that were acknowledged under it",
          generation, base.get_revision()));
  event.set_revision(revision);
  event.set_wall_micros(wall_micros);
  base.stamp_update(update);
  update.set_revision(revision);
  return update;
}

}  // namespace twinstore
