// Random operations and crashes, checked against store_model.h. --gtest_random_seed=N selects other
// operations.

#include <fmt/ranges.h>

#include <algorithm>
#include <random>

#include "tests/storage/store_fixture.h"
#include "tests/storage/store_model.h"

namespace twinstore {
namespace {

// The ids start at 1, since kOutlineVolumeId is no volume and has another write order.
constexpr VolumeId kVolumeCount = 4;
constexpr uint32_t kGenerationCount = 2;
constexpr int kCrashCount = 12;

std::string generate_payload(const EntryKey& key) {
  const auto [volume, epoch, index] = key;
  const uint64_t seed = (index * 31 + epoch) * 31 + volume - 1;
  return generate_bytes(seed, seed % 7 == 0 ? 0 : seed * 7919 % (seed % 5 == 0 ? 60000 : 3000));
}

class StoreModelTest : public StoreFixture, public testing::WithParamInterface<int> {
 protected:
  uint64_t draw_below(uint64_t limit) { return random_() % limit; }
  CellSpace draw_space() {
    return {static_cast<VolumeId>(1 + draw_below(kVolumeCount)),
            static_cast<uint32_t>(draw_below(kGenerationCount))};
  }
  // Includes the empty key, expiring keys and the bytes at both ends of the order.
  std::string draw_key() {
    std::string key(draw_below(4), '\0');
    for (char& byte : key) byte = std::string_view("\0\1a\xff", 4)[draw_below(4)];
    return key;
  }

  void append_random_entries(VolumeId volume) {
    // Mostly at the end of the log; otherwise a duplicate, another epoch's entry, or one after a gap.
    LogIndex& next_index = next_indexes_[volume];
    LogIndex index = draw_below(5) == 0 ? 1 + draw_below(next_index + 10) : next_index + 1;
    const Epoch epoch = 1 + index / 100 + (draw_below(10) == 0 ? 1 : 0);
    std::vector<LogEntry> entries;
    for (uint64_t count = draw_below(8); count > 0; --count, ++index) {
      const EntryKey key(volume, epoch, index);
      entries.push_back({epoch, index, std::make_shared<std::string>(generate_payload(key))});
      log_.add_change([key](LogModel& log) { log.entries.insert(key); });
      next_index = std::max(next_index, index);
    }
    get_store().append(volume, std::move(entries),
                       [this, number = ++append_count_, acknowledge = log_.create_acknowledgement()] {
                         EXPECT_EQ(++acknowledged_append_count_, number);
                         acknowledge();
                       });
  }

  void write_random_batch() {
    StoreBatch batch{.space = draw_space(), .header = std::to_string(++unique_number_)};
    batch.applied_index =
        std::max(cells_[batch.space.volume].get_latest().get_volume(batch.space.volume).applied_index,
                 next_indexes_[batch.space.volume] * draw_below(11) / 10);
    if (draw_below(15) == 0) batch.dropped_generation = draw_below(kGenerationCount);
    const auto cells = std::make_shared<CellMap>();
    for (uint64_t count = draw_below(5); count > 0; --count) {
      const size_t size = draw_below(10) == 0 ? draw_below(30000) : draw_below(20);
      (*cells)[draw_key()] = draw_below(5) == 0 ? CellValue() : generate_bytes(random_(), size);
    }
    if (!cells->empty()) batch.cells = make_cell_list(*cells);
    cells_[batch.space.volume].add_change([batch](CellModel& model) { model.apply_batch(batch); });
    get_store().write(std::move(batch), [] {});
  }

  void run_random_operation() {
    const VolumeId volume = draw_space().volume;
    const uint64_t choice = draw_below(200);
    if (choice < 90) {
      append_random_entries(volume);
    } else if (choice < 140) {
      write_random_batch();
    } else if (choice < 150) {
      const std::string metadata = std::to_string(++unique_number_);
      log_.add_change([=](LogModel& log) { log.metadata[volume] = metadata; });
      get_store().write_metadata(volume, metadata);
    } else if (choice < 153) {
      get_store().flush(volume, cells_[volume].create_acknowledgement());
    } else if (choice < 154) {
      log_.add_change([=](LogModel& log) { log.remove_volume(volume); });
      cells_[volume].add_change([=](CellModel& model) { model.volumes.erase(volume); });
      removed_volumes_.insert(volume);
      get_store().remove_volume(volume);
      EXPECT_TRUE(get_store().get_runs(volume).empty());
    } else if (choice < 157) {
      create_snapshots();
    } else if (choice < 160) {
      check_live_state();
    } else {
      run_loop_for(draw_below(1500) * 1us);
    }
  }

