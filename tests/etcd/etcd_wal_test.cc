#include "controller/etcd/etcd_wal.h"

#include <gtest/gtest.h>

#include <fstream>

#include "tests/support/temporary_directory.h"
#include "twinstore/wire/etcd.pb.h"

namespace twinstore {
namespace {

using Record = wire::EtcdLogRecord;

// Writes a log whose first segment ends with entry 12 of term 3, of which 10 are committed. The second
// segment holds no entry and no hard state.
class EtcdWalTest : public testing::Test {
 protected:
  EtcdWalTest() {
    start_segment("0000000000000000-0000000000000000.wal");
    wire::EtcdLogEntry entry;
    entry.set_term(3);
    entry.set_index(12);
    append_record(Record::TYPE_ENTRY, entry.SerializeAsString());
    wire::EtcdHardState state;
    state.set_term(4);
    state.set_commit_index(10);
    append_record(Record::TYPE_HARD_STATE, state.SerializeAsString());
    start_segment("0000000000000001-000000000000000d.wal");
  }

  void append_snapshot(uint64_t index) {
    wire::EtcdLogSnapshot snapshot;
    snapshot.set_term(3);
    snapshot.set_index(index);
    append_record(Record::TYPE_SNAPSHOT, snapshot.SerializeAsString());
  }

  TemporaryDirectory directory;

 private:
  void start_segment(const char* name) {
    create_directories(directory.get_path() / "member/wal");
    segment_ = std::ofstream(directory.get_path() / "member/wal" / name, std::ios::binary);
    append_record(Record::TYPE_CRC, "");
    wire::EtcdLogMetadata metadata;
    metadata.set_member_id(7);
    append_record(Record::TYPE_METADATA, metadata.SerializeAsString());
  }

  void append_record(Record::Type type, const std::string& data) {
    uint32_t crc = ~crc_;
    for (const char byte : data) {
      crc ^= static_cast<uint8_t>(byte);
      for (int bit = 0; bit < 8; ++bit) crc = (crc >> 1) ^ ((crc & 1) * 0x82f63b78);
    }
    crc_ = ~crc;
    Record record;
    record.set_type(type);
    record.set_crc(crc_);
    record.set_data(data);
    std::string frame = std::string(8, '\0') + record.SerializeAsString();
    frame[0] = static_cast<char>(frame.size() - 8);
    frame.resize((frame.size() + 7) / 8 * 8);
    segment_ << frame << std::flush;
  }

  std::ofstream segment_;
  uint32_t crc_ = 0;
};

TEST_F(EtcdWalTest, SnapshotEndsTheLogOnlyIfItIsAheadOfThePreviousSegment) {
  append_snapshot(10);
  EXPECT_EQ(read_etcd_wal(directory.get_path()).log_index, 12);
  append_snapshot(20);
  EXPECT_EQ(read_etcd_wal(directory.get_path()).log_index, 20);
}

TEST_F(EtcdWalTest, HardStateOfThePreviousSegmentIsKept) {
  ASSERT_TRUE(raise_etcd_term(directory.get_path(), 3, 7));
  EXPECT_EQ(read_etcd_wal(directory.get_path()).term, 4);
  ASSERT_TRUE(raise_etcd_term(directory.get_path(), 5, 7));
  const EtcdWalSummary summary = read_etcd_wal(directory.get_path());
  EXPECT_EQ(summary.term, 5);
  EXPECT_EQ(summary.commit_index, 10);
}

}  // namespace
}  // namespace twinstore
