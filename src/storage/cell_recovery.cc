#include "storage/cell_recovery.h"

#include <spdlog/spdlog.h>

#include "storage/cell_iterator.h"
#include "storage/cell_verification.h"
#include "storage/disk_layout.h"
#include "storage/rocksdb_options.h"

namespace twinstore {
namespace {

constexpr size_t kCopyBatchBytes = size_t{1} << 20;

std::string get_replacement_directory(const Disk& disk) { return get_cell_directory(disk) += ".new"; }

bool is_data_loss(const auto& result) { return !result && result.error().code == ErrorCode::kDataLoss; }

// Compaction of the copy needs some space too.
Result<bool> has_space_for_copy(Disk& disk) {
  const auto cell_bytes = disk.measure_directory(get_cell_directory(disk));
  TWINSTORE_TRY_IO(cell_bytes);
  return disk.measure_free_space().map([&](uint64_t free_bytes) { return free_bytes > *cell_bytes / 4 * 5; });
}

Result<> copy_readable_volumes(Disk& disk, const CellDatabaseOptions& options, std::set<VolumeId> volumes,
                               CellDatabase& target) {
  const std::string directory = get_cell_directory(disk);
  CellDatabase source(disk, directory, options);
  const Result<> opened = source.open(CellOpenMode::kReadOnly);
  if (is_data_loss(opened)) {
    spdlog::error("no volume of {} is readable: {}", directory, opened.error().message);
    return {};
  }
  TWINSTORE_TRY_IO(opened);
  const Result<bool> has_space = has_space_for_copy(disk);
  TWINSTORE_TRY_IO(has_space);
  if (!*has_space) {
    spdlog::error("the disk has no space to copy the readable volumes of {}", directory);
    return {};
  }
  for (const auto& [id, header] : source.read_headers().value_or(VolumeHeaders())) volumes.insert(id);
  for (const VolumeId volume : volumes) {
    const Result<> copied = copy_volume(source, volume, target);
    if (is_data_loss(copied)) {
      spdlog::error("volume {} in {} is not readable: {}", volume, directory, copied.error().message);
      const CellMutation removal = VolumeRemoval{volume};
      TWINSTORE_TRY_IO(target.write({&removal, 1}));
    } else {
      TWINSTORE_TRY_IO(copied);
    }
  }
  TWINSTORE_TRY_IO(target.flush());
  return {};
}

}  // namespace

Result<> copy_volume(CellDatabase& source, VolumeId volume, CellDatabase& target) {
  const Result<std::optional<VolumeHeader>> header = source.read_header(volume);
  TWINSTORE_TRY_IO(header);
  if (!*header) return {};
  const ReadPins::Pin pin(source.get_read_pins());
  CellIterator iterator = source.create_iterator(get_prefix_range(encode_volume_key(kCellKeyTag, volume)));
  do {
    const CellSpace space = iterator.is_valid() ? decode_space(iterator.get_key()) : CellSpace{volume};
    ValueReader reader(source.get_values().get_directory(), space);
    const auto cells = std::make_shared<CellMap>();
    for (size_t bytes = 0;
         bytes < kCopyBatchBytes && iterator.is_valid() && decode_space(iterator.get_key()) == space;
         iterator.advance()) {
      std::string key(iterator.get_key().substr(kCellKeyPrefixBytes));
      std::string value(iterator.get_value());
      TWINSTORE_TRY_IO(reader.resolve_reference(key, value));
      bytes += key.size() + value.size();
      cells->emplace(std::move(key), std::move(value));
    }
    const CellMutation batch = StoreBatch{.space = space,
                                          .cells = cells,
                                          .header = (*header)->header,
                                          .applied_index = (*header)->applied_index};
    TWINSTORE_TRY_IO(target.write({&batch, 1}));
  } while (iterator.is_valid());
  return convert_status(iterator.get_status());
}

Result<> check_cells(CellDatabase& database, CellChecks checks) {
  if (database.get_sequence() < checks.min_sequence) {
    return make_error(ErrorCode::kDataLoss, "the cells end at sequence number {}, but {} was durable",
                      database.get_sequence(), checks.min_sequence);
  }
  return checks.verify_checksums ? verify_all_cells(database) : Result<>();
}

Result<VolumeHeaders> open_cells(CellDatabase& database, CellOpenMode mode, CellChecks checks) {
  const auto attempt_open = [&]() -> Result<VolumeHeaders> {
    // A read-only database starts no compaction and deletes no file.
    if (mode == CellOpenMode::kExisting) {
      TWINSTORE_TRY_IO(database.open(CellOpenMode::kReadOnly));
      TWINSTORE_TRY_IO(check_cells(database, checks));
    }
    TWINSTORE_TRY_IO(database.open(mode));
    return database.read_headers();
  };
  auto first = attempt_open();
  if (!is_data_loss(first)) return first;
  auto second = attempt_open();
  if (second || second.error().message == first.error().message) return second;
  return make_error(ErrorCode::kUnavailable, "{}", second.error().message);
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
    TWINSTORE_TRY_IO(replacement.open(CellOpenMode::kCreate));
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
  // While the original exists, the replacement holds nothing but a partial copy of it.
  TWINSTORE_TRY_IO(*has_original ? disk.remove_directory(replacement)
                                 : disk.rename_file(replacement, get_cell_directory(disk)));
  return disk.sync_directory(disk.get_directory());
}

}  // namespace twinstore
