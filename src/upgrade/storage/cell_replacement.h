#pragma once

#include "storage/disk_layout.h"

namespace twinstore {

// Formats 2 to 4 repaired damaged cells by copying the readable volumes to `cells.new`. This finishes or
// undoes a replacement that a crash interrupted. Blocks.
inline Result<> resolve_cell_replacement(Disk& disk) {
  const std::filesystem::path original = get_cell_directory(disk);
  const std::string replacement = original.string() + ".new";
  const Result<bool> has_replacement = disk.has_path(replacement);
  if (!has_replacement.value_or(false)) return has_replacement.map([](bool) {});
  const Result<bool> has_original = disk.has_path(original);
  TWINSTORE_TRY_IO(has_original);
  const Result<bool> is_incomplete = disk.has_path(original / "INCOMPLETE");
  TWINSTORE_TRY_IO(is_incomplete);
  if (*is_incomplete) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        "an earlier release has begun to move the volumes of {} to {}; start that release until the "
        "disk is up, or replace the disk",
        original.string(), replacement);
  }
  // While the original is complete, the replacement holds nothing but a partial copy of it.
  TWINSTORE_TRY_IO(*has_original ? disk.remove_directory(replacement)
                                 : disk.rename_file(replacement, original));
  return disk.sync_directory(disk.get_directory());
}

}  // namespace twinstore
