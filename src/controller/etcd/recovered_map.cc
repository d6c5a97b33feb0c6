#include "controller/etcd/recovered_map.h"

#include <algorithm>

#include "cluster/disk_history.h"
#include "cluster/failure_domains.h"
#include "cluster/generation.h"
#include "common/topology.h"
#include "controller/revision_planner.h"

namespace twinstore {
namespace {

// The gap must also follow the lost epochs, which are less than kMinGenerationGap above the recovered ones.
constexpr uint64_t kMinIncrement = 2 * kMinGenerationGap;
// The distance between the generations that two controllers can choose in one round.
constexpr uint64_t kGenerationStride = 100;
static_assert(kGenerationStride * kGenerationRevisionFactor >= 2 * kMinIncrement);
constexpr uint64_t kRoundLength = kGenerationStride * (kLastControllerId - kFirstControllerId + 1);
// The clock's rounds run from 2023 to 2061, which leaves revisions below 2^63 for millions of recoveries.
constexpr Duration kRoundDuration = 15s;
constexpr Duration kFirstRoundTime = 1'700'000'000s;
constexpr int64_t kLastClockRound = 80'000'000;
static_assert(kLastClockRound * kRoundLength < INT64_MAX / kGenerationRevisionFactor);

// Whether a volume could have continued with the evidence of only `disks`.
bool can_continue_on(const ClusterMap& map, const std::set<DiskId>& disks) {
  const auto has_member = [&](const wire::VolumeConfig& config) {
    return std::ranges::any_of(config.members(),
                               [&](const wire::Member& member) { return disks.contains(member.disk()); });
  };
  return std::ranges::any_of(map.get_all_volumes(), [&](const auto& entry) {
    const wire::VolumeInfo& volume = entry.second;
    // A recovery needs no evidence from a configuration in one disk group.
    return has_member(volume.config()) ||
           (!can_commit(map, volume.config()) && std::ranges::any_of(volume.history(), has_member));
  });
}

// The disks that may have committed entries in configurations after `base`. A member applies its
// configuration first, and a node that still has a disk open in the incarnation of `base` has forgotten none.
std::set<DiskId> list_possible_members(const ClusterMap& base,
                                       const std::map<DiskId, Incarnation>& incarnations) {
  std::set<NodeId> unchanged_nodes;
  for (const auto& [id, incarnation] : incarnations) {
    const wire::DiskInfo* disk = base.find_disk(id);
    if (disk != nullptr && disk->incarnation() == incarnation) unchanged_nodes.insert(disk->node());
  }
  std::set<DiskId> disks;
  std::set<std::string_view> groups;
  for (const auto& [id, disk] : base.get_disks()) {
    if (unchanged_nodes.contains(disk.node())) continue;
    disks.insert(id);
    groups.insert(disk.group());
  }
  // Nothing commits in one disk group (C11), but a member may have continued with disks that `base` lacks.
  if (groups.size() < 2 && !can_continue_on(base, disks)) disks.clear();
  return disks;
}

// Continues `volume` in a new epoch with the same owner and members. Unless `is_current`, none is in sync.
wire::VolumeInfo make_recovered_row(const ClusterMap& base, const wire::VolumeInfo& volume, Revision revision,
                                    bool is_current) {
  wire::VolumeInfo row = volume;
  *row.add_history() = volume.config();
  wire::VolumeConfig& config = *row.mutable_config();
  config.set_epoch(std::max(revision, config.epoch() + kMinIncrement));
  config.set_revision(revision);
  // In the new epoch, it would also discard the records that the lost epochs committed.
  config.clear_first_absent_version();
  if (!is_current) {
    config.set_owner_since_epoch(config.epoch());
    config.set_has_single_site_writes(true);
    if (row.forced_recovery_revision() == 0) row.set_forced_recovery_revision(revision);
  }
  // A configuration describes the data that its disks have at its revision.
  for (wire::Member& member : *config.mutable_members()) {
    const wire::DiskInfo& disk = base.get_disk(member.disk());
    if (is_current && holds_data(disk, volume.config())) continue;
    member.set_is_in_sync(false);
    member.set_last_full_epoch(get_last_full_epoch(disk, volume));
  }
  for (wire::StaleCopy& stale : *row.mutable_stale())
    stale.set_last_full_epoch(get_last_full_epoch(base.get_disk(stale.disk()), volume));
  return row;
}

}  // namespace

uint64_t choose_generation(PeerId controller, uint64_t known_generation, Revision known_revision,
                           uint64_t wall_micros) {
  const uint64_t known = std::max(known_generation, known_revision / kGenerationRevisionFactor);
  const int64_t clock_round =
      (static_cast<int64_t>(wall_micros) - kFirstRoundTime / 1us) / (kRoundDuration / 1us);
  const uint64_t round = std::max<uint64_t>((known + kGenerationStride) / kRoundLength + 1,
                                            std::clamp<int64_t>(clock_round, 0, kLastClockRound));
  return round * kRoundLength + (controller - kFirstControllerId) * kGenerationStride;
}

wire::MapUpdate make_recovered_map(const ClusterMap& base, const std::map<DiskId, Incarnation>& incarnations,
                                   uint64_t generation, uint64_t wall_micros) {
  const Revision revision = std::max(get_first_revision(generation), base.get_revision() + kMinIncrement);
  wire::MapUpdate update = base.make_complete_update();
  update.clear_ancestor_hashes();
  update.mutable_settings()->add_generations(generation);
  // The pinned site may be the lost one.
  if (update.settings().has_quorum_pin()) {
    update.mutable_settings()->clear_quorum_pin();
    update.mutable_settings()->set_controllers_revision(revision);
  }
  const std::set<DiskId> possible_members = list_possible_members(base, incarnations);
  for (wire::DiskInfo& row : *update.mutable_disks()) {
    if (row.inventory_revision() == 0) row.set_recovered_incarnation_revision(row.incarnation_revision());
    if (!possible_members.contains(row.id())) continue;
    if (row.inventory_revision() == 0) row.set_inventory_revision(revision);
    if (row.state() != wire::DISK_STATE_UP) continue;
    // Otherwise a configuration could consist of disks that never return, and would need their evidence.
    row.set_state(wire::DISK_STATE_DOWN);
    row.set_state_reason("no report since `controller recover`");
  }
  for (wire::VolumeInfo& row : *update.mutable_volumes())
    row = make_recovered_row(base, row, revision, possible_members.empty());
  wire::Event& event =
      add_event(update, "CONTROLLERS_RECOVERED",
                fmt::format("Generation {} continues from map revision {}; any later revision is lost",
                            generation, base.get_revision()));
  event.set_revision(revision);
  event.set_wall_micros(wall_micros);
  base.stamp_update(update);
  update.set_revision(revision);
  return update;
}

}  // namespace twinstore
