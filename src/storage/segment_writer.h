#pragma once

#include "disk/disk.h"
#include "storage/segment_index.h"

namespace twinstore {

inline constexpr uint64_t kMinSegmentBytes = uint64_t{256} << 10;
inline constexpr uint64_t kMaxSegmentBytes = uint64_t{32} << 20;

// Appends frames to one segment. All methods block; use it from one thread at a time.
class SegmentWriter {
 public:
  // Creates the segment durably and fills it with zeros, so that a later sync changes no file metadata.
  static Result<std::shared_ptr<SegmentWriter>> create(Disk& disk, SegmentId segment, uint64_t size);
  // Creates the segment durably from the file of a trimmed one, which needs no filling: the new salt makes
  // its old frames invalid.
  static Result<std::shared_ptr<SegmentWriter>> recycle(Disk& disk, SegmentId segment,
                                                        const std::string& path);
  // Continues an existing segment after the frame that ends at `end_offset`.
  static Result<std::shared_ptr<SegmentWriter>> open(Disk& disk, SegmentId segment, uint64_t end_offset);

  // Writes and syncs one frame, growing the file if necessary. Returns the frame's end offset. The frame
  // starts a new block, so a power loss that destroys the blocks being written cannot reach an earlier frame.
  Result<uint64_t> write_frame(uint64_t sequence, std::span<const LogRecord> records);
  // Lets recovery tell damage to frames up to `sequence` from a torn tail.
  Result<> write_sync_mark(uint64_t sequence);
  // Reads one block from the device.
  Result<> probe_device() const;

  // Stores the index after the last frame. Returns whether the segment should be rewritten with its entries
  // grouped by volume. It may run beside write_sync_mark() or probe_device().
  Result<bool> seal(Disk& disk) const;

  // These are thread-safe and do not block.
  [[nodiscard]] SegmentId get_id() const { return id_; }
  [[nodiscard]] uint64_t get_initial_size() const { return initial_size_; }
  // Frames up to this offset leave room for the index.
  [[nodiscard]] uint64_t get_frame_limit() const;

 private:
  SegmentId id_ = 0;
  uint64_t initial_size_ = 0;
  std::unique_ptr<DiskFile> file_;
  uint64_t salt_ = 0;
  uint64_t end_offset_ = 0;
  // Absent if the segment had frames when it was opened, or has so many extents that it is certainly
  // fragmented.
  std::optional<std::vector<LogExtent>> extents_;
};

}  // namespace twinstore
