#pragma once

#include <set>

#include "storage/cell_database.h"

// Finds and repairs damage to a disk's cells. These functions block.

namespace twinstore {

using VolumeHeaders = std::map<VolumeId, VolumeHeader>;

struct CellChecks {
  // RocksDB takes a shortened MANIFEST for a torn write. A sequence number below this one reveals the loss.
  uint64_t min_sequence = 0;
  bool verify_checksums = false;
};

// Copies the volume's header and cells durably. Fails with kResourceExhausted before the disk is out of
// space. That error, or one of `source`, leaves `target` and the free space unchanged. After a crash or an
// error of `target`, it may hold a part of the cells, under an empty header.
Result<> copy_volume(CellDatabase& source, VolumeId volume, CellDatabase& target);

// Fails with kDataLoss if the open `database` is damaged.
Result<> check_cells(CellDatabase& database, CellChecks checks);

// Checks and opens `database`, and reads its headers. Fails with kDataLoss only if two attempts find the
// same damage, so a transient read error is kUnavailable.
Result<VolumeHeaders> open_cells(CellDatabase& database, CellOpenMode mode, CellChecks checks);

// Moves the damaged cell directory into `quarantine_directory`. Its replacement holds those of `volumes` that
// can be read without error, and fit into the free space one at a time. The directory is unchanged if the
// disk has space for a second copy of it. Otherwise the files of each volume are deleted once it is copied.
// As in open_cells(), only damage that two attempts find counts.
Result<> replace_damaged_cells(Disk& disk, const CellDatabaseOptions& options, std::set<VolumeId> volumes,
                               const std::filesystem::path& quarantine_directory);

// Finishes or undoes a replacement that a crash interrupted, unless replace_damaged_cells() must resume it.
Result<> resolve_cell_replacement(Disk& disk);

}  // namespace twinstore
