// The bytes that a catch-up reads, and the stored index that bounds them.

#include "storage/segment_index.h"

#include <gtest/gtest.h>

#include "common/files.h"
#include "disk/read_cost.h"
#include "storage/disk_layout.h"
#include "storage/segment_reader.h"
#include "storage/segment_writer.h"
#include "tests/storage/store_fixture.h"

namespace twinstore {
namespace {

constexpr VolumeId kVolumeCount = 28;
constexpr size_t kFetchBytes = size_t{256} << 10;

std::string generate_payload(VolumeId volume, LogIndex index, size_t size) {
  return generate_bytes((uint64_t{volume} << 32) + index, size);
}

class CatchUpTest : public StoreFixture {
 protected:
  // Each frame has one entry of every volume, and one of a commit log that is as large as all of those.
  void write_log(size_t entry_bytes, LogIndex entry_count) {
    options_.log_retention_bytes = uint64_t{1} << 30;
    entry_bytes_ = entry_bytes;
    restart_process();
    write_cells(kFirstCommitLogId, {}, entry_count);
    for (LogIndex index = 1; index <= entry_count; ++index) {
      const auto append = [&](VolumeId volume, size_t size, Task done) {
        get_store().append(volume,
                           {{1, index, std::make_shared<std::string>(generate_payload(volume, index, size))}},
                           std::move(done));
      };
      for (VolumeId volume = 1; volume <= kVolumeCount; ++volume) append(volume, entry_bytes, [] {});
      wait_for_task(
          [&](Task done) { append(kFirstCommitLogId, kVolumeCount * entry_bytes, std::move(done)); });
    }
  }

  // Reads the sealed segments of the durable manifest, as volumes do that share no cache. Returns the bytes
  // read per byte of their entries.
  double measure_read_amplification() {
    Disk disk(options_.directories.at(1), DiskMode::kReal, false);
    const std::string manifest = read_file(get_manifest_path(disk)).value();
    const LogCatalog catalog = decode_manifest(manifest).value();
    const uint64_t start_bytes = thread_read_cost.byte_count;
    uint64_t payload_bytes = 0;
    for (VolumeId volume = 1; volume <= kVolumeCount; ++volume) {
      SegmentReader reader(disk);
      for (SegmentRun item : catalog.volumes.at(volume).runs) {
        while (item.segment != catalog.segment_ends.rbegin()->first && item.run.first <= item.run.last) {
          const auto entries =
              reader.read_entries(volume, item, catalog.segment_ends.at(item.segment), kFetchBytes);
          for (const LogEntry& entry : entries.value()) {
            EXPECT_TRUE(*entry.payload == generate_payload(volume, item.run.first++, entry_bytes_));
            payload_bytes += entry.payload->size();
          }
        }
      }
    }
    return static_cast<double>(thread_read_cost.byte_count - start_bytes) /
           static_cast<double>(payload_bytes);
  }

  // The log grew through small segments, whose headers and indexes weigh more than those of 32 MiB.
  void wait_until_amplification_is_below(double limit) {
    wait_until([&] {
      run_loop_for(500ms);
      return measure_read_amplification() < limit;
    });
  }

