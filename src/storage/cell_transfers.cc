#include "storage/cell_transfers.h"

#include "storage/cell_export.h"

namespace twinstore {
namespace {

constexpr int kConcurrency = 4;
constexpr Duration kExportRetryDelay = 100ms;
// ingest_cells() rejects it, also in release 0.3.0.
constexpr std::string_view kInvalidChunk = "the source awaits the repair of a damaged value";

}  // namespace

CellTransfers::CellTransfers(AsyncExecutor& executor, const std::shared_ptr<ThreadPool>& pool,
                             const std::shared_ptr<ThreadPool>& bulk_pool, CellStore& cells,
                             std::shared_ptr<CellDatabase> database)
    : executor_(executor),
      cells_(cells),
      database_(std::move(database)),
      urgent_queue_(pool, kConcurrency),
      bulk_queue_(bulk_pool, kConcurrency) {}

WorkQueue& CellTransfers::get_queue(WorkClass work_class) {
  return work_class == WorkClass::kCounter ? urgent_queue_ : bulk_queue_;
}

void CellTransfers::export_cells(CellExport request, WorkClass work_class,
                                 std::function<void(ExportedCells)> done) {
  start_export(std::move(request), work_class, executor_.get_runtime().now() + kValueRepairTimeout,
               std::move(done));
}

void CellTransfers::start_export(CellExport request, WorkClass work_class, Time deadline,
                                 std::function<void(ExportedCells)> done) {
  const CellSnapshot* snapshot = cells_.find_handle(request.snapshot.get(), request.space);
  std::function<void(ExportedCells)> on_chunk = [=, this, done = std::move(done)](ExportedCells chunk) {
    if (!chunk.bytes.empty()) return done(std::move(chunk));
    if (executor_.get_runtime().now() >= deadline)
      return done({.bytes = std::string(kInvalidChunk), .is_last = true});
    executor_.schedule(kExportRetryDelay, [=, this] { start_export(request, work_class, deadline, done); });
  };
  executor_.execute(
      get_queue(work_class), work_class,
      [database = database_, request = std::move(request), snapshot] {
        return twinstore::export_cells(*database, request, snapshot);
      },
      std::move(on_chunk));
}

void CellTransfers::ingest_cells(CellSpace space, std::string chunk, WorkClass work_class,
                                 std::function<void(IngestResult)> done) {
  Ingestion& ingestion = ingestions_[space];
  if (!ingestion.ingester) ingestion.ingester = std::make_shared<CellIngester>(*database_, space);
  ingestion.chunks.push_back({std::move(chunk), work_class, std::move(done)});
  if (ingestion.chunks.size() == 1) start_chunk(space);
}

void CellTransfers::start_chunk(CellSpace space) {
  Ingestion& ingestion = ingestions_.at(space);
  PendingChunk& chunk = ingestion.chunks.front();
  const auto ingest_files = [this, space] {
    Ingestion& current = ingestions_.at(space);
    executor_.execute(
        cells_.get_write_queue(), WorkClass::kCounter,
        [ingester = current.ingester] { return ingester->ingest_files(); },
        current.lifetime.bind([this, space](const IngestResult& result) { finish_chunk(space, result); }));
  };
  executor_.execute(
      get_queue(chunk.work_class), chunk.work_class,
      [ingester = ingestion.ingester, bytes = std::move(chunk.bytes)] { return ingester->add_chunk(bytes); },
      ingestion.lifetime.bind([this, space, ingest_files](CellIngester::Outcome outcome) {
        using enum CellIngester::Outcome;
        if (outcome == kFilesReady) return ingest_files();
        if (outcome == kFirstFilesReady)
          return cells_.flush({space.volume}, ingestions_.at(space).lifetime.bind(ingest_files));
        finish_chunk(space,
                     {.is_valid = outcome == kBuffered, .is_base_different = outcome == kBaseDifferent});
      }));
}

void CellTransfers::finish_chunk(CellSpace space, const IngestResult& result) {
  std::deque<PendingChunk>& chunks = ingestions_.at(space).chunks;
  std::vector<Task> callbacks;
  // The chunks behind an invalid one would leave a gap.
  do {
    callbacks.emplace_back([done = std::move(chunks.front().done), result] { done(result); });
    chunks.pop_front();
  } while (!result.is_valid && !chunks.empty());
  if (!chunks.empty()) {
    start_chunk(space);
  } else if (result.is_complete) {
    remove_ingestion(space);
  }
  executor_.get_session().run_callbacks(std::move(callbacks));
}

void CellTransfers::cancel_ingestions(VolumeId volume, std::optional<uint32_t> generation) {
  for (auto item = ingestions_.lower_bound({volume, generation.value_or(0)});
       item != ingestions_.end() && item->first <= CellSpace{volume, generation.value_or(UINT32_MAX)};) {
    for (PendingChunk& chunk : item->second.chunks)
      executor_.post([done = std::move(chunk.done)] { done({}); });
    remove_ingestion((item++)->first);
  }
}

void CellTransfers::remove_ingestion(CellSpace space) {
  bulk_queue_.submit(WorkClass::kResync,
                     [ingester = std::move(ingestions_.extract(space).mapped().ingester)] {});
}

Task CellTransfers::create_close_task() {
  while (!ingestions_.empty()) remove_ingestion(ingestions_.begin()->first);
  return [queues = std::vector{urgent_queue_, bulk_queue_}] {
    for (const WorkQueue& queue : queues) queue.wait_until_idle();
  };
}

}  // namespace twinstore
