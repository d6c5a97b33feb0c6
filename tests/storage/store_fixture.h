#pragma once

#include <gtest/gtest.h>

#include "net/event_loop.h"
#include "storage/directory_opener.h"
#include "tests/support/temporary_directory.h"

namespace twinstore {

// Incompressible bytes that depend only on `seed`.
std::string generate_bytes(uint64_t seed, size_t size);
// The files under `directory` with `extension`, sorted.
std::vector<std::filesystem::path> find_files(const std::filesystem::path& directory,
                                              std::string_view extension);
void flip_bit(const std::filesystem::path& path, uint64_t offset);

// Runs disk 1 of a DirectoryOpener on a real event loop. Its helpers throw on a timeout or a failed open.
class StoreFixture : public testing::Test {
 protected:
  StoreFixture();
  ~StoreFixture() override { stop_process(); }

  // Closes the disk and its opener, which loses the cells written since the last flush.
  void stop_process();
  void restart_process();
  // Keeps the injected faults.
  void reopen_disk();
  Result<OpenedDisk> try_open_disk(DiskId disk = 1);
  void set_faults(const DiskFaults& faults);

  void wait_until(const std::function<bool()>& condition);
  void run_loop_for(Duration duration);
  // Returns the error of the failed disk.
  std::string wait_for_failure();
  // Passes a callback to `start`, and returns the value that the callback receives.
  template <typename T>
  T wait_for_value(const std::function<void(std::function<void(T)>)>& start) {
    const auto result = std::make_shared<std::optional<T>>();
    start([result](T value) { *result = std::move(value); });
    wait_until([&] { return result->has_value(); });
    return std::move(result->value());
  }
  void wait_for_task(const std::function<void(Task)>& start);

  // Entries of epoch 1 with create_payload(), each synced alone.
  void append_entries(VolumeId volume, LogIndex first, LogIndex last);
  static Payload create_payload(LogIndex index);
  // Writes generation 0 with the header "header", and flushes.
  void write_cells(VolumeId volume, CellMap cells, LogIndex applied_index = 0);
  CellValue read_cell(CellSpace space, const std::string& key);
  std::optional<CellHead> read_head(CellSpace space, const std::string& key);
  // Follows the pages of `scan` to its end.
  CellMap scan_cells(CellScan scan);
  std::vector<LogEntry> read_run(VolumeId volume, LogRun run, size_t max_bytes = SIZE_MAX);

  [[nodiscard]] DiskStore& get_store() const { return *disk_.store; }
  [[nodiscard]] std::filesystem::path get_disk_path(const std::string& name) const {
    return options_.directories.at(1) / name;
  }

  TemporaryDirectory root_;
  StorageOptions options_{.directories = {{1, root_.get_path() / "1"}, {2, root_.get_path() / "2"}},
                          .enable_fault_injection = true,
                          .log_retention_bytes = 1 << 20};
  EventLoop loop_;
  std::unique_ptr<DirectoryOpener> opener_;
  OpenedDisk disk_;
};

}  // namespace twinstore
