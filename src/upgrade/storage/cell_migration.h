#pragma once

#include "storage/cell_database.h"

namespace twinstore {

struct DiskSpace {
  uint64_t used_bytes = 0;
  uint64_t free_bytes = 0;
};

// Converts the cells of disk format 2 while the disk serves. It moves the large values from RocksDB's blob
// files to value files, and then compacts all tables, which deletes the blob files and splits the tables
// by volume. After a crash it starts again, and skips what it has moved. Not thread-safe.
class CellMigration {
 public:
  explicit CellMigration(CellDatabase& database) : database_(database) {}

  // Performs one step, and returns whether another can follow at once. Blocks.
  Result<bool> advance_migration(DiskSpace space);

 private:
  // Returns false once all are measured.
  Result<bool> measure_next_volume();
  Result<> move_next_values();

  CellDatabase& database_;
  // The volumes whose share of the blob files is not known yet. Empty before they are listed.
  std::optional<std::vector<VolumeId>> unmeasured_volumes_;
  // Where the search for large values continues. Empty before it starts.
  std::optional<std::string> next_key_;
  bool is_search_finished_ = false;
  bool has_lacked_space_ = false;
};

}  // namespace twinstore
