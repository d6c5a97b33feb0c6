#include "backup/restore_part.h"

#include <bit>
#include <future>
#include <numeric>

#include "common/keys.h"

namespace twinstore {

wire::RestorePart make_restore_part(const RepositoryBase& base, int partition, uint32_t volume_count,
                                    uint32_t count, uint32_t index) {
  wire::RestorePart part;
  *part.mutable_base() = isolate_partition(base, partition);
  part.set_volume_count(volume_count);
  part.set_count(count);
  part.set_index(index);
  return part;
}

size_t find_part(std::span<const wire::RestorePart> parts, std::string_view key) {
  const uint64_t hash = compute_placement_hash(key);
  const auto has_key = [&](const wire::RestorePart& part) {
    return hash % part.volume_count() % part.count() == part.index();
  };
  return std::ranges::find_if(parts, has_key) - parts.begin();
}

// A scan deals the initial volumes to its partitions, and then one later volume to each partition that is
// left.
void describe_split_partitions(const v1::ListRestoresResponse& listing, RepositoryBase& base) {
  for (RepositoryBase::Partition& partition : *base.mutable_partitions()) {
    const auto keyspace = std::ranges::find(listing.keyspaces(), partition.keyspace(),
                                            &v1::ListRestoresResponse::Keyspace::name);
    if (keyspace == listing.keyspaces().end() || keyspace->split_indexes().empty()) continue;
    const uint32_t initial_count = keyspace->initial_volume_count();
    partition.set_volume_count(initial_count);
    const int split_count = static_cast<int>(partition.count()) - static_cast<int>(initial_count);
    if (split_count <= 0 || split_count > keyspace->split_indexes_size()) continue;
    const int split = static_cast<int>(partition.index()) - static_cast<int>(initial_count);
    partition.set_volume_index(split < 0 ? partition.index() : keyspace->split_indexes(split));
    for (const uint32_t child : std::span(keyspace->split_indexes().data(), split_count)) {
      const uint32_t parent_count = initial_count * std::bit_floor(child / initial_count);
      if (partition.volume_index() == child || partition.volume_index() == child - parent_count)
        partition.set_volume_count(2 * parent_count);
    }
  }
}

std::optional<ScanPartition> find_scan_partition(const wire::RestorePart& part, uint32_t volume_count) {
  uint32_t count = std::min(part.count(), part.volume_count());
  if (part.index() >= count) return std::nullopt;
  // Two remainders of a hash agree modulo each common divisor.
  if (volume_count != part.volume_count())
    count = std::gcd(count, std::gcd(volume_count, part.volume_count()));
  return ScanPartition{count, part.index() % count};
}

KeyRange qualify_outcome_range(const std::string& keyspace, const KeyRange& range) {
  const KeyRange keys = range.intersect(KeyRange::from_prefix(std::string(kFirstOutcomeKey)));
  if (keys.is_empty()) return {};
  return {qualify_outcome_key(keyspace, keys.start), qualify_outcome_key(keyspace, keys.end)};
}

RecordHistory::RecordHandler make_outcome_handler(Timestamp min_version,
                                                  const RecordHistory::RecordHandler& handle_outcome) {
  return [min_version, &handle_outcome](v1::Record& outcome) {
    outcome.set_key(unqualify_outcome_key(outcome.key()));
    return outcome.version() >= min_version ? handle_outcome(outcome) : Result<>();
  };
}

Result<> read_task_records(const Repository& repository, const wire::RestoreTask& task,
                           const ChangePageReader& read_page, const KeyRange& range,
                           const RecordHistory::RecordHandler& handle_record) {
  const wire::OutcomeRange& outcomes = task.outcomes().range();
  const KeyRange keys = task.has_outcomes() ? qualify_outcome_range(outcomes.keyspace(), range) : range;
  const ChangeSource read_changes = [&](const ChangeIndex::ChangeHandler& handle_change) -> Result<> {
    auto next_page = std::async(std::launch::async, read_page, ChangeIndex::make_cursor(keys.start));
    while (next_page.valid()) {
      Result<wire::ChangePage> page = next_page.get();
      if (!page) return tl::unexpected(page.error());
      if (!page->next_cursor().empty())
        next_page = std::async(std::launch::async, read_page, page->next_cursor());
      for (v1::Change& change : *page->mutable_changes()) {
        if (Result<> handled = handle_change(change); !handled) return handled;
      }
    }
    return {};
  };
  return read_base_records(
      repository, task.part().base(), keys, task.part().has_changes() ? read_changes : nullptr,
      task.has_outcomes() ? make_outcome_handler(outcomes.min_version(), handle_record) : handle_record);
}

}  // namespace twinstore
