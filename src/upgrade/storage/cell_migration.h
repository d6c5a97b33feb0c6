#pragma once

#include "storage/cell_database.h"

namespace twinstore {

// Moves the cells of disk formats 2 to 4 from the SharedDatabase into their generations' files while the disk
// serves. It goes in key order and frees the old files behind it, so it needs room for a few tables only.
// Each step is one atomic flush, which records where the next one starts. Not thread-safe.
class CellMigration {
 public:
  enum class Progress : uint8_t { kAdvanced, kWaiting, kFinished };

  explicit CellMigration(CellDatabase& database) : database_(database) {}

  // Performs one step. Blocks.
  Result<Progress> advance_migration();

 private:
  Result<> move_rows(Generation& generation, SharedDatabase& shared, uint64_t max_bytes);

  CellDatabase& database_;
  bool has_lacked_room_ = false;
};

}  // namespace twinstore
