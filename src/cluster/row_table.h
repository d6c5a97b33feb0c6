#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "common/check.h"

namespace twinstore {

// Rows with small ids: ordered iteration, and constant-time lookup. A row's address is stable.
template <typename Row>
class RowTable {
 public:
  RowTable() = default;
  RowTable(const RowTable& other) {
    for (const auto& [id, row] : other.rows_) put(row);
  }
  RowTable(RowTable&&) noexcept = default;
  RowTable& operator=(RowTable other) noexcept {
    rows_.swap(other.rows_);
    index_.swap(other.index_);
    return *this;
  }

  [[nodiscard]] const std::map<uint32_t, Row>& get_rows() const { return rows_; }
  [[nodiscard]] const Row* find(uint32_t id) const { return id < index_.size() ? index_[id] : nullptr; }
  [[nodiscard]] const Row& get(uint32_t id) const {
    const Row* row = find(id);
    TWINSTORE_CHECK(row != nullptr);
    return *row;
  }

  void put(const Row& row) {
    if (row.id() >= index_.size()) index_.resize(row.id() + 1);
    if (index_[row.id()] == nullptr) index_[row.id()] = &rows_[row.id()];
    *index_[row.id()] = row;
  }

 private:
  std::map<uint32_t, Row> rows_;
  std::vector<Row*> index_;
};

}  // namespace twinstore