  std::set<EntryKey> list_stored_entries() {
    std::set<EntryKey> entries;
    for (VolumeId volume = 1; volume <= kVolumeCount; ++volume) {
      LogRun previous;
      for (const LogRun& run : get_store().get_runs(volume)) {
        EXPECT_GT(std::pair(run.epoch, run.first), std::pair(previous.epoch, previous.last + 1));
        for (LogIndex index = run.first; index <= run.last; ++index)
          entries.emplace(volume, run.epoch, index);
        previous = run;
      }
    }
    return entries;
  }

  // Only applied entries may be missing. `exempt_volumes` may have lost the header that permitted a trim.
  static bool is_log_explained(const std::set<EntryKey>& stored, const LogModel& log, const CellModel& cells,
                               const std::set<VolumeId>& exempt_volumes) {
    return std::ranges::includes(log.entries, stored) &&
           std::ranges::all_of(log.entries, [&](const EntryKey& key) {
             const auto [volume, epoch, index] = key;
             return stored.contains(key) || exempt_volumes.contains(volume) ||
                    (cells.volumes.contains(volume) && index <= cells.volumes.at(volume).applied_index);
           });
  }

  void check_payloads(VolumeId volume) {
    for (LogRun run : get_store().get_runs(volume)) {
      while (run.first <= run.last) {
        const bool is_stored = std::ranges::any_of(get_store().get_runs(volume), [&](const LogRun& stored) {
          return stored.epoch == run.epoch && stored.first <= run.first && run.first <= stored.last;
        });
        const std::vector<LogEntry> entries = read_run(volume, run, 1 + draw_below(200000));
        ASSERT_EQ(entries.empty(), !is_stored);
        if (entries.empty()) break;
        for (const LogEntry& entry : entries) {
          ASSERT_EQ(std::pair(entry.epoch, entry.index), std::pair(run.epoch, run.first++));
          ASSERT_TRUE(*entry.payload == generate_payload({volume, entry.epoch, entry.index}));
        }
      }
    }
  }

  void create_snapshots() {
    for (VolumeId volume = 1; volume <= kVolumeCount; ++volume) {
      for (uint32_t generation = 0; generation < kGenerationCount; ++generation) {
        const CellSpace space{volume, generation};
        get_store().create_snapshot(
            space,
            [this, space, expected = cells_[space.volume].get_latest().get_cells(space)](auto snapshot) {
              snapshots_[space] = std::move(snapshot);
              snapshot_cells_[space] = expected;
            });
      }
    }
  }

  void check_live_state() {
    wait_for_task([this](Task done) { get_store().append(1, {}, std::move(done)); });
    wait_for_task(
        [this](Task done) { get_store().create_snapshot({1, 0}, [done](const auto&) { done(); }); });
    CellModel latest;
    for (const auto& [volume, history] : cells_)
      latest.volumes.merge(CellModel(history.get_latest()).volumes);
    EXPECT_TRUE(is_log_explained(list_stored_entries(), log_.get_latest(), latest, {}));
    const CellSpace space = draw_space();
    check_payloads(space.volume);

    CellMap expected = cells_[space.volume].get_latest().get_cells(space);
    const CellScan scan{
        .space = space, .start_key = draw_key(), .end_key = draw_key(), .max_count = 1 + draw_below(9)};
    CellMap expected_range = expected;
    absl::erase_if(expected_range, [&](const auto& cell) {
      return cell.first < scan.start_key || (!scan.end_key.empty() && cell.first >= scan.end_key);
    });
    EXPECT_TRUE(scan_cells(scan) == expected_range);
    for (int count = 0; count < 10; ++count) {
      const std::string key = draw_key();
      if (CellValue value; get_store().try_read(space, key, value)) EXPECT_TRUE(value == expected[key]);
      EXPECT_TRUE(read_cell(space, key) == expected[key]);
      if (std::optional<CellHead> head; get_store().try_read_head(space, key, head))
        EXPECT_EQ(head, find_cell_head(expected[key]));
      EXPECT_EQ(read_head(space, key), find_cell_head(expected[key]));
    }
    if (snapshots_.contains(space)) {
      EXPECT_TRUE(scan_cells({.space = space, .max_bytes = 100, .snapshot = snapshots_.at(space)}) ==
                  snapshot_cells_.at(space));
    }
  }

  void crash_process() {
    // The latency keeps a log write in flight, so that the power loss tears it.
    if (draw_below(2) == 0) set_faults({.latency_ms = 50});
    append_random_entries(1);
    run_loop_for(draw_below(2000) * 1us);
    const uint64_t write_counter = get_store().get_health().write_counter;
    ASSERT_EQ(get_store().get_health().error, std::nullopt);
    if (draw_below(4) != 0) opener_->discard_unsynced_writes();
    stop_process();
    snapshots_.clear();
    if (draw_below(3) == 0) {
      // A second power loss interrupts recovery.
      set_faults({});
      opener_->open_disk({.label = {"test", 1}}, [](const Result<OpenedDisk>&) {});
      run_loop_for(draw_below(15000) * 1us);
      opener_->discard_unsynced_writes();
    }
    restart_process();
    EXPECT_GE(get_store().get_health().write_counter, write_counter);
    append_count_ = acknowledged_append_count_ = 0;
  }

