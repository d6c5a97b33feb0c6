#pragma once

#include "storage/cell_database.h"

namespace twinstore {

// Returns the space of deleted and overwritten cells to the file system, also on a disk that gets no further
// writes. It punches holes into value files, which needs no free space, and compacts the tables of ranges
// that are largely deleted, or expired. Not thread-safe.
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

  struct TableGarbage {
    // When it was estimated.
    uint64_t deletion_count = 0;
    // 0 if a compaction is not worth its cost.
    uint64_t garbage_bytes = 0;
    uint64_t live_bytes = 0;
  };

  struct Garbage {
    [[nodiscard]] uint64_t sum_value_bytes() const;
    [[nodiscard]] uint64_t sum_table_bytes() const;

    std::map<CellSpace, std::vector<FileGarbage>> values;
    // By key prefix.
    std::map<std::string, TableGarbage> tables;
  };

  Result<> find_value_garbage(CellSpace space);
  Result<> find_table_garbage(const std::string& prefix, uint64_t deletion_count);
  Result<> free_value_garbage(CellSpace space, const FileGarbage& file);
  Result<> free_table_garbage(const std::string& prefix, const TableGarbage& table);
  // Makes the deletions behind `garbage_` durable, and gives it a ticket.
  Result<> flush_deletions();
  Result<> free_unpinned_garbage();
  // RocksDB alone never compacts a table that no later write overlaps, as with ascending keys.
  Result<> free_expired_cells();

  CellDatabase& database_;
  Garbage garbage_;
  // The expiry timestamp at the last search for expired cells.
  uint64_t searched_expiry_timestamp_ = 0;
  // These spaces are not searched again until their garbage is freed.
  std::map<CellSpace, PinnedValues> pinned_values_;
  // Set once the deletions behind `garbage_.tables` are durable. It waits for the earlier pins of all spaces,
  // because a compaction keeps every cell that any RocksDB snapshot can read.
  std::optional<ReadPins::Ticket> table_ticket_;
};

}  // namespace twinstore
