#include "storage/segment_reader.h"

#include <algorithm>

#include "storage/disk_layout.h"

namespace twinstore {
namespace {

constexpr size_t kMaxCachedSegmentCount = 32;
constexpr size_t kMaxCachedEntryCount = 400'000;
// Entries this close together are fetched with one read, of bounded size.
constexpr uint64_t kMaxGapBytes = uint64_t{64} << 10;
constexpr uint64_t kMaxCombinedReadBytes = uint64_t{1} << 20;

}  // namespace

Result<std::string> read_range(const DiskFile& file, uint64_t begin, uint64_t end, size_t* unreadable_count) {
  if (begin >= end) return std::string();
  const uint64_t offset = align_down(begin);
  const AlignedBuffer buffer(end - offset);
  return file.read(offset, buffer.get_span(), unreadable_count).map([&](size_t size) {
    return std::string(buffer.data() + std::min(size, begin - offset),
                       buffer.data() + std::min(size, end - offset));
  });
}

Result<std::string> read_frames(const DiskFile& file, uint64_t begin, uint64_t end) {
  size_t unreadable_count = 0;
  return read_range(file, begin, end, &unreadable_count);
}

Result<std::string> read_range_twice(const DiskFile& file, uint64_t begin, uint64_t end,
                                     size_t* unreadable_count) {
  auto first = read_range(file, begin, end, unreadable_count);
  TWINSTORE_TRY_IO(first);
  const auto second = read_range(file, begin, end, unreadable_count);
  TWINSTORE_TRY_IO(second);
  if (*first != *second) {
    return make_error(ErrorCode::kUnavailable, "two reads of bytes {} to {} of a file differ", begin, end);
  }
  return first;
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
                                                          uint64_t end_offset, size_t max_bytes) {
  auto entries =
      load_index(location.segment).and_then([&](SegmentIndex* index) -> Result<std::vector<LogEntry>> {
        const auto find_entry = [&](LogIndex log_index) -> const EntryLocation* {
          const std::tuple key(volume, location.run.epoch, log_index);
          const auto found = std::ranges::lower_bound(index->entries, key, {}, &EntryLocation::key);
          return found != index->entries.end() && found->key == key ? &*found : nullptr;
        };
        TWINSTORE_TRY_IO(extend_index(*index, end_offset));
        std::vector<EntryLocation> selected;
        size_t total_bytes = 0;
        for (LogIndex log_index = location.run.first;; ++log_index) {
          const EntryLocation* entry = find_entry(log_index);
          if (entry == nullptr) {
            return make_error(ErrorCode::kDataLoss, "no valid frame holds volume {}, epoch {}, index {}",
                              volume, location.run.epoch, log_index);
          }
          selected.push_back(*entry);
          total_bytes += entry->size;
          if (total_bytes >= max_bytes || log_index == location.run.last) break;
        }
        return read_payloads(*index->file, selected);
      });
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

Result<SegmentReader::SegmentIndex*> SegmentReader::load_index(SegmentId segment) {
  if (const auto found = std::ranges::find(indexes_, segment, &SegmentIndex::segment);
      found != indexes_.end()) {
    indexes_.splice(indexes_.begin(), indexes_, found);
    return &indexes_.front();
  }
  size_t entry_count = 0;
  for (const SegmentIndex& index : indexes_) entry_count += index.entries.size();
  while (entry_count > kMaxCachedEntryCount || indexes_.size() >= kMaxCachedSegmentCount) {
    entry_count -= indexes_.back().entries.size();
    indexes_.pop_back();
  }
  auto file = disk_.open_file(get_segment_path(disk_, segment), FileAccess::kReadDirect);
  TWINSTORE_TRY_IO(file);
  const auto salt = read_segment_salt(**file, segment);
  TWINSTORE_TRY_IO(salt);
  indexes_.push_front({.segment = segment, .file = std::move(*file), .salt = *salt});
  return &indexes_.front();
}

Result<> SegmentReader::extend_index(SegmentIndex& index, uint64_t end_offset) {
  if (index.end_offset >= end_offset) return {};
  const auto data = read_frames(*index.file, index.end_offset, end_offset);
  TWINSTORE_TRY_IO(data);
  const auto sorted_count = std::ssize(index.entries);
  scan_frames(*data, index.salt, index.end_offset, [&](const LogFrame& frame) {
    for (const LogRecord& record : frame.records) {
      if (record.type != RecordType::kEntry) continue;
      index.entries.push_back({.key = {record.volume, record.epoch, record.index},
                               .offset = index.end_offset + (record.payload.data() - data->data()),
                               .size = record.payload.size(),
                               .checksum = compute_checksum(record.payload)});
    }
  });
  const auto middle = index.entries.begin() + sorted_count;
  std::ranges::sort(middle, index.entries.end(), {}, &EntryLocation::key);
  std::ranges::inplace_merge(index.entries, middle, {}, &EntryLocation::key);
  index.end_offset = end_offset;
  return {};
}

Result<std::vector<LogEntry>> SegmentReader::read_payloads(const DiskFile& file,
                                                           std::span<const EntryLocation> locations) {
  std::vector<LogEntry> entries;
  while (!locations.empty()) {
    const uint64_t begin = locations[0].offset;
    uint64_t end = begin + locations[0].size;
    size_t count = 1;
    for (; count < locations.size() && end - begin < kMaxCombinedReadBytes; ++count) {
      if (locations[count].offset < end || locations[count].offset > end + kMaxGapBytes) break;
      end = locations[count].offset + locations[count].size;
    }
    auto data = read_frames(file, begin, end);
    TWINSTORE_TRY_IO(data);
    // A truncated file fails the checksum below.
    data->resize(end - begin);
    for (const EntryLocation& location : locations.first(count)) {
      auto payload = std::make_shared<const std::string>(*data, location.offset - begin, location.size);
      if (compute_checksum(*payload) != location.checksum) {
        return make_error(ErrorCode::kDataLoss, "checksum mismatch at offset {}", location.offset);
      }
      entries.push_back({std::get<1>(location.key), std::get<2>(location.key), std::move(payload)});
    }
    locations = locations.subspan(count);
  }
  return entries;
}

}  // namespace twinstore
