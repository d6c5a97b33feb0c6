// Makes each call that a disk's log and cells make on its files fail with each plausible errno.

#include <spdlog/spdlog.h>

#include <regex>

#include "tests/storage/database_fixture.h"
#include "tests/system_calls/system_call_hook.h"

namespace twinstore {
namespace {

namespace fs = std::filesystem;

// A function, and the path of its file with N for each number and UUID.
using CallKind = std::pair<std::string, std::string>;

CallKind classify_call(const std::string& function, const std::string& relative_path) {
  static const std::regex number("[0-9a-f-]{36}|[0-9][0-9a-f]*");
  return {function, std::regex_replace(relative_path, number, "N")};
}

// ENOENT is no fault of a call: it shows that a file is missing.
bool is_plausible(const std::string& function, int number) {
  const auto is_any_of = [&](std::initializer_list<std::string_view> names) {
    return std::ranges::count(names, function) != 0;
  };
  const bool has_descriptor = is_any_of(
      {"pread", "pwrite", "fsync", "sync_file_range", "ftruncate", "fallocate", "fstat", "flock", "readdir"});
  switch (number) {
    case EMFILE:
    case ENFILE:
      return is_any_of({"open", "openat", "opendir"});
    case EACCES:
      return !has_descriptor;
    case ENOSPC:
    case EDQUOT:
    case EROFS:
      return is_any_of({"open", "mkdir", "rename", "link", "remove", "unlinkat", "pwrite", "fsync",
                        "sync_file_range", "ftruncate", "fallocate"});
    default:
      return true;
  }
}

class ErrnoTest : public StoreFixture, public testing::WithParamInterface<int> {
 protected:
  static constexpr VolumeId kVolume = 1;
  static constexpr VolumeId kForkedVolume = 2;

  // A disk with log entries, tables and a large value.
  void SetUp() override {
    spdlog::set_level(spdlog::level::off);
    options_.capacity_bytes = 64 << 20;
    reopen_disk();
    uuid_ = disk_.uuid;
    append_entries(kVolume, 1, 2);
    write_cells(kVolume, cells_);
    stop_process();
    fs::rename(get_disk_path(""), template_path_);
  }

  // Returns false if the disk fails first.
  bool try_task(const std::function<void(Task)>& start) {
    const auto is_done = std::make_shared<bool>();
    start([is_done] { *is_done = true; });
    wait_until([&] { return *is_done || get_store().get_health().error; });
    return *is_done;
  }

  // Opens a copy of the template, and reads, appends, flushes, forks and removes until the disk fails.
  // Returns whether it has not.
  bool run_workload(const SystemCallHook::Handler& handler) {
    fs::remove_all(get_disk_path(""));
    fs::copy(template_path_, get_disk_path(""), fs::copy_options::recursive);
    const std::string directory = options_.directories.at(1);
    const SystemCallHook hook(directory, [&](const std::string& function, const std::string& path) {
      return handler(function, path.substr(directory.size()));
    });
    Result<OpenedDisk> opened = try_open_disk();
    if (opened) disk_ = std::move(*opened);
    const bool is_complete = opened && run_operations();
    stop_process();
    return is_complete;
  }

  bool run_operations() {
    DiskStore& store = get_store();
    const auto read_cells = [&](Task done) {
      store.scan({.space = {kVolume, 0}, .max_count = 10}, WorkClass::kCounter,
                 [this, done](const CellPage& page) {
                   EXPECT_EQ(page.cells.size(), cells_.size());
                   done();
                 });
    };
    const auto read_log = [&](Task done) {
      store.read_log(kVolume, {1, 1, 2}, SIZE_MAX, WorkClass::kCounter, [done](const auto&) { done(); });
    };
    const auto append_entry = [&](Task done) {
      store.append(kVolume, {{1, 3, create_payload(3)}}, std::move(done));
    };
    const auto flush_cells = [&](Task done) {
      store.write({.space = {kVolume, 0}, .cells = make_cell_list(cells_), .header = "header"}, [] {});
      store.flush(kVolume, std::move(done));
    };
    const auto fork_cells = [&](Task done) {
      store.fork_cells({kVolume, 0}, {.space = {kForkedVolume, 0}, .header = "fork"}, std::move(done));
    };
    const auto remove_fork = [&](Task done) {
      store.remove_volume(kForkedVolume);
      store.flush(kForkedVolume, std::move(done));
    };
    return try_task(read_cells) && try_task(read_log) && try_task(append_entry) && try_task(flush_cells) &&
           try_task(fork_cells) && try_task(remove_fork);
  }

