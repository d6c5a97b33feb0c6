#include "tests/storage/database_fixture.h"
#include "tests/system_calls/system_call_hook.h"

namespace twinstore {
namespace {

using LostSpaceTest = DatabaseFixture;

TEST_F(LostSpaceTest, RunningCompactionIsAbandonedIfAnotherProgramTakesTheSpace) {
  for (size_t run = 0; run < 2 * kMergedRunCount; ++run) {
    write_cells(0, 2000, 2000);
    flush_cells();
  }
  const auto tables = find_files(directory_.get_path(), ".sst");
  bool is_full = false;
  const SystemCallHook hook(directory_.get_path(), [&](const std::string& function, const std::string& path) {
    if (function == "pwrite" && is_full) return ENOSPC;
    // The compaction has been admitted, and creates its output.
    if (function == "open" && path.ends_with(".sst") &&
        std::ranges::count(tables, std::filesystem::path(path)) == 0) {
      SystemCallHook::exhaust_free_space();
      is_full = true;
    }
    return 0;
  });
  run_background_work();
  EXPECT_TRUE(is_full);
  EXPECT_EQ(scan_cells(), expected_);
}

}  // namespace
}  // namespace twinstore
