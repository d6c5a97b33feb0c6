#pragma once

#include <absl/container/node_hash_map.h>

#include "replication/cell_buffer.h"
#include "transaction/record_cell.h"
#include "transaction/record_snapshot.h"

namespace twinstore {

// The owner's view of its records: the applied cells, under the writes of decisions that are logged and
// not yet applied. A decision is final before it is logged, so its locks need not wait for the log.
// Callers hold a lock on each key that they read.
class RecordView {
 public:
  explicit RecordView(CellBuffer& cells) : cells_(cells) {}

  // Calls `done`, possibly inline, with a record that has no key.
  template <typename Callback>
  void read(const std::string& key, WorkClass work_class, Callback done) {
    if (const auto found = pinned_.find(key); found != pinned_.end() && found->second.is_loaded) {
      done(found->second.make_record());
    } else {
      cells_.read(key, work_class,
                  [done = std::move(done)](CellValue cell) mutable { done(decode_record(std::move(cell))); });
    }
  }

  // Keeps `key`'s record in memory until end_add(), and calls `done`, possibly inline, once it is there.
  void begin_add(const std::string& key, int64_t delta, WorkClass work_class, Task done);
  // The record after an add of `delta`. Fails if it is no integer, or if the adds in progress could
  // overflow it.
  [[nodiscard]] Result<wire::Sum> compute_sum(const std::string& key, int64_t delta, bool check_range) const;
  void end_add(const std::string& key, int64_t delta);

  // Overrides the applied record until unpin().
  void write(const std::string& key, Timestamp version, std::shared_ptr<const v1::Value> value);
  void unpin(const std::string& key);

  // Captures the current records in [start_key, end_key), none of which is locked for writing.
  std::unique_ptr<RecordSnapshot> capture(const std::string& start_key, const std::string& end_key) const;

 private:
  struct PinnedRecord {
    int pin_count = 0;
    bool is_loaded = false;
    Timestamp version = 0;
    std::shared_ptr<const v1::Value> value;
    // Totals of the positive and the negative deltas in progress.
    __int128 increase = 0;
    __int128 decrease = 0;

    [[nodiscard]] v1::Record make_record() const;
  };

  CellBuffer& cells_;
  absl::node_hash_map<std::string, PinnedRecord> pinned_;
  Lifetime lifetime_;
};

}  // namespace twinstore
