#include "tests/controller/controller_fixture.h"

namespace twinstore {
namespace {

// WA10. The report of the former process is still current throughout.
TEST_F(ControllerTest, StatusCountsNoVoteOfAProcessThatHasExited) {
  constexpr PeerId kRestarted = kFirstControllerId + 2;
  start_cluster();
  ASSERT_EQ(cluster->get_status().health(), v1::HEALTH_OK);
  for (const std::optional<uint64_t> process : {std::optional<uint64_t>(), std::optional<uint64_t>(1)}) {
    cluster->connected_processes[kRestarted] = process;
    EXPECT_EQ(cluster->get_status().health(), v1::HEALTH_DEGRADED);
  }
  cluster->runtime.run_for(100ms);
  EXPECT_EQ(cluster->get_status().health(), v1::HEALTH_OK);
}

}  // namespace
}  // namespace twinstore
