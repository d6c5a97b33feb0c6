#include "storage/cell_export.h"

#include "storage/cell_chunk.h"
#include "storage/cell_iterator.h"

namespace twinstore {

Result<ExportedCells> export_cells(CellDatabase& database, const CellExport& request) {
  const ReadPins::Pin pin(database.get_read_pins());
  CellIterator iterator =
      database.create_iterator(get_space_range(kCellKeyTag, request.space, request.start_key));
  ValueReader reader(database.get_values().get_directory(), request.space);
  ChunkWriter writer(request.compresses, request.max_bytes);
  ExportedCells result;
  for (size_t read_bytes = 0; iterator.is_valid() && read_bytes < request.max_bytes; iterator.advance()) {
    const std::string_view key = iterator.get_key().substr(kCellKeyPrefixBytes);
    const std::string_view stored = iterator.get_value();
    const std::optional<ValueReference> reference = find_reference(key, stored);
    read_bytes += kCellKeyPrefixBytes + key.size();
    if (request.omits_cell(reference ? reference->head.get_bytes() : stored)) {
      read_bytes += stored.size();
      continue;
    }
    const size_t value_bytes = reference ? reference->extent.size : stored.size();
    read_bytes += value_bytes;
    result.cell_bytes += key.size() + value_bytes;
    if (!reference) {
      writer.add_cell(key, stored);
      continue;
    }
    const Result<std::string_view> value = reader.read_uncached(reference->extent);
    TWINSTORE_TRY_IO(database.check_result(value));
    writer.add_large_cell(key, *value, reference->extent.checksum);
  }
  TWINSTORE_TRY_IO(database.check_status(iterator.get_status()));
  result.is_last = !iterator.is_valid();
  if (!result.is_last) {
    result.next_key = iterator.get_key().substr(kCellKeyPrefixBytes);
    result.remaining_bytes = database.estimate_space_bytes(request.space, result.next_key);
  }
  result.bytes = writer.finish({request.start_key, result.next_key, result.is_last});
  return result;
}

}  // namespace twinstore
