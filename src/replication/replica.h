#pragma once

#include <deque>
#include <map>

#include "replication/absent_records.h"
#include "replication/cell_buffer.h"
#include "replication/context.h"
#include "replication/lineage.h"
#include "replication/state_machine.h"

namespace twinstore {

// One disk's copy of one volume, whatever its role: a base (cells and state at the applied index) and
// log entries, possibly with gaps. It applies entries that are contiguous, committed and in its lineage.
class Replica {
 public:
  Replica(Runtime& runtime, LocalDisk disk, const StoredVolume& stored, StateMachine& state_machine);

  [[nodiscard]] VolumeId get_volume() const { return volume_; }
  [[nodiscard]] const LocalDisk& get_disk() const { return disk_; }
  [[nodiscard]] CellBuffer& get_cells() { return cells_; }
  [[nodiscard]] const StateMachine& get_state_machine() const { return state_machine_; }
  [[nodiscard]] const wire::Lineage& get_lineage() const { return lineage_; }
  [[nodiscard]] LogPosition get_applied() const { return applied_; }
  // The contiguous entries after the applied one.
  [[nodiscard]] const std::deque<LogEntry>& get_unapplied() const { return unapplied_; }
  [[nodiscard]] size_t get_unapplied_bytes() const { return unapplied_bytes_; }
  [[nodiscard]] LogIndex get_contiguous_index() const { return applied_.index + unapplied_.size(); }
  // The highest entry of the lineage that is synced or applied here.
  [[nodiscard]] LogPosition get_last() const;
  // The cells are exact once the log is applied through this index.
  [[nodiscard]] LogIndex get_consistent_index() const { return header_.consistent_index(); }

  // Whether the base belongs to the adopted history. If not, only a snapshot completes the copy.
  [[nodiscard]] bool is_base_usable() const;
  // While set, the base is unusable whatever its position. It is kept until a snapshot replaces it.
  void set_base_rejected(bool is_rejected);
  // Whether the copy durably holds the whole history through its last entry.
  [[nodiscard]] bool is_complete() const;
  // Whether fetched or salvaged data is still being made durable.
  [[nodiscard]] bool has_volatile_repair() const { return volatile_repair_count_ > 0; }
  // The first entries that are missing up to max(`last_index`, the last entry). Empty while stored
  // entries remain to be applied first.
  [[nodiscard]] std::optional<LogRun> find_gap(LogIndex last_index) const;

  // The first entries that the log lacks between `index` and its last one.
  [[nodiscard]] std::optional<LogRun> find_gap_after(LogIndex index) const;

  // Switches to the history of the current owner, and keeps the earlier rows that this copy's data needs.
  void adopt_lineage(wire::Lineage lineage);
  // `entries` are consecutive and in the lineage. `on_synced` also waits for all earlier appends.
  void append(std::vector<LogEntry> entries, Task on_synced);
  // Like append(), for entries that close a gap.
  void append_fetched(std::vector<LogEntry> entries, Task on_synced);
  void advance_commit(LogIndex commit_index);

  // While set, stored entries are replayed only by replay_entries().
  void set_replay_paced(bool is_paced) { is_replay_paced_ = is_paced; }
  // Whether the log holds the entry after the contiguous ones, and no replay or store backlog is ahead of it.
  [[nodiscard]] bool can_replay() const;
  // Reads and applies a few stored entries, and passes their size to `on_replayed`. Requires can_replay().
  void replay_entries(std::function<void(size_t bytes)> on_replayed);

  // Writes the applied state to the store.
  void write_checkpoint(Task on_visible);
  [[nodiscard]] wire::Checkpoint make_checkpoint(bool with_state) const;
  // A serialized ReplicaHeader at the applied index.
  [[nodiscard]] std::string make_header();

  // The snapshot being installed, if it is still of use; it survives a restart.
  [[nodiscard]] const wire::ReplicaHeader::Staging* find_staging() const;
  // Replaces any snapshot that is being installed with an empty one at the checkpoint of `state`.
  void start_staging(wire::FetchReply& state);
  // Stores the cells of `reply` beside the current ones. It and the next three methods require
  // find_staging().
  void ingest_chunk(wire::FetchReply& reply, WorkClass work_class, std::function<void(IngestResult)> done);
  // Makes the chunks that the store has only buffered durable, for a salvage to find.
  void flush_chunks();
  // Records where the snapshot resumes after a restart.
  void advance_staging(std::string durable_key, uint64_t remaining_bytes);
  // Replaces the base with the snapshot, whose last chunk is durable.
  void finish_staging();

