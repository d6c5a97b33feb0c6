#pragma once

#include <cstddef>
#include <string>
#include <string_view>
#include <vector>

#include "lab/check/history.h"

namespace twinstore {

enum class AnomalyKind : uint8_t {
  // A record's reads and writes have no order that respects real time, as with a stale read.
  kNotLinearizable,
  // Transactions form a dependency cycle, real-time order included, or a condition was ignored.
  kNotSerializable,
  // A part of a transaction was visible without the rest.
  kNotAtomic,
  // A transaction id took effect twice or had two outcomes.
  kNotExactlyOnce,
  // An acknowledged write was missing, and no later read saw it.
  kLostWrite,
  // A write that was refused, or whose condition failed, was visible.
  kRefusedWriteVisible,
  // A read returned a value or version that no write explains.
  kWrongValue,
};
inline constexpr int kAnomalyKindCount = 7;

// Such as "lost_write".
std::string_view get_anomaly_name(AnomalyKind kind);

struct Anomaly {
  AnomalyKind kind = AnomalyKind::kWrongValue;
  // The counterexample: a summary line, then one line per operation involved.
  std::string description;
};

// The longest time for which counter-priority writes to a volume were attempted and none committed.
struct ServiceGap {
  // Such as "north/7": the keyspace and the volume's index in it.
  std::string volume;
  Time start{};
  Duration length{};
};

struct CheckReport {
  size_t read_count = 0;
  size_t committed_count = 0;
  size_t condition_failed_count = 0;
  size_t refused_count = 0;
  // Transactions with no definite reply that a read proved to have committed, and the remainder.
  size_t inferred_count = 0;
  size_t unknown_count = 0;
  // Keys with an acknowledged write that no later read covers. A final read-back makes this 0.
  size_t unverified_key_count = 0;

  size_t anomaly_count = 0;
  // The first few of each kind.
  std::vector<Anomaly> anomalies;
  // One per volume written, longest first.
  std::vector<ServiceGap> service_gaps;

  [[nodiscard]] bool is_valid() const { return anomaly_count == 0; }
  [[nodiscard]] bool has_anomaly(AnomalyKind kind) const;
  [[nodiscard]] Duration get_longest_gap() const {
    return service_gaps.empty() ? Duration{} : service_gaps[0].length;
  }
};

// Reports only behaviour that no correct store could show. It finds most when each put has a distinct
// value and the history ends with a read of every written key. Deterministic.
CheckReport check_history(const History& history);

// Service gaps of the commits that started in [from, until), longest first.
std::vector<ServiceGap> measure_service_gaps(const History& history, Time from = Time::min(),
                                             Time until = Time::max());

std::string format_check_report(const CheckReport& report);
std::string format_check_report_json(const CheckReport& report);

}  // namespace twinstore
