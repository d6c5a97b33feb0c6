#include "storage/cell_recovery.h"

#include <spdlog/spdlog.h>

#include <regex>

#include "storage/cell_ingester.h"
#include "storage/cell_iterator.h"
#include "storage/cell_verification.h"
#include "storage/disk_layout.h"
#include "storage/rocksdb_options.h"
#include "storage/space_reclaimer.h"

namespace twinstore {
namespace {

constexpr size_t kCopyBatchBytes = size_t{256} << 10;
constexpr uint64_t kCapacityBytesPerMarginByte = 64;

std::string get_replacement_directory(const Disk& disk) { return get_cell_directory(disk) += ".new"; }

bool is_data_loss(const auto& result) { return !result && result.error().code == ErrorCode::kDataLoss; }

// Omits the checksums in RocksDB's message, which vary if a block returns other wrong bytes in each read.
std::string identify_damage(const Error& error) {
  static const std::regex checksum_field("(stored|computed|type) = [0-9]+");
  return std::regex_replace(error.message, checksum_field, "");
}

// Returns kDataLoss only if two calls of `attempt` find the same damage. Different damage is kUnavailable.
template <typename Attempt>
auto confirm_data_loss(const Attempt& attempt) -> decltype(attempt()) {
  auto first = attempt();
  if (!is_data_loss(first)) return first;
  auto second = attempt();
  if (!is_data_loss(second) || identify_damage(second.error()) == identify_damage(first.error()))
    return second;
  return make_error(ErrorCode::kUnavailable, "{}", second.error().message);
}

// Discards what RocksDB and the page cache have read from `source`.
Result<> reopen_source(CellDatabase& source) {
  Disk& disk = source.get_values().get_directory().disk;
  for (const CellFile& file : list_cell_files(source)) {
    if (const auto opened = disk.open_file(file.path, FileAccess::kRead))
      (*opened)->evict_pages(0, file.size);
  }
  // Frees the blocks of the files that a failed copy has deleted.
  TWINSTORE_TRY_IO(disk.sync_directory(source.get_directory()));
  const Result<> opened = source.open(CellOpenMode::kReadOnly);
  return opened ? opened : make_error(ErrorCode::kUnavailable, "{}", opened.error().message);
}

// confirm_data_loss() for a function that reads the open `source`. After kUnavailable it may be closed.
template <typename Read>
auto read_source(CellDatabase& source, const Read& read) {
  bool is_retry = false;
  return confirm_data_loss([&]() -> decltype(read()) {
    if (std::exchange(is_retry, true)) TWINSTORE_TRY_IO(reopen_source(source));
    return read();
  });
}

// Compaction of the copy needs some space too.
Result<bool> has_space_for_copy(Disk& disk) {
  const auto cell_bytes = disk.measure_directory(get_cell_directory(disk));
  TWINSTORE_TRY_IO(cell_bytes);
  return disk.measure_free_space().map([&](uint64_t free_bytes) { return free_bytes > *cell_bytes / 4 * 5; });
}

// Exists in a cell directory whose copied volumes are being deleted. Its replacement is then never discarded.
std::string get_incomplete_path(const std::string& directory) { return directory + "/INCOMPLETE"; }

// Fails unless `pending_bytes` fit. Leaves room for the next batch, for the buffers of the open files, and
// for the log segment that the open starts.
Result<> check_copy_space(CellDatabase& target, uint64_t pending_bytes) {
  TWINSTORE_TRY_IO(target.limit_compactions(UINT64_MAX));
  Disk& disk = target.get_values().get_directory().disk;
  const Result<uint64_t> free_bytes = disk.measure_free_space();
  TWINSTORE_TRY_IO(free_bytes);
  const uint64_t capacity_bytes = disk.get_used_bytes() + *free_bytes;
  if (*free_bytes < pending_bytes + (4 * kCopyBatchBytes) + (capacity_bytes / kCapacityBytesPerMarginByte))
    return make_error(ErrorCode::kResourceExhausted, "the disk has only {} free bytes", *free_bytes);
  return {};
}

using StagedGenerations = std::map<CellSpace, CellIngester>;

// Writes the cells of `volume` to files that `target` can ingest. It bypasses the memtables, whose flushes
// and compactions would take space after the check, and need more to free it.
Result<> stage_volume(CellDatabase& source, VolumeId volume, CellDatabase& target,
                      StagedGenerations& generations) {
  const ReadPins::Pin pin(source.get_read_pins());
  CellIterator iterator = source.create_iterator(get_prefix_range(encode_volume_key(kCellKeyTag, volume)));
  while (iterator.is_valid()) {
    const CellSpace space = decode_space(iterator.get_key());
    CellIngester& ingester = generations.try_emplace(space, target, space).first->second;
    ValueReader reader(source.get_values().get_directory(), space);
    for (size_t unchecked_bytes = kCopyBatchBytes;
         iterator.is_valid() && decode_space(iterator.get_key()) == space; iterator.advance()) {
      const std::string_view key = iterator.get_key().substr(kCellKeyPrefixBytes);
      std::string value(iterator.get_value());
      TWINSTORE_TRY_IO(reader.resolve_reference(key, value));
      unchecked_bytes += iterator.get_key().size() + value.size();
      if (unchecked_bytes >= kCopyBatchBytes) {
        TWINSTORE_TRY_IO(check_copy_space(target, value.size()));
        unchecked_bytes = 0;
      }
      TWINSTORE_TRY_IO(ingester.stage_cell({.key = key, .value = value}));
    }
    TWINSTORE_TRY_IO(ingester.sync_staged_cells());
  }
  return convert_status(iterator.get_status());
}

// Deletes the files of `source` that only `copied_volumes` need, and that no read of `other_volumes` opens.
Result<> remove_copied_files(CellDatabase& source, const std::set<VolumeId>& copied_volumes,
                             const std::set<VolumeId>& other_volumes) {
  const ValueDirectory& values = source.get_values().get_directory();
  const auto is_copied = [&](const std::string& key) {
    return key.starts_with(kCellKeyTag) && copied_volumes.contains(decode_space(key).volume);
  };
  std::vector<std::string> paths;
  for (const SortedTable& table : source.list_sorted_tables()) {
    if (is_copied(table.keys.start) && is_copied(table.keys.end) &&
        std::ranges::none_of(other_volumes, [&](VolumeId volume) {
          return table.seek_keys.overlaps(get_prefix_range(encode_volume_key(kCellKeyTag, volume)));
        }))
      paths.push_back(table.path);
  }
  for (const auto& [space, files] : source.get_values().list_files()) {
    if (!copied_volumes.contains(space.volume)) continue;
    for (const auto& [number, size] : files) paths.push_back(values.get_file_path(space, number));
  }
  for (const std::string& path : paths) TWINSTORE_TRY_IO(values.disk.remove_file(path));
  // The file system frees the blocks once the deletion is durable, and the tables are closed.
  TWINSTORE_TRY_IO(values.disk.sync_directory(source.get_directory()));
  return source.open(CellOpenMode::kReadOnly);
}

Result<> discard_volume(CellDatabase& target, VolumeId volume) {
  TWINSTORE_TRY_IO(target.remove_volume_tables(volume));
  const CellMutation removal = VolumeRemoval{volume};
  TWINSTORE_TRY_IO(target.write({&removal, 1}));
  return SpaceReclaimer(target).reclaim_space(0).map([](Duration) {});
}

// Returns whether `target` has the whole volume.
Result<bool> try_copy_volume(CellDatabase& source, VolumeId volume, CellDatabase& target) {
  const Result<std::optional<VolumeHeader>> header = target.read_header(volume);
  TWINSTORE_TRY_IO(header);
  if (*header && !(*header)->header.empty()) {
    if ((*header)->applied_index > 0) return true;
    // An operator has moved the quarantine back, and the volume's rebuild has not finished.
    const auto original = read_source(source, [&] { return source.read_header(volume); });
    if (!is_data_loss(original)) TWINSTORE_TRY_IO(original);
    if (!original || !*original) return false;
    if ((*original)->applied_index == 0) return true;
  }
  if (*header) TWINSTORE_TRY_IO(discard_volume(target, volume));
  const Result<> copied = read_source(source, [&]() -> Result<> {
    Result<> result = copy_volume(source, volume, target);
    if (result) return {};
    const Result<std::optional<VolumeHeader>> partial_header = target.read_header(volume);
    if (partial_header && !*partial_header) return result;
    // The volume is readable and fits, so the error is that of `target`. The next open repeats the copy.
    return make_error(ErrorCode::kUnavailable, "{}", result.error().message);
  });
  if (copied || (!is_data_loss(copied) && copied.error().code != ErrorCode::kResourceExhausted))
    return copied.map([] { return true; });
  spdlog::error("volume {} in {} {}: {}", volume, source.get_directory(),
                is_data_loss(copied) ? "is not readable" : "has no space for a copy", copied.error().message);
  return false;
}

Result<> copy_readable_volumes(Disk& disk, const CellDatabaseOptions& options, std::set<VolumeId> volumes,
                               CellDatabase& target) {
  const std::string directory = get_cell_directory(disk);
  CellDatabase source(disk, directory, options);
  const Result<> opened = confirm_data_loss([&] { return source.open(CellOpenMode::kReadOnly); });
  if (is_data_loss(opened)) {
    spdlog::error("no volume of {} is readable: {}", directory, opened.error().message);
    return {};
  }
  TWINSTORE_TRY_IO(opened);
  const Result<bool> has_space = has_space_for_copy(disk);
  TWINSTORE_TRY_IO(has_space);
  if (!*has_space) TWINSTORE_TRY_IO(disk.replace_file(get_incomplete_path(directory), ""));
  const Result<VolumeHeaders> headers = read_source(source, [&] { return source.read_headers(); });
  if (!is_data_loss(headers)) TWINSTORE_TRY_IO(headers);
  for (const auto& [id, header] : headers.value_or(VolumeHeaders())) volumes.insert(id);
  std::set<VolumeId> copied_volumes;
  for (const VolumeId volume : std::set(volumes)) {
    const Result<bool> is_copied = try_copy_volume(source, volume, target);
    TWINSTORE_TRY_IO(is_copied);
    if (!*is_copied || *has_space) continue;
    copied_volumes.insert(volumes.extract(volume));
    TWINSTORE_TRY_IO(remove_copied_files(source, copied_volumes, volumes));
  }
  TWINSTORE_TRY_IO(target.flush());
  return {};
}

// Continues the replacement of an incomplete directory. A damaged replacement is quarantined.
Result<> open_replacement(Disk& disk, CellDatabase& replacement,
                          const std::filesystem::path& quarantine_directory) {
  const std::filesystem::path directory = replacement.get_directory();
  const Result<bool> exists = disk.has_path(directory);
  TWINSTORE_TRY_IO(exists);
  if (*exists) {
    const auto reclaimed = confirm_data_loss([&]() -> Result<Duration> {
      TWINSTORE_TRY_IO(open_cells(replacement, CellOpenMode::kExisting, {.verify_checksums = true}));
      // An interrupted copy may have left value files.
      return SpaceReclaimer(replacement).reclaim_space(0);
    });
    if (!is_data_loss(reclaimed)) return reclaimed.map([](Duration) {});
    replacement.close();
    TWINSTORE_TRY_IO(disk.create_directory(quarantine_directory));
    TWINSTORE_TRY_IO(disk.rename_file(directory, quarantine_directory / directory.filename()));
  }
  return replacement.open(CellOpenMode::kCreate);
}

}  // namespace

Result<> copy_volume(CellDatabase& source, VolumeId volume, CellDatabase& target) {
  const Result<std::optional<VolumeHeader>> header = source.read_header(volume);
  TWINSTORE_TRY_IO(header);
  if (!*header) return {};
  StagedGenerations generations;
  TWINSTORE_TRY_IO(stage_volume(source, volume, target, generations));
  TWINSTORE_TRY_IO(check_copy_space(target, (*header)->header.size()));
  const auto write_header = [&](std::string contents) -> Result<> {
    const CellMutation batch = StoreBatch{
        .space = {volume}, .header = std::move(contents), .applied_index = (*header)->applied_index};
    TWINSTORE_TRY_IO(target.write({&batch, 1}));
    return target.flush().map([](uint64_t) {});
  };
  if (!generations.empty()) TWINSTORE_TRY_IO(write_header(""));
  for (auto& [space, ingester] : generations) {
    while (ingester.has_staged_files()) {
      TWINSTORE_TRY_IO(ingester.ingest_staged_files());
      TWINSTORE_TRY_IO(target.limit_compactions(UINT64_MAX));
    }
  }
  return write_header((*header)->header);
}

Result<> check_cells(CellDatabase& database, CellChecks checks) {
  const Result<bool> is_incomplete =
      database.get_values().get_directory().disk.has_path(get_incomplete_path(database.get_directory()));
  TWINSTORE_TRY_IO(is_incomplete);
  if (*is_incomplete)
    return make_error(ErrorCode::kDataLoss, "the replacement of damaged cells is unfinished");
  if (database.get_sequence() < checks.min_sequence) {
    return make_error(ErrorCode::kDataLoss, "the cells end at sequence number {}, but {} was durable",
                      database.get_sequence(), checks.min_sequence);
  }
  return checks.verify_checksums ? verify_all_cells(database) : Result<>();
}

Result<VolumeHeaders> open_cells(CellDatabase& database, CellOpenMode mode, CellChecks checks) {
  return confirm_data_loss([&]() -> Result<VolumeHeaders> {
    // A read-only database starts no compaction and deletes no file.
    if (mode == CellOpenMode::kExisting) {
      TWINSTORE_TRY_IO(database.open(CellOpenMode::kReadOnly));
      TWINSTORE_TRY_IO(check_cells(database, checks));
    }
    TWINSTORE_TRY_IO(database.open(mode));
    return database.read_headers();
  });
}

Result<> replace_damaged_cells(Disk& disk, const CellDatabaseOptions& options, std::set<VolumeId> volumes,
                               const std::filesystem::path& quarantine_directory) {
  const std::filesystem::path directory = get_cell_directory(disk);
  const Result<bool> has_cells = disk.has_path(directory);
  TWINSTORE_TRY_IO(has_cells);
  // resolve_cell_replacement() takes a replacement without an original as complete.
  if (!*has_cells) return CellDatabase(disk, directory, options).open(CellOpenMode::kCreate);
  {
    CellDatabase replacement(disk, get_replacement_directory(disk), options);
    TWINSTORE_TRY_IO(open_replacement(disk, replacement, quarantine_directory));
    TWINSTORE_TRY_IO(copy_readable_volumes(disk, options, std::move(volumes), replacement));
  }
  TWINSTORE_TRY_IO(disk.create_directory(quarantine_directory));
  TWINSTORE_TRY_IO(disk.rename_file(directory, quarantine_directory / directory.filename()));
  TWINSTORE_TRY_IO(disk.sync_directory(quarantine_directory));
  spdlog::error("the damaged cells are kept in {} until an operator removes them",
                quarantine_directory.string());
  return resolve_cell_replacement(disk);
}

Result<> resolve_cell_replacement(Disk& disk) {
  const std::string replacement = get_replacement_directory(disk);
  const Result<bool> has_replacement = disk.has_path(replacement);
  TWINSTORE_TRY_IO(has_replacement);
  if (!*has_replacement) return {};
  const Result<bool> has_original = disk.has_path(get_cell_directory(disk));
  TWINSTORE_TRY_IO(has_original);
  const Result<bool> is_incomplete = disk.has_path(get_incomplete_path(get_cell_directory(disk)));
  if (is_incomplete.value_or(true)) return is_incomplete.map([](bool) {});
  // While the original is complete, the replacement holds nothing but a partial copy of it.
  TWINSTORE_TRY_IO(*has_original ? disk.remove_directory(replacement)
                                 : disk.rename_file(replacement, get_cell_directory(disk)));
  return disk.sync_directory(disk.get_directory());
}

}  // namespace twinstore
