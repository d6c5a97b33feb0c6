// The cluster-wide settings, and above all the lease duration, change while the cluster runs and fails.
#include <gmock/gmock.h>

#include "common/map_settings.h"
#include "controller/etcd/recovered_map.h"
#include "node/node.h"
#include "sim/fault_injector.h"
#include "tests/sim/scenario_test.h"

namespace twinstore::sim {
namespace {

using testing::HasSubstr;

constexpr const char* kHeartbeat = "timing.heartbeat_interval_ms";
constexpr const char* kSuspicion = "timing.suspicion_timeout_ms";
constexpr const char* kLease = "timing.lease_duration_ms";

FileSettings make_lease_file(Duration duration) {
  return {{.timing = {.lease_duration = duration}}, {{kLease, std::to_string(duration / 1ms)}}};
}

v1::SetSettingsRequest make_settings_request(const SettingTexts& values) {
  v1::SetSettingsRequest request;
  for (const auto& [name, value] : values) {
    v1::Setting& setting = *request.add_settings();
    setting.set_name(name);
    setting.set_value(value);
  }
  return request;
}

class SettingsTest : public ScenarioTest {
 protected:
  // `nodes` are those that the client knows; empty means all.
  Result<v1::ChangeResponse> set_settings(const SettingTexts& values, const std::vector<NodeId>& nodes = {}) {
    Client& client = get_cluster().add_client(kNorth, nodes);
    return get_scenario().wait_for_call<v1::ChangeResponse>([&](auto done) {
      client.call_admin<v1::ChangeResponse>("SetSettings", make_settings_request(values), {}, done);
    });
  }

  const wire::ClusterSettings& get_row() { return get_cluster().get_map().get_settings(); }
  Settings get_map_settings() { return parse_settings(get_row().values()); }

  v1::HealthFinding find_ignored_settings() {
    const v1::GetStatusResponse status = get_scenario().get_status().value();
    const auto finding = std::ranges::find(status.findings(), "SETTINGS_IGNORED", &v1::HealthFinding::code);
    return finding == status.findings().end() ? v1::HealthFinding() : *finding;
  }

  // Gives the owner of volume 1 a slow clock and current leases, and keeps every later map from it.
  void freeze_owner_map() {
    former_owner = get_owner();
    for (const NodeId node : get_cluster().list_nodes())
      get_cluster().get_machine(node).set_clock_drift(node == former_owner ? -kMaxClockDrift
                                                                           : kMaxClockDrift);
    ASSERT_TRUE(put_text("old"));
    run_for(200ms);
    drop_messages(Message::kMapUpdate, {former_owner});
  }

  // The owner's disk hangs, so it loses the volume while it can still read from memory.
  void depose_owner() {
    get_cluster().get_disk(former_owner).hang();
    ASSERT_TRUE(wait_until([&] { return get_owner() != former_owner; }));
  }

  void expect_no_stale_read() {
    // The others receive the map first. A Lock that reached the former owner would block its read.
    run_for(20ms);
    ASSERT_TRUE(put_text("new", kKey, &get_scenario().add_client(list_other_nodes(former_owner))));
    const Result<v1::Record> record =
        get_scenario().get(kKey, 1s, &get_scenario().add_client({former_owner}));
    EXPECT_FALSE(record) << record->value().text();
  }

