#pragma once

#include "storage/cell_database.h"

namespace twinstore {

// See DiskStore::export_cells(). `snapshot` is that of `request`. Blocks.
Result<ExportedCells> export_cells(CellDatabase& database, const CellExport& request,
                                   const CellSnapshot* snapshot);

}  // namespace twinstore
