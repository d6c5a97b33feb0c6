// Staged values, which the log and the cells store once.

#include <gmock/gmock.h>
#include <sys/stat.h>

#include <fstream>

#include "storage/log_format.h"
#include "storage/value_spans.h"
#include "tests/storage/store_fixture.h"

namespace twinstore {
namespace {

constexpr size_t kValueBytes = 100'000;
constexpr VolumeId kVolume = 1;

// Value N is staged in entry 2N - 1, and committed in entry 2N at version N under the key N.
class ValueLogTest : public StoreFixture {
 protected:
  void SetUp() override {
    options_.reclaim_interval = 50ms;
    options_.log_retention_bytes = 20 * kValueBytes;
    restart_process();
  }

  static std::string make_cell(uint64_t number) {
    return encode_integer(number) + generate_bytes(number, kValueBytes);
  }

  static LogEntry make_entry(LogIndex index) {
    const uint64_t number = (index + 1) / 2;
    const std::string value = generate_bytes(number, kValueBytes);
    const SpannedEntry entry{.spans = {{.preceding_bytes = "before",
                                        .id = {number, kValueBytes, compute_checksum(value)},
                                        .cell_version = index % 2 == 0 ? number : 0,
                                        .bytes = value}},
                             .trailing_bytes = "after"};
    return {1, index, std::make_shared<const std::string>(entry.encode())};
  }

  void append_values(uint64_t first, uint64_t last) {
    for (LogIndex index = (2 * first) - 1; index <= 2 * last; ++index)
      wait_for_task([&](Task done) { get_store().append(kVolume, {make_entry(index)}, std::move(done)); });
  }

  void put_values(uint64_t first, uint64_t last) {
    for (uint64_t number = first; number <= last; ++number) {
      append_values(number, number);
      write_cells(kVolume, {{std::to_string(number), make_cell(number)}}, 2 * number);
    }
  }

  void expect_entries(LogIndex first, LogIndex last) {
    // A read ends with its segment.
    for (LogIndex index = first; index <= last;) {
      const std::vector<LogEntry> entries = read_run(kVolume, {1, index, last});
      ASSERT_FALSE(entries.empty()) << index;
      for (const LogEntry& entry : entries) {
        ASSERT_EQ(entry.index, index++);
        EXPECT_TRUE(*entry.payload == *make_entry(entry.index).payload) << entry.index;
      }
    }
  }

  void expect_cells(uint64_t first, uint64_t last, uint32_t generation = 0) {
    for (uint64_t number = first; number <= last; ++number)
      EXPECT_TRUE(read_cell({kVolume, generation}, std::to_string(number)) == make_cell(number)) << number;
  }

  LogIndex get_first_index() {
    const std::vector<LogRun> runs = get_store().get_runs(kVolume);
    return runs.empty() ? 0 : runs.front().first;
  }

  uint64_t get_used_bytes() { return get_store().get_health().used_bytes; }
  std::vector<std::filesystem::path> list_log_files() {
    return find_files(get_disk_path("log-values"), ".values");
  }