  size_t entry_bytes_ = 0;
};

TEST_F(CatchUpTest, LargeEntriesAreReadThroughTheIndexAlone) {
  write_log(12'000, 50);
  wait_until_amplification_is_below(1.7);
}

TEST_F(CatchUpTest, SmallEntriesAreGroupedByVolumeAndCommitLogsAreDropped) {
  write_log(800, 800);
  wait_until_amplification_is_below(1.7);
  EXPECT_GT(get_store().get_runs(kFirstCommitLogId).at(0).first, 1);
  const std::string uuid = disk_.uuid;
  restart_process();
  EXPECT_EQ(disk_.uuid, uuid);
  EXPECT_EQ(get_store().get_runs(kVolumeCount).size(), 1);
}

TEST_F(CatchUpTest, SegmentsWithoutAnIndexGetOneOnceTheyAreRead) {
  write_log(12'000, 50);
  stop_process();
  const LogCatalog catalog = decode_manifest(read_file(get_disk_path("manifest")).value()).value();
  for (const auto& [segment, end_offset] : catalog.segment_ends) {
    if (segment != catalog.segment_ends.rbegin()->first)
      std::filesystem::resize_file(get_disk_path("log") / get_segment_name(segment), align_up(end_offset));
  }
  ASSERT_GT(measure_read_amplification(), 20);
  restart_process();
  for (LogIndex index = 1; index <= 50;) index += read_run(1, {1, index, 50}).size();
  wait_until_amplification_is_below(1.5);
}

// One segment, without the event loop.
class SegmentIndexTest : public testing::Test {
 protected:
  SegmentIndexTest() {
    EXPECT_TRUE(disk_.create_directory(get_log_directory(disk_)));
    writer_ = SegmentWriter::create(disk_, 1, kMinSegmentBytes).value();
  }

  // One frame with the entries from `first` on, one for each character. Returns the frame's offset.
  uint64_t write_entries(LogIndex first, std::string_view payloads) {
    std::vector<LogRecord> records;
    records.reserve(payloads.size());
    for (size_t index = 0; index < payloads.size(); ++index)
      records.push_back({RecordType::kEntry, 1, 1, first + index, payloads.substr(index, 1)});
    return align_up(std::exchange(end_offset_, writer_->write_frame(++sequence_, records).value()));
  }

  std::string read_entries(LogIndex first, LogIndex last, size_t max_bytes = SIZE_MAX) {
    const auto entries =
        reader_.read_entries(1, {1, {1, first, last}}, end_offset_, max_bytes, &lacks_index_);
    if (!entries) return entries.error().message;
    std::string payloads;
    for (const LogEntry& entry : *entries) payloads += *entry.payload;
    return payloads;
  }

  TemporaryDirectory directory_;
  Disk disk_{directory_.get_path(), DiskMode::kReal, false};
  std::shared_ptr<SegmentWriter> writer_;
  SegmentReader reader_{disk_};
  uint64_t sequence_ = 0;
  uint64_t end_offset_ = kFirstFrameOffset;
  bool lacks_index_ = false;
};

TEST_F(SegmentIndexTest, LastRecordOfAnEntryWinsWithAndWithoutTheIndex) {
  write_entries(3, "cdefg");
  write_entries(1, "ab");
  write_entries(5, "E");
  for (const bool is_sealed : {false, true}) {
    if (is_sealed) ASSERT_TRUE(writer_->seal(disk_));
    reader_.clear_cache();
    EXPECT_EQ(read_entries(1, 7), "abcdEfg");
    EXPECT_EQ(read_entries(2, 7, 5), "bcdEf");
    EXPECT_EQ(read_entries(4, 7, 0), "d");
    EXPECT_EQ(lacks_index_, !is_sealed);
  }
}

TEST_F(SegmentIndexTest, DamagedIndexIsIgnored) {
  write_entries(1, "abc");
  ASSERT_TRUE(writer_->seal(disk_));
  flip_bit(get_segment_path(disk_, 1), align_up(end_offset_) + 50);
  EXPECT_EQ(read_entries(1, 3), "abc");
  EXPECT_TRUE(lacks_index_);
}

TEST_F(SegmentIndexTest, DamagedRecordIsReportedUnlessAnotherFrameHoldsItsEntry) {
  write_entries(1, "ab");
  const uint64_t offset = write_entries(2, "bc");
  ASSERT_TRUE(writer_->seal(disk_));
  flip_bit(get_segment_path(disk_, 1), offset + kFrameHeaderBytes + kRecordHeaderBytes);
  EXPECT_EQ(read_entries(1, 2), "ab");
  reader_.clear_cache();
  EXPECT_TRUE(read_entries(3, 3).starts_with("corrupt data"));
}

// A crash after the seal may precede the first frame of the next segment.
TEST_F(SegmentIndexTest, SealedSegmentCanBeContinued) {
  write_entries(1, "ab");
  ASSERT_TRUE(writer_->seal(disk_));
  writer_ = SegmentWriter::open(disk_, 1, end_offset_).value();
  EXPECT_EQ(read_entries(1, 2), "ab");
  write_entries(2, "Bc");
  EXPECT_EQ(read_entries(1, 2), "aB");
  reader_.clear_cache();
  EXPECT_EQ(read_entries(1, 3), "aBc");
  EXPECT_TRUE(writer_->seal(disk_).value()) << "its index is incomplete, so it needs a rewrite";
}

}  // namespace
}  // namespace twinstore
