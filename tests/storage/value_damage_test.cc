// A damaged large value costs only its cell, until another copy repairs it.

#include "storage/value_damage.h"

#include <gmock/gmock.h>
#include <sys/stat.h>

#include "storage/disk_inspection.h"
#include "storage/log_format.h"
#include "tests/storage/store_fixture.h"
#include "transaction/record_cell.h"

namespace twinstore {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::HasSubstr;

constexpr CellSpace kSpace{1, 0};
constexpr size_t kValueBytes = 50'000;

// One value file holds the cells "a", "b" and "c", in that order.
class ValueDamageTest : public StoreFixture {
 protected:
  void SetUp() override {
    options_.reclaim_interval = 50ms;
    options_.scrub_interval = 24h;
    restart_process();
    uuid_ = disk_.uuid;
    write_cells(kSpace.volume, cells_);
    path_ = find_files(get_disk_path("cells"), ".values").at(0);
    wait_until([&] { return is_verified(); });
  }

  void TearDown() override {
    if (!disk_.store) return;
    EXPECT_EQ(get_store().get_health().error, std::nullopt);
    EXPECT_EQ(disk_.uuid, uuid_);
  }

  static CellValue create_cell(uint64_t version) {
    return make_cell(version, 'd' + generate_bytes(version, kValueBytes));
  }
  bool is_verified() { return fs::exists(get_disk_path("cells/values/verified.tmp")); }
  void damage_second_value() { flip_bit(path_, kValueBytes * 3 / 2); }

  // Returns the keys of the next `count` values whose repair is due.
  std::set<std::string> wait_for_repair_requests(size_t count) {
    std::set<std::string> keys;
    wait_until([&] {
      for (const DamagedValue& value : get_store().take_due_repairs(count)) {
        EXPECT_EQ(value.checksum, compute_checksum(cells_.at(value.key).value_or("")));
        keys.insert(value.key);
      }
      return keys.size() >= count;
    });
    return keys;
  }

  void repair_values(size_t count, VolumeId volume = kSpace.volume) {
    for (const std::string& key : wait_for_repair_requests(count))
      get_store().repair_value(volume, key, cells_.at(key).value_or(""));
  }

  IngestResult copy_cells(CellSpace target, uint64_t base_version = 0) {
    const auto chunk = wait_for_value<ExportedCells>([&](auto done) {
      get_store().export_cells({.space = kSpace, .max_bytes = 1 << 20, .base_version = base_version},
                               WorkClass::kResync, done);
    });
    return wait_for_value<IngestResult>(
        [&](auto done) { get_store().ingest_cells(target, chunk.bytes, WorkClass::kResync, done); });
  }

