#include "storage/disk_inspection.h"

#include "storage/cell_recovery.h"
#include "storage/disk_files.h"
#include "storage/disk_layout.h"
#include "storage/disk_recovery.h"
#include "storage/generation_state.h"
#include "storage/log_recovery.h"
#include "storage/value_log_files.h"

namespace twinstore {
namespace {

constexpr uint64_t kCacheBytes = uint64_t{32} << 20;

Result<> inspect_cells(Disk& disk, uint64_t min_sequence, DiskInspection& inspection) {
  CellDatabase database(disk, get_cell_directory(disk),
                        {.pool = std::make_shared<ThreadPool>(),
                         .block_cache = create_block_cache(kCacheBytes),
                         .on_background_error = [](const Error&) {}});
  const Result<CellSurvey> survey =
      survey_cells(database, {.min_sequence = min_sequence, .verify_checksums = true});
  TWINSTORE_TRY_IO(survey);
  for (const auto& [id, header] : survey->headers) inspection.volumes[id].header = header->header;
  std::ranges::copy(survey->damage, std::back_inserter(inspection.damage));
  std::ranges::transform(survey->damaged_values, std::back_inserter(inspection.damage),
                         &ValueFinding::describe);
  return {};
}

}  // namespace

Result<DiskInspection> inspect_disk(const std::filesystem::path& directory) {
  Disk disk(directory, DiskMode::kReal, false);
  disk.refuse_writes();
  const auto lock = lock_disk(disk);
  TWINSTORE_TRY_IO(lock);
  auto log = recover_log(disk, LogVerification::kAllSegments);
  TWINSTORE_TRY_IO(log);
  if (log->catalog.uuid.empty() && log->damage.empty()) {
    return make_error(ErrorCode::kNotFound, "{} is not a Twinstore disk: it has no manifest and no log",
                      directory.string());
  }
  TWINSTORE_TRY_IO(verify_logged_values(disk, *log));
  const auto damaged_files = verify_disk_files(disk);
  TWINSTORE_TRY_IO(damaged_files);
  std::ranges::copy(*damaged_files, std::back_inserter(log->damage));
  const auto verification = read_verification_progress(disk);
  TWINSTORE_TRY_IO(verification);
  const auto quarantined_bytes = disk.measure_directory(get_quarantine_directory(disk));
  TWINSTORE_TRY_IO(quarantined_bytes);

  DiskInspection inspection{.format_version = log->format_version,
                            .uuid = log->catalog.uuid,
                            .write_counter = log->catalog.sequence,
                            .last_verification_micros = verification->finish_micros,
                            .quarantined_bytes = *quarantined_bytes,
                            .damage = std::move(log->damage)};
  for (const auto& [id, volume] : log->catalog.volumes)
    inspection.volumes[id].runs = log->catalog.get_runs(id);
  inspection.volumes.erase(kOutlineVolumeId);
  TWINSTORE_TRY_IO(inspect_cells(disk, log->catalog.cell_sequence, inspection));
  return inspection;
}

}  // namespace twinstore
