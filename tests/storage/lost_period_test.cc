#include "tests/storage/store_fixture.h"
#include "transaction/volume_state.h"

namespace twinstore {
namespace {

using LostPeriodTest = StoreFixture;

// Known issue E8: release 0.2.0 logged no later_commit_offset. A salvage starts the lost period at
// get_min_later_version() of the state before the gap.
TEST_F(LostPeriodTest, PeriodAfterAReleasedEntryIsExpectedToStartAboveALostVersion) {
  constexpr Timestamp kLastVersionBeforeGap = 20;
  constexpr Timestamp kFirstVersionInGap = 10;
  reopen_disk();
  const auto compute_start_version = [&](uint64_t later_commit_offset) {
    wire::Commit commit;
    commit.set_timestamp(kLastVersionBeforeGap);
    commit.set_later_commit_offset(later_commit_offset);
    CellBuffer cells(get_store(), {.volume = 1});
    VolumeState state;
    state.apply_commit(commit, cells);
    return state.get_min_later_version();
  };
  ASSERT_LE(compute_start_version(kLastVersionBeforeGap - kFirstVersionInGap), kFirstVersionInGap);
  ASSERT_GT(compute_start_version(0), kFirstVersionInGap) << "the bug is fixed: require a lower version";
  GTEST_SKIP() << "expected failure: the lost period excludes a commit that was logged out of version order";
}

}  // namespace
}  // namespace twinstore
