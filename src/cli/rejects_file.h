#pragma once

#include <cstdio>
#include <filesystem>
#include <memory>

#include "import/record_file.h"

namespace twinstore {

// The rows that an import skipped, as a file that can be imported. The first row creates it, with mode 0600.
class RejectsFile {
 public:
  RejectsFile(std::filesystem::path path, RecordFormat format) : path_(std::move(path)), format_(format) {}

  // Fails if `path` existed before the first row. The row is not buffered, so an interrupted import keeps it.
  // A row that lacks a version and needs one gets `stored_version`.
  Result<> append_row(const RecordRow& row, uint64_t stored_version);
  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }

 private:
  std::filesystem::path path_;
  RecordFormat format_;
  std::unique_ptr<std::FILE, int (*)(std::FILE*)> file_{nullptr, std::fclose};
};

}  // namespace twinstore
