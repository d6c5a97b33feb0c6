// The events of incidents that cause no decision.
#include <gmock/gmock.h>

#include "tests/controller/controller_fixture.h"

namespace twinstore {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class IncidentRecorderTest : public ControllerTest {
 protected:
  void SetUp() override { start_cluster(); }

  [[nodiscard]] std::vector<std::string> list_messages(std::string_view code) const {
    std::vector<std::string> messages;
    for (const wire::Event& event : get_map().get_events()) {
      if (event.code() == code) messages.push_back(event.message());
    }
    return messages;
  }
  void isolate_nodes(SiteId site) {
    isolate_peers(
        [this, site](PeerId peer) { return !is_controller(peer) && cluster->get_site(peer) == site; });
  }
};

TEST_F(IncidentRecorderTest, SilenceOfAllNodesIsAnOutage) {
  isolate_peers([](PeerId peer) { return !is_controller(peer); });
  cluster->runtime.run_for(5s);
  EXPECT_THAT(list_messages("COUNTERS_NOT_SERVED"), ElementsAre(HasSubstr("No node reports")));
  heal_and_settle();
  cluster->runtime.run_for(12s);
  EXPECT_EQ(list_messages("COUNTERS_SERVED").size(), 1);
}

TEST_F(IncidentRecorderTest, LossOfTheWinnerIsRecordedBeforeTheOtherSiteHasCaughtUp) {
  isolate_nodes(0);
  cluster->runtime.run_for(5s);
  cluster->is_resync_enabled = false;
  isolate_peers([](PeerId) { return false; });
  cluster->runtime.run_for(9s);
  ASSERT_EQ(get_map().get_settings().winner_site(), 1);
  EXPECT_THAT(list_messages("WINNER_DOWN"), ElementsAre());
  isolate_nodes(1);
  cluster->runtime.run_for(5s);
  EXPECT_THAT(list_messages("WINNER_DOWN"), ElementsAre(HasSubstr(get_site_name(get_map(), 1))));
}

TEST_F(IncidentRecorderTest, LostQuorumIsRecordedWithItsPeriodAndTheFailedCounters) {
  const PeerId leader = std::exchange(cluster->leader, 0);
  cluster->runtime.run_for(5s);
  cluster->edit_report = [failure_micros = cluster->runtime.get_wall_micros()](wire::NodeReport& report) {
    wire::ServiceReport::FailurePeriod& period = *report.mutable_service()->mutable_latest_failures();
    // Only the failures of node 1 are within the outage.
    period.set_start_micros(failure_micros - (report.node() == 1 ? 0 : 60'000'000));
    period.set_end_micros(period.start_micros());
    period.set_request_count(7);
  };
  cluster->runtime.run_for(20s);
  cluster->leader = leader;
  cluster->runtime.run_for(5s);
  EXPECT_THAT(list_messages("CONTROLLER_QUORUM_RESTORED"), ElementsAre(HasSubstr("had no quorum from 20")));
  EXPECT_THAT(list_messages("COUNTERS_FAILED"), ElementsAre(HasSubstr("At least 7 counter requests")));
}

TEST_F(IncidentRecorderTest, SecondLossOfTheQuorumHasItsOwnStart) {
  const auto get_start = [](const std::string& message) { return message.substr(0, message.find(" to ")); };
  const PeerId leader = cluster->leader;
  for (const size_t count : {1, 2}) {
    cluster->leader = 0;
    cluster->runtime.run_for(10s);
    cluster->leader = leader;
    ASSERT_LT(
        cluster->wait_until([&] { return list_messages("CONTROLLER_QUORUM_RESTORED").size() == count; }), 5s);
  }
  const std::vector<std::string> messages = list_messages("CONTROLLER_QUORUM_RESTORED");
  EXPECT_NE(get_start(messages[0]), get_start(messages[1]));
}

TEST_F(IncidentRecorderTest, FailedCountersOfARestartedNodeAreRecorded) {
  const PeerId leader = std::exchange(cluster->leader, 0);
  for (const uint64_t request_count : {7, 5}) {
    cluster->runtime.run_for(5s);
    cluster->edit_report = [=, micros = cluster->runtime.get_wall_micros()](wire::NodeReport& report) {
      if (report.node() != 1) return;
      wire::ServiceReport::FailurePeriod& period = *report.mutable_service()->mutable_latest_failures();
      period.set_start_micros(micros);
      period.set_end_micros(micros);
      period.set_request_count(request_count);
    };
    cluster->runtime.run_for(5s);
    cluster->edit_report = [](wire::NodeReport&) {};
    cluster->restart_node(1);
  }
  cluster->runtime.run_for(5s);
  cluster->leader = leader;
  cluster->runtime.run_for(5s);
  EXPECT_THAT(list_messages("COUNTERS_FAILED"), ElementsAre(HasSubstr("At least 12 counter requests")));
}

// North's disks open after the controllers have a quorum again, and South has not been missed yet.
TEST_F(IncidentRecorderTest, SiteWithoutPowerTakesNothingOverAfterABlackout) {
  const PeerId leader = std::exchange(cluster->leader, 0);
  isolate_nodes(1);
  cluster->runtime.run_for(20s);
  cluster->edit_report = [](wire::NodeReport& report) {
    report.clear_disks();
    report.clear_silent_nodes();
  };
  cluster->leader = leader;
  cluster->runtime.run_for(200ms);
  cluster->edit_report = [](wire::NodeReport&) {};
  cluster->runtime.run_for(10s);
  EXPECT_THAT(list_messages("WINNER_SET"),
              ElementsAre(testing::AllOf(HasSubstr(get_site_name(get_map(), 0) + " takes over"),
                                         HasSubstr("served no counter"))));
}

}  // namespace
}  // namespace twinstore
