#include "storage/compaction_step.h"

#include <algorithm>
#include <span>

namespace twinstore {
namespace {

constexpr int kLastLevel = kLevelCount - 1;
// Each level's target is this fraction of the next one's, so overwritten rows take about a ninth of the
// space.
constexpr uint64_t kLevelRatio = 10;
// The base level's target holds at least this many flushes, and at most this fraction of the room.
constexpr uint64_t kMinBaseFlushCount = 2;
constexpr uint64_t kRoomBytesPerBaseByte = 4;
// A step below the base level reads about this many tables at most.
constexpr uint64_t kMaxStepTableCount = 24;
static_assert(kMaxStepTableCount > 2 * kLevelRatio);
// Only sorted runs exceed it, since their number stalls writes.
constexpr double kMaxLevelUrgency = 4;
// The rows that may be rewritten to drop a deleted one: usually, and while space is low.
constexpr uint64_t kRowsPerDeletion = 8;
constexpr uint64_t kRowsPerDeletionIfLow = 64;

using Tables = std::span<const TableInfo>;

uint64_t sum_field(Tables tables, uint64_t TableInfo::* field) {
  uint64_t sum = 0;
  for (const TableInfo& table : tables) sum += table.*field;
  return sum;
}

uint64_t sum_bytes(Tables tables) { return sum_field(tables, &TableInfo::size); }

class StepSelector {
 public:
  StepSelector(const TableLevels& levels, const CompactionLimits& limits)
      : levels_(levels),
        limits_(limits),
        max_step_bytes_(std::min(limits.room_bytes, kMaxStepTableCount * limits.table_bytes)) {
    targets_[kLastLevel] = sum_bytes(levels[kLastLevel]);
    for (int level = kLastLevel; level > 0; --level) targets_[level - 1] = targets_[level] / kLevelRatio;
    while (base_level_ > 1 && (targets_[base_level_ - 1] >= kMinBaseFlushCount * limits.flush_bytes ||
                               targets_[base_level_] > limits.room_bytes / kRoomBytesPerBaseByte))
      --base_level_;
    for (int level = base_level_ - 1; level > 0; --level) {
      if (!levels[level].empty()) runs_.emplace_back(levels[level]);
    }
    for (auto table = levels[0].rbegin(); table != levels[0].rend(); ++table) runs_.emplace_back(&*table, 1);
  }

  std::optional<CompactionStep> select_step() {
    consider(static_cast<double>(runs_.size()) / kMergedRunCount, [&] { return merge_runs(); });
    for (int level = base_level_; level < kLastLevel; ++level) {
      const double ratio =
          static_cast<double>(sum_bytes(levels_[level])) / static_cast<double>(targets_[level] + 1);
      consider(std::min(ratio, kMaxLevelUrgency), [&] { return move_cheapest_table(level); });
    }
    for (int level = kLastLevel; level >= 0; --level) {
      for (const TableInfo& table : levels_[level]) {
        if (!has_garbage(level, table)) continue;
        consider(limits_.is_space_low ? kMaxLevelUrgency : 1, [&] {
          return level == 0 ? merge_runs() : move_table(level, table, find_overlapped_level(level, table));
        });
      }
    }
    return best_;
  }

  std::optional<CompactionStep> select_purge_step(RangePurge& purge) const {
    for (; !purge.is_finished(); ++purge.level) {
      for (const TableInfo& table : levels_[purge.level]) {
        if (table.deletion_count == 0 || !purge.range.overlaps({table.first_key, table.last_key + '\0'}))
          continue;
        if (table.max_sequence > limits_.oldest_snapshot) return std::nullopt;
        std::optional<CompactionStep> step =
            purge.level < base_level_
                ? merge_runs()
                : move_table(purge.level, table, find_overlapped_level(purge.level, table));
        if (!step) continue;
        if (purge.level < base_level_) purge.level = base_level_;
        return step;
      }
    }
    return std::nullopt;
  }

 private:
  template <typename Plan>
  void consider(double urgency, const Plan& plan) {
    if (urgency < 1 || (best_ && urgency <= best_->urgency)) return;
    if (std::optional<CompactionStep> step = plan()) {
      step->urgency = urgency;
      best_ = std::move(step);
    }
  }

  [[nodiscard]] Tables find_overlap(const TableInfo& table, int level) const {
    const std::vector<TableInfo>& tables = levels_[level];
    return {std::ranges::lower_bound(tables, table.first_key, {}, &TableInfo::last_key),
            std::ranges::upper_bound(tables, table.last_key, {}, &TableInfo::first_key)};
  }

  // The first level after `level` that `table` overlaps, or the last one.
  [[nodiscard]] int find_overlapped_level(int level, const TableInfo& table) const {
    for (int lower = level + 1; lower < kLastLevel; ++lower) {
      if (!find_overlap(table, lower).empty()) return lower;
    }
    return kLastLevel;
  }

