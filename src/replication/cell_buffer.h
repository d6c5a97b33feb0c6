#pragma once

#include <deque>
#include <variant>

#include "replication/read_backlog.h"
#include "storage/disk_store.h"

namespace twinstore {

// A replica's cells: recent writes in memory, over one generation in the disk's store. Buffering
// hands the store few, large batches.
class CellBuffer {
 public:
  // `backlog` is that of the store's disk.
  CellBuffer(const Runtime& runtime, DiskStore& store, CellSpace space,
             std::shared_ptr<ReadBacklog> backlog = std::make_shared<ReadBacklog>())
      : runtime_(runtime), store_(store), space_(space), backlog_(std::move(backlog)) {}

  // For adding writes.
  [[nodiscard]] CellList& get_buffered() { return *buffered_.cells; }

  // Calls `done` with the latest value: inline unless the store needs I/O. A read that is cancelled while
  // it waits is dropped with `done`.
  template <typename Callback>
  void read(std::string_view key, WorkClass work_class, Callback done,
            const CancellationToken& cancellation = {}) {
    CellValue value;
    if (try_read(key, value)) {
      done(std::move(value));
    } else {
      enqueue_read(work_class, {std::string(key), ValueCallback(std::move(done)), cancellation});
    }
  }

  // Like read(), at a cost that does not depend on the cell's size. `done` takes a std::optional<CellHead>.
  template <typename Callback>
  void read_head(std::string_view key, WorkClass work_class, Callback done,
                 const CancellationToken& cancellation = {}) {
    std::optional<CellHead> head;
    if (try_read_head(key, head)) {
      done(head);
    } else {
      enqueue_read(work_class, {std::string(key), HeadCallback(std::move(done)), cancellation});
    }
  }

  // Whether a counter's read that needs I/O should be refused. See ReadBacklog.
  [[nodiscard]] bool is_disk_busy(Duration remaining_time) const;
  // These return false if the answer needs I/O.
  bool try_read(std::string_view key, CellValue& value);
  bool try_read_head(std::string_view key, std::optional<CellHead>& head);
  // Null unless the key has a write that the store does not show yet.
  [[nodiscard]] const CellList::Write* find_recent_write(std::string_view key) const;
  // Calls `visit` with each such CellList::Write, oldest first.
  void visit_recent_writes(const auto& visit) const {
    for (const IndexedList& batch : writing_) std::ranges::for_each(*batch.cells, visit);
    std::ranges::for_each(*buffered_.cells, visit);
  }
  [[nodiscard]] const ReadBacklog& get_backlog() const { return *backlog_; }

  // Hands the buffered writes to the store, atomically with `header`.
  void write_to_store(std::string header, LogIndex applied_index, Task on_visible);
  // Discards the buffered writes and switches to another generation.
  void reset(uint32_t generation);

  // False while the log is replayed over a snapshot whose chunks are partly ahead of it.
  [[nodiscard]] bool is_exact() const { return is_exact_; }
  void set_exact(bool is_exact) { is_exact_ = is_exact; }
  // Of the log entry that is being applied.
  [[nodiscard]] LogIndex get_entry_index() const { return entry_index_; }
  void set_entry_index(LogIndex index) { entry_index_ = index; }

  [[nodiscard]] DiskStore& get_store() const { return store_; }
  // The writes that the store has not been given yet.
  [[nodiscard]] const CellList& get_buffered() const { return *buffered_.cells; }
  [[nodiscard]] CellSpace get_space() const { return space_; }
  [[nodiscard]] size_t get_buffered_bytes() const { return buffered_.cells->get_bytes(); }
  [[nodiscard]] size_t get_unfinished_write_count() const { return writing_.size(); }

 private:
  using ValueCallback = std::function<void(CellValue)>;
  using HeadCallback = std::function<void(std::optional<CellHead>)>;

  struct IndexedList {
    [[nodiscard]] const CellList::Write* find_write(std::string_view key) const;

    std::shared_ptr<CellList> cells = std::make_shared<CellList>();
    // The latest of the first `indexed_count` writes. Reads extend it, so only an owner pays for it.
    mutable absl::flat_hash_map<std::string_view, uint32_t> index;
    mutable uint32_t indexed_count = 0;
  };

  struct WaitingRead {
    std::string key;
    std::variant<ValueCallback, HeadCallback> done;
    CancellationToken cancellation;
  };

  void enqueue_read(WorkClass work_class, WaitingRead read);
  void start_reads();

  const Runtime& runtime_;
  DiskStore& store_;
  CellSpace space_;
  const std::shared_ptr<ReadBacklog> backlog_;
  IndexedList buffered_;
  bool is_exact_ = true;
  LogIndex entry_index_ = 0;
  // Batches that the store has not made visible yet, oldest first.
  std::deque<IndexedList> writing_;
  // Few reads go to the store at a time, which bounds the memory of their values.
  std::multimap<WorkClass, WaitingRead> waiting_reads_;
  int waiting_counter_count_ = 0;
  int active_read_count_ = 0;
  Lifetime lifetime_;
};

}  // namespace twinstore
