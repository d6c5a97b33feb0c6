#include "storage/value_reference.h"

#include "storage/disk_store.h"
#include "storage/encoding.h"
#include "storage/log_format.h"

namespace twinstore {
namespace {

// No cell of disk format 2 starts with it: there, the first 8 bytes are a timestamp.
constexpr std::string_view kReferencePrefix = "\xff\xff\xff\xff\xff\xff\xff\xff";

// Set in the stored file number of an extent that ends with a version.
constexpr uint64_t kVersionFlag = uint64_t{1} << 63;

ValueExtent read_extent(ByteReader& reader) {
  ValueExtent extent{reader.read_integer<ValueFileNumber>(), reader.read_integer<uint64_t>(),
                     reader.read_integer<uint32_t>(), reader.read_integer<uint64_t>()};
  if ((extent.file & kVersionFlag) != 0) extent.version = reader.read_integer<uint64_t>();
  extent.file &= ~kVersionFlag;
  return extent;
}

std::string encode_summary(const CellHead& head, uint64_t checksum) {
  return std::string(head.get_bytes()) + encode_integer(head.cell_size) + encode_integer(checksum);
}

}  // namespace

bool is_large_value(std::string_view key, std::string_view value) {
  return (value.size() >= kMinLargeValueBytes || value.starts_with(kReferencePrefix)) &&
         !key.starts_with(kExpiringKeyPrefix);
}

std::string encode_extent(const ValueExtent& extent) {
  std::string bytes;
  append_integer(bytes, extent.file | (extent.version ? kVersionFlag : 0));
  append_integer(bytes, extent.offset);
  append_integer(bytes, extent.size);
  append_integer(bytes, extent.checksum);
  if (extent.version) append_integer(bytes, *extent.version);
  return bytes;
}

ValueExtent decode_extent(std::string_view bytes) {
  ByteReader reader(bytes);
  return read_extent(reader);
}

std::string encode_reference(const ValueExtent& extent, std::string_view value) {
  return std::string(kReferencePrefix)
      .append(encode_extent(extent))
      .append(value.substr(0, CellHead::kMaxBytes));
}

std::optional<ValueReference> find_reference(std::string_view key, std::string_view stored) {
  if (!stored.starts_with(kReferencePrefix) || key.starts_with(kExpiringKeyPrefix)) return std::nullopt;
  ByteReader reader(stored.substr(kReferencePrefix.size()));
  ValueReference reference{.extent = read_extent(reader), .head = make_cell_head(reader.get_remainder())};
  reference.head.cell_size = reference.extent.size;
  return reference;
}

std::string make_placeholder(const ValueReference& reference) {
  return encode_reference({.size = reference.extent.size, .checksum = reference.extent.checksum},
                          reference.head.get_bytes());
}

std::optional<ValueReference> find_placeholder(std::string_view cell) {
  const std::optional<ValueReference> reference = find_reference({}, cell);
  return reference && cell == make_placeholder(*reference) ? reference : std::nullopt;
}

uint64_t compute_cell_checksum(std::string_view key, std::string_view stored) {
  const std::optional<ValueReference> reference = find_reference(key, stored);
  return reference ? reference->extent.checksum : compute_checksum(stored);
}

void summarize_cell(std::string& cell) {
  if (cell.size() >= kMinLargeValueBytes) cell = encode_summary(make_cell_head(cell), compute_checksum(cell));
}

bool summarize_reference(std::string_view key, std::string& stored) {
  const std::optional<ValueReference> reference = find_reference(key, stored);
  if (!reference || reference->extent.size < kMinLargeValueBytes) return false;
  stored = encode_summary(reference->head, reference->extent.checksum);
  return true;
}

}  // namespace twinstore
