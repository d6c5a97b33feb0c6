// Value files with several hard links: those of the log, of forks, and of copies by differences.
// --gtest_random_seed=N selects other operations for the model test.

#include <future>
#include <random>
#include <thread>

#include "common/files.h"
#include "disk/aligned_buffer.h"
#include "storage/cell_ingester.h"
#include "storage/cell_verification.h"
#include "storage/log_format.h"
#include "storage/space_reclaimer.h"
#include "storage/value_log_files.h"
#include "tests/storage/database_fixture.h"
#include "tests/storage/store_model.h"

namespace twinstore {
namespace {

constexpr size_t kPhotoBytes = 20'000;

class LinkedValuesTest : public DatabaseFixture {
 protected:
  void reclaim_space() {
    const Result<Duration> reclaimed = reclaimer_.reclaim_space(0);
    ASSERT_TRUE(reclaimed) << reclaimed.error().message;
  }

  SpaceReclaimer reclaimer_{database_};
};

TEST_F(LinkedValuesTest, QuarantinedFileGetsNoHoleUntilItIsDeleted) {
  constexpr CellSpace kChild{2, 77};
  write_cells(0, 4, kPhotoBytes);
  write_mutation(CellFork{kSpace, {.space = kChild, .header = "child"}});
  write_cells(kChild, {{make_key(0), std::nullopt}, {make_key(1), std::nullopt}});
  flush_cells(kChild.volume);
  flip_bit(database_.get_generations().find_generation(kSpace)->get_state_path(), 20);
  ASSERT_EQ(open_database(database_).value(), std::set{kSpace.volume});
  const auto quarantined_path = find_files(directory_.get_path() / "quarantine", ".values").at(0);
  const std::string bytes = read_file(quarantined_path).value();
  reclaim_space();
  EXPECT_TRUE(read_file(quarantined_path).value() == bytes);

  std::filesystem::remove_all(directory_.get_path() / "quarantine");
  reopen_database();
  reclaim_space();
  EXPECT_LT(disk_.measure_file(find_files(directory_.get_path(), ".values").at(0))->used_bytes,
            3 * kPhotoBytes);
}

// A verification pass that is interrupted resumes after the number of its last file.
TEST_F(LinkedValuesTest, VerificationOfOneFileNumberCoversAllItsLinks) {
  constexpr CellSpace kChild{2, 77};
  write_cells(0, 2, kPhotoBytes);
  write_mutation(CellFork{kSpace, {.space = kChild, .header = "child"}});
  write_cells(kSpace, {{make_key(0), std::nullopt}});
  write_cells(kChild, {{make_key(1), std::nullopt}});
  const std::vector<CellFile> files = list_cell_files(database_);
  const CellFile& file = *std::ranges::find(files, files.back().number, &CellFile::number);
  DamagedValueSet& damage = database_.get_values().get_damage();
  // Each of the two values is live in one link only.
  for (const uint64_t offset : {kPhotoBytes / 2, 3 * kPhotoBytes / 2}) {
    ASSERT_TRUE(verify_cell_file(database_, file));
    ASSERT_TRUE(damage.is_empty());
    flip_bit(file.path, offset);
    ASSERT_TRUE(verify_cell_file(database_, file));
    const std::vector<DamagedValue> damaged = damage.take_due_repairs(2);
    ASSERT_EQ(damaged.size(), 1) << "offset " << offset;
    damage.remove_value(damaged.front());
    flip_bit(file.path, offset);
  }
}

// These bytes end the reclaimer's pause, which can outlast the next snapshot's wait for their space (S7).
TEST_F(LinkedValuesTest, ValuesOfDroppedCopiesCountAsChanged) {
  for (const CellMutation& drop :
       {CellMutation(StoreBatch{.space = {kSpace.volume, 2}, .dropped_generation = kSpace.generation}),
        CellMutation(VolumeRemoval{kSpace.volume})}) {
    write_cells(0, 4, kPhotoBytes);
    reclaim_space();
    const uint64_t searched_bytes = database_.get_changed_value_bytes();
    write_mutation(drop);
    EXPECT_EQ(database_.get_changed_value_bytes() - searched_bytes, 4 * kPhotoBytes);
  }
}

// A migrated disk can keep such a generation for ever.
TEST_F(LinkedValuesTest, EmptyPreviousGenerationKeepsNoDeletedValue) {
  constexpr CellSpace kPrevious{kSpace.volume, kSpace.generation - 1};
  write_mutation(StoreBatch{.space = kPrevious, .header = "old"});
  write_cells(0, 1, kPhotoBytes);
  write_cells(kSpace, {{make_key(0), std::nullopt}});
  ASSERT_TRUE(database_.get_generations().find_generation(kPrevious));
  ASSERT_EQ(find_files(directory_.get_path(), ".values").size(), 1);
  reclaim_space();
  EXPECT_EQ(find_files(directory_.get_path(), ".values").size(), 0);
}

TEST_F(LinkedValuesTest, CopyInheritsNoFileWhileTheLinkOfADiscardedCopyIsBeingDeleted) {
  constexpr CellSpace kCopy{kSpace.volume, kSpace.generation + 1};
  write_cells(0, 1, kPhotoBytes);
  ChunkWriter writer(false, 0);
  writer.add_base_cell(make_key(0), compute_checksum(expected_.at(make_key(0))));
  const std::string chunk = writer.finish({.is_last = true});
  const auto ingest_chunk = [&] {
    CellIngester ingester(database_, kCopy);
    const Result<IngestResult> result =
        ingester.add_chunk(chunk).and_then([&](auto) { return ingester.ingest_files(); });
    ASSERT_TRUE(result) << result.error().message;
  };
  ingest_chunk();
  const CellSnapshot* snapshot = database_.create_snapshot({kCopy}).value();
  write_mutation(StoreBatch{.space = kSpace, .dropped_generation = kCopy.generation, .header = "old"});
  reclaim_space();
  database_.release_snapshot(snapshot);
  // The error leaves the state in which the reclaimer waits for the disk to delete the link.
  disk_.set_faults({.is_failed = true});
  ASSERT_FALSE(reclaimer_.reclaim_space(0));
  disk_.set_faults({});
  ingest_chunk();
  EXPECT_TRUE(scan_cells(kCopy) == expected_);
}

// A search can see a write that has not removed the old reference from the cell cache yet.
TEST_F(LinkedValuesTest, ReadThatBeginsDuringAWriteKeepsItsValue) {
  write_cells(0, 2, kPhotoBytes);
  write_cells(kSpace, {{make_key(0), std::nullopt}});
  ASSERT_TRUE(reclaimer_.reclaim_space(UINT64_MAX));
  std::future<void> reclamation;
  const ReadPins::Pin pin = database_.run_between_writes([&] {
    reclamation = std::async(std::launch::async, [this] { reclaim_space(); });
    reclamation.wait_for(300ms);
    return ReadPins::Pin(database_.get_read_pins(), kSpace);
  });
  reclamation.get();
  EXPECT_GE(disk_.measure_file(find_files(directory_.get_path(), ".values").at(0))->used_bytes,
            2 * kPhotoBytes);
}

// The parameter is the seed. With an odd one, the reclaimer has its own thread, as on a node.
class LinkedValuesModelTest : public testing::TestWithParam<int> {
 protected:
  static constexpr VolumeId kVolumeCount = 3;
  static constexpr uint64_t kKeyCount = 12;
  static constexpr int kCrashCount = 6;

