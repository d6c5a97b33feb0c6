#pragma once

#include <algorithm>
#include <cmath>
#include <random>
#include <vector>

namespace twinstore {

// Draws index i of `count` with a weight of 1 / (i + 1)^exponent. An exponent of 0 is uniform; any other
// takes 8 bytes per index. Thread-safe.
class ZipfDistribution {
 public:
  ZipfDistribution(uint64_t count, double exponent) : count_(count) {
    if (exponent == 0) return;
    cumulative_weights_.reserve(count);
    double total = 0;
    for (uint64_t rank = 1; rank <= count; ++rank)
      cumulative_weights_.push_back(total += std::pow(rank, -exponent));
  }

  uint64_t draw_index(std::mt19937_64& random) const {
    if (cumulative_weights_.empty()) return std::uniform_int_distribution<uint64_t>(0, count_ - 1)(random);
    const double point = std::uniform_real_distribution(0.0, cumulative_weights_.back())(random);
    return std::ranges::lower_bound(cumulative_weights_, point) - cumulative_weights_.begin();
  }

 private:
  uint64_t count_;
  std::vector<double> cumulative_weights_;
};

}  // namespace twinstore
