#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "storage/disk_store.h"

namespace rocksdb {
class DB;
}  // namespace rocksdb

namespace twinstore {

// The bytes that each generation has in the blob files of disk format 2, which all volumes share. A volume
// counts as having none until it is measured. Thread-safe.
class BlobSizes {
 public:
  // Reads the volume's tables, but no blob file. Blocks, unless `is_cancelled` is set.
  Result<> measure_volume(rocksdb::DB& database, VolumeId volume, const std::atomic<bool>& is_cancelled);
  void subtract_bytes(CellSpace space, uint64_t byte_count);

  [[nodiscard]] uint64_t get_space_bytes(CellSpace space) const;
  [[nodiscard]] uint64_t get_volume_bytes(VolumeId volume) const;

 private:
  mutable std::mutex mutex_;
  std::map<CellSpace, uint64_t> sizes_;
};

}  // namespace twinstore
