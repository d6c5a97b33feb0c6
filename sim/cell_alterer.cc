#include "sim/cell_alterer.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "cluster/outvoted_copy.h"
#include "common/check.h"
#include "sim/exactly_once_model.h"
#include "sim/requests.h"

namespace twinstore::sim {
namespace {

constexpr Duration kStepInterval = 100ms;
constexpr std::string_view kText = "right";
static_assert(kAlteredKeySuffix.starts_with(kExactlyOnceKeyMarker));

// In all generations.
int64_t count_cells(const VolumeCells& volume, const std::string& key, const std::string& value) {
  return std::ranges::count_if(volume.generations, [&](const auto& generation) {
    const auto cell = generation.second.find(key);
    return cell != generation.second.end() && cell->second == value;
  });
}

bool contains_cell(const CellTable& table, const std::string& key, const std::string& value) {
  return std::ranges::any_of(table.get_volumes(),
                             [&](const auto& entry) { return count_cells(*entry.second, key, value) > 0; });
}

}  // namespace

CellAlterer::CellAlterer(Scenario& scenario)
    : scenario_(scenario),
      cluster_(scenario.get_cluster()),
      world_(scenario.get_world()),
      client_(cluster_.add_client(kNorth)),
      key_(world_.get_random().choose(cluster_.get_options().keyspaces).name +
           std::string(kAlteredKeySuffix)) {
  v1::CommitRequest request;
  request.set_transaction_id("altered");
  add_put(request, key_, std::string(kText));
  const auto try_to_write = [&] {
    const auto start_call = [&](auto done) { client_.commit(request, {}, done); };
    version_ =
        scenario.wait_for_call<v1::CommitResponse>(start_call).value_or(v1::CommitResponse()).version();
    return version_ != 0;
  };
  scenario.require_by_polling("the record to alter was not written", try_to_write, kFailoverTimeout);
  world_.repeat(kStepInterval, [this] {
    if (is_stopped_) return;
    if (has_altered_cell()) return read_record();
    if (world_.get_random().draw_chance(0.1)) try_to_alter_cell();
  });
}

const wire::VolumeInfo& CellAlterer::get_volume() const {
  return cluster_.get_map().get_volume(cluster_.get_map().find_key_volume(key_));
}

void CellAlterer::try_to_alter_cell() {
  Disk& disk = cluster_.get_disk(world_.get_random().choose(get_volume().config().members()).disk());
  const VolumeCells* stored =
      disk.is_open() ? disk.get_visible_cells().find_volume(get_volume().id()) : nullptr;
  if (stored == nullptr || stored->generations.size() != 1) return;
  const Cells& cells = stored->generations.begin()->second;
  const auto cell = cells.find(key_);
  if (cell == cells.end() || !cell->second.ends_with(kText)) return;
  world_.trace("FAULT altered cell {} on disk {}", key_, disk.get_id());
  altered_cell_ = cell->second;
  altered_cell_.back() ^= 1;
  disk.alter_cell(get_volume().id(), key_, altered_cell_);
}

bool CellAlterer::holds_altered_cell(DiskId id) const {
  const Disk& disk = cluster_.get_disk(id);
  return contains_cell(disk.is_open() ? disk.get_visible_cells() : disk.get_image().cells, key_,
                       altered_cell_);
}

void CellAlterer::read_record() {
  size_t outvoted_count = 0;
  size_t altered_count = 0;
  for (const Disk& disk : cluster_.get_disks()) {
    if (!holds_altered_cell(disk.get_id())) continue;
    ++altered_count;
    if (is_outvoted(get_volume(), disk.get_id())) ++outvoted_count;
  }
  is_outvoted_ |= altered_count > 0 && outvoted_count == altered_count;
  if (is_outvoted_) TWINSTORE_PROBE("sim.read_outvoted_record");
  v1::GetRequest request;
  request.add_keys(key_);
  client_.get(
      request, {.timeout = 1s}, [this, is_strict = is_outvoted_](const Result<v1::GetResponse>& response) {
        // A restore may write the wrong value that a backup has read, under a new version.
        if (is_strict && response && response->records(0).version() == version_ &&
            response->records(0).value().text() != kText)
          world_.report_violation("outvoted: a read of {} returned the value of an outvoted copy", key_);
      });
}

std::vector<DiskId> CellAlterer::list_wrong_members() const {
  const wire::VolumeInfo& volume = get_volume();
  std::vector<DiskId> disks;
  for (const wire::Member& member : volume.config().members()) {
    const VolumeCells* stored = cluster_.get_disk(member.disk()).get_visible_cells().find_volume(volume.id());
    if (stored != nullptr && count_cells(*stored, key_, altered_cell_) > 0) disks.push_back(member.disk());
  }
  if (disks.empty() || std::cmp_equal(disks.size(), volume.config().members_size())) return {};
  // The altered cell may have been copied to a majority.
  const auto& marked = volume.last_scrub().mismatched_disks();
  return volume.last_scrub().has_majority() && !marked.empty() ? std::vector(marked.begin(), marked.end())
                                                               : disks;
}

void CellAlterer::repair_copies() {
  // The first alteration is only in memory. A later restart would undo it, and the copies would differ again.
  for (const Disk& disk : cluster_.get_disks()) {
    if (!holds_altered_cell(disk.get_id()) || contains_cell(disk.get_image().cells, key_, altered_cell_))
      continue;
    cluster_.crash(disk.get_machine().get_id());
    cluster_.start(disk.get_machine().get_id());
  }
  const auto repair_step = [&] {
    if (!cluster_.is_fully_redundant()) return false;
    const std::vector<DiskId> disks = list_wrong_members();
    if (disks.empty()) return true;
    const wire::VolumeInfo& volume = get_volume();
    if (volume.last_scrub().epoch() != volume.config().epoch() ||
        !std::ranges::all_of(disks, [&](DiskId disk) { return is_mismatched(volume, disk); }))
      return false;
    TWINSTORE_PROBE("sim.empty_differing_disks");
    world_.trace("the operator empties the differing disks {}", disks);
    for (const DiskId disk : disks) cluster_.get_disk(disk).wipe();
    return false;
  };
  scenario_.require_by_polling("differing copies were not found and rebuilt", repair_step,
                               2 * kRecoveryTimeout);
}

}  // namespace twinstore::sim
