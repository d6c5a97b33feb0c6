#pragma once

#include <deque>

#include "storage/cell_ingester.h"
#include "storage/cell_store.h"

namespace twinstore {

// The event loop's side of one disk's exports and ingestions. The methods that DiskStore also has follow
// its contract.
class CellTransfers {
 public:
  // Work of any class but kCounter runs on `bulk_pool`.
  CellTransfers(AsyncExecutor& executor, const std::shared_ptr<ThreadPool>& pool,
                const std::shared_ptr<ThreadPool>& bulk_pool, CellStore& cells,
                std::shared_ptr<CellDatabase> database);

  void export_cells(CellExport request, WorkClass work_class, std::function<void(ExportedCells)> done);
  void ingest_cells(CellSpace space, std::string chunk, WorkClass work_class,
                    std::function<void(IngestResult)> done);
  // Call when `generation` of `volume` is deleted, or all of them.
  void cancel_ingestions(VolumeId volume, std::optional<uint32_t> generation);

  // Returns a blocking task that waits for running work and deletes unfinished files. Close the session
  // first, and run the task before the one of CellStore.
  [[nodiscard]] Task create_close_task();

 private:
  struct PendingChunk {
    std::string bytes;
    WorkClass work_class;
    std::function<void(IngestResult)> done;
  };

  struct Ingestion {
    // Only disk threads may destroy it.
    std::shared_ptr<CellIngester> ingester;
    // The first is being processed.
    std::deque<PendingChunk> chunks;
    // Callbacks that are bound to it are dropped when the ingestion is cancelled.
    Lifetime lifetime;
  };

  WorkQueue& get_queue(WorkClass work_class);
  void start_chunk(CellSpace space);
  void finish_chunk(CellSpace space, const IngestResult& result);
  void remove_ingestion(CellSpace space);

  // Repeats the export until `deadline` while it needs a value whose repair is pending.
  void start_export(CellExport request, WorkClass work_class, Time deadline,
                    std::function<void(ExportedCells)> done);

  AsyncExecutor& executor_;
  CellStore& cells_;
  const std::shared_ptr<CellDatabase> database_;
  WorkQueue urgent_queue_;
  WorkQueue bulk_queue_;
  std::map<CellSpace, Ingestion> ingestions_;
};

}  // namespace twinstore
