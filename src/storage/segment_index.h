#pragma once

#include <optional>

#include "disk/disk.h"
#include "storage/log_format.h"

// The index that follows the last frame of a sealed segment. It lets one volume's entries be read without the
// others', and is never needed: the frames have all of its information. docs/formats.md describes it.

namespace twinstore {

// Adjacent records of one frame, which hold consecutive entries of one volume.
struct LogExtent {
  VolumeId volume = 0;
  LogRun run;
  uint64_t offset = 0;
  uint32_t size = 0;
  uint64_t checksum = 0;
};

// Reading an extent transfers one block more than its size on average, so this bounds the excess to a half.
inline constexpr uint64_t kMinMeanExtentBytes = 2 * kBlockBytes;

// A stored index omits commit logs. They have many small entries, which are rarely read.
enum class IndexScope : uint8_t { kRecordVolumes, kAllVolumes };

// Appends the extents of a frame that starts at `offset` of its segment, and is encoded at `frame`.
void add_extents(std::vector<LogExtent>& extents, IndexScope scope, const char* frame, uint64_t offset,
                 std::span<const LogRecord> records);

// Whether grouping the segment's entries by volume would save a catch-up enough reads to be worth a rewrite.
bool is_fragmented(std::span<const LogExtent> extents, uint64_t segment_bytes);

// In whole blocks.
uint64_t get_segment_index_size(size_t extent_count);
// The result is valid only at align_up(`end_offset`) of a segment with `salt` whose frames end there.
std::string encode_segment_index(uint64_t salt, uint64_t end_offset, std::span<const LogExtent> extents);
// Returns the extents in the order of their offsets, or nothing if the index is missing or damaged. Blocks.
Result<std::optional<std::vector<LogExtent>>> read_segment_index(const DiskFile& file, uint64_t salt,
                                                                 uint64_t end_offset);

}  // namespace twinstore
