#pragma once

#include <span>

#include "disk/disk.h"

namespace twinstore {

// What verifies a kind of file in an inspection.
enum class FileVerifier : uint8_t {
  // It is empty, or no data depends on it.
  kNone,
  // Recovery replaces a damaged one silently, so verify_disk_files() reads it.
  kEnvelope,
  // The readers of recovery itself: recover_log(), verify_logged_values() and survey_cells().
  kRecovery,
};

struct DiskFileKind {
  // A regular expression for the path under the disk's directory.
  const char* pattern = nullptr;
  FileVerifier verifier = FileVerifier::kNone;
  // verify_disk_files() expects such a file on a disk whose catalog has been written.
  bool is_required = false;
};

// Every kind of file of a disk in the current format. docs/formats.md describes them.
std::span<const DiskFileKind> list_disk_file_kinds();

// Returns a description of each damaged or missing file that the readers of recovery do not report. Blocks.
Result<std::vector<std::string>> verify_disk_files(Disk& disk);

}  // namespace twinstore
