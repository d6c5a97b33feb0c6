// K4, which is open: journal/decisions/log-block-rewrite.md.

#include <fstream>

#include "common/files.h"
#include "storage/disk_layout.h"
#include "tests/storage/store_fixture.h"

namespace twinstore {
namespace {

using SharedBlockTest = StoreFixture;

TEST_F(SharedBlockTest, BlockThatAPowerLossDestroysIsExpectedToLoseAnEarlierEntrySilently) {
  restart_process();
  const std::string uuid = disk_.uuid;
  for (const LogIndex index : {1, 2}) {
    const auto payload = std::make_shared<const std::string>(fmt::format("entry {}", index));
    wait_for_task([&](Task done) { get_store().append(1, {{1, index, payload}}, std::move(done)); });
  }
  stop_process();
  const std::filesystem::path path = get_disk_path("log") / get_segment_name(1);
  const uint64_t block_offset = align_down(read_file(path).value().find("entry 2"));
  // The power fails during the write of entry 2, before the log was idle and stored a sync mark.
  for (const uint64_t offset : {kSyncMarkOffset, block_offset})
    std::fstream(path).seekp(static_cast<std::streamoff>(offset)) << std::string(kBlockBytes, '\0');
  restart_process();
  EXPECT_EQ(disk_.uuid, uuid);
  EXPECT_TRUE(get_store().get_runs(1).empty());
}

}  // namespace
}  // namespace twinstore
