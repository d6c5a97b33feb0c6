#pragma once

#include "storage/disk_store.h"

namespace twinstore {

// The stored volumes with these ids belong to ScratchCells. A process removes those that it finds on a disk.
constexpr bool is_scratch_volume(VolumeId volume) { return volume >= VolumeId{1} << 31; }

// Cells that may not fit in memory, and that nobody needs once this object is destroyed.
class ScratchCells {
 public:
  ScratchCells(DiskStore& store, VolumeId volume);
  ScratchCells(const ScratchCells&) = delete;
  ScratchCells& operator=(const ScratchCells&) = delete;
  ~ScratchCells() { store_.remove_volume(space_.volume); }

  void write(CellMap cells, Task on_visible);
  [[nodiscard]] CellSpace get_space() const { return space_; }

 private:
  DiskStore& store_;
  const CellSpace space_;
};

// Gives out the ids of one process's ScratchCells.
class ScratchVolumeIds {
 public:
  VolumeId allocate_id() { return ++count_ | VolumeId{1} << 31; }

 private:
  VolumeId count_ = 0;
};

}  // namespace twinstore
