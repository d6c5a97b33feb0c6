#pragma once

#include <absl/functional/function_ref.h>

#include "storage/generation_view.h"
#include "storage/skipped_deletions.h"

namespace twinstore {

struct GenerationId {
  CellSpace space;
  // Unique on the disk, so that a dropped generation's files can outlast the start of its successor.
  uint64_t directory_number = 0;
};

std::string format_directory_name(const GenerationId& id);
// Empty if `name` is not that of a generation's directory.
std::optional<GenerationId> parse_directory_name(const std::string& name);

// One change of a generation's files. Its writers are finished.
struct GenerationFiles {
  // They do not overlap each other.
  std::vector<CellFile> tables;
  OutcomeWriter* outcomes = nullptr;
  bool has_large_values = false;
};

// The rows of one generation of a volume, and its directory, which is created by the first flush. Every
// change of its files is atomic and durable. After one has failed, all later ones fail. Thread-safe; all
// methods block, except the getters and add_rows().
//
// The event loop may release the last reference to a view, so files are never deleted by a destructor.
class Generation : public std::enable_shared_from_this<Generation> {
 public:
  using BaseFactory = std::function<std::shared_ptr<const BaseRows>(const std::string& start_key)>;

  // A point-in-time view.
  struct Snapshot {
    std::shared_ptr<const GenerationView> view;
    const rocksdb::Snapshot* tables = nullptr;
  };

  // `base` and `header` may be null. They are durable elsewhere.
  Generation(CellContext& context, GenerationId id, std::shared_ptr<const BaseRows> base = nullptr,
             std::shared_ptr<const VolumeHeader> header = nullptr);
  Generation(const Generation&) = delete;
  Generation& operator=(const Generation&) = delete;
  ~Generation();

  // Reads the directory. Fails with kDataLoss if a file is missing, or the state and the tables disagree.
  // kExisting deletes what a crash has left, so it may follow only a successful kReadOnly.
  Result<> load(CellOpenMode mode, const BaseFactory& create_base);

  [[nodiscard]] const GenerationId& get_id() const { return id_; }
  [[nodiscard]] const std::string& get_directory() const { return directory_; }
  [[nodiscard]] std::string get_state_path() const { return directory_ + "/state"; }
  [[nodiscard]] std::shared_ptr<const GenerationView> get_view() const;
  [[nodiscard]] bool has_unflushed_header() const;
  // Whether a crash would leave rows to migrate. The view loses its base one flush earlier.
  [[nodiscard]] bool has_durable_base() const;
  [[nodiscard]] bool is_stored() const { return is_stored_; }
  [[nodiscard]] bool has_large_values() const { return has_large_values_; }
  [[nodiscard]] uint64_t get_buffered_bytes() const { return buffered_bytes_; }
  [[nodiscard]] uint64_t get_unflushed_value_bytes() const { return unflushed_value_bytes_; }
  // The mean size of its recent flushed tables.
  [[nodiscard]] uint64_t get_flush_bytes() const { return flush_bytes_; }
  // Whether the compaction that it needs does not fit. Writes then do not wait for it.
  [[nodiscard]] bool is_compaction_blocked() const { return is_compaction_blocked_; }
  void set_compaction_blocked(bool is_blocked) { is_compaction_blocked_ = is_blocked; }
  [[nodiscard]] SkippedDeletions& get_skipped_deletions() { return skipped_deletions_; }

  // Calls of these three must not overlap.
  // `run` and `header` may be null. `value_bytes` is the size of the large values that `run` refers to.
  void add_rows(std::shared_ptr<const SortedRun> run, std::shared_ptr<const VolumeHeader> header,
                uint64_t value_bytes);
  // `run` has the rows of the former base that `base`, which may be null, lacks.
  void move_base_rows(std::shared_ptr<const SortedRun> run, std::shared_ptr<const BaseRows> base);
  Snapshot create_snapshot();

  // Without `allows_io` it does not block.
  Result<RowState> find_row(std::string_view key, bool allows_io, std::string& value);
  // It keeps the generation alive, and yields no deletion. Without `snapshot`, it may show later writes.
  std::unique_ptr<RowCursor> create_cursor(const EncodedKeyRange& range, const Snapshot* snapshot = nullptr);

  // Makes the rows and the header durable.
  Result<> flush();
  // Adds `files` as the newest rows. Flush first, and add no rows meanwhile.
  Result<> ingest_files(GenerationFiles files);
  // Replaces `count` outcome files from `first_index` on by that of `merged`, which may be null. Calls must
  // not overlap.
  Result<> replace_outcome_files(size_t first_index, size_t count, OutcomeWriter* merged);
  // Flushes, and fills the new `directory` with the same rows and `header`, durably. Tables and outcome files
  // become hard links. The generation must have no base.
  Result<> link_files(const std::string& directory, std::shared_ptr<const VolumeHeader> header);
  // Deletes the replaced outcome files that no read or snapshot uses.
  Result<> delete_obsolete_outcome_files();

 private:
  // Requires `mutex_`.
  void set_view(GenerationView view);
  void merge_newest_runs();
  Result<> create_directory();
  Result<> add_outcome_file(OutcomeWriter* writer, OutcomeFiles& files, size_t index);
  // Runs `change` under `commit_mutex_`, unless an earlier one has failed.
  Result<> change_files(absl::FunctionRef<Result<>()> change);
  // These require `commit_mutex_`.
  Result<> write_runs();
  // `next` becomes `durable_`, and replaces the first `run_count` runs.
  Result<> commit(GenerationView next, const std::vector<CellFile>& tables, size_t run_count);
  Result<> commit_tables(const std::string& state, const std::vector<CellFile>& tables);
  Result<> delete_unused_files();
  Result<> add_ingestion_count(TableWriter& table) const;

  CellContext& context_;
  const GenerationId id_;
  const std::string directory_;
  std::atomic<bool> is_stored_ = false;
  std::atomic<bool> has_large_values_ = false;
  std::atomic<bool> is_compaction_blocked_ = false;
  std::atomic<uint64_t> buffered_bytes_ = 0;
  std::atomic<uint64_t> unflushed_value_bytes_ = 0;
  std::atomic<uint64_t> flush_bytes_;
  SkippedDeletions skipped_deletions_;

  // Held while the files change.
  std::mutex commit_mutex_;
  // A failed change may have reached the files. The next would reuse its ingestion count for another state.
  Result<> last_change_result_;
  std::unique_ptr<TableSet> tables_;
  uint64_t ingestion_count_ = 0;
  uint64_t last_outcome_number_ = 0;
  OutcomeFiles obsolete_outcome_files_;

  mutable std::mutex mutex_;
  std::shared_ptr<const GenerationView> view_;
  // What a crash would leave. It has no runs. Changed under both mutexes.
  GenerationView durable_;
  // The first runs of `view_`, which a flush is writing.
  size_t flushing_run_count_ = 0;
  // Of the disk's budget.
  int64_t reserved_bytes_ = 0;
};

}  // namespace twinstore
