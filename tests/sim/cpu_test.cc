// The simulator's model of an event loop's processor time.
#include <gtest/gtest.h>

#include "sim/cluster.h"

namespace twinstore::sim {
namespace {

// One machine on which a request, or a KiB, takes 1 ms.
class CpuTest : public testing::Test {
 protected:
  CpuTest() {
    machine.set_cpu_costs({.request = 1ms, .kibibyte = 1ms});
    machine.start_process();
  }

  World world{1, TraceLevel::kOff};
  Machine machine{world, 1, "node", kNorth};
};

TEST_F(CpuTest, RequestsQueueAndTimersDoNot) {
  int request_count = 0;
  for (int index = 0; index < 500; ++index) machine.handle_request(0, [&] { ++request_count; });
  int count_at_timer = 0;
  machine.schedule(100ms, [&] { count_at_timer = request_count; });
  world.run_for(501ms);
  EXPECT_EQ(count_at_timer, 101);
  EXPECT_EQ(request_count, 500);
  EXPECT_GE(machine.get_load().queueing_delay, 100ms);
  EXPECT_GE(machine.get_load().busy_fraction, 0.5);
  world.run_for(1s);
  EXPECT_LT(machine.get_load().queueing_delay, 1ms);
}

TEST_F(CpuTest, BackgroundWorkGetsANinthOfABusyLoop) {
  int background_count = 0;
  for (int index = 0; index < 1000; ++index) {
    machine.handle_request(0, [] {});
    machine.post_background(WorkClass::kBatch, [&] {
      ++background_count;
      machine.charge_sending(1024);
    });
  }
  world.run_for(900ms);
  EXPECT_NEAR(background_count, 100, 2);
}

}  // namespace
}  // namespace twinstore::sim
