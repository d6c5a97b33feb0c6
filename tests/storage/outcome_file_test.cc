#include <gmock/gmock.h>

#include <thread>

#include "tests/storage/database_fixture.h"

namespace twinstore {
namespace {

constexpr int kOutcomesPerPeriod = 50;

class OutcomeFileTest : public DatabaseFixture {
 protected:
  // The ids of all periods interleave.
  static std::string make_outcome_key(int period, int index) {
    return fmt::format("{}{:03}-{}{}key", kExpiringKeyPrefix, index, period, '\0');
  }

  // One flush of outcomes with the timestamp `period`, and of a record.
  void write_period(int period) {
    CellMap cells;
    for (int index = 0; index < kOutcomesPerPeriod; ++index) {
      cells[make_outcome_key(period, index)] = expected_[make_outcome_key(period, index)] =
          encode_integer<uint64_t>(period) + generate_bytes(++seed_, 400);
    }
    write_cells(kSpace, std::move(cells));
    flush_cells();
  }

  [[nodiscard]] size_t count_files() const { return find_files(directory_.get_path(), ".sst").size(); }
};

TEST_F(OutcomeFileTest, ExpiryDeletesFilesAndRewritesNothing) {
  for (int period = 0; period < 20; ++period) write_period(period);
  const OrderedCells all_cells = expected_;
  const CellSnapshot* snapshot = database_.create_snapshot({kSpace}).value();
  const auto [read_bytes, written_bytes] = measure_transferred_bytes();
  database_.set_expiry_timestamp(12);
  run_background_work();
  EXPECT_LT(measure_transferred_bytes().first - read_bytes, 1000);
  EXPECT_LT(measure_transferred_bytes().second - written_bytes, 1000);
  std::erase_if(expected_,
                [](const auto& cell) { return ByteReader(cell.second).read_integer<uint64_t>() < 12; });
  EXPECT_TRUE(scan_cells().value() == expected_);
  EXPECT_TRUE(scan_cells(kSpace, snapshot).value() == all_cells);
  database_.release_snapshot(snapshot);
  run_background_work();
  EXPECT_EQ(count_files(), 8);
  reopen_database();
  EXPECT_TRUE(scan_cells().value() == expected_);
}

TEST_F(OutcomeFileTest, ExpiryNeverUncoversAnOlderValue) {
  const std::string replaced = make_outcome_key(0, 0);
  const std::string deleted = make_outcome_key(0, 1);
  write_cells(kSpace, {{replaced, encode_integer<uint64_t>(100)}, {deleted, encode_integer<uint64_t>(100)}});
  flush_cells();
  write_cells(kSpace, {{replaced, encode_integer<uint64_t>(1)}, {deleted, std::nullopt}});
  flush_cells();
  database_.set_expiry_timestamp(50);
  run_background_work();
  EXPECT_NE(database_.read(kSpace, replaced).value(), encode_integer<uint64_t>(100));
  EXPECT_EQ(database_.read(kSpace, deleted).value(), std::nullopt);
}

TEST_F(OutcomeFileTest, ManyFlushesLeaveFewFilesAndAreRewrittenOnce) {
  constexpr int kPeriodCount = 400;
  uint64_t rewritten_bytes = 0;
  for (int period = 0; period < kPeriodCount; ++period) {
    write_period(period);
    // Each period also replaces an outcome of the one before.
    const std::string key = make_outcome_key(std::max(0, period - 1), 0);
    write_cells(kSpace, {{key, expected_[key] = encode_integer<uint64_t>(period)}});
    const uint64_t written_bytes = measure_transferred_bytes().second;
    run_background_work();
    rewritten_bytes += measure_transferred_bytes().second - written_bytes;
  }
  flush_cells();
  EXPECT_LE(count_files(), 97);
  EXPECT_LT(rewritten_bytes, kPeriodCount * kOutcomesPerPeriod * 440);
  reopen_database();
  EXPECT_TRUE(scan_cells().value() == expected_);
  for (int period = 0; period < kPeriodCount; period += 7)
    EXPECT_TRUE(database_.read(kSpace, make_outcome_key(period, 0)).value() ==
                expected_[make_outcome_key(period, 0)]);
}

TEST_F(OutcomeFileTest, AbsentOutcomeNeedsNoRead) {
  for (int period = 0; period < 60; ++period) write_period(period);
  reopen_database();
  ASSERT_EQ(database_.read(kSpace, make_outcome_key(60, 0)).value(), std::nullopt);
  ASSERT_TRUE(database_.rebuild_expiring_filters());
  int read_count = 0;
  for (int index = 0; index < 10'000; ++index) {
    CellValue value;
    read_count += database_.try_read(kSpace, make_outcome_key(60, index), value) ? 0 : 1;
    ASSERT_EQ(value, std::nullopt);
  }
  EXPECT_LT(read_count, 10);
}

TEST_F(OutcomeFileTest, ScanOfOneIdReadsFewFiles) {
  for (int period = 0; period < 60; ++period) write_period(period);
  const std::string key = make_outcome_key(30, 7);
  const std::string id = key.substr(0, key.find('\0'));
  const uint64_t read_bytes = measure_transferred_bytes().first;
  const CellPage page =
      database_.scan({.space = kSpace, .start_key = id + '\0', .end_key = id + '\1'}, nullptr).value();
  EXPECT_THAT(page.cells, testing::ElementsAre(testing::Pair(key, expected_[key])));
  EXPECT_LT(measure_transferred_bytes().first - read_bytes, 150'000);
}

TEST_F(OutcomeFileTest, OutcomeIsFoundWhileItsFilterIsRebuiltAndItIsFlushed) {
  const auto get_key = [](int index) { return kExpiringKeyPrefix + std::to_string(index); };
  const std::jthread rebuilder([&](const std::stop_token& token) {
    while (!token.stop_requested()) EXPECT_TRUE(database_.rebuild_expiring_filters());
  });
  const std::jthread flusher([&](const std::stop_token& token) {
    for (; !token.stop_requested(); std::this_thread::sleep_for(20ms)) flush_cells();
  });
  constexpr int kKeyCount = 10'000;
  for (int index = 0; index < kKeyCount; ++index) {
    EXPECT_EQ(database_.read(kSpace, get_key(index)).value(), std::nullopt);
    write_cells(kSpace, {{get_key(index), "outcome"}});
    EXPECT_EQ(database_.read(kSpace, get_key(index - (index % 100 == 0 ? index / 2 : 0))).value(), "outcome");
  }
  for (int index = 0; index < kKeyCount; index += 10)
    EXPECT_EQ(database_.read(kSpace, get_key(index)).value(), "outcome");
}

}  // namespace
}  // namespace twinstore
