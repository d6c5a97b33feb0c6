#pragma once

#include <filesystem>
#include <functional>

#include "common/result.h"
#include "twinstore/wire/backup.pb.h"

namespace twinstore {

// Reads a backup of format 2 or 3, which earlier releases wrote. Each file is the line
// "twinstore-backup FORMAT HASH", where HASH is the XXH3-128 of the protobuf message that follows.
class BackupDirectory {
 public:
  explicit BackupDirectory(std::filesystem::path path) : path_(std::move(path)) {}

  [[nodiscard]] bool has_manifest() const;
  // Fails with kNotFound if there is none, and with kDataLoss if it is damaged.
  [[nodiscard]] Result<wire::BackupManifest> read_manifest() const;
  // Fails with kDataLoss, naming the file, unless it is intact and is that chunk of the backup `backup_id`.
  [[nodiscard]] Result<wire::BackupChunk> read_chunk(const std::string& backup_id, uint32_t partition,
                                                     uint64_t index) const;

  // Passes each record of a complete backup to `handle_record` in key order, while other threads read ahead.
  // Fails with kDataLoss unless the chunks are exactly those that `manifest` describes.
  Result<> read_records(const wire::BackupManifest& manifest,
                        const std::function<Result<>(v1::Record&)>& handle_record) const;
  // The same for the stored outcomes of `keyspace`.
  Result<> read_outcomes(const wire::BackupManifest& manifest, const std::string& keyspace,
                         const std::function<Result<>(v1::Record&)>& handle_outcome) const;

 private:
  // Returns the record count.
  Result<uint64_t> merge_partitions(const wire::BackupManifest& manifest, const std::string& outcome_keyspace,
                                    const std::function<Result<>(v1::Record&)>& handle_record) const;
  [[nodiscard]] std::filesystem::path get_chunk_path(uint32_t partition, uint64_t index) const;

  std::filesystem::path path_;
};

}  // namespace twinstore