  struct Process {
    explicit Process(const std::filesystem::path& directory)
        : disk(directory, DiskMode::kModelledSsd, true),
          database(disk, directory / "cells",
                   {.pool = std::make_shared<ThreadPool>(),
                    .block_cache = create_block_cache(1 << 20),
                    .write_buffer_bytes = 256 << 20,
                    .on_background_error = [](const Error&) {}}) {}

    Disk disk;
    CellDatabase database;
    CellCompactor compactor{database};
    SpaceReclaimer reclaimer{database};
    std::map<VolumeId, std::unique_ptr<CellIngester>> ingesters;
    std::vector<std::tuple<CellSpace, const CellSnapshot*, OrderedCells>> snapshots;
    // The file of each volume to which the log appends.
    std::map<VolumeId, ValueFileNumber> active_log_files;
    std::atomic<bool> has_failed = false;
    std::jthread reclaimer_thread;
  };

  struct VolumeState {
    // Empty if the volume is absent.
    std::string header;
    uint32_t generation = 0;
    OrderedCells cells;
  };

  // The next generation of a volume. The indexes are those of make_key().
  struct Copy {
    uint64_t durable_index = 0;
    uint64_t next_index = 0;
    OrderedCells cells;
  };

  struct LogFile {
    VolumeId volume = 0;
    uint64_t size = 0;
    // By offset. Each is a version and a value.
    std::map<uint64_t, std::string> cells;
  };

