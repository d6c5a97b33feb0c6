#include "storage/cell_verification.h"

#include <algorithm>
#include <bit>
#include <boost/crc.hpp>
#include <boost/endian/conversion.hpp>

#include "storage/generation_set.h"
#include "storage/segment_reader.h"

namespace twinstore {
namespace {

// A file's number on the disk is that of its generation's directory, a bit for outcome files, and its own
// number. Value files have their own numbers, and come last.
constexpr int kDirectoryNumberShift = 32;
constexpr uint64_t kOutcomeNumberBase = uint64_t{1} << 31;
constexpr uint64_t kValueNumberBase = uint64_t{1} << 62;

// Checks the live values of one file, or of all. The bytes between them may be holes.
Result<std::set<ValueExtent>> verify_values(CellDatabase& database, CellSpace space, RowCursor& index,
                                            std::optional<ValueFileNumber> number) {
  Result<ValueIndexSummary> summary = summarize_value_index(index);
  TWINSTORE_TRY_IO(summary);
  std::erase_if(summary->extents,
                [&](const ValueExtent& extent) { return extent.file != number.value_or(extent.file); });
  std::ranges::sort(summary->extents);
  std::set<ValueExtent> suspects;
  return find_suspect_extents(database, space, summary->extents, suspects).map([&] { return suspects; });
}

// Each value has a reader of its own, so that no failed read ahead counts against it.
Result<std::vector<ValueFinding>> reread_values(CellDatabase& database, CellSpace space, RowCursor& index,
                                                const std::set<ValueExtent>& suspects) {
  std::vector<ValueFinding> findings;
  for (; !suspects.empty() && index.is_valid(); index.advance()) {
    const ValueExtent extent = decode_extent(index.get_value());
    if (!suspects.contains(extent)) continue;
    ValueReader reader(database.get_values().get_directory(), space);
    const Result<std::string_view> value = reader.read_uncached(extent);
    if (value) continue;
    if (value.error().code != ErrorCode::kDataLoss) return tl::unexpected(value.error());
    findings.push_back({space.volume, std::string(index.get_cell_key()), extent, value.error().message});
  }
  return index.get_status().map([&] { return std::move(findings); });
}

std::vector<CellFile> list_generation_files(const Generation& generation) {
  const std::shared_ptr<const GenerationView> view = generation.get_view();
  std::vector<CellFile> files =
      view->tables != nullptr ? view->tables->list_tables() : std::vector<CellFile>();
  for (const auto& file : *view->outcome_files) {
    const OutcomeFileInfo& info = file->get_info();
    files.push_back({kOutcomeNumberBase + info.number, file->get_path(), info.size, info.checksum});
  }
  for (CellFile& file : files) file.number += generation.get_id().directory_number << kDirectoryNumberShift;
  return files;
}

Result<> convert_missing_file(Result<> result) {
  if (!result && result.error().code == ErrorCode::kNotFound) result.error().code = ErrorCode::kDataLoss;
  return result;
}

Result<> verify_table(CellDatabase& database, const CellFile& file) {
  Result<> result = verify_file_checksum(database.get_context().disk, file);
  if (result || result.error().code != ErrorCode::kNotFound) return result;
  for (const std::shared_ptr<Generation>& generation : database.get_generations().list_generations()) {
    if (generation->get_id().directory_number == file.number >> kDirectoryNumberShift &&
        std::ranges::count(list_generation_files(*generation), file.path, &CellFile::path) != 0)
      return convert_missing_file(result);
  }
  return {};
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

Result<> verify_manifest_files(Disk& disk, const std::string& directory, const CellFile& manifest) {
  const Result<std::string> current = read_whole_file(disk, directory + "/CURRENT");
  TWINSTORE_TRY_IO(current);
  const std::string path = directory + '/' + current->substr(0, current->size() - 1);
  if (!current->starts_with("MANIFEST-") || !current->ends_with('\n'))
    return make_error(ErrorCode::kDataLoss, "{}/CURRENT names no MANIFEST", directory);
  const Result<std::string> log = read_whole_file(disk, path);
  TWINSTORE_TRY_IO(log);
  // CURRENT names a new MANIFEST shortly before the database does.
  if (path != manifest.path ||
      (log->size() >= manifest.size && has_intact_records({log->data(), manifest.size})))
    return {};
  return make_error(ErrorCode::kDataLoss, "{} is truncated or fails its checksum", path);
}

Result<> verify_table_manifest(Disk& disk, TableSet& tables) {
  const Result<CellFile> manifest = tables.find_manifest();
  TWINSTORE_TRY_IO(manifest);
  const Result<> result = verify_manifest_files(disk, tables.get_directory(), *manifest);
  const bool is_replaced = !result && result.error().code == ErrorCode::kNotFound &&
                           tables.find_manifest().value_or(*manifest).path != manifest->path;
  return is_replaced ? Result<>() : convert_missing_file(result);
}

}  // namespace

Result<> verify_cell_manifest(CellDatabase& database) {
  CellContext& context = database.get_context();
  // A damaged copy needs no verification of other files: the next open rewrites it.
  TWINSTORE_TRY_IO(verify_cell_catalog(context.disk, context.directory));
  for (const std::shared_ptr<Generation>& generation : database.get_generations().list_generations()) {
    if (!generation->is_stored()) continue;
    TWINSTORE_TRY_IO(
        database.check_result(read_generation_state(context.disk, generation->get_state_path())));
    if (TableSet* tables = generation->get_view()->tables)
      TWINSTORE_TRY_IO(database.check_result(verify_table_manifest(context.disk, *tables)));
  }
  return {};
}

std::vector<CellFile> list_cell_files(CellDatabase& database) {
  std::vector<CellFile> files;
  for (const std::shared_ptr<Generation>& generation : database.get_generations().list_generations())
    std::ranges::move(list_generation_files(*generation), std::back_inserter(files));
  for (const auto& [space, sizes] : database.get_values().list_files()) {
    for (const auto& [number, size] : sizes) {
      files.push_back({.number = kValueNumberBase + number,
                       .path = database.get_values().get_directory().get_file_path(space, number),
                       .size = size});
    }
  }
  std::ranges::sort(files, {}, &CellFile::number);
  files.erase(std::ranges::unique(files, {}, &CellFile::number).begin(), files.end());
  return files;
}

Result<> verify_cell_file(CellDatabase& database, const CellFile& file) {
  if (file.number < kValueNumberBase) return database.check_result(verify_table(database, file));
  const ValueFileNumber number = file.number - kValueNumberBase;
  for (const CellSpace space : database.get_values().list_file_spaces(number))
    TWINSTORE_TRY_IO(verify_value_file(database, space, number));
  return {};
}

Result<> find_suspect_extents(CellDatabase& database, CellSpace space, std::span<const ValueExtent> extents,
                              std::set<ValueExtent>& suspects) {
  ValueReader reader(database.get_values().get_directory(), space);
  for (const ValueExtent& extent : extents) {
    const Result<std::string_view> value = reader.read_uncached(extent);
    if (value) continue;
    if (value.error().code != ErrorCode::kDataLoss) return tl::unexpected(value.error());
    suspects.insert(extent);
  }
  return {};
}

Result<std::vector<ValueFinding>> confirm_value_damage(CellDatabase& database, CellSpace space,
                                                       const std::set<ValueExtent>& suspects) {
  const ReadPins::Pin pin(database.get_read_pins(), space);
  const auto findings =
      reread_values(database, space, *database.create_cursor(space, get_tag_range(kValueIndexTag)), suspects);
  TWINSTORE_TRY_IO(database.check_result(findings));
  std::vector<ValueFinding> confirmed;
  for (const ValueFinding& finding : *findings) {
    const Result<bool> is_damaged = database.record_finding(space, finding);
    TWINSTORE_TRY_IO(is_damaged);
    if (*is_damaged) confirmed.push_back(finding);
  }
  return confirmed;
}

Result<std::vector<ValueFinding>> verify_value_file(CellDatabase& database, CellSpace space,
                                                    ValueFileNumber number) {
  const auto suspects =
      verify_values(database, space, *database.create_cursor(space, get_tag_range(kValueIndexTag)), number);
  TWINSTORE_TRY_IO(database.check_result(suspects));
  return confirm_value_damage(database, space, *suspects);
}

Result<std::vector<ValueFinding>> verify_generation(CellDatabase& database, Generation& generation) {
  // A block that was damaged in memory, before it was written, has a matching file checksum. Blocks are
  // verified first, because their errors have an offset, which tells repeated damage from two transient
  // faults.
  const std::shared_ptr<const GenerationView> view = generation.get_view();
  if (view->tables != nullptr) TWINSTORE_TRY_IO(view->tables->verify_blocks());
  const auto read_rows = [](const std::unique_ptr<RowCursor>& cursor) {
    while (cursor->is_valid()) cursor->advance();
    return cursor->get_status();
  };
  if (view->base) TWINSTORE_TRY_IO(read_rows(view->base->create_cursor(get_data_range())));
  for (const auto& file : *view->outcome_files)
    TWINSTORE_TRY_IO(read_rows(file->create_cursor(get_data_range())));
  for (const CellFile& file : list_generation_files(generation))
    TWINSTORE_TRY_IO(convert_missing_file(verify_file_checksum(database.get_context().disk, file)));
  const CellSpace space = generation.get_id().space;
  const auto open_index = [&] { return generation.create_cursor(get_tag_range(kValueIndexTag)); };
  return verify_values(database, space, *open_index(), std::nullopt).and_then([&](const auto& suspects) {
    return reread_values(database, space, *open_index(), suspects);
  });
}

Result<ValueIndexSummary> summarize_value_index(RowCursor& cursor) {
  ValueIndexSummary summary;
  for (; cursor.is_valid(); cursor.advance())
    summary.add_entry(cursor.get_cell_key(), decode_extent(cursor.get_value()));
  TWINSTORE_TRY_IO(cursor.get_status());
  return summary;
}

}  // namespace twinstore
