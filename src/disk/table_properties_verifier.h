#pragma once

#include <atomic>
#include <mutex>
#include <optional>
#include <string_view>

#include "common/result.h"

namespace twinstore {

// RocksDB 7.8 parses a table's properties block before it verifies the block's checksum, and some damage then
// fails an assertion. This follows the reads that open one table, from the footer through the metaindex to
// that block, and verifies it first. It needs no read of its own. Thread-safe.
class TablePropertiesVerifier {
 public:
  explicit TablePropertiesVerifier(uint64_t table_size) : table_size_(table_size) {}

  // Returns kDataLoss if `bytes`, which were read at `offset`, contain a damaged properties block or format
  // version.
  Result<> verify_read(uint64_t offset, std::string_view bytes);

  struct BlockHandle {
    uint64_t offset = 0;
    uint64_t size = 0;
  };

 private:
  const uint64_t table_size_;
  // An open table keeps its properties in memory, so its later reads are not examined.
  std::atomic<bool> is_verified_ = false;
  std::mutex mutex_;
  std::optional<BlockHandle> metaindex_;
  std::optional<BlockHandle> properties_;
};

}  // namespace twinstore
