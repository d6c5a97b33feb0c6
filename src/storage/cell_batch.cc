#include "storage/cell_batch.h"

#include <algorithm>

#include "storage/log_format.h"

namespace twinstore {

Result<std::shared_ptr<const SortedRun>> CellBatch::build_run(const CellList& cells) {
  const std::vector<const CellList::Write*> writes = cells.sort_latest_writes();
  size_t byte_count = 0;
  for (const CellList::Write* write : writes) {
    const size_t value_bytes = write->value.value_or("").size();
    byte_count += write->key.size() + (value_bytes < kMinLargeValueBytes ? value_bytes : 0);
  }

  auto run = std::make_shared<SortedRun>(context_.run_bytes, writes.size(), byte_count);
  const bool has_values = values_.has_values(space_);
  std::vector<std::pair<std::string_view, CellValue>> index_rows;
  for (const CellList::Write* write : writes) {
    const auto& [key, value] = *write;
    const bool may_be_indexed = has_values && values_.release_key(space_, key);
    if (value && is_large_value(key, *value)) {
      const std::optional<ValueReference> placeholder = find_placeholder(*value);
      if (placeholder) findings_.push_back(values_.add_placeholder(space_, key, placeholder->extent));
      const Result<ValueExtent> extent = placeholder ? placeholder->extent : append_value(key, *value);
      TWINSTORE_TRY_IO(extent);
      run->add_row(kCellKeyTag, key,
                   encode_reference(*extent, placeholder ? placeholder->head.get_bytes() : *value));
      index_rows.emplace_back(key, encode_extent(*extent));
      continue;
    }
    if (may_be_indexed) index_rows.emplace_back(key, std::nullopt);
    run->add_row(kCellKeyTag, key, value);
  }
  for (const auto& [key, extent] : index_rows) run->add_row(kValueIndexTag, key, extent);
  run->finish();
  const ScopedWorkClass work_class(WorkClass::kBatch);
  if (writer_) TWINSTORE_TRY_IO(writer_->sync());
  return run;
}

Result<ValueExtent> CellBatch::append_value(std::string_view key, std::string_view value) {
  const ScopedWorkClass work_class(WorkClass::kBatch);
  const Result<std::optional<ValueExtent>> adopted = values_.try_adopt(space_, key, value);
  TWINSTORE_TRY_IO(adopted);
  large_value_bytes_ += value.size();
  if (const std::optional<ValueExtent>& extent = *adopted) return *extent;
  if (!writer_) {
    Result<ValueWriter> writer = values_.open_writer(space_);
    TWINSTORE_TRY_IO(writer);
    writer_ = std::move(*writer);
  }
  Result<ValueExtent> extent = writer_->append(value, compute_checksum(value));
  TWINSTORE_TRY_IO(extent);
  const uint64_t key_hash = compute_checksum(key);
  values_.add_values(space_, *writer_, value.size(), {&key_hash, 1});
  return extent;
}

}  // namespace twinstore
