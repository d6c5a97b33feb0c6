#pragma once

#include <algorithm>
#include <iterator>
#include <ranges>

namespace twinstore {

// Reorders `values`. Returns zero if there is none.
template <std::ranges::random_access_range Range>
std::ranges::range_value_t<Range> select_lower_median(Range&& values) {
  if (std::ranges::empty(values)) return {};
  const auto middle = std::ranges::begin(values) + (std::ranges::ssize(values) - 1) / 2;
  std::ranges::nth_element(values, middle);
  return *middle;
}

}  // namespace twinstore
