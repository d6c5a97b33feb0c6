#pragma once

#include <filesystem>

#include "disk/disk.h"
#include "storage/log_format.h"

namespace twinstore {

inline constexpr std::string_view kSegmentSuffix = ".segment";
// An empty file that makes the next open verify the file or directory of the same name.
inline constexpr std::string_view kSuspectSuffix = ".suspect";
// While this empty file is among the cells' value files, none of their values is known or suspected to be
// damaged. Release 0.3.0, which can damage values, deletes it for its suffix when it opens the disk.
inline constexpr std::string_view kVerifiedValuesName = "verified.tmp";

inline std::filesystem::path get_manifest_path(const Disk& disk) { return disk.get_directory() / "manifest"; }
inline std::filesystem::path get_log_directory(const Disk& disk) { return disk.get_directory() / "log"; }
inline std::filesystem::path get_cell_directory(const Disk& disk) { return disk.get_directory() / "cells"; }
inline std::filesystem::path get_verification_path(const Disk& disk) {
  return disk.get_directory() / "verification";
}
inline std::filesystem::path get_verified_values_path(const Disk& disk) {
  return get_cell_directory(disk) / "values" / kVerifiedValuesName;
}
inline std::filesystem::path get_reserve_path(const Disk& disk) { return disk.get_directory() / "reserve"; }
// Damaged files are moved here. Only an operator removes them.
inline std::filesystem::path get_quarantine_directory(const Disk& disk) {
  return disk.get_directory() / "quarantine";
}

inline std::string get_segment_name(SegmentId segment) {
  return fmt::format("{:012}{}", segment, kSegmentSuffix);
}
inline std::string get_segment_path(const Disk& disk, SegmentId segment) {
  return get_log_directory(disk) / get_segment_name(segment);
}
inline std::string get_suspect_path(const std::string& path) { return path + std::string(kSuspectSuffix); }

// Records a checksum mismatch in `path`, and returns the error that fails the disk.
inline tl::unexpected<Error> report_corruption(Disk& disk, const std::string& path, std::string_view detail) {
  const Result<> marked = disk.replace_file(get_suspect_path(path), "");
  return make_error(ErrorCode::kDataLoss, "corrupt data in {}: {}{}", path, detail,
                    marked ? "" : "; " + marked.error().message);
}

}  // namespace twinstore
