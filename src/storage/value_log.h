#pragma once

#include "storage/disk_log.h"
#include "storage/value_log_files.h"

namespace twinstore {

// For each value file of each volume, an entry that refers to it.
using FileReferences = std::map<std::pair<VolumeId, ValueFileNumber>, LogRun>;

// Stands before a DiskLog, and keeps the staged values of its entries in value files. Each value is written
// once, however many entries repeat it, and the cells adopt that copy. No other volume's entry waits for it.
// The methods that DiskStore also has follow its contract. Call from the event loop.
class ValueLog {
 public:
  ValueLog(AsyncExecutor& executor, const std::shared_ptr<ThreadPool>& pool, DiskLog& log, CellStore& cells,
           std::shared_ptr<CellDatabase> database, const LoggedValueFiles& stored);

  void append(VolumeId volume, std::vector<LogEntry> entries, Task on_synced);
  void write_metadata(VolumeId volume, std::string metadata);
  void remove_volume(VolumeId volume);
  // A null `is_needed` needs every value.
  void read_log(VolumeId volume, LogRun run, size_t max_bytes, WorkClass work_class, ValueFilter is_needed,
                std::function<void(std::vector<LogEntry>)> done);

  // Call periodically. Trims the applied entries whose values are older than the last `retention_bytes`.
  void run_maintenance(uint64_t retention_bytes);
  [[nodiscard]] std::vector<LoggedValueFile> list_files() const;
  // Finds the files that were lost before the disk was opened, which list_files() lacks.
  void check_files(const FileReferences& references);
  // How long the oldest value has waited for its write to start.
  [[nodiscard]] Duration get_queue_delay() const;
  // Returns a blocking task that waits for running work. Close the session first.
  [[nodiscard]] Task create_close_task() const;

 private:
  struct File : LoggedValueFile {
    // Set once no further value is appended.
    std::optional<Time> seal_time;
    // No further entry refers to it.
    bool is_closed = false;
    // Its entries are trimmed, and it is about to be deleted.
    bool is_released = false;
  };
  // A file is not released while an append or a read holds a copy.
  using FilePin = std::shared_ptr<File>;

  // A call that waits for the values of its own or of an earlier entry.
  struct Operation {
    std::optional<std::string> metadata;
    std::vector<LogEntry> entries;
    Task on_synced;
  };

  // What a disk thread needs of a batch.
  struct BatchValues {
    std::vector<ValueSpan> new_spans;
    std::vector<ValueSpan> all_spans;
    // Own the spans' bytes.
    std::vector<Payload> payloads;
  };

  struct Batch {
    Time start_time{};
    std::shared_ptr<BatchValues> values = std::make_shared<BatchValues>();
    std::vector<Operation> operations;
    std::vector<FilePin> files;
  };

  struct Volume {
    // 0 if the next value starts a file.
    ValueFileNumber active_file = 0;
    // The file and offset of each staged value whose commit has not followed.
    std::map<ValueId, std::pair<ValueFileNumber, uint64_t>> locations;
    // The first is being written, and the second collects what arrives meanwhile.
    std::deque<std::shared_ptr<Batch>> batches;
    // How many entries the next read takes from the log. They are small there, so its limit of bytes is no
    // help.
    size_t read_entry_count = 0;
  };

  [[nodiscard]] bool is_waiting(VolumeId volume) const;
  Batch& get_open_batch(VolumeId id);
  // Replaces the payload of `entry` by its stored form.
  void add_values(VolumeId id, LogEntry& entry, Batch& batch);
  void allocate_span(VolumeId id, ValueSpan& span);
  void start_batch(VolumeId id);
  void finish_batch(VolumeId id, const std::shared_ptr<Batch>& batch);
  void load_values(VolumeId volume, std::vector<LogEntry> entries, size_t max_bytes, WorkClass work_class,
                   const ValueFilter& is_needed, std::function<void(std::vector<LogEntry>)> done);
  // Trims the volume's entries through `index`, which has a damaged value. If the cells do not reflect it,
  // the disk has lost an acknowledged entry, and fails with `error`.
  void drop_damaged_entry(VolumeId volume, LogIndex index, const Error& error, Task done);
  [[nodiscard]] bool has_entries(VolumeId volume, LogRun range) const;
  void seal_file(File& file);
  // Whether the commit of one of its values may follow soon.
  [[nodiscard]] bool may_get_entry(const File& file) const;
  void close_file(File& file);
  // Whether the entries of a file beyond the retention may be trimmed now. If they only await a flush, adds
  // their volume to `unflushed_volumes`.
  bool try_expire_file(File& file, std::set<VolumeId>& unflushed_volumes);
  void release_files(const std::vector<LoggedValueFile>& files);

  AsyncExecutor& executor_;
  DiskLog& log_;
  CellStore& cells_;
  const std::shared_ptr<CellDatabase> database_;
  Disk& disk_;
  WorkQueue write_queue_;
  WorkQueue read_queue_;
  WorkQueue maintenance_queue_;
  // Oldest first.
  std::map<ValueFileNumber, FilePin> files_;
  // Those that have had a file since the disk was opened.
  absl::flat_hash_map<VolumeId, Volume> volumes_;
  ValueFileNumber last_number_;
  uint64_t retention_bytes_ = UINT64_MAX;
  // Appended since all files were last sealed.
  uint64_t round_bytes_ = 0;
  bool has_unsaved_index_ = false;
  bool is_awaiting_flush_ = false;
};

}  // namespace twinstore
