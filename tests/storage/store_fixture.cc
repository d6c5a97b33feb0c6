#include "tests/storage/store_fixture.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <fstream>
#include <random>

#include "common/files.h"

namespace twinstore {

void flip_bit(const std::filesystem::path& path, uint64_t offset) {
  const char byte = read_file(path).value().at(offset);
  std::fstream(path).seekp(static_cast<std::streamoff>(offset)).put(static_cast<char>(byte ^ 1));
}

std::vector<std::filesystem::path> find_files(const std::filesystem::path& directory,
                                              std::string_view extension) {
  std::vector<std::filesystem::path> paths;
  std::error_code error;
  for (std::filesystem::recursive_directory_iterator entry(directory); !error && entry != end(entry);
       entry.increment(error)) {
    if (entry->path().extension() == extension) paths.push_back(entry->path());
  }
  // The store has deleted a subdirectory meanwhile.
  if (error == std::errc::no_such_file_or_directory) return find_files(directory, extension);
  if (error) throw std::filesystem::filesystem_error("cannot list the files", directory, error);
  std::ranges::sort(paths);
  return paths;
}

std::string generate_bytes(uint64_t seed, size_t size) {
  std::string bytes(size, '\0');
  std::ranges::generate(bytes, std::minstd_rand(std::mt19937_64(seed)()));
  return bytes;
}

// Creates the logger before any disk thread does: ThreadSanitizer cannot see spdlog's initialization guard.
StoreFixture::StoreFixture() { spdlog::set_level(spdlog::level::info); }

void StoreFixture::stop_process() {
  disk_ = {};
  opener_.reset();
}

void StoreFixture::restart_process() {
  stop_process();
  reopen_disk();
}

void StoreFixture::reopen_disk() {
  disk_ = {};
  Result<OpenedDisk> opened = try_open_disk();
  if (!opened) throw std::runtime_error("cannot open the disk: " + opened.error().message);
  disk_ = std::move(*opened);
}

Result<OpenedDisk> StoreFixture::try_open_disk(DiskId disk) {
  if (!opener_) opener_ = create_directory_opener(loop_, options_);
  return wait_for_value<Result<OpenedDisk>>(
      [&](auto done) { opener_->open_disk({.label = {"test", disk}}, done); });
}

void StoreFixture::set_faults(const DiskFaults& faults) {
  if (!opener_) opener_ = create_directory_opener(loop_, options_);
  ASSERT_TRUE(opener_->set_fault_plan({{{1, faults}}}));
}

void StoreFixture::wait_until(const std::function<bool()>& condition) {
  // A disk fails on its own threads, without an event on the loop.
  for (const Time deadline = loop_.now() + 120s; !loop_.run_until(condition, 10ms);) {
    if (loop_.now() < deadline) continue;
    throw std::runtime_error("timeout; disk error: " +
                             (disk_.store ? get_store().get_health().error.value_or("none") : "not open"));
  }
}

void StoreFixture::run_loop_for(Duration duration) {
  loop_.run_until([] { return false; }, duration);
}

std::string StoreFixture::wait_for_failure() {
  wait_until([this] { return get_store().get_health().error.has_value(); });
  return get_store().get_health().error.value_or("");
}

void StoreFixture::wait_for_task(const std::function<void(Task)>& start) {
  wait_for_value<bool>([&](const auto& done) { start([done] { done(true); }); });
}

Payload StoreFixture::create_payload(LogIndex index) {
  return std::make_shared<const std::string>(generate_bytes(index, 20000));
}

void StoreFixture::append_entries(VolumeId volume, LogIndex first, LogIndex last) {
  for (LogIndex index = first; index <= last; ++index) {
    wait_for_task(
        [&](Task done) { get_store().append(volume, {{1, index, create_payload(index)}}, std::move(done)); });
  }
}

void StoreFixture::write_cells(VolumeId volume, CellMap cells, LogIndex applied_index) {
  get_store().write({.space = {volume, 0},
                     .cells = make_cell_list(cells),
                     .header = "header",
                     .applied_index = applied_index},
                    [] {});
  wait_for_task([&](Task done) { get_store().flush(volume, std::move(done)); });
}

CellValue StoreFixture::read_cell(CellSpace space, const std::string& key) {
  return wait_for_value<CellValue>(
      [&](auto done) { get_store().read(space, key, WorkClass::kCounter, done); });
}

std::optional<CellHead> StoreFixture::read_head(CellSpace space, const std::string& key) {
  return wait_for_value<std::optional<CellHead>>(
      [&](auto done) { get_store().read_head(space, key, WorkClass::kCounter, done); });
}

CellMap StoreFixture::scan_cells(CellScan scan) {
  CellMap cells;
  while (true) {
    const auto page =
        wait_for_value<CellPage>([&](auto done) { get_store().scan(scan, WorkClass::kReport, done); });
    EXPECT_LE(page.cells.size(), scan.max_count);
    cells.insert(page.cells.begin(), page.cells.end());
    if (page.is_last) return cells;
    scan.start_key = page.cells.at(page.cells.size() - 1).first + '\0';
  }
}

std::vector<LogEntry> StoreFixture::read_run(VolumeId volume, LogRun run, size_t max_bytes) {
  return wait_for_value<std::vector<LogEntry>>(
      [&](auto done) { get_store().read_log(volume, run, max_bytes, WorkClass::kResync, done); });
}

}  // namespace twinstore
