#include "storage/space_reclaimer.h"

#include <algorithm>

#include "disk/aligned_buffer.h"

namespace twinstore {
namespace {

// Less garbage than this share of the disk's data is not worth a flush.
constexpr uint64_t kUsedBytesPerGarbageByte = 500;
// A compaction may rewrite this many bytes to free one.
constexpr uint64_t kMaxRewriteRatio = 7;

// The whole blocks below `file_size` that no extent touches. `extents` are in ascending order.
std::vector<ByteRange> find_holes(std::span<const ValueExtent> extents, uint64_t file_size) {
  std::vector<ByteRange> holes;
  uint64_t start = 0;
  const auto add_hole = [&](uint64_t end) {
    end = align_down(std::min(end, file_size));
    if (end > start) holes.push_back({start, end - start});
  };
  for (const ValueExtent& extent : extents) {
    add_hole(extent.offset);
    start = align_up(extent.offset + extent.size);
  }
  add_hole(file_size);
  return holes;
}

// Expiring cells are deleted only with their whole generation or volume.
EncodedKeyRange get_deleted_range(const std::string& prefix, uint64_t deletion_count) {
  return deletion_count >= kRangeDeletionCount ? get_prefix_range(prefix)
                                               : get_record_range(decode_space(prefix));
}

}  // namespace

uint64_t SpaceReclaimer::Garbage::sum_value_bytes() const {
  uint64_t bytes = 0;
  for (const auto& [space, files] : values) {
    for (const FileGarbage& file : files) bytes += file.garbage_bytes;
  }
  return bytes;
}

uint64_t SpaceReclaimer::Garbage::sum_table_bytes() const {
  uint64_t bytes = 0;
  for (const auto& [prefix, table] : tables) bytes += table.garbage_bytes;
  return bytes;
}

Result<Duration> SpaceReclaimer::reclaim_space(uint64_t used_bytes) {
  TWINSTORE_TRY_IO(free_expired_cells());
  TWINSTORE_TRY_IO(free_unpinned_garbage());
  const auto start_time = SteadyClock::now();
  TWINSTORE_TRY_IO(database_.delete_obsolete_tables());
  for (const CellSpace changed : database_.get_values().list_changed_spaces()) {
    if (!pinned_values_.contains(changed)) TWINSTORE_TRY_IO(find_value_garbage(changed));
  }
  uint64_t garbage_bytes = garbage_.sum_value_bytes();
  if (!table_ticket_) {
    for (const auto& [prefix, count] : database_.list_deletion_counts())
      TWINSTORE_TRY_IO(find_table_garbage(prefix, count));
    garbage_bytes += garbage_.sum_table_bytes();
  }
  const Duration search_time = SteadyClock::now() - start_time;

  if (garbage_bytes <= used_bytes / kUsedBytesPerGarbageByte) return search_time;
  TWINSTORE_TRY_IO(flush_deletions());
  TWINSTORE_TRY_IO(free_unpinned_garbage());
  return search_time;
}

Result<> SpaceReclaimer::flush_deletions() {
  const ReadPins::Ticket ticket = database_.get_read_pins().get_next_ticket();
  TWINSTORE_TRY_IO(database_.flush());
  for (auto& [space, files] : std::exchange(garbage_.values, {})) {
    if (!files.empty()) pinned_values_[space] = {ticket, std::move(files)};
  }
  if (!table_ticket_) table_ticket_ = ticket;
  return {};
}

Result<> SpaceReclaimer::free_expired_cells() {
  const uint64_t timestamp = database_.get_expiry_timestamp();
  if (std::exchange(searched_expiry_timestamp_, timestamp) == timestamp) return {};
  const Result<std::vector<EncodedKeyRange>> ranges = database_.list_expired_ranges();
  TWINSTORE_TRY_IO(ranges);
  for (const EncodedKeyRange& range : *ranges) TWINSTORE_TRY_IO(database_.compact_range(range));
  return {};
}

Result<> SpaceReclaimer::find_value_garbage(CellSpace space) {
  ValueCatalog& values = database_.get_values();
  const ValueFileSizes file_sizes =
      database_.run_between_writes([&] { return values.begin_index_scan(space); });
  Result<ValueIndexSummary> summary = database_.read_value_index(space);
  TWINSTORE_TRY_IO(database_.check_result(summary));
  values.finish_index_scan(space, *summary);
  std::vector<ValueExtent>& extents = summary->extents;
  std::ranges::sort(extents);

  // The last value of each file shows whether the file is missing or truncated.
  ValueReader reader(values.get_directory(), space);
  for (auto extent = extents.begin(); extent != extents.end(); ++extent) {
    const auto file = file_sizes.find(extent->file);
    const bool is_last = extent + 1 == extents.end() || (extent + 1)->file != extent->file;
    if (is_last && (file == file_sizes.end() || file->second < extent->offset + extent->size))
      TWINSTORE_TRY_IO(database_.check_result(reader.read_uncached(*extent)));
  }

  std::vector<FileGarbage>& files = garbage_.values[space] = {};
  for (const auto& [number, size] : file_sizes) {
    const auto live = std::ranges::equal_range(extents, number, {}, &ValueExtent::file);
    FileGarbage file{.number = number, .size = size};
    if (!live.empty()) file.holes = find_holes(live, size);
    if (!live.empty() && file.holes.empty()) continue;
    const auto usage =
        values.get_directory().disk.measure_file(values.get_directory().get_file_path(space, number));
    TWINSTORE_TRY_IO(usage);
    uint64_t kept_bytes = live.empty() ? 0 : usage->logical_bytes;
    for (const ByteRange& hole : file.holes) kept_bytes -= std::min(kept_bytes, hole.size);
    file.garbage_bytes = usage->used_bytes - std::min(usage->used_bytes, kept_bytes);
    if (file.garbage_bytes != 0 || live.empty()) files.push_back(std::move(file));
  }
  return {};
}

Result<> SpaceReclaimer::find_table_garbage(const std::string& prefix, uint64_t deletion_count) {
  TableGarbage& table = garbage_.tables[prefix];
  // An estimate reads the properties of every table in the range.
  const uint64_t new_count = deletion_count - table.deletion_count;
  if (new_count == 0 || new_count < table.deletion_count % kRangeDeletionCount / 16) return {};
  const Result<RangeSize> size = database_.measure_range(get_deleted_range(prefix, deletion_count));
  TWINSTORE_TRY_IO(size);
  const double deleted_fraction =
      static_cast<double>(deletion_count) / static_cast<double>(std::max(size->cell_count, deletion_count));
  const auto garbage_bytes = static_cast<uint64_t>(deleted_fraction * static_cast<double>(size->bytes));
  table = {.deletion_count = deletion_count, .live_bytes = size->bytes - garbage_bytes};
  if (garbage_bytes * kMaxRewriteRatio >= table.live_bytes) table.garbage_bytes = garbage_bytes;
  return {};
}

Result<> SpaceReclaimer::free_unpinned_garbage() {
  const ReadPins& pins = database_.get_read_pins();
  for (auto next = pinned_values_.begin(); next != pinned_values_.end();) {
    const auto entry = next++;
    const CellSpace space = entry->first;
    if (pins.has_pin_before(entry->second.ticket, space)) continue;
    const PinnedValues values = std::move(pinned_values_.extract(entry).mapped());
    for (const FileGarbage& file : values.files) TWINSTORE_TRY_IO(free_value_garbage(space, file));
  }
  if (!table_ticket_ || pins.has_pin_before(*table_ticket_)) return {};
  table_ticket_.reset();
  for (const auto& [prefix, table] : std::map(garbage_.tables)) {
    if (table.garbage_bytes == 0 && table.live_bytes != 0) continue;
    TWINSTORE_TRY_IO(free_table_garbage(prefix, table));
    // If the space was lacking, the next search estimates the garbage again.
    garbage_.tables.erase(prefix);
  }
  return {};
}

Result<> SpaceReclaimer::free_value_garbage(CellSpace space, const FileGarbage& file) {
  ValueCatalog& values = database_.get_values();
  Disk& disk = values.get_directory().disk;
  const std::string path = values.get_directory().get_file_path(space, file.number);
  if (!file.holes.empty()) return disk.punch_holes(path, file.holes);
  if (database_.run_between_writes([&] { return values.remove_file(space, file.number, file.size); }))
    return disk.remove_file(path);
  return disk.punch_holes(path, find_holes({}, file.size));
}

Result<> SpaceReclaimer::free_table_garbage(const std::string& prefix, const TableGarbage& table) {
  for (const EncodedKeyRange& range : {get_deleted_range(prefix, table.deletion_count),
                                       get_prefix_range(kValueIndexTag + prefix.substr(1))}) {
    const Result<bool> is_compacted = database_.compact_range(range, garbage_.sum_table_bytes());
    if (!is_compacted.value_or(false)) return is_compacted.map([](bool) {});
  }
  TWINSTORE_TRY_IO(database_.measure_blobs(decode_space(prefix).volume));
  return database_.subtract_deletions(prefix, table.deletion_count);
}

}  // namespace twinstore
