#include "storage/segment_index.h"

#include "storage/encoding.h"
#include "storage/segment_reader.h"

namespace twinstore {
namespace {

constexpr std::string_view kIndexMagic = "TWININDX";
// An extent is read whole, so it ends with the record that reaches this size.
constexpr uint64_t kMaxExtentBytes = uint64_t{32} << 10;
// A rewrite must save at least this fraction of the bytes that it reads.
constexpr uint64_t kSegmentBytesPerSavedByte = 16;
constexpr size_t kEncodedExtentBytes = 44;
// The magic, the version and the size of the body.
constexpr size_t kEnvelopeHeadBytes = 16;
// With the salt, the end offset and the envelope's checksum.
constexpr size_t kEmptyIndexBytes = kEnvelopeHeadBytes + 24;

}  // namespace

void add_extents(std::vector<LogExtent>& extents, IndexScope scope, const char* frame, uint64_t offset,
                 std::span<const LogRecord> records) {
  const size_t old_count = extents.size();
  uint64_t record_end = offset + kFrameHeaderBytes;
  for (const LogRecord& record : records) {
    const auto size = static_cast<uint32_t>(kRecordHeaderBytes + record.payload.size());
    const uint64_t record_offset = std::exchange(record_end, record_end + size);
    if (record.type != RecordType::kEntry ||
        (scope == IndexScope::kRecordVolumes && is_commit_log(record.volume)))
      continue;
    LogExtent* last = extents.size() > old_count ? &extents.back() : nullptr;
    if (last != nullptr && last->offset + last->size == record_offset && last->size < kMaxExtentBytes &&
        last->volume == record.volume && last->run.epoch == record.epoch && last->run.last < record.index &&
        last->run.last + 1 == record.index) {
      last->run.last = record.index;
      last->size += size;
    } else {
      extents.push_back({record.volume, {record.epoch, record.index, record.index}, record_offset, size});
    }
  }
  for (LogExtent& extent : std::span(extents).subspan(old_count))
    extent.checksum = compute_checksum({frame + (extent.offset - offset), extent.size});
}

bool is_fragmented(std::span<const LogExtent> extents, uint64_t segment_bytes) {
  uint64_t extent_bytes = 0;
  for (const LogExtent& extent : extents) extent_bytes += extent.size;
  return extent_bytes < extents.size() * kMinMeanExtentBytes &&
         extents.size() * kBlockBytes > segment_bytes / kSegmentBytesPerSavedByte;
}

uint64_t get_segment_index_size(size_t extent_count) {
  return align_up(kEmptyIndexBytes + (extent_count * kEncodedExtentBytes));
}

std::string encode_segment_index(uint64_t salt, uint64_t end_offset, std::span<const LogExtent> extents) {
  std::string body = encode_integer(salt) + encode_integer(end_offset);
  for (const LogExtent& extent : extents) {
    append_integer(body, extent.volume);
    for (const uint64_t field : {extent.run.epoch, extent.run.first, extent.offset, extent.checksum})
      append_integer(body, field);
    append_integer<uint32_t>(body, extent.run.last - extent.run.first + 1);
    append_integer(body, extent.size);
  }
  std::string index = encode_envelope(kIndexMagic, body);
  TWINSTORE_CHECK(index.size() == kEmptyIndexBytes + (extents.size() * kEncodedExtentBytes));
  index.resize(align_up(index.size()));
  return index;
}

Result<std::optional<std::vector<LogExtent>>> read_segment_index(const DiskFile& file, uint64_t salt,
                                                                 uint64_t end_offset) {
  const uint64_t offset = align_up(end_offset);
  Result<std::string> data = read_frames(file, offset, offset + kBlockBytes);
  TWINSTORE_TRY_IO(data);
  // The salt comes first, because without an index these bytes may be a client's value.
  ByteReader head(*data);
  head.read_bytes(kEnvelopeHeadBytes - sizeof(uint32_t));
  const uint64_t index_end = offset + kEnvelopeHeadBytes + head.read_integer<uint32_t>() + sizeof(uint64_t);
  if (head.read_integer<uint64_t>() != salt || head.read_integer<uint64_t>() != end_offset)
    return std::nullopt;
  const Result<std::string> rest =
      read_frames(file, offset + kBlockBytes, std::min(index_end, file.get_size()));
  TWINSTORE_TRY_IO(rest);
  const Result<std::string_view> body = decode_envelope(kIndexMagic, *data += *rest);
  if (!body) return std::nullopt;

  ByteReader reader(*body);
  const auto read_field = [&] { return reader.read_integer<uint64_t>(); };
  reader.read_bytes(sizeof(salt) + sizeof(end_offset));
  std::vector<LogExtent> extents;
  while (!reader.get_remainder().empty()) {
    LogExtent extent{.volume = reader.read_integer<VolumeId>(),
                     .run = {read_field(), read_field()},
                     .offset = read_field(),
                     .checksum = read_field()};
    extent.run.last = extent.run.first + reader.read_integer<uint32_t>() - 1;
    extent.size = reader.read_integer<uint32_t>();
    extents.push_back(extent);
  }
  return extents;
}

}  // namespace twinstore
