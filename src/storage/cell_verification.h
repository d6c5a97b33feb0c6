#pragma once

#include "storage/cell_database.h"
#include "storage/cell_file.h"

// Checks the files of a CellDatabase against their checksums. These functions block.

namespace twinstore {

// The tables, outcome files and value files in use, by ascending number. A value file with several links is
// listed once, because a pass resumes after a number.
std::vector<CellFile> list_cell_files(CellDatabase& database);
// Reads `file` from the device. Succeeds without reading if it was deleted since it was listed. A damaged
// large value is no error; it is added to the DamagedValueSet.
Result<> verify_cell_file(CellDatabase& database, const CellFile& file);
// Reads all files of `generation`, which is not being changed. Fails with kDataLoss if one is missing or
// damaged, unless that is a value file. Returns the damaged values.
Result<std::vector<ValueFinding>> verify_generation(CellDatabase& database, Generation& generation);
// Reads from the device the files that are otherwise read only when the disk is opened: the catalog, and each
// generation's state, CURRENT and MANIFEST.
Result<> verify_cell_manifest(CellDatabase& database);

// Reads `extents` from the device, in their order, and adds those that fail to `suspects`.
Result<> find_suspect_extents(CellDatabase& database, CellSpace space, std::span<const ValueExtent> extents,
                              std::set<ValueExtent>& suspects);
// Reads those of `suspects` again that are live. Returns the damaged ones, and adds them to the
// DamagedValueSet.
Result<std::vector<ValueFinding>> confirm_value_damage(CellDatabase& database, CellSpace space,
                                                       const std::set<ValueExtent>& suspects);
// Does both for the live values of one file.
Result<std::vector<ValueFinding>> verify_value_file(CellDatabase& database, CellSpace space,
                                                    ValueFileNumber number);

// `cursor` is at the start of a value index.
Result<ValueIndexSummary> summarize_value_index(RowCursor& cursor);

}  // namespace twinstore
