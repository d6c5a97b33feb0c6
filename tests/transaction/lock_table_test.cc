#include "transaction/lock_table.h"

#include <gtest/gtest.h>

#include <list>
#include <random>

namespace twinstore {
namespace {

struct TestRequest final : LockRequest {
  TestRequest(Timestamp age, std::initializer_list<std::pair<const char*, LockMode>> locks) {
    rank.age = age;
    for (const auto& [key, mode] : locks) add_lock(key, mode);
  }
  void handle_grant() override { is_granted = true; }
  void handle_wound() override { is_wounded = true; }

  void handle_contention() override { is_contended = true; }

  bool is_granted = false;
  bool is_contended = false;
  bool is_wounded = false;
};

TEST(LockTable, AddsRunTogetherAndAReadQueuesLaterOnes) {
  LockTable table;
  TestRequest first(1, {{"ledger", LockMode::kAdd}});
  TestRequest second(2, {{"ledger", LockMode::kAdd}});
  TestRequest read(3, {{"ledger", LockMode::kShared}});
  TestRequest later(4, {{"ledger", LockMode::kAdd}});
  read.is_brief = true;
  EXPECT_TRUE(table.acquire(first));
  EXPECT_TRUE(table.acquire(second));
  EXPECT_FALSE(table.acquire(read));
  EXPECT_FALSE(table.acquire(later));
  table.release(first);
  EXPECT_FALSE(read.is_granted);
  table.release(second);
  EXPECT_TRUE(read.is_granted);
  EXPECT_FALSE(later.is_granted);
  table.release(read);
  EXPECT_TRUE(later.is_granted);
}

TEST(LockTable, ConditionAndAddOnOneKeyAreExclusive) {
  LockTable table;
  TestRequest checked(1, {{"a", LockMode::kShared}, {"a", LockMode::kAdd}});
  TestRequest add(2, {{"a", LockMode::kAdd}});
  EXPECT_TRUE(table.acquire(checked));
  EXPECT_FALSE(table.acquire(add));
}

TEST(LockTable, OnlyALowerRankWoundsAndItIsGrantedFirst) {
  LockTable table;
  TestRequest holder(5, {{"a", LockMode::kExclusive}});
  TestRequest younger(9, {{"a", LockMode::kExclusive}});
  TestRequest older(1, {{"a", LockMode::kExclusive}});
  EXPECT_TRUE(table.acquire(holder));
  EXPECT_FALSE(table.acquire(younger));
  EXPECT_FALSE(holder.is_wounded);
  EXPECT_FALSE(table.acquire(older));
  EXPECT_TRUE(holder.is_wounded);
  table.release(holder);
  EXPECT_TRUE(older.is_granted);
  EXPECT_FALSE(younger.is_granted);
}

TEST(LockTable, WithdrawingAWaiterUnblocksThoseBehindIt) {
  LockTable table;
  TestRequest holder(1, {{"a", LockMode::kExclusive}});
  TestRequest both(2, {{"a", LockMode::kExclusive}, {"b", LockMode::kExclusive}});
  TestRequest behind(3, {{"b", LockMode::kExclusive}});
  EXPECT_TRUE(table.acquire(holder));
  EXPECT_FALSE(table.acquire(both));
  EXPECT_FALSE(table.acquire(behind));
  table.release(both);
  EXPECT_TRUE(behind.is_granted);
}

TEST(LockTable, OnlyAnOverwriteFollowsAnOrderedHolder) {
  LockTable table;
  TestRequest holder(1, {{"a", LockMode::kShared}});
  TestRequest overwrite(2, {{"a", LockMode::kOverwrite}});
  TestRequest conditional(3, {{"a", LockMode::kShared}, {"a", LockMode::kOverwrite}});
  EXPECT_TRUE(table.acquire(holder));
  EXPECT_FALSE(table.acquire(overwrite));
  EXPECT_FALSE(table.acquire(conditional));
  EXPECT_TRUE(holder.is_contended);
  table.mark_ordered(holder);
  EXPECT_TRUE(overwrite.is_granted);
  EXPECT_TRUE(LockTable::has_predecessor(overwrite));
  const HolderWatch watch = table.watch_writers("a", "b");
  EXPECT_TRUE(table.watch_writers("b", "c").are_all_released());
  table.mark_ordered(overwrite);
  table.release(holder);
  EXPECT_FALSE(LockTable::has_predecessor(overwrite));
  EXPECT_FALSE(conditional.is_granted);
  EXPECT_FALSE(watch.are_all_released());
  table.release(overwrite);
  EXPECT_TRUE(conditional.is_granted);
  EXPECT_TRUE(watch.are_all_released());
}

TEST(LockTable, ReadWaitsOnlyForTheHoldersThatItFindsAndLaterOverwritesTakeEffectAfterIt) {
  for (const uint32_t priority : {0, 1}) {
    LockTable table;
    TestRequest holder(1, {{"a", LockMode::kOverwrite}});
    TestRequest waiter(2, {{"a", LockMode::kOverwrite}});
    TestRequest read(3, {{"a", LockMode::kShared}});
    TestRequest later(4, {{"a", LockMode::kOverwrite}});
    TestRequest later_read(5, {{"a", LockMode::kShared}});
    read.is_brief = later_read.is_brief = true;
    read.rank.priority = priority;
    EXPECT_TRUE(table.acquire(holder));
    EXPECT_FALSE(table.acquire(waiter));
    EXPECT_FALSE(table.acquire(read));
    table.mark_ordered(holder);
    ASSERT_TRUE(waiter.is_granted);
    table.mark_ordered(waiter);
    ASSERT_TRUE(table.acquire(later));
    EXPECT_FALSE(table.acquire(later_read));
    EXPECT_FALSE(read.is_granted);
    table.release(holder);
    EXPECT_TRUE(read.is_granted);
    EXPECT_TRUE(LockTable::has_predecessor(waiter));
    table.release(read);
    EXPECT_FALSE(LockTable::has_predecessor(waiter));
    table.release(waiter);
    EXPECT_FALSE(later_read.is_granted);
    table.release(later);
    EXPECT_TRUE(later_read.is_granted);
  }
}

TEST(LockTable, BoundsTheOverwritesBehindOneHolder) {
  LockTable table;
  std::list<TestRequest> requests;
  for (Timestamp age = 1;
       table.acquire(requests.emplace_back(TestRequest(age, {{"a", LockMode::kOverwrite}}))); ++age) {
    ASSERT_LE(age, 64);
    table.mark_ordered(requests.back());
  }
  EXPECT_EQ(requests.size(), 65);
}

TEST(LockTable, GrantsEveryRandomRequestAndNeverTwoWriters) {
  const std::array keys{"a", "b", "c", "d"};
  std::mt19937 random(1);  // NOLINT(bugprone-random-generator-seed): the test must be repeatable.
  LockTable table;
  std::list<std::pair<TestRequest, unsigned>> requests;
  for (int count = 0; count < 500; ++count) {
    const unsigned first = random() % keys.size();
    const unsigned second = random() % keys.size();
    auto& request = requests
                        .emplace_back(TestRequest(random(), {{keys[first], LockMode::kExclusive},
                                                             {keys[second], LockMode::kExclusive}}),
                                      1U << first | 1U << second)
                        .first;
    request.is_granted = table.acquire(request);
  }
  while (!requests.empty()) {
    unsigned held_mask = 0;
    for (const auto& [request, mask] : requests) {
      if (!request.is_granted) continue;
      ASSERT_EQ(held_mask & mask, 0);
      held_mask |= mask;
    }
    const auto holder =
        std::ranges::find_if(requests, [](const auto& entry) { return entry.first.is_granted; });
    ASSERT_NE(holder, requests.end());
    table.release(holder->first);
    requests.erase(holder);
  }
}

TEST(LockTable, RangeLockKeepsNoQueueOfAFinishedRequest) {
  LockTable table;
  TestRequest range(1, {});
  range.add_range_lock({"b", "d"});
  TestRequest insert(2, {{"c", LockMode::kOverwrite}});
  EXPECT_TRUE(table.acquire(range));
  EXPECT_FALSE(table.acquire(insert));
  table.release(insert);
  EXPECT_FALSE(table.is_in_use("c"));
}

TEST(LockTable, OverwriteFollowsAnOrderedRangeHolderAndAnOwnWriteInARangeFollowsNobody) {
  LockTable table;
  TestRequest range(2, {});
  range.add_range_lock({"b", "d"});
  TestRequest insert(1, {{"c", LockMode::kOverwrite}});
  TestRequest checked_insert(3, {{"b", LockMode::kOverwrite}});
  checked_insert.add_range_lock({"b", "c"});
  EXPECT_TRUE(table.acquire(range));
  EXPECT_FALSE(table.acquire(insert));
  EXPECT_FALSE(table.acquire(checked_insert));
  EXPECT_TRUE(range.is_wounded && range.is_contended);
  table.mark_ordered(range);
  EXPECT_TRUE(insert.is_granted && LockTable::has_predecessor(insert));
  EXPECT_FALSE(checked_insert.is_granted);
  table.release(range);
  EXPECT_FALSE(LockTable::has_predecessor(insert));
  EXPECT_TRUE(checked_insert.is_granted);
}

// The second table gets a shared lock on each key of a range.
TEST(LockTable, RangeLockActsAsSharedLocksOnAllItsKeys) {
  const std::array keys{"a", "b", "c", "d", "e", "f"};
  std::mt19937 random(1);  // NOLINT(bugprone-random-generator-seed): the test must be repeatable.
  std::array<LockTable, 2> tables;
  std::list<std::array<TestRequest, 2>> requests;
  for (Timestamp step = 0; step < 50'000; ++step) {
    if (const size_t index = random() % 6; index < requests.size()) {
      const auto entry = std::next(requests.begin(), static_cast<int>(index));
      for (const size_t side : {0, 1}) tables[side].release((*entry)[side]);
      requests.erase(entry);
    } else {
      const Timestamp age = (random() % 100 << 32) + step;
      auto& [actual, expected] =
          requests.emplace_back(std::array{TestRequest(age, {}), TestRequest(age, {})});
      for (size_t count = random() % 3; count > 0; --count) {
        const char* key = keys[random() % keys.size()];
        const auto mode = static_cast<LockMode>(random() % 4);
        for (TestRequest* request : {&actual, &expected}) request->add_lock(key, mode);
      }
      for (size_t count = random() % 3; count > 0; --count) {
        const KeyRange range{keys[random() % keys.size()], keys[random() % keys.size()]};
        actual.add_range_lock(range);
        for (const char* key : keys) {
          if (range.contains(key)) expected.add_lock(key, LockMode::kShared);
        }
      }
      actual.is_granted = tables[0].acquire(actual);
      expected.is_granted = tables[1].acquire(expected);
    }
    for (const auto& [actual, expected] : requests) {
      ASSERT_EQ(actual.is_granted, expected.is_granted) << step;
      ASSERT_EQ(actual.is_wounded, expected.is_wounded) << step;
    }
  }
}

// The table consults the ordering predicate whenever it compares two adds, so its calls count the work.
TEST(LockTable, WithdrawingAQueueTakesLinearWork) {
  constexpr size_t kRequestCount = 400;
  LockTable table;
  size_t comparison_count = 0;
  table.set_add_ordering([&](std::string_view) { return ++comparison_count == 0; });
  std::list<TestRequest> requests;
  for (Timestamp age = 1; age <= kRequestCount; ++age) {
    table.acquire(requests.emplace_back(
        TestRequest(age, {{"ledger", LockMode::kAdd}, {"sequence", LockMode::kExclusive}})));
  }
  for (; requests.size() > 2; requests.pop_back()) table.release(requests.back());
  table.release(requests.front());
  EXPECT_TRUE(requests.back().is_granted);
  EXPECT_LE(comparison_count, 10 * kRequestCount);
}

TEST(LockTable, ReleasingLargeRequestsTakesLinearWork) {
  constexpr size_t kRequestCount = 8;
  std::vector<std::string> keys(500);
  for (size_t index = 0; index < keys.size(); ++index) keys[index] = std::to_string(index);
  LockTable table;
  size_t comparison_count = 0;
  table.set_add_ordering([&](std::string_view) { return ++comparison_count == 0; });
  std::list<TestRequest> requests;
  for (Timestamp age = 1; age <= kRequestCount; ++age) {
    TestRequest& request = requests.emplace_back(TestRequest(age, {{"sequence", LockMode::kExclusive}}));
    for (const std::string& key : keys) request.add_lock(key, LockMode::kAdd);
    request.is_granted = table.acquire(request);
  }
  for (TestRequest& request : requests) {
    EXPECT_TRUE(request.is_granted);
    table.release(request);
  }
  EXPECT_LE(comparison_count, 10 * kRequestCount * keys.size());
}

TEST(LockTable, WaitingAddIsGrantedOnceItNeedsNoOrder) {
  LockTable table;
  bool needs_order = true;
  table.set_add_ordering([&](std::string_view) { return needs_order; });
  TestRequest holder(1, {{"ledger", LockMode::kAdd}});
  TestRequest waiter(2, {{"ledger", LockMode::kAdd}});
  EXPECT_TRUE(table.acquire(holder));
  holder.has_voted = true;
  EXPECT_FALSE(table.acquire(waiter));
  table.recheck_waiter(waiter);
  EXPECT_FALSE(waiter.is_granted);
  needs_order = false;
  table.recheck_waiter(waiter);
  EXPECT_TRUE(waiter.is_granted);
}

}  // namespace
}  // namespace twinstore
