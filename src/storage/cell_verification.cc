#include "storage/cell_verification.h"

#include <algorithm>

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

}  // namespace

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
  for (const CellFile& file : database.list_tables()) TWINSTORE_TRY_IO(verify_table(database, file));
  // A block that was damaged in memory, before it was written, has a matching file checksum.
  TWINSTORE_TRY_IO(database.verify_blocks());
  for (const auto& [space, sizes] : database.get_values().list_files())
    TWINSTORE_TRY_IO(verify_values(database, space, std::nullopt));
  return {};
}

}  // namespace twinstore
