#pragma once

#include <cmath>
#include <cstdint>
#include <initializer_list>
#include <iterator>

#include "common/runtime.h"

namespace twinstore::sim {

// SplitMix64. The distributions of <random> differ between standard libraries, so they would not replay.
class Random {
 public:
  explicit Random(uint64_t seed) : state_(seed) {}

  uint64_t generate() {
    uint64_t value = state_ += 0x9e3779b97f4a7c15;
    value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
    value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
    return value ^ (value >> 31);
  }

  // Both bounds are inclusive.
  int64_t draw_integer(int64_t minimum, int64_t maximum) {
    return minimum + static_cast<int64_t>(generate() % static_cast<uint64_t>(maximum - minimum + 1));
  }
  size_t draw_index(size_t size) { return generate() % size; }
  double draw_fraction() { return static_cast<double>(generate() >> 11) * 0x1p-53; }
  bool draw_chance(double probability) { return probability > 0 && draw_fraction() < probability; }
  Duration draw_duration(Duration minimum, Duration maximum) {
    return Duration(draw_integer(minimum.count(), maximum.count()));
  }
  // Every order of magnitude between the positive bounds is about equally likely.
  Duration draw_logarithmic_duration(Duration minimum, Duration maximum) {
    const Duration lower = minimum * (int64_t{1} << draw_integer(0, std::ilogb(maximum / minimum)));
    return draw_duration(lower, std::min(2 * lower, maximum));
  }

  template <typename Range>
  auto& choose(Range& range) {
    return *std::next(std::begin(range), static_cast<ptrdiff_t>(draw_index(std::size(range))));
  }
  template <typename T>
  T choose(std::initializer_list<T> values) {
    return values.begin()[draw_index(values.size())];
  }

 private:
  uint64_t state_;
};

}  // namespace twinstore::sim
