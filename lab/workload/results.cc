#include "lab/workload/results.h"

#include <boost/json.hpp>
#include <cmath>
#include <limits>

namespace twinstore {
namespace {

// Bucket i holds latencies up to kBucketRatio^i microseconds. The last one holds failures.
constexpr double kBucketRatio = 1.01;
constexpr size_t kBucketCount = 2200;

double get_seconds(const PhaseResults& phase) {
  return std::chrono::duration<double>(phase.end - phase.start).count();
}

double get_goodput(const PhaseResults& phase, const ClassResults& results) {
  return phase.end > phase.start ? static_cast<double>(results.succeeded_count) / get_seconds(phase) : 0;
}

}  // namespace

void LatencyHistogram::record(Duration latency) {
  const double microseconds = std::max(1.0, std::chrono::duration<double, std::micro>(latency).count());
  const auto index = static_cast<size_t>(std::ceil(std::log(microseconds) / std::log(kBucketRatio)));
  bucket_counts_.resize(kBucketCount);
  ++bucket_counts_[std::min(index, kBucketCount - 1)];
  ++sample_count_;
}

void LatencyHistogram::merge(const LatencyHistogram& other) {
  bucket_counts_.resize(kBucketCount);
  for (size_t index = 0; index < other.bucket_counts_.size(); ++index)
    bucket_counts_[index] += other.bucket_counts_[index];
  sample_count_ += other.sample_count_;
}

void LatencyHistogram::subtract(const LatencyHistogram& earlier) {
  bucket_counts_.resize(kBucketCount);
  for (size_t index = 0; index < earlier.bucket_counts_.size(); ++index)
    bucket_counts_[index] -= earlier.bucket_counts_[index];
  sample_count_ -= earlier.sample_count_;
}

double LatencyHistogram::get_percentile_ms(double fraction) const {
  if (sample_count_ == 0) return 0;
  const auto rank = static_cast<uint64_t>(std::ceil(fraction * static_cast<double>(sample_count_)));
  uint64_t count = 0;
  for (size_t index = 0; index + 1 < kBucketCount; ++index) {
    count += bucket_counts_[index];
    if (count >= rank) return std::pow(kBucketRatio, index) / 1000;
  }
  return std::numeric_limits<double>::infinity();
}

boost::json::value encode_percentile(const LatencyHistogram& latency, double fraction) {
  const double milliseconds = latency.get_percentile_ms(fraction);
  return std::isinf(milliseconds) ? boost::json::value() : boost::json::value(milliseconds);
}

void ClassResults::merge(const ClassResults& other) {
  scheduled_count += other.scheduled_count;
  succeeded_count += other.succeeded_count;
  refused_count += other.refused_count;
  timed_out_count += other.timed_out_count;
  error_count += other.error_count;
  attempt_count += other.attempt_count;
  busy_reply_count += other.busy_reply_count;
  silent_timeout_count += other.silent_timeout_count;
  conflict_count += other.conflict_count;
  two_sites_count += other.two_sites_count;
  two_disk_groups_count += other.two_disk_groups_count;
  committed_bytes += other.committed_bytes;
  two_disk_groups_bytes += other.two_disk_groups_bytes;
  max_staleness_ms = std::max(max_staleness_ms, other.max_staleness_ms);
  latency.merge(other.latency);
}

ClassResults WorkloadResults::get_total(TrafficClass traffic_class) const {
  ClassResults total;
  for (const PhaseResults& phase : phases) total.merge(phase.get_class(traffic_class));
  return total;
}

std::string format_workload_results(const WorkloadResults& results) {
  std::string text = fmt::format("{:<16} {:<8} {:>9} {:>8} {:>8} {:>8} {:>8} {:>8} {:>9} {:>6} {:>8} {:>7}\n",
                                 "phase", "class", "scheduled", "ok/s", "p50 ms", "p99 ms", "max ms",
                                 "refused", "timed out", "errors", "busy", "silent");
  for (const PhaseResults& phase : results.phases) {
    for (size_t index = 0; index < kTrafficClassCount; ++index) {
      const ClassResults& row = phase.classes[index];
      if (row.scheduled_count == 0) continue;
      text += fmt::format(
          "{:<16} {:<8} {:>9} {:>8.1f} {:>8.1f} {:>8.1f} {:>8.1f} {:>8} {:>9} {:>6} {:>8} {:>7}\n",
          phase.name, get_traffic_class_name(static_cast<TrafficClass>(index)), row.scheduled_count,
          get_goodput(phase, row), row.latency.get_percentile_ms(0.5), row.latency.get_percentile_ms(0.99),
          row.latency.get_percentile_ms(1), row.refused_count, row.timed_out_count, row.error_count,
          row.busy_reply_count, row.silent_timeout_count);
    }
  }
  for (const std::string& message : results.messages) text += message + "\n";
  return text + fmt::format("Wrong answers: {}\n", results.wrong_answer_count);
}

std::string format_workload_results_json(const WorkloadResults& results) {
  boost::json::array phases;
  for (const PhaseResults& phase : results.phases) {
    boost::json::object classes;
    for (size_t index = 0; index < kTrafficClassCount; ++index) {
      const ClassResults& row = phase.classes[index];
      classes[get_traffic_class_name(static_cast<TrafficClass>(index))] = {
          {"scheduled_count", row.scheduled_count},
          {"succeeded_count", row.succeeded_count},
          {"refused_count", row.refused_count},
          {"timed_out_count", row.timed_out_count},
          {"error_count", row.error_count},
          {"attempt_count", row.attempt_count},
          {"busy_reply_count", row.busy_reply_count},
          {"silent_timeout_count", row.silent_timeout_count},
          {"conflict_count", row.conflict_count},
          {"two_sites_count", row.two_sites_count},
          {"two_disk_groups_count", row.two_disk_groups_count},
          {"max_staleness_ms", row.max_staleness_ms},
          {"succeeded_per_second", get_goodput(phase, row)},
          {"p50_ms", encode_percentile(row.latency, 0.5)},
          {"p99_ms", encode_percentile(row.latency, 0.99)},
          {"max_ms", encode_percentile(row.latency, 1)}};
    }
    phases.push_back({{"name", phase.name},
                      {"start_s", std::chrono::duration<double>(phase.start).count()},
                      {"duration_s", get_seconds(phase)},
                      {"classes", std::move(classes)}});
  }
  return boost::json::serialize(boost::json::object{{"format_version", 1},
                                                    {"phases", std::move(phases)},
                                                    {"wrong_answer_count", results.wrong_answer_count},
                                                    {"messages", boost::json::value_from(results.messages)}});
}

}  // namespace twinstore
