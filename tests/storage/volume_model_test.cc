// Uses a disk as replicas do: logs staged and other values, applies the log, forks, rebuilds and removes
// volumes. Between restarts the wall clock steps, and one file is damaged or lost. --gtest_random_seed=N
// selects other operations.

#include <random>
#include <ranges>

#include "storage/cell_chunk.h"
#include "storage/log_format.h"
#include "storage/value_spans.h"
#include "tests/storage/store_fixture.h"

namespace twinstore {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxVolumeCount = 4;
constexpr int kRestartCount = 8;
// A disk trims its log within two periods of its maintenance.
constexpr Duration kIdleDuration = 450ms;

class SteppedClockRuntime final : public Runtime {
 public:
  explicit SteppedClockRuntime(Runtime& runtime) : runtime_(runtime) {}

  void step_wall_clock(Duration step) { offset_ += step; }

  [[nodiscard]] Time now() const override { return runtime_.now(); }
  [[nodiscard]] uint64_t get_wall_micros() const override {
    return runtime_.get_wall_micros() + (offset_ / 1us);
  }
  uint64_t generate_random() override { return runtime_.generate_random(); }
  void post(Task task) override { runtime_.post(std::move(task)); }
  void schedule(Duration delay, Task task) override { runtime_.schedule(delay, std::move(task)); }

 private:
  Runtime& runtime_;
  Duration offset_{};
};

// One log entry.
struct Command {
  enum class Kind : uint8_t { kPut, kDeletion, kStaging, kCommit };

  [[nodiscard]] std::string get_value() const { return generate_bytes(seed, size); }

  [[nodiscard]] std::string encode() const {
    const std::string value = get_value();
    if (kind == Kind::kPut || kind == Kind::kDeletion) return 'p' + key + value;
    return SpannedEntry{.spans = {{.preceding_bytes = key,
                                   .id = {seed, size, compute_checksum(value)},
                                   .cell_version = kind == Kind::kStaging ? 0 : seed,
                                   .bytes = value}}}
        .encode();
  }

  void apply(CellMap& cells) const {
    const std::string staged_key = fmt::format("\xff{}", seed);
    if (kind == Kind::kStaging) {
      cells[staged_key] = encode_integer<uint64_t>(0) + get_value();
      return;
    }
    cells[key] = kind == Kind::kDeletion ? CellValue() : encode_integer(seed) + get_value();
    if (kind == Kind::kCommit) cells[staged_key] = std::nullopt;
  }

  Kind kind = Kind::kPut;
  std::string key;
  // Unique and ascending. It is also the cell's version.
  uint64_t seed = 0;
  uint32_t size = 0;
};

struct Volume {
  [[nodiscard]] CellMap get_writes(LogIndex first, LogIndex last) const {
    CellMap cells;
    for (LogIndex index = first; index <= last; ++index) commands.at(index - 1).apply(cells);
    return cells;
  }
  [[nodiscard]] CellMap get_cells() const {
    CellMap cells = get_writes(1, applied_index);
    absl::erase_if(cells, [](const auto& cell) { return !cell.second; });
    return cells;
  }
  [[nodiscard]] StoreBatch make_batch() const {
    return {.space = space,
            .header = encode_integer(applied_index) + encode_integer(space.generation),
            .applied_index = applied_index};
  }

  CellSpace space;
  // The first has the index 1.
  std::vector<Command> commands = {};
  LogIndex synced_index = 0;
  LogIndex applied_index = 0;
  LogIndex flushed_index = 0;
  // Its staging is logged, and its commit is not.
  std::optional<Command> staged = std::nullopt;
  // Its cells have a link to the damaged file, or were copied from such cells.
  bool is_exposed = false;
};

// What the loss of one file may cost.
struct Damage {
  bool is_in_values = false;
  bool is_in_log = false;
  bool is_in_tables = false;
};

struct DiskFailure : std::runtime_error {
  using std::runtime_error::runtime_error;
};

class VolumeModelTest : public StoreFixture, public testing::WithParamInterface<int> {
 protected:
  ~VolumeModelTest() override { stop_process(); }

