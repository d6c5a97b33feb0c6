#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>

#include "net/event_loop.h"
#include "storage/directory_opener.h"

namespace twinstore {
namespace {

class DirectoryStoreTest : public testing::Test {
 protected:
  ~DirectoryStoreTest() override {
    disk_ = {};
    opener_.reset();
    std::filesystem::remove_all(directory_);
  }

  Task expect_callback() {
    ++pending_count_;
    return [this] { --pending_count_; };
  }
  void wait_for_callbacks() {
    ASSERT_TRUE(loop_.run_until([this] { return pending_count_ == 0; }, 60s));
  }

  void reopen_disk() {
    disk_ = {};
    opener_.reset();
    opener_ = create_directory_opener(
        loop_,
        {.directories = {{1, directory_}}, .enable_fault_injection = true, .log_retention_bytes = 1 << 20});
    opener_->open_disk(1, [this, done = expect_callback()](Result<OpenedDisk> opened) {
      done();
      ASSERT_TRUE(opened) << opened.error().message;
      disk_ = std::move(*opened);
    });
    wait_for_callbacks();
  }

  static std::string create_payload(LogIndex index) { return std::string(20000, 'a' + index % 26); }
  void append_entries(LogIndex first, LogIndex last) {
    for (LogIndex index = first; index <= last; ++index) {
      disk_.store->append(1, {{1, index, std::make_shared<std::string>(create_payload(index))}},
                          expect_callback());
      wait_for_callbacks();
    }
  }

  std::filesystem::path directory_ = fmt::format("{}twinstore-storage-{}", testing::TempDir(), getpid());
  EventLoop loop_;
  std::unique_ptr<DirectoryOpener> opener_;
  OpenedDisk disk_;
  int pending_count_ = 0;
};

TEST_F(DirectoryStoreTest, TrimsAppliedEntriesAndKeepsStateAcrossPowerLoss) {
  ASSERT_NO_FATAL_FAILURE(reopen_disk());
  const std::string uuid = disk_.uuid;
  disk_.store->write_metadata(1, "metadata");
  append_entries(1, 300);
  EXPECT_EQ(disk_.store->get_runs(1).at(0).first, 1);
  const auto cells = std::make_shared<CellMap>(CellMap{{"large", create_payload(1)}, {"small", "value"}});
  disk_.store->write({.space = {1, 0}, .cells = cells, .header = "header", .applied_index = 300}, [] {});
  ASSERT_TRUE(loop_.run_until([&] { return disk_.store->get_runs(1).at(0).first > 1; }, 60s));
  opener_->discard_unsynced_writes();

  ASSERT_NO_FATAL_FAILURE(reopen_disk());
  EXPECT_EQ(disk_.uuid, uuid);
  EXPECT_EQ(disk_.volumes.at(0).metadata, "metadata");
  EXPECT_EQ(disk_.volumes.at(0).header, "header");
  disk_.store->read_log(1, {1, 300, 300}, 1, WorkClass::kResync, [done = expect_callback()](auto entries) {
    EXPECT_EQ(*entries.at(0).payload, create_payload(300));
    done();
  });
  disk_.store->create_snapshot([&, done = expect_callback()](auto snapshot) {
    disk_.store->scan({.space = {1, 0}, .snapshot = snapshot}, WorkClass::kReport, [&, done](CellPage page) {
      EXPECT_EQ(CellMap(page.cells.begin(), page.cells.end()), *cells);
      done();
    });
  });
  disk_.store->remove_volume(1);
  wait_for_callbacks();
}

TEST_F(DirectoryStoreTest, RenewsUuidAfterDamageToSyncedEntry) {
  ASSERT_NO_FATAL_FAILURE(reopen_disk());
  const std::string uuid = disk_.uuid;
  append_entries(1, 3);
  disk_ = {};
  opener_.reset();
  std::fstream(directory_ / "log/000000000001.segment").seekp(40000) << "damage";
  ASSERT_NO_FATAL_FAILURE(reopen_disk());
  EXPECT_NE(disk_.uuid, uuid);
  EXPECT_EQ(disk_.store->get_runs(1).size(), 2);
}

}  // namespace
}  // namespace twinstore
