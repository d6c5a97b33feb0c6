#pragma once

#include <absl/functional/function_ref.h>

#include <string>
#include <string_view>

#include "common/result.h"

// A chunk carries consecutive cells of a volume from one disk to another. docs/formats.md describes it.

namespace twinstore {

// The keys in [start_key, next_key), or all from `start_key` on if `is_last`.
struct ChunkRange {
  std::string start_key;
  std::string next_key;
  bool is_last = false;
};

// Add the cells in ascending order.
class ChunkWriter {
 public:
  // `expected_bytes` is about the size of all cells.
  ChunkWriter(bool compresses, size_t expected_bytes)
      : compresses_(compresses), expected_bytes_(expected_bytes) {}

  void add_cell(std::string_view key, std::string_view value);
  // `checksum` is that of `value`, which bypasses compression unless a sample of it is compressible.
  // `value` may be the cell's placeholder.
  void add_large_cell(std::string_view key, std::string_view value, uint64_t checksum);
  // For a cell that the receiver takes from its base. `checksum` is that of the value.
  void add_base_cell(std::string_view key, uint64_t checksum);
  std::string finish(const ChunkRange& range);

 private:
  const bool compresses_;
  const size_t expected_bytes_;
  // Starts with the values that bypass compression.
  std::string chunk_;
  std::string records_;
  std::string fingerprints_;
  uint64_t base_digest_ = 0;
};

// Selects the cells of a base that a chunk expects there, and checks them against its digest.
//
// The fingerprints only tell which cells the source has deleted or changed. Such a cell has the next
// fingerprint by chance once in 65,536 times, which the digest then reveals.
class BaseMatcher {
 public:
  BaseMatcher(std::string_view fingerprints, uint64_t digest)
      : fingerprints_(fingerprints), digest_(digest) {}

  // Call it for the base's cells in the chunk's range, in ascending order, while expects_cell(). Returns
  // whether the cell belongs to the chunk. `checksum` is that of the value.
  bool try_match_cell(std::string_view key, uint64_t checksum);
  [[nodiscard]] bool expects_cell() const { return !fingerprints_.empty(); }
  // Whether the matched cells are exactly those of the source.
  [[nodiscard]] bool is_complete() const { return fingerprints_.empty() && digest_ == 0; }

 private:
  // Both are of the cells that are not matched yet.
  std::string_view fingerprints_;
  uint64_t digest_;
};

struct ChunkCell {
  std::string_view key;
  std::string_view value;
  // Of the value; 0 if it was not computed.
  uint64_t checksum = 0;
};

// Damage is kDataLoss. The chunk's bytes must outlive the reader.
class ChunkReader {
 public:
  static Result<ChunkReader> open(std::string_view chunk);

  [[nodiscard]] const ChunkRange& get_range() const { return range_; }
  // About the size of the keys and values before compression.
  [[nodiscard]] uint64_t get_cell_bytes() const {
    return bypassed_values_.size() + (record_bytes_ != 0 ? record_bytes_ : stored_records_.size());
  }
  [[nodiscard]] BaseMatcher create_matcher() const { return {fingerprints_, base_digest_}; }
  // Visits the cells that it holds in ascending order, until an error. Each is checked before it is visited.
  Result<> read_cells(absl::FunctionRef<Result<>(const ChunkCell&)> visit) const;

 private:
  ChunkRange range_;
  std::string_view bypassed_values_;
  std::string_view stored_records_;
  std::string_view fingerprints_;
  uint64_t base_digest_ = 0;
  // Before compression; 0 if they are not compressed.
  uint32_t record_bytes_ = 0;
};

}  // namespace twinstore
