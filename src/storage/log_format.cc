#include "storage/log_format.h"

#include <xxhash.h>

#include <algorithm>

#include "storage/encoding.h"

namespace twinstore {
namespace {

constexpr std::string_view kSegmentMagic = "TWINSEGM";
constexpr std::string_view kFrameMagic = "TWFR";
constexpr size_t kCheckedHeaderBytes = kFrameHeaderBytes - sizeof(uint64_t);

bool decode_frame(std::string_view data, uint64_t salt, uint64_t offset, LogFrame& frame) {
  ByteReader reader(data);
  reader.read_bytes(kFrameMagic.size());
  const auto body_size = reader.read_integer<uint32_t>();
  frame.sequence = reader.read_integer<uint64_t>();
  const auto body_checksum = reader.read_integer<uint64_t>();
  const auto header_checksum = reader.read_integer<uint64_t>();
  const std::string_view body = reader.read_bytes(body_size);
  if (!reader.is_valid() ||
      header_checksum != compute_checksum(data.substr(0, kCheckedHeaderBytes), salt + offset) ||
      body_checksum != compute_checksum(body)) {
    return false;
  }
  frame.end_offset = offset + kFrameHeaderBytes + body_size;
  return decode_records(body, frame.records);
}

}  // namespace

uint64_t compute_checksum(std::string_view data, uint64_t seed) {
  return XXH3_64bits_withSeed(data.data(), data.size(), seed);
}

std::string encode_envelope(std::string_view magic, std::string_view body) {
  std::string output(magic);
  append_integer(output, kDiskFormatVersion);
  append_sized_bytes(output, body);
  append_integer(output, compute_checksum(output));
  return output;
}

Result<std::string_view> decode_envelope(std::string_view magic, std::string_view data) {
  ByteReader reader(data);
  const bool has_magic = reader.read_bytes(magic.size()) == magic;
  const auto version = reader.read_integer<uint32_t>();
  const std::string_view body = reader.read_sized_bytes();
  const uint64_t checksum = compute_checksum(data.substr(0, data.size() - reader.get_remainder().size()));
  if (reader.read_integer<uint64_t>() != checksum || !has_magic || !reader.is_valid()) {
    return make_error(ErrorCode::kDataLoss, "checksum mismatch");
  }
  if (version < kOldestDiskFormatVersion || version > kDiskFormatVersion) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "disk format version is {}; this build reads versions {} to {}", version,
                      kOldestDiskFormatVersion, kDiskFormatVersion);
  }
  return body;
}

uint32_t get_envelope_version(std::string_view data) {
  return ByteReader(data.substr(kSegmentMagic.size())).read_integer<uint32_t>();
}

std::string encode_segment_header(SegmentId segment, uint64_t salt) {
  std::string body;
  append_integer(body, segment);
  append_integer(body, salt);
  return encode_envelope(kSegmentMagic, body);
}

Result<uint64_t> decode_segment_salt(SegmentId segment, std::string_view data) {
  return decode_envelope(kSegmentMagic, data).and_then([&](std::string_view body) -> Result<uint64_t> {
    ByteReader reader(body);
    const auto stored_id = reader.read_integer<SegmentId>();
    if (stored_id != segment) return make_error(ErrorCode::kDataLoss, "header names segment {}", stored_id);
    return reader.read_integer<uint64_t>();
  });
}

size_t get_frame_size(std::span<const LogRecord> records) {
  size_t size = kFrameHeaderBytes;
  for (const LogRecord& record : records) size += kRecordHeaderBytes + record.payload.size();
  return size;
}

void encode_frame(char* output, uint64_t salt, uint64_t offset, uint64_t sequence,
                  std::span<const LogRecord> records) {
  char* cursor = output + kFrameHeaderBytes;
  for (const LogRecord& record : records) {
    cursor = store_integer(cursor, static_cast<uint8_t>(record.type));
    cursor = store_integer(cursor, record.volume);
    cursor = store_integer(cursor, record.epoch);
    cursor = store_integer(cursor, record.index);
    cursor = store_integer<uint32_t>(cursor, record.payload.size());
    cursor = std::ranges::copy(record.payload, cursor).out;
  }
  const std::string_view body(output + kFrameHeaderBytes, cursor);
  TWINSTORE_CHECK(body.size() <= UINT32_MAX);
  cursor = std::ranges::copy(kFrameMagic, output).out;
  cursor = store_integer<uint32_t>(cursor, body.size());
  cursor = store_integer(cursor, sequence);
  cursor = store_integer(cursor, compute_checksum(body));
  store_integer(cursor, compute_checksum({output, kCheckedHeaderBytes}, salt + offset));
}

bool decode_records(std::string_view data, std::vector<LogRecord>& records) {
  records.clear();
  ByteReader reader(data);
  while (!reader.get_remainder().empty()) {
    const LogRecord record{.type = static_cast<RecordType>(reader.read_integer<uint8_t>()),
                           .volume = reader.read_integer<VolumeId>(),
                           .epoch = reader.read_integer<Epoch>(),
                           .index = reader.read_integer<LogIndex>(),
                           .payload = reader.read_sized_bytes()};
    if (record.type < RecordType::kEntry || record.type > RecordType::kRemoval) return false;
    records.push_back(record);
  }
  return reader.is_valid();
}

void scan_frames(std::string_view data, uint64_t salt, uint64_t offset,
                 absl::FunctionRef<void(const LogFrame&)> visit) {
  LogFrame frame;
  for (size_t position = 0; (position = data.find(kFrameMagic, position)) != std::string_view::npos;) {
    if (decode_frame(data.substr(position), salt, offset + position, frame)) {
      visit(frame);
      position = frame.end_offset - offset;
    } else {
      ++position;
    }
  }
}

}  // namespace twinstore
