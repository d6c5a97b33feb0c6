#include <sched.h>

#include "tests/storage/store_fixture.h"

namespace twinstore {
namespace {

using ScanPriorityTest = StoreFixture;

// share_cpu() sets the policy of each thread that it paces.
TEST_F(ScanPriorityTest, AggregatesShareTheirCpuUnlessACounterWaitsForThem) {
  restart_process();
  write_cells(1, {{"key", "value"}});
  const auto get_scan_policy = [&](WorkClass work_class) {
    int policy = -1;
    const auto record_policy = [&](std::string_view, const CellHead&) {
      policy = sched_getscheduler(0);
      return true;
    };
    wait_for_value<CellPage>([&](auto done) {
      get_store().scan({.space = {1, 0}, .summarizes_large_cells = true, .try_consume_cell = record_policy},
                       work_class, done);
    });
    return policy;
  };
  EXPECT_EQ(get_scan_policy(WorkClass::kBatch), SCHED_BATCH);
  EXPECT_EQ(get_scan_policy(WorkClass::kReport), SCHED_BATCH);
  EXPECT_EQ(get_scan_policy(WorkClass::kCounter), sched_getscheduler(0));
}

}  // namespace
}  // namespace twinstore
