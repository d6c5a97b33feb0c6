#pragma once

#include <array>
#include <span>

#include "lab/check/checker.h"

namespace twinstore {

inline constexpr OperationIndex kNoOperation = UINT32_MAX;

// Counts anomalies into a report, and writes a counterexample for the first few of each kind.
class AnomalyLog {
 public:
  AnomalyLog(const History& history, CheckReport& report);

  // Lists `operations`, except kNoOperation, under `summary`, each with its accesses to `keys`.
  void add_anomaly(AnomalyKind kind, std::string summary, std::span<const OperationIndex> operations,
                   std::span<const KeyIndex> keys);

 private:
  [[nodiscard]] std::string describe_operation(OperationIndex index, std::span<const KeyIndex> keys) const;

  const History& history_;
  CheckReport& report_;
  std::array<size_t, kAnomalyKindCount> counts_{};
};

std::string describe_value(const ValueDigest& value);

}  // namespace twinstore
