#include <gmock/gmock.h>

#include "tests/check/history_builder.h"

namespace twinstore {
namespace {

class CheckerTest : public testing::Test, public HistoryBuilder {};

TEST_F(CheckerTest, FindsStaleRead) {
  add_commit(0, 1, 10, {make_put("a", 1)});
  add_commit(2, 3, 20, {make_put("a", 2)});
  add_get(4, 5, {make_read("a", 10, 1)});
  add_get(6, 7, {make_read("a", 20, 2)});
  EXPECT_EQ(list_anomalies(), "not_linearizable");
}

TEST_F(CheckerTest, FindsReadThatGoesBackDuringAWrite) {
  add_commit(0, 9, 10, {make_put("a", 1)});
  add_get(1, 2, {make_read("a", 10, 1)});
  add_get(3, 4, {make_absent_read("a")});
  EXPECT_EQ(list_anomalies(), "not_linearizable");
}

TEST_F(CheckerTest, FindsReadOfAWriteThatHadNotStarted) {
  add_get(0, 1, {make_read("a", 10, 1)});
  add_commit(2, 3, 10, {make_put("a", 1)});
  EXPECT_EQ(list_anomalies(), "not_linearizable");
}

TEST_F(CheckerTest, FindsVersionsThatDecreaseOrRepeat) {
  add_commit(0, 1, 20, {make_put("a", 1), make_put("b", 1)});
  add_commit(2, 3, 10, {make_put("a", 2)});
  add_commit(2, 3, 20, {make_put("b", 2)});
  EXPECT_EQ(list_anomalies(), "not_linearizable not_linearizable");
}

TEST_F(CheckerTest, FindsLostPutDeleteAndAdd) {
  add_commit(0, 1, 10, {make_put("a", 1), make_put("b", 1), make_add("c", 5)});
  add_commit(2, 3, 20, {make_delete("b"), make_add("c", 7)});
  add_get(4, 5, {make_absent_read("a"), make_read("b", 10, 1), make_read("c", 20, 7)});
  EXPECT_EQ(list_anomalies(), "lost_write lost_write lost_write");
}

TEST_F(CheckerTest, FindsRecordThatReturnsAfterItsDeleteWasRead) {
  add_commit(0, 1, 10, {make_put("a", 1)});
  add_commit(2, 9, 20, {make_delete("a")});
  add_get(3, 4, {make_absent_read("a")});
  add_get(5, 6, {make_read("a", 10, 1)});
  EXPECT_EQ(list_anomalies(), "not_linearizable");
}

TEST_F(CheckerTest, FindsLostUpdateAndDoubleInsert) {
  add_commit(0, 1, 10, {make_put("a", 1)});
  add_commit(2, 5, 20, {make_condition("a", 10), make_put("a", 2), make_condition("b", 0), make_put("b", 2)});
  add_commit(2, 5, 30, {make_condition("a", 10), make_put("a", 3), make_condition("b", 0), make_put("b", 3)});
  EXPECT_EQ(list_anomalies(), "not_serializable not_serializable");
}

TEST_F(CheckerTest, FindsPhantomUnlessItHasACondition) {
  const auto add_renewal = [&](int start, std::vector<Access> accesses) {
    history.append_operation({.kind = Operation::Kind::kCommit,
                              .outcome = Outcome::kSucceeded,
                              .start = start * 1ms,
                              .end = (start + 3) * 1ms,
                              .version = static_cast<Timestamp>(start),
                              .accesses = std::move(accesses),
                              .range_conditions = {KeyRange::from_prefix("hold/")}});
  };
  add_commit(0, 1, 1, {make_put("hold/1", 1), make_put("holder", 1)});
  add_renewal(10, {make_condition("hold/1", 1), make_put("license", 1)});
  add_commit(20, 23, 21, {make_condition("license", 10), make_put("hold/2", 1)});
  EXPECT_EQ(list_anomalies(), "");
  add_renewal(20, {make_condition("hold/1", 1), make_put("license", 2)});
  EXPECT_EQ(list_anomalies(), "not_serializable");
}

TEST_F(CheckerTest, FindsWriteSkew) {
  add_commit(0, 5, 10, {make_condition("a", 0), make_put("b", 1)});
  add_commit(0, 5, 20, {make_condition("b", 0), make_put("a", 2)});
  EXPECT_EQ(list_anomalies(), "not_serializable");
}

TEST_F(CheckerTest, FindsCycleThatNeedsRealTimeOrder) {
  add_commit(1, 2, 10, {make_put("a", 1)});
  add_commit(3, 4, 20, {make_put("b", 2)});
  add_commit(0, 9, 0, {make_condition("a", 0), make_condition("b", 20)});
  EXPECT_EQ(list_anomalies(), "not_serializable");
}

TEST_F(CheckerTest, FindsPartialUnknownTransactionWithASmallCounterexample) {
  for (int index = 0; index < 50; ++index)
    add_commit(2 * index, 2 * index + 1, 100 + index, {make_put("c", index)});
  add_call(0, 1, Outcome::kUnknown, {make_put("a", 1), make_put("b", 1)}, "partial");
  add_get(10, 11, {make_read("a", 10, 1)});
  add_get(90, 91, {make_absent_read("b")});
  ASSERT_EQ(list_anomalies(), "not_atomic");
  const std::string description = check_history(history).anomalies[0].description;
  EXPECT_EQ(std::ranges::count(description, '\n'), 3) << description;
  EXPECT_THAT(description, testing::HasSubstr("\"partial\" (unknown); put a = 1; put b = 1"));
}

TEST_F(CheckerTest, FindsTornSnapshotButAcceptsAStaleOne) {
  add_commit(0, 1, 10, {make_put("a", 1), make_put("b", 1)});
  add_commit(2, 3, 20, {make_put("a", 2), make_put("b", 2)});
  add_get(4, 5, {make_read("a", 10, 1), make_read("b", 10, 1)}, Operation::Kind::kSnapshot);
  EXPECT_EQ(list_anomalies(), "");
  add_get(4, 5, {make_read("a", 20, 2), make_read("b", 10, 1)}, Operation::Kind::kSnapshot);
  EXPECT_EQ(list_anomalies(), "not_atomic");
}

TEST_F(CheckerTest, FindsTransactionAppliedTwice) {
  add_commit(0, 1, 10, {make_put("a", 1), make_add("b", 5)});
  add_commit(2, 3, 30, {make_add("b", 100)});
  add_get(4, 5, {make_read("a", 20, 1), make_read("b", 30, 110)});
  EXPECT_EQ(list_anomalies(), "not_exactly_once not_exactly_once");
}

TEST_F(CheckerTest, FindsTwoOutcomesOfOneId) {
  add_commit(0, 1, 10, {make_put("a", 1)}, "first");
  add_commit(2, 3, 20, {make_put("a", 1)}, "first");
  add_call(0, 1, Outcome::kConditionFailed, {make_put("b", 1)}, "second");
  add_commit(2, 3, 20, {make_put("b", 1)}, "second");
  EXPECT_EQ(list_anomalies(), "not_exactly_once not_exactly_once");
}

TEST_F(CheckerTest, FindsVisibleRefusedWrites) {
  add_call(0, 1, Outcome::kRefused, {make_put("a", 1)});
  add_call(0, 1, Outcome::kConditionFailed, {make_add("b", 5)});
  add_commit(2, 3, 30, {make_add("b", 100)});
  add_get(4, 5, {make_read("a", 10, 1), make_read("b", 30, 105)});
  EXPECT_EQ(list_anomalies(), "refused_write_visible refused_write_visible");
}

TEST_F(CheckerTest, FindsValuesThatNobodyWrote) {
  add_commit(0, 1, 10,
             {make_put("a", 1), make_access("b", Kind::kReturningAdd, 0, 1),
              make_access("b", Kind::kAddResult, 10, 9)});
  add_get(4, 5, {make_read("a", 10, 2)});
  EXPECT_EQ(list_anomalies(), "wrong_value wrong_value");
}

TEST_F(CheckerTest, AcceptsCommutingAddsUnlessAReadCameBetween) {
  add_commit(0, 1, 20, {make_add("a", 1)});
  add_commit(2, 3, 20, {make_add("a", 2)});
  add_commit(4, 5, 10, {make_add("a", 4)});
  add_get(6, 7, {make_read("a", 20, 7)});
  EXPECT_EQ(list_anomalies(), "");
  add_commit(8, 9, 15, {make_add("a", 0)});
  EXPECT_EQ(list_anomalies(), "not_linearizable");
}

TEST_F(CheckerTest, AcceptsGetThatIsNotAtomic) {
  add_commit(1, 2, 10, {make_put("a", 1), make_put("b", 1)});
  add_get(0, 3, {make_read("a", 10, 1), make_absent_read("b")});
  EXPECT_EQ(list_anomalies(), "");
}

TEST_F(CheckerTest, LeavesUnknownOutcomesOpen) {
  add_call(0, 1, Outcome::kUnknown, {make_put("a", 1)});
  add_call(0, 1, Outcome::kUnknown, {make_add("b", 2)});
  add_call(0, 1, Outcome::kUnknown, {make_add("b", 4)});
  add_get(2, 3, {make_absent_read("a"), make_read("b", 5, 4)});
  add_get(8, 9, {make_read("a", 10, 1), make_read("b", 6, 6)});
  const CheckReport report = check_history(history);
  EXPECT_TRUE(report.is_valid());
  EXPECT_EQ(report.inferred_count, 1);
  EXPECT_EQ(report.unknown_count, 2);
  add_get(10, 11, {make_read("b", 7, 3)});
  EXPECT_EQ(list_anomalies(), "wrong_value");
}

TEST_F(CheckerTest, CountsKeysThatWereNotReadBack) {
  add_commit(1, 2, 10, {make_put("a", 1), make_put("b", 1)});
  add_get(3, 4, {make_read("a", 10, 1)});
  EXPECT_EQ(check_history(history).unverified_key_count, 1);
}

TEST_F(CheckerTest, MeasuresServiceGapWithoutIdleTime) {
  add_commit(0, 1, 10, {make_put("north/a", 1), make_put("south/a", 1)});
  add_call(5000, 5001, Outcome::kRefused, {make_put("north/a", 2)});
  add_commit(5500, 5700, 20, {make_put("north/a", 3)});
  add_call(9000, 9300, Outcome::kUnknown, {make_put("south/a", 2)});
  const auto gaps = measure_service_gaps(history);
  ASSERT_EQ(gaps.size(), 2);
  EXPECT_EQ(std::tuple(gaps[0].volume, gaps[0].start, gaps[0].length), std::tuple("north/0", 5000ms, 700ms));
  EXPECT_EQ(gaps[1].length, 300ms);
}

}  // namespace
}  // namespace twinstore
