#include "storage/space_reclaimer.h"

#include <algorithm>

#include "disk/aligned_buffer.h"
#include "storage/cell_verification.h"
#include "storage/generation_set.h"

namespace twinstore {
namespace {

// Less garbage than this share of the disk's data is not worth a flush.
constexpr uint64_t kUsedBytesPerGarbageByte = 500;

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
    // Extents overlap in a file whose number 0.3.0 has used twice.
    start = std::max(start, align_up(extent.offset + extent.size));
  }
  add_hole(file_size);
  return holes;
}

// Both are disjoint, and in ascending order.
std::vector<ByteRange> intersect_ranges(std::span<const ByteRange> left, std::span<const ByteRange> right) {
  std::vector<ByteRange> ranges;
  while (!left.empty() && !right.empty()) {
    if (left[0].offset + left[0].size > right[0].offset + right[0].size) std::swap(left, right);
    const uint64_t start = std::max(left[0].offset, right[0].offset);
    if (const uint64_t end = left[0].offset + left[0].size; end > start)
      ranges.push_back({start, end - start});
    left = left.subspan(1);
  }
  return ranges;
}

// A missing file, which damages only its values, has no size and no link.
Result<FileSize> measure_value_file(const ValueDirectory& directory, CellSpace space,
                                    ValueFileNumber number) {
  const Result<FileSize> size = directory.disk.measure_file(directory.get_file_path(space, number));
  return !size && size.error().code == ErrorCode::kNotFound ? FileSize() : size;
}

// The bytes in the generation's tables that its unflushed deletions may hide.
uint64_t estimate_deleted_bytes(const GenerationView& view) {
  uint64_t deletion_count = 0;
  for (const auto& run : view.runs) deletion_count += run->get_deletion_count();
  if (deletion_count == 0 || view.tables == nullptr) return 0;
  const std::shared_ptr<const TableLevels> levels = view.tables->get_levels();
  uint64_t row_count = 1;
  for (const std::vector<TableInfo>& level : *levels) {
    for (const TableInfo& table : level) row_count += table.row_count - table.deletion_count;
  }
  return sum_table_bytes(*levels) / row_count * std::min(deletion_count, row_count);
}

}  // namespace

Result<Duration> SpaceReclaimer::reclaim_space(uint64_t used_bytes) {
  TWINSTORE_TRY_IO(free_unpinned_garbage());
  const auto start_time = SteadyClock::now();
  for (const CellSpace changed : database_.get_values().list_changed_spaces()) {
    if (!pinned_values_.contains(changed)) TWINSTORE_TRY_IO(find_value_garbage(changed));
  }
  std::erase_if(garbage_, [](const auto& entry) { return entry.second.empty(); });
  std::map<VolumeId, uint64_t> garbage_bytes;
  for (const auto& [space, files] : garbage_) {
    for (const FileGarbage& file : files) garbage_bytes[space.volume] += file.garbage_bytes;
  }
  for (const std::shared_ptr<Generation>& generation : database_.get_generations().list_generations()) {
    if (const uint64_t bytes = estimate_deleted_bytes(*generation->get_view()); bytes != 0)
      garbage_bytes[generation->get_id().space.volume] += bytes;
  }
  const Duration search_time = SteadyClock::now() - start_time;

  uint64_t total_bytes = 0;
  for (const auto& [volume, bytes] : garbage_bytes) total_bytes += bytes;
  if (total_bytes <= used_bytes / kUsedBytesPerGarbageByte) return search_time;
  // Until a write that the search has seen ends, a new read may find the old reference in the cell cache.
  const ReadPins::Ticket ticket =
      database_.run_between_writes([&] { return database_.get_read_pins().get_next_ticket(); });
  for (const auto& [volume, bytes] : garbage_bytes) TWINSTORE_TRY_IO(database_.flush(volume));
  for (auto& [space, files] : std::exchange(garbage_, {})) pinned_values_[space] = {ticket, std::move(files)};
  TWINSTORE_TRY_IO(free_unpinned_garbage());
  return search_time;
}

