#include "transaction/range_keys.h"

namespace twinstore {
namespace {

// Bounds the values that are read together with their keys.
constexpr size_t kMaxPageBytes = 256 << 10;

RangeKeyPage merge_keys(KeyPresence presence, CellPage stored, size_t max_count) {
  RangeKeyPage page;
  if (!stored.is_last) page.next_key = stored.cells.back().first + '\0';
  for (auto& [key, cell] : stored.cells) presence.try_emplace(std::move(key), true);
  for (const auto& [key, is_present] : presence) {
    if (!stored.is_last && key >= page.next_key) break;
    if (!is_present) continue;
    if (page.keys.size() == max_count) {
      page.next_key = key;
      break;
    }
    page.keys.push_back(key);
  }
  return page;
}

}  // namespace

void list_range_keys(const CellBuffer& cells, const KeyRange& range, KeyPresence later_writes,
                     size_t max_count, WorkClass work_class, const CancellationToken& cancellation,
                     std::function<void(RangeKeyPage)> done) {
  // A write may reach the store during the scan, so the recent ones are collected first (R2).
  KeyPresence recent_writes;
  cells.visit_recent_writes([&](const CellList::Write& write) {
    if (range.contains(write.key)) recent_writes[std::string(write.key)] = write.value.has_value();
  });
  later_writes.merge(recent_writes);
  // Recently deleted keys would otherwise fill the page.
  const size_t stored_count = max_count + later_writes.size();
  cells.get_store().scan(
      {cells.get_space(), range.start, range.end, kMaxPageBytes, stored_count, nullptr, cancellation, true},
      work_class,
      [presence = std::move(later_writes), max_count, cancellation,
       done = std::move(done)](CellPage stored) mutable {
        if (!cancellation.is_cancelled()) done(merge_keys(std::move(presence), std::move(stored), max_count));
      });
}

}  // namespace twinstore
