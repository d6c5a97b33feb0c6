#pragma once

#include <memory>
#include <string>

#include "disk/disk.h"
#include "storage/disk_store.h"

namespace rocksdb {
class FileChecksumGenFactory;
}

namespace twinstore {

// A table, an outcome file or a value file.
struct CellFile {
  uint64_t number = 0;
  std::string path;
  uint64_t size = 0;
  // Of the whole file, computed while it was written and stored in RocksDB's MANIFEST or the state. Empty for
  // a value file, whose values have a checksum each.
  std::string checksum;
};

inline constexpr const char* kFileChecksumName = "XXH3";

std::shared_ptr<rocksdb::FileChecksumGenFactory> create_file_checksum_factory();

// Reads `file` from the device, bypassing all caches. Fails with kDataLoss on a mismatch. Blocks.
Result<> verify_file_checksum(Disk& disk, const CellFile& file);

}  // namespace twinstore
