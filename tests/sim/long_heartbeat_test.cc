// The cluster runs with a heartbeat interval of seconds (WA10).
#include "tests/sim/scenario_test.h"

namespace twinstore::sim {
namespace {

class LongHeartbeatTest : public ScenarioTest {
 protected:
  void SetUp() override {
    start_cluster({.scrub_interval = 24h});
    ASSERT_TRUE(put_text("saved"));
    // The invariant checker requires a report within 3 s of each status.
    set_timing(2500, 7500);
  }

  void TearDown() override {
    set_timing(50, 400);
    ScenarioTest::TearDown();
  }

  Result<v1::ChangeResponse> call_admin(const char* method, const google::protobuf::Message& request) {
    return get_scenario().wait_for_call<v1::ChangeResponse>([&](auto done) {
      get_cluster().add_client(kNorth).call_admin<v1::ChangeResponse>(method, request, {.timeout = 10s},
                                                                      done);
    });
  }

  void set_timing(int heartbeat_ms, int timeout_ms) {
    v1::SetSettingsRequest request;
    for (const std::string name : {"heartbeat_interval", "suspicion_timeout", "lease_duration"}) {
      v1::Setting& setting = *request.add_settings();
      setting.set_name("timing." + name + "_ms");
      setting.set_value(std::to_string(name == "heartbeat_interval" ? heartbeat_ms : timeout_ms));
    }
    const Result<v1::ChangeResponse> response = call_admin("SetSettings", request);
    ASSERT_TRUE(response) << response.error().message;
    run_for(30s);
  }
};

TEST_F(LongHeartbeatTest, ControllersCountAsVoting) {
  for (int sample = 0; sample < 20; ++sample) {
    const v1::GetStatusResponse status = get_scenario().get_status().value();
    ASSERT_EQ(status.health(), v1::HEALTH_OK) << status.findings(0).message();
    ASSERT_TRUE(status.is_failover_ready());
    run_for(700ms);
  }
  v1::SetQuorumPinnedRequest request;
  request.set_site("north");
  request.set_is_pinned(true);
  request.set_is_dry_run(true);
  EXPECT_TRUE(call_admin("SetQuorumPinned", request));
}

TEST_F(LongHeartbeatTest, ReplaceGetsItsEvidenceWithinTheDefaultTimeoutOfACommand) {
  // The longest that `settings set` accepts.
  set_timing(3333, 10'000);
  v1::ReplaceDiskRequest request;
  request.set_disk("d1");
  request.set_is_dry_run(true);
  for (int index = 0; index < 5; ++index) {
    const Result<v1::ChangeResponse> response = call_admin("ReplaceDisk", request);
    ASSERT_TRUE(response) << response.error().message;
    run_for(700ms);
  }
}

TEST_F(LongHeartbeatTest, SlowDiskIsEvicted) {
  start_workload();
  run_for(10s);
  get_cluster().get_disk(1).slow_down(80ms);
  EXPECT_TRUE(get_scenario().get_world().run_until(
      [&] { return get_cluster().get_map().get_disk(1).state() == wire::DISK_STATE_DOWN; }, 60s));
  get_cluster().get_disk(1).heal();
}

}  // namespace
}  // namespace twinstore::sim
