#pragma once

#include "storage/cell_context.h"
#include "storage/sorted_run.h"
#include "storage/value_catalog.h"

namespace twinstore {

// Turns cells of one generation into a sorted run, and appends their large values to their file. Its methods
// block.
class CellBatch {
 public:
  // Updates `values` as if the write had succeeded.
  CellBatch(CellContext& context, ValueCatalog& values, CellSpace space)
      : context_(context), values_(values), space_(space) {}

  // Syncs the large values, so that no flush can make a reference durable before its value.
  Result<std::shared_ptr<const SortedRun>> build_run(const CellList& cells);

  [[nodiscard]] uint64_t get_large_value_bytes() const { return large_value_bytes_; }
  // One for each placeholder among the cells.
  [[nodiscard]] const std::vector<ValueFinding>& get_findings() const { return findings_; }

 private:
  Result<ValueExtent> append_value(std::string_view key, std::string_view value);

  CellContext& context_;
  ValueCatalog& values_;
  const CellSpace space_;
  std::optional<ValueWriter> writer_;
  uint64_t large_value_bytes_ = 0;
  std::vector<ValueFinding> findings_;
};

}  // namespace twinstore
