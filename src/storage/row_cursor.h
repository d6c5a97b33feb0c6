#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "storage/cell_keys.h"

namespace twinstore {

struct Row {
  std::string_view key;
  // Empty for a deletion, which hides the key's older rows.
  std::optional<std::string_view> value;
};

// Iterates over rows in ascending order of their keys. It starts at the first one, and may block.
class RowCursor {
 public:
  virtual ~RowCursor() = default;

  // False at the end and after an error.
  [[nodiscard]] bool is_valid() const { return is_valid_; }
  // Valid until advance().
  [[nodiscard]] const Row& get_row() const { return row_; }
  // The row's key without its tag.
  [[nodiscard]] std::string_view get_cell_key() const { return row_.key.substr(1); }
  // Empty for a deletion.
  [[nodiscard]] std::string_view get_value() const { return row_.value.value_or(""); }
  [[nodiscard]] const Result<>& get_status() const { return status_; }
  virtual void advance() = 0;

 protected:
  void set_row(const Row& row) {
    row_ = row;
    is_valid_ = true;
  }
  void finish(Result<> status = {}) {
    status_ = std::move(status);
    is_valid_ = false;
  }

 private:
  Row row_;
  bool is_valid_ = false;
  Result<> status_;
};

using RowCursors = std::vector<std::unique_ptr<RowCursor>>;

// The deletions that the MergingCursors of this thread have skipped.
inline thread_local uint64_t thread_merged_deletion_count = 0;

// Yields the newest row of each key. An error of any source ends it.
class MergingCursor final : public RowCursor {
 public:
  // `sources` are ordered from the oldest to the newest. `owner` keeps alive what they read.
  MergingCursor(RowCursors sources, bool yields_deletions, std::shared_ptr<const void> owner = nullptr);

  void advance() override;

 private:
  // Whether the row of source `first` comes after that of `second`.
  [[nodiscard]] bool is_later(size_t first, size_t second) const;
  // Returns false after an error.
  bool push_source(size_t index);
  size_t pop_source();
  // Moves every source beyond the current key. Returns false after an error.
  bool skip_key();
  void select_row();

  std::shared_ptr<const void> owner_;
  RowCursors sources_;
  // The indexes of the sources that have a row.
  std::vector<size_t> heap_;
  const bool yields_deletions_;
};

// Rows below all of a generation's own, while those of an earlier disk format are being moved. It is
// immutable and thread-safe, and its methods block.
class BaseRows {
 public:
  virtual ~BaseRows() = default;

  // It has no row before this key.
  [[nodiscard]] virtual const std::string& get_start_key() const = 0;
  [[nodiscard]] virtual Result<CellValue> find_row(std::string_view key) const = 0;
  [[nodiscard]] virtual std::unique_ptr<RowCursor> create_cursor(EncodedKeyRange range) const = 0;
  [[nodiscard]] virtual uint64_t estimate_bytes(EncodedKeyRange range) const = 0;
};

}  // namespace twinstore
