// No two log frames share a block, and what that padding costs: journal/decisions/log-block-rewrite.md.

#include <fstream>

#include "common/files.h"
#include "storage/disk_layout.h"
#include "storage/log_recovery.h"
#include "storage/segment_compaction.h"
#include "storage/segment_writer.h"
#include "tests/storage/store_fixture.h"

namespace twinstore {
namespace {

constexpr VolumeId kVolume = 1;
constexpr size_t kEntryBytes = 500;

// A quiet disk: each sync has one small entry.
class SharedBlockTest : public StoreFixture {
 protected:
  void SetUp() override {
    restart_process();
    uuid_ = disk_.uuid;
  }

  // Applies them too. The pauses let rewrites run, of which one starts in each maintenance step.
  void append_small_entries(LogIndex count, Duration pause = 0ms) {
    for (const LogIndex last = last_index_ + count; last_index_ < last;) {
      const auto payload = std::make_shared<const std::string>(generate_bytes(++last_index_, kEntryBytes));
      get_store().append(kVolume, {{1, last_index_, payload}}, [] {});
      wait_for_task([this](Task done) { get_store().append(kVolume, {}, std::move(done)); });
    }
    write_cells(kVolume, {}, last_index_);
    run_loop_for(pause);
  }

  void expect_entries_from(LogIndex index) {
    while (index <= last_index_) {
      const std::vector<LogEntry> entries = read_run(kVolume, {1, index, last_index_});
      ASSERT_FALSE(entries.empty()) << index;
      for (const LogEntry& entry : entries)
        ASSERT_TRUE(*entry.payload == generate_bytes(index++, kEntryBytes));
    }
  }

  LogCatalog read_manifest() { return decode_manifest(read_file(get_disk_path("manifest")).value()).value(); }

  // Until at most the open segment and the last sealed one have padding.
  void wait_for_rewrites() {
    wait_until([this] {
      run_loop_for(50ms);
      const LogCatalog catalog = read_manifest();
      const auto& runs = catalog.volumes.at(kVolume).runs;
      return std::ranges::count_if(runs, [&](const SegmentRun& item) {
               return catalog.segment_ends.at(item.segment) >
                      (item.run.last - item.run.first + 1) * kBlockBytes;
             }) <= 2;
    });
  }

  // Each round fills one segment.
  void fill_segments(int count) {
    for (int round = 0; round < count; ++round) {
      append_small_entries(kMinSegmentBytes / kBlockBytes);
      wait_for_rewrites();
    }
  }

  std::string uuid_;
  LogIndex last_index_ = 0;
};

TEST_F(SharedBlockTest, BlockThatAPowerLossDestroysHoldsNoEarlierEntry) {
  // The second write of a process, and the first after a restart.
  for (const LogIndex count : {2, 1}) {
    append_small_entries(count);
    stop_process();
    const std::filesystem::path path = get_disk_path("log") / get_segment_name(1);
    const size_t entry_offset = read_file(path).value().find(generate_bytes(last_index_--, kEntryBytes));
    // The power fails during the write of the last entry, before the log was idle and stored a sync mark.
    for (const uint64_t offset : {kSyncMarkOffset, align_down(entry_offset)})
      std::fstream(path).seekp(static_cast<std::streamoff>(offset)) << std::string(kBlockBytes, '\0');
    restart_process();
    EXPECT_EQ(disk_.uuid, uuid_);
    ASSERT_EQ(get_store().get_runs(kVolume).size(), 1);
    EXPECT_EQ(get_store().get_runs(kVolume).front().last, 1);
    expect_entries_from(1);
  }
}

TEST_F(SharedBlockTest, QuietDiskRetainsEntriesAndNotPaddingInFewSegments) {
  constexpr uint64_t kRetentionBytes = 1 << 20;
  ASSERT_EQ(options_.log_retention_bytes, kRetentionBytes);
  // 1.7 MB of entries in 13 MB of frames.
  fill_segments(50);
  EXPECT_GT(get_store().get_runs(kVolume).at(0).first, 1);
  expect_entries_from(last_index_ - (kRetentionBytes * 7 / 8 / (kRecordHeaderBytes + kEntryBytes)));
  const LogCatalog catalog = read_manifest();
  uint64_t log_bytes = 0;
  uint64_t max_segment_bytes = 0;
  for (const auto& [segment, size] : catalog.segment_ends) {
    log_bytes += size;
    max_segment_bytes = std::max(max_segment_bytes, size);
  }
  // The retention ends with a whole segment, and two have padding.
  EXPECT_LE(log_bytes, kRetentionBytes + (3 * max_segment_bytes));
  EXPECT_LE(catalog.segment_ends.size(), (2 * kRetentionBytes / kMinSegmentBytes) + 3);
  // The manifest may precede the first entry of the open segment.
  EXPECT_LE(catalog.volumes.at(kVolume).runs.size(), catalog.segment_ends.size());
}

TEST_F(SharedBlockTest, PowerLossesDuringMergesLoseNoEntry) {
  options_.log_retention_bytes = 2 << 20;
  restart_process();
  get_store().write_metadata(kVolume, "metadata");
  for (int round = 0; round < 12; ++round) {
    append_small_entries(2 * kMinSegmentBytes / kBlockBytes, 200ms + (round * 1ms));
    opener_->discard_unsynced_writes();
    restart_process();
    ASSERT_EQ(disk_.uuid, uuid_);
    expect_entries_from(get_store().get_runs(kVolume).at(0).first);
  }
}

// A crash follows the installation of the merged file, and precedes the manifest that drops its predecessor.
TEST(SegmentMergeTest, MergedFileIsRecoveredWithTheEarlierManifestAndWithoutAny) {
  const TemporaryDirectory directory;
  Disk disk(directory.get_path(), DiskMode::kReal, false);
  ASSERT_TRUE(disk.create_directory(get_log_directory(disk)));
  LogCatalog catalog;
  for (const auto& [segment, entry_count] : std::map<SegmentId, int>{{1, 2}, {2, 4}, {3, 1}}) {
    const auto writer = SegmentWriter::create(disk, segment, kMinSegmentBytes).value();
    for (int count = 0; count < entry_count; ++count) {
      LogFrame frame{.sequence = catalog.sequence + 1,
                     .records = {{RecordType::kEntry, kVolume, 1, catalog.sequence + 1, "entry"}}};
      frame.end_offset = writer->write_frame(frame.sequence, frame.records).value();
      catalog.apply_frame(segment, frame);
    }
  }
  ASSERT_TRUE(disk.replace_file(get_manifest_path(disk), encode_manifest(catalog)));
  const CompactionInputs inputs{{1, catalog.select_segment(1)}, {2, catalog.select_segment(2)}};
  ASSERT_LT(write_compacted_segment(disk, inputs, CompactionGoal::kGroupEntries).value().value(),
            kFirstFrameOffset + kBlockBytes);
  ASSERT_TRUE(install_compacted_segment(disk, 2));

  for (const bool has_manifest : {true, false}) {
    if (!has_manifest) std::filesystem::remove(get_manifest_path(disk));
    const RecoveredLog log = recover_log(disk, LogVerification::kAllSegments).value();
    EXPECT_EQ(log.damage.empty(), has_manifest);
    EXPECT_TRUE(log.unusable_segments.empty());
    ASSERT_EQ(log.catalog.get_runs(kVolume).size(), 1);
    EXPECT_EQ(log.catalog.get_runs(kVolume).front().first, 1);
    EXPECT_EQ(log.catalog.get_runs(kVolume).front().last, 7);
  }
}

}  // namespace
}  // namespace twinstore
