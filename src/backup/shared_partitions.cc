#include "backup/shared_partitions.h"

#include <optional>
#include <ranges>

namespace twinstore {
namespace {

using Partition = RepositoryBase::Partition;

// A restore reads all of a shared partition, so at least this fraction of it must be large values.
constexpr double kMinLargeFraction = 0.25;
// Of those values: the ones removed since, and the new ones that each base repeats.
constexpr double kMaxChangedFraction = 0.5;

bool have_same_keys(const Partition& left, const Partition& right) {
  const auto get_fields = [](const Partition& partition) {
    return std::tuple(partition.keyspace(), partition.has_outcomes(), partition.has_origin(),
                      partition.index(), partition.count(), partition.volume_count());
  };
  return get_fields(left) == get_fields(right);
}

// The full partition that the one at `index` is, or refers to.
std::optional<Partition> find_full_partition(const RepositoryBase& base, int index) {
  const Partition& partition = base.partitions(index);
  if (!partition.has_shared_partition()) {
    Partition full = partition;
    full.mutable_origin()->set_first_segment(base.first_segment());
    full.mutable_origin()->set_version(base.version());
    full.mutable_origin()->set_finish_micros(base.finish_micros());
    full.mutable_origin()->set_partition(index);
    return full;
  }
  const Partition& full = base.partitions(partition.shared_partition());
  const uint64_t changed_bytes =
      partition.large_byte_count() + full.large_byte_count() - partition.omitted_byte_count();
  if (static_cast<double>(changed_bytes) >=
      kMaxChangedFraction * static_cast<double>(full.large_byte_count()))
    return std::nullopt;
  return full;
}

}  // namespace

void add_shared_partitions(const wire::RepositoryCatalog& catalog, Duration max_age, Timestamp now,
                           RepositoryBase& base) {
  auto complete_bases =
      catalog.bases() | std::views::filter([](const RepositoryBase& other) { return other.version() != 0; });
  if (max_age == 0s || complete_bases.empty() ||
      std::ranges::any_of(complete_bases, &RepositoryBase::has_damaged_chunk))
    return;
  const RepositoryBase& previous = complete_bases.back();
  for (int index = 0, count = base.partitions_size(); index < count; ++index) {
    const auto found =
        std::ranges::find_if(previous.partitions(), std::bind_front(have_same_keys, base.partitions(index)));
    if (found == previous.partitions().end()) continue;
    std::optional<Partition> full =
        find_full_partition(previous, static_cast<int>(found - previous.partitions().begin()));
    if (!full || has_reached_age(catalog, full->origin(), max_age, now) ||
        static_cast<double>(full->large_byte_count()) <=
            kMinLargeFraction * static_cast<double>(full->byte_count()))
      continue;
    base.mutable_partitions(index)->set_shared_partition(base.partitions_size());
    *base.add_partitions() = std::move(*full);
  }
}

}  // namespace twinstore
