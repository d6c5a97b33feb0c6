#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "replication/cell_buffer.h"
#include "transaction/range_keys.h"
#include "transaction/record_cell.h"
#include "transaction/snapshot/record_snapshot.h"
#include "transaction/write_list.h"

namespace twinstore {

// The owner's view of its records: the applied cells, under the writes that a commit log holds and the
// volume's log has not yet committed.
// Callers hold a lock on each key that they read.
class RecordView {
 public:
  explicit RecordView(CellBuffer& cells) : cells_(cells) {}

  // Calls `done`, possibly inline, with a record that has no key. See CellBuffer::read() for `cancellation`.
  template <typename Callback>
  void read(std::string_view key, WorkClass work_class, Callback done,
            const CancellationToken& cancellation) {
    if (const auto found = unapplied_.find(key); found != unapplied_.end()) {
      done(decode_record(make_cell(found->second->version, found->second->value)));
    } else {
      cells_.read(
          key, work_class,
          [done = std::move(done)](CellValue cell) mutable { done(decode_record(std::move(cell))); },
          cancellation);
    }
  }

  // See CellBuffer::is_disk_busy().
  [[nodiscard]] bool is_disk_busy(Duration remaining_time) const {
    return cells_.is_disk_busy(remaining_time);
  }
  // Fails if the record needs I/O, or is a recent write above `max_bytes`.
  bool try_read(std::string_view key, size_t max_bytes, v1::Record& record) const;
  // Whether read() needs I/O, and whether read_head() does.
  [[nodiscard]] bool needs_disk_read(std::string_view key) const {
    CellValue cell;
    return !unapplied_.contains(key) && !cells_.try_read(key, cell);
  }
  [[nodiscard]] bool needs_disk_for_head(std::string_view key) const { return !try_read_head(key); }
  // Empty if the head needs I/O.
  [[nodiscard]] std::optional<RecordHead> try_read_head(std::string_view key) const;

  // The size of the value that read() would copy inline from a write that the store does not show yet, or 0.
  [[nodiscard]] size_t get_recent_write_bytes(std::string_view key) const;

  // Like read() at a counter's priority, with a RecordHead. It reads no large value.
  template <typename Callback>
  void read_head(std::string_view key, Callback done, const CancellationToken& cancellation = {}) {
    if (const auto found = unapplied_.find(key); found != unapplied_.end()) {
      done(make_record_head(found->second->version, found->second->value));
    } else {
      cells_.read_head(
          key, WorkClass::kCounter,
          [done = std::move(done)](const std::optional<CellHead>& head) mutable {
            done(decode_record_head(head));
          },
          cancellation);
    }
  }

  // See list_range_keys(). It reads at a counter's priority.
  void list_keys(const KeyRange& range, size_t max_count, const CancellationToken& cancellation,
                 std::function<void(RangeKeyPage)> done) const;

  // Keeps `key`'s record in memory until end_add(), and calls `done`, possibly inline, once it is there.
  void begin_add(std::string_view key, int64_t delta, Task done);
  // Fails if the record is no integer, or if the adds in progress could overflow it.
  [[nodiscard]] Result<> check_add(std::string_view key, int64_t delta) const;
  // The record after an add of `delta`, with its version before it. After a salvage the record may have
  // failed check_add(); it then counts as 0, or wraps around.
  [[nodiscard]] wire::Sum compute_sum(std::string_view key, int64_t delta) const;
  // Appends the result of each of its adds to `commit`.
  void add_sums(wire::Commit& commit);
  void end_add(std::string_view key, int64_t delta);
  // Ends each add of `commit`, which has its sums.
  void end_adds(const wire::Commit& commit);
  // Whether, since the last call, all adds that were concurrent with a key's latest sum have aborted.
  bool take_unresolved_sum_flag() { return std::exchange(has_unresolved_sum_, false); }

  // `writes` override the applied records, and must stay alive, until remove_writes().
  void add_writes(const WriteList& writes);
  void remove_writes(const WriteList& writes);

  // Captures the current records in [start_key, end_key).
  std::unique_ptr<RecordSnapshot> capture(const std::string& start_key, const std::string& end_key) const;

 private:
  // A record with adds in progress.
  struct AddTarget {
    int pin_count = 0;
    // The latest sum lacks wire::Sum::is_only_add.
    bool has_concurrent_sum = false;
    // Absent until it is loaded.
    std::optional<RecordHead> record;
    // Totals of the positive and the negative deltas in progress.
    __int128 increase = 0;
    __int128 decrease = 0;
  };
  using AddTargets = std::map<std::string, AddTarget, std::less<>>;

  [[nodiscard]] const AddTarget& get_loaded_target(std::string_view key) const;
  void unpin(AddTargets::iterator target);

  CellBuffer& cells_;
  // The latest write of each key.
  absl::flat_hash_map<std::string_view, const RecordWrite*> unapplied_;
  AddTargets add_targets_;
  bool has_unresolved_sum_ = false;
  Lifetime lifetime_;
};

}  // namespace twinstore
