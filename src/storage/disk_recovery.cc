#include "storage/disk_recovery.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/uuid/random_generator.hpp>
#include <boost/uuid/uuid_io.hpp>

#include "storage/disk_layout.h"
#include "storage/log_recovery.h"

namespace twinstore {
namespace {

using Headers = std::map<VolumeId, VolumeHeader>;

// Fails with kDataLoss only if two attempts find the same damage: a transient read error must not
// discard the cells.
Result<Headers> open_cells(CellDatabase& database, CellOpenMode mode, bool is_suspect) {
  const auto attempt_open = [&]() -> Result<Headers> {
    database.close();
    TWINSTORE_TRY_IO(database.open(mode));
    if (is_suspect) TWINSTORE_TRY_IO(database.verify_checksums());
    return database.read_headers();
  };
  auto first = attempt_open();
  if (first || first.error().code != ErrorCode::kDataLoss) return first;
  auto second = attempt_open();
  if (second || second.error().message == first.error().message) return second;
  return make_error(ErrorCode::kUnavailable, "{}", second.error().message);
}

// The damaged cells are kept for manual salvage, in place of any that were set aside earlier.
Result<> replace_cells(Disk& disk, CellDatabase& database) {
  database.close();
  const std::string directory = get_cell_directory(disk);
  if (disk.list_directory(directory)) {
    TWINSTORE_TRY_IO(disk.remove_directory(directory + ".damaged"));
    TWINSTORE_TRY_IO(disk.rename_file(directory, directory + ".damaged"));
  }
  return database.open(CellOpenMode::kCreate);
}

// Deleting a file or replacing the cells would hide the damage from the next recovery, so the manifest
// with the new UUID is written first.
Result<> write_manifest(Disk& disk, RecoveredLog& log) {
  for (const SegmentId segment : log.replayed_segments) {
    TWINSTORE_TRY_IO(
        disk.open_file(get_segment_path(disk, segment), FileAccess::kRead).and_then([](const auto& file) {
          return file->sync();
        }));
  }
  if (log.catalog.uuid.empty() || !log.damage.empty()) {
    log.catalog.uuid = to_string(boost::uuids::random_generator()());
  }
  if (!log.damage.empty()) {
    spdlog::error("disk {} lost synced data and has the new UUID {}; {} findings, the first: {}",
                  disk.get_directory().string(), log.catalog.uuid, log.damage.size(), log.damage.front());
  }
  return disk.replace_file(get_manifest_path(disk), encode_manifest(log.catalog));
}

Result<std::shared_ptr<SegmentWriter>> open_writer(Disk& disk, RecoveredLog& log) {
  auto& segment_ends = log.catalog.segment_ends;
  if (log.is_last_segment_usable) {
    return SegmentWriter::open(disk, segment_ends.rbegin()->first, segment_ends.rbegin()->second);
  }
  const SegmentId segment = segment_ends.empty() ? 1 : segment_ends.rbegin()->first + 1;
  TWINSTORE_TRY_IO(disk.create_directory(get_log_directory(disk)));
  auto writer = SegmentWriter::create(disk, segment, kMinSegmentBytes);
  TWINSTORE_TRY_IO(writer);
  // The manifest must name the segment, so that its loss is noticed.
  segment_ends[segment] = kFirstFrameOffset;
  TWINSTORE_TRY_IO(disk.replace_file(get_manifest_path(disk), encode_manifest(log.catalog)));
  return writer;
}

}  // namespace

Result<std::unique_ptr<DiskFile>> lock_disk(Disk& disk) {
  auto directory = disk.open_file(disk.get_directory(), FileAccess::kDirectory);
  TWINSTORE_TRY_IO(directory);
  TWINSTORE_TRY_IO((*directory)->lock_exclusively());
  return directory;
}

Result<RecoveredDisk> recover_disk(Disk& disk, CellDatabaseOptions options) {
  TWINSTORE_TRY_IO(disk.create_directory(disk.get_directory()));
  auto directory_lock = lock_disk(disk);
  TWINSTORE_TRY_IO(directory_lock);
  const auto file_system_bytes = disk.measure_usage();
  TWINSTORE_TRY_IO(file_system_bytes);
  auto log = recover_log(disk, LogVerification::kSuspectSegments);
  TWINSTORE_TRY_IO(log);

  const std::string suspect_path = get_suspect_path(get_cell_directory(disk));
  const auto database = std::make_shared<CellDatabase>(disk, std::move(options));
  const bool is_suspect = disk.open_file(suspect_path, FileAccess::kRead).has_value();
  auto headers = open_cells(
      *database, log->catalog.uuid.empty() ? CellOpenMode::kCreate : CellOpenMode::kExisting, is_suspect);
  if (!headers) {
    if (headers.error().code != ErrorCode::kDataLoss) return tl::unexpected(headers.error());
    log->damage.push_back(headers.error().message);
  }

  TWINSTORE_TRY_IO(write_manifest(disk, *log));
  if (!headers) TWINSTORE_TRY_IO(replace_cells(disk, *database));
  if (is_suspect) log->obsolete_paths.push_back(suspect_path);
  for (const std::string& path : log->obsolete_paths) TWINSTORE_TRY_IO(disk.remove_file(path));
  auto writer = open_writer(disk, *log);
  TWINSTORE_TRY_IO(writer);
  return RecoveredDisk{.directory_lock = std::move(*directory_lock),
                       .catalog = std::move(log->catalog),
                       .writer = std::move(*writer),
                       .database = database,
                       .headers = std::move(headers).value_or(Headers()),
                       .file_system_bytes = *file_system_bytes};
}

}  // namespace twinstore
