#include "upgrade/storage/cell_migration.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "storage/cell_batch.h"
#include "storage/generation_set.h"
#include "upgrade/storage/shared_database.h"

namespace twinstore {
namespace {

// Other writes wait while a step's rows are compared with the generation's own.
constexpr uint64_t kMaxStepBytes = uint64_t{4} << 20;
constexpr uint64_t kMinStepBytes = uint64_t{64} << 10;
// A step takes at most this fraction of the room.
constexpr uint64_t kRoomBytesPerStepByte = 4;
// While snapshots keep old files, steps leave this fraction of the disk free, so that no copy has to move.
constexpr uint64_t kPinnedRoomDivisor = 4;

using Rows = std::map<std::string, CellValue, std::less<>>;

// Keeps the rows that the generation has not written since the upgrade. Its deletions, which were stored as
// kLastingDeletion, become ordinary ones.
Result<> remove_overwritten_rows(GenerationView view, const EncodedKeyRange& range, Rows& rows) {
  view.base.reset();
  MergingCursor own(view.create_cursors(range, nullptr), true);
  for (; own.is_valid(); own.advance()) {
    const std::string key(own.get_row().key);
    if (own.get_row().value || is_expiring_row(key)) {
      rows.erase(key);
    } else {
      rows[key] = std::nullopt;
    }
  }
  return own.get_status();
}

// Format 2 has large values among its rows. They go to a value file, and gain rows in the value index.
Result<> move_large_values(CellBatch batch, Rows& rows) {
  CellMap cells;
  for (auto& [key, value] : rows) {
    const std::string_view cell_key = std::string_view(key).substr(1);
    if (key[0] == kCellKeyTag && value && is_large_value(cell_key, *value) &&
        !find_reference(cell_key, *value))
      cells.emplace(cell_key, std::move(value));
  }
  const auto run = batch.build_run(*make_cell_list(cells));
  TWINSTORE_TRY_IO(run);
  for (const auto cursor = (*run)->create_cursor(get_data_range()); cursor->is_valid(); cursor->advance())
    rows[std::string(cursor->get_row().key)] = cursor->get_value();
  return {};
}

}  // namespace

Result<CellMigration::Progress> CellMigration::advance_migration() {
  const std::shared_ptr<SharedDatabase> shared = database_.get_shared_database();
  if (!shared) return Progress::kFinished;
  CellContext& context = database_.get_context();
  const Result<bool> is_needed = shared->free_unneeded_files();
  TWINSTORE_TRY_IO(database_.check_result(is_needed));
  if (!*is_needed) {
    TWINSTORE_TRY_IO(database_.get_generations().release_shared_database());
    shared->close();
    TWINSTORE_TRY_IO(delete_shared_files(context));
    spdlog::info("{} is migrated: each volume has its own files", context.directory);
    return Progress::kFinished;
  }
  const Generations generations = database_.get_generations().list_generations();
  const auto has_base = [](const auto& generation) { return generation->get_view()->base != nullptr; };
  const auto next = std::ranges::find_if(generations, has_base);
  // Snapshots still read the old files, or the moved rows would stall writes.
  if (next == generations.end() || database_.get_compaction_debt() > 0.5) return Progress::kWaiting;
  // A snapshot keeps the files of rows that have moved, so further steps may only take space.
  if (std::cmp_greater(shared->count_bases(), std::ranges::count_if(generations, has_base)) &&
      context.budget.get_room(SpaceUse::kGrowth) < context.budget.get_capacity_bytes() / kPinnedRoomDivisor)
    return Progress::kWaiting;
  const uint64_t step_bytes =
      std::min(kMaxStepBytes, context.budget.get_room(SpaceUse::kGrowth) / kRoomBytesPerStepByte);
  if (step_bytes < kMinStepBytes) {
    if (!std::exchange(has_lacked_room_, true))
      spdlog::warn("the migration of {} waits for free space; the disk serves meanwhile", context.directory);
    return Progress::kWaiting;
  }
  return move_rows(**next, *shared, step_bytes).map([] { return Progress::kAdvanced; });
}

Result<> CellMigration::move_rows(Generation& generation, SharedDatabase& shared, uint64_t max_bytes) {
  const CellSpace space = generation.get_id().space;
  const std::shared_ptr<const BaseRows> base = generation.get_view()->base;
  EncodedKeyRange range{base->get_start_key(), get_data_range().end};
  Rows rows;
  std::shared_ptr<const BaseRows> next_base;
  {
    const std::unique_ptr<RowCursor> cursor = base->create_cursor(range);
    for (uint64_t bytes = 0; cursor->is_valid() && bytes < max_bytes; cursor->advance()) {
      const Row& row = cursor->get_row();
      bytes += row.key.size() + row.value.value_or("").size();
      if (row.value) rows.emplace_hint(rows.end(), row.key, *row.value);
    }
    TWINSTORE_TRY_IO(database_.check_result(cursor->get_status()));
    if (cursor->is_valid()) next_base = shared.create_base(space, range.end = cursor->get_row().key);
  }
  TWINSTORE_TRY_IO(database_.check_result(shared.record_moved_blobs(space, range)));
  TWINSTORE_TRY_IO(database_.run_between_writes([&]() -> Result<> {
    if (database_.get_generations().is_dropped(generation)) return {};
    TWINSTORE_TRY_IO(database_.check_result(remove_overwritten_rows(*generation.get_view(), range, rows)));
    TWINSTORE_TRY_IO(move_large_values({database_.get_context(), database_.get_values(), space}, rows));
    const auto run = std::make_shared<SortedRun>(database_.get_context().run_bytes, rows.size(), 0);
    for (const auto& [key, value] : rows) run->add_row(key[0], std::string_view(key).substr(1), value);
    run->finish();
    generation.move_base_rows(run, std::move(next_base));
    return {};
  }));
  return database_.flush_generation(generation);
}

}  // namespace twinstore
