#include "replication/durability_history.h"

#include <algorithm>

namespace twinstore {
namespace {

using Range = wire::DurabilityHistory::Range;

bool has_open_range(const wire::DurabilityHistory& history) {
  return !history.single_site_ranges().empty() && !history.single_site_ranges().rbegin()->has_last_version();
}

}  // namespace

bool is_single_site_version(const wire::DurabilityHistory& history, uint64_t version) {
  return std::ranges::any_of(history.single_site_ranges(), [&](const Range& range) {
    return version >= range.first_version() && (!range.has_last_version() || version <= range.last_version());
  });
}

void truncate_single_site_ranges(wire::DurabilityHistory& history, uint64_t last_version) {
  for (Range& range : *history.mutable_single_site_ranges()) {
    range.set_first_version(std::min(range.first_version(), last_version + 1));
    if (range.last_version() > last_version) range.set_last_version(last_version);
  }
}

void open_single_site_range(wire::DurabilityHistory& history) {
  if (!has_open_range(history))
    history.add_single_site_ranges()->set_first_version(history.two_site_version() + 1);
}

void close_single_site_range(wire::DurabilityHistory& history, uint64_t last_version) {
  if (!has_open_range(history)) return;
  history.mutable_single_site_ranges()->rbegin()->set_last_version(last_version);
  history.set_two_site_version(last_version);
}

void prune_single_site_ranges(wire::DurabilityHistory& history, const StateMachine& state) {
  const auto is_released = [&](const Range& range) {
    return range.has_last_version() && range.last_version() <= state.get_max_version() &&
           !state.has_unreleased_record(range.first_version(), range.last_version());
  };
  auto& ranges = *history.mutable_single_site_ranges();
  ranges.erase(std::remove_if(ranges.begin(), ranges.end(), is_released), ranges.end());
}

}  // namespace twinstore