  uint64_t draw_below(uint64_t limit) { return random_() % limit; }
  static std::string make_key(uint64_t index) { return fmt::format("k{:02}", index); }
  std::string draw_cell() {
    return encode_integer(++unique_number_) +
           generate_bytes(random_(), draw_below(5) == 0 ? 10 : kMinLargeValueBytes + draw_below(12'000));
  }
  const VolumeState& get_state(VolumeId volume) { return histories_[volume].get_latest(); }
  CellSpace get_space(VolumeId volume) { return {volume, get_state(volume).generation}; }
  CellSpace get_copy_space(VolumeId volume) { return {volume, get_state(volume).generation + 1}; }
  CellDatabase& get_database() { return process_->database; }
  void mark_durable(VolumeId volume) { histories_[volume].create_acknowledgement()(); }

  // Gives `state` a new header, and returns a batch with it.
  StoreBatch record_state(VolumeId volume, VolumeState state) {
    state.header = std::to_string(++unique_number_);
    histories_[volume].add_change([state](VolumeState& latest) { latest = state; });
    return {.space = {volume, state.generation}, .header = state.header};
  }
  Result<> write_mutation(const CellMutation& mutation) { return get_database().write({&mutation, 1}); }

  static ValueSpan make_span(ValueFileNumber number, uint64_t offset, std::string_view cell) {
    const std::string_view value = cell.substr(kLoggedValuePrefixBytes);
    return {.id = {1, static_cast<uint32_t>(value.size()), compute_checksum(value)},
            .cell_version = ByteReader(cell).read_integer<Timestamp>(),
            .file = number,
            .file_offset = offset + kLoggedValuePrefixBytes,
            .bytes = value};
  }

  Result<> append_logged_value(VolumeId volume) {
    ValueFileNumber& number = process_->active_log_files[volume];
    if (!log_files_.contains(number) || draw_below(4) == 0) number = kFirstLoggedValueFile + ++unique_number_;
    ValueLogIndex& index = get_database().get_values().get_log_index();
    index.add_file(number);
    LogFile& file = log_files_.try_emplace(number, volume).first->second;
    std::string cell = draw_cell();
    // A staged cell has version 0.
    if (draw_below(4) == 0) store_integer(cell.data(), Timestamp{0});
    const ValueSpan span = make_span(number, file.size, cell);
    TWINSTORE_TRY_IO(write_logged_values(process_->disk, volume, {&span, 1}));
    index.add_value(volume, span);
    file.cells[file.size] = cell;
    file.size = align_up(file.size + cell.size());
    return {};
  }

  // Also tells the index about the values, as a replay does.
  Result<> check_logged_values(ValueFileNumber number) {
    const LogFile& file = log_files_.at(number);
    for (const auto& [offset, cell] : file.cells) {
      TWINSTORE_TRY_IO(read_logged_values(process_->disk, file.volume,
                                          {.spans = {make_span(number, offset, cell)}},
                                          &get_database().get_values().get_log_index()));
    }
    return {};
  }

  Result<> release_oldest_log_file() {
    if (log_files_.empty()) return {};
    auto& [number, file] = *log_files_.begin();
    TWINSTORE_TRY_IO(check_logged_values(number));
    file.cells.clear();
    TWINSTORE_TRY_IO(get_database().get_values().release_logged_file(file.volume, number, file.size));
    log_files_.erase(log_files_.begin());
    return {};
  }

  // Like record_state(), with random cells on top of `state`.
  StoreBatch record_random_cells(VolumeId volume, VolumeState state) {
    CellMap cells;
    for (uint64_t count = 1 + draw_below(5); count > 0; --count)
      cells[make_key(draw_below(kKeyCount))] = draw_below(3) == 0 ? CellValue() : draw_cell();
    for (const auto& [number, file] : log_files_) {
      for (const auto& [offset, cell] : file.cells) {
        if (file.volume == volume && draw_below(3) == 0) cells[make_key(draw_below(kKeyCount))] = cell;
      }
    }
    for (const auto& [key, cell] : cells) {
      state.cells.erase(key);
      if (cell) state.cells[key] = *cell;
    }
    StoreBatch batch = record_state(volume, std::move(state));
    batch.cells = make_cell_list(cells);
    return batch;
  }

  Result<> write_random_cells(VolumeId volume) {
    return write_mutation(record_random_cells(volume, get_state(volume)));
  }

  void cancel_copy(VolumeId volume) {
    copies_.erase(volume);
    process_->ingesters.erase(volume);
  }

  Result<> remove_volume(VolumeId volume) {
    cancel_copy(volume);
    histories_[volume].add_change([](VolumeState& latest) { latest = {}; });
    return write_mutation(VolumeRemoval{volume}).map([&] { mark_durable(volume); });
  }

  Result<> fork_volume(VolumeId parent) {
    const auto child = static_cast<VolumeId>(1 + ((parent + draw_below(kVolumeCount - 1)) % kVolumeCount));
    TWINSTORE_TRY_IO(remove_volume(child));
    const VolumeState state{.generation = static_cast<uint32_t>(1000 * ++unique_number_),
                            .cells = get_state(parent).cells};
    TWINSTORE_TRY_IO(write_mutation(CellFork{get_space(parent), record_state(child, state)}));
    mark_durable(parent);
    mark_durable(child);
    return {};
  }

  // `state` is that of the generation that stays.
  Result<> drop_generation(CellSpace dropped, VolumeState state) {
    StoreBatch batch = draw_below(2) == 0 ? record_state(dropped.volume, std::move(state))
                                          : record_random_cells(dropped.volume, std::move(state));
    batch.dropped_generation = dropped.generation;
    cancel_copy(dropped.volume);
    return write_mutation(batch);
  }

  // Continues the copy, in which most cells are those of the current generation.
  std::string create_next_chunk(VolumeId volume) {
    Copy& copy = copies_.at(volume);
    const std::string start_key = copy.next_index == 0 ? "" : make_key(copy.next_index);
    copy.cells.erase(copy.cells.lower_bound(start_key), copy.cells.end());
    const OrderedCells& base = get_state(volume).cells;
    ChunkWriter writer(false, 0);
    const uint64_t end_index = std::min(kKeyCount, copy.next_index + 1 + draw_below(kKeyCount));
    for (; copy.next_index < end_index; ++copy.next_index) {
      const std::string key = make_key(copy.next_index);
      if (base.contains(key) && draw_below(4) != 0) {
        writer.add_base_cell(key, compute_checksum(copy.cells[key] = base.at(key)));
      } else if (draw_below(2) == 0) {
        writer.add_cell(key, copy.cells[key] = draw_cell());
      }
    }
    return writer.finish({start_key, make_key(end_index), end_index == kKeyCount});
  }

  // Takes one step, so that other operations run between a chunk and the ingestion of its files.
  Result<> advance_copy(VolumeId volume) {
    if (!copies_.contains(volume)) {
      TWINSTORE_TRY_IO(write_mutation(record_state(volume, get_state(volume))));
      TWINSTORE_TRY_IO(get_database().flush(volume));
      mark_durable(volume);
    }
    Copy& copy = copies_[volume];
    if (copy.durable_index == kKeyCount)
      return drop_generation(get_space(volume), {"", get_copy_space(volume).generation, copy.cells});
    std::unique_ptr<CellIngester>& ingester = process_->ingesters[volume];
    if (!ingester) {
      ingester = std::make_unique<CellIngester>(get_database(), get_copy_space(volume));
      copy.next_index = copy.durable_index;
    }
    if (copy.next_index == copy.durable_index || (copy.next_index < kKeyCount && draw_below(2) == 0)) {
      const Result<CellIngester::Outcome> outcome = ingester->add_chunk(create_next_chunk(volume));
      TWINSTORE_TRY_IO(outcome);
      // The fingerprint of a changed cell can match by chance.
      if (*outcome == CellIngester::Outcome::kBaseDifferent) ingester.reset();
      EXPECT_NE(*outcome, CellIngester::Outcome::kInvalid);
      return {};
    }
    if (copy.next_index < kKeyCount) TWINSTORE_TRY_IO(ingester->add_chunk(""));
    const Result<IngestResult> result = ingester->ingest_files();
    TWINSTORE_TRY_IO(result);
    copy.durable_index = copy.next_index = result->is_valid ? copy.next_index : copy.durable_index;
    return {};
  }

  Result<> check_cells(CellScan scan, const CellSnapshot* snapshot, const OrderedCells& expected) {
    return get_database().scan(scan, snapshot).map([&](const CellPage& page) {
      EXPECT_TRUE(OrderedCells(page.cells.begin(), page.cells.end()) == expected)
          << "volume " << scan.space.volume << ", generation " << scan.space.generation;
    });
  }

  Result<> check_volume(VolumeId volume) {
    if (const auto copy = copies_.find(volume); copy != copies_.end()) {
      const std::string end_key = make_key(copy->second.durable_index);
      const OrderedCells& cells = copy->second.cells;
      TWINSTORE_TRY_IO(check_cells({.space = get_copy_space(volume), .end_key = end_key}, nullptr,
                                   {cells.begin(), cells.lower_bound(end_key)}));
    }
    const OrderedCells& cells = get_state(volume).cells;
    const Result<ValueIndexSummary> summary = get_database().read_value_index(get_space(volume));
    TWINSTORE_TRY_IO(summary);
    EXPECT_EQ(summary->extents.size(), std::ranges::count_if(cells, [](const auto& cell) {
                return is_large_value(cell.first, cell.second);
              }));
    return check_cells({.space = get_space(volume)}, nullptr, cells);
  }

  Result<> create_snapshot(VolumeId volume) {
    return get_database().create_snapshot({get_space(volume)}).map([&](const CellSnapshot* snapshot) {
      process_->snapshots.emplace_back(get_space(volume), snapshot, get_state(volume).cells);
    });
  }

  Result<> release_random_snapshot() {
    auto& snapshots = process_->snapshots;
    if (snapshots.empty()) return {};
    std::swap(snapshots.back(), snapshots[draw_below(snapshots.size())]);
    const auto& [space, snapshot, cells] = snapshots.back();
    TWINSTORE_TRY_IO(check_cells({.space = space}, snapshot, cells));
    get_database().release_snapshot(snapshot);
    snapshots.pop_back();
    return {};
  }

  Result<> reclaim_space() {
    return process_->reclaimer.reclaim_space(defers_garbage_ ? UINT64_MAX : 0).map([](Duration) {});
  }

  Result<> run_random_operation() {
    const auto volume = static_cast<VolumeId>(1 + draw_below(kVolumeCount));
    const uint64_t choice = draw_below(100);
    if (choice < 20) return write_random_cells(volume);
    if (choice < 46) return advance_copy(volume);
    if (choice < 51) return drop_generation(get_copy_space(volume), get_state(volume));
    if (choice < 55) return fork_volume(volume);
    if (choice < 56) return remove_volume(volume);
    if (choice < 62) return append_logged_value(volume);
    if (choice < 65) return release_oldest_log_file();
    if (choice < 68) return create_snapshot(volume);
    if (choice < 73) return release_random_snapshot();
    if (choice < 75) return get_database().flush(volume).map([&] { mark_durable(volume); });
    if (choice < 80) return check_volume(volume);
    if (choice < 82) return get_database().get_generations().delete_dropped_directories();
    if (choice < 83) return process_->compactor.run_step().map([](bool) {});
    if (choice < 86) defers_garbage_ = !defers_garbage_;
    return process_->reclaimer_thread.joinable() ? Result<>() : reclaim_space();
  }

  // Returns whether the operation succeeded. Only an injected fault may fail it.
  bool check_result(const Result<>& result) {
    if (result) return true;
    process_->has_failed = true;
    EXPECT_TRUE(result.error().code != ErrorCode::kDataLoss && process_->disk.get_faults() != DiskFaults())
        << result.error().message;
    return false;
  }

  void run_until_crash() {
    if (GetParam() % 2 == 1) {
      process_->reclaimer_thread = std::jthread([this](const std::stop_token& token) {
        while (!token.stop_requested() && check_result(reclaim_space())) std::this_thread::sleep_for(200us);
      });
    }
    for (uint64_t count = draw_below(150); count > 0 && !process_->has_failed; --count)
      check_result(run_random_operation());
    if (!process_->has_failed && draw_below(4) != 0) {
      process_->disk.set_faults({.error_probability = 0.02});
      while (!process_->has_failed) check_result(run_random_operation());
    }
    process_->reclaimer_thread = {};
    if (!process_->has_failed) check_used_bytes();
    if (draw_below(4) != 0) process_->disk.discard_unsynced_writes();
  }

  Result<> restart_process() {
    process_.reset();
    process_ = std::make_unique<Process>(directory_.get_path());
    TWINSTORE_TRY_IO(process_->disk.measure_usage());
    const auto damaged_volumes = open_database(get_database(), {.verify_checksums = true});
    TWINSTORE_TRY_IO(damaged_volumes);
    EXPECT_EQ(*damaged_volumes, std::set<VolumeId>());
    for (const auto& [number, file] : log_files_) {
      get_database().get_values().get_log_index().add_file(number);
      TWINSTORE_TRY_IO(check_logged_values(number));
    }
    const VolumeHeaders headers = get_database().get_headers();
    for (VolumeId volume = 1; volume <= kVolumeCount; ++volume) {
      const std::vector<VolumeState> states = histories_[volume].list_possible_states();
      const auto state = std::ranges::find(states, headers.contains(volume) ? headers.at(volume)->header : "",
                                           &VolumeState::header);
      if (state == states.end())
        return make_error(ErrorCode::kDataLoss, "volume {} matches no prefix of its changes", volume);
      histories_[volume].reset_state(*state);
      TWINSTORE_TRY_IO(check_volume(volume));
    }
    return {};
  }

  void check_used_bytes() {
    // A measurement rounds each link's share down, and a file's last block may count in part.
    EXPECT_NEAR(process_->disk.get_used_bytes(),
                process_->disk.measure_directory(directory_.get_path()).value(), kMinLargeValueBytes);
  }

  // Once nothing else needs a value, only the blocks that a value index refers to may remain.
  Result<> check_garbage_is_freed() {
    while (!log_files_.empty()) TWINSTORE_TRY_IO(release_oldest_log_file());
    for (VolumeId volume = 1; volume <= kVolumeCount; ++volume)
      TWINSTORE_TRY_IO(drop_generation(get_copy_space(volume), get_state(volume)));
    while (!process_->snapshots.empty()) TWINSTORE_TRY_IO(release_random_snapshot());
    defers_garbage_ = false;
    TWINSTORE_TRY_IO(reclaim_space());
    std::map<ValueFileNumber, std::set<uint64_t>> live_blocks;
    for (VolumeId volume = 1; volume <= kVolumeCount; ++volume) {
      TWINSTORE_TRY_IO(check_volume(volume));
      const ValueIndexSummary summary = get_database().read_value_index(get_space(volume)).value();
      for (const ValueExtent& extent : summary.extents) {
        for (uint64_t offset = align_down(extent.offset); offset < extent.offset + extent.size;
             offset += kBlockBytes)
          live_blocks[extent.file].insert(offset);
      }
    }
    for (const auto& path : find_files(directory_.get_path(), ".values")) {
      const std::set<uint64_t>& offsets = live_blocks[parse_value_file_name(path.filename()).value().second];
      EXPECT_FALSE(offsets.empty()) << path;
      const std::string bytes = read_file(path).value();
      // A partly filled last block is never freed.
      for (uint64_t offset = 0; offset + kBlockBytes <= bytes.size(); offset += kBlockBytes) {
        EXPECT_TRUE(offsets.contains(offset) || bytes.find_first_not_of('\0', offset) >= offset + kBlockBytes)
            << path << " has no hole at " << offset;
      }
    }
    check_used_bytes();
    return {};
  }

  TemporaryDirectory directory_;
  std::unique_ptr<Process> process_;
  std::mt19937_64 random_{GetParam() + (1000ULL * GTEST_FLAG_GET(random_seed))};
  // A crash keeps a prefix of each.
  std::map<VolumeId, ChangeHistory<VolumeState>> histories_;
  std::map<VolumeId, Copy> copies_;
  std::map<ValueFileNumber, LogFile> log_files_;
  // Whether the garbage stays below the threshold at which the reclaimer frees it.
  std::atomic<bool> defers_garbage_ = false;
  uint64_t unique_number_ = 0;
};

TEST_P(LinkedValuesModelTest, MatchesModelAcrossCrashesAndFreesAllGarbage) {
  ASSERT_TRUE(check_result(restart_process()));
  for (int crash = 0; crash < kCrashCount && !HasFailure(); ++crash) {
    run_until_crash();
    ASSERT_TRUE(check_result(restart_process()));
  }
  for (int count = 0; count < 100; ++count) ASSERT_TRUE(check_result(run_random_operation()));
  check_result(check_garbage_is_freed());
}

INSTANTIATE_TEST_SUITE_P(Seeds, LinkedValuesModelTest, testing::Range(0, 8));

}  // namespace
}  // namespace twinstore
