#pragma once

#include "common/ids.h"
#include "common/runtime.h"
#include "twinstore/wire/cluster.pb.h"

namespace twinstore {

// Timestamps follow wall clocks, which may jump, so they do not tell how old a transaction is. The active
// controller therefore adds the current timestamp to the map at intervals of its monotonic clock, and every
// node keeps its timestamps above the latest sample.
inline constexpr Duration kTimestampSampleInterval = 1h;

// The oldest of this many samples is older than `retention`, even on a clock that runs 8% fast.
constexpr int compute_sample_count(Duration retention) {
  return static_cast<int>(((retention / kTimestampSampleInterval * 108) + 99) / 100) + 1;
}

// For the retention of disk formats before 5.
inline constexpr int kDaySampleCount = compute_sample_count(24h);
static_assert(kDaySampleCount == 27);

// 0 if there is none.
inline Timestamp get_latest_sample(const wire::ClusterSettings& settings) {
  return settings.timestamp_samples().empty() ? 0 : *settings.timestamp_samples().rbegin();
}

// A node that has these settings generates only higher timestamps.
inline Timestamp get_timestamp_floor(const wire::ClusterSettings& settings) {
  return std::max(settings.timestamp_floor(), get_latest_sample(settings));
}

// The outcome of a transaction with a lower commit timestamp may be dropped. It never falls, even if the
// retention is raised.
inline Timestamp get_expiry_timestamp(const wire::ClusterSettings& settings) {
  if (settings.has_expiry_timestamp()) return settings.expiry_timestamp();
  return settings.timestamp_samples_size() < kDaySampleCount ? 0 : settings.timestamp_samples(0);
}

inline void add_timestamp_sample(wire::ClusterSettings& settings, Timestamp timestamp, Duration retention) {
  settings.set_expiry_timestamp(get_expiry_timestamp(settings));
  auto& samples = *settings.mutable_timestamp_samples();
  samples.Add(std::max(timestamp, get_latest_sample(settings) + 1));
  if (const int excess_count = samples.size() - compute_sample_count(retention); excess_count >= 0) {
    samples.erase(samples.begin(), samples.begin() + excess_count);
    settings.set_expiry_timestamp(samples[0]);
  }
  settings.set_format5_sample_count(std::min<uint32_t>(settings.format5_sample_count() + 1, kDaySampleCount));
}

}  // namespace twinstore
