#include <fstream>

#include "tests/storage/store_fixture.h"
#include "tests/system_calls/system_call_hook.h"

namespace twinstore {
namespace {

struct UnstableByte {
  std::string name;
  // The first file whose path contains this.
  std::string path_part;
  std::streamoff offset = 0;
};

class UnstableSectorTest : public StoreFixture, public testing::WithParamInterface<UnstableByte> {
 protected:
  void SetUp() override {
    options_.capacity_bytes = 64 << 20;
    reopen_disk();
    uuid_ = disk_.uuid;
    write_cells(1, {{"key", "first"}});
    write_cells(2, {{"key", "second"}});
    append_entries(1, 1, 2);
    stop_process();
    std::set<std::string> paths;
    for (const auto& entry : std::filesystem::recursive_directory_iterator(get_disk_path(""))) {
      if (entry.path().string().find(GetParam().path_part) != std::string::npos) paths.insert(entry.path());
    }
    ASSERT_FALSE(paths.empty());
    path_ = *paths.begin();
  }

  std::string uuid_;
  std::string path_;
};

TEST_P(UnstableSectorTest, DiskOpensWithItsOtherVolumes) {
  char byte = 0;
  // A new file at this path is stable.
  std::fstream file(path_);
  const SystemCallHook hook(path_, [&](const std::string& function, const std::string&) {
    if (function == "pread") file.seekp(GetParam().offset).put(++byte).flush();
    return 0;
  });
  reopen_disk();
  EXPECT_NE(disk_.uuid, uuid_);
  EXPECT_EQ(read_cell({2, 0}, "key"), "second");
}

INSTANTIATE_TEST_SUITE_P(Files, UnstableSectorTest,
                         testing::Values(UnstableByte{"SegmentHeader", ".segment", 20},
                                         UnstableByte{"SegmentFrame", ".segment", 20000},
                                         UnstableByte{"Manifest", "/MANIFEST-", 20},
                                         UnstableByte{"Current", "/CURRENT", 12},
                                         UnstableByte{"State", "/state", 20}),
                         [](const auto& parameter) { return parameter.param.name; });

using UnstableDeviceTest = StoreFixture;

TEST_F(UnstableDeviceTest, BitFlipsInAllFilesAreNoDamage) {
  reopen_disk();
  const std::string uuid = disk_.uuid;
  write_cells(1, {{"key", "value"}});
  stop_process();
  for (const double probability : {1.0, 0.9, 0.7, 0.5}) {
    set_faults({.bit_flip_probability = probability});
    for (int attempt = 0; attempt < 20; ++attempt) std::ignore = try_open_disk();
  }
  restart_process();
  EXPECT_EQ(disk_.uuid, uuid);
  EXPECT_EQ(read_cell({1, 0}, "key"), "value");
}

}  // namespace
}  // namespace twinstore
