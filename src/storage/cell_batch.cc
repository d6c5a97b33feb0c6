#include "storage/cell_batch.h"

#include <algorithm>

#include "common/check.h"
#include "storage/log_format.h"

namespace twinstore {

Result<> CellBatch::add_batch(const StoreBatch& batch) {
  if (batch.dropped_generation) delete_range(batch.space.volume, batch.dropped_generation);
  headers_[batch.space.volume] = &batch;
  return batch.cells ? add_cells(batch.space, *batch.cells) : Result<>();
}

Result<> CellBatch::add_cells(CellSpace space, const CellMap& cells) {
  // The memtable inserts ascending keys faster.
  std::vector<std::pair<std::string_view, const CellValue*>> sorted_cells;
  sorted_cells.reserve(cells.size());
  for (const auto& [key, value] : cells) sorted_cells.emplace_back(key, &value);
  std::ranges::sort(sorted_cells);

  const bool has_values = values_.has_values(space);
  std::string encoded_key = encode_space_key(kCellKeyTag, space);
  uint64_t deletion_count = 0;
  for (const auto& [key, cell] : sorted_cells) {
    const CellValue& value = *cell;
    encoded_key.replace(kCellKeyPrefixBytes, std::string::npos, key);
    const bool may_be_indexed = has_values && values_.release_key(space, key);
    if (value && is_large_value(key, *value)) {
      const Result<ValueExtent> extent = append_value(space, key, *value);
      TWINSTORE_TRY_IO(extent);
      TWINSTORE_CHECK(batch_.Put(encoded_key, encode_reference(*extent, *value)).ok());
      TWINSTORE_CHECK(batch_.Put(encode_space_key(kValueIndexTag, space, key), encode_extent(*extent)).ok());
      continue;
    }
    if (may_be_indexed) TWINSTORE_CHECK(batch_.Delete(encode_space_key(kValueIndexTag, space, key)).ok());
    TWINSTORE_CHECK((value ? batch_.Put(encoded_key, *value) : batch_.Delete(encoded_key)).ok());
    deletion_count += value ? 0 : 1;
  }
  if (deletion_count != 0) add_deletions(encode_space_key(kCellKeyTag, space), deletion_count);
  return {};
}

Result<ValueExtent> CellBatch::append_value(CellSpace space, std::string_view key, std::string_view value) {
  const ScopedWorkClass work_class(WorkClass::kBatch);
  if (!writers_.contains(space)) {
    Result<ValueWriter> writer = values_.open_writer(space);
    TWINSTORE_TRY_IO(writer);
    writers_.emplace(space, std::move(*writer));
  }
  ValueWriter& writer = writers_.at(space);
  Result<ValueExtent> extent = writer.append(value, compute_checksum(value));
  TWINSTORE_TRY_IO(extent);
  const uint64_t key_hash = compute_checksum(key);
  values_.add_values(space, writer, value.size(), {&key_hash, 1});
  large_value_bytes_ += value.size();
  return extent;
}

void CellBatch::remove_volume(VolumeId volume) {
  delete_range(volume, std::nullopt);
  TWINSTORE_CHECK(batch_.Delete(encode_volume_key(kHeaderKeyTag, volume)).ok());
  headers_.erase(volume);
}

// A range that starts with a longer key would get an insert hint; see create_rocksdb_options().
void CellBatch::delete_range(VolumeId volume, std::optional<uint32_t> generation) {
  const auto delete_prefix = [&](char tag) {
    const EncodedKeyRange& range = deleted_ranges_.emplace_back(get_prefix_range(
        generation ? encode_space_key(tag, {volume, *generation}) : encode_volume_key(tag, volume)));
    TWINSTORE_CHECK(batch_.DeleteRange(range.start, range.end).ok());
  };
  if (values_.release_range(volume, generation)) delete_prefix(kValueIndexTag);
  delete_prefix(kCellKeyTag);
  add_deletions(deleted_ranges_.back().start, kRangeDeletionCount);
}

void CellBatch::add_deletions(const std::string& prefix, uint64_t count) {
  TWINSTORE_CHECK(
      batch_.Put(kDeletionCountTag + prefix, encode_integer(deletion_counts_[prefix] += count)).ok());
}

void CellBatch::subtract_deletions(const std::string& prefix, uint64_t count) {
  const uint64_t remainder = deletion_counts_.extract(prefix).mapped() - count;
  if (remainder != 0) return add_deletions(prefix, remainder);
  TWINSTORE_CHECK(batch_.Delete(kDeletionCountTag + prefix).ok());
}

Result<rocksdb::WriteBatch*> CellBatch::finish() {
  const ScopedWorkClass work_class(WorkClass::kBatch);
  for (auto& [space, writer] : writers_) TWINSTORE_TRY_IO(writer.sync());
  for (const auto& [volume, batch] : headers_) {
    TWINSTORE_CHECK(batch_
                        .Put(encode_volume_key(kHeaderKeyTag, volume),
                             encode_integer(batch->applied_index) + batch->header)
                        .ok());
  }
  return &batch_;
}

}  // namespace twinstore
