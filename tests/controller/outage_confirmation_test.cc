// A status that reports an outage needs a quorum that answers after the outage began.
#include "tests/controller/controller_fixture.h"

namespace twinstore {
namespace {

class OutageConfirmationTest : public ControllerTest {
 protected:
  void SetUp() override {
    start_cluster();
    cluster->edit_report = [this](wire::NodeReport& report) {
      for (const auto& [id, volume] : get_map().get_volumes())
        report.mutable_service()->add_stopped_volumes(id);
    };
    cluster->runtime.run_for(200ms);
  }

  v1::GetStatusResponse get_status() {
    v1::GetStatusResponse status;
    EXPECT_TRUE(status.ParseFromString(cluster->call_admin("GetStatus", v1::GetStatusRequest()).response()));
    EXPECT_EQ(status.counters().state(), v1::SERVICE_STATE_STOPPED);
    return status;
  }
};

TEST_F(OutageConfirmationTest, QuorumConfirmsAnOutage) { EXPECT_FALSE(get_status().is_map_unconfirmed()); }

TEST_F(OutageConfirmationTest, LeaderThatHasJustLostItsQuorumConfirmsNoOutage) {
  // Its loads fail, while its member still believes that it leads.
  cluster->learners.insert(cluster->leader);
  EXPECT_TRUE(get_status().is_map_unconfirmed());
}

}  // namespace
}  // namespace twinstore
