// The exports and ingestions of SimulatedStore.

#include <algorithm>

#include "sim/simulated_store.h"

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
    writer.add_cell(key, value);
    result.cell_bytes += key.size() + value.size();
  }
  result.is_last = cell == cells.end();
  if (!result.is_last) result.next_key = cell->first;
  for (; cell != cells.end(); ++cell) result.remaining_bytes += cell->first.size() + cell->second.size();
  result.bytes = writer.finish({request.start_key, result.next_key, result.is_last});
  return result;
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
  run_read([this, request = std::move(
                      request)] { return create_chunk(visible_cells_.get_cells(request.space), request); },
           std::move(done));
}

void SimulatedStore::ingest_cells(CellSpace space, std::string chunk, WorkClass /*work_class*/,
                                  std::function<void(IngestResult)> done) {
  if (error_) return;
  Ingestion& ingestion = ingestions_[space];
  ingestion.callbacks.push_back(std::move(done));
  add_cell_operation({.done = ingestion.lifetime.bind([this, space, chunk = std::move(chunk)] {
    Ingestion& current = ingestions_.at(space);
    const IngestResult result = add_chunk(space, current, chunk);
    if (!result.is_valid) return cancel_ingestions(space.volume, space.generation);
    const auto callback = std::move(current.callbacks.front());
    current.callbacks.pop_front();
    callback(result);
  })});
}

IngestResult SimulatedStore::add_chunk(CellSpace space, Ingestion& ingestion, std::string_view chunk) {
  if (chunk.empty())
    return ingestion.cells.empty() ? IngestResult{.is_valid = true} : persist_chunks(space, ingestion);
  const Result<ChunkReader> reader = ChunkReader::open(chunk);
  if (!reader || !ingestion.progress.add_range(reader->get_range())) return {};
  if (reader->get_range().start_key == ingestion.progress.get_durable_key()) ingestion.cells.clear();
  const Result<> read = reader->read_cells([&](const ChunkCell& cell) {
    ingestion.cells.emplace(cell.key, cell.value);
    return Result<>();
  });
  if (!read) return {};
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
    for (const auto& done : ingestion.callbacks) disk_.machine_.post(lifetime_.bind([done] { done({}); }));
    return true;
  });
}

}  // namespace twinstore::sim
