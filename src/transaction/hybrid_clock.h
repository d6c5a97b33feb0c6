#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>
#include <optional>
#include <set>
#include <vector>

#include "common/ids.h"
#include "common/runtime.h"
#include "transaction/clock_rate_meter.h"
#include "twinstore/wire/replication.pb.h"

namespace twinstore {

// A node's source of timestamps. Correctness needs only that they exceed those observed. They follow the
// median of the nodes' wall clocks, which makes them usable as times: timestamps never fall, so one clock
// that was ahead for a moment would otherwise shift them for good. Two nodes differ by less than a message
// between them takes, so a later transaction has a higher timestamp, except while a jump of the median
// spreads.
class HybridClock {
 public:
  explicit HybridClock(const Runtime& runtime) : runtime_(runtime) {}

  // Greater than every timestamp generated or observed so far.
  Timestamp generate_timestamp();
  // About what generate_timestamp() returned `age` ago, at the rate at which timestamps advance now.
  [[nodiscard]] Timestamp estimate_past_timestamp(Duration age) const;
  void observe(Timestamp timestamp);
  // The other nodes that the map shows as working. Until one's clock is known, it may be any time.
  void set_expected_peers(const std::set<NodeId>& peers) {
    expected_peers_.assign(peers.begin(), peers.end());
  }
  // Call with each heartbeat, and with its round trip time if it has one.
  void add_peer_clock(NodeId peer, const wire::Heartbeat& heartbeat, std::optional<Duration> round_trip_time);
  // Milliseconds since this clock or the median last jumped, rounded up; 0 if neither has.
  [[nodiscard]] uint64_t get_jump_age_ms() const;

 private:
  // While timestamps are ahead of the median they advance once per tick, so they still order commits by time.
  static constexpr Duration kSlowTickDuration = 10us;

  struct PeerClock {
    Time arrival_time{};
    // Bounds of its wall clock minus this node's monotonic clock.
    int64_t min_offset_micros = 0;
    int64_t max_offset_micros = 0;
    ClockRateMeter rate;
  };

  // The median. 0 until a peer's clock is known.
  [[nodiscard]] uint64_t get_agreed_micros(Time now) const;
  // The largest correction that is no jump.
  [[nodiscard]] int64_t get_drift_limit_micros() const;
  // The next timestamp.
  [[nodiscard]] Timestamp get_current_micros(Time now) const;
  // `timestamp` exceeds `latest_`.
  void advance_to(Timestamp timestamp, Time now);

  const Runtime& runtime_;
  Timestamp latest_ = 0;
  // The highest difference between an observed timestamp and the slow ticks at that time.
  std::optional<int64_t> slow_offset_micros_;
  // Every heartbeat walks these two, so they are compact.
  std::vector<NodeId> expected_peers_;
  absl::btree_map<NodeId, PeerClock> peer_clocks_;
  std::optional<int64_t> median_offset_micros_;
  // By how much the fastest of the nodes' monotonic clocks is proven to outrun the slowest, as a fraction.
  double rate_spread_ = 0;
  std::optional<Time> jump_time_;
};

}  // namespace twinstore
