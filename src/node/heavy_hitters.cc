#include "node/heavy_hitters.h"

#include <xxhash.h>

#include <algorithm>
#include <functional>

namespace twinstore {
namespace {

void add_counts(const HeavyHitters::Counts& counts, HeavyHitters::Counts& sums) {
  std::ranges::transform(counts, sums, sums.begin(), std::plus());
}

}  // namespace

void HeavyHitters::add_weight(std::string_view name, uint64_t weight, const Counts& counts, Time now) {
  const int64_t period = now / kPeriod;
  Table& table = tables_.at(period & 1);
  if (std::exchange(table.period, period) != period) {
    table.buckets.assign(kBucketCount, {});
    table.entries.resize(kBucketCount * kSlotsPerBucket);
    table.totals = {};
  }
  add_counts(counts, table.totals);
  const uint64_t unmarked_hash = XXH3_64bits(name.data(), name.size());
  // An unused slot has hash 0.
  const uint64_t hash = unmarked_hash | 1;
  const size_t bucket_index = unmarked_hash % kBucketCount;
  auto& [hashes, credits] = table.buckets[bucket_index];
  size_t slot = std::ranges::find(hashes, hash) - hashes.begin();
  const bool is_new = slot == kSlotsPerBucket;
  uint64_t decrement = 0;
  if (is_new) {
    slot = std::ranges::min_element(credits) - credits.begin();
    decrement = std::min(weight, credits.at(slot));
    for (uint64_t& credit : credits) credit -= decrement;
    if (decrement == weight) return;
  }
  Entry& entry = table.entries[bucket_index * kSlotsPerBucket + slot];
  if (is_new) {
    hashes.at(slot) = hash;
    entry.name = name;
    entry.weight = 0;
    entry.counts = {};
  }
  credits.at(slot) += weight - decrement;
  entry.weight += weight;
  add_counts(counts, entry.counts);
}

std::vector<HeavyHitters::Entry> HeavyHitters::list_heaviest(size_t max_count, Time now) const {
  struct Candidate {
    uint64_t hash;
    const std::string* name;
    uint64_t weight;
    Counts counts;
  };
  std::vector<Candidate> candidates;
  for (size_t bucket = 0; bucket < kBucketCount; ++bucket) {
    const auto first_index = std::ssize(candidates);
    for (const Table& table : tables_) {
      for (size_t slot = 0; table.is_current(now) && slot < kSlotsPerBucket; ++slot) {
        const uint64_t hash = table.buckets[bucket].hashes.at(slot);
        if (hash == 0) continue;
        const Entry& entry = table.entries[bucket * kSlotsPerBucket + slot];
        auto sum =
            std::ranges::find(candidates.begin() + first_index, candidates.end(), hash, &Candidate::hash);
        if (sum == candidates.end()) sum = candidates.insert(sum, {hash, &entry.name, 0, {}});
        sum->weight += entry.weight;
        add_counts(entry.counts, sum->counts);
      }
    }
  }
  const auto end = candidates.begin() + static_cast<ptrdiff_t>(std::min(max_count, candidates.size()));
  std::ranges::partial_sort(candidates, end, std::greater(), &Candidate::weight);
  std::vector<Entry> entries;
  std::transform(candidates.begin(), end, std::back_inserter(entries),
                 [](const Candidate& sum) { return Entry{*sum.name, sum.weight, sum.counts}; });
  return entries;
}

HeavyHitters::Counts HeavyHitters::get_totals(Time now) const {
  Counts totals{};
  for (const Table& table : tables_) {
    if (table.is_current(now)) add_counts(table.totals, totals);
  }
  return totals;
}

double HeavyHitters::get_window_seconds(Time now) {
  return std::chrono::duration<double>(kPeriod + now % kPeriod).count();
}

}  // namespace twinstore
