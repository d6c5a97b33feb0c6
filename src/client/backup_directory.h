#pragma once

#include <filesystem>
#include <functional>

#include "common/result.h"
#include "twinstore/wire/backup.pb.h"

namespace twinstore {

// The files of one backup (docs/backup.md). Each is checksummed, has mode 0600, and is durable once written.
class BackupDirectory {
 public:
  explicit BackupDirectory(std::filesystem::path path) : path_(std::move(path)) {}

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }

  // Fails with kNotFound if there is none, and with kDataLoss if it is damaged.
  [[nodiscard]] Result<wire::BackupManifest> read_manifest() const;
  [[nodiscard]] Result<> write_manifest(const wire::BackupManifest& manifest) const;
  [[nodiscard]] Result<> write_chunk(const wire::BackupChunk& chunk) const;
  // Removes the consecutive chunk files from `first_index` on.
  void remove_chunks(uint64_t first_index) const;

  // Passes each chunk of a complete backup to `handle_chunk` in order, while other threads read ahead. Fails
  // with kDataLoss, naming the file, unless the chunks are exactly those that `manifest` describes.
  Result<> read_chunks(const wire::BackupManifest& manifest,
                       const std::function<Result<>(wire::BackupChunk&)>& handle_chunk) const;

 private:
  [[nodiscard]] std::filesystem::path get_chunk_path(uint64_t index) const;

  std::filesystem::path path_;
};

}  // namespace twinstore
