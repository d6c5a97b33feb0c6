// One disk's replicas on the real storage engine, through splits, outages, snapshots, deletions, crashes and
// damage to any one file. They are checked against history_model.h. --gtest_random_seed=N selects other
// operations, and --gtest_repeat with --gtest_shuffle runs many.

#include <sys/stat.h>

#include <fstream>
#include <random>

#include "common/files.h"
#include "common/stored_message.h"
#include "replication/replica_fork.h"
#include "storage/value_reference.h"
#include "tests/storage/history_model.h"
#include "tests/storage/store_fixture.h"

namespace twinstore {
namespace {

namespace fs = std::filesystem;

constexpr int kStepCount = 200;
constexpr int kKeyCount = 64;
constexpr size_t kMaxVolumeCount = 12;
constexpr uint64_t kSectorBytes = 4096;

// The disk has found damage, or the test has interrupted an operation.
struct DiskStopped : std::exception {};

struct Copy {
  Copy(Runtime& runtime, DiskStore& store, const StoredVolume& stored)
      : replica(runtime, {1, 1, store}, stored, state) {}

  HashingStateMachine state;
  Replica replica;
  // The owner's stream.
  Epoch epoch = 0;
  LogIndex next_index = 0;
};

class ReplicaModelTest : public StoreFixture, public testing::WithParamInterface<uint64_t> {
 protected:
  void SetUp() override {
    HistoryModel& root = histories_[1];
    for (int index = 0; index < kKeyCount; ++index) root.keys.push_back(fmt::format("key{:02}", index));
    root.start_epoch(0);
    restart_process();
  }
  void TearDown() override {
    copies_.clear();
    source_ = {};
  }

  uint64_t draw(uint64_t count) { return random_() % count; }
  void record_step(const std::string& text) { trace_ += text + '\n'; }

  void wait_for_disk(const std::function<bool()>& condition) {
    wait_until([&] { return condition() || get_store().get_health().error; });
    if (get_store().get_health().error) throw DiskStopped();
  }

  void wait_for_callback(const std::function<void(Task)>& start) {
    const auto is_done = std::make_shared<bool>();
    start([is_done] { *is_done = true; });
    wait_for_disk([&] { return *is_done; });
  }

  // Without entries, an append does not wait for others to share its sync.
  void sync_log(VolumeId volume) {
    wait_for_callback([&](Task done) { get_store().append(volume, {}, std::move(done)); });
  }

  void start_epoch(VolumeId volume) {
    HistoryModel& history = histories_.at(volume);
    const LogIndex index = history.commit_index + draw(history.get_last_index() - history.commit_index + 1);
    acknowledged_indexes_[volume] = std::min(acknowledged_indexes_[volume], index);
    history.start_epoch(index);
  }

  // As an owner and a MemberStream do.
  void stream_entries(VolumeId volume) {
    HistoryModel& history = histories_.at(volume);
    const LogIndex first_index = history.commit_index + 1;
    history.commit_index = std::max(history.commit_index, history.get_last_index() - draw(2));
    if (is_offline_ || dropped_volumes_.contains(volume)) return;
    Copy& copy = copies_.try_emplace(volume, loop_, get_store(), StoredVolume{.id = volume}).first->second;
    if (std::exchange(copy.epoch, history.get_epoch()) != history.get_epoch()) {
      copy.replica.adopt_lineage(history.lineage);
      copy.next_index = first_index;
    }
    const LogIndex last_index = history.get_last_index();
    copy.replica.append(history.list_entries(std::exchange(copy.next_index, last_index + 1), last_index),
                        [] {});
    sync_log(volume);
    copy.replica.advance_commit(history.commit_index);
    if (copy.replica.is_complete()) acknowledged_indexes_[volume] = last_index;
  }

