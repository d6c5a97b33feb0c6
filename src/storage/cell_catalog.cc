#include "storage/cell_catalog.h"

#include <array>

#include "storage/log_format.h"
#include "storage/segment_reader.h"

namespace twinstore {
namespace {

constexpr std::string_view kCatalogMagic = "TWINCATL";
// In the order in which they are written.
constexpr std::array kFileNames = {"/catalog-1", "/catalog-2"};

CellCatalog decode_body(std::string_view body) {
  ByteReader reader(body);
  CellCatalog catalog{.sequence = reader.read_integer<uint64_t>()};
  if (const auto sequence = reader.read_integer<uint64_t>(); sequence != UINT64_MAX)
    catalog.shared_sequence = sequence;
  while (!reader.get_remainder().empty()) {
    const CellSpace space{reader.read_integer<VolumeId>(), reader.read_integer<uint32_t>()};
    catalog.generations[space] = {reader.read_integer<uint64_t>(), reader.read_integer<uint8_t>() != 0};
  }
  return catalog;
}

Result<CellCatalog> read_copy(Disk& disk, const std::string& path) {
  return read_whole_file(disk, path)
      .and_then([](const std::string& data) { return decode_envelope(kCatalogMagic, data).map(decode_body); })
      .map_error(
          [&](const Error& error) { return Error{error.code, fmt::format("{}: {}", path, error.message)}; });
}

}  // namespace

Result<CellCatalog> read_cell_catalog(Disk& disk, const std::string& directory) {
  std::optional<Error> error;
  for (const char* name : kFileNames) {
    Result<CellCatalog> catalog = read_copy(disk, directory + name);
    if (catalog ||
        (catalog.error().code != ErrorCode::kNotFound && catalog.error().code != ErrorCode::kDataLoss))
      return catalog;
    if (!error || error->code == ErrorCode::kNotFound) error = catalog.error();
  }
  return tl::unexpected(error.value());
}

Result<> write_cell_catalog(Disk& disk, const std::string& directory, const CellCatalog& catalog) {
  std::string body;
  append_integer(body, catalog.sequence);
  append_integer(body, catalog.shared_sequence.value_or(UINT64_MAX));
  for (const auto& [space, entry] : catalog.generations) {
    append_integer(body, space.volume);
    append_integer(body, space.generation);
    append_integer(body, entry.directory_number);
    append_integer<uint8_t>(body, entry.has_directory ? 1 : 0);
  }
  for (const char* name : kFileNames)
    TWINSTORE_TRY_IO(disk.replace_file(directory + name, encode_envelope(kCatalogMagic, body)));
  return {};
}

Result<> verify_cell_catalog(Disk& disk, const std::string& directory) {
  for (const char* name : kFileNames) {
    Result<CellCatalog> catalog = read_copy(disk, directory + name);
    if (!catalog && catalog.error().code == ErrorCode::kNotFound) catalog.error().code = ErrorCode::kDataLoss;
    TWINSTORE_TRY_IO(catalog);
  }
  return {};
}

}  // namespace twinstore
