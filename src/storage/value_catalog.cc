#include "storage/value_catalog.h"

#include <algorithm>
#include <ranges>

#include "storage/disk_layout.h"
#include "storage/log_format.h"

namespace twinstore {
namespace {

constexpr std::string_view kTemporarySuffix = ".tmp";
constexpr size_t kMaxSampleCount = 128;

}  // namespace

void ValueIndexSummary::add_entry(std::string_view key, const ValueExtent& extent) {
  if (extents.size() % sample_interval == 0) {
    if (sample_keys.size() == kMaxSampleCount) {
      for (size_t index = 1; index < kMaxSampleCount / 2; ++index)
        sample_keys[index] = sample_keys[2 * index];
      sample_keys.resize(kMaxSampleCount / 2);
      sample_interval *= 2;
    }
    sample_keys.emplace_back(key);
  }
  extents.push_back(extent);
  key_hashes.push_back(compute_checksum(key));
}

Result<> ValueCatalog::load(const std::vector<CellSpace>& indexed_spaces) {
  std::map<CellSpace, Space> spaces;
  for (const CellSpace space : indexed_spaces) spaces.try_emplace(space);
  const auto names = directory_.disk.list_directory(directory_.path);
  if (!names && names.error().code != ErrorCode::kNotFound) return tl::unexpected(names.error());
  ValueFileNumber last_number = 0;
  for (const std::string& name : names.value_or(std::vector<std::string>())) {
    const auto id = parse_value_file_name(name);
    if (!id) continue;
    const auto size = directory_.disk.measure_file(directory_.path + '/' + name);
    TWINSTORE_TRY_IO(size);
    spaces[id->first].file_sizes[id->second] = size->logical_bytes;
    spaces[id->first].scanned_bytes += size->used_bytes;
    if (id->second < kFirstLoggedValueFile) last_number = std::max(last_number, id->second);
  }
  for (auto& [id, space] : spaces) space.filter = RebuiltFilter();
  const std::lock_guard lock(mutex_);
  spaces_ = std::move(spaces);
  last_number_ = last_number;
  return {};
}

Result<> ValueCatalog::remove_temporary_files() {
  const auto names = directory_.disk.list_directory(directory_.path);
  TWINSTORE_TRY_IO(names);
  for (const std::string& name : *names) {
    if (name.ends_with(kTemporarySuffix) && name != kVerifiedValuesName)
      TWINSTORE_TRY_IO(directory_.disk.remove_file(directory_.path + '/' + name));
  }
  return {};
}

std::string ValueCatalog::reserve_temporary_path() {
  return fmt::format("{}/{:06}{}", directory_.path, reserve_number(), kTemporarySuffix);
}

ValueFileNumber ValueCatalog::reserve_number() {
  const std::lock_guard lock(mutex_);
  return ++last_number_;
}

Result<ValueWriter> ValueCatalog::open_writer(CellSpace space) {
  std::unique_lock lock(mutex_);
  Space& state = spaces_[space];
  const bool is_new = state.active_file == 0 || state.file_sizes[state.active_file] >= kMaxValueFileBytes;
  if (is_new) state.active_file = ++last_number_;
  const ValueFileNumber number = state.active_file;
  const uint64_t size = is_new ? 0 : state.file_sizes[number];
  lock.unlock();
  auto writer =
      ValueWriter::open(directory_, space, number, is_new ? FileAccess::kCreate : FileAccess::kUpdate);
  if (is_new || (writer ? writer->get_size() == size : writer.error().code != ErrorCode::kNotFound))
    return writer;
  // The file is missing or truncated.
  lock.lock();
  spaces_[space].active_file = 0;
  lock.unlock();
  return open_writer(space);
}

void ValueCatalog::add_values(CellSpace space, const ValueWriter& writer, uint64_t value_bytes,
                              std::span<const uint64_t> key_hashes) {
  const std::lock_guard lock(mutex_);
  Space& state = spaces_[space];
  state.file_sizes[writer.get_number()] = writer.get_size();
  state.added_bytes += value_bytes;
  state.filter.add_hashes(key_hashes);
}

Result<bool> ValueCatalog::try_link_file(CellSpace space, ValueFileNumber number) {
  {
    const std::lock_guard lock(mutex_);
    const auto state = spaces_.find(space);
    if (state != spaces_.end() && state->second.adopted_files.contains(number)) return true;
  }
  Disk& disk = directory_.disk;
  const std::string source = get_log_value_directory(disk).get_file_path({space.volume}, number);
  const std::string target = directory_.get_file_path(space, number);
  Result<bool> is_linked = disk.measure_file(source).and_then([&](FileSize logged) -> Result<bool> {
    const Result<FileSize> existing = disk.measure_file(target);
    if (existing || existing.error().code != ErrorCode::kNotFound)
      return existing.map([&](FileSize own) { return own.inode == logged.inode; });
    // Each generation punches holes wherever its own index has no value.
    if (logged.link_count > 1) return false;
    return disk.link_file(source, target).map([] { return true; });
  });
  if (!is_linked && is_linked.error().code == ErrorCode::kNotFound) return false;
  if (is_linked.value_or(false)) TWINSTORE_TRY_IO(disk.sync_directory(directory_.path));
  return is_linked;
}

Result<std::optional<ValueExtent>> ValueCatalog::try_adopt(CellSpace space, std::string_view key,
                                                           std::string_view cell) {
  std::optional<ValueExtent> extent = log_index_.find_cell(space.volume, cell);
  if (!extent) return std::nullopt;
  const Result<bool> is_linked = try_link_file(space, extent->file);
  TWINSTORE_TRY_IO(is_linked);
  if (!*is_linked) return std::nullopt;
  extent->checksum = compute_checksum(cell);
  const uint64_t key_hash = compute_checksum(key);
  const std::lock_guard lock(mutex_);
  Space& state = spaces_[space];
  state.adopted_files.insert(extent->file);
  uint64_t& size = state.file_sizes[extent->file];
  size = std::max(size, extent->offset + extent->size);
  if (extent->version == 0) {
    state.staged_files[key_hash] = extent->file;
  } else {
    state.added_bytes += cell.size();
    state.filter.add_hashes({&key_hash, 1});
  }
  state.needs_scan |= !log_index_.has_file(extent->file);
  return extent;
}

Result<> ValueCatalog::release_logged_file(VolumeId volume, ValueFileNumber number, uint64_t size) {
  // First, because the scans that follow free nothing in a file with this link.
  Disk& disk = directory_.disk;
  TWINSTORE_TRY_IO(disk.remove_file(get_log_value_directory(disk).get_file_path({volume}, number)));
  const std::lock_guard lock(mutex_);
  log_index_.remove_file(number);
  // A fork may have given the file to another volume too.
  for (auto& [id, state] : spaces_) {
    const auto file = state.file_sizes.find(number);
    if (file == state.file_sizes.end()) continue;
    file->second = std::max(file->second, size);
    state.needs_scan = true;
  }
  return {};
}

bool ValueCatalog::was_logged(CellSpace space, ValueFileNumber number) const {
  const std::lock_guard lock(mutex_);
  return spaces_.at(space).logged_files.contains(number);
}

bool ValueCatalog::can_inherit_values(CellSpace space) const {
  const std::lock_guard lock(mutex_);
  const auto state = spaces_.find(space);
  return state == spaces_.end() || !state->second.was_scanned;
}

Result<> ValueCatalog::inherit_values(CellSpace source, CellSpace target, const InheritedValues& values) {
  {
    const std::lock_guard lock(mutex_);
    Space& source_state = spaces_[source];
    Space& state = spaces_[target];
    for (const auto& [number, size] : source_state.file_sizes) {
      if (values.files.contains(number)) state.file_sizes[number] = size;
    }
    // A file that several spaces link never grows, unless the log appends to it.
    source_state.active_file = 0;
    state.added_bytes += values.byte_count;
    state.filter.add_hashes(values.key_hashes);
    state.needs_scan = true;
  }
  for (const ValueFileNumber number : values.files) TWINSTORE_TRY_IO(link_file(source, target, number));
  return directory_.disk.sync_directory(directory_.path);
}

Result<> ValueCatalog::link_file(CellSpace source, CellSpace target, ValueFileNumber number) const {
  Disk& disk = directory_.disk;
  const std::string source_path = directory_.get_file_path(source, number);
  const std::string target_path = directory_.get_file_path(target, number);
  const Result<FileSize> file = disk.measure_file(source_path);
  if (!file && file.error().code == ErrorCode::kNotFound) return {};
  TWINSTORE_TRY_IO(file);
  if (const Result<FileSize> existing = disk.measure_file(target_path)) {
    if (existing->inode == file->inode) return {};
    TWINSTORE_TRY_IO(disk.remove_file(target_path));
  }
  return disk.link_file(source_path, target_path);
}

ValueFinding ValueCatalog::add_placeholder(CellSpace space, std::string_view key, const ValueExtent& extent) {
  const uint64_t key_hash = compute_checksum(key);
  const std::lock_guard lock(mutex_);
  Space& state = spaces_[space];
  state.added_bytes += extent.size;
  state.filter.add_hashes({&key_hash, 1});
  return {space.volume, std::string(key), extent, "it was damaged in the source of this copy"};
}

bool ValueCatalog::has_values(CellSpace space) const {
  const std::lock_guard lock(mutex_);
  return spaces_.contains(space);
}

bool ValueCatalog::release_key(CellSpace space, std::string_view key) {
  const uint64_t hash = compute_checksum(key);
  const std::lock_guard lock(mutex_);
  const auto state = spaces_.find(space);
  if (state == spaces_.end()) return false;
  // Each upload deletes a staged cell. The release of its file starts a scan anyway.
  if (const auto staged = state->second.staged_files.extract(hash)) {
    state->second.needs_scan |= !log_index_.has_file(staged.mapped());
    return true;
  }
  if (!state->second.filter.may_contain(hash)) return false;
  state->second.needs_scan = true;
  return true;
}

uint64_t ValueCatalog::release_range(VolumeId volume, std::optional<uint32_t> generation) {
  const std::lock_guard lock(mutex_);
  const auto first = spaces_.lower_bound({volume, generation.value_or(0)});
  const auto last = spaces_.upper_bound({volume, generation.value_or(UINT32_MAX)});
  uint64_t bytes = 0;
  for (auto state = first; state != last; ++state) {
    state->second.needs_scan = true;
    bytes += std::exchange(state->second.scanned_bytes, 0) + std::exchange(state->second.added_bytes, 0);
  }
  return bytes;
}

std::vector<CellSpace> ValueCatalog::list_changed_spaces() const {
  const std::lock_guard lock(mutex_);
  std::vector<CellSpace> changed;
  for (const auto& [id, space] : spaces_) {
    if (space.needs_scan || space.filter.needs_rebuild()) changed.push_back(id);
  }
  return changed;
}

ValueFileSizes ValueCatalog::begin_index_scan(CellSpace space) {
  const std::lock_guard lock(mutex_);
  Space& state = spaces_[space];
  state.needs_scan = false;
  state.was_scanned = true;
  state.filter.begin_rebuild();
  state.scanned_bytes += std::exchange(state.added_bytes, 0);
  state.logged_files.clear();
  for (const auto& [number, size] : state.file_sizes) {
    if (log_index_.has_file(number)) state.logged_files.insert(number);
  }
  return state.file_sizes;
}

void ValueCatalog::finish_index_scan(CellSpace space, const ValueIndexSummary& summary) {
  KeyFilter filter = create_growing_filter(summary.key_hashes);
  uint64_t live_bytes = 0;
  for (const ValueExtent& extent : summary.extents) live_bytes += extent.size;

  const std::lock_guard lock(mutex_);
  Space& state = spaces_.at(space);
  state.filter.finish_rebuild(std::move(filter));
  state.scanned_bytes = live_bytes;
  state.sample_keys = summary.sample_keys;
}

bool ValueCatalog::remove_file(CellSpace space, ValueFileNumber number, uint64_t size) {
  const std::lock_guard lock(mutex_);
  Space& state = spaces_.at(space);
  if (state.file_sizes.at(number) != size) return false;
  state.file_sizes.erase(number);
  state.adopted_files.erase(number);
  if (state.active_file == number) state.active_file = 0;
  return true;
}

void ValueCatalog::remove_empty_space(CellSpace space) {
  const std::lock_guard lock(mutex_);
  const Space& state = spaces_.at(space);
  // Its index may still list values whose files are missing.
  if (state.file_sizes.empty() && state.scanned_bytes + state.added_bytes == 0) spaces_.erase(space);
}

std::vector<CellSpace> ValueCatalog::list_spaces() const {
  const std::lock_guard lock(mutex_);
  const auto ids = std::views::keys(spaces_);
  return {ids.begin(), ids.end()};
}

std::map<CellSpace, ValueFileSizes> ValueCatalog::list_files() const {
  const std::lock_guard lock(mutex_);
  std::map<CellSpace, ValueFileSizes> files;
  for (const auto& [id, space] : spaces_) files[id] = space.file_sizes;
  return files;
}

uint64_t ValueCatalog::estimate_bytes(CellSpace space, std::string_view start_key) const {
  const std::lock_guard lock(mutex_);
  const auto found = spaces_.find(space);
  if (found == spaces_.end()) return 0;
  const std::vector<std::string>& keys = found->second.sample_keys;
  const uint64_t bytes = found->second.scanned_bytes + found->second.added_bytes;
  return keys.empty() ? bytes
                      : bytes * (keys.end() - std::ranges::lower_bound(keys, start_key)) / keys.size();
}

uint64_t ValueCatalog::estimate_volume_bytes(VolumeId volume) const {
  const std::lock_guard lock(mutex_);
  uint64_t bytes = 0;
  for (auto item = spaces_.lower_bound({volume, 0}); item != spaces_.end() && item->first.volume == volume;
       ++item)
    bytes += item->second.scanned_bytes + item->second.added_bytes;
  return bytes;
}

}  // namespace twinstore
