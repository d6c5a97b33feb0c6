#include "transaction/hybrid_clock.h"

#include <gtest/gtest.h>

#include "tests/cluster/cluster_fakes.h"

namespace twinstore {
namespace {

TEST(HybridClockTest, CoalescedHeartbeatLeavesItNoFurtherBehindItsSender) {
  constexpr uint64_t kLeadMicros = 5000;
  constexpr uint32_t kDelayMicros = 8000;
  ManualRuntime runtime;
  runtime.run_for(1s);
  HybridClock clock(runtime);
  wire::Heartbeat heartbeat;
  heartbeat.set_wall_micros(runtime.get_wall_micros());
  heartbeat.set_timestamp(runtime.get_wall_micros() + kLeadMicros);
  heartbeat.set_coalescing_delay_us(kDelayMicros);
  runtime.run_for(kDelayMicros * 1us);
  // The round trip leaves the sender's lead within the bounds of the median.
  clock.add_peer_clock(2, heartbeat, 20ms);
  EXPECT_EQ(clock.generate_timestamp(), runtime.get_wall_micros() + kLeadMicros);
}

}  // namespace
}  // namespace twinstore
