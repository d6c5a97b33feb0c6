#include "storage/disk_recovery.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/uuid/random_generator.hpp>
#include <boost/uuid/uuid_io.hpp>

#include "storage/cell_recovery.h"
#include "storage/disk_layout.h"
#include "storage/identity_files.h"
#include "storage/log_recovery.h"
#include "storage/space_reserve.h"
#include "storage/value_audit.h"
#include "upgrade/storage/cell_replacement.h"

namespace twinstore {
namespace {

// A hard link keeps each segment after recovery has removed it from the log directory.
Result<> quarantine_segments(Disk& disk, const RecoveredLog& log) {
  if (log.unusable_segments.empty()) return {};
  const std::filesystem::path directory = get_quarantine_directory(disk) / log.catalog.uuid;
  TWINSTORE_TRY_IO(disk.create_directory(directory));
  for (const SegmentId segment : log.unusable_segments) {
    TWINSTORE_TRY_IO(disk.link_file(get_segment_path(disk, segment), directory / get_segment_name(segment)));
  }
  return disk.sync_directory(directory);
}

// Deleting a file or quarantining cells would hide the damage from the next recovery, so the manifest
// with the new UUID is written first.
Result<> write_manifest(Disk& disk, RecoveredLog& log, const std::string& new_uuid) {
  for (const SegmentId segment : log.replayed_segments) {
    TWINSTORE_TRY_IO(
        disk.open_file(get_segment_path(disk, segment), FileAccess::kRead).and_then([](const auto& file) {
          return file->sync();
        }));
  }
  if (!log.catalog.uuid.empty()) TWINSTORE_TRY_IO(record_uuid(disk, log.catalog.uuid));
  if (log.catalog.uuid.empty() || !log.damage.empty()) {
    log.catalog.uuid = new_uuid;
    TWINSTORE_TRY_IO(record_uuid(disk, log.catalog.uuid));
  }
  if (!log.damage.empty()) {
    spdlog::error("disk {} lost synced data and has the new UUID {}; {} findings, the first: {}",
                  disk.get_directory().string(), log.catalog.uuid, log.damage.size(), log.damage.front());
    TWINSTORE_TRY_IO(disk.create_directory(get_quarantine_directory(disk)));
    TWINSTORE_TRY_IO(quarantine_segments(disk, log));
    TWINSTORE_TRY_IO(disk.remove_file(get_verification_path(disk)));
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

Result<RecoveredDisk> recover_disk(Disk& disk, const DiskClaim& claim, const CellDatabaseOptions& options) {
  TWINSTORE_TRY_IO(disk.pin_directory());
  // Before locking too, so that a slot that names another disk's directory never locks that disk out.
  TWINSTORE_TRY_IO(read_disk_identity(disk).and_then(claim.check_identity));
  auto directory_lock = lock_disk(disk);
  TWINSTORE_TRY_IO(directory_lock);
  Result<DiskIdentity> identity = read_disk_identity(disk);
  TWINSTORE_TRY_IO(identity.and_then(claim.check_identity));
  TWINSTORE_TRY_IO(disk.measure_usage());
  auto log = recover_log(disk, LogVerification::kSuspectSegments);
  TWINSTORE_TRY_IO(log);

  // A segment whose creation ran out of space holds all that was left.
  for (const std::string& path : log->unused_paths) TWINSTORE_TRY_IO(disk.remove_file(path));
  TWINSTORE_TRY_IO(release_reserve_if_full(disk));
  const std::string new_uuid = to_string(boost::uuids::random_generator()());
  if (!identity->has_data) {
    TWINSTORE_TRY_IO(remove_recorded_uuids(disk, *identity));
    // Before any data, so that an interrupted format is not mistaken for damaged data of disk format 3.
    TWINSTORE_TRY_IO(record_uuid(disk, new_uuid));
  }
  TWINSTORE_TRY_IO(write_label(disk, claim.label));
  auto incarnations = store_incarnation(disk, claim);
  TWINSTORE_TRY_IO(incarnations);
  TWINSTORE_TRY_IO(resolve_cell_replacement(disk));
  const std::string suspect_path = get_suspect_path(get_cell_directory(disk));
  const Result<bool> is_suspect = disk.has_path(suspect_path);
  TWINSTORE_TRY_IO(is_suspect);
  // Damage is rarely confined to one file. Each file found later would fail the disk again, and restart
  // the rebuilds on it.
  const bool verifies_all_files = *is_suspect || !log->damage.empty();
  if (verifies_all_files) log = recover_log(disk, LogVerification::kAllSegments);
  TWINSTORE_TRY_IO(log);
  if (verifies_all_files) TWINSTORE_TRY_IO(verify_logged_values(disk, *log));
  auto value_files = list_logged_value_files(disk, log->catalog);
  TWINSTORE_TRY_IO(value_files);
  const auto database = std::make_shared<CellDatabase>(disk, get_cell_directory(disk), options);
  if (log->catalog.uuid.empty()) TWINSTORE_TRY_IO(format_cells(*database));
  auto cells = survey_cells(
      *database, {.min_sequence = log->catalog.cell_sequence, .verify_checksums = verifies_all_files});
  TWINSTORE_TRY_IO(cells);
  std::ranges::copy(cells->damage, std::back_inserter(log->damage));

  // From here on earlier releases refuse the disk, so the cells may change their format.
  TWINSTORE_TRY_IO(write_manifest(disk, *log, new_uuid));
  TWINSTORE_TRY_IO(
      open_cells(*database, std::move(*cells), get_quarantine_directory(disk) / log->catalog.uuid));
  if (*is_suspect) log->obsolete_paths.push_back(suspect_path);
  for (const std::string& path : log->obsolete_paths) TWINSTORE_TRY_IO(disk.remove_file(path));
  auto writer = open_writer(disk, *log);
  TWINSTORE_TRY_IO(writer);
  TWINSTORE_TRY_IO(grow_reserve(disk));
  const Result<bool> has_verified_values = disk.has_path(get_verified_values_path(disk));
  TWINSTORE_TRY_IO(has_verified_values);
  if (!*has_verified_values) TWINSTORE_TRY_IO(repair_reused_files(*database, value_files->files));
  const auto verification = read_verification_progress(disk);
  TWINSTORE_TRY_IO(verification);
  const auto quarantined_bytes = disk.measure_directory(get_quarantine_directory(disk));
  TWINSTORE_TRY_IO(quarantined_bytes);
  identity = read_disk_identity(disk);
  TWINSTORE_TRY_IO(identity);
  return RecoveredDisk{.directory_lock = std::move(*directory_lock),
                       .recorded_uuids = std::move(identity->recorded_uuids),
                       .incarnations = std::move(*incarnations),
                       .catalog = std::move(log->catalog),
                       .value_files = std::move(*value_files),
                       .writer = std::move(*writer),
                       .database = database,
                       .verification = *verification,
                       .quarantined_bytes = *quarantined_bytes,
                       .has_verified_values = *has_verified_values};
}

}  // namespace twinstore
