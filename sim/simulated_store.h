#pragma once

#include <deque>

#include "sim/disk.h"
#include "storage/ingest_progress.h"

namespace twinstore::sim {

// The DiskStore of one open Disk. The log and each volume's cells become durable independently; when the
// store fails or is destroyed, each keeps a random prefix of what was not durable yet.
class SimulatedStore final : public DiskStore {
 public:
  explicit SimulatedStore(Disk& disk);
  ~SimulatedStore() override;

  // Clears DiskOptions::read_service_time, for the open store of `disk` and all later ones.
  static void end_serial_reads(Disk& disk) { disk.options_.read_service_time = {}; }

  [[nodiscard]] bool has_failed() const { return error_.has_value(); }
  [[nodiscard]] CellTable& get_visible_cells() { return visible_cells_; }
  void fail(const char* error);
  void resume_blocked_io();
  void discard_unsynced_writes();

  [[nodiscard]] DiskHealth get_health() const override;
  void append(VolumeId volume, std::vector<LogEntry> entries, Task on_synced) override;
  void write_metadata(VolumeId volume, std::string metadata) override;
  [[nodiscard]] std::vector<LogRun> get_runs(VolumeId volume) const override;
  void read_log(VolumeId volume, LogRun run, size_t max_bytes, WorkClass work_class,
                std::function<void(std::vector<LogEntry>)> done) override;
  void write(StoreBatch batch, Task on_visible) override;
  void set_expiry_timestamp(Timestamp timestamp) override { disk_.expiry_timestamp_ = timestamp; }
  void flush(VolumeId volume, Task on_durable) override;
  void create_snapshot(CellSpace space,
                       std::function<void(std::shared_ptr<const StoreSnapshot>)> done) override;
  bool try_read(CellSpace space, std::string_view key, CellValue& value) override;
  void read(CellSpace space, std::string key, WorkClass work_class,
            std::function<void(CellValue)> done) override;
  bool try_read_head(CellSpace space, std::string_view key, std::optional<CellHead>& head) override;
  void read_head(CellSpace space, std::string key, WorkClass work_class,
                 std::function<void(std::optional<CellHead>)> done) override;
  void scan(CellScan scan, WorkClass work_class, std::function<void(CellPage)> done) override;
  void export_cells(CellExport request, WorkClass work_class,
                    std::function<void(ExportedCells)> done) override;
  void ingest_cells(CellSpace space, std::string chunk, WorkClass work_class,
                    std::function<void(IngestResult)> done) override;
  void fork_cells(CellSpace source, StoreBatch batch, Task on_durable) override;
  void remove_volume(VolumeId volume) override;

 private:
  struct Metadata {
    std::string value;
  };
  // A Task is a callback that runs once everything before it is synced.
  struct LogWrite {
    VolumeId volume;
    std::variant<LogEntry, Metadata, VolumeRemoval, Task> content;
  };
  struct CellOperation {
    std::optional<CellWrite> write;
    bool is_flush = false;
    // A flush without one covers all volumes.
    std::optional<VolumeId> flushed_volume;
    Task done;
    std::vector<std::function<void(std::shared_ptr<const StoreSnapshot>)>> snapshot_callbacks;
  };

  struct Ingestion {
    IngestProgress progress;
    Cells cells;
    std::deque<std::function<void(IngestResult)>> callbacks;
    Lifetime lifetime;
  };

  // Runs `task` after about `latency`, unless the store has failed or closed; a hang postpones it.
  void run_io(Duration latency, Task task);
  // Calls `evaluate` at one moment of the I/O, and `done` with its result at a later one.
  template <typename Evaluate, typename Done>
  void run_read(Evaluate evaluate, Done done);

  void schedule_probe();

  void add_log_write(LogWrite write);
  void start_sync();
  void finish_sync(size_t write_count);
  void persist_log_write(const LogWrite& write);
  [[nodiscard]] const VolumeLog* find_log(VolumeId volume) const;

  void add_cell_operation(CellOperation operation);
  void start_cell_operation();
  // Among the first `count` unflushed writes, those of `volume`, or of all volumes.
  void persist_cell_writes(size_t count, std::optional<VolumeId> volume);
  void trim_logs();
  void schedule_background_flush();
  [[nodiscard]] bool is_dropped(std::string_view key, std::string_view value) const;
  [[nodiscard]] CellValue read_cell(CellSpace space, std::string_view key) const;

  IngestResult persist_chunks(CellSpace space, Ingestion& ingestion);
  IngestResult add_chunk(CellSpace space, Ingestion& ingestion, std::string_view chunk);
  void cancel_ingestions(VolumeId volume, std::optional<uint32_t> generation);

  Disk& disk_;
  World& world_;
  Random& random_;
  const DiskOptions& options_;
  std::optional<std::string> error_;
  std::vector<Task> blocked_io_;

  std::deque<LogWrite> log_writes_;
  std::optional<Time> sync_start_time_;
  // What a limit of the throughput has added to the latest sync.
  Duration transfer_time_{};
  std::optional<Time> probe_start_time_;
  Time evidence_time_;
  // When the disk has served the reads of cells so far.
  Time read_service_end_{};
  // The same for the delays of Disk::delay_ingestion().
  Time ingestion_end_{};
  // A real store keeps its catalog in memory, so after a failure it does not see the device change.
  std::map<VolumeId, std::vector<LogRun>> runs_at_failure_;
  // Removals that are not durable yet, by volume.
  std::map<VolumeId, int> log_removal_counts_;
  std::map<VolumeId, int> cell_removal_counts_;

  CellTable visible_cells_;
  std::deque<CellOperation> cell_operations_;
  // Visible and not durable, oldest first.
  std::deque<CellWrite> unflushed_writes_;
  std::map<CellSpace, Ingestion> ingestions_;
  Lifetime lifetime_;
};

template <typename Evaluate, typename Done>
void SimulatedStore::run_read(Evaluate evaluate, Done done) {
  Task read = [this, evaluate = std::move(evaluate), done = std::move(done)] {
    run_io(options_.read_latency, [result = evaluate(), done]() mutable { done(std::move(result)); });
  };
  if (random_.draw_chance(0.5)) return read();
  run_io(options_.read_latency, std::move(read));
}

}  // namespace twinstore::sim
