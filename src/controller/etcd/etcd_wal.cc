// The format is that of wal/wal.go, wal/encoder.go and wal/decoder.go in etcd 3.4 and 3.5. A segment is a
// sequence of frames followed by zeros. A frame is a little-endian length, whose top byte describes the
// padding, then a record padded to 8 bytes. A record's checksum is the CRC-32C of the data of all records up
// to it.

#include "controller/etcd/etcd_wal.h"

#include <absl/cleanup/cleanup.h>
#include <endian.h>
#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <fstream>
#include <set>

#include "common/files.h"
#include "twinstore/wire/etcd.pb.h"

namespace twinstore {
namespace {

namespace fs = std::filesystem;
using Record = wire::EtcdLogRecord;

constexpr uint64_t kMaxRecordBytes = uint64_t{10} << 20;
constexpr int kPaddingShift = 56;

uint32_t extend_crc32c(uint32_t crc, std::string_view data) {
  static constexpr auto kTable = [] {
    std::array<uint32_t, 256> table{};
    for (uint32_t byte = 0; byte < table.size(); ++byte) {
      table[byte] = byte;
      for (int bit = 0; bit < 8; ++bit) table[byte] = (table[byte] >> 1) ^ ((table[byte] & 1) * 0x82f63b78);
    }
    return table;
  }();
  crc = ~crc;
  for (const char byte : data) crc = (crc >> 8) ^ kTable[static_cast<uint8_t>(crc ^ byte)];
  return ~crc;
}

uint64_t get_padding(uint64_t length) { return (8 - length % 8) % 8; }

// Latest first. Segment names begin with a fixed-width sequence number.
std::set<fs::path, std::greater<>> list_segments(const fs::path& etcd_directory) {
  std::set<fs::path, std::greater<>> segments;
  std::error_code error;
  for (fs::directory_iterator file(etcd_directory / "member" / "wal", error), end; file != end;
       file.increment(error)) {
    if (file->path().extension() == ".wal") segments.insert(file->path());
  }
  return segments;
}

void apply_record(const Record& record, EtcdWalSummary& summary) {
  if (wire::EtcdLogMetadata metadata;
      record.type() == Record::TYPE_METADATA && metadata.ParseFromString(record.data())) {
    summary.member_id = metadata.member_id();
  } else if (wire::EtcdHardState state;
             record.type() == Record::TYPE_HARD_STATE && state.ParseFromString(record.data())) {
    summary.term = state.term();
    summary.vote = state.vote();
    summary.commit_index = state.commit_index();
  } else if (wire::EtcdLogEntry entry;
             record.type() == Record::TYPE_ENTRY && entry.ParseFromString(record.data())) {
    summary.log_term = entry.term();
    summary.log_index = entry.index();
  } else if (wire::EtcdLogSnapshot snapshot; record.type() == Record::TYPE_SNAPSHOT &&
                                             snapshot.ParseFromString(record.data()) &&
                                             snapshot.index() > summary.log_index) {
    summary.log_term = snapshot.term();
    summary.log_index = snapshot.index();
  }
}

// The valid prefix of a segment. Each segment repeats the running checksum and the metadata. It repeats the
// hard state only if the etcd process that began it had written one.
struct Segment {
  EtcdWalSummary summary;
  bool has_entry = false;
  off_t byte_count = 0;
  uint32_t crc = 0;
};

Segment read_segment(const fs::path& path) {
  std::ifstream file(path, std::ios::binary);
  Segment segment;
  Record record;
  std::string frame;
  uint64_t length_field = 0;
  while (file.read(reinterpret_cast<char*>(&length_field), sizeof length_field)) {
    const uint64_t length = le64toh(length_field) & ((uint64_t{1} << kPaddingShift) - 1);
    if (length == 0 || length > kMaxRecordBytes) break;
    frame.resize(length + get_padding(length));
    if (!file.read(frame.data(), std::ssize(frame)) ||
        !record.ParseFromArray(frame.data(), static_cast<int>(length)) ||
        (record.type() != Record::TYPE_CRC && record.crc() != extend_crc32c(segment.crc, record.data()))) {
      break;
    }
    segment.crc = record.crc();
    segment.byte_count += static_cast<off_t>(sizeof length_field + frame.size());
    segment.has_entry |= record.type() == Record::TYPE_ENTRY;
    apply_record(record, segment.summary);
  }
  return segment;
}

std::string encode_frame(Record::Type type, const std::string& data, uint32_t previous_crc) {
  Record record;
  record.set_type(type);
  record.set_crc(extend_crc32c(previous_crc, data));
  record.set_data(data);
  const std::string bytes = record.SerializeAsString();
  const uint64_t padding = get_padding(bytes.size());
  const uint64_t length_field =
      htole64(bytes.size() | (padding == 0 ? 0 : (0x80 | padding) << kPaddingShift));
  return std::string(reinterpret_cast<const char*>(&length_field), sizeof length_field) + bytes +
         std::string(padding, '\0');
}

}  // namespace

EtcdWalSummary read_etcd_wal(const fs::path& etcd_directory) {
  EtcdWalSummary summary;
  bool has_entry = false;
  for (const fs::path& path : list_segments(etcd_directory)) {
    const Segment segment = read_segment(path);
    if (segment.summary.member_id == 0) break;
    summary.member_id = segment.summary.member_id;
    if (summary.term == 0) {
      summary.term = segment.summary.term;
      summary.vote = segment.summary.vote;
      summary.commit_index = segment.summary.commit_index;
    }
    // A new segment may hold only a snapshot, which can be behind the entries of the previous one.
    if (!has_entry && segment.summary.log_index > summary.log_index) {
      summary.log_term = segment.summary.log_term;
      summary.log_index = segment.summary.log_index;
    }
    has_entry |= segment.has_entry;
    if (has_entry && summary.term > 0) break;
  }
  return summary;
}

Result<> raise_etcd_term(const fs::path& etcd_directory, uint64_t term, uint64_t vote) {
  const auto segments = list_segments(etcd_directory);
  if (segments.empty()) return make_error(ErrorCode::kNotFound, "{} has no log", etcd_directory.string());
  const fs::path& path = *segments.begin();
  const auto make_file_error = [&](ErrorCode code, const char* operation) {
    const std::string reason = get_errno_message();
    return make_error(code, "cannot {} {}: {}", operation, path.string(), reason);
  };
  const int descriptor = open(path.c_str(), O_WRONLY | O_CLOEXEC);
  if (descriptor < 0) return make_file_error(ErrorCode::kInternal, "open");
  const absl::Cleanup close_file = [&] { close(descriptor); };
  struct flock lock{};
  lock.l_type = F_WRLCK;
  if (fcntl(descriptor, F_OFD_SETLK, &lock) != 0) return make_file_error(ErrorCode::kAborted, "lock");

  const Segment segment = read_segment(path);
  if (segment.summary.member_id == 0) return make_error(ErrorCode::kDataLoss, "{} is damaged", path.string());
  const EtcdWalSummary summary = segment.summary.term > 0 ? segment.summary : read_etcd_wal(etcd_directory);
  if (summary.term > term) return {};
  wire::EtcdHardState state;
  state.set_term(term);
  state.set_vote(vote);
  state.set_commit_index(summary.commit_index);
  const std::string frame = encode_frame(Record::TYPE_HARD_STATE, state.SerializeAsString(), segment.crc);
  // Truncation zeroes a torn tail. etcd preallocates the segment again, to the size that it finds.
  const off_t file_bytes = lseek(descriptor, 0, SEEK_END);
  if (file_bytes < 0 || ftruncate(descriptor, segment.byte_count) != 0 ||
      ftruncate(descriptor, file_bytes) != 0 ||
      pwrite(descriptor, frame.data(), frame.size(), segment.byte_count) != std::ssize(frame) ||
      fsync(descriptor) != 0) {
    return make_file_error(ErrorCode::kInternal, "append to");
  }
  return {};
}

}  // namespace twinstore
