#pragma once

#include <algorithm>

#include "twinstore/v1/admin.pb.h"

namespace twinstore {

inline int get_severity(v1::Health health) {
  switch (health) {
    case v1::HEALTH_OK:
      return 0;
    case v1::HEALTH_DEGRADED:
      return 1;
    case v1::HEALTH_CRITICAL:
      return 3;
    default:
      return 2;
  }
}

// Puts the most severe findings of `status` first, and sets its health to theirs.
inline void rank_findings(v1::GetStatusResponse& status) {
  auto& findings = *status.mutable_findings();
  std::stable_sort(findings.pointer_begin(), findings.pointer_end(), [](const auto* left, const auto* right) {
    return get_severity(left->health()) > get_severity(right->health());
  });
  status.set_health(findings.empty() ? v1::HEALTH_OK : findings[0].health());
}

}  // namespace twinstore
