#include "controller/restore_log.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace twinstore {
namespace {

v1::Restore make_restore(const std::string& prefix, const std::string& job_id, bool is_finished) {
  v1::Restore restore;
  restore.set_prefix(prefix);
  restore.set_job_id(job_id);
  restore.set_updates_outcomes(true);
  restore.set_end_version(is_finished ? 1 : 0);
  return restore;
}

TEST(RestoreLogTest, FinishedKeyspaceIsListedUntilItsJobHasEnded) {
  wire::ClusterSettings settings;
  const auto count_after_other_restores = [&] {
    for (int index = 0; index < 200; ++index) {
      EXPECT_TRUE(record_restore(
          settings, make_restore(fmt::format("other/{}/{}", index, std::string(900, 'x')), "", true)));
    }
    return std::ranges::count(settings.restores(), "north/", &v1::Restore::prefix);
  };
  for (int run = 0; run < 2; ++run)
    ASSERT_TRUE(record_restore(settings, make_restore("north/", "job", true)));
  ASSERT_TRUE(record_restore(settings, make_restore("south/", "job", false)));
  EXPECT_EQ(count_after_other_restores(), 1);
  ASSERT_TRUE(record_restore(settings, make_restore("south/", "job", true)));
  EXPECT_EQ(count_after_other_restores(), 0);
}

}  // namespace
}  // namespace twinstore
