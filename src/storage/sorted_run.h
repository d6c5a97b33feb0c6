#pragma once

#include <atomic>
#include <span>

#include "storage/key_filter.h"
#include "storage/row_cursor.h"

namespace twinstore {

// Rows in memory, in the order of their keys. Writes wait in runs for their flush: a memtable would cost a
// search for each row, on every copy (journal/decisions/volume-files.md). Thread-safe after finish().
class SortedRun {
 public:
  // `total_bytes` counts the finished runs that exist, and outlives this one.
  SortedRun(std::atomic<uint64_t>& total_bytes, size_t expected_row_count, size_t expected_bytes);
  SortedRun(const SortedRun&) = delete;
  SortedRun& operator=(const SortedRun&) = delete;
  ~SortedRun() { total_bytes_ -= counted_bytes_; }

  // `runs` are ordered from the oldest to the newest.
  static std::shared_ptr<const SortedRun> merge_runs(std::span<const std::shared_ptr<const SortedRun>> runs);

  // Add the rows in ascending order. The row's key is `tag` and `key`.
  void add_row(char tag, std::string_view key, std::optional<std::string_view> value);
  void finish();

  // `cell_key_hash` is the checksum of `key` without its tag.
  [[nodiscard]] std::optional<Row> find_row(std::string_view key, uint64_t cell_key_hash) const;
  // The run must outlive the cursor.
  [[nodiscard]] std::unique_ptr<RowCursor> create_cursor(const EncodedKeyRange& range) const;
  [[nodiscard]] uint64_t measure_range(const EncodedKeyRange& range) const;

  [[nodiscard]] bool is_empty() const { return offsets_.empty(); }
  // Its memory, which is also about the most that its rows take in a table.
  [[nodiscard]] uint64_t get_bytes() const { return counted_bytes_; }
  [[nodiscard]] size_t get_deletion_count() const { return deletion_count_; }
  // How many times its rows have been merged.
  [[nodiscard]] int get_depth() const { return depth_; }

 private:
  class Cursor;

  [[nodiscard]] Row decode_row(uint32_t offset) const;
  // The offsets of the rows from `key` on.
  [[nodiscard]] std::span<const uint32_t> find_suffix(std::string_view key) const;

  std::atomic<uint64_t>& total_bytes_;
  uint64_t counted_bytes_ = 0;
  // Each row is the size of its key, the size of its value, the key and the value.
  std::string bytes_;
  std::vector<uint32_t> offsets_;
  KeyFilter filter_;
  size_t deletion_count_ = 0;
  int depth_ = 0;
};

}  // namespace twinstore