  static constexpr DiskOptions kCachedDisk = {.cache_miss_probability = 0};
  NodeId former_owner = 0;
};

TEST_F(SettingsTest, OwnerWhoseFileHasALongerLeaseServesNoStaleRead) {
  ClusterOptions options{.disk = kCachedDisk};
  for (const NodeId node : {1, 2, 3}) options.file_settings[node] = make_lease_file(5s);
  options.file_settings[kWitness] = make_lease_file(900ms);
  // An equal value is no disagreement.
  options.file_settings[4] = make_lease_file(400ms);
  start_cluster(options);
  const v1::HealthFinding finding = find_ignored_settings();
  EXPECT_THAT(finding.names(), testing::ElementsAre("north-1", "north-2", "north-3", "witness"));
  EXPECT_THAT(finding.message(), HasSubstr("timing.lease_duration_ms = 900 on witness"));

  freeze_owner_map();
  const Time start_time = get_scenario().get_world().now();
  depose_owner();
  expect_no_stale_read();
  // The files do not delay the failover either.
  EXPECT_LT(get_scenario().get_world().now() - start_time, 4s);
}

TEST_F(SettingsTest, OwnerWithALongerSettingUsesTheDurationOfEachGrant) {
  start_cluster({.copies_per_site = 1, .disk = kCachedDisk});
  // Otherwise the others would wait for the new duration, which an earlier process may have granted.
  run_for(10s);
  former_owner = get_owner();
  ASSERT_TRUE(put_text("old"));
  const FaultId former_map = drop_messages(Message::kMapUpdate, list_other_nodes(former_owner));
  ASSERT_TRUE(set_settings({{kLease, "5000"}}));
  run_for(200ms);
  ASSERT_EQ(get_cluster().get_node(former_owner).get_map().get_settings().values_revision(),
            get_row().values_revision());
  isolate(former_owner);
  // The others thus never grant the longer duration.
  ASSERT_TRUE(set_settings({{kLease, "400"}}, list_other_nodes(former_owner)));
  get_network().remove_fault(former_map);
  ASSERT_TRUE(wait_until([&] { return get_owner() != former_owner; }));
  expect_no_stale_read();
}

TEST_F(SettingsTest, NewOwnerWaitsForALeaseFromBeforeTheChange) {
  start_cluster({.disk = kCachedDisk});
  ASSERT_TRUE(set_settings({{kLease, "5000"}}));
  freeze_owner_map();
  ASSERT_TRUE(set_settings({{kLease, "400"}}));
  run_for(200ms);
  depose_owner();
  expect_no_stale_read();
}

TEST_F(SettingsTest, RestartedMembersWaitForALeaseFromBeforeTheChange) {
  start_cluster({.disk = kCachedDisk});
  ASSERT_TRUE(set_settings({{kLease, "8000"}}));
  freeze_owner_map();
  // The longest of several former durations counts.
  ASSERT_TRUE(set_settings({{kLease, "600"}}));
  ASSERT_TRUE(set_settings({{kLease, "400"}}));
  depose_owner();
  cut_power(list_other_nodes(former_owner));
  for (const NodeId node : list_other_nodes(former_owner)) get_cluster().get_machine(node).erase_state_file();
  restart(list_other_nodes(former_owner));
  expect_no_stale_read();
}

TEST_F(SettingsTest, RestartedMembersWaitForARaisedLeaseThatTheirFilesLack) {
  start_cluster({.disk = kCachedDisk});
  ASSERT_TRUE(set_settings({{kLease, "8000"}}));
  freeze_owner_map();
  depose_owner();
  restart(list_other_nodes(former_owner));
  expect_no_stale_read();
}

TEST_F(SettingsTest, FormerLeaseIsKeptUntilEveryNodeHasTheChange) {
  start_cluster({.scrub_interval = 24h});
  ASSERT_TRUE(set_settings({{kLease, "5000"}}));
  run_for(1s);
  const FaultId isolation = isolate(1);
  ASSERT_TRUE(set_settings({{kLease, "400"}}, {4}));
  run_for(kMaxTimingValue + 5s);
  EXPECT_EQ(get_row().former_lease().duration_ms(), 5000);
  get_network().remove_fault(isolation);
  run_for(5s);
  EXPECT_TRUE(get_row().has_former_lease());
  run_for(kMaxTimingValue);
  EXPECT_FALSE(get_row().has_former_lease());
}

TEST_F(SettingsTest, MapWithoutSettingsAdoptsTheSafestValuesOfTheFiles) {
  ClusterOptions options{.control = {.admission = AdmissionLaw::kOff}, .is_map_without_settings = true};
  options.file_settings[2] = make_lease_file(3s);
  options.file_settings[3] = make_lease_file(2s);
  options.file_settings[5] = {{.timing = {.suspicion_timeout = 900ms}, .is_read_log_required = true}, {}};
  start_cluster(options);
  const Settings settings = get_map_settings();
  EXPECT_EQ(settings.timing.lease_duration, 3s);
  EXPECT_EQ(settings.timing.suspicion_timeout, 900ms);
  EXPECT_EQ(settings.control.admission, AdmissionLaw::kWindow);
  EXPECT_EQ(settings.scrub_interval, options.scrub_interval);
  EXPECT_TRUE(settings.is_read_log_required);
  EXPECT_THAT(find_ignored_settings().names(), testing::ElementsAre("north-3"));
}

TEST_F(SettingsTest, ForcedRecoveryKeepsAChangeThatOnlyNodesKnow) {
  start_cluster(ClusterOptions());
  ClusterMap base;
  ASSERT_TRUE(base.apply(get_cluster().get_map().make_complete_update()));
  ASSERT_TRUE(set_settings({{kLease, "3000"}, {"preferred_site", "south"}}));
  run_for(1s);
  cut_power(get_cluster().list_peers());
  get_cluster().get_metadata().replace_map(make_recovered_map(base, {}, 3, 0));
  get_cluster().heal();
  ASSERT_TRUE(put_text("after"));
  EXPECT_EQ(get_map_settings().timing.lease_duration, 3s);
  EXPECT_EQ(get_row().preferred_site(), kSouth);
}

TEST_F(SettingsTest, ChangesOfEverySettingEvictNothingUnderLoad) {
  start_cluster({.scrub_interval = 24h});
  start_workload();
  const std::vector<Epoch> epochs = list_epochs();
  const auto heartbeat_count = count_messages([](const Message& message) { return message.has_heartbeat(); });
  const auto count_heartbeats_per_second = [&] {
    const int start_count = *heartbeat_count;
    run_for(5s);
    // Each of 6 nodes sends to 5 others.
    return (*heartbeat_count - start_count) / (5.0 * 6 * 5);
  };
  // The map reaches this node late in both directions of the change.
  for (const auto& [interval, timeout] : {std::pair{"1000", "8000"}, {"20", "300"}, {"50", "400"}}) {
    const FaultId late_map = hold_messages(Message::kMapUpdate, {2});
    ASSERT_TRUE(set_settings({{kHeartbeat, interval},
                              {kSuspicion, timeout},
                              {kLease, timeout},
                              {"control.admission", interval == std::string("20") ? "off" : "window"}}));
    run_for(1500ms);
    get_network().remove_fault(late_map);
    run_for(9s);
    EXPECT_NEAR(count_heartbeats_per_second(), 1000.0 / std::stoi(interval), 0.3) << interval;
    EXPECT_EQ(list_epochs(), epochs) << interval;
  }
}

TEST_F(SettingsTest, LeasesDoNotLapseWhenTheHeartbeatIntervalGrows) {
  start_cluster({.disk = kCachedDisk});
  ASSERT_TRUE(put_text("value"));
  ASSERT_TRUE(set_settings({{kHeartbeat, "1000"}, {kSuspicion, "4000"}, {kLease, "4000"}}));
  for (int index = 0; index < 100; ++index) {
    ASSERT_TRUE(get_scenario().get(kKey, 200ms)) << index;
    run_for(100ms);
  }
}

TEST_F(SettingsTest, FailureDetectionFollowsTheSuspicionTimeout) {
  start_cluster(ClusterOptions());
  ASSERT_TRUE(set_settings({{kSuspicion, "6000"}}));
  run_for(7s);
  former_owner = get_owner();
  isolate(former_owner);
  run_for(2500ms);
  EXPECT_EQ(get_owner(), former_owner);
  EXPECT_TRUE(wait_until([&] { return get_owner() != former_owner; }));
}

TEST_F(SettingsTest, UnsafeOrInvalidChangeIsRefusedWhole) {
  start_cluster({.network = {.link_latency = 60ms}});
  const Revision revision = get_row().values_revision();
  const std::vector<std::pair<SettingTexts, std::string>> cases = {
      {{}, "settings is empty"},
      {{{kLease, "900"}, {"timing.lease", "1"}}, "no setting named \"timing.lease\""},
      {{{kLease, "60000"}}, "an integer from 200 to 10000"},
      {{{kLease, "1s"}}, "an integer from 200 to 10000"},
      {{{kHeartbeat, "200"}}, "three heartbeat intervals (600 ms)"},
      {{{kLease, "200"}}, "allows round trips of 80 ms"},
      {{{"control.admission", "rate"}}, "one of: off, window"},
      {{{"control.resync_pacing", "fixed-rate"}}, "control.resync_mbit_per_node"},
      {{{"preferred_site", "west"}}, "west"},
      {{{"copies_per_site", "1"}}, "is fixed"}};
  for (const auto& [values, message] : cases) {
    const Result<v1::ChangeResponse> response = set_settings(values);
    ASSERT_FALSE(response) << message;
    EXPECT_THAT(response.error().message, HasSubstr(message));
  }
  EXPECT_EQ(get_row().values_revision(), revision);
}

TEST_F(SettingsTest, OutcomeRetentionChangesWhenOutcomesExpireAndNeverMovesTheExpiryBack) {
  constexpr Duration kHour = 200ms;
  start_cluster({.outcome_retention = Settings().outcome_retention, .timestamp_sample_interval = kHour});
  const auto get_expiry = [this] { return get_cluster().get_disk(1).get_expiry_timestamp(); };
  const Timestamp first = get_scenario().put(kKey, "first").value().version();
  run_for(120 * kHour);
  EXPECT_LE(get_expiry(), first);

  ASSERT_TRUE(set_settings({{"storage.outcome_retention_h", "24"}}));
  run_for(3 * kHour);
  const Timestamp lowered_expiry = get_expiry();
  EXPECT_GT(lowered_expiry, first);

  ASSERT_TRUE(set_settings({{"storage.outcome_retention_h", "48"}}));
  const Timestamp second = get_scenario().put(kKey, "second").value().version();
  for (int hour = 0; hour < 48; ++hour) {
    run_for(kHour);
    ASSERT_GE(get_expiry(), lowered_expiry);
    ASSERT_LE(get_expiry(), second);
  }
  EXPECT_TRUE(wait_until([&] { return get_expiry() > second; }));
  EXPECT_FALSE(set_settings({{"storage.outcome_retention_h", "23"}}));
}

// The parameter is the seed.
class RandomSettingsTest : public SettingsTest, public testing::WithParamInterface<uint64_t> {
 protected:
  // It must outlive the last event.
  std::optional<FaultInjector> injector;
};

// The invariant checker and the history checker find a read by a former owner.
TEST_P(RandomSettingsTest, TimingChangesAmidRandomFaults) {
  Random random(GetParam());
  const auto draw_timeout = [&] { return random.choose<Duration>({300ms, 400ms, 1500ms, 4s}); };
  ClusterOptions options{.seed = GetParam(),
                         .copies_per_site = static_cast<uint32_t>(random.draw_integer(1, 2)),
                         .disk = kCachedDisk};
  for (NodeId node = 1; node <= 6; ++node) options.file_settings[node] = make_lease_file(draw_timeout());
  start_cluster(options);
  start_workload();
  Client& client = get_cluster().add_client(kNorth);
  injector.emplace(get_cluster(), FaultOptions());
  for (int step = 0; step < 12; ++step) {
    const SettingTexts values = {{kLease, std::to_string(draw_timeout() / 1ms)},
                                 {kHeartbeat, std::to_string(random.choose<int>({30, 50, 100}))}};
    client.call_admin<v1::ChangeResponse>("SetSettings", make_settings_request(values), {},
                                          [](const auto&) {});
    run_for(random.choose<Duration>({50ms, 500ms, 2s}));
  }
  injector->stop();
  get_scenario().heal_cluster();
  if (injector->may_have_lost_data()) end_without_recovery();
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomSettingsTest, testing::Range<uint64_t>(1, 21));

}  // namespace
}  // namespace twinstore::sim
