#include "common/memory_budget.h"

#include <gtest/gtest.h>

#include <deque>

namespace twinstore {
namespace {

// IS5
TEST(MemoryBudgetTest, EachPriorityHasRoomThatLowerOnesCannotTake) {
  constexpr size_t kLargeBytes = MemoryBudget::kLargeBytes + 1;
  const MemoryBudget budget;
  std::deque<MemoryBudget::Reservation> reservations;
  const auto count_reservations = [&](WorkClass work_class, size_t bytes) {
    int count = 0;
    while (reservations.emplace_back(budget.make_reservation(work_class)).try_resize(bytes)) ++count;
    return count;
  };
  EXPECT_EQ(count_reservations(WorkClass::kReport, kLargeBytes), 31);
  EXPECT_EQ(count_reservations(WorkClass::kBatch, kLargeBytes), 4);
  EXPECT_EQ(count_reservations(WorkClass::kCounter, kLargeBytes), 12);
  EXPECT_EQ(count_reservations(WorkClass::kCounter, MemoryBudget::kLargeBytes), 16);
}

}  // namespace
}  // namespace twinstore
