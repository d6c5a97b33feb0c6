#pragma once

#include <array>

namespace twinstore {

// What a disk and its node carry, in three measures of falling importance. Each counts half of the volume
// that is being placed, which makes it the growth of a sum of squares if the volume goes there.
using Load = std::array<double, 3>;

// A move must gain this much in one measure: the source has more than `ratio` times the target, plus
// `margin`.
struct Tolerance {
  double ratio = 1;
  double margin = 0;

  [[nodiscard]] bool is_exceeded(double source, double target) const {
    return source > (ratio * target) + margin;
  }
};

// Keeps every node within 25% of the mean, and the ownership, which is cheap to move, closer.
inline constexpr Tolerance kNodeCopyTolerance{1.15, 0};
inline constexpr Tolerance kNodeOwnerTolerance{1.05, 0};
// Disks hold so few volumes that a new keyspace's placement may already differ by two.
inline constexpr Tolerance kDiskTolerance{4.0 / 3, 0.9};

// Whether a move gains beyond the tolerance in one measure, and loses in no earlier one. Each such move
// lowers the three sums of squares lexicographically, so the moves end.
inline bool is_move_useful(const Load& source, const Load& target,
                           const std::array<Tolerance, 3>& tolerances) {
  for (size_t index = 0; index < source.size() && source[index] >= target[index]; ++index) {
    if (tolerances[index].is_exceeded(source[index], target[index])) return true;
  }
  return false;
}

// If not, no move is useful to a disk whose load is at least `target` in every measure.
inline bool exceeds_any_tolerance(const Load& source, const Load& target,
                                  const std::array<Tolerance, 3>& tolerances) {
  for (size_t index = 0; index < source.size(); ++index) {
    if (tolerances[index].is_exceeded(source[index], target[index])) return true;
  }
  return false;
}

}  // namespace twinstore
