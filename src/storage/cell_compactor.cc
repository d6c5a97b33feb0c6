#include "storage/cell_compactor.h"

#include <algorithm>
#include <ranges>

#include "disk/rocksdb_env.h"
#include "storage/compaction_pacer.h"
#include "storage/generation_set.h"
#include "storage/job_priority.h"

namespace twinstore {
namespace {

// A step that rewrites a few tables fits into what the budget keeps for compactions.
constexpr uint64_t kCapacityBytesPerTableByte = 512;
constexpr uint64_t kMinTableBytes = uint64_t{64} << 10;
constexpr uint64_t kMaxTableBytes = uint64_t{32} << 20;
constexpr Duration kRetryInterval = 2s;
// Purges take at most one part in this many of the compactor's time, however fast a queue is deleted.
constexpr int kPurgePeriodFactor = 20;
// A generation's share of the open tables changes in such steps.
constexpr size_t kOpenTableStep = 16;
// Beyond this many outcome files, the consecutive half with the fewest bytes is merged. That rewrites each
// outcome at most once, while the retention spans fewer flushes than the square of that half.
constexpr size_t kMaxOutcomeFileCount = 96;
constexpr size_t kMergedOutcomeFileCount = kMaxOutcomeFileCount / 2;

size_t count_tables(const TableLevels& levels) {
  size_t count = 0;
  for (const std::vector<TableInfo>& level : levels) count += level.size();
  return count;
}

uint64_t count_buffered_deletions(const Generation& generation) {
  uint64_t count = 0;
  const std::shared_ptr<const GenerationView> view = generation.get_view();
  for (const auto& run : view->runs) count += run->get_deletion_count();
  return count;
}

}  // namespace

uint64_t CellCompactor::get_table_bytes() const {
  return std::clamp(database_.get_budget().get_capacity_bytes() / kCapacityBytesPerTableByte, kMinTableBytes,
                    kMaxTableBytes);
}

bool CellCompactor::is_postponed(const Generation& generation) const {
  return retry_times_.contains(generation.get_id().directory_number);
}

Result<bool> CellCompactor::run_step() {
  if (is_cancelled_) return false;
  TWINSTORE_TRY_IO(maintain_tables());
  const Result<bool> has_loaded = load_tables();
  TWINSTORE_TRY_IO(has_loaded);
  std::erase_if(retry_times_, [](const auto& entry) { return entry.second <= SteadyClock::now(); });
  SpaceBudget& budget = database_.get_budget();
  CompactionLimits limits{.table_bytes = get_table_bytes(),
                          .room_bytes = budget.get_room(SpaceUse::kCompaction),
                          .is_space_low = budget.is_low()};
  std::shared_ptr<Generation> selected;
  CompactionStep best;
  bool has_worked = *has_loaded;
  for (const std::shared_ptr<Generation>& generation : database_.get_generations().list_generations()) {
    const Result<bool> has_merged = merge_outcome_files(*generation);
    TWINSTORE_TRY_IO(has_merged);
    has_worked |= *has_merged;
    const TableSet* tables = generation->get_view()->tables;
    if (tables == nullptr) continue;
    limits.flush_bytes = generation->get_flush_bytes();
    limits.oldest_snapshot = tables->get_oldest_snapshot();
    const std::shared_ptr<const TableLevels> levels = tables->get_levels();
    std::optional<CompactionStep> step =
        is_postponed(*generation) ? std::nullopt : select_compaction(*levels, limits);
    const bool is_blocked = !step && levels->front().size() >= kMergedRunCount;
    if (is_blocked != generation->is_compaction_blocked()) {
      generation->set_compaction_blocked(is_blocked);
      database_.update_compaction_debt();
    }
    if (!step || (selected && step->urgency <= best.urgency)) continue;
    selected = generation;
    best = std::move(*step);
  }
  if (best.urgency < kUnpacedUrgency && !*has_loaded) {
    Result<bool> has_purged = advance_purges(limits);
    if (has_purged.value_or(true)) return has_purged;
  }
  // Loading goes first, unless compactions are behind.
  if (selected && (!*has_loaded || best.urgency >= kUnpacedUrgency))
    return run_compaction(*selected, best).map([] { return true; });
  return has_worked;
}

// Also those of copies that serve no reads, so that a new owner needs one device read per lookup at once.
Result<bool> CellCompactor::load_tables() {
  bool has_loaded = false;
  uint64_t index_bytes = 0;
  for (const std::shared_ptr<Generation>& generation : database_.get_generations().list_generations()) {
    TableSet* tables = generation->get_view()->tables;
    if (tables == nullptr) continue;
    const Result<bool> is_loaded = has_loaded ? false : tables->load_tables();
    TWINSTORE_TRY_IO(database_.check_result(is_loaded));
    has_loaded |= *is_loaded;
    const std::shared_ptr<const TableLevels> levels = tables->get_levels();
    for (const TableInfo& table : std::views::join(*levels)) index_bytes += table.index_bytes;
  }
  index_bytes_ = index_bytes;
  return has_loaded;
}

Result<bool> CellCompactor::advance_purges(CompactionLimits limits) {
  const Generations generations = database_.get_generations().list_generations();
  std::map<uint64_t, RangePurge> purges = std::exchange(purges_, {});
  const auto start_time = SteadyClock::now();
  bool has_worked = false;
  for (const std::shared_ptr<Generation>& generation : generations) {
    const uint64_t number = generation->get_id().directory_number;
    purges_.insert(purges.extract(number));
    if (has_worked) continue;
    if (!purges_.contains(number)) {
      std::optional<EncodedKeyRange> range =
          start_time >= next_purge_time_ ? generation->get_skipped_deletions().take_range() : std::nullopt;
      if (!range) continue;
      purges_[number] = {std::move(*range)};
      if (count_buffered_deletions(*generation) >= SkippedDeletions::kMinDeletionCount / 2)
        TWINSTORE_TRY_IO(database_.flush_generation(*generation));
      // The next call has the counts of the flushed table.
      has_worked = true;
      continue;
    }
    TableSet* tables = generation->get_view()->tables;
    std::optional<CompactionStep> step;
    if (tables != nullptr && !is_postponed(*generation)) {
      limits.flush_bytes = generation->get_flush_bytes();
      limits.oldest_snapshot = tables->get_oldest_snapshot();
      step = select_purge_step(*tables->get_levels(), limits, purges_.at(number));
    }
    if (tables == nullptr || purges_.at(number).is_finished()) purges_.erase(number);
    if (!step) continue;
    // Searches wait for it, so it is not paced.
    step->urgency = kUnpacedUrgency;
    TWINSTORE_TRY_IO(run_compaction(*generation, *step));
    has_worked = true;
  }
  if (has_worked)
    next_purge_time_ =
        std::max(next_purge_time_, start_time) + ((SteadyClock::now() - start_time) * kPurgePeriodFactor);
  return has_worked;
}

Result<> CellCompactor::run_compaction(const Generation& generation, const CompactionStep& step) {
  TWINSTORE_TRY_IO(run_gated(generation, step.urgency, [&] {
    return generation.get_view()->tables->run_compaction(step, get_table_bytes());
  }));
  database_.update_compaction_debt();
  return {};
}

Result<> CellCompactor::maintain_tables() {
  const Generations generations = database_.get_generations().list_generations();
  std::vector<std::pair<TableSet*, size_t>> counts;
  size_t total_count = 0;
  for (const std::shared_ptr<Generation>& generation : generations) {
    TableSet* tables = generation->get_view()->tables;
    if (tables != nullptr)
      total_count += counts.emplace_back(tables, count_tables(*tables->get_levels()) + kOpenTableStep).second;
  }
  const size_t max_count = database_.get_options().open_table_count;
  for (const auto& [tables, count] : counts) {
    const size_t share = std::min(2 * count, max_count * count / total_count);
    TWINSTORE_TRY_IO(tables->set_open_table_count(share / kOpenTableStep * kOpenTableStep));
    TWINSTORE_TRY_IO(tables->delete_obsolete_tables());
  }
  return {};
}

Result<bool> CellCompactor::merge_outcome_files(Generation& generation) {
  const std::shared_ptr<const GenerationView> view = generation.get_view();
  const OutcomeFiles& files = *view->outcome_files;
  // Only the oldest files may go, because a newer one can hide their cells. So can any file hide the base's.
  const bool has_base = generation.has_durable_base();
  const auto first_kept = std::ranges::find_if(files, [&](const auto& file) {
    return has_base || file->get_info().max_timestamp >= database_.get_expiry_timestamp();
  });
  if (first_kept != files.begin())
    return generation.replace_outcome_files(0, first_kept - files.begin(), nullptr).map([] { return true; });
  if (files.size() <= kMaxOutcomeFileCount || is_postponed(generation)) return false;

  size_t first_index = 0;
  uint64_t min_bytes = UINT64_MAX;
  for (size_t index = 0; index + kMergedOutcomeFileCount <= files.size(); ++index) {
    uint64_t bytes = 0;
    for (const auto& file : std::span(files).subspan(index, kMergedOutcomeFileCount))
      bytes += file->get_info().size;
    if (bytes >= min_bytes) continue;
    min_bytes = bytes;
    first_index = index;
  }
  if (min_bytes > database_.get_budget().get_room(SpaceUse::kCompaction)) return false;
  OutcomeWriter writer(database_.get_context(), false);
  bool is_written = false;
  TWINSTORE_TRY_IO(run_gated(generation, 1, [&]() -> Result<bool> {
    RowCursors cursors;
    for (const auto& file : std::span(files).subspan(first_index, kMergedOutcomeFileCount))
      cursors.push_back(file->create_cursor(get_expiring_range()));
    MergingCursor cursor(std::move(cursors), true);
    Result<> written;
    for (; cursor.is_valid() && written; cursor.advance()) written = writer.add_row(cursor.get_row());
    TWINSTORE_TRY_IO(cursor.get_status());
    if (written) written = writer.finish();
    if (!written && written.error().code == ErrorCode::kAborted) return false;
    return written.map([&] { return is_written = true; });
  }));
  if (is_written)
    TWINSTORE_TRY_IO(generation.replace_outcome_files(first_index, kMergedOutcomeFileCount, &writer));
  return true;
}

Result<> CellCompactor::run_gated(const Generation& generation, double urgency, Work work) {
  SpaceBudget& budget = database_.get_budget();
  TWINSTORE_TRY_IO(budget.measure_capacity());
  auto work_start_time = SteadyClock::now();
  const auto admit_write = [&](uint64_t byte_count, absl::FunctionRef<void()> write) {
    if (!budget.is_low()) {
      std::this_thread::sleep_for(compute_compaction_pause(SteadyClock::now() - work_start_time, urgency,
                                                           database_.get_compaction_debt()));
    }
    work_start_time = SteadyClock::now();
    // Another program may have taken the space. The next step reports an error of the measurement.
    return !is_cancelled_ && !database_.get_generations().is_dropped(generation) &&
           budget.measure_capacity() && budget.try_write(SpaceUse::kCompaction, byte_count, write);
  };
  const Result<bool> is_finished =
      run_with_niceness(get_compaction_niceness(budget.is_low(), database_.get_compaction_debt()), [&] {
        const ScopedWriteGate gate(admit_write);
        return work();
      });
  TWINSTORE_TRY_IO(database_.check_result(is_finished));
  if (!*is_finished) retry_times_[generation.get_id().directory_number] = SteadyClock::now() + kRetryInterval;
  return {};
}

}  // namespace twinstore
