#include "sim/disk_image.h"

namespace twinstore::sim {

std::vector<LogRun> VolumeLog::get_runs() const {
  std::vector<LogRun> runs;
  for (const auto& [position, payload] : entries) {
    const auto [epoch, index] = position;
    if (runs.empty() || runs.back().epoch != epoch || runs.back().last + 1 != index) {
      runs.push_back({epoch, index, index});
    }
    runs.back().last = index;
  }
  return runs;
}

void CellTable::apply(const CellWrite& write) {
  if (const auto* removal = std::get_if<VolumeRemoval>(&write)) {
    volumes_.erase(removal->volume);
    return;
  }
  const auto& batch = std::get<StoreBatch>(write);
  VolumeCells& volume = edit_volume(batch.space.volume);
  if (batch.dropped_generation) volume.generations.erase(*batch.dropped_generation);
  if (batch.cells) {
    Cells& cells = volume.generations[batch.space.generation];
    for (const auto& [key, value] : *batch.cells) {
      if (value) {
        cells.insert_or_assign(std::string(key), *value);
      } else {
        cells.erase(std::string(key));
      }
    }
  }
  volume.header = batch.header;
  volume.applied_index = batch.applied_index;
}

void CellTable::replace_cells(CellSpace space, const std::string& start_key, const Cells& cells) {
  Cells& stored = edit_volume(space.volume).generations[space.generation];
  stored.erase(stored.lower_bound(start_key), stored.end());
  stored.insert(cells.begin(), cells.end());
}

VolumeCells& CellTable::edit_volume(VolumeId id) {
  std::shared_ptr<VolumeCells>& volume = volumes_[id];
  if (volume.use_count() != 1) volume = std::make_shared<VolumeCells>(volume ? *volume : VolumeCells{});
  return *volume;
}

const VolumeCells* CellTable::find_volume(VolumeId volume) const {
  const auto found = volumes_.find(volume);
  return found == volumes_.end() ? nullptr : found->second.get();
}

const Cells& CellTable::get_cells(CellSpace space) const {
  static const Cells kNoCells;
  const VolumeCells* volume = find_volume(space.volume);
  if (volume == nullptr) return kNoCells;
  const auto found = volume->generations.find(space.generation);
  return found == volume->generations.end() ? kNoCells : found->second;
}

CellValue CellTable::read(CellSpace space, std::string_view key) const {
  const Cells& cells = get_cells(space);
  const auto found = cells.find(key);
  return found == cells.end() ? std::nullopt : CellValue(found->second);
}

CellPage CellTable::scan(const CellScan& scan, const CellFilter& is_omitted) const {
  const Cells& cells = get_cells(scan.space);
  CellPage page;
  size_t bytes = 0;
  for (auto cell = cells.lower_bound(scan.start_key);
       cell != cells.end() && (scan.end_key.empty() || cell->first < scan.end_key); ++cell) {
    if (is_omitted && is_omitted(cell->first, cell->second)) continue;
    if (scan.try_consume_cell && scan.try_consume_cell(cell->first, make_cell_head(cell->second))) continue;
    page.cells.emplace_back(*cell);
    bytes += cell->first.size() + cell->second.size();
    if (bytes >= scan.max_bytes || page.cells.size() >= scan.max_count) return page;
  }
  page.is_last = true;
  return page;
}

}  // namespace twinstore::sim
