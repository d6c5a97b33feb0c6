#include "tests/storage/store_fixture.h"

namespace twinstore {
namespace {

using DescriptorLimitTest = StoreFixture;

TEST_F(DescriptorLimitTest, DescriptorsDoNotGrowWithTheVolumes) {
  constexpr VolumeId kVolumeCount = 40;
  const auto count_descriptors = [] {
    return std::ranges::distance(std::filesystem::directory_iterator("/proc/self/fd"));
  };
  options_.open_table_count = 8;
  options_.mode = DiskMode::kModelledSsd;
  reopen_disk();
  const ptrdiff_t initial_count = count_descriptors();
  for (VolumeId volume = 1; volume <= kVolumeCount; ++volume)
    write_cells(volume, {{"key", std::to_string(volume)}});
  EXPECT_LT(count_descriptors(), initial_count + kVolumeCount);
  restart_process();
  for (VolumeId volume = 1; volume <= kVolumeCount; ++volume)
    EXPECT_EQ(read_cell({volume, 0}, "key"), std::to_string(volume));
  EXPECT_LT(count_descriptors(), initial_count + kVolumeCount);
}

}  // namespace
}  // namespace twinstore
