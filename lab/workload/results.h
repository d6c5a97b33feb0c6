#pragma once

#include <array>
#include <boost/json/fwd.hpp>
#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "common/runtime.h"
#include "lab/workload/spec.h"

namespace twinstore {

// Latencies to within 1%. A failure is recorded as Duration::max().
class LatencyHistogram {
 public:
  void record(Duration latency);
  void merge(const LatencyHistogram& other);
  // Leaves the samples recorded since `earlier`, a copy of this histogram, was taken.
  void subtract(const LatencyHistogram& earlier);
  // `fraction` is in (0, 1]. Infinite if that rank is a failure; 0 if there are no samples.
  [[nodiscard]] double get_percentile_ms(double fraction) const;

 private:
  std::vector<uint64_t> bucket_counts_;
  uint64_t sample_count_ = 0;
};

// In milliseconds. An infinite percentile is null, because JSON has no infinity.
boost::json::value encode_percentile(const LatencyHistogram& latency, double fraction);

// The arrivals of one class that were scheduled in one phase.
struct ClassResults {
  uint64_t scheduled_count = 0;
  uint64_t succeeded_count = 0;
  // The failures, by final error: an explicit busy or unavailable reply; no definite reply by the timeout;
  // any other.
  uint64_t refused_count = 0;
  uint64_t timed_out_count = 0;
  uint64_t error_count = 0;

  // Single HTTP attempts: all of them, those answered 429, and those that were sent and got no reply in time.
  uint64_t attempt_count = 0;
  uint64_t busy_reply_count = 0;
  uint64_t silent_timeout_count = 0;
  // Commits whose condition failed, after which the transaction read again.
  uint64_t conflict_count = 0;
  // Acknowledged commits, by durability.
  uint64_t two_sites_count = 0;
  uint64_t two_disk_groups_count = 0;
  // The encoded mutations (keys and values) of acknowledged commits: all, and those held in one site.
  uint64_t committed_bytes = 0;
  uint64_t two_disk_groups_bytes = 0;
  // Reports only.
  uint64_t max_staleness_ms = 0;

  // From scheduled start to final success.
  LatencyHistogram latency;

  [[nodiscard]] uint64_t get_failed_count() const { return refused_count + timed_out_count + error_count; }
  [[nodiscard]] bool has_success_fraction(double min_fraction) const {
    return succeeded_count > 0 &&
           static_cast<double>(succeeded_count) >= min_fraction * static_cast<double>(scheduled_count);
  }
  void merge(const ClassResults& other);
};

struct PhaseResults {
  std::string name;
  // On the history's clock.
  Time start{};
  Time end{};
  std::array<ClassResults, kTrafficClassCount> classes;

  [[nodiscard]] const ClassResults& get_class(TrafficClass traffic_class) const {
    return classes[static_cast<size_t>(traffic_class)];
  }
};

struct WorkloadResults {
  std::vector<PhaseResults> phases;
  // Counter transactions that succeeded, by the site of their office.
  std::map<std::string, uint64_t> site_transaction_counts;
  // Replies that were malformed, or held a value that fails its own checksum or names another key.
  uint64_t wrong_answer_count = 0;
  // The first few wrong answers, and the first few errors behind `error_count`.
  std::vector<std::string> messages;

  // The sum over all phases.
  [[nodiscard]] ClassResults get_total(TrafficClass traffic_class) const;
};

// A table with one row per phase and class.
std::string format_workload_results(const WorkloadResults& results);
std::string format_workload_results_json(const WorkloadResults& results);

}  // namespace twinstore
