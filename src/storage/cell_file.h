#pragma once

#include <memory>
#include <string>

#include "disk/disk.h"

namespace rocksdb {
class FileChecksumGenFactory;
}

namespace twinstore {

// An immutable table or blob file of RocksDB.
struct CellFile {
  uint64_t number = 0;
  std::string path;
  uint64_t size = 0;
  // Of the whole file, computed while it was written and stored in RocksDB's MANIFEST.
  std::string checksum;
};

std::shared_ptr<rocksdb::FileChecksumGenFactory> create_file_checksum_factory();

// Reads `file` from the device, bypassing all caches. Fails with kDataLoss on a mismatch. Blocks.
Result<> verify_file_checksum(Disk& disk, const CellFile& file);

}  // namespace twinstore
