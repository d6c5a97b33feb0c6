#include "storage/segment_reader.h"

#include <algorithm>

#include "storage/disk_layout.h"

namespace twinstore {
namespace {

constexpr size_t kMaxCachedSegmentCount = 32;
constexpr size_t kMaxCachedExtentCount = 400'000;
// Extents this close together are fetched with one read, of bounded size. A segment without a stored index
// may have too many for a read of each.
constexpr uint64_t kMaxIndexedGapBytes = kBlockBytes;
constexpr uint64_t kMaxScannedGapBytes = uint64_t{64} << 10;
constexpr uint64_t kMaxCombinedReadBytes = uint64_t{1} << 20;

// The entries [first, last] of an extent.
struct ExtentPart {
  const LogExtent* extent = nullptr;
  LogIndex first = 0;
  LogIndex last = 0;
};

// Returns the parts that hold `run` from its start, in index order, with at least `max_bytes` if it has them.
// `extents` are those of `volume`, by offset.
Result<std::vector<ExtentPart>> select_parts(std::span<const LogExtent> extents, VolumeId volume, LogRun run,
                                             size_t max_bytes) {
  std::vector<const LogExtent*> sources(run.last - run.first + 1);
  for (const LogExtent& extent : extents) {
    const LogIndex first = std::max(extent.run.first, run.first);
    const LogIndex last = std::min(extent.run.last, run.last);
    if (extent.run.epoch == run.epoch && first <= last)
      std::fill_n(&sources[first - run.first], last - first + 1, &extent);
  }
  std::vector<ExtentPart> parts;
  size_t byte_count = 0;
  for (size_t position = 0; position < sources.size() && (parts.empty() || byte_count < max_bytes);) {
    const LogExtent* extent = sources[position];
    const LogIndex first = run.first + position;
    if (extent == nullptr) {
      return make_error(ErrorCode::kDataLoss, "no valid frame holds volume {}, epoch {}, index {}", volume,
                        run.epoch, first);
    }
    while (position < sources.size() && sources[position] == extent) ++position;
    const ExtentPart& part = parts.emplace_back(ExtentPart{extent, first, run.first + position - 1});
    if (part.first == extent->run.first && part.last == extent->run.last)
      byte_count += extent->size - ((part.last - part.first + 1) * kRecordHeaderBytes);
  }
  return parts;
}

// Returns the end offset of the first parts, which one read fetches, and removes them from `parts`.
uint64_t take_adjacent_parts(std::span<const ExtentPart>& parts, uint64_t max_gap_bytes) {
  const uint64_t begin = parts.front().extent->offset;
  uint64_t end = begin;
  for (; !parts.empty() && end - begin < kMaxCombinedReadBytes; parts = parts.subspan(1)) {
    const LogExtent& extent = *parts.front().extent;
    if (extent.offset < end || extent.offset > end + max_gap_bytes) break;
    end = extent.offset + extent.size;
  }
  return end;
}

// `read` is a method of DiskFile, and gets whole blocks.
Result<std::string> read_blocks(const DiskFile& file, decltype(&DiskFile::read) read, uint64_t begin,
                                uint64_t end, size_t* unreadable_count) {
  if (begin >= end) return std::string();
  const uint64_t offset = align_down(begin);
  const AlignedBuffer buffer(end - offset);
  return (file.*read)(offset, buffer.get_span(), unreadable_count).map([&](size_t size) {
    return std::string(buffer.data() + std::min(size, begin - offset),
                       buffer.data() + std::min(size, end - offset));
  });
}

}  // namespace

Result<std::string> read_range(const DiskFile& file, uint64_t begin, uint64_t end, size_t* unreadable_count) {
  return read_blocks(file, &DiskFile::read, begin, end, unreadable_count);
}

Result<std::string> read_frames(const DiskFile& file, uint64_t begin, uint64_t end) {
  size_t unreadable_count = 0;
  return read_range(file, begin, end, &unreadable_count);
}

Result<std::string> read_range_twice(const DiskFile& file, uint64_t begin, uint64_t end,
                                     size_t* unreadable_count) {
  return read_blocks(file, &DiskFile::read_twice, begin, end, unreadable_count);
}

Result<std::string> read_whole_file(Disk& disk, const std::string& path) {
  return disk.open_file(path, FileAccess::kReadDirect).and_then([](const auto& file) {
    return read_range_twice(*file, 0, file->get_size());
  });
}

Result<uint64_t> read_segment_salt(const DiskFile& file, SegmentId segment) {
  return read_range_twice(file, 0, kBlockBytes).and_then([&](const std::string& header) {
    return decode_segment_salt(segment, header);
  });
}

Result<std::vector<LogEntry>> SegmentReader::read_entries(VolumeId volume, SegmentRun location,
                                                          uint64_t end_offset, size_t max_bytes,
                                                          bool* lacks_index) {
  const auto read_from = [&](SegmentIndex* index) -> Result<std::vector<LogEntry>> {
    if (index->is_stored && index->end_offset >= end_offset && !is_commit_log(volume)) {
      auto entries = read_run(*index, volume, location.run, max_bytes);
      // The index may name a damaged record of an entry that another frame also holds.
      if (entries || entries.error().code != ErrorCode::kDataLoss) return entries;
    }
    TWINSTORE_TRY_IO(extend_index(*index, end_offset));
    return read_run(*index, volume, location.run, max_bytes);
  };
  auto entries = load_index(location.segment, end_offset, lacks_index).and_then(read_from);
  if (entries || entries.error().code != ErrorCode::kDataLoss) return entries;
  return report_corruption(disk_, get_segment_path(disk_, location.segment), entries.error().message);
}

void SegmentReader::evict_index(SegmentId segment) {
  indexes_.remove_if([&](const SegmentIndex& index) { return index.segment == segment; });
}

Result<> SegmentReader::remove_segment(SegmentId segment, const std::string& recycled_path) {
  evict_index(segment);
  const std::string path = get_segment_path(disk_, segment);
  return recycled_path.empty() ? disk_.remove_file(path) : disk_.rename_file(path, recycled_path);
}

Result<SegmentReader::SegmentIndex*> SegmentReader::load_index(SegmentId segment, uint64_t end_offset,
                                                               bool* lacks_index) {
  if (const auto found = std::ranges::find(indexes_, segment, &SegmentIndex::segment);
      found != indexes_.end()) {
    indexes_.splice(indexes_.begin(), indexes_, found);
    return &indexes_.front();
  }
  size_t extent_count = 0;
  for (const SegmentIndex& index : indexes_) extent_count += index.extents.size();
  while (extent_count > kMaxCachedExtentCount || indexes_.size() >= kMaxCachedSegmentCount) {
    extent_count -= indexes_.back().extents.size();
    indexes_.pop_back();
  }
  auto file = disk_.open_file(get_segment_path(disk_, segment), FileAccess::kReadDirect);
  TWINSTORE_TRY_IO(file);
  const auto salt = read_segment_salt(**file, segment);
  TWINSTORE_TRY_IO(salt);
  auto stored = read_segment_index(**file, *salt, end_offset);
  TWINSTORE_TRY_IO(stored);
  SegmentIndex& index = indexes_.emplace_front(SegmentIndex{
      .segment = segment, .file = std::move(*file), .salt = *salt, .is_stored = stored->has_value()});
  if (lacks_index != nullptr) *lacks_index = !index.is_stored;
  if (std::optional<std::vector<LogExtent>>& extents = *stored) {
    index.end_offset = end_offset;
    index.extents = std::move(*extents);
    std::ranges::stable_sort(index.extents, {}, &LogExtent::volume);
  }
  return &index;
}

Result<> SegmentReader::extend_index(SegmentIndex& index, uint64_t end_offset) {
  if (std::exchange(index.is_stored, false)) {
    index.extents.clear();
    index.end_offset = kFirstFrameOffset;
  }
  if (index.end_offset >= end_offset) return {};
  const auto data = read_frames(*index.file, index.end_offset, end_offset);
  TWINSTORE_TRY_IO(data);
  const auto sorted_count = std::ssize(index.extents);
  scan_frames(*data, index.salt, index.end_offset, [&](const LogFrame& frame) {
    const uint64_t offset = frame.end_offset - get_frame_size(frame.records);
    add_extents(index.extents, IndexScope::kAllVolumes, data->data() + (offset - index.end_offset), offset,
                frame.records);
  });
  const auto middle = index.extents.begin() + sorted_count;
  std::ranges::stable_sort(middle, index.extents.end(), {}, &LogExtent::volume);
  std::ranges::inplace_merge(index.extents, middle, {}, &LogExtent::volume);
  index.end_offset = end_offset;
  return {};
}

Result<std::vector<LogEntry>> SegmentReader::read_run(const SegmentIndex& index, VolumeId volume, LogRun run,
                                                      size_t max_bytes) {
  const auto selected = select_parts(std::ranges::equal_range(index.extents, volume, {}, &LogExtent::volume),
                                     volume, run, max_bytes);
  TWINSTORE_TRY_IO(selected);
  std::vector<LogEntry> entries;
  std::vector<LogRecord> records;
  size_t byte_count = 0;
  for (std::span<const ExtentPart> rest = *selected; !rest.empty();) {
    const std::span<const ExtentPart> parts = rest;
    const uint64_t begin = parts.front().extent->offset;
    const uint64_t end =
        take_adjacent_parts(rest, index.is_stored ? kMaxIndexedGapBytes : kMaxScannedGapBytes);
    auto data = read_frames(*index.file, begin, end);
    TWINSTORE_TRY_IO(data);
    // A truncated file fails the checksum below.
    data->resize(end - begin);
    for (const auto& [extent, first, last] : parts.first(parts.size() - rest.size())) {
      const std::string_view bytes = std::string_view(*data).substr(extent->offset - begin, extent->size);
      if (compute_checksum(bytes) != extent->checksum || !decode_records(bytes, records))
        return make_error(ErrorCode::kDataLoss, "checksum mismatch at offset {}", extent->offset);
      for (const LogRecord& record : records) {
        if (record.index < first || record.index > last) continue;
        entries.push_back({record.epoch, record.index, std::make_shared<const std::string>(record.payload)});
        byte_count += record.payload.size();
        if (byte_count >= max_bytes) return entries;
      }
    }
  }
  return entries;
}

}  // namespace twinstore
