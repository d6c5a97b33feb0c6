#pragma once

#include <map>

#include "disk/disk.h"
#include "storage/disk_store.h"

namespace twinstore {

// Lists a disk's generations. A directory that it does not list is garbage, so one write of it creates,
// replaces or drops generations atomically. It is stored twice, because its loss would take every volume.
struct CellCatalog {
  struct Entry {
    uint64_t directory_number = 0;
    // If false, the generation has only the BaseRows.
    bool has_directory = false;

    bool operator==(const Entry&) const = default;
  };

  // Increased by each write.
  uint64_t sequence = 0;
  // Set while the database of an earlier disk format is needed: the sequence number that it must have.
  std::optional<uint64_t> shared_sequence;
  std::map<CellSpace, Entry> generations;
};

// These block. `directory` is the disk's cell directory.

// Returns the newer readable copy. Fails with kNotFound if neither exists, and otherwise with kDataLoss.
Result<CellCatalog> read_cell_catalog(Disk& disk, const std::string& directory);
Result<> write_cell_catalog(Disk& disk, const std::string& directory, const CellCatalog& catalog);
// Fails with kDataLoss unless both copies are intact.
Result<> verify_cell_catalog(Disk& disk, const std::string& directory);

}  // namespace twinstore