  // Stops the process once the log has no value file. All entries must be applied.
  void release_all_files() {
    // The newest file of the disk is always within the retention.
    wait_for_task([&](Task done) { get_store().append(kVolume + 1, {make_entry(1)}, std::move(done)); });
    options_.log_retention_bytes = 1;
    restart_process();
    wait_until([&] { return list_log_files().size() == 1; });
    get_store().remove_volume(kVolume + 1);
    wait_until([&] { return list_log_files().empty(); });
    stop_process();
  }
};

TEST_F(ValueLogTest, StagingCommitAndCellShareOneCopyThatSurvivesAPowerLoss) {
  const uint64_t empty_bytes = get_used_bytes();
  put_values(1, 15);
  EXPECT_LT(get_used_bytes() - empty_bytes, 17 * kValueBytes);
  opener_->discard_unsynced_writes();
  restart_process();
  EXPECT_LT(get_used_bytes() - empty_bytes, 17 * kValueBytes);
  expect_entries(1, 30);
  expect_cells(1, 15);
}

TEST_F(ValueLogTest, ReplayAfterARestartWritesNoValueAgain) {
  append_values(1, 10);
  restart_process();
  const uint64_t used_bytes = get_used_bytes();
  expect_entries(1, 20);
  for (uint64_t number = 1; number <= 10; ++number)
    write_cells(kVolume, {{std::to_string(number), make_cell(number)}}, 2 * number);
  EXPECT_LT(get_used_bytes() - used_bytes, kValueBytes);
  expect_cells(1, 10);
}

TEST_F(ValueLogTest, AdoptedValueIsExportedWithItsVersion) {
  put_values(1, 3);
  const auto chunk = wait_for_value<ExportedCells>([&](auto done) {
    get_store().export_cells({.space = {kVolume, 0}, .max_bytes = 4 * kValueBytes}, WorkClass::kResync, done);
  });
  ASSERT_TRUE(wait_for_value<IngestResult>([&](auto done) {
                get_store().ingest_cells({kVolume, 1}, chunk.bytes, WorkClass::kResync, done);
              }).is_complete);
  expect_cells(1, 3, 1);
}

TEST_F(ValueLogTest, DeletedValueStaysForTheRetentionAndIsThenFreed) {
  put_values(1, 16);
  CellMap deletions;
  for (int number = 1; number <= 16; number += 2) deletions[std::to_string(number)] = std::nullopt;
  write_cells(kVolume, deletions, 32);
  run_loop_for(500ms);
  expect_entries(1, 32);

  const uint64_t used_bytes = get_used_bytes();
  put_values(17, 44);
  wait_until([&] { return get_first_index() > 32 && get_used_bytes() < used_bytes + (23 * kValueBytes); });
  restart_process();
  EXPECT_GT(get_first_index(), 32);
  expect_entries(get_first_index(), 88);
  EXPECT_LE(get_first_index(), 88 - (2 * 17)) << "the log keeps 7/8 of its retention";
  for (uint64_t number = 2; number <= 16; number += 2) expect_cells(number, number);
  expect_cells(17, 44);
}

TEST_F(ValueLogTest, FullDiskFreesDeletedValuesWithinTheRetention) {
  put_values(1, 16);
  const uint64_t used_bytes = get_used_bytes();
  set_faults({.capacity_bytes = used_bytes + (4 * kValueBytes)});
  wait_until([&] { return get_first_index() > 20; });
  CellMap deletions;
  for (int number = 1; number <= 10; ++number) deletions[std::to_string(number)] = std::nullopt;
  write_cells(kVolume, deletions, 32);
  wait_until([&] { return get_used_bytes() < used_bytes - (8 * kValueBytes); });
  expect_cells(11, 16);
}

TEST_F(ValueLogTest, UnappliedEntriesKeepTheirValuesBeyondTheRetention) {
  put_values(1, 5);
  append_values(6, 40);
  wait_until([&] { return get_first_index() > 1; });
  run_loop_for(500ms);
  restart_process();
  expect_entries(11, 80);
}

TEST_F(ValueLogTest, HolesOfOneGenerationDoNotReachAnother) {
  put_values(1, 3);
  auto cells = std::make_shared<CellMap>();
  for (uint64_t number = 1; number <= 3; ++number) (*cells)[std::to_string(number)] = make_cell(number);
  wait_for_task([&](Task done) {
    get_store().write(
        {.space = {kVolume, 1}, .cells = make_cell_list(*cells), .header = "header", .applied_index = 6},
        done);
  });
  put_values(4, 30);
  wait_until([&] { return get_first_index() > 6; });
  const uint64_t used_bytes = get_used_bytes();
  write_cells(kVolume, {{"1", std::nullopt}, {"2", std::nullopt}}, 60);
  wait_until([&] { return get_used_bytes() < used_bytes - kValueBytes; });
  expect_cells(1, 3, 1);
}

TEST_F(ValueLogTest, VolumeThatIsAddedAgainReadsItsNewEntries) {
  const uint64_t empty_bytes = get_used_bytes();
  append_values(1, 5);
  // The removal overtakes the write of this value.
  bool is_synced = false;
  get_store().append(kVolume, {make_entry(11)}, [&] { is_synced = true; });
  get_store().remove_volume(kVolume);
  EXPECT_THAT(get_store().get_runs(kVolume), testing::IsEmpty());
  wait_until([&] { return is_synced && get_used_bytes() < empty_bytes + kValueBytes; });
  EXPECT_THAT(get_store().get_runs(kVolume), testing::IsEmpty());
  append_values(1, 5);
  expect_entries(1, 10);
}

TEST_F(ValueLogTest, LaterCallsOfAVolumeWaitForItsValues) {
  std::vector<int> order;
  get_store().append(kVolume, {make_entry(1)}, [&] { order.push_back(1); });
  get_store().write_metadata(kVolume, "metadata");
  get_store().append(kVolume, {{1, 2, create_payload(2)}}, [&] { order.push_back(2); });
  get_store().append(kVolume, {}, [&] { order.push_back(3); });
  wait_until([&] { return order.size() == 3; });
  EXPECT_THAT(order, testing::ElementsAre(1, 2, 3));
  opener_->discard_unsynced_writes();
  restart_process();
  EXPECT_EQ(disk_.volumes.at(0).metadata, "metadata");
  EXPECT_EQ(read_run(kVolume, {1, 1, 2}).size(), 2);
}

TEST_F(ValueLogTest, DamagedValueRenewsTheUuidAndLosesOnlyItsEntries) {
  append_values(1, 3);
  const std::string uuid = disk_.uuid;
  flip_bit(list_log_files().at(0), kValueBytes * 3 / 2);
  const auto partial = wait_for_value<std::vector<LogEntry>>([&](auto done) {
    get_store().read_partial_log(
        kVolume, {1, 1, 6}, SIZE_MAX, WorkClass::kBatch,
        [](const ValueSpan& span) { return span.id.nonce != 2; }, done);
  });
  ASSERT_EQ(partial.size(), 6);
  for (const LogEntry& entry : partial)
    EXPECT_EQ(has_omitted_value(*entry.payload), entry.index == 3 || entry.index == 4);

  get_store().read_log(kVolume, {1, 3, 3}, SIZE_MAX, WorkClass::kBatch, [](const auto&) { ADD_FAILURE(); });
  EXPECT_THAT(wait_for_failure(), testing::HasSubstr("fails its checksum"));
  reopen_disk();
  EXPECT_NE(disk_.uuid, uuid);
  EXPECT_EQ(get_store().get_runs(kVolume).size(), 2);
  expect_entries(1, 2);
  expect_entries(5, 6);
}

TEST_F(ValueLogTest, DamagedValueOfAnAppliedEntryTrimsTheLogAndIsRepaired) {
  put_values(1, 3);
  flip_bit(list_log_files().at(0), kValueBytes * 3 / 2);
  EXPECT_THAT(read_run(kVolume, {1, 4, 4}), testing::IsEmpty());
  expect_entries(5, 6);
  wait_until([&] { return !get_store().take_due_repairs(1).empty(); });
  get_store().repair_value(kVolume, "2", make_cell(2));
  expect_cells(1, 3);
  EXPECT_EQ(get_store().get_health().error, std::nullopt);
}

// Release 0.3.0 left a cell that refers to the log's file, under a name that another file has.
TEST_F(ValueLogTest, ValueInAFileWithAReusedNumberIsCopiedFromTheLog) {
  put_values(1, 1);
  stop_process();
  const std::filesystem::path path = find_files(get_disk_path("cells"), ".values").at(0);
  std::filesystem::remove(path);
  std::ofstream(path) << make_cell(2);
  std::filesystem::remove(get_disk_path("cells/values/verified.tmp"));
  restart_process();
  expect_cells(1, 1);
}

TEST_F(ValueLogTest, VerifierFindsADamagedValueThatNoCellHas) {
  append_values(1, 10);
  get_store().set_scrub_interval(1s);
  flip_bit(list_log_files().back(), kValueBytes / 2);
  EXPECT_THAT(wait_for_failure(), testing::HasSubstr("fails its checksum"));
}

TEST_F(ValueLogTest, VerifierFindsThatAFileWasLostBeforeTheDiskWasOpened) {
  append_values(1, 1);
  stop_process();
  std::filesystem::remove(list_log_files().at(0));
  options_.scrub_interval = 1s;
  restart_process();
  EXPECT_THAT(wait_for_failure(), testing::HasSubstr("No such file"));
}

TEST_F(ValueLogTest, ValueThatIsStagedAndNeverCommittedIsFreed) {
  put_values(1, 1);
  wait_for_task([&](Task done) { get_store().append(kVolume, {make_entry(3)}, std::move(done)); });
  const std::string cell = encode_integer<uint64_t>(0) + generate_bytes(2, kValueBytes);
  const uint64_t staged_bytes = get_used_bytes();
  write_cells(kVolume, {{"\xffstaged", cell}}, 3);
  EXPECT_LT(get_used_bytes(), staged_bytes + (kValueBytes / 2));
  EXPECT_TRUE(read_cell({kVolume, 0}, "\xffstaged") == cell);
  write_cells(kVolume, {{"\xffstaged", std::nullopt}}, 3);
  put_values(3, 30);
  const auto measure_hole_bytes = [&] {
    struct stat attributes{};
    EXPECT_EQ(::stat(find_files(get_disk_path("cells"), ".values").at(0).c_str(), &attributes), 0);
    return attributes.st_size - (attributes.st_blocks * S_BLKSIZE);
  };
  wait_until([&] { return measure_hole_bytes() > std::ssize(cell) * 9 / 10; });
  expect_cells(1, 1);
  expect_cells(3, 30);
}

TEST_F(ValueLogTest, RestartTrimsOnlyTheEntriesOfOverdueFiles) {
  put_values(1, 7);
  ASSERT_EQ(list_log_files().size(), 3);
  run_loop_for(500ms);
  options_.log_retention_bytes = 3 * kValueBytes;
  restart_process();
  wait_until([&] { return list_log_files().size() == 2; });
  EXPECT_EQ(get_first_index(), 7);
  expect_entries(7, 14);
}

TEST_F(ValueLogTest, NewFileIsNumberedAboveThoseThatOnlyTheCellsKeep) {
  put_values(1, 1);
  release_all_files();
  const std::filesystem::path path = find_files(get_disk_path("cells"), ".values").at(0);
  std::filesystem::remove(get_disk_path("log-values/last-indexes"));
  restart_process();
  put_values(2, 2);
  EXPECT_GT(list_log_files().at(0).filename(), path.filename());
  expect_cells(1, 2);
}

TEST_F(ValueLogTest, CellsDoNotTakeAnotherFileOfTheSameNameForTheLogs) {
  append_values(1, 1);
  stop_process();
  std::ofstream(get_disk_path("cells/values") / list_log_files().at(0).filename()) << make_cell(2);
  restart_process();
  expect_entries(1, 2);
  write_cells(kVolume, {{"1", make_cell(1)}}, 2);
  expect_cells(1, 1);
}

TEST_F(ValueLogTest, NewFileDoesNotInheritTheLastIndexOfAReleasedOne) {
  append_values(1, 1);
  write_cells(kVolume, {}, 2);
  release_all_files();
  options_.log_retention_bytes = 20 * kValueBytes;
  restart_process();
  append_values(2, 2);
  restart_process();
  run_loop_for(500ms);
  expect_entries(3, 4);
}

TEST_F(ValueLogTest, CrashBeforeTheDeletionOfAFileTrimsNoFurtherEntry) {
  put_values(1, 4);
  const std::filesystem::path path = list_log_files().at(0);
  std::filesystem::create_hard_link(path, root_.get_path() / "kept");
  put_values(5, 22);
  run_loop_for(500ms);
  options_.log_retention_bytes = 18 * kValueBytes;
  restart_process();
  wait_until([&] { return !std::filesystem::exists(path); });
  stop_process();
  std::filesystem::rename(root_.get_path() / "kept", path);
  restart_process();
  wait_until([&] { return !std::filesystem::exists(path); });
  expect_entries(7, 44);
}

}  // namespace
}  // namespace twinstore
