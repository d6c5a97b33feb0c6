// Status while counters are refused, or their writes cannot finish.
#include <gmock/gmock.h>

#include "common/utc_time.h"
#include "node/metrics.h"
#include "tests/sim/scenario_test.h"

namespace twinstore::sim {
namespace {

auto has_code(const char* code) {
  return testing::Contains(testing::Property(&v1::HealthFinding::code, code));
}

class ServiceStatusTest : public ScenarioTest {
 protected:
  v1::GetStatusResponse get_status() { return get_scenario().get_status().value(); }

  Result<v1::ChangeResponse> create_token(Client& client, const CallOptions& options) {
    v1::CreateTokenRequest creation;
    creation.mutable_token()->set_name("auditor");
    creation.mutable_token()->set_role("reader");
    creation.mutable_token()->set_highest_priority("report");
    creation.set_hash(std::string(32, 'h'));
    return get_scenario().wait_for_call<v1::ChangeResponse>(
        [&](auto done) { client.call_admin<v1::ChangeResponse>("CreateToken", creation, options, done); });
  }
};

TEST_F(ServiceStatusTest, FullDisksAreCriticalBeforeAnyRequestIsRefused) {
  start_cluster(1);
  for (const DiskId disk : {1, 2, 3}) get_cluster().get_disk(disk).set_used_percent(96);
  run_for(1s);
  const v1::GetStatusResponse status = get_status();
  EXPECT_EQ(status.health(), v1::HEALTH_CRITICAL);
  EXPECT_THAT(status.findings(), has_code("DISKS_FULL"));
  EXPECT_EQ(status.counters().state(), v1::SERVICE_STATE_PARTIAL);
  EXPECT_EQ(status.summary().unavailable_count(), 3);
  EXPECT_FALSE(status.is_failover_ready());

  ASSERT_FALSE(get_scenario().put(kKey, "refused"));
  run_for(500ms);
  EXPECT_GT(get_status().counters().refused_count(), 0);
  for (const DiskId disk : {1, 2, 3}) get_cluster().get_disk(disk).set_used_percent(10);
  run_for(1s);
  EXPECT_EQ(get_status().health(), v1::HEALTH_DEGRADED) << "a refusal counts for 5 s";
  EXPECT_THAT(get_status().findings(), has_code("COUNTERS_REFUSED"));
}

TEST_F(ServiceStatusTest, CountersThatTimeOutLowerHealth) {
  start_cluster(1);
  const FaultId fault = drop_messages(Message::kAppend);
  ASSERT_FALSE(wait_for_commit(start_commit(make_put("stalled", kKey, "new"), get_owner())));
  ASSERT_FALSE(wait_for_commit(start_commit(make_put("stalled", kKey, "new"), get_owner(), 50ms)));
  run_for(500ms);
  const v1::GetStatusResponse status = get_status();
  EXPECT_GT(status.counters().short_timeout_failed_count(), 0);
  EXPECT_THAT(status.findings(), testing::Not(has_code("CLIENT_TIMEOUTS_TOO_SHORT")));
  EXPECT_THAT(status.findings(), has_code("COUNTERS_REFUSED"));
  EXPECT_GT(status.counters().failed_count(), 0);
  EXPECT_EQ(status.counters().state(), v1::SERVICE_STATE_PARTIAL);
  get_network().remove_fault(fault);
}

TEST_F(ServiceStatusTest, FailureUnderTheMinimumTimeoutIsAFindingAboutTheClient) {
  start_cluster(1);
  run_for(6s);
  const FaultId fault = drop_messages(Message::kAppend);
  ASSERT_FALSE(wait_for_commit(start_commit(make_put("short", kKey, "new"), get_owner(), 50ms)));
  get_network().remove_fault(fault);
  run_for(500ms);
  const v1::GetStatusResponse status = get_status();
  EXPECT_EQ(status.health(), v1::HEALTH_OK);
  EXPECT_EQ(status.counters().state(), v1::SERVICE_STATE_SERVED);
  EXPECT_EQ(status.counters().failed_count(), 0);
  EXPECT_THAT(status.counters().message(), testing::HasSubstr("1 requests failed with a timeout under"));
  const auto finding =
      std::ranges::find(status.findings(), "CLIENT_TIMEOUTS_TOO_SHORT", &v1::HealthFinding::code);
  ASSERT_NE(finding, status.findings().end());
  EXPECT_THAT(finding->names(), testing::ElementsAre(testing::StartsWith("\"office-")));
  run_for(6s);
  EXPECT_THAT(get_status().findings(), testing::Not(has_code("CLIENT_TIMEOUTS_TOO_SHORT")));
}

TEST_F(ServiceStatusTest, IsolatedSiteExportsNoOutageOfTheCluster) {
  start_cluster(1);
  cut(get_cluster().list_peers(kNorth), get_cluster().list_peers(kSouth));
  cut(get_cluster().list_peers(kNorth), {kWitness});
  run_for(kFailoverTimeout);
  get_scenario().require_progress(kFailoverTimeout);
  Client& client = get_cluster().add_client(kNorth, {1});
  const auto status = get_scenario().wait_for_call<v1::GetStatusResponse>([&](auto done) {
    client.call_admin<v1::GetStatusResponse>("GetStatus", v1::GetStatusRequest(), {}, done);
  });
  const std::string metrics = format_metrics({}, status.value());
  EXPECT_THAT(metrics, testing::HasSubstr("\ntwinstore_map_confirmed 0\n"));
  EXPECT_THAT(metrics, testing::HasSubstr("\ntwinstore_service_state 0\n"));
  EXPECT_THAT(metrics, testing::HasSubstr("twinstore_partial_view_finding{code=\"COUNTERS_NOT_SERVED\"} 3"));
  EXPECT_THAT(metrics, testing::Not(testing::HasSubstr("twinstore_volumes")));
  EXPECT_THAT(metrics, testing::Not(testing::HasSubstr("twinstore_finding{")));
}

TEST_F(ServiceStatusTest, SiteLossWithoutTheWitnessIsRecordedOnceTheQuorumReturns) {
  start_cluster(1);
  cut_power({kWitness});
  run_for(5s);
  cut_power(get_cluster().list_peers(kNorth));
  run_for(1min);
  restart(get_cluster().list_peers(kNorth));
  run_for(20s);
  std::vector<std::string> messages;
  for (const wire::Event& event : get_cluster().get_map().get_events()) {
    if (event.code() == "SITE_UNREACHABLE") messages.push_back(event.message());
  }
  EXPECT_THAT(messages,
              testing::ElementsAre(testing::HasSubstr("Site north was down or cut off from site south")));
}

TEST_F(ServiceStatusTest, SiteThatStartsLateAfterABlackoutIsDatedBeforeIt) {
  start_cluster(1);
  run_for(1min);
  ASSERT_TRUE(put_text("text"));
  run_for(10s);
  const uint64_t blackout_micros = get_cluster().add_client(kNorth).get_runtime().get_wall_micros();
  cut_power(get_cluster().list_peers());
  run_for(10min);
  restart({kWitness});
  restart(get_cluster().list_peers(kSouth));
  run_for(1min);
  const auto& events = get_cluster().get_map().get_events();
  const auto loss = std::ranges::find(events, "WINNER_SET", &wire::Event::code);
  ASSERT_NE(loss, events.end());
  EXPECT_LE(loss->earliest_start_micros(), blackout_micros);
  EXPECT_GE(loss->earliest_start_micros(), blackout_micros - 10s / 1us);
  const auto outage = std::ranges::find(events, "CONTROLLER_QUORUM_RESTORED", &wire::Event::code);
  ASSERT_NE(outage, events.end());
  EXPECT_THAT(outage->message(),
              testing::HasSubstr("Nothing is recorded from " +
                                 format_utc_time(loss->earliest_start_micros() / 1'000'000)));
  EXPECT_EQ(std::ranges::count(events, "SITE_UNREACHABLE", &wire::Event::code), 0);
}

TEST_F(ServiceStatusTest, ClientDoesNotAcceptTheStatusOfAnIsolatedSite) {
  start_cluster(1);
  std::vector<PeerId> majority = get_cluster().list_peers(kSouth);
  majority.push_back(kWitness);
  cut(get_cluster().list_peers(kNorth), majority);
  run_for(10s);
  const auto call_from_north = [&]<typename Response>(const char* method,
                                                      const google::protobuf::Message& request,
                                                      Response& response) {
    Client& client = get_cluster().add_client(kNorth, {}, {.verify_unconfirmed_replies = true});
    response = get_scenario()
                   .wait_for_call<Response>(
                       [&](auto done) { client.call_admin<Response>(method, request, {}, done); })
                   .value();
  };
  v1::GetStatusResponse status;
  call_from_north("GetStatus", v1::GetStatusRequest(), status);
  EXPECT_FALSE(status.is_map_unconfirmed());
  EXPECT_EQ(status.counters().state(), v1::SERVICE_STATE_SERVED);
  v1::ListEventsResponse events;
  call_from_north("ListEvents", v1::ListEventsRequest(), events);
  EXPECT_FALSE(events.is_map_unconfirmed());

  cut_power({kWitness, 1});
  run_for(10s);
  call_from_north("GetStatus", v1::GetStatusRequest(), status);
  EXPECT_TRUE(status.is_map_unconfirmed());
  EXPECT_EQ(status.counters().reporting_node_count(), 3);
}

TEST_F(ServiceStatusTest, NewlyIsolatedSiteDoesNotConfirmItsStatus) {
  start_cluster(1);
  std::vector<PeerId> majority = get_cluster().list_peers(kSouth);
  majority.push_back(kWitness);
  cut(get_cluster().list_peers(kNorth), majority);
  Client& client = get_cluster().add_client(kNorth, get_cluster().list_nodes(kNorth));
  std::vector<v1::GetStatusResponse> statuses;
  for (int index = 0; index < 80; ++index) {
    client.call_admin<v1::GetStatusResponse>("GetStatus", v1::GetStatusRequest(), {},
                                             [&](const Result<v1::GetStatusResponse>& status) {
                                               if (status) statuses.push_back(*status);
                                             });
    run_for(50ms);
  }
  run_for(5s);
  std::erase_if(statuses, [](const v1::GetStatusResponse& status) {
    return !testing::Value(status.findings(), has_code("NO_CONTROLLER_QUORUM"));
  });
  ASSERT_FALSE(statuses.empty());
  EXPECT_EQ(std::ranges::count(statuses, false, &v1::GetStatusResponse::is_map_unconfirmed), 0);
}

TEST_F(ServiceStatusTest, NewlyIsolatedSiteDoesNotConfirmItsEvents) {
  start_cluster(1);
  std::vector<PeerId> majority = get_cluster().list_peers(kSouth);
  majority.push_back(kWitness);
  cut(get_cluster().list_peers(kNorth), majority);
  Client& client = get_cluster().add_client(kNorth, get_cluster().list_nodes(kNorth));
  bool is_status_unconfirmed = false;
  std::vector<bool> unconfirmed_flags;
  for (int index = 0; index < 80; ++index) {
    client.call_admin<v1::GetStatusResponse>(
        "GetStatus", v1::GetStatusRequest(), {}, [&](const Result<v1::GetStatusResponse>& status) {
          is_status_unconfirmed |= status && status->is_map_unconfirmed();
        });
    if (is_status_unconfirmed) {
      client.call_admin<v1::ListEventsResponse>("ListEvents", v1::ListEventsRequest(), {},
                                                [&](const Result<v1::ListEventsResponse>& events) {
                                                  if (events)
                                                    unconfirmed_flags.push_back(events->is_map_unconfirmed());
                                                });
    }
    run_for(50ms);
  }
  run_for(5s);
  ASSERT_FALSE(unconfirmed_flags.empty());
  EXPECT_EQ(std::ranges::count(unconfirmed_flags, false), 0);
}

TEST_F(ServiceStatusTest, IsolatedSiteDoesNotListOutdatedTokens) {
  start_cluster(1);
  std::vector<PeerId> majority = get_cluster().list_peers(kSouth);
  majority.push_back(kWitness);
  cut(get_cluster().list_peers(kNorth), majority);
  run_for(10s);
  const auto created = create_token(get_cluster().add_client(kSouth, {}, {}), {});
  ASSERT_TRUE(created) << created.error().message;

  Client& north_client = get_cluster().add_client(kNorth, {}, {});
  const auto list = get_scenario().wait_for_call<v1::ListTokensResponse>([&](auto done) {
    north_client.call_admin<v1::ListTokensResponse>("ListTokens", v1::ListTokensRequest(), {}, done);
  });
  ASSERT_TRUE(list) << list.error().message;
  EXPECT_THAT(list->tokens(), testing::Contains(testing::Property(&v1::Token::name, "auditor")));
}

TEST_F(ServiceStatusTest, ControllersListNoTokensJustAfterTheirIsolation) {
  start_cluster(1);
  run_for(5s);
  Client& north_client = get_cluster().add_client(kNorth, get_cluster().list_nodes(kNorth), {});
  std::vector<PeerId> minority = get_cluster().list_nodes(kNorth);
  minority.push_back(get_cluster().get_metadata().get_leader());
  std::vector<PeerId> majority = get_cluster().list_peers();
  std::erase_if(majority, [&](PeerId peer) { return std::ranges::count(minority, peer) > 0; });
  // North's nodes send their calls to this controller first.
  std::erase(majority, kFirstControllerId);
  minority.push_back(kFirstControllerId);
  cut(minority, majority);

  // The majority may revoke a token at any time.
  EXPECT_FALSE(get_scenario().wait_for_call<v1::ListTokensResponse>([&](auto done) {
    north_client.call_admin<v1::ListTokensResponse>("ListTokens", v1::ListTokensRequest(), {}, done);
  }));
}

TEST_F(ServiceStatusTest, AdminChangeFailsOverFromAnIsolatedNode) {
  start_cluster(1);
  for (const NodeId node : get_cluster().list_nodes(kNorth)) isolate(node);
  run_for(10s);
  const auto created = create_token(get_cluster().add_client(kNorth, {}, {}), {.timeout = 10s});
  EXPECT_TRUE(created) << created.error().message;
}

TEST_F(ServiceStatusTest, HungMemberStopsWritesWhileNoControllerCanEvictIt) {
  start_cluster(1);
  const DiskId member = get_south_member();
  cut_power({kFirstControllerId, kFirstControllerId + 1, kWitness});
  run_for(6s);
  ASSERT_EQ(get_status().counters().state(), v1::SERVICE_STATE_SERVED);
  get_cluster().get_disk(member).hang();
  run_for(3s);
  const v1::GetStatusResponse status = get_status();
  EXPECT_EQ(status.volumes(0).service(), v1::SERVICE_STATE_PARTIAL);
  EXPECT_EQ(status.disks(static_cast<int>(member) - 1).reason(), "hung");
  EXPECT_FALSE(get_scenario().put(kKey, "stalled"));
}

}  // namespace
}  // namespace twinstore::sim
