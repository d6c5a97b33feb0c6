#include "disk/table_properties_verifier.h"

#include <google/protobuf/io/coded_stream.h>
#include <xxhash.h>

#include <boost/endian/conversion.hpp>

namespace twinstore {
namespace {

using BlockHandle = TablePropertiesVerifier::BlockHandle;

// The checksum type (1), the handles of the metaindex and the index (40), a version (4) and a magic (8).
constexpr uint64_t kFooterBytes = 53;
constexpr size_t kVersionOffset = 41;
// Of the tables of every release.
constexpr uint32_t kTableVersion = 5;
// The compression type (1) and the checksum (4).
constexpr uint64_t kTrailerBytes = 5;
// A metaindex stores each key whole, directly before its handle.
constexpr std::string_view kPropertiesKey = "rocksdb.properties";

std::optional<BlockHandle> decode_handle(std::string_view bytes) {
  google::protobuf::io::CodedInputStream stream(reinterpret_cast<const uint8_t*>(bytes.data()),
                                                static_cast<int>(bytes.size()));
  BlockHandle handle;
  if (!stream.ReadVarint64(&handle.offset) || !stream.ReadVarint64(&handle.size)) return std::nullopt;
  return handle;
}

// Returns the block with its trailer, if all of it is among the `bytes` that were read at `offset`.
std::optional<std::string_view> find_block(std::optional<BlockHandle> handle, uint64_t offset,
                                           std::string_view bytes) {
  if (!handle || handle->offset < offset || handle->offset - offset > bytes.size()) return std::nullopt;
  bytes.remove_prefix(handle->offset - offset);
  if (bytes.size() < kTrailerBytes || bytes.size() - kTrailerBytes < handle->size) return std::nullopt;
  return bytes.substr(0, handle->size + kTrailerBytes);
}

// rocksdb::kXXH3, which every release has used.
bool has_valid_checksum(std::string_view block) {
  constexpr uint32_t kCompressionTypeFactor = 0x6b9083d9;
  const size_t size = block.size() - kTrailerBytes;
  const auto* trailer = reinterpret_cast<const unsigned char*>(&block[size]);
  const auto hash = static_cast<uint32_t>(XXH3_64bits(block.data(), size));
  return (hash ^ (trailer[0] * kCompressionTypeFactor)) == boost::endian::load_little_u32(trailer + 1);
}

}  // namespace

Result<> TablePropertiesVerifier::verify_read(uint64_t offset, std::string_view bytes) {
  if (is_verified_) return {};
  const std::lock_guard lock(mutex_);
  if (bytes.size() >= kFooterBytes && offset + bytes.size() == table_size_) {
    const std::string_view footer = bytes.substr(bytes.size() - kFooterBytes);
    // No checksum covers it, and with version 1 the decompression of an intact block fails an assertion.
    if (boost::endian::load_little_u32(reinterpret_cast<const unsigned char*>(&footer[kVersionOffset])) !=
        kTableVersion)
      return make_error(ErrorCode::kDataLoss, "the footer's format version is not {}", kTableVersion);
    metaindex_ = decode_handle(footer.substr(1));
  }
  // RocksDB itself refuses other damage to the footer, and a damaged metaindex.
  if (const auto block = find_block(metaindex_, offset, bytes); block && has_valid_checksum(*block)) {
    if (const size_t position = block->find(kPropertiesKey); position != std::string_view::npos)
      properties_ = decode_handle(block->substr(position + kPropertiesKey.size()));
  }
  const auto block = find_block(properties_, offset, bytes);
  if (!block) return {};
  if (!has_valid_checksum(*block))
    return make_error(ErrorCode::kDataLoss, "the properties block at offset {} fails its checksum",
                      properties_->offset);
  is_verified_ = true;
  return {};
}

}  // namespace twinstore
