#pragma once

#include <cmath>

#include "common/runtime.h"

namespace twinstore {

inline double divide_durations(Duration dividend, Duration divisor) {
  return std::chrono::duration<double>(dividend) / divisor;
}

// Moves `average` towards `sample`, which covers `elapsed`. The result does not depend on how often it is
// called.
inline void update_average(double& average, double sample, Duration elapsed, Duration time_constant) {
  average = std::lerp(sample, average, std::exp(-divide_durations(elapsed, time_constant)));
}

}  // namespace twinstore
