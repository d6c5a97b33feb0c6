#pragma once

#include <rocksdb/write_batch.h>

#include <map>

#include "storage/cell_database.h"

namespace twinstore {

// Builds one atomic write, and appends its large values to their files. Its methods block.
class CellBatch {
 public:
  // Updates `values` and `deletion_counts` as if the write had succeeded.
  CellBatch(ValueCatalog& values, DeletionCounts& deletion_counts)
      : values_(values), deletion_counts_(deletion_counts) {}

  // `batch` must outlive this object. Only the last header of each volume is written.
  Result<> add_batch(const StoreBatch& batch);
  Result<> add_cells(CellSpace space, const CellMap& cells);
  void remove_volume(VolumeId volume);
  void subtract_deletions(const std::string& prefix, uint64_t count);

  // Syncs the large values, so that no flush can make a reference durable before its value.
  Result<rocksdb::WriteBatch*> finish();

  [[nodiscard]] const std::vector<EncodedKeyRange>& get_deleted_ranges() const { return deleted_ranges_; }
  [[nodiscard]] uint64_t get_large_value_bytes() const { return large_value_bytes_; }

 private:
  Result<ValueExtent> append_value(CellSpace space, std::string_view key, std::string_view value);
  void delete_range(VolumeId volume, std::optional<uint32_t> generation);
  void add_deletions(const std::string& prefix, uint64_t count);

  ValueCatalog& values_;
  DeletionCounts& deletion_counts_;
  rocksdb::WriteBatch batch_;
  std::map<CellSpace, ValueWriter> writers_;
  std::vector<EncodedKeyRange> deleted_ranges_;
  std::map<VolumeId, const StoreBatch*> headers_;
  uint64_t large_value_bytes_ = 0;
};

}  // namespace twinstore