  // Whether the rows that `table` deletes, or that it has kept for former snapshots, are worth a rewrite.
  [[nodiscard]] bool has_garbage(int level, const TableInfo& table) const {
    if (table.max_sequence > limits_.oldest_snapshot) return false;
    if (level == kLastLevel && limits_.is_space_low && table.max_sequence != 0) return true;
    if (table.deletion_count == 0) return false;
    uint64_t row_count = table.row_count;
    for (int lower = level + 1; lower < kLevelCount; ++lower) {
      const Tables overlap = find_overlap(table, lower);
      if (std::ranges::count(overlap, 0, &TableInfo::row_count) != 0) return false;
      row_count += sum_field(overlap, &TableInfo::row_count);
    }
    return table.deletion_count * (limits_.is_space_low ? kRowsPerDeletionIfLow : kRowsPerDeletion) >=
           row_count;
  }

  // Divides `tables` into groups of which a step can read one.
  void add_cut_keys(Tables tables, std::vector<std::string>& keys) const {
    uint64_t group_bytes = 0;
    for (const TableInfo& table : tables) {
      if (group_bytes != 0 && group_bytes + table.size > max_step_bytes_ / 2) {
        keys.push_back(table.first_key);
        group_bytes = 0;
      }
      group_bytes += table.size;
    }
  }

  [[nodiscard]] CompactionStep make_step(std::vector<uint64_t> table_numbers, int output_level) const {
    CompactionStep step{.table_numbers = std::move(table_numbers), .output_level = output_level};
    if (output_level < kLastLevel) add_cut_keys(levels_[output_level + 1], step.cut_keys);
    return step;
  }

  // Merges the oldest sorted runs that fit into the base level. If none does, it makes the step smaller.
  [[nodiscard]] std::optional<CompactionStep> merge_runs() const {
    std::vector<uint64_t> numbers;
    uint64_t input_bytes = sum_bytes(levels_[base_level_]);
    for (const Tables run : runs_) {
      input_bytes += sum_bytes(run);
      if (input_bytes > limits_.room_bytes) break;
      for (const TableInfo& table : run) numbers.push_back(table.number);
    }
    if (!numbers.empty()) return make_step(std::move(numbers), base_level_);
    for (int level = std::min(base_level_, kLastLevel - 1); level > 0; --level) {
      if (!levels_[level].empty()) return move_cheapest_table(level);
    }
    const TableInfo& oldest = levels_[0].back();
    if (oldest.size > limits_.room_bytes) return std::nullopt;
    return make_step({oldest.number}, std::min(base_level_, kLastLevel - 1));
  }

  [[nodiscard]] std::optional<CompactionStep> move_cheapest_table(int level) const {
    const auto cheapest = std::ranges::min_element(levels_[level], {}, [&](const TableInfo& table) {
      return static_cast<double>(sum_bytes(find_overlap(table, level + 1))) / static_cast<double>(table.size);
    });
    return move_table(level, *cheapest, level + 1);
  }

  // If `table` overlaps too much of `output_level`, the step only splits it.
  [[nodiscard]] std::optional<CompactionStep> move_table(int level, const TableInfo& table,
                                                         int output_level) const {
    const Tables overlap = find_overlap(table, output_level);
    const uint64_t input_bytes = sum_bytes(overlap) + (level == output_level ? 0 : table.size);
    if (input_bytes <= max_step_bytes_) return make_step({table.number}, output_level);
    CompactionStep split{.table_numbers = {table.number}, .output_level = level};
    add_cut_keys(overlap, split.cut_keys);
    if (!split.cut_keys.empty() && table.size <= limits_.room_bytes) return split;
    // This estimate may be too low, since the compaction is abandoned when it runs out of room.
    const uint64_t row_count = std::max(sum_field(overlap, &TableInfo::row_count), table.deletion_count + 1);
    const double kept_fraction =
        1 - (static_cast<double>(table.deletion_count) / static_cast<double>(row_count));
    if (kept_fraction * static_cast<double>(input_bytes) > static_cast<double>(limits_.room_bytes))
      return std::nullopt;
    return make_step({table.number}, output_level);
  }

  const TableLevels& levels_;
  const CompactionLimits& limits_;
  const uint64_t max_step_bytes_;
  std::array<uint64_t, kLevelCount> targets_{};
  int base_level_ = kLastLevel;
  // The sorted runs above the base level, from the oldest to the newest.
  std::vector<Tables> runs_;
  std::optional<CompactionStep> best_;
};

}  // namespace

std::optional<CompactionStep> select_compaction(const TableLevels& levels, const CompactionLimits& limits) {
  return StepSelector(levels, limits).select_step();
}

std::optional<CompactionStep> select_purge_step(const TableLevels& levels, const CompactionLimits& limits,
                                                RangePurge& purge) {
  return StepSelector(levels, limits).select_purge_step(purge);
}

uint64_t sum_table_bytes(const TableLevels& levels) {
  uint64_t bytes = 0;
  for (const std::vector<TableInfo>& level : levels) bytes += sum_bytes(level);
  return bytes;
}

}  // namespace twinstore
