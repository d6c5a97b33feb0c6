#include "storage/cell_verification.h"

#include <algorithm>
#include <bit>
#include <boost/crc.hpp>
#include <boost/endian/conversion.hpp>

#include "storage/segment_reader.h"

namespace twinstore {
namespace {

// Puts the value files after RocksDB's, which has its own numbers.
constexpr uint64_t kValueNumberBase = uint64_t{1} << 62;

// Checks the live values of one file, or of all. The bytes between them may be holes.
Result<> verify_values(CellDatabase& database, CellSpace space, std::optional<ValueFileNumber> number) {
  const ReadPins::Pin pin(database.get_read_pins());
  Result<ValueIndexSummary> summary = database.read_value_index(space);
  TWINSTORE_TRY_IO(summary);
  std::ranges::sort(summary->extents);
  ValueReader reader(database.get_values().get_directory(), space);
  for (const ValueExtent& extent : summary->extents) {
    if (extent.file == number.value_or(extent.file)) TWINSTORE_TRY_IO(reader.read_uncached(extent));
  }
  return {};
}

Result<> verify_table(CellDatabase& database, const CellFile& file) {
  Result<> result = verify_file_checksum(database.get_values().get_directory().disk, file);
  if (result || result.error().code != ErrorCode::kNotFound) return result;
  if (!std::ranges::binary_search(database.list_tables(), file.number, {}, &CellFile::number)) return {};
  return make_error(ErrorCode::kDataLoss, "{}", result.error().message);
}

// RocksDB's log format: blocks of records, each with a masked CRC-32C, a length, a type and a payload.
bool has_intact_records(std::string_view log) {
  constexpr size_t kLogBlockBytes = 32768;
  constexpr size_t kHeaderBytes = 7;
  for (size_t offset = 0; offset < log.size();) {
    if (const size_t rest = kLogBlockBytes - offset % kLogBlockBytes; rest < kHeaderBytes) offset += rest;
    if (offset + kHeaderBytes > log.size()) return false;
    const auto* header = reinterpret_cast<const unsigned char*>(&log[offset]);
    const size_t length = boost::endian::load_little_u16(header + 4);
    offset += kHeaderBytes + length;
    if (offset > log.size()) return false;
    boost::crc_optimal<32, 0x1edc6f41, UINT32_MAX, UINT32_MAX, true, true> crc;
    crc.process_bytes(header + kHeaderBytes - 1, length + 1);
    if (std::rotr<uint32_t>(crc.checksum(), 15) + 0xa282ead8U != boost::endian::load_little_u32(header))
      return false;
  }
  return true;
}

Result<> verify_manifest_files(CellDatabase& database, const CellFile& manifest) {
  Disk& disk = database.get_values().get_directory().disk;
  const Result<std::string> current = read_whole_file(disk, database.get_directory() + "/CURRENT");
  TWINSTORE_TRY_IO(current);
  const std::string path = database.get_directory() + '/' + current->substr(0, current->size() - 1);
  if (!current->starts_with("MANIFEST-") || !current->ends_with('\n'))
    return make_error(ErrorCode::kDataLoss, "{}/CURRENT names no MANIFEST", database.get_directory());
  const Result<std::string> log = read_whole_file(disk, path);
  TWINSTORE_TRY_IO(log);
  // CURRENT names a new MANIFEST shortly before the database does.
  if (path != manifest.path ||
      (log->size() >= manifest.size && has_intact_records({log->data(), manifest.size})))
    return {};
  return make_error(ErrorCode::kDataLoss, "{} is truncated or fails its checksum", path);
}

}  // namespace

Result<> verify_cell_manifest(CellDatabase& database) {
  const Result<CellFile> manifest = database.find_manifest();
  TWINSTORE_TRY_IO(manifest);
  Result<> result = verify_manifest_files(database, *manifest);
  if (!result && result.error().code == ErrorCode::kNotFound) {
    if (database.find_manifest().value_or(*manifest).path != manifest->path) return {};
    result.error().code = ErrorCode::kDataLoss;
  }
  return database.check_result(result);
}

std::vector<CellFile> list_cell_files(CellDatabase& database) {
  std::vector<CellFile> files = database.list_tables();
  for (const auto& [space, sizes] : database.get_values().list_files()) {
    for (const auto& [number, size] : sizes) {
      files.push_back({.number = kValueNumberBase + number,
                       .path = database.get_values().get_directory().get_file_path(space, number),
                       .size = size,
                       .value_space = space});
    }
  }
  std::ranges::sort(files, {}, &CellFile::number);
  return files;
}

Result<> verify_cell_file(CellDatabase& database, const CellFile& file) {
  return database.check_result(
      file.value_space ? verify_values(database, *file.value_space, file.number - kValueNumberBase)
                       : verify_table(database, file));
}

Result<> verify_all_cells(CellDatabase& database) {
  // A block that was damaged in memory, before it was written, has a matching file checksum. Blocks are
  // verified first, because their errors have an offset, which tells repeated damage from two transient
  // faults.
  TWINSTORE_TRY_IO(database.verify_blocks());
  for (const CellFile& file : database.list_tables()) TWINSTORE_TRY_IO(verify_table(database, file));
  for (const auto& [space, sizes] : database.get_values().list_files())
    TWINSTORE_TRY_IO(verify_values(database, space, std::nullopt));
  return {};
}

}  // namespace twinstore
