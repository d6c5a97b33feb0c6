#include "transaction/snapshot/scratch_cells.h"

#include "common/check.h"
#include "twinstore/wire/replication.pb.h"

namespace twinstore {

ScratchCells::ScratchCells(DiskStore& store, VolumeId volume) : store_(store), space_{volume, 1} {
  TWINSTORE_CHECK(is_scratch_volume(volume));
}

void ScratchCells::write(CellMap cells, Task on_visible) {
  // A store lists only the volumes whose header is not empty.
  wire::ReplicaHeader header;
  header.set_generation(space_.generation);
  store_.write({.space = space_, .cells = make_cell_list(cells), .header = header.SerializeAsString()},
               std::move(on_visible));
}

}  // namespace twinstore
