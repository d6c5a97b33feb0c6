#pragma once

#include <rocksdb/db.h>

#include <memory>
#include <string_view>

#include "storage/range_tombstones.h"

namespace twinstore {

// Every RocksDB iterator needs these options, which ignore range tombstones. While it applies them, an
// iterator of RocksDB 7.8 drops an error in the first block of a level's next table, and omits the rest of
// that level (journal/measurements/code-audit.md).
rocksdb::ReadOptions create_iterator_options();

// Iterates forward over the keys in a range, and reports every read error. If a range tombstone overlaps the
// range, it confirms each key with a Get(), which applies the tombstone.
class CellIterator {
 public:
  // With a null `snapshot`, a cell may also show writes that follow this call.
  CellIterator(rocksdb::DB& database, const MemtableTombstones& tombstones, const rocksdb::Snapshot* snapshot,
               EncodedKeyRange range);
  CellIterator(const CellIterator&) = delete;
  CellIterator& operator=(const CellIterator&) = delete;

  // False at the end and after an error.
  [[nodiscard]] bool is_valid() const { return lookup_status_.ok() && iterator_->Valid(); }
  [[nodiscard]] rocksdb::Status get_status() const {
    return lookup_status_.ok() ? iterator_->status() : lookup_status_;
  }
  [[nodiscard]] std::string_view get_key() const { return iterator_->key().ToStringView(); }
  [[nodiscard]] std::string_view get_value() const {
    return has_range_tombstones_ ? std::string_view(lookup_value_) : iterator_->value().ToStringView();
  }
  void advance();

 private:
  void skip_deleted_keys();

  rocksdb::DB& database_;
  const EncodedKeyRange range_;
  const rocksdb::Slice upper_bound_{range_.end};
  rocksdb::ReadOptions lookup_options_;
  rocksdb::Status lookup_status_;
  std::string lookup_value_;
  bool has_range_tombstones_;
  std::unique_ptr<rocksdb::Iterator> iterator_;
};

}  // namespace twinstore
