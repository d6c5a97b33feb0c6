#pragma once

#include "storage/cell_database.h"
#include "storage/cell_file.h"

// Checks the files of a CellDatabase against their checksums. These functions block.

namespace twinstore {

// The tables, outcome files and value files in use, by ascending number. A value file with several links is
// listed once, because a pass resumes after a number.
std::vector<CellFile> list_cell_files(CellDatabase& database);
// Reads `file` from the device. Succeeds without reading if it was deleted since it was listed.
Result<> verify_cell_file(CellDatabase& database, const CellFile& file);
// Reads all files of `generation`, which is not being changed. Fails with kDataLoss if one is missing or
// damaged.
Result<> verify_generation(CellDatabase& database, Generation& generation);
// Reads from the device the files that are otherwise read only when the disk is opened: the catalog, and each
// generation's state, CURRENT and MANIFEST.
Result<> verify_cell_manifest(CellDatabase& database);

// `cursor` is at the start of a value index.
Result<ValueIndexSummary> summarize_value_index(RowCursor& cursor);

}  // namespace twinstore
