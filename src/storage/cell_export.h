#pragma once

#include "storage/cell_database.h"

namespace twinstore {

// See DiskStore::export_cells(). `snapshot` is that of `request`. Blocks.
// The result has no bytes if the chunk needs a damaged value that is not marked as lost.
Result<ExportedCells> export_cells(CellDatabase& database, const CellExport& request,
                                   const CellSnapshot* snapshot);

}  // namespace twinstore