  // Adopts `lineage` for the salvage that `volume` describes.
  void start_salvage(wire::Lineage lineage, const wire::VolumeInfo& volume);
  // See StateMachine::try_fill_gap().
  bool try_fill_gap(const GapEnd& end);
  // Copies a cell of another base or of an unfinished snapshot over this base.
  void put_salvaged_cell(const wire::Cell& cell);
  // See StateMachine::find_max_affected_version(). Repeat the call until it returns true.
  bool try_extend_lost_period();
  // Moves the base to `last_index` without the entries up to there.
  void skip_lost_entries(LogIndex last_index);
  // Moves the base to a position in the salvage's epoch that no log holds. Every other copy therefore needs a
  // snapshot of the result.
  void finish_salvage(bool is_tail_lost, Task on_durable);

  void tick();

 private:
  // Whether a checkpoint would let the disk trim a segment beyond its retention, and would copy no more bytes
  // of commands than it frees.
  [[nodiscard]] bool can_free_segment() const;
  // Whether the lineage has other entries than the base at its index, as after an accepted loss.
  [[nodiscard]] bool is_base_diverged() const;
  // See StoreBatch::applied_index. The store trims by index alone, so a diverged base must release nothing.
  [[nodiscard]] LogIndex get_trim_index() const { return is_base_diverged() ? 0 : applied_.index; }
  void stop_trimming();
  void store_entries(std::vector<LogEntry> entries, Task on_synced);
  void add_contiguous(LogEntry entry);
  void apply_committed();
  void apply_salvaged(const LogEntry& entry, std::string_view command);
  void open_lost_period();
  void load_entries();
  void discard_staging();
  [[nodiscard]] std::vector<LogRun> get_valid_runs() const;
  [[nodiscard]] std::optional<LogRun> find_gap_at(LogIndex first, LogIndex last_index) const;
  // The lineage must cover this index, for the base that a restart finds and for the retained entries.
  [[nodiscard]] LogIndex get_oldest_needed_index() const;
  // The stored entries that directly follow the contiguous ones.
  [[nodiscard]] std::optional<LogRun> find_next_run() const;

  Runtime& runtime_;
  const LocalDisk disk_;
  const VolumeId volume_;
  StateMachine& state_machine_;
  wire::ReplicaHeader header_;
  CellBuffer cells_;
  wire::Lineage lineage_;

  LogPosition applied_;
  bool is_base_rejected_ = false;
  LogIndex commit_index_ = 0;
  LogIndex last_synced_index_ = 0;
  std::deque<LogEntry> unapplied_;
  size_t unapplied_bytes_ = 0;
  // Live entries that arrived while older ones were being loaded; without them the loader could trail
  // a busy volume forever.
  std::map<LogIndex, LogEntry> early_entries_;
  size_t early_bytes_ = 0;
  bool is_loading_ = false;
  // Of the latest read of stored entries: its limit, `last_synced_index_` at its start, and its result.
  size_t load_bytes_ = 0;
  LogIndex load_start_index_ = 0;
  size_t loaded_entry_count_ = 0;
  bool is_replay_paced_ = false;
  bool has_gap_ = false;
  // While a lower trim index is not durable, appends wait in `deferred_appends_`.
  int trim_flush_count_ = 0;
  std::vector<std::pair<std::vector<LogEntry>, Task>> deferred_appends_;
  // Fetched entries and installed snapshots that are not durable yet.
  int volatile_repair_count_ = 0;
  // Received since the staging's position was last flushed.
  size_t unflushed_chunk_bytes_ = 0;
  VolumeConfigs presalvage_configs_;

  LogIndex checkpoint_index_ = 0;
  size_t header_bytes_ = 0;
  // Of a commit log, since the checkpoint. It writes no cells, but its disk keeps its entries until the next
  // one.
  size_t applied_record_bytes_ = 0;
  Time next_checkpoint_time_;
  Lifetime lifetime_;
};

}  // namespace twinstore
