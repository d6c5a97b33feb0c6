#pragma once

#include "storage/log_recovery.h"
#include "storage/value_file.h"
#include "storage/value_log_index.h"

// The files in which a disk's log keeps staged values. docs/formats.md describes them. Everything here
// blocks.

namespace twinstore {

struct LoggedValueFile {
  ValueFileNumber number = 0;
  VolumeId volume = 0;
  uint64_t size = 0;
  // No entry with a higher index refers to the file.
  LogIndex last_index = 0;
};

struct LoggedValueFiles {
  // By ascending number.
  std::vector<LoggedValueFile> files;
  // Neither a file nor a stored last index has a higher number.
  ValueFileNumber last_number = kFirstLoggedValueFile;
};

// Each value follows this many bytes, which stand for the version of a cell that refers to it.
inline constexpr size_t kLoggedValuePrefixBytes = sizeof(Timestamp);

Result<LoggedValueFiles> list_logged_value_files(Disk& disk, const LogCatalog& catalog);
// Stores the `last_index` of files to which no further entry will refer.
Result<> write_last_indexes(Disk& disk, const std::vector<LoggedValueFile>& files);

// Appends `spans` at their locations, pads each file to whole blocks, and syncs it.
Result<> write_logged_values(Disk& disk, VolumeId volume, std::span<const ValueSpan> spans);
// Returns `entry` in the form in which it was appended, except for the values whose `file` is 0. Adds the
// others to `index`, unless that is null. A missing or damaged value is kDataLoss.
Result<std::string> read_logged_values(Disk& disk, VolumeId volume, SpannedEntry entry, ValueLogIndex* index);

// Removes the entries with an unreadable value from the catalog of `log`, and adds that to its damage.
Result<> verify_logged_values(Disk& disk, RecoveredLog& log);

}  // namespace twinstore
