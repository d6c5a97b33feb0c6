#include "client/round_cache.h"

#include <algorithm>

namespace twinstore {
namespace {

constexpr size_t kMaxRoundCount = 1024;
constexpr size_t kMaxTotalBytes = size_t{32} << 20;

}  // namespace

void RoundCache::add_round(const std::string& id, TransactionRound round) {
  const auto remove_entry = [this](std::list<Entry>::iterator entry) {
    total_bytes_ -= entry->bytes;
    entries_.erase(entry);
  };
  if (const auto earlier = std::ranges::find(entries_, id, &Entry::id); earlier != entries_.end())
    remove_entry(earlier);
  const size_t bytes = round.records->ByteSizeLong();
  entries_.push_back({id, std::move(round), bytes});
  total_bytes_ += bytes;
  while (entries_.size() > kMaxRoundCount || total_bytes_ > kMaxTotalBytes) remove_entry(entries_.begin());
}

const TransactionRound* RoundCache::find_round(const std::string& id) const {
  const auto entry = std::ranges::find(entries_, id, &Entry::id);
  return entry == entries_.end() ? nullptr : &entry->round;
}

}  // namespace twinstore
