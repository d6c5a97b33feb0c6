#pragma once

#include <algorithm>
#include <mutex>

#include "storage/row_cursor.h"

namespace twinstore {

// The cursors of one snapshot's long scans, between their pages. A new cursor would seek in every level and
// start its readahead again, which takes 13 reads for a page that is one sequential read. A cursor retains
// the tables that compactions replace, so close them every few seconds. Thread-safe.
class ParkedCursors {
 public:
  // After a smaller page, a cursor has read little ahead.
  static constexpr size_t kMinPageBytes = size_t{32} << 10;

  // `cursor` is at the first row of `range`, and ends with it.
  void add_cursor(std::unique_ptr<RowCursor> cursor, EncodedKeyRange range) {
    const std::lock_guard lock(mutex_);
    if (cursors_.size() < kMaxCursorCount) cursors_.emplace_back(std::move(range), std::move(cursor));
  }

  // Null if no cursor yields exactly the rows of `range`.
  std::unique_ptr<RowCursor> take_cursor(const EncodedKeyRange& range) {
    const std::lock_guard lock(mutex_);
    const auto found = std::ranges::find_if(cursors_, [&](const auto& entry) {
      const auto& [parked, cursor] = entry;
      return parked.end == range.end && parked.start <= range.start && range.start <= cursor->get_row().key;
    });
    if (found == cursors_.end()) return nullptr;
    std::unique_ptr<RowCursor> cursor = std::move(found->second);
    cursors_.erase(found);
    return cursor;
  }

  void close_cursors() {
    const std::lock_guard lock(mutex_);
    cursors_.clear();
  }

 private:
  // Each has a readahead buffer for every level.
  static constexpr size_t kMaxCursorCount = 2;

  std::mutex mutex_;
  std::vector<std::pair<EncodedKeyRange, std::unique_ptr<RowCursor>>> cursors_;
};

}  // namespace twinstore
