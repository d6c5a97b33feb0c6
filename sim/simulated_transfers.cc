// The exports and ingestions of SimulatedStore.

#include <algorithm>

#include "common/check.h"
#include "sim/simulated_store.h"
#include "storage/log_format.h"

namespace twinstore::sim {
namespace {

// Of a chunk that makes the buffered ones durable.
constexpr double kIngestionProbability = 0.4;

ExportedCells create_chunk(const Cells& cells, const CellExport& request) {
  // Compression would only slow the simulation.
  ChunkWriter writer(false, 0);
  ExportedCells result;
  auto cell = cells.lower_bound(request.start_key);
  for (size_t read_bytes = 0; cell != cells.end() && read_bytes < request.max_bytes; ++cell) {
    const auto& [key, value] = *cell;
    read_bytes += key.size() + value.size();
    if (request.omits_cell(value)) continue;
    if (request.expects_in_base(value)) {
      writer.add_base_cell(key, compute_checksum(value));
      continue;
    }
    writer.add_cell(key, value);
    result.cell_bytes += key.size() + value.size();
  }
  result.is_last = cell == cells.end();
  if (!result.is_last) result.next_key = cell->first;
  for (; cell != cells.end(); ++cell) result.remaining_bytes += cell->first.size() + cell->second.size();
  result.bytes = writer.finish({request.start_key, result.next_key, result.is_last});
  return result;
}

// Empty if `base` lacks one of the cells that `chunk` expects there.
std::optional<Cells> read_base_cells(const Cells& base, const ChunkReader& chunk) {
  const ChunkRange& range = chunk.get_range();
  BaseMatcher matcher = chunk.create_matcher();
  Cells cells;
  const auto end = range.is_last ? base.end() : base.lower_bound(range.next_key);
  for (auto cell = base.lower_bound(range.start_key); cell != end && matcher.expects_cell(); ++cell) {
    if (matcher.try_match_cell(cell->first, compute_checksum(cell->second))) cells.insert(*cell);
  }
  if (!matcher.is_complete()) return std::nullopt;
  if (!cells.empty()) TWINSTORE_PROBE("sim.copy_base_cells");
  return cells;
}

}  // namespace

void SimulatedStore::export_cells(CellExport request, WorkClass /*work_class*/,
                                  std::function<void(ExportedCells)> done) {
  request.max_bytes = std::min(request.max_bytes, options_.max_page_bytes);
  if (options_.export_delay > 0ns && request.max_bytes > 0 && !is_commit_log(request.space.volume)) {
    done = [this, done = std::move(done)](const ExportedCells& cells) {
      run_io(options_.export_delay, [done, cells] { done(cells); });
    };
  }
  done = [this, done = std::move(done)](const ExportedCells& cells) {
    disk_.get_machine().run_repair_work(cells.bytes.size(), lifetime_.bind([done, cells] { done(cells); }));
  };
  run_read(
      [this, request = std::move(request)] {
        const auto& cells =
            request.snapshot ? static_cast<const CellTable&>(*request.snapshot) : visible_cells_;
        return create_chunk(cells.get_cells(request.space), request);
      },
      std::move(done));
}

void SimulatedStore::ingest_cells(CellSpace space, std::string chunk, WorkClass /*work_class*/,
                                  std::function<void(IngestResult)> done) {
  if (error_) return;
  Ingestion& ingestion = ingestions_[space];
  ingestion.callbacks.push_back(std::move(done));
  const size_t chunk_bytes = chunk.size();
  Task store_chunk = ingestion.lifetime.bind([this, space, chunk = std::move(chunk)] {
    Ingestion& current = ingestions_.at(space);
    const IngestResult result = add_chunk(space, current, chunk);
    // The chunks behind an invalid one would leave a gap.
    const auto end = result.is_valid ? current.callbacks.begin() + 1 : current.callbacks.end();
    const std::vector callbacks(current.callbacks.begin(), end);
    current.callbacks.erase(current.callbacks.begin(), end);
    if (!result.is_valid) current.lifetime.reset();
    for (const auto& callback : callbacks) callback(result);
  });
  Task start = [this, chunk_bytes, store_chunk = std::move(store_chunk)] {
    disk_.get_machine().run_repair_work(
        chunk_bytes, lifetime_.bind([this, store_chunk] { add_cell_operation({.done = store_chunk}); }));
  };
  if (disk_.ingestion_delay_ == 0ns && ingestion_end_ < world_.now()) return start();
  ingestion_end_ = std::max(ingestion_end_, world_.now()) + disk_.ingestion_delay_ + 1ns;
  world_.schedule_on(disk_.machine_, ingestion_end_ - world_.now(), lifetime_.bind(std::move(start)));
}

IngestResult SimulatedStore::add_chunk(CellSpace space, Ingestion& ingestion, std::string_view chunk) {
  if (chunk.empty())
    return ingestion.cells.empty() ? IngestResult{.is_valid = true} : persist_chunks(space, ingestion);
  const auto reject_chunk = [&] {
    ingestion.cells.clear();
    ingestion.progress.discard_buffered();
    return IngestResult();
  };
  const Result<ChunkReader> reader = ChunkReader::open(chunk);
  if (!reader) return reject_chunk();
  std::optional<Cells> base_cells =
      read_base_cells(visible_cells_.get_cells({space.volume, space.generation - 1}), *reader);
  if (!base_cells ||
      (reader->create_matcher().expects_cell() && random_.draw_chance(options_.collision_probability)))
    return {.is_base_different = true};
  if (!ingestion.progress.add_range(reader->get_range())) return reject_chunk();
  if (reader->get_range().start_key == ingestion.progress.get_durable_key()) ingestion.cells.clear();
  ingestion.cells.merge(*base_cells);
  const Result<> read = reader->read_cells([&](const ChunkCell& cell) {
    ingestion.cells.emplace(cell.key, cell.value);
    return Result<>();
  });
  if (!read) return reject_chunk();
  if (!reader->get_range().is_last && !random_.draw_chance(kIngestionProbability)) return {.is_valid = true};
  return persist_chunks(space, ingestion);
}

IngestResult SimulatedStore::persist_chunks(CellSpace space, Ingestion& ingestion) {
  if (ingestion.progress.is_restarted()) persist_cell_writes(unflushed_writes_.size(), space.volume);
  for (CellTable* table : {&visible_cells_, &disk_.image_.cells})
    table->replace_cells(space, ingestion.progress.get_durable_key(), ingestion.cells);
  ingestion.cells.clear();
  return ingestion.progress.mark_durable();
}

void SimulatedStore::cancel_ingestions(VolumeId volume, std::optional<uint32_t> generation) {
  std::erase_if(ingestions_, [&](auto& item) {
    auto& [space, ingestion] = item;
    if (space.volume != volume || space.generation != generation.value_or(space.generation)) return false;
    for (const auto& done : ingestion.callbacks)
      disk_.get_machine().post(lifetime_.bind([done] { done({}); }));
    return true;
  });
}

}  // namespace twinstore::sim