  void expect_intact_disk() {
    reopen_disk();
    EXPECT_EQ(disk_.uuid, uuid_);
    EXPECT_TRUE(scan_cells({.space = {kVolume, 0}, .max_count = 10}) == cells_);
    EXPECT_EQ(read_run(kVolume, {1, 1, 2}).size(), 2);
    stop_process();
  }

  const CellMap cells_{{"large", generate_bytes(1, 200'000)}, {"small", "value"}};
  const fs::path template_path_ = root_.get_path() / "template";
  std::string uuid_;
};

// The first calls of a kind fail, or all later ones. The process must survive, and the disk lose nothing.
TEST_P(ErrnoTest, FailedCallIsAnErrorAndNoDamage) {
  const int number = GetParam();
  std::map<CallKind, int> call_counts;
  ASSERT_TRUE(run_workload([&](const std::string& function, const std::string& path) {
    if (is_plausible(function, number)) ++call_counts[classify_call(function, path)];
    return 0;
  }));
  ASSERT_GT(call_counts.size(), 3);
  const bool is_descriptor_shortage = number == EMFILE || number == ENFILE;
  for (const auto& [kind, call_count] : call_counts) {
    // A block whose reads keep failing with EIO is damaged.
    const bool is_lasting = !is_descriptor_shortage && (number != EIO || kind.first != "pread");
    for (const int first_index : std::set{0, call_count / 2}) {
      SCOPED_TRACE(fmt::format("{} of {} from call {}", kind.first, kind.second, first_index));
      int index = 0;
      const bool is_complete = run_workload([&](const std::string& function, const std::string& path) {
        if (function != kind.first || classify_call(function, path) != kind) return 0;
        const int failure_count = index++ - first_index;
        return failure_count >= 0 && (is_lasting || failure_count < 2) ? number : 0;
      });
      EXPECT_TRUE(is_complete || !is_descriptor_shortage);
      expect_intact_disk();
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Errors, ErrnoTest,
                         testing::Values(EIO, EUCLEAN, EBADMSG, ENOMEM, ESTALE, EACCES, ENOSPC, EDQUOT, EROFS,
                                         EMFILE, ENFILE),
                         [](const auto& parameter) { return strerrorname_np(parameter.param); });

class DatabaseCallTest : public DatabaseFixture {
 protected:
  void SetUp() override {
    reopen_database();
    add_table();
  }

  void add_table() {
    write_cells(0, 10, 100);
    flush_cells();
  }
};

TEST_F(DatabaseCallTest, EveryCallIsScheduledByTheDisk) {
  std::set<CallKind> unscheduled_calls;
  int call_count = 0;
  const SystemCallHook hook(directory_.get_path(), [&](const std::string& function, const std::string& path) {
    ++call_count;
    if (disk_.get_queue_length() == 0) unscheduled_calls.insert(classify_call(function, path));
    return 0;
  });
  reopen_database();
  add_table();
  ASSERT_TRUE(compact_all_tables());
  run_background_work();
  EXPECT_EQ(scan_cells(), expected_);
  EXPECT_GT(call_count, 100);
  EXPECT_EQ(unscheduled_calls, std::set<CallKind>());
}

TEST_F(DatabaseCallTest, FailedCallOfACompactionIsAnErrorAndNoDamage) {
  bool has_failed = true;
  for (int failed_index = 0; has_failed; ++failed_index) {
    SCOPED_TRACE(failed_index);
    add_table();
    int index = 0;
    {
      const SystemCallHook hook(directory_.get_path(), [&](const std::string&, const std::string&) {
        return index++ == failed_index ? EUCLEAN : 0;
      });
      std::ignore = compact_all_tables();
    }
    has_failed = index > failed_index;
    ASSERT_NO_FATAL_FAILURE(reopen_database());
    ASSERT_EQ(scan_cells(), expected_);
    ASSERT_TRUE(compact_all_tables());
  }
}

}  // namespace
}  // namespace twinstore
