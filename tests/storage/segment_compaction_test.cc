// A log with a volume that cannot apply its entries, as a log-only member or an unfinished rebuild has.

#include <gmock/gmock.h>

#include "common/files.h"
#include "storage/segment_writer.h"
#include "tests/storage/store_fixture.h"

namespace twinstore {
namespace {

constexpr VolumeId kAppliedVolume = 1;
constexpr VolumeId kUnappliedVolume = 2;
constexpr LogIndex kEntryCount = 400;
constexpr size_t kUnappliedEntryBytes = 500;

class SegmentCompactionTest : public StoreFixture {
 protected:
  // Each segment gets entries of both volumes: 8 MB of the first in all, and 200 KB of the second.
  void SetUp() override {
    options_.reclaim_interval = 20ms;
    options_.scrub_interval = 100ms;
    restart_process();
    uuid_ = disk_.uuid;
    get_store().write_metadata(kUnappliedVolume, "metadata");
    for (LogIndex index = 1; index <= kEntryCount; ++index) {
      const auto payload = std::make_shared<const std::string>(generate_bytes(~index, kUnappliedEntryBytes));
      get_store().append(kUnappliedVolume, {{1, index, payload}}, [] {});
      get_store().append(kAppliedVolume, {{1, index, create_payload(index)}}, [] {});
      wait_for_task([this](Task done) { get_store().append(kAppliedVolume, {}, std::move(done)); });
    }
  }

  // A segment grows until its successor is ready, and the retention ends with a whole one of any size.
  void wait_for_compaction() {
    wait_until([this] {
      uint64_t max_segment_bytes = kMinSegmentBytes;
      for (const std::filesystem::path& path : find_files(get_disk_path("log"), ".segment")) {
        std::error_code error;
        const uint64_t size = std::filesystem::file_size(path, error);
        if (!error) max_segment_bytes = std::max(max_segment_bytes, size);
      }
      return get_store().get_health().used_bytes < 4'000'000 + (max_segment_bytes - kMinSegmentBytes);
    });
  }

  void expect_unapplied_entries() {
    for (LogIndex index = 1; index <= kEntryCount;) {
      const std::vector<LogEntry> entries = read_run(kUnappliedVolume, {1, index, kEntryCount});
      ASSERT_FALSE(entries.empty()) << index;
      for (const LogEntry& entry : entries)
        ASSERT_EQ(*entry.payload, generate_bytes(~index++, kUnappliedEntryBytes));
    }
  }

  std::string uuid_;
};

TEST_F(SegmentCompactionTest, UnappliedEntriesRetainNoOtherVolumesEntries) {
  // The reader caches the offsets from before the compaction.
  expect_unapplied_entries();
  write_cells(kAppliedVolume, {}, kEntryCount);
  wait_for_compaction();
  expect_unapplied_entries();
}

TEST_F(SegmentCompactionTest, PowerLossesKeepTheUnappliedEntries) {
  write_cells(kAppliedVolume, {}, kEntryCount);
  for (int count = 0; count < 10; ++count) {
    // A compaction starts with the second maintenance step.
    run_loop_for(200ms + (count * 2ms));
    opener_->discard_unsynced_writes();
    restart_process();
  }
  wait_for_compaction();
  expect_unapplied_entries();
  EXPECT_EQ(disk_.uuid, uuid_);
}

TEST_F(SegmentCompactionTest, LostManifestIsRebuiltFromCompactedSegments) {
  write_cells(kAppliedVolume, {}, kEntryCount);
  wait_for_compaction();
  stop_process();
  std::filesystem::remove(get_disk_path("manifest"));
  restart_process();
  expect_unapplied_entries();
  EXPECT_EQ(disk_.volumes.at(1).metadata, "metadata");
}

TEST_F(SegmentCompactionTest, ReplacedMetadataOfACommitLogIsNotRetained) {
  constexpr size_t kMetadataBytes = 20'000;
  for (LogIndex index = kEntryCount + 1; index <= 2 * kEntryCount; ++index) {
    get_store().append(kUnappliedVolume, {{1, index, std::make_shared<const std::string>("entry")}}, [] {});
    get_store().write_metadata(kFirstCommitLogId, generate_bytes(index, kMetadataBytes));
    wait_for_task([this](Task done) { get_store().append(kFirstCommitLogId, {}, std::move(done)); });
  }
  write_cells(kAppliedVolume, {}, kEntryCount);
  wait_for_compaction();
  stop_process();
  std::filesystem::remove(get_disk_path("manifest"));
  restart_process();
  EXPECT_TRUE(disk_.volumes.at(2).metadata == generate_bytes(2 * kEntryCount, kMetadataBytes));
}

TEST_F(SegmentCompactionTest, DamagedSegmentIsReportedAndNotReplaced) {
  options_.scrub_interval = 1000h;
  // A rewrite that regroups the segment could otherwise replace it just after the damage.
  stop_process();
  const std::filesystem::path path = find_files(get_disk_path("log"), ".segment").at(1);
  // Damage to padding, or to a frame of applied entries alone, loses nothing.
  const std::string bytes = read_file(path).value();
  size_t offset = std::string::npos;
  for (LogIndex index = 1; index <= kEntryCount && offset == std::string::npos; ++index)
    offset = bytes.find(generate_bytes(~index, kUnappliedEntryBytes));
  flip_bit(path, offset);
  const std::string damaged_bytes = read_file(path).value();
  restart_process();
  get_store().write({.space = {kAppliedVolume, 0}, .header = "header", .applied_index = kEntryCount}, [] {});
  EXPECT_THAT(wait_for_failure(), testing::HasSubstr("corrupt data"));
  EXPECT_TRUE(read_file(path).value() == damaged_bytes);
}

}  // namespace
}  // namespace twinstore
