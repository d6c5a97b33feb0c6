#include <gmock/gmock.h>

#include "storage/encoding.h"
#include "tests/storage/store_fixture.h"

namespace twinstore {
namespace {

using testing::HasSubstr;

class StoreFaultTest : public StoreFixture {
 protected:
  void SetUp() override { restart_process(); }
};

TEST_F(StoreFaultTest, HungDiskBlocksOnlyItself) {
  write_cells(1, {{"key", "value"}});
  restart_process();
  set_faults({.is_hung = true});
  int finished_count = 0;
  const auto count_callback = [&](const auto&...) { ++finished_count; };
  get_store().append(1, {{1, 1, create_payload(1)}}, count_callback);
  get_store().write({.space = {1, 0}, .header = "new"}, [] {});
  get_store().flush(1, count_callback);
  for (int count = 0; count < 100; ++count)
    get_store().read({1, 0}, "key", WorkClass::kCounter, count_callback);
  wait_until([this] { return get_store().get_health().stall > 300ms; });
  CellValue value;
  EXPECT_FALSE(get_store().try_read({1, 0}, "key", value));

  OpenedDisk other = try_open_disk(2).value();
  std::swap(disk_, other);
  append_entries(1, 1, 30);
  write_cells(1, {{"key", "other"}});
  EXPECT_EQ(read_cell({1, 0}, "key"), "other");
  std::swap(disk_, other);

  EXPECT_EQ(finished_count, 0);
  set_faults({});
  wait_until([&] { return finished_count == 102; });
  EXPECT_EQ(get_store().get_health().error, std::nullopt);
}

TEST_F(StoreFaultTest, HealthReportsTheSizeOfLogWritesAndTheOperationsAheadOfThem) {
  write_cells(1, {{"key", "value"}});
  restart_process();
  // This postpones the idle probe, behind which the write would start only after the read has ended.
  append_entries(1, 1, 1);
  set_faults({.is_hung = true});
  get_store().read({1, 0}, "key", WorkClass::kCounter, [](const auto&...) {});
  wait_until([this] { return get_store().get_health().io_stall > 0ns; });
  bool is_synced = false;
  get_store().append(1, {{1, 2, std::make_shared<const std::string>(1 << 20, 'x')}},
                     [&] { is_synced = true; });
  wait_until([this] { return get_store().get_health().stall > 200ms; });
  set_faults({});
  wait_until([&] { return is_synced; });
  EXPECT_GE(get_store().get_health().sync_bytes, 128 << 10);
  EXPECT_GT(get_store().get_health().sync_queue_length, 0);
}

TEST_F(StoreFaultTest, HealthReportsHungRead) {
  write_cells(1, {{"key", "value"}});
  restart_process();
  set_faults({.is_hung = true});
  get_store().read({1, 0}, "key", WorkClass::kCounter, [](const auto&...) {});
  wait_until([this] { return get_store().get_health().io_stall > 50ms; });
  set_faults({});
  wait_until([this] { return get_store().get_health().io_stall == 0ns; });
}

TEST_F(StoreFaultTest, HungDiskClosesWithoutBlockingAndReopensAfterwards) {
  append_entries(1, 1, 1);
  set_faults({.is_hung = true});
  get_store().append(1, {{1, 2, create_payload(2)}}, [] { ADD_FAILURE(); });
  wait_until([this] { return get_store().get_health().stall > 50ms; });
  disk_ = {};
  opener_->open_disk({.label = {"test", 1}},
                     [this](Result<OpenedDisk> opened) { disk_ = std::move(opened.value()); });
  run_loop_for(100ms);
  EXPECT_EQ(disk_.store, nullptr);
  set_faults({});
  wait_until([this] { return disk_.store != nullptr; });
  EXPECT_EQ(get_store().get_runs(1).at(0).first, 1);
}

TEST_F(StoreFaultTest, ProbeFindsIdleDiskHungOrFailed) {
  set_faults({.is_hung = true});
  wait_until([this] { return get_store().get_health().stall > 100ms; });
  set_faults({.is_failed = true});
  EXPECT_THAT(wait_for_failure(), HasSubstr("I/O error"));
}

TEST_F(StoreFaultTest, FailedSyncFailsDiskPermanentlyAndRunsNoCallback) {
  const std::string uuid = disk_.uuid;
  append_entries(1, 1, 2);
  set_faults({.is_failed = true});
  get_store().append(1, {{1, 3, create_payload(3)}}, [] { ADD_FAILURE(); });
  wait_for_failure();
  set_faults({});
  get_store().append(1, {}, [] { ADD_FAILURE(); });
  get_store().flush(1, [] { ADD_FAILURE(); });
  run_loop_for(100ms);
  EXPECT_TRUE(get_store().get_health().error);

  disk_ = {};
  disk_ = try_open_disk().value();
  EXPECT_EQ(disk_.uuid, uuid);
  EXPECT_EQ(get_store().get_runs(1).at(0).last, 2);
}

TEST_F(StoreFaultTest, IoErrorsDuringOpenLoseNothing) {
  const std::string uuid = disk_.uuid;
  append_entries(1, 1, 2);
  write_cells(1, {{"key", "value"}});
  stop_process();
  for (int attempt = 0; attempt < 200; ++attempt) {
    set_faults({.error_probability = 0.015});
    if (const Result<OpenedDisk> opened = try_open_disk()) ASSERT_EQ(opened->uuid, uuid);
  }
  restart_process();
  EXPECT_EQ(disk_.uuid, uuid);
  EXPECT_EQ(read_cell({1, 0}, "key"), "value");
  EXPECT_EQ(read_run(1, {1, 1, 2}).size(), 2);
}

TEST_F(StoreFaultTest, FullDiskFailsAndKeepsAcknowledgedEntries) {
  const std::string uuid = disk_.uuid;
  set_faults({.capacity_bytes = 1 << 20});
  EXPECT_EQ(get_store().get_health().capacity_bytes, 1 << 20);
  LogIndex synced_index = 0;
  for (LogIndex index = 1; !get_store().get_health().error; ++index) {
    ASSERT_LT(index, 60);
    get_store().append(1, {{1, index, create_payload(index)}}, [&] { ++synced_index; });
    wait_until([&] { return synced_index == index || get_store().get_health().error; });
  }
  EXPECT_THAT(wait_for_failure(), HasSubstr("No space"));
  restart_process();
  EXPECT_EQ(disk_.uuid, uuid);
  EXPECT_GE(get_store().get_runs(1).at(0).last, synced_index);
}

TEST_F(StoreFaultTest, FlushToFullDiskFailsAndKeepsEarlierCells) {
  write_cells(1, {{"key", "old"}});
  set_faults({.capacity_bytes = get_store().get_health().used_bytes + 50000});
  const auto cells = make_cell_list({{"key", generate_bytes(1, 100000)}});
  get_store().write({.space = {1, 0}, .cells = cells, .header = "new"}, [] {});
  get_store().flush(1, [] { ADD_FAILURE(); });
  EXPECT_THAT(wait_for_failure(), HasSubstr("No space"));
  restart_process();
  EXPECT_EQ(read_cell({1, 0}, "key"), "old");
}

TEST_F(StoreFaultTest, DiskWithoutFreeSpaceReopensRepeatedly) {
  const std::string uuid = disk_.uuid;
  append_entries(1, 1, 2);
  write_cells(1, {{"key", "value"}});
  for (int count = 0; count < 3; ++count) {
    set_faults({.capacity_bytes = get_store().get_health().used_bytes});
    reopen_disk();
    EXPECT_EQ(disk_.uuid, uuid);
    EXPECT_EQ(read_cell({1, 0}, "key"), "value");
    EXPECT_EQ(read_run(1, {1, 1, 2}).size(), 2);
  }
}

TEST_F(StoreFaultTest, FullDiskFreesSpaceOfRemovedVolumeAndRestoresReserve) {
  // A released reserve has no file.
  const auto get_reserve_bytes = [this] {
    std::error_code error;
    const uint64_t bytes = std::filesystem::file_size(get_disk_path("reserve"), error);
    return error ? 0 : bytes;
  };
  const uint64_t reserve_bytes = get_reserve_bytes();
  CellMap cells;
  for (int index = 0; index < 500; ++index) cells[std::to_string(index)] = generate_bytes(index, 4000);
  write_cells(1, cells);
  set_faults({.capacity_bytes = get_store().get_health().used_bytes});
  reopen_disk();
  EXPECT_LT(get_reserve_bytes(), reserve_bytes);
  get_store().remove_volume(1);
  wait_until([&] { return get_reserve_bytes() > reserve_bytes * 3 / 4; });
  write_cells(2, {{"key", generate_bytes(2, 1'000'000)}});
}

// S20: a read holds the last reference to the compaction's input.
TEST_F(StoreFaultTest, FreesSpaceOfRecordsThatAreDeletedDuringReads) {
  constexpr int kCellCount = 1000;
  CellMap cells;
  for (int index = 0; index < kCellCount; ++index) cells[std::to_string(index)] = generate_bytes(index, 4000);
  CellMap deletions;
  for (const auto& [key, value] : cells) deletions[key + "-deleted"] = value;
  write_cells(2, deletions);
  write_cells(2, cells);
  for (auto& [key, value] : deletions) value.reset();
  restart_process();
  const uint64_t used_bytes = get_store().get_health().used_bytes;
  set_faults({.latency_ms = 50});
  int read_count = 0;
  int finished_count = 0;
  get_store().write({.space = {2, 0}, .cells = make_cell_list(deletions), .header = "header"}, [] {});
  wait_until([&] {
    while (read_count < finished_count + 4) {
      get_store().read({2, 0}, std::to_string(read_count++ % kCellCount), WorkClass::kCounter,
                       [&](const auto&) { ++finished_count; });
    }
    return get_store().get_health().used_bytes < used_bytes - 3'000'000;
  });
  wait_until([&] { return finished_count == read_count; });
}

TEST_F(StoreFaultTest, CapacityExcludesFilesOfOtherPrograms) {
  wait_until([this] {
    return get_store().get_health().capacity_bytes < std::filesystem::space(root_.get_path()).capacity;
  });
}

TEST_F(StoreFaultTest, TrimsOnlyAppliedEntriesAndFreesTheirSpace) {
  append_entries(1, 1, 300);
  EXPECT_EQ(get_store().get_runs(1).at(0).first, 1);
  get_store().write({.space = {1, 0}, .header = "header", .applied_index = 200}, [] {});
  wait_until([this] { return get_store().get_health().used_bytes < 4 << 20; });
  opener_->discard_unsynced_writes();
  restart_process();
  EXPECT_EQ(disk_.volumes.at(0).header, "header");
  EXPECT_THAT(get_store().get_runs(1).at(0).first, testing::AllOf(testing::Gt(1), testing::Le(201)));
  EXPECT_TRUE(read_run(1, {1, 1, 300}).empty());
}

TEST_F(StoreFaultTest, IdleDiskFreesSpaceOfRemovedVolumeAndDroppedGeneration) {
  const uint64_t empty_bytes = get_store().get_health().used_bytes;
  CellMap cells;
  for (int index = 0; index < 100; ++index) cells[std::to_string(index)] = generate_bytes(index, index * 200);
  write_cells(1, cells);
  write_cells(2, cells);
  ASSERT_GT(get_store().get_health().used_bytes, empty_bytes + 1'900'000);
  get_store().remove_volume(1);
  get_store().write({.space = {2, 1}, .dropped_generation = 0, .header = "header"}, [] {});
  wait_until([&] { return get_store().get_health().used_bytes < empty_bytes + 100'000; });
}

class InterruptedCompactionTest : public StoreFaultTest, public testing::WithParamInterface<bool> {};

TEST_P(InterruptedCompactionTest, KeepsAllCells) {
  CellMap cells;
  for (int index = 0; index < 1000; ++index) cells[std::to_string(index)] = generate_bytes(index, 4000);
  write_cells(2, cells);
  CellMap deletions;
  for (int index = 0; index < 500; ++index)
    deletions[cells.extract(std::to_string(2 * index)).key()] = std::nullopt;
  set_faults({.bytes_per_second = 1'000'000});
  write_cells(2, deletions);
  // The compaction has begun to write its output.
  wait_until([this, used_bytes = get_store().get_health().used_bytes] {
    return get_store().get_health().used_bytes > used_bytes + 100'000;
  });
  if (GetParam()) {
    set_faults({.is_failed = true});
    wait_for_failure();
  }
  restart_process();
  EXPECT_TRUE(scan_cells({.space = {2, 0}}) == cells);
}

INSTANTIATE_TEST_SUITE_P(ByCloseOrFailure, InterruptedCompactionTest, testing::Bool());

TEST_F(StoreFaultTest, TryReadAnswersOnlyFromMemory) {
  const CellMap cells{{"small", "value"}, {"large", generate_bytes(1, 50000)}};
  write_cells(1, cells);
  restart_process();
  CellValue value;
  EXPECT_FALSE(get_store().try_read({1, 0}, "large", value));
  EXPECT_EQ(read_cell({1, 0}, "small"), "value");
  EXPECT_EQ(read_cell({1, 0}, "smaller"), std::nullopt);
  set_faults({.is_hung = true});
  ASSERT_TRUE(get_store().try_read({1, 0}, "small", value));
  EXPECT_EQ(value, "value");
  // An absent cell is looked up in RocksDB, which try_read() avoids while a background job may hold its
  // mutex. Such a job can finish only between two attempts.
  wait_until([&] {
    set_faults({.is_hung = true});
    value = "unset";
    if (get_store().try_read({1, 0}, "smaller", value)) return true;
    set_faults({});
    return false;
  });
  EXPECT_EQ(value, std::nullopt);
  EXPECT_FALSE(get_store().try_read({1, 0}, "large", value));
  set_faults({});
}

TEST_F(StoreFaultTest, DropsOnlyExpiredCells) {
  const std::string prefix(1, kExpiringKeyPrefix);
  const std::string expired = encode_integer<uint64_t>(1);
  const CellMap kept{{prefix + "future", encode_integer<uint64_t>(2)}, {"plain", expired}};
  write_cells(1, {{prefix + "small", expired}, {prefix + "large", expired + generate_bytes(1, 20000)}});
  write_cells(1, kept);
  get_store().set_expiry_timestamp(2);
  wait_until([&] { return scan_cells({.space = {1, 0}}).size() <= kept.size(); });
  EXPECT_TRUE(scan_cells({.space = {1, 0}}) == kept);
}

TEST_F(StoreFaultTest, SnapshotMayOutliveStore) {
  using Snapshot = std::shared_ptr<const StoreSnapshot>;
  auto snapshot = wait_for_value<Snapshot>([this](auto done) { get_store().create_snapshot({1, 0}, done); });
  restart_process();
  snapshot.reset();
  EXPECT_EQ(read_cell({1, 0}, "key"), std::nullopt);
}

TEST_F(StoreFaultTest, CellBacklogSpacesLogWrites) {
  const auto start = std::chrono::steady_clock::now();
  append_entries(1, 1, 1);
  const auto cells = make_cell_list({{"key", std::string(1 << 20, 'v')}});
  for (int index = 0; index < 300; ++index) get_store().write({.space = {1, 0}, .cells = cells}, [] {});
  append_entries(1, 2, 2);
  EXPECT_GE(std::chrono::steady_clock::now() - start, 200ms);
}

TEST_F(StoreFaultTest, CommitLogOvertakesTheBacklogOfVolumes) {
  const auto payload = std::make_shared<const std::string>(1 << 20, 'v');
  LogIndex synced_count = 0;
  for (LogIndex index = 1; index <= 20; ++index)
    get_store().append(1, {{1, index, payload}}, [&, index] { EXPECT_EQ(++synced_count, index); });
  const auto count_at_commit = wait_for_value<LogIndex>([&](auto done) {
    get_store().append(kFirstCommitLogId, {{1, 1, create_payload(1)}}, [&, done] { done(synced_count); });
  });
  EXPECT_EQ(count_at_commit, 0);
  wait_for_task([this](Task done) { get_store().append(1, {}, std::move(done)); });
  EXPECT_EQ(synced_count, 20);
  opener_->discard_unsynced_writes();
  restart_process();
  EXPECT_EQ(get_store().get_runs(1).at(0).last, 20);
  EXPECT_EQ(read_run(kFirstCommitLogId, {1, 1, 1}).size(), 1);
}

TEST_F(StoreFaultTest, OutlineIsDurableBeforeALaterCommitLogEntry) {
  set_faults({.latency_ms = 50});
  const auto payload = std::make_shared<const std::string>(1 << 20, 'v');
  for (LogIndex index = 1; index <= 20; ++index) get_store().append(1, {{1, index, payload}}, [] {});
  get_store().write_metadata(kOutlineVolumeId, "outline");
  wait_for_task([this](Task done) {
    get_store().append(kFirstCommitLogId, {{1, 1, create_payload(1)}}, std::move(done));
  });
  opener_->discard_unsynced_writes();
  restart_process();
  const auto outline = std::ranges::find(disk_.volumes, kOutlineVolumeId, &StoredVolume::id);
  ASSERT_NE(outline, disk_.volumes.end());
  EXPECT_EQ(outline->metadata, "outline");
}

TEST_F(StoreFaultTest, SmallAppendsOfVolumesShareSyncs) {
  const uint64_t first_counter = get_store().get_health().write_counter;
  const Time start_time = loop_.now();
  int synced_count = 0;
  for (LogIndex index = 1; index <= 200; ++index) {
    get_store().append(1, {{1, index, std::make_shared<const std::string>("entry")}},
                       [&] { ++synced_count; });
    run_loop_for(2ms);
  }
  wait_until([&] { return synced_count == 200; });
  EXPECT_LE(get_store().get_health().write_counter - first_counter, 2 + ((loop_.now() - start_time) / 30ms));
}

TEST_F(StoreFaultTest, RefusesDirectoryInUseAndUnknownDisk) {
  EXPECT_THAT(try_open_disk().error().message, HasSubstr("in use"));
  EXPECT_EQ(try_open_disk(3).error().code, ErrorCode::kNotFound);
  EXPECT_FALSE(opener_->set_fault_plan({{{3, {}}}}));
  options_.enable_fault_injection = false;
  restart_process();
  EXPECT_FALSE(opener_->set_fault_plan({}));
}

}  // namespace
}  // namespace twinstore
