// Damages and deletes each kind of file of a disk, and compares inspect_disk() with recovery.

#include <gmock/gmock.h>

#include <regex>

#include "common/files.h"
#include "storage/disk_files.h"
#include "storage/disk_inspection.h"
#include "storage/encoding.h"
#include "storage/value_log_files.h"
#include "storage/value_spans.h"
#include "tests/storage/store_fixture.h"

namespace twinstore {
namespace {

namespace fs = std::filesystem;

class InspectionTest : public StoreFixture {
 protected:
  void SetUp() override {
    options_.mode = DiskMode::kModelledSsd;
    options_.capacity_bytes = 64 << 20;
    // The verifier then saves its progress soon.
    options_.scrub_interval = 200ms;
    reopen_disk();
    append_staged_value(1);
    write_cells(1, {{"small", generate_bytes(1, 2000)},
                    {"large", generate_bytes(2, 100'000)},
                    {std::string(1, kExpiringKeyPrefix), generate_bytes(3, 2000)}});
    wait_until([&] { return fs::exists(get_disk_path("verification")); });
    uuid_ = disk_.uuid;
    stop_process();
    Disk disk(get_disk_path(""), DiskMode::kModelledSsd, false);
    ASSERT_TRUE(write_last_indexes(disk, {}));
    fs::copy(get_disk_path(""), template_path_, fs::copy_options::recursive);
    for (const auto& entry : fs::recursive_directory_iterator(template_path_)) {
      if (entry.is_regular_file()) paths_.insert(entry.path().lexically_relative(template_path_));
    }
  }

  void append_staged_value(LogIndex index) {
    const std::string value = generate_bytes(index, 100'000);
    const SpannedEntry entry{
        .spans = {
            {.id = {index, static_cast<uint32_t>(value.size()), compute_checksum(value)}, .bytes = value}}};
    wait_for_task([&](Task done) {
      get_store().append(1, {{1, index, std::make_shared<const std::string>(entry.encode())}},
                         std::move(done));
    });
  }

  static const DiskFileKind* find_kind(const std::string& path) {
    const auto kinds = list_disk_file_kinds();
    const auto found = std::ranges::find_if(
        kinds, [&](const DiskFileKind& kind) { return std::regex_match(path, std::regex(kind.pattern)); });
    return found == kinds.end() ? nullptr : &*found;
  }

  // Applies `change` to the file at `path` in a copy of the template. Returns whether the inspection reports
  // damage, which it must if recovery does.
  bool inspect_changed_file(const std::string& path, const std::function<void(const fs::path&)>& change) {
    fs::remove_all(get_disk_path(""));
    fs::copy(template_path_, get_disk_path(""), fs::copy_options::recursive);
    change(get_disk_path(path));
    const bool is_reported = !inspect_disk(get_disk_path("")).value().damage.empty();
    // Recovery then verifies every file.
    if (fs::exists(get_disk_path("cells")))
      EXPECT_TRUE(write_file_atomically(get_disk_path("cells.suspect"), ""));
    const bool is_accepted =
        try_open_disk().map([&](const OpenedDisk& disk) { return disk.uuid == uuid_; }) == true;
    stop_process();
    EXPECT_TRUE(is_reported || is_accepted) << path;
    return is_reported;
  }

  const fs::path template_path_ = root_.get_path() / "template";
  std::set<std::string> paths_;
  std::string uuid_;
};

TEST_F(InspectionTest, ListHasExactlyTheKindsOfFileThatADiskHas) {
  std::set<const DiskFileKind*> kinds;
  for (const std::string& path : paths_) {
    EXPECT_NE(find_kind(path), nullptr) << path;
    kinds.insert(find_kind(path));
  }
  for (const DiskFileKind& kind : list_disk_file_kinds())
    EXPECT_TRUE(kinds.contains(&kind) || kind.verifier == FileVerifier::kNone) << kind.pattern;
  EXPECT_THAT(inspect_disk(template_path_).value().damage, testing::IsEmpty());
}

TEST_F(InspectionTest, ReportsEachDamagedFile) {
  for (const std::string& path : paths_) {
    const uint64_t size = fs::file_size(template_path_ / path);
    if (size == 0) continue;
    const bool is_verified = find_kind(path)->verifier != FileVerifier::kNone;
    // A segment ends with unused blocks.
    const uint64_t offset = path.ends_with(".segment") ? 20 : size / 2;
    EXPECT_EQ(inspect_changed_file(path, [&](const fs::path& file) { flip_bit(file, offset); }), is_verified)
        << path;
    EXPECT_EQ(inspect_changed_file(path, [&](const fs::path& file) { fs::resize_file(file, offset); }),
              is_verified)
        << path;
  }
}

TEST_F(InspectionTest, ReportsEachMissingFileAndDirectory) {
  const auto remove_path = [](const fs::path& path) { fs::remove_all(path); };
  for (const std::string& path : paths_) {
    const DiskFileKind& kind = *find_kind(path);
    EXPECT_EQ(inspect_changed_file(path, remove_path),
              kind.is_required || kind.verifier == FileVerifier::kRecovery)
        << path;
  }
  for (const char* directory : {"log", "log-values", "cells", "cells/values"})
    EXPECT_TRUE(inspect_changed_file(directory, remove_path)) << directory;
}

}  // namespace
}  // namespace twinstore