  // Lists for each volume the indexes of the possible states that explain its part of `stored`.
  std::string describe_log_prefixes(const LogModel& stored, const CellModel& cells) const {
    const std::vector<LogModel> states = log_.list_possible_states();
    std::map<VolumeId, std::vector<size_t>> prefixes;
    for (VolumeId volume = 1; volume <= kVolumeCount; ++volume) {
      const LogModel actual = stored.select_volume(volume);
      std::vector<size_t>& indexes = prefixes[volume];
      for (size_t index = 0; index < states.size(); ++index) {
        const LogModel expected = states[index].select_volume(volume);
        if (expected.metadata == actual.metadata &&
            is_log_explained(actual.entries, expected, cells, removed_volumes_))
          indexes.push_back(index);
      }
    }
    return fmt::format("{}", prefixes);
  }

  void check_recovered_state() {
    std::map<VolumeId, std::string> headers;
    LogModel stored{.entries = list_stored_entries()};
    for (const StoredVolume& volume : disk_.volumes) {
      if (!volume.header.empty()) headers[volume.id] = volume.header;
      if (!volume.metadata.empty()) stored.metadata[volume.id] = volume.metadata;
    }
    CellModel cells;
    for (VolumeId volume = 1; volume <= kVolumeCount; ++volume) {
      std::vector<CellModel> states = cells_[volume].list_possible_states();
      const auto state = std::ranges::find(
          states, headers[volume], [&](const CellModel& model) { return model.get_volume(volume).header; });
      ASSERT_TRUE(state != states.end())
          << "the header of volume " << volume << " matches no prefix of its batches";
      cells_[volume].reset_state(*state);
      cells.volumes.merge(state->volumes);
    }
    ASSERT_TRUE(std::ranges::any_of(log_.list_possible_states(),
                                    [&](const LogModel& log) {
                                      return log.metadata == stored.metadata &&
                                             is_log_explained(stored.entries, log, cells, removed_volumes_);
                                    }))
        << "the log matches no prefix of the appends: " << describe_log_prefixes(stored, cells);
    for (VolumeId volume = 1; volume <= kVolumeCount; ++volume) {
      check_payloads(volume);
      for (uint32_t generation = 0; generation < kGenerationCount; ++generation) {
        ASSERT_TRUE(scan_cells({.space = {volume, generation}}) == cells.get_cells({volume, generation}));
      }
    }
    log_.reset_state(stored);
    removed_volumes_.clear();
  }

  std::mt19937_64 random_{GetParam() + 1000ULL * GTEST_FLAG_GET(random_seed)};
  ChangeHistory<LogModel> log_;
  // A crash keeps a prefix of each.
  std::map<VolumeId, ChangeHistory<CellModel>> cells_;
  std::map<VolumeId, LogIndex> next_indexes_;
  std::set<VolumeId> removed_volumes_;
  std::map<CellSpace, std::shared_ptr<const StoreSnapshot>> snapshots_;
  std::map<CellSpace, CellMap> snapshot_cells_;
  uint64_t unique_number_ = 0;
  uint64_t append_count_ = 0;
  uint64_t acknowledged_append_count_ = 0;
};

TEST_P(StoreModelTest, MatchesModelAcrossCrashes) {
  options_.mode = GetParam() % 2 == 0 ? DiskMode::kReal : DiskMode::kModelledSsd;
  options_.log_retention_bytes = 300'000;
  options_.write_buffer_bytes = 1;
  options_.block_cache_bytes = 1 << 20;
  // The verifier must not mistake trimming or compaction for damage.
  options_.scrub_interval = 100ms;
  options_.reclaim_interval = 20ms;
  restart_process();
  const std::string uuid = disk_.uuid;
  // A slow disk crashes with several frames queued.
  const bool has_backlog = GetParam() >= 6;
  for (int crash = 0; crash < kCrashCount && !HasFailure(); ++crash) {
    if (has_backlog) set_faults({.latency_ms = 8});
    for (uint64_t count = draw_below(has_backlog ? 150 : 600); count > 0; --count) run_random_operation();
    ASSERT_NO_FATAL_FAILURE(crash_process());
    ASSERT_EQ(disk_.uuid, uuid) << "a crash was taken for damage";
    check_recovered_state();
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, StoreModelTest, testing::Range(0, 8));

}  // namespace
}  // namespace twinstore
