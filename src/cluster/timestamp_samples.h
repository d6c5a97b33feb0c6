#pragma once

#include "common/ids.h"
#include "common/runtime.h"
#include "twinstore/wire/cluster.pb.h"

namespace twinstore {

// Timestamps follow wall clocks, which may jump, so they do not tell how old a transaction is. The active
// controller therefore adds the current timestamp to the map at intervals of its monotonic clock, and every
// node keeps its timestamps above the latest sample.
inline constexpr Duration kTimestampSampleInterval = 1h;
// The oldest is then at least 26 intervals old, which is over 24 hours even on a clock that runs 8% fast.
inline constexpr int kTimestampSampleCount = 27;

// 0 if there is none.
inline Timestamp get_latest_sample(const wire::ClusterSettings& settings) {
  return settings.timestamp_samples().empty() ? 0 : *settings.timestamp_samples().rbegin();
}

// A node that has these settings generates only higher timestamps.
inline Timestamp get_timestamp_floor(const wire::ClusterSettings& settings) {
  return std::max(settings.timestamp_floor(), get_latest_sample(settings));
}

// The outcome of a transaction with a lower commit timestamp may be dropped.
inline Timestamp get_expiry_timestamp(const wire::ClusterSettings& settings) {
  return settings.timestamp_samples_size() < kTimestampSampleCount ? 0 : settings.timestamp_samples(0);
}

inline void add_timestamp_sample(wire::ClusterSettings& settings, Timestamp timestamp) {
  auto& samples = *settings.mutable_timestamp_samples();
  samples.Add(std::max(timestamp, get_latest_sample(settings) + 1));
  if (samples.size() > kTimestampSampleCount) samples.erase(samples.begin());
  settings.set_format5_sample_count(
      std::min<uint32_t>(settings.format5_sample_count() + 1, kTimestampSampleCount));
}

}  // namespace twinstore
