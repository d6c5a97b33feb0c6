#pragma once

#include "storage/cell_database.h"

namespace twinstore {

// Returns the space of deleted and overwritten cells to the file system, also on a disk that gets no further
// writes. It punches holes into value files, which needs no free space, and flushes deletions, on which
// CellCompactor then acts. Not thread-safe.
class SpaceReclaimer {
 public:
  explicit SpaceReclaimer(CellDatabase& database) : database_(database) {}

  // Call periodically. Finds garbage, and frees what no read, snapshot or crash can need any more. Blocks.
  // Returns the time that it spent on the search. `used_bytes` is the size of all files of the disk.
  Result<Duration> reclaim_space(uint64_t used_bytes);

 private:
  struct FileGarbage {
    ValueFileNumber number = 0;
    uint64_t size = 0;
    // Empty if the whole file is dead.
    std::vector<ByteRange> holes;
    uint64_t garbage_bytes = 0;
  };

  // Its deletions are durable, so only reads before `ticket` can need it.
  struct PinnedValues {
    ReadPins::Ticket ticket = 0;
    std::vector<FileGarbage> files;
  };

  Result<> find_value_garbage(CellSpace space);
  Result<> free_value_garbage(CellSpace space, const FileGarbage& file);
  // Punches the holes that every space with a link to the file has released, unless it has another link.
  Result<> punch_released_holes(ValueFileNumber number);
  Result<> free_unpinned_garbage();

  CellDatabase& database_;
  // Its deletions may not be durable yet.
  std::map<CellSpace, std::vector<FileGarbage>> garbage_;
  // These spaces are not searched again until their garbage is freed.
  std::map<CellSpace, PinnedValues> pinned_values_;
  // After a fork, several spaces link one file. These are the ranges that each will never read again.
  std::map<ValueFileNumber, std::map<CellSpace, std::vector<ByteRange>>> released_holes_;
};

}  // namespace twinstore