  uint64_t draw_below(uint64_t limit) { return random_() % limit; }

  void wait_for(const std::function<bool()>& condition) {
    wait_until([&] { return condition() || get_store().get_health().error; });
    if (const auto error = get_store().get_health().error) throw DiskFailure(*error);
  }

  template <typename T>
  T wait_for_result(const std::function<void(std::function<void(T)>)>& start) {
    const auto result = std::make_shared<std::optional<T>>();
    start([result](T value) { *result = std::move(value); });
    wait_for([&] { return result->has_value(); });
    return std::move(result->value());
  }

  void wait_for_callback(const std::function<void(Task)>& start) {
    wait_for_result<bool>([&](const auto& done) { start([done] { done(true); }); });
  }

  void append_command(Volume& volume) {
    Command command{.key = std::to_string(draw_below(12)), .seed = ++last_seed_};
    const uint64_t choice = draw_below(10);
    if (choice < 6 && volume.staged) {
      command = std::exchange(volume.staged, std::nullopt).value();
      command.kind = Command::Kind::kCommit;
    } else if (choice < 5) {
      command.kind = Command::Kind::kStaging;
      command.size = kMinLargeValueBytes + draw_below(50'000);
      volume.staged = command;
    } else if (choice < 9) {
      command.size = draw_below(2) == 0 ? draw_below(100) : draw_below(40'000);
    } else {
      command.kind = Command::Kind::kDeletion;
    }
    log_command(volume, command);
  }

  void log_command(Volume& volume, const Command& command) {
    volume.commands.push_back(command);
    const VolumeId id = volume.space.volume;
    const LogIndex index = volume.commands.size();
    get_store().append(id, {{1, index, std::make_shared<const std::string>(command.encode())}},
                       [this, id, index] {
                         if (volumes_.contains(id)) volumes_.at(id).synced_index = index;
                       });
  }

  // Returns the index after the last one that the log has.
  LogIndex check_entries(const Volume& volume, LogIndex first, LogIndex last) {
    while (first <= last) {
      const auto entries = wait_for_result<std::vector<LogEntry>>([&](auto done) {
        get_store().read_log(volume.space.volume, {1, first, last}, 200'000, WorkClass::kResync, done);
      });
      if (entries.empty()) break;
      for (const LogEntry& entry : entries) {
        EXPECT_TRUE(entry.index == first && *entry.payload == volume.commands.at(first - 1).encode())
            << "entry " << first << " of volume " << volume.space.volume;
        ++first;
      }
    }
    return first;
  }

  void apply_entries(Volume& volume) {
    const LogIndex first = volume.applied_index + 1;
    const LogIndex last = volume.synced_index;
    if (first > last) return;
    // A replica reads them after a restart, and otherwise has them in memory.
    if (draw_below(2) == 0) EXPECT_EQ(check_entries(volume, first, last), last + 1);
    volume.applied_index = last;
    StoreBatch batch = volume.make_batch();
    batch.cells = make_cell_list(volume.get_writes(first, last));
    get_store().write(std::move(batch), [] {});
  }

  void flush_cells(Volume& volume) {
    wait_for_callback([&](Task done) { get_store().flush(volume.space.volume, std::move(done)); });
    volume.flushed_index = volume.applied_index;
  }

  // Makes the log trim the volume's entries, and release even its newest value file.
  void exceed_retention(Volume& volume) {
    for (uint64_t bytes = 0; bytes < 3 * options_.log_retention_bytes; bytes += kMinLargeValueBytes / 2) {
      log_command(volume, {.key = "filler", .seed = ++last_seed_, .size = kMinLargeValueBytes / 2});
      if (draw_below(16) == 0) wait_for([&] { return volume.synced_index == volume.commands.size(); });
    }
    apply_entries(volume);
    flush_cells(volume);
    run_loop_for(kIdleDuration);
  }

  // The busiest volume gets the newest value file, while the log keeps the older ones of the other volumes.
  void log_values_across_clock_steps() {
    runtime_.step_wall_clock(48h);
    for (auto& [id, volume] : volumes_ | std::views::reverse) {
      // It ends the volume's current file.
      const auto size = static_cast<uint32_t>(options_.log_retention_bytes);
      for (const uint32_t value_size : {size, static_cast<uint32_t>(kMinLargeValueBytes)}) {
        Command command{
            .kind = Command::Kind::kStaging, .key = "large", .seed = ++last_seed_, .size = value_size};
        log_command(volume, command);
        command.kind = Command::Kind::kCommit;
        log_command(volume, command);
      }
      runtime_.step_wall_clock(-48h);
    }
  }

  // One small entry for each sync pads the segments, so the log rewrites and merges them.
  void log_small_commands(Volume& volume) {
    for (uint64_t count = 50 + draw_below(200); count > 0; --count) {
      log_command(volume, {.key = std::to_string(draw_below(12)), .seed = ++last_seed_, .size = 100});
      wait_for_callback([&](Task done) { get_store().append(volume.space.volume, {}, std::move(done)); });
    }
    run_loop_for(draw_below(kIdleDuration / 1ms) * 1ms);
  }

  // A crash or failure before the end leaves a volume that the model lacks, which the restart removes.
  void create_volume(const Volume* parent, bool is_awaited = true) {
    Volume volume{.space = {++last_volume_, static_cast<uint32_t>(draw_below(1000))}};
    if (parent == nullptr) {
      get_store().write(volume.make_batch(), [] {});
    } else {
      volume.commands.assign(parent->commands.begin(),
                             parent->commands.begin() + static_cast<ptrdiff_t>(parent->applied_index));
      volume.synced_index = volume.applied_index = parent->applied_index;
      volume.is_exposed = parent->is_exposed;
      get_store().fork_cells(parent->space, volume.make_batch(), [] {});
    }
    if (!is_awaited) return;
    flush_cells(volume);
    volumes_[volume.space.volume] = volume;
  }

  // The other copies lack each damaged value for now, so the chunk has its placeholder.
  ExportedCells export_chunk(const CellExport& request) {
    for (;;) {
      const auto chunk = std::make_shared<std::optional<ExportedCells>>();
      get_store().export_cells(request, WorkClass::kResync,
                               [chunk](ExportedCells result) { *chunk = std::move(result); });
      wait_for([&] {
        for (const DamagedValue& value : get_store().take_due_repairs(100))
          get_store().mark_value_lost(value);
        return chunk->has_value();
      });
      // On a slow machine the export may not wait long enough for the mark.
      if (!has_had_value_damage_ || ChunkReader::open(chunk->value().bytes)) return std::move(chunk->value());
    }
  }

  // Copies the cells into the next generation, the older ones by differences.
  void rebuild_cells(Volume& volume) {
    flush_cells(volume);
    const CellSpace target{volume.space.volume, volume.space.generation + 1};
    CellExport request{
        .space = volume.space, .max_bytes = 100'000, .base_version = draw_below(2 * last_seed_ + 1)};
    for (bool is_last = false; !is_last;) {
      const ExportedCells chunk = export_chunk(request);
      const auto result = wait_for_result<IngestResult>(
          [&](auto done) { get_store().ingest_cells(target, chunk.bytes, WorkClass::kResync, done); });
      ASSERT_TRUE(result.is_valid);
      is_last = chunk.is_last;
      request.start_key = chunk.next_key;
    }
    volume.space = target;
    StoreBatch batch = volume.make_batch();
    batch.dropped_generation = target.generation - 1;
    get_store().write(std::move(batch), [] {});
  }

  // Stands for the other copies.
  void repair_values() {
    for (const DamagedValue& value : get_store().take_due_repairs(100)) {
      if (!volumes_.contains(value.volume)) continue;
      const Volume& volume = volumes_.at(value.volume);
      EXPECT_TRUE(has_had_value_damage_) << "key " << value.key << " of volume " << value.volume;
      for (const Command& command : volume.commands) {
        CellMap cells;
        command.apply(cells);
        if (const CellValue& cell = cells[value.key]; cell && compute_checksum(*cell) == value.checksum)
          get_store().repair_value(value.volume, value.key, *cell);
      }
    }
  }

  void check_cells(const Volume& volume) {
    wait_for_callback([&](const Task& done) {
      get_store().create_snapshot(volume.space, [done](const auto&) { done(); });
    });
    const CellMap expected = volume.get_cells();
    for (bool has_placeholder = true; has_placeholder && !HasFailure();) {
      std::optional<CellPage> page;
      get_store().scan({.space = volume.space}, WorkClass::kReport,
                       [&](CellPage result) { page = std::move(result); });
      wait_for([&] {
        repair_values();
        return page.has_value();
      });
      has_placeholder = false;
      ASSERT_EQ(page.value().cells.size(), expected.size()) << "volume " << volume.space.volume;
      for (const auto& [key, cell] : page.value().cells) {
        // On a slow machine the scan may not wait long enough for the repair.
        const bool is_damaged = has_had_value_damage_ && find_placeholder(cell);
        has_placeholder |= is_damaged;
        EXPECT_TRUE(expected.contains(key) && (is_damaged || expected.at(key) == cell))
            << "key " << key << " of volume " << volume.space.volume;
      }
    }
  }

  void run_random_operation() {
    if (volumes_.size() < 2) return create_volume(nullptr);
    // The first volume is the busiest, and the last one applies its log rarely.
    const size_t position = draw_below(2) == 0 ? 0 : draw_below(volumes_.size());
    Volume& volume = std::next(volumes_.begin(), static_cast<ptrdiff_t>(position))->second;
    const uint64_t choice = draw_below(200);
    if (choice < 100) {
      append_command(volume);
    } else if (choice < 130) {
      if (position + 1 < volumes_.size() || draw_below(8) == 0) apply_entries(volume);
    } else if (choice < 136) {
      flush_cells(volume);
    } else if (choice < 139) {
      if (volumes_.size() < kMaxVolumeCount) create_volume(&volume);
    } else if (choice < 141) {
      rebuild_cells(volume);
    } else if (choice < 142) {
      remove_volume(volume.space.volume);
    } else if (choice < 145) {
      check_cells(volume);
    } else if (choice < 148) {
      runtime_.step_wall_clock(draw_below(2) == 0 ? 1h : -1h);
    } else if (choice < 150) {
      run_loop_for(kIdleDuration / 2);
    } else if (choice < 152) {
      log_small_commands(volume);
    } else {
      run_loop_for(draw_below(3000) * 1us);
    }
    repair_values();
  }

  void remove_volume(VolumeId id) {
    volumes_.erase(id);
    get_store().remove_volume(id);
  }

  // Draws the kind of file first, since some kinds are rare.
  fs::path draw_file() {
    std::map<std::string, std::vector<fs::path>> files;
    for (const auto& entry : fs::recursive_directory_iterator(get_disk_path(""))) {
      const fs::path path = entry.path().lexically_relative(get_disk_path(""));
      if (!entry.is_regular_file() || *path.begin() == "quarantine") continue;
      std::string kind = path.string();
      std::erase_if(kind, [](char byte) { return std::isdigit(byte) != 0; });
      files[kind].push_back(entry.path());
      if (path.extension() == ".values") files["any value file"].push_back(entry.path());
    }
    auto& paths = std::next(files.begin(), static_cast<ptrdiff_t>(draw_below(files.size())))->second;
    std::ranges::sort(paths);
    return paths.at(draw_below(paths.size()));
  }

  void damage_file() {
    const fs::path path = draw_file();
    damage_.emplace();
    const uint64_t size = fs::file_size(path);
    const uint64_t choice = size == 0 ? 0 : draw_below(4);
    for (const auto& entry : fs::recursive_directory_iterator(get_disk_path(""))) {
      if (choice == 0 ? entry.path() == path : fs::equivalent(entry.path(), path))
        add_damaged_name(entry.path());
    }
    const uint64_t offset = draw_below(size + 1) % std::max<uint64_t>(size, 1);
    history_ += fmt::format("{} {} at {} of {}\n",
                            std::array{"removed", "truncated", "flipped", "flipped"}.at(choice),
                            path.string(), offset, size);
    if (choice == 0) {
      fs::remove(path);
    } else if (choice == 1) {
      fs::resize_file(path, offset);
    } else {
      flip_bit(path, offset);
    }
  }

  void add_damaged_name(const fs::path& path) {
    const std::string name = path.lexically_relative(get_disk_path("")).string();
    Damage& damage = damage_.value();
    if (name.starts_with("cells/values/")) {
      has_had_value_damage_ = damage.is_in_values = true;
    } else if (name == "manifest" || name.ends_with(".segment") || name.ends_with(".values")) {
      damage.is_in_log = true;
      // The cells may yet adopt its values.
      has_had_value_damage_ |= name.ends_with(".values");
    }
    for (auto& [id, volume] : volumes_) {
      volume.is_exposed |= name.starts_with(fmt::format("cells/{}-", id));
      damage.is_in_tables |= volume.is_exposed;
    }
    // It may belong to a removed volume, or be a copy of the catalog.
    damage.is_in_tables |= name.starts_with("cells/") && !name.starts_with("cells/values/");
  }

  // Opens the disk, and cuts the model down to what a crash or the damage may leave.
  void recover_disk() {
    stop_process();
    opener_ = create_directory_opener(runtime_, options_);
    reopen_disk();
    const bool has_new_uuid = !uuid_.empty() && uuid_ != disk_.uuid;
    uuid_ = disk_.uuid;
    const Damage damage = damage_.value_or(Damage());
    ASSERT_TRUE(!has_new_uuid || damage.is_in_log || damage.is_in_tables);
    is_loss_reported_ |= has_new_uuid;
    std::map<VolumeId, std::string> headers;
    for (const StoredVolume& stored : disk_.volumes) {
      headers[stored.id] = stored.header;
      if (!volumes_.contains(stored.id)) get_store().remove_volume(stored.id);
    }
    for (auto next = volumes_.begin(); next != volumes_.end();) {
      auto& [id, volume] = *next++;
      SCOPED_TRACE(fmt::format("volume {}", id));
      if (headers[id].empty()) {
        ASSERT_TRUE(has_new_uuid && volume.is_exposed);
        remove_volume(id);
      } else if (!recover_volume(volume, headers[id])) {
        ASSERT_TRUE(has_new_uuid && damage.is_in_log) << "acknowledged entries are lost";
        remove_volume(id);
      }
    }
  }

  // Returns false if the log lacks an acknowledged entry that the cells do not reflect.
  bool recover_volume(Volume& volume, std::string_view header) {
    ByteReader reader(header);
    const auto applied_index = reader.read_integer<LogIndex>();
    EXPECT_TRUE(volume.flushed_index <= applied_index && applied_index <= volume.applied_index);
    volume.flushed_index = volume.applied_index = applied_index;
    volume.space.generation = reader.read_integer<uint32_t>();
    // An interrupted rebuild has left it.
    StoreBatch batch = volume.make_batch();
    batch.dropped_generation = volume.space.generation + 1;
    get_store().write(std::move(batch), [] {});
    LogIndex last_index = applied_index;
    for (const LogRun& run : get_store().get_runs(volume.space.volume)) {
      if (run.first > last_index + 1) return false;
      last_index = std::max(last_index, run.last);
    }
    if (last_index < volume.synced_index) return false;
    volume.commands.resize(volume.synced_index = last_index);
    volume.staged.reset();
    return true;
  }

  void check_all_volumes() {
    for (const auto& [id, volume] : volumes_) {
      for (const LogRun& run : get_store().get_runs(id)) {
        // Applied entries may be trimmed meanwhile.
        const LogIndex last = std::min(run.last, volume.synced_index);
        for (LogIndex index = run.first; (index = check_entries(volume, index, last)) <= last; ++index)
          ASSERT_LE(index, volume.applied_index) << "volume " << id;
      }
      check_cells(volume);
    }
  }

  // Afterwards the disk has found whatever damage remains in a file that it uses.
  void verify_disk() {
    get_store().set_scrub_interval(1ms);
    // The first pass to finish may have resumed an earlier one.
    for (int count = 0; count < 2; ++count) {
      wait_for([this, last = get_store().get_health().last_verification_micros] {
        return get_store().get_health().last_verification_micros != last;
      });
    }
    check_all_volumes();
    get_store().set_scrub_interval(options_.scrub_interval);
  }

  void run_until_restart() {
    // The damage may be latent while the files are forked, copied and reclaimed.
    if (draw_below(2) == 0) check_all_volumes();
    for (uint64_t count = draw_below(250); count > 0 && !HasFailure(); --count) run_random_operation();
    damage_ ? verify_disk() : check_all_volumes();
    damage_.reset();
    for (auto& [id, volume] : volumes_) volume.is_exposed = false;
    for (uint64_t count = draw_below(50); count > 0 && !HasFailure(); --count) run_random_operation();
    if (volumes_.empty() || draw_below(4) == 0) return;
    if (draw_below(4) != 0) log_values_across_clock_steps();
    exceed_retention(volumes_.begin()->second);
  }

  void restart_with_faults(bool damages_file) {
    if (damages_file) {
      // Damage to frames beyond the sync mark looks like a torn write.
      for (const auto& [id, volume] : volumes_)
        wait_for_callback([&](Task done) { get_store().append(id, {}, std::move(done)); });
      wait_for_sync_mark();
    } else if (!volumes_.empty() && draw_below(2) == 0) {
      create_volume(&volumes_.begin()->second, false);
      run_loop_for(draw_below(5000) * 1us);
    }
    if (draw_below(2) == 0) opener_->discard_unsynced_writes();
    stop_process();
    if (damages_file) damage_file();
    if (draw_below(2) == 0) runtime_.step_wall_clock(-24h);
    is_loss_reported_ = false;
    recover_disk();
  }

  // A probe of the idle disk stores it, and the next one begins after that has finished.
  void wait_for_sync_mark() {
    for (int count = 0; count < 3; ++count) {
      wait_for([this, start = loop_.now()] {
        return get_store().get_health().evidence_age < loop_.now() - start;
      });
    }
  }

  SteppedClockRuntime runtime_{loop_};
  std::mt19937_64 random_{GetParam() + (1000ULL * GTEST_FLAG_GET(random_seed))};
  std::map<VolumeId, Volume> volumes_;
  VolumeId last_volume_ = 0;
  uint64_t last_seed_ = 0;
  std::string uuid_;
  // Until a verification has passed.
  std::optional<Damage> damage_;
  bool is_loss_reported_ = false;
  bool has_had_value_damage_ = false;
  std::string history_;
};

TEST_P(VolumeModelTest, LosesNoMoreThanTheDamagedFileAndNeverSilently) {
  options_.mode = DiskMode::kReal;
  options_.log_retention_bytes = 300'000;
  options_.write_buffer_bytes = 1;
  options_.block_cache_bytes = 1 << 20;
  options_.reclaim_interval = 20ms;
  recover_disk();
  for (int count = 0; count < kRestartCount && !HasFailure(); ++count) {
    try {
      run_until_restart();
      restart_with_faults(GetParam() % 3 != 0);
    } catch (const DiskFailure& failure) {
      history_ += fmt::format("failure: {}\n", failure.what());
      const Damage damage = damage_.value_or(Damage());
      EXPECT_TRUE(damage.is_in_log || damage.is_in_tables) << failure.what();
      EXPECT_FALSE(is_loss_reported_) << "one damaged file has cost two recoveries";
      recover_disk();
    }
  }
  EXPECT_FALSE(HasFailure()) << history_;
}

INSTANTIATE_TEST_SUITE_P(Seeds, VolumeModelTest, testing::Range(0, 6));

}  // namespace
}  // namespace twinstore
