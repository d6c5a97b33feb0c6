#include "storage/segment_compaction.h"

#include "storage/disk_layout.h"
#include "storage/segment_reader.h"

namespace twinstore {
namespace {

// A segment is replaced only if that frees this fraction of it.
constexpr uint64_t kSegmentBytesPerFreedByte = 8;
// Concurrent writes need free space too.
constexpr uint64_t kFreeBytesPerSegmentByte = 2;

// The frames keep their sequence numbers, metadata and removals, from which a lost manifest is rebuilt.
// A commit log replaces its metadata for each entry, so only its last frame with metadata keeps that.
Result<std::string> encode_compacted_segment(const DiskFile& file, SegmentId segment,
                                             const LogCatalog& retained) {
  const Result<uint64_t> salt = read_segment_salt(file, segment);
  TWINSTORE_TRY_IO(salt);
  const Result<std::string> data = read_frames(file, kFirstFrameOffset, retained.segment_ends.at(segment));
  TWINSTORE_TRY_IO(data);
  std::string output = encode_segment_header(segment, *salt);
  output.resize(kFirstFrameOffset);
  std::map<VolumeId, uint64_t> last_metadata_sequences;
  scan_frames(*data, *salt, kFirstFrameOffset, [&](const LogFrame& frame) {
    for (const LogRecord& record : frame.records) {
      if (record.type == RecordType::kMetadata) last_metadata_sequences[record.volume] = frame.sequence;
    }
  });
  LogCatalog readable;
  scan_frames(*data, *salt, kFirstFrameOffset, [&](LogFrame frame) {
    std::erase_if(frame.records, [&](const LogRecord& record) {
      if (record.type == RecordType::kMetadata)
        return is_commit_log(record.volume) && frame.sequence < last_metadata_sequences.at(record.volume);
      return record.type == RecordType::kEntry &&
             !retained.find_prefix(record.volume, {record.epoch, record.index, record.index});
    });
    if (frame.records.empty()) return;
    readable.add_entries(segment, frame);
    const size_t offset = output.size();
    output.resize(offset + get_frame_size(frame.records));
    encode_frame(output.data() + offset, *salt, offset, frame.sequence, frame.records);
  });
  TWINSTORE_TRY_IO(check_readable_entries(segment, retained, readable));
  return output;
}

}  // namespace

Result<std::optional<uint64_t>> compact_segment(Disk& disk, SegmentId segment, const LogCatalog& retained) {
  const uint64_t old_end_offset = retained.segment_ends.at(segment);
  const Result<uint64_t> free_bytes = disk.measure_free_space();
  TWINSTORE_TRY_IO(free_bytes);
  if (*free_bytes < kFreeBytesPerSegmentByte * old_end_offset) return std::nullopt;
  const std::string path = get_segment_path(disk, segment);
  Result<std::string> output = disk.open_file(path, FileAccess::kReadDirect).and_then([&](const auto& file) {
    return encode_compacted_segment(*file, segment, retained);
  });
  if (!output && output.error().code == ErrorCode::kDataLoss)
    return report_corruption(disk, path, output.error().message);
  TWINSTORE_TRY_IO(output);
  const uint64_t end_offset = output->size();
  if (end_offset > old_end_offset - (old_end_offset / kSegmentBytesPerFreedByte)) return old_end_offset;
  output->resize(align_up(end_offset));
  TWINSTORE_TRY_IO(disk.replace_file(path, *output));
  return end_offset;
}

}  // namespace twinstore
