#pragma once

#include <list>

#include "disk/disk.h"
#include "storage/log_catalog.h"
#include "storage/segment_index.h"

namespace twinstore {

// Reads [begin, end), or less at the end of the file. Neither offset needs to be aligned.
// DiskFile::read() describes `unreadable_count`.
Result<std::string> read_range(const DiskFile& file, uint64_t begin, uint64_t end,
                               size_t* unreadable_count = nullptr);
// Like read_range(), with zeros for unreadable blocks. The caller verifies the checksums of what it needs.
Result<std::string> read_frames(const DiskFile& file, uint64_t begin, uint64_t end);
// Fails unless two reads agree, so that a transient read error is never taken for the stored bytes.
Result<std::string> read_range_twice(const DiskFile& file, uint64_t begin, uint64_t end,
                                     size_t* unreadable_count = nullptr);
// Reads the file twice from the device, like read_range_twice().
Result<std::string> read_whole_file(Disk& disk, const std::string& path);
// Fails with kDataLoss if the segment's header is damaged.
Result<uint64_t> read_segment_salt(const DiskFile& file, SegmentId segment);

// Reads log entries. It finds their offsets in a segment's stored index, or else by scanning the segment, and
// caches the offsets of a few segments. All methods block; use it from one thread at a time.
class SegmentReader {
 public:
  explicit SegmentReader(Disk& disk) : disk_(disk) {}

  // Reads `location.run` from its start, stopping after the entry that reaches `max_bytes`. The entries
  // must be stored before `end_offset`; one that is missing or corrupt is an error. Of several records of one
  // entry it returns the last. Sets `lacks_index`, if given, when it opens the segment and finds no index.
  Result<std::vector<LogEntry>> read_entries(VolumeId volume, SegmentRun location, uint64_t end_offset,
                                             size_t max_bytes, bool* lacks_index = nullptr);
  // Deletes the file, or moves it to `recycled_path` if that is not empty.
  Result<> remove_segment(SegmentId segment, const std::string& recycled_path);
  // Call when the segment's file is replaced.
  void evict_index(SegmentId segment);
  void clear_cache() { indexes_.clear(); }

 private:
  struct SegmentIndex {
    SegmentId segment = 0;
    std::unique_ptr<DiskFile> file;
    uint64_t salt = 0;
    uint64_t end_offset = kFirstFrameOffset;
    // By volume, and then by offset.
    std::vector<LogExtent> extents;
    // Otherwise `extents` come from a scan.
    bool is_stored = false;
  };

  Result<SegmentIndex*> load_index(SegmentId segment, uint64_t end_offset, bool* lacks_index);
  static Result<> extend_index(SegmentIndex& index, uint64_t end_offset);
  static Result<std::vector<LogEntry>> read_run(const SegmentIndex& index, VolumeId volume, LogRun run,
                                                size_t max_bytes);

  Disk& disk_;
  // Most recently used first.
  std::list<SegmentIndex> indexes_;
};

}  // namespace twinstore
