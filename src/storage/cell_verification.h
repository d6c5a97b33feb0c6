#pragma once

#include "storage/cell_database.h"

// Checks the files of an open CellDatabase against their checksums. These functions block.

namespace twinstore {

// The table, blob and value files in use, by ascending number.
std::vector<CellFile> list_cell_files(CellDatabase& database);
// Reads `file` from the device. Succeeds without reading if it was deleted since it was listed.
Result<> verify_cell_file(CellDatabase& database, const CellFile& file);
// Reads everything. Fails with kDataLoss if a file is missing or damaged, and changes nothing.
Result<> verify_all_cells(CellDatabase& database);
// Reads RocksDB's CURRENT and MANIFEST from the device, which RocksDB does only when it opens.
Result<> verify_cell_manifest(CellDatabase& database);

}  // namespace twinstore
