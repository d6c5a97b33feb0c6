#pragma once

#include "storage/generation_state.h"
#include "storage/sorted_run.h"
#include "storage/table_set.h"

namespace twinstore {

// The layers of a generation's rows at one moment. Only the contents of `tables` change. Keep the generation
// alive while using it.
struct GenerationView {
  // Searches the layers from the newest to the oldest. See TableSet::find_row() for `allows_io`.
  Result<RowState> find_row(std::string_view key, bool allows_io, std::string& value) const;
  // One for each layer that may have rows in `range`, from the oldest to the newest. Blocks.
  [[nodiscard]] RowCursors create_cursors(const EncodedKeyRange& range,
                                          const rocksdb::Snapshot* snapshot) const;
  // Includes overwritten and deleted rows. Blocks.
  [[nodiscard]] uint64_t estimate_bytes(const EncodedKeyRange& range) const;
  // Like estimate_bytes() for all rows, but needs no read.
  [[nodiscard]] uint64_t estimate_all_bytes() const;
  [[nodiscard]] uint64_t sum_run_bytes() const;
  // Appends the hashes of at least all expiring keys, except those of `base`. Blocks.
  Result<> read_expiring_hashes(std::vector<uint64_t>& hashes) const;

  // May be null.
  std::shared_ptr<const BaseRows> base;
  // These two hold the flushed rows: the expiring cells, and all others. `tables` may be null.
  std::shared_ptr<const OutcomeFiles> outcome_files = std::make_shared<const OutcomeFiles>();
  TableSet* tables = nullptr;
  // From the oldest to the newest.
  std::vector<std::shared_ptr<const SortedRun>> runs;
  // May be null.
  std::shared_ptr<const VolumeHeader> header;
};

}  // namespace twinstore