Result<> SpaceReclaimer::find_value_garbage(CellSpace space) {
  ValueCatalog& values = database_.get_values();
  const auto scanned_files = database_.run_between_writes([&]() -> std::optional<ValueFileSizes> {
    // Until it has replaced the previous generation, it may inherit any value in the files that they share.
    // A migrated disk may keep an empty previous generation, which shares nothing.
    const GenerationSet& generations = database_.get_generations();
    const CellSpace previous{space.volume, space.generation - 1};
    if (generations.find_generation(space) && generations.find_generation(previous) &&
        values.has_values(previous))
      return std::nullopt;
    return values.begin_index_scan(space);
  });
  if (!scanned_files) return {};
  const ValueFileSizes& file_sizes = *scanned_files;
  Result<ValueIndexSummary> summary = database_.read_value_index(space);
  TWINSTORE_TRY_IO(database_.check_result(summary));
  values.finish_index_scan(space, *summary);
  std::vector<ValueExtent>& extents = summary->extents;
  std::ranges::sort(extents);

  // These values were written during the scan, or their file is missing or truncated.
  std::set<ValueExtent> suspects;
  std::ranges::copy_if(extents, std::inserter(suspects, suspects.end()), [&](const ValueExtent& extent) {
    const auto file = file_sizes.find(extent.file);
    return file == file_sizes.end() || file->second < extent.offset + extent.size;
  });
  TWINSTORE_TRY_IO(confirm_value_damage(database_, space, suspects));

  std::vector<FileGarbage>& files = garbage_[space] = {};
  for (const auto& [number, size] : file_sizes) {
    if (values.was_logged(space, number)) continue;
    const auto live = std::ranges::equal_range(extents, number, {}, &ValueExtent::file);
    FileGarbage file{.number = number, .size = size};
    if (!live.empty()) file.holes = find_holes(live, size);
    if (!live.empty() && file.holes.empty()) continue;
    const auto usage = measure_value_file(values.get_directory(), space, number);
    TWINSTORE_TRY_IO(usage);
    uint64_t kept_bytes = live.empty() ? 0 : usage->logical_bytes;
    for (const ByteRange& hole : file.holes) kept_bytes -= std::min(kept_bytes, hole.size);
    file.garbage_bytes = usage->used_bytes - std::min(usage->used_bytes, kept_bytes);
    if (file.garbage_bytes != 0 || live.empty()) files.push_back(std::move(file));
  }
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
  return {};
}

Result<> SpaceReclaimer::free_value_garbage(CellSpace space, const FileGarbage& file) {
  ValueCatalog& values = database_.get_values();
  const bool is_removed = file.holes.empty() && database_.run_between_writes([&] {
    return values.remove_file(space, file.number, file.size);
  });
  if (is_removed) {
    const ValueDirectory& directory = values.get_directory();
    TWINSTORE_TRY_IO(directory.disk.remove_file(directory.get_file_path(space, file.number)));
    database_.run_between_writes([&] { values.remove_empty_space(space); });
    // A link that a crash brought back would have holes only where its index has no value.
    released_holes_[file.number].erase(space);
  } else {
    released_holes_[file.number][space] = file.holes.empty() ? find_holes({}, file.size) : file.holes;
  }
  return punch_released_holes(file.number);
}

// A fork that links the file meanwhile starts with the rows of its source, which has released these holes.
Result<> SpaceReclaimer::punch_released_holes(ValueFileNumber number) {
  const ValueCatalog& values = database_.get_values();
  // After a copy of the disk without hard links, each space has its own file of that number.
  std::map<uint64_t, std::vector<CellSpace>> inode_spaces;
  std::map<uint64_t, uint64_t> link_counts;
  for (const CellSpace space : values.list_file_spaces(number)) {
    const Result<FileSize> size = measure_value_file(values.get_directory(), space, number);
    TWINSTORE_TRY_IO(size);
    // The space may be about to link any of these files.
    if (size->link_count == 0) return {};
    inode_spaces[size->inode].push_back(space);
    link_counts[size->inode] = std::max(link_counts[size->inode], size->link_count);
  }
  auto& released = released_holes_.at(number);
  bool is_shared = false;
  for (const auto& [inode, spaces] : inode_spaces) {
    is_shared |= link_counts[inode] > 1;
    std::vector<ByteRange> holes = released[spaces[0]];
    for (const CellSpace space : spaces) holes = intersect_ranges(holes, released[space]);
    // A link that no space has, as in the quarantine, may need any byte.
    if (holes.empty() || link_counts[inode] > spaces.size()) continue;
    const ValueDirectory& directory = values.get_directory();
    TWINSTORE_TRY_IO(directory.disk.punch_holes(directory.get_file_path(spaces[0], number), holes));
  }
  if (!is_shared) released_holes_.erase(number);
  return {};
}

}  // namespace twinstore