  CellMap cells_{{"a", create_cell(1)}, {"b", create_cell(2)}, {"c", create_cell(3)}, {"small", "value"}};
  std::string uuid_;
  fs::path path_;
};

TEST_F(ValueDamageTest, ReadWaitsForTheRepair) {
  damage_second_value();
  std::optional<CellValue> cell;
  get_store().read(kSpace, "b", WorkClass::kCounter, [&](CellValue value) { cell = std::move(value); });
  repair_values(1);
  wait_until([&] { return cell.has_value(); });
  EXPECT_TRUE(cell == cells_.at("b"));
  EXPECT_TRUE(scan_cells({.space = kSpace}) == cells_);
}

TEST_F(ValueDamageTest, FindingThatIsRepairedAtOnceStillStartsTheVerification) {
  damage_second_value();
  flip_bit(path_, kValueBytes * 5 / 2);
  get_store().read(kSpace, "b", WorkClass::kCounter, [](const CellValue&) {});
  repair_values(1);
  EXPECT_THAT(wait_for_repair_requests(1), ElementsAre("c"));
}

TEST_F(ValueDamageTest, UnrepairedValueReadsAsItsPlaceholderAndOthersAreServed) {
  damage_second_value();
  CellMap scanned = scan_cells({.space = kSpace});
  const CellValue placeholder = std::exchange(scanned.at("b"), cells_.at("b"));
  EXPECT_TRUE(scanned == cells_);
  EXPECT_EQ(read_cell(kSpace, "b"), placeholder);
  EXPECT_TRUE(is_value_damaged(decode_record(placeholder)));
  EXPECT_EQ(decode_record(placeholder).version(), 2);
  EXPECT_EQ(read_head(kSpace, "b"), find_cell_head(cells_.at("b")));
  wait_until([&] {
    get_store().take_due_repairs(1);
    return get_store().get_health().unrepaired_value_counts[kSpace.volume] == 1;
  });

  // Another version of the record repairs nothing.
  get_store().repair_value(kSpace.volume, "b", create_cell(4).value_or(""));
  EXPECT_EQ(read_cell(kSpace, "b"), placeholder);
  restart_process();
  EXPECT_THAT(wait_for_repair_requests(1), ElementsAre("b"));
  write_cells(kSpace.volume, {{"b", std::nullopt}});
  wait_until([&] { return is_verified(); });
}

TEST_F(ValueDamageTest, VerifierFindsDamageBehindCaches) {
  ASSERT_TRUE(scan_cells({.space = kSpace}) == cells_);
  damage_second_value();
  get_store().set_scrub_interval(1s);
  wait_until([&] { return !is_verified(); });
  repair_values(1);
  wait_until([&] { return is_verified(); });
  opener_->discard_unsynced_writes();
  restart_process();
  EXPECT_TRUE(scan_cells({.space = kSpace}) == cells_);
}

TEST_F(ValueDamageTest, DiskThatTheEarlierReleaseHasOpenedIsVerifiedAtOnce) {
  stop_process();
  damage_second_value();
  fs::remove(get_disk_path("cells/values/verified.tmp"));
  restart_process();
  EXPECT_THAT(wait_for_repair_requests(1), ElementsAre("b"));
}

TEST_F(ValueDamageTest, MissingFileIsFoundSoonAfterOpeningAndRepaired) {
  stop_process();
  fs::remove(path_);
  restart_process();
  repair_values(3);
  EXPECT_TRUE(scan_cells({.space = kSpace}) == cells_);
}

TEST_F(ValueDamageTest, LossOfTheFileThatIsBeingWrittenStopsNoWrite) {
  fs::remove(path_);
  write_cells(kSpace.volume, {{"a", cells_["a"] = create_cell(5)}});
  get_store().set_scrub_interval(1s);
  repair_values(2);
  EXPECT_TRUE(scan_cells({.space = kSpace}) == cells_);
}

TEST_F(ValueDamageTest, UnreadableSectorCostsOneValue) {
  struct stat attributes{};
  ASSERT_EQ(::stat(path_.c_str(), &attributes), 0);
  set_faults({.unreadable_inode = attributes.st_ino, .unreadable_offset = kValueBytes * 3 / 2});
  get_store().set_scrub_interval(1s);
  repair_values(1);
  EXPECT_TRUE(scan_cells({.space = kSpace}) == cells_);
}

TEST_F(ValueDamageTest, SnapshotFromBeforeTheRepairReadsTheRepairedValue) {
  const auto snapshot = wait_for_value<std::shared_ptr<const StoreSnapshot>>(
      [&](auto done) { get_store().create_snapshot(kSpace, done); });
  damage_second_value();
  get_store().set_scrub_interval(1s);
  repair_values(1);
  EXPECT_TRUE(scan_cells({.space = kSpace, .snapshot = snapshot}) == cells_);
}

TEST_F(ValueDamageTest, OnlyAnIntactValueWithTheChecksumIsSupplied) {
  damage_second_value();
  const auto read_intact = [&](const std::string& key, const CellValue& cell) {
    return wait_for_value<CellValue>([&](auto done) {
      get_store().read_intact_value({kSpace.volume, key, compute_checksum(cell.value_or(""))}, done);
    });
  };
  EXPECT_TRUE(read_intact("a", cells_.at("a")) == cells_.at("a"));
  EXPECT_EQ(read_intact("a", cells_.at("b")), std::nullopt);
  EXPECT_EQ(read_intact("b", cells_.at("b")), std::nullopt);
}

TEST_F(ValueDamageTest, NoPlaceholderIsExportedWhileAnotherCopyMayHaveTheValue) {
  constexpr CellSpace kCopy{2, 0};
  damage_second_value();
  EXPECT_FALSE(copy_cells(kCopy).is_valid);
  EXPECT_FALSE(get_store().is_value_lost(kSpace.volume, "b"));
  EXPECT_TRUE(get_store().get_health().has_unverified_values);
  repair_values(1);
  ASSERT_TRUE(copy_cells(kCopy).is_complete);
  EXPECT_TRUE(scan_cells({.space = kCopy}) == cells_);
}

TEST_F(ValueDamageTest, CopyOfTheVolumeKeepsALostValueDamagedAndRepairable) {
  constexpr CellSpace kCopy{2, 0};
  damage_second_value();
  ASSERT_TRUE(is_value_damaged(decode_record(read_cell(kSpace, "b"))));
  get_store().mark_value_lost({kSpace.volume, "b", compute_checksum(cells_.at("b").value_or(""))});
  ASSERT_TRUE(copy_cells(kCopy).is_complete);
  write_cells(kCopy.volume, {});
  get_store().remove_volume(kSpace.volume);
  write_cells(kCopy.volume, {});
  restart_process();
  EXPECT_TRUE(is_value_damaged(decode_record(read_cell(kCopy, "b"))));
  repair_values(1, kCopy.volume);
  EXPECT_TRUE(scan_cells({.space = kCopy}) == cells_);
}

TEST_F(ValueDamageTest, ForkAndCopyByDifferencesSurviveAMissingFile) {
  constexpr CellSpace kChild{2, 7};
  fs::remove(path_);
  wait_for_task(
      [&](Task done) { get_store().fork_cells(kSpace, {.space = kChild, .header = "child"}, done); });
  ASSERT_TRUE(copy_cells({kSpace.volume, 1}, 4).is_complete);
  get_store().set_scrub_interval(1s);
  std::set<DamagedValue> repaired;
  wait_until([&] {
    for (const DamagedValue& value : get_store().take_due_repairs(1)) {
      get_store().repair_value(value.volume, value.key, cells_.at(value.key).value_or(""));
      repaired.insert(value);
    }
    return repaired.size() == 6;
  });
  for (const CellSpace space : {kSpace, kChild, CellSpace{kSpace.volume, 1}})
    EXPECT_TRUE(scan_cells({.space = space}) == cells_) << space.volume << '-' << space.generation;
}

TEST_F(ValueDamageTest, InspectionNamesTheKey) {
  stop_process();
  damage_second_value();
  EXPECT_THAT(inspect_disk(options_.directories.at(1)).value().damage,
              ElementsAre(HasSubstr("key \"b\" in volume 1")));
}

}  // namespace
}  // namespace twinstore
