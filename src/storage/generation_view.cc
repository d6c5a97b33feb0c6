#include "storage/generation_view.h"

#include "storage/log_format.h"

namespace twinstore {
namespace {

RowState copy_row(const Row& row, std::string& value) {
  if (!row.value) return RowState::kDeleted;
  value = *row.value;
  return RowState::kPresent;
}

Result<RowState> find_outcome(const OutcomeFiles& files, std::string_view key, uint64_t hash, bool allows_io,
                              std::string& value) {
  for (auto file = files.rbegin(); file != files.rend(); ++file) {
    if (allows_io) TWINSTORE_TRY_IO((*file)->load_filter());
    if (!(*file)->may_contain(hash)) continue;
    if (!allows_io) return RowState::kNeedsIo;
    if (Result<RowState> state = (*file)->find_row(key, value); state != RowState::kAbsent) return state;
  }
  return RowState::kAbsent;
}

uint64_t sum_file_bytes(const OutcomeFiles& files) {
  uint64_t bytes = 0;
  for (const auto& file : files) bytes += file->get_info().size;
  return bytes;
}

}  // namespace

Result<RowState> GenerationView::find_row(std::string_view key, bool allows_io, std::string& value) const {
  const uint64_t hash = compute_checksum(key.substr(1));
  for (auto run = runs.rbegin(); run != runs.rend(); ++run) {
    if (const std::optional<Row> row = (*run)->find_row(key, hash)) return copy_row(*row, value);
  }
  Result<RowState> state = RowState::kAbsent;
  if (is_expiring_row(key)) {
    state = find_outcome(*outcome_files, key, hash, allows_io, value);
  } else if (tables != nullptr) {
    state = tables->find_row(key, allows_io, value);
  }
  if (!state || *state != RowState::kAbsent || !base || key < base->get_start_key()) return state;
  if (!allows_io) return RowState::kNeedsIo;
  return base->find_row(key).map(
      [&](const CellValue& found) { return found ? copy_row({key, *found}, value) : RowState::kAbsent; });
}

RowCursors GenerationView::create_cursors(const EncodedKeyRange& range,
                                          const rocksdb::Snapshot* snapshot) const {
  RowCursors cursors;
  if (base) cursors.push_back(base->create_cursor(range));
  const EncodedKeyRange expiring = get_expiring_range();
  if (range.overlaps(expiring)) {
    const std::optional<uint64_t> group_hash = find_group_hash(range);
    for (const auto& file : *outcome_files) {
      if (!group_hash || file->may_contain(*group_hash))
        cursors.push_back(file->create_cursor({range.start, std::min(range.end, expiring.end)}));
    }
  }
  if (tables != nullptr && (range.start < expiring.start || range.end > expiring.end))
    cursors.push_back(tables->create_cursor(range, snapshot));
  for (const auto& run : runs) cursors.push_back(run->create_cursor(range));
  return cursors;
}

uint64_t GenerationView::estimate_bytes(const EncodedKeyRange& range) const {
  uint64_t bytes = (base ? base->estimate_bytes(range) : 0) + (tables ? tables->estimate_bytes(range) : 0);
  for (const auto& run : runs) bytes += run->measure_range(range);
  // How much of the outcome files lies before a key is not known.
  if (const EncodedKeyRange expiring = get_expiring_range(); range.overlaps(expiring))
    bytes += sum_file_bytes(*outcome_files) / (range.start <= expiring.start ? 1 : 2);
  return bytes;
}

uint64_t GenerationView::estimate_all_bytes() const {
  return (base ? base->estimate_bytes(get_data_range()) : 0) + sum_file_bytes(*outcome_files) +
         (tables ? sum_table_bytes(*tables->get_levels()) : 0) + sum_run_bytes();
}

uint64_t GenerationView::sum_run_bytes() const {
  uint64_t bytes = 0;
  for (const auto& run : runs) bytes += run->get_bytes();
  return bytes;
}

Result<> GenerationView::read_expiring_hashes(std::vector<uint64_t>& hashes) const {
  for (const auto& file : *outcome_files) TWINSTORE_TRY_IO(file->read_hashes(hashes));
  for (const auto& run : runs) {
    for (const auto cursor = run->create_cursor(get_expiring_range()); cursor->is_valid(); cursor->advance())
      hashes.push_back(compute_checksum(cursor->get_row().key.substr(1)));
  }
  return {};
}

}  // namespace twinstore
