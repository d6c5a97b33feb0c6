#include "storage/segment_compaction.h"

#include <deque>

#include "disk/direct_appender.h"
#include "storage/disk_layout.h"
#include "storage/segment_index.h"
#include "storage/segment_reader.h"

namespace twinstore {
namespace {

// A segment is replaced for its space only if that frees this fraction of it.
constexpr uint64_t kSegmentBytesPerFreedByte = 8;
// Concurrent writes need free space too.
constexpr uint64_t kFreeBytesPerSegmentByte = 2;
// Damage loses a whole frame.
constexpr uint64_t kFrameBytes = uint64_t{64} << 10;

std::string get_compacted_path(const Disk& disk, SegmentId segment) {
  return get_segment_path(disk, segment) + ".compacted.tmp";
}

struct RetainedRecords {
  // By volume, and within one in their original order.
  std::vector<LogRecord> records;
  // Own the payloads.
  std::deque<std::string> buffers;
  // Of the last segment, and of its frames.
  uint64_t salt = 0;
  std::vector<uint64_t> sequences;
};

// Metadata and removals stay, because a lost manifest is rebuilt from them.
Result<> add_retained_records(Disk& disk, SegmentId segment, const LogCatalog& retained,
                              RetainedRecords& selected) {
  const auto file = disk.open_file(get_segment_path(disk, segment), FileAccess::kReadDirect);
  TWINSTORE_TRY_IO(file);
  const Result<uint64_t> salt = read_segment_salt(**file, segment);
  TWINSTORE_TRY_IO(salt);
  Result<std::string> frames = read_frames(**file, kFirstFrameOffset, retained.segment_ends.at(segment));
  TWINSTORE_TRY_IO(frames);
  selected.salt = *salt;
  selected.sequences.clear();
  LogCatalog readable;
  scan_frames(selected.buffers.emplace_back(std::move(*frames)), *salt, kFirstFrameOffset,
              [&](const LogFrame& frame) {
                selected.sequences.push_back(frame.sequence);
                readable.add_entries(segment, frame);
                for (const LogRecord& record : frame.records) {
                  if (record.type != RecordType::kEntry ||
                      retained.find_prefix(record.volume, {record.epoch, record.index, record.index}))
                    selected.records.push_back(record);
                }
              });
  return check_readable_entries(segment, retained, readable);
}

Result<RetainedRecords> select_records(Disk& disk, const CompactionInputs& inputs) {
  RetainedRecords selected;
  for (const auto& [segment, retained] : inputs) {
    const Result<> added = add_retained_records(disk, segment, retained, selected);
    if (!added && added.error().code == ErrorCode::kDataLoss)
      return report_corruption(disk, get_segment_path(disk, segment), added.error().message);
    TWINSTORE_TRY_IO(added);
  }
  // A commit log replaces its metadata for each entry, so it keeps only the last.
  std::map<VolumeId, const char*> last_metadata;
  for (const LogRecord& record : selected.records) {
    if (record.type == RecordType::kMetadata) last_metadata[record.volume] = record.payload.data();
  }
  std::erase_if(selected.records, [&](const LogRecord& record) {
    return record.type == RecordType::kMetadata && is_commit_log(record.volume) &&
           record.payload.data() != last_metadata.at(record.volume);
  });
  std::ranges::stable_sort(selected.records, {}, &LogRecord::volume);
  return selected;
}

// The frames reuse the old ones' sequence numbers, so that those still ascend through the log. There are
// therefore no more of them.
Result<uint64_t> write_segment(DiskFile& file, SegmentId segment, const RetainedRecords& input) {
  const uint64_t salt = input.salt;
  DirectAppender output(file);
  std::string bytes = encode_segment_header(segment, salt);
  bytes.resize(kFirstFrameOffset);
  TWINSTORE_TRY_IO(output.append(bytes));
  std::span<const LogRecord> records = input.records;
  const uint64_t min_body_bytes =
      std::max(kFrameBytes, (get_frame_size(records) / std::max<size_t>(input.sequences.size(), 1)) + 1);
  std::vector<LogExtent> extents;
  for (size_t frame_index = 0; !records.empty(); ++frame_index) {
    size_t count = 0;
    for (uint64_t size = 0; count < records.size() && size < min_body_bytes; ++count)
      size += kRecordHeaderBytes + records[count].payload.size();
    bytes.resize(get_frame_size(records.first(count)));
    encode_frame(bytes.data(), salt, output.get_size(), input.sequences.at(frame_index),
                 records.first(count));
    add_extents(extents, IndexScope::kRecordVolumes, bytes.data(), output.get_size(), records.first(count));
    TWINSTORE_TRY_IO(output.append(bytes));
    records = records.subspan(count);
  }
  const uint64_t end_offset = output.get_size();
  TWINSTORE_TRY_IO(output.append(std::string(align_up(end_offset) - end_offset, '\0')));
  TWINSTORE_TRY_IO(output.append(encode_segment_index(salt, end_offset, extents)));
  TWINSTORE_TRY_IO(output.finish());
  TWINSTORE_TRY_IO(file.sync());
  return end_offset;
}

}  // namespace

Result<std::optional<uint64_t>> write_compacted_segment(Disk& disk, const CompactionInputs& inputs,
                                                        CompactionGoal goal) {
  const auto& [segment, retained] = *inputs.rbegin();
  const uint64_t old_end_offset = retained.segment_ends.at(segment);
  const Result<uint64_t> free_bytes = disk.measure_free_space();
  TWINSTORE_TRY_IO(free_bytes);
  if (*free_bytes < kFreeBytesPerSegmentByte * old_end_offset) return std::nullopt;
  const Result<RetainedRecords> selected = select_records(disk, inputs);
  TWINSTORE_TRY_IO(selected);
  if (goal == CompactionGoal::kFreeSpace && kFirstFrameOffset + get_frame_size(selected->records) >
                                                old_end_offset - (old_end_offset / kSegmentBytesPerFreedByte))
    return 0;
  // Damage has destroyed every frame of the last segment, whose entries were unneeded.
  if (selected->sequences.empty() && !selected->records.empty()) return 0;
  const auto output = disk.open_file(get_compacted_path(disk, segment), FileAccess::kCreateDirect);
  TWINSTORE_TRY_IO(output);
  const Result<uint64_t> end_offset = write_segment(**output, segment, *selected);
  TWINSTORE_TRY_IO(end_offset);
  TWINSTORE_CHECK(*end_offset <= old_end_offset);
  return *end_offset;
}

Result<> install_compacted_segment(Disk& disk, SegmentId segment) {
  TWINSTORE_TRY_IO(disk.rename_file(get_compacted_path(disk, segment), get_segment_path(disk, segment)));
  return disk.sync_directory(get_log_directory(disk));
}

}  // namespace twinstore
