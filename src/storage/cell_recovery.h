#pragma once

#include "storage/cell_catalog.h"
#include "storage/cell_database.h"

// Opens a disk's cells, and finds and isolates damage to them. These functions block.

namespace twinstore {

struct CellChecks {
  // A catalog with a lower sequence number has lost durable changes.
  uint64_t min_sequence = 0;
  bool verify_checksums = false;
};

// What a disk's cells hold, as read without changing them.
struct CellSurvey {
  // Without the damaged volumes.
  CellCatalog catalog;
  VolumeHeaders headers;
  std::set<VolumeId> damaged_volumes;
  // The files of the SharedDatabase that those need.
  std::set<std::string> shared_file_names;
  // The list of volumes itself is lost.
  bool is_catalog_damaged = false;
  // One description for each finding.
  std::vector<std::string> damage;
  // These do not count as damage to their volumes.
  std::vector<ValueFinding> damaged_values;
};

// Gives a new disk an empty catalog. Does nothing if the cell directory has other files.
Result<> format_cells(CellDatabase& database);

// Only damage that two attempts find counts, so a transient read error is kUnavailable. Leaves `database`
// closed.
Result<CellSurvey> survey_cells(CellDatabase& database, CellChecks checks);

// Moves the files of the damaged volumes into `quarantine_directory`, which needs no free space, and opens
// the others. After a crash, the next survey finds the same volumes damaged.
Result<> open_cells(CellDatabase& database, CellSurvey survey,
                    const std::filesystem::path& quarantine_directory);

}  // namespace twinstore
