#include "net/descriptor_budget.h"

#include <gmock/gmock.h>

namespace twinstore {
namespace {

TEST(DescriptorBudget, SharesLeaveAReserveUnderTheLimit) {
  for (const size_t limit : {2048, 20000, 1048576}) {
    const DescriptorBudget budget = divide_descriptors(limit, 53, 12).value();
    EXPECT_LE(budget.peer_connection_count + budget.client_connection_count +
                  12 * budget.table_count_per_disk +
                  budget.task_count * budget.task_connections_per_node * 53,
              limit - 400);
    EXPECT_GE(budget.peer_connection_count, 53 * 8);
    EXPECT_GE(budget.client_connection_count, 256);
  }
}

TEST(DescriptorBudget, LowLimitAllowsFewerTasks) {
  EXPECT_EQ(divide_descriptors(1746, 53, 12)->task_count, 0);
  EXPECT_EQ(divide_descriptors(1024, 7, 2)->task_count, 2);
  EXPECT_GE(divide_descriptors(20000, 53, 12)->task_count, 8);
}

TEST(DescriptorBudget, RefusalNamesTheLimitThatIsNeeded) {
  EXPECT_THAT(divide_descriptors(1024, 53, 12).error().message, testing::HasSubstr("needs at least 1746"));
  EXPECT_TRUE(divide_descriptors(1746, 53, 12));
}

}  // namespace
}  // namespace twinstore
