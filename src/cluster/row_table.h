#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "common/check.h"

namespace twinstore {

// Rows with ids a little above `kBaseId`: ordered iteration, and constant-time lookup. A row's address is
// stable. A row with `is_removed` is a tombstone: only get() and get_removed_rows() return it.
template <typename Row, uint32_t kBaseId = 0>
class RowTable {
 public:
  RowTable() = default;
  RowTable(const RowTable& other) {
    for (const auto& [id, row] : other.rows_) put(row);
    removed_rows_ = other.removed_rows_;
  }
  RowTable(RowTable&&) noexcept = default;
  RowTable& operator=(RowTable other) noexcept {
    rows_.swap(other.rows_);
    removed_rows_.swap(other.removed_rows_);
    index_.swap(other.index_);
    return *this;
  }

  [[nodiscard]] const std::map<uint32_t, Row>& get_rows() const { return rows_; }
  [[nodiscard]] const std::map<uint32_t, Row>& get_removed_rows() const { return removed_rows_; }
  [[nodiscard]] const Row* find(uint32_t id) const {
    return id - kBaseId < index_.size() ? index_[id - kBaseId] : nullptr;
  }
  [[nodiscard]] const Row& get(uint32_t id) const {
    if (const Row* row = find(id)) return *row;
    TWINSTORE_CHECK(removed_rows_.contains(id));
    return removed_rows_.at(id);
  }

  void put(const Row& row) {
    const uint32_t offset = row.id() - kBaseId;
    if (offset >= index_.size()) index_.resize(offset + 1);
    if constexpr (requires { row.is_removed(); }) {
      if (row.is_removed()) {
        removed_rows_[row.id()] = row;
        index_[offset] = nullptr;
        rows_.erase(row.id());
        return;
      }
    }
    if (index_[offset] == nullptr) index_[offset] = &rows_[row.id()];
    *index_[offset] = row;
  }

 private:
  std::map<uint32_t, Row> rows_;
  std::map<uint32_t, Row> removed_rows_;
  std::vector<Row*> index_;
};

}  // namespace twinstore
