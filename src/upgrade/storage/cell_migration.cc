#include "upgrade/storage/cell_migration.h"

#include <spdlog/spdlog.h>

#include "storage/cell_iterator.h"

namespace twinstore {
namespace {

// Other writes wait while this many bytes are moved.
constexpr size_t kStepBytes = size_t{1} << 20;
// The share of the capacity that the migration leaves free, unless it moves less than that.
constexpr uint64_t kMinFreePercent = 15;

EncodedKeyRange get_all_cells() { return get_prefix_range({kCellKeyTag}); }

}  // namespace

Result<bool> CellMigration::advance_migration(DiskSpace space) {
  if (database_.is_migrated()) return false;
  if (Result<bool> has_measured = measure_next_volume(); has_measured.value_or(true)) return has_measured;
  if (next_key_ && !is_search_finished_) return move_next_values().map([] { return true; });
  const Result<bool> has_room = database_.has_room_to_compact(0);
  TWINSTORE_TRY_IO(has_room);
  const uint64_t blob_bytes = database_.measure_live_blobs();
  if (!next_key_ && blob_bytes != 0) {
    // Blob files are shared by all volumes, so hardly any is freed before the last value has moved.
    const uint64_t margin_bytes = (space.used_bytes + space.free_bytes) / 100 * kMinFreePercent;
    const uint64_t required_bytes = blob_bytes + std::min(blob_bytes, margin_bytes);
    if (space.free_bytes < required_bytes) {
      if (std::exchange(has_lacked_space_, true)) return false;
      spdlog::warn("{} keeps its large values in the files of disk format 2 until it has {} free bytes",
                   database_.get_directory(), required_bytes);
      // Format 2 did not count deletions, so many of the blobs may be dead.
      if (*has_room) TWINSTORE_TRY_IO(database_.compact_range(get_all_cells()));
      return false;
    }
    next_key_ = get_all_cells().start;
    return true;
  }
  if (!*has_room) return false;
  if (Result<bool> is_finished = database_.finish_migration(); !is_finished.value_or(false))
    return is_finished;
  spdlog::info("{} is migrated from disk format 2", database_.get_directory());
  return false;
}

Result<bool> CellMigration::measure_next_volume() {
  if (!unmeasured_volumes_) {
    const auto headers = database_.read_headers();
    TWINSTORE_TRY_IO(database_.check_result(headers));
    unmeasured_volumes_.emplace();
    for (const auto& [volume, header] : *headers) unmeasured_volumes_->push_back(volume);
  }
  if (unmeasured_volumes_->empty() || database_.measure_live_blobs() == 0) return false;
  TWINSTORE_TRY_IO(database_.measure_blobs(unmeasured_volumes_->back()));
  unmeasured_volumes_->pop_back();
  return true;
}

Result<> CellMigration::move_next_values() {
  std::vector<std::string> keys;
  {
    CellIterator iterator = database_.create_iterator({next_key_.value(), get_all_cells().end});
    for (size_t bytes = 0; iterator.is_valid() && bytes < kStepBytes; iterator.advance()) {
      bytes += iterator.get_key().size() + iterator.get_value().size();
      if (iterator.get_value().size() >= kMinLargeValueBytes) keys.emplace_back(iterator.get_key());
    }
    TWINSTORE_TRY_IO(database_.check_status(iterator.get_status()));
    is_search_finished_ = !iterator.is_valid();
    if (iterator.is_valid()) next_key_ = iterator.get_key();
  }
  return keys.empty() ? Result<>() : database_.rewrite_cells(keys);
}

}  // namespace twinstore
