#pragma once

#include "storage/cell_database.h"

namespace twinstore {

// See DiskStore::export_cells(). Blocks.
Result<ExportedCells> export_cells(CellDatabase& database, const CellExport& request);

}  // namespace twinstore
