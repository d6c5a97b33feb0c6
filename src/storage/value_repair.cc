// The parts of CellDatabase that handle damaged values.

#include <spdlog/spdlog.h>

#include "storage/cell_cache.h"
#include "storage/cell_database.h"
#include "storage/generation_set.h"
#include "storage/log_format.h"

namespace twinstore {

Result<ValueExtent> CellDatabase::find_extent(CellSpace space, std::string_view key) {
  CellValue stored;
  TWINSTORE_TRY_IO(check_result(read_stored(space, key, true, stored)));
  const auto reference = stored ? find_reference(key, *stored) : std::nullopt;
  return reference ? reference->extent : ValueExtent();
}

// A repair replaces the extent and then removes the finding. So an unchanged removal count shows that a
// repair after the lookup has yet to remove it. A lock would let a thread of low priority delay writes.
Result<bool> CellDatabase::record_finding(CellSpace space, const ValueFinding& finding, bool is_awaited) {
  DamagedValueSet& damage = values_.get_damage();
  while (true) {
    const uint64_t removal_count = damage.get_removal_count();
    const auto extent = find_extent(space, finding.key);
    TWINSTORE_TRY_IO(extent);
    if (*extent != finding.extent) return false;
    if (damage.try_add_finding(finding, is_awaited, removal_count)) return true;
  }
}

Result<std::string> CellDatabase::reread_value(CellSpace space, std::string_view key,
                                               const ValueReference& reference, bool is_awaited) {
  while (true) {
    // The reader's snapshot may precede a repair.
    const auto latest = find_extent(space, key);
    TWINSTORE_TRY_IO(latest);
    const bool is_live = latest->checksum == reference.extent.checksum;
    const ValueExtent extent = is_live ? *latest : reference.extent;
    ValueReader reader(values_.get_directory(), space);
    const Result<std::string_view> value = reader.read_uncached(extent);
    if (value) return std::string(*value);
    if (value.error().code != ErrorCode::kDataLoss) return tl::unexpected(value.error());
    if (!is_live) return make_placeholder(reference);
    const Result<bool> is_damaged =
        record_finding(space, {space.volume, std::string(key), extent, value.error().message}, is_awaited);
    TWINSTORE_TRY_IO(is_damaged);
    if (*is_damaged) return make_placeholder(reference);
  }
}

Result<> CellDatabase::resolve_reference(ValueReader& reader, std::string_view key, std::string& stored) {
  const std::optional<ValueReference> reference = find_reference(key, stored);
  if (!reference) return {};
  Result<> read = reader.read_cached(reference->extent, stored);
  if (read || read.error().code != ErrorCode::kDataLoss) return read;
  return reread_value(reader.get_space(), key, *reference, true).map([&](std::string value) {
    stored = std::move(value);
  });
}

Result<> CellDatabase::visit_value(ValueReader& reader, std::string_view key, const ValueReference& reference,
                                   absl::FunctionRef<Result<>(std::string_view)> visit) {
  const Result<std::string_view> value = reader.read_uncached(reference.extent);
  if (value || value.error().code != ErrorCode::kDataLoss) return value.and_then(visit);
  return reread_value(reader.get_space(), key, reference, true).and_then(visit);
}

Result<CellValue> CellDatabase::read_intact_value(const DamagedValue& value) {
  for (const std::shared_ptr<Generation>& generation : generations_->list_generations(value.volume)) {
    const CellSpace space = generation->get_id().space;
    const ReadPins::Pin pin(read_pins_, space);
    const auto extent = find_extent(space, value.key);
    TWINSTORE_TRY_IO(extent);
    if (extent->checksum != value.checksum) continue;
    Result<std::string> cell = reread_value(space, value.key, {*extent, {.cell_size = extent->size}}, false);
    TWINSTORE_TRY_IO(cell);
    if (!find_placeholder(*cell)) return std::move(*cell);
  }
  return std::nullopt;
}

Result<> CellDatabase::repair_value(VolumeId volume, const std::string& key, std::string_view cell) {
  const DamagedValue value{volume, key, compute_checksum(cell)};
  const auto cells = std::make_shared<CellList>();
  cells->add_write(key, cell);
  const std::lock_guard lock(write_mutex_);
  if (!values_.get_damage().contains(value)) return {};
  for (const std::shared_ptr<Generation>& generation : generations_->list_generations(volume)) {
    const CellSpace space = generation->get_id().space;
    const auto extent = find_extent(space, key);
    TWINSTORE_TRY_IO(extent);
    if (extent->checksum != value.checksum) continue;
    // The log's copy may be the damaged one.
    values_.get_log_index().remove_cell(volume, cell);
    Result<> written;
    if (!get_budget().try_write(SpaceUse::kDeletion, cell.size(),
                                [&] { written = add_cells(*generation, cells.get(), nullptr); }))
      return {};
    TWINSTORE_TRY_IO(written);
    cell_cache_->apply_batch({.space = space, .cells = cells});
    spdlog::info("repaired the value of key {:?} in volume {} of {}", key, volume, context_->directory);
  }
  values_.get_damage().remove_value(value);
  return limit_buffered_bytes();
}

Result<> CellDatabase::recheck_finding(const ValueFinding& finding) {
  const auto is_value_live = [&]() -> Result<bool> {
    for (const std::shared_ptr<Generation>& generation : generations_->list_generations(finding.volume)) {
      const auto extent = find_extent(generation->get_id().space, finding.key);
      TWINSTORE_TRY_IO(extent);
      if (extent->checksum == finding.extent.checksum) return true;
    }
    return false;
  };
  return is_value_live().and_then([&](bool was_live) -> Result<> {
    if (was_live) return {};
    // A copy of the volume may be writing the value's placeholder, whose finding must remain.
    const std::lock_guard lock(write_mutex_);
    return is_value_live().map([&](bool is_live) {
      if (!is_live) values_.get_damage().remove_value(finding.get_value());
    });
  });
}

}  // namespace twinstore
