#include "storage/cell_chunk.h"

#include <zstd.h>

#include <array>
#include <memory>

#include "common/check.h"
#include "disk/cpu_sharing.h"
#include "disk/disk.h"
#include "storage/encoding.h"
#include "storage/log_format.h"
#include "storage/value_reference.h"

namespace twinstore {
namespace {

constexpr int kCompressionLevel = 1;
// Compressed as one block, which takes about 100 us.
constexpr size_t kBlockInputBytes = size_t{32} << 10;
constexpr size_t kSampleBytes = 1024;
// A value is compressed if its sample shrinks to this size.
constexpr size_t kMaxCompressedSampleBytes = kSampleBytes / 8 * 7;
// Set in a record's size field if the record holds the value's checksum instead of the value.
constexpr uint32_t kBypassFlag = uint32_t{1} << 31;
// The size of the bypassed values, of the stored records and of the records, and the checksum.
constexpr size_t kFooterBytes = 20;

ZSTD_CCtx* get_compressor() {
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> kContext(ZSTD_createCCtx(),
                                                                                   &ZSTD_freeCCtx);
  return kContext.get();
}

// Appends one frame to `output`.
void compress_records(std::string_view records, std::string& output) {
  ZSTD_CCtx* context = get_compressor();
  ZSTD_CCtx_reset(context, ZSTD_reset_session_and_parameters);
  ZSTD_CCtx_setParameter(context, ZSTD_c_compressionLevel, kCompressionLevel);
  ZSTD_CCtx_setPledgedSrcSize(context, records.size());
  std::string block(ZSTD_compressBound(kBlockInputBytes), '\0');
  while (!records.empty()) {
    share_cpu();
    const std::string_view input = records.substr(0, kBlockInputBytes);
    ZSTD_inBuffer source{input.data(), input.size(), 0};
    ZSTD_outBuffer target{block.data(), block.size(), 0};
    records.remove_prefix(source.size);
    TWINSTORE_CHECK(
        ZSTD_compressStream2(context, &target, &source, records.empty() ? ZSTD_e_end : ZSTD_e_flush) == 0);
    output.append(block.data(), target.pos);
  }
}

// Returns whether `frame` is whole, and fills exactly `records`.
bool decompress_records(std::string_view frame, std::span<char> records) {
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> kContext(ZSTD_createDCtx(),
                                                                                   &ZSTD_freeDCtx);
  ZSTD_DCtx_reset(kContext.get(), ZSTD_reset_session_only);
  ZSTD_inBuffer source{frame.data(), frame.size(), 0};
  ZSTD_outBuffer target{records.data(), records.size(), 0};
  for (size_t end = 0; end < frame.size();) {
    share_cpu();
    source.size = end = std::min(frame.size(), end + (kBlockInputBytes / 2));
    const size_t result = ZSTD_decompressStream(kContext.get(), &target, &source);
    if (ZSTD_isError(result) != 0) return false;
    if (result == 0) return source.pos == frame.size() && target.pos == records.size();
  }
  return false;
}

// Takes the sample from the middle, because a compressed image has a compressible header.
bool is_compressible(std::string_view value) {
  std::array<char, kMaxCompressedSampleBytes> output;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  const std::string_view sample = value.substr(value.size() / 2, kSampleBytes);
  return ZSTD_isError(ZSTD_compressCCtx(get_compressor(), output.data(), output.size(), sample.data(),
                                        sample.size(), kCompressionLevel)) == 0;
}

using Fingerprint = uint16_t;

uint64_t hash_cell(std::string_view key, uint64_t value_checksum) {
  return compute_checksum(key, value_checksum);
}

tl::unexpected<Error> make_damage_error(std::string_view part) {
  return make_error(ErrorCode::kDataLoss, "a chunk of cells has {}", part);
}

}  // namespace

void ChunkWriter::add_cell(std::string_view key, std::string_view value) {
  std::array<char, 2 * sizeof(uint32_t)> sizes{};
  store_integer<uint32_t>(store_integer<uint32_t>(sizes.data(), key.size()), value.size());
  if (records_.empty()) records_.reserve(expected_bytes_ + (expected_bytes_ / 8));
  records_.append(sizes.data(), sizes.size()).append(key).append(value);
}

void ChunkWriter::add_large_cell(std::string_view key, std::string_view value, uint64_t checksum) {
  if (find_placeholder(value)) {
    // Release 0.3.0 would store a placeholder as a record. It rejects the chunk for this checksum.
    checksum = ~compute_checksum(value);
  } else if (compresses_ && is_compressible(value)) {
    return add_cell(key, value);
  }
  if (chunk_.empty()) chunk_.reserve(expected_bytes_ + (expected_bytes_ / 8) + (2 * value.size()));
  chunk_ += value;
  append_integer<uint32_t>(records_, key.size());
  append_integer<uint32_t>(records_, value.size() | kBypassFlag);
  records_ += key;
  append_integer(records_, checksum);
}

void ChunkWriter::add_base_cell(std::string_view key, uint64_t checksum) {
  const uint64_t hash = hash_cell(key, checksum);
  append_integer(fingerprints_, static_cast<Fingerprint>(hash));
  base_digest_ += hash;
}

bool BaseMatcher::try_match_cell(std::string_view key, uint64_t checksum) {
  const uint64_t hash = hash_cell(key, checksum);
  ByteReader reader(fingerprints_);
  if (reader.read_integer<Fingerprint>() != static_cast<Fingerprint>(hash)) return false;
  fingerprints_ = reader.get_remainder();
  digest_ -= hash;
  return true;
}

std::string ChunkWriter::finish(const ChunkRange& range) {
  const size_t value_bytes = chunk_.size();
  const size_t record_bytes = compresses_ ? records_.size() : 0;
  if (record_bytes != 0) {
    chunk_.reserve(value_bytes + ZSTD_compressBound(record_bytes) + fingerprints_.size() +
                   range.start_key.size() + range.next_key.size() + (3 * kFooterBytes));
    compress_records(records_, chunk_);
  } else if (chunk_.empty()) {
    chunk_ = std::move(records_);
  } else {
    chunk_ += records_;
  }
  const size_t stored_bytes = chunk_.size() - value_bytes;
  append_sized_bytes(chunk_, fingerprints_);
  append_integer(chunk_, base_digest_);
  append_sized_bytes(chunk_, range.start_key);
  append_sized_bytes(chunk_, range.next_key);
  append_integer<uint8_t>(chunk_, range.is_last ? 1 : 0);
  for (const size_t size : {value_bytes, stored_bytes, record_bytes}) append_integer<uint32_t>(chunk_, size);
  append_integer(chunk_, compute_checksum(std::string_view(chunk_).substr(value_bytes)));
  return std::move(chunk_);
}

Result<ChunkReader> ChunkReader::open(std::string_view chunk) {
  if (chunk.size() < kFooterBytes) return make_damage_error("no footer");
  ByteReader footer(chunk.substr(chunk.size() - kFooterBytes));
  ByteReader body(chunk.substr(0, chunk.size() - sizeof(uint64_t)));
  ChunkReader reader;
  reader.bypassed_values_ = body.read_bytes(footer.read_integer<uint32_t>());
  const uint64_t checksum = compute_checksum(body.get_remainder());
  reader.stored_records_ = body.read_bytes(footer.read_integer<uint32_t>());
  reader.record_bytes_ = footer.read_integer<uint32_t>();
  if (footer.read_integer<uint64_t>() != checksum) return make_damage_error("a wrong checksum");
  reader.fingerprints_ = body.read_sized_bytes();
  reader.base_digest_ = body.read_integer<uint64_t>();
  reader.range_ = {std::string(body.read_sized_bytes()), std::string(body.read_sized_bytes()),
                   body.read_integer<uint8_t>() != 0};
  if (!body.is_valid()) return make_damage_error("no key range");
  return reader;
}

Result<> ChunkReader::read_cells(absl::FunctionRef<Result<>(const ChunkCell&)> visit) const {
  const auto buffer =
      std::make_unique_for_overwrite<char[]>(record_bytes_);  // NOLINT(modernize-avoid-c-arrays)
  if (record_bytes_ != 0 && !decompress_records(stored_records_, {buffer.get(), record_bytes_}))
    return make_damage_error("records that cannot be decompressed");
  ByteReader records(record_bytes_ == 0 ? stored_records_ : std::string_view(buffer.get(), record_bytes_));
  ByteReader values(bypassed_values_);
  std::optional<std::string_view> previous_key;
  while (!records.get_remainder().empty()) {
    const auto key_size = records.read_integer<uint32_t>();
    const auto value_size = records.read_integer<uint32_t>();
    ChunkCell cell{.key = records.read_bytes(key_size)};
    if ((value_size & kBypassFlag) == 0) {
      cell.value = records.read_bytes(value_size);
    } else {
      cell.value = values.read_bytes(value_size & ~kBypassFlag);
      cell.checksum = records.read_integer<uint64_t>();
      if (find_placeholder(cell.value)) cell.checksum = ~cell.checksum;
      if (compute_checksum(cell.value) != cell.checksum) return make_damage_error("a damaged value");
    }
    if (!records.is_valid()) return make_damage_error("a truncated record");
    if ((previous_key ? cell.key <= *previous_key : cell.key < range_.start_key) ||
        (!range_.is_last && cell.key >= range_.next_key)) {
      return make_damage_error("a key out of order");
    }
    previous_key = cell.key;
    TWINSTORE_TRY_IO(visit(cell));
  }
  return {};
}

}  // namespace twinstore