  void write_records(VolumeId volume) {
    HistoryModel& history = histories_.at(volume);
    for (uint64_t count = 1 + draw(12); count > 0; --count) {
      std::string command = history.keys[draw(history.keys.size())];
      if (draw(8) != 0) command += '=' + generate_bytes(random_(), 8 + draw(draw(2) == 0 ? 100 : 24'000));
      history.add_entry(std::move(command));
    }
    stream_entries(volume);
  }

  // Both volumes go on with the same epoch numbers, and delete the other's keys.
  void split_volume(VolumeId parent) {
    if (histories_.size() == kMaxVolumeCount || histories_.at(parent).keys.size() < 4) return;
    const VolumeId child = histories_.size() + 1;
    record_step(fmt::format("split {} off {}", child, parent));
    HistoryModel& history = histories_[child] = histories_.at(parent);
    history.origin.set_parent(parent);
    history.origin.set_epoch(history.get_epoch() + 1);
    acknowledged_indexes_[child] = acknowledged_indexes_[parent];
    if (dropped_volumes_.contains(parent)) dropped_volumes_.insert(child);
    const std::vector<std::string> keys = history.keys;
    for (const VolumeId volume : {parent, child}) {
      start_epoch(volume);
      histories_[volume].keys.clear();
      for (size_t index = 0; index < keys.size(); ++index) {
        if ((index % 2 == 0) == (volume == parent)) {
          histories_[volume].keys.push_back(keys[index]);
        } else {
          histories_[volume].add_entry(keys[index]);
        }
      }
    }
    if (!is_offline_) fork_if_needed(child);
    for (const VolumeId volume : {parent, child}) {
      if (draw(4) != 0) stream_entries(volume);
      if (draw(2) != 0) flush_copy(volume);
    }
    // Until the next manifest, one segment has both volumes' new lineages.
    if (draw(2) == 0) restart_disk(true);
  }

  // As a VolumeHost does.
  void fork_if_needed(VolumeId child) {
    const wire::VolumeOrigin& origin = histories_.at(child).origin;
    const auto parent = copies_.find(origin.parent());
    if (parent == copies_.end()) return;
    StoredVolume stored{.id = child};
    LogPosition former_base;
    if (const auto copy = copies_.find(child); copy != copies_.end()) {
      stored = {child, copy->second.replica.get_lineage().SerializeAsString(),
                copy->second.replica.make_header()};
      former_base = copy->second.replica.get_applied();
    }
    if (!needs_fork(parent->second.replica, origin, stored)) return;
    record_step(fmt::format("fork {}", child));
    for (const LogRun& run : get_store().get_runs(child))
      EXPECT_LT(run.epoch, origin.epoch()) << "a fork deletes entries of volume " << child;
    EXPECT_LE(former_base, parent->second.replica.get_applied())
        << "a fork deletes cells of volume " << child;
    copies_.erase(child);
    std::optional<StoredVolume> forked;
    const ReplicaFork fork(loop_, parent->second.replica, child,
                           [&](StoredVolume volume) { forked = volume; });
    uint64_t handler_limit = draw(4) == 0 ? 1 + draw(12) : UINT64_MAX;
    wait_for_disk([&] { return forked || --handler_limit == 0; });
    if (!forked) throw DiskStopped();
    copies_.try_emplace(child, loop_, get_store(), *forked);
  }

  // The snapshot's cells are of a later index than its state, as under load.
  void install_snapshot(const HistoryModel& history, Replica& replica) {
    const LogIndex index = history.commit_index - draw(history.commit_index - replica.get_applied().index);
    record_step(fmt::format("install a snapshot of {} at {}", replica.get_volume(), index));
    wire::FetchReply reply;
    reply.mutable_checkpoint()->set_epoch(get_epoch_at(history.lineage, index));
    reply.mutable_checkpoint()->set_index(index);
    reply.mutable_checkpoint()->set_state(history.compute_state(index));
    reply.set_newest_index(history.commit_index);
    replica.start_staging(reply);
    if (!source_.store) source_ = try_open_disk(2).value();
    const CellSpace space{++source_volume_, 0};
    wait_for_task([&](Task done) {
      source_.store->write({.space = space,
                            .cells = make_cell_list(history.compute_cells(history.commit_index)),
                            .header = "h"},
                           std::move(done));
    });
    reply.set_chunk(wait_for_value<ExportedCells>([&](auto done) {
                      source_.store->export_cells({.space = space, .max_bytes = 8 << 20}, WorkClass::kCounter,
                                                  done);
                    }).bytes);
    wait_for_callback([&](const Task& done) {
      replica.ingest_chunk(reply, WorkClass::kCounter, [done](const IngestResult& result) {
        EXPECT_TRUE(result.is_complete);
        done();
      });
    });
    replica.finish_staging();
    wait_for_disk([&] { return !replica.has_volatile_repair(); });
  }

  // As a GapFetcher does.
  void catch_up(VolumeId volume) {
    if (is_offline_) return;
    record_step(fmt::format("catch up {}", volume));
    dropped_volumes_.erase(volume);
    stream_entries(volume);
    const HistoryModel& history = histories_.at(volume);
    Replica& replica = copies_.at(volume).replica;
    ASSERT_TRUE(replica.is_base_usable()) << "volume " << volume;
    if (replica.get_contiguous_index() < history.commit_index && replica.find_gap(0) && draw(2) == 0) {
      install_snapshot(history, replica);
      if (draw(3) == 0) return;
    }
    while (!replica.is_complete() || replica.get_contiguous_index() < history.get_last_index()) {
      if (const std::optional<LogRun> gap = replica.find_gap(history.get_last_index())) {
        replica.append_fetched(history.list_entries(gap->first, gap->last), [] {});
        sync_log(volume);
      }
      replica.tick();
      run_loop_for(1ms);
      wait_for_disk([] { return true; });
    }
    check_copy(volume);
  }

  void delete_copy(VolumeId volume) {
    if (is_offline_ || copies_.erase(volume) == 0) return;
    record_step(fmt::format("delete {}", volume));
    get_store().remove_volume(volume);
    dropped_volumes_.insert(volume);
    acknowledged_indexes_.erase(volume);
  }

  void flush_copy(VolumeId volume) {
    if (!copies_.contains(volume)) return;
    copies_.at(volume).replica.write_checkpoint(nullptr);
    wait_for_callback([&](Task done) { get_store().flush(volume, std::move(done)); });
  }

  // Whatever a copy has lost, its base is a true state of its own volume, and its lineage says which.
  void check_copy(VolumeId volume) {
    SCOPED_TRACE(fmt::format("volume {}", volume));
    const HistoryModel& history = histories_.at(volume);
    Copy& copy = copies_.at(volume);
    const LogPosition base = copy.replica.get_applied();
    ASSERT_LE(base.index, history.commit_index);
    ASSERT_EQ(base.epoch, get_epoch_at(history.lineage, base.index));
    ASSERT_TRUE(copy.state.save() == history.compute_state(base.index)) << "the state is of another history";
    ASSERT_TRUE(copy.replica.is_base_usable()) << "the lineage does not describe the cells";
    if (base.index < copy.replica.get_consistent_index() || base.index == 0) return;
    CellMap cells;
    wait_for_callback([&](Task done) { copy.replica.write_checkpoint(std::move(done)); });
    for (CellScan scan{.space = copy.replica.get_cells().get_space()}; scan.start_key != "end";) {
      wait_for_callback([&](const Task& done) {
        get_store().scan(scan, WorkClass::kCounter, [&, done](const CellPage& page) {
          cells.insert(page.cells.begin(), page.cells.end());
          scan.start_key = page.is_last ? "end" : page.cells.back().first + '\0';
          done();
        });
      });
    }
    const CellMap expected = history.compute_cells(base.index);
    // The store reports a damaged value as a placeholder, and another copy supplies the cell.
    for (auto& [key, cell] : cells) {
      const std::optional<ValueReference> placeholder = find_placeholder(cell.value());
      if (!placeholder || !expected.contains(key)) continue;
      cell = expected.at(key);
      EXPECT_EQ(placeholder->extent.size, cell.value().size()) << key;
      get_store().repair_value(volume, key, cell.value());
    }
    ASSERT_TRUE(cells == expected) << "the cells differ at index " << base.index;
  }

  // A disk that reports no loss has every entry that it acknowledged, also in the children that it forks.
  void check_acknowledged_entries(VolumeId volume) {
    const LogIndex index = acknowledged_indexes_[volume];
    if (index == 0) return;
    ASSERT_TRUE(copies_.contains(volume)) << "volume " << volume << " is gone";
    const Replica& replica = copies_.at(volume).replica;
    const std::optional<LogRun> gap = replica.find_gap_after(replica.get_applied().index);
    EXPECT_GE(gap ? gap->first - 1 : replica.get_last().index, index) << "volume " << volume;
  }

  // Half of the time it is the manifest or one of the last two segments, which have the latest lineages.
  fs::path draw_file() {
    const bool is_log_file = draw(2) == 0;
    std::vector<fs::path> paths;
    for (const fs::directory_entry& entry : fs::recursive_directory_iterator(get_disk_path(""))) {
      const fs::path& path = entry.path();
      if (entry.is_regular_file() && path.string().find("/quarantine/") == std::string::npos &&
          (!is_log_file || path.extension() == ".segment" || path.filename() == "manifest"))
        paths.push_back(path);
    }
    std::ranges::sort(paths);
    return paths[paths.size() - 1 - draw(is_log_file ? std::min<size_t>(paths.size(), 3) : paths.size())];
  }

  void damage_file() {
    const fs::path path = draw_file();
    // A segment ends with unused zeros.
    const uint64_t size = read_file(path).value().find_last_not_of('\0') + 1;
    const uint64_t offset = size == 0 ? 0 : draw(draw(4) == 0 ? std::min<uint64_t>(size, 32) : size);
    const uint64_t kind = size == 0 ? 0 : draw(4);
    constexpr std::array kNames{"delete", "truncate", "flip a bit of", "make unreadable"};
    record_step(fmt::format("{} {} at {} of {}", kNames.at(kind), path.string(), offset, size));
    if (kind == 0) fs::remove(path);
    if (kind == 1) fs::resize_file(path, offset);
    if (kind == 2) flip_bit(path, offset);
    if (kind != 3) return;
    // Keeps a later file from getting the same inode.
    fs::create_hard_link(path, root_.get_path() / std::to_string(random_()));
    struct stat attributes{};
    ASSERT_EQ(::stat(path.c_str(), &attributes), 0);
    set_faults(
        {.unreadable_inode = attributes.st_ino, .unreadable_offset = offset / kSectorBytes * kSectorBytes});
  }

  void restart_disk(bool damages_file) {
    const std::string uuid = disk_.uuid;
    const DiskHealth health = get_store().get_health();
    record_step("restart " + health.error.value_or(""));
    copies_.clear();
    // The unreadable sector stays until the disk has dealt with it.
    if (!health.error) {
      source_ = {};
      stop_process();
      if (damages_file) damage_file();
    }
    // An open that meets damage marks the files, and the next one verifies them.
    disk_ = {};
    Result<OpenedDisk> opened = try_open_disk();
    if (opened) disk_ = std::move(*opened);
    if (!opened) reopen_disk();
    if (disk_.uuid != uuid || get_store().get_health().write_counter < health.write_counter)
      acknowledged_indexes_.clear();
    for (const StoredVolume& stored : disk_.volumes)
      copies_.try_emplace(stored.id, loop_, get_store(), stored);
    is_offline_ = false;
    for (auto& [volume, history] : histories_) {
      fork_if_needed(volume);
      check_acknowledged_entries(volume);
    }
    for (auto& [volume, copy] : copies_) check_copy(volume);
    // A disk that returns has a new incarnation.
    for (auto& [volume, history] : histories_) start_epoch(volume);
  }

  void run_step() {
    // The volumes of the latest split are the busiest.
    const VolumeId latest = histories_.size();
    const std::array<VolumeId, 3> volumes{static_cast<VolumeId>(1 + draw(latest)), latest,
                                          std::max(1U, histories_.at(latest).origin.parent())};
    const VolumeId volume = volumes.at(draw(volumes.size()));
    const uint64_t choice = draw(100);
    if (choice < 36) return write_records(volume);
    if (choice < 42) return start_epoch(volume);
    if (choice < 48) return split_volume(volume);
    if (choice < 62) return flush_copy(volume);
    if (choice < 80) return catch_up(volume);
    if (choice < 82) return delete_copy(volume);
    if (choice < 84) return void(is_offline_ = true);
    restart_disk(choice >= 88);
  }

  // Restarts the disk whenever it stops.
  void run_with_restarts(std::function<void()> operation) {
    for (int count = 0; count < 20; ++count) {
      try {
        return operation();
      } catch (const DiskStopped&) {
        operation = [this] { restart_disk(false); };
      }
    }
    FAIL() << "the disk stops again and again";
  }

  std::mt19937_64 random_{
      GetParam() + (1000ULL * (GTEST_FLAG_GET(shuffle) ? testing::UnitTest::GetInstance()->random_seed()
                                                       : GTEST_FLAG_GET(random_seed)))};
  std::map<VolumeId, HistoryModel> histories_;
  // What the disk must hold of each volume, as long as it has its UUID.
  std::map<VolumeId, LogIndex> acknowledged_indexes_;
  // The disk is no member of these.
  std::set<VolumeId> dropped_volumes_;
  // The disk gets neither entries nor splits until it restarts.
  bool is_offline_ = false;
  std::map<VolumeId, Copy> copies_;
  // It exports the snapshots.
  OpenedDisk source_;
  VolumeId source_volume_ = 0;
  std::string trace_;
};

TEST_P(ReplicaModelTest, EachCopyHoldsItsOwnHistory) {
  try {
    for (int step = 0; step < kStepCount && !HasFailure(); ++step) run_with_restarts([this] { run_step(); });
    if (!HasFailure()) run_with_restarts([this] { restart_disk(false); });
    for (VolumeId volume = 1; volume <= histories_.size() && !HasFailure(); ++volume)
      run_with_restarts([&] { catch_up(volume); });
  } catch (const std::runtime_error& error) {
    ADD_FAILURE() << error.what();
  }
  if (HasFailure()) std::cerr << trace_;
}

INSTANTIATE_TEST_SUITE_P(Seeds, ReplicaModelTest, testing::Range<uint64_t>(1, 33));
// An unreadable sector in a small table, which RocksDB reports in two ways.
INSTANTIATE_TEST_SUITE_P(Regressions, ReplicaModelTest, testing::Values(407016));

}  // namespace
}  // namespace twinstore
