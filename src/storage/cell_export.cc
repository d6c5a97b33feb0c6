#include "storage/cell_export.h"

#include "disk/cpu_sharing.h"
#include "storage/cell_chunk.h"

namespace twinstore {
namespace {

// Bounds the number of tiny cells in a chunk.
constexpr size_t kCellOverheadBytes = 9;
// A large value that the receiver has counts with this fraction of its size. Neither side reads it, but
// the receiver fetches it after all if its base turns out to differ.
constexpr size_t kBaseValueDivisor = 8;

// Copies drop their expired cells at different times, so a base may lack one that the source still has.
bool is_expired(std::string_view key, std::string_view cell, Timestamp expiry_timestamp) {
  ByteReader reader(cell);
  return key.starts_with(kExpiringKeyPrefix) && reader.read_integer<uint64_t>() < expiry_timestamp &&
         reader.is_valid();
}

}  // namespace

Result<ExportedCells> export_cells(CellDatabase& database, const CellExport& request,
                                   const CellSnapshot* snapshot) {
  const ReadPins::Pin pin(database.get_read_pins(), request.space);
  std::unique_ptr<RowCursor> cursor =
      database.resume_cursor(request.space, get_tag_range(kCellKeyTag, request.start_key), snapshot);
  const Timestamp expiry_timestamp = database.get_expiry_timestamp();
  ValueReader reader(database.get_values().get_directory(), request.space);
  ChunkWriter writer(request.compresses, request.max_bytes);
  ExportedCells result;
  const DamagedValueSet& damage = database.get_values().get_damage();
  bool has_pending_repair = false;
  for (size_t read_bytes = 0; cursor->is_valid() && read_bytes < request.max_bytes; cursor->advance()) {
    share_cpu();
    const std::string_view key = cursor->get_cell_key();
    const std::string_view stored = cursor->get_value();
    const std::optional<ValueReference> reference = find_reference(key, stored);
    const std::string_view head = reference ? reference->head.get_bytes() : stored;
    read_bytes += kCellOverheadBytes + key.size();
    if (request.omits_cell(head) || is_expired(key, head, expiry_timestamp)) {
      read_bytes += stored.size();
      continue;
    }
    if (request.expects_in_base(head)) {
      read_bytes += reference ? reference->extent.size / kBaseValueDivisor : stored.size();
      writer.add_base_cell(key, compute_cell_checksum(key, stored));
      continue;
    }
    const size_t value_bytes = reference ? reference->extent.size : stored.size();
    read_bytes += value_bytes;
    result.cell_bytes += key.size() + value_bytes;
    if (!reference) {
      writer.add_cell(key, stored);
      continue;
    }
    TWINSTORE_TRY_IO(database.visit_value(reader, key, *reference, [&](std::string_view value) -> Result<> {
      // The placeholder could replace the only intact value, or make the copy that has it look surplus.
      if (find_placeholder(value) && !damage.is_value_lost(request.space.volume, std::string(key)))
        has_pending_repair = true;
      writer.add_large_cell(key, value, reference->extent.checksum);
      return {};
    }));
  }
  TWINSTORE_TRY_IO(database.check_result(cursor->get_status()));
  if (has_pending_repair) return ExportedCells();
  result.is_last = !cursor->is_valid();
  if (!result.is_last) {
    result.next_key = cursor->get_cell_key();
    result.remaining_bytes = database.estimate_space_bytes(request.space, result.next_key);
    CellDatabase::park_cursor(request.space, get_tag_range(kCellKeyTag, result.next_key), snapshot,
                              std::move(cursor));
  }
  result.bytes = writer.finish({request.start_key, result.next_key, result.is_last});
  return result;
}

}  // namespace twinstore
