#include <gmock/gmock.h>

#include "cluster/controller_votes.h"
#include "sim/controller_operator.h"
#include "tests/sim/scenario_test.h"

namespace twinstore::sim {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr PeerId kNorth1 = kFirstControllerId;
constexpr PeerId kNorth2 = kFirstControllerId + 1;
constexpr PeerId kSouth1 = kFirstControllerId + 2;
constexpr PeerId kSouth2 = kFirstControllerId + 3;
// The gate of a failure that follows that of a site.
constexpr Duration kMaxGap = 5s;

class WitnessTest : public ScenarioTest {
 protected:
  void start_with_witnesses(uint32_t witness_count, uint32_t spare_count = 0) {
    start_cluster({.witness_count = witness_count, .spare_witness_count = spare_count});
    administrator_ = &get_cluster().add_client(kNorth);
    run_for(3s);
  }

  PeerId get_leader() { return get_cluster().get_metadata().get_leader(); }
  const std::set<PeerId>& get_voters() { return get_cluster().get_metadata().get_voters(); }
  const wire::ClusterSettings& get_settings() { return get_cluster().get_map().get_settings(); }
  void cut_link() { cut(get_cluster().list_peers(kNorth), get_cluster().list_peers(kSouth)); }

  // Returns the refusal, which is empty on success.
  std::string send_change(const char* method, const google::protobuf::Message& request) {
    const auto response = get_scenario().wait_for_call<v1::ChangeResponse>(
        [&](auto done) { administrator_->call_admin<v1::ChangeResponse>(method, request, {}, done); });
    return response ? "" : response.error().message;
  }
  std::string add_witness(PeerId id, const std::string& predecessor = "") {
    return send_change("AddController", make_witness_addition(get_cluster(), id, predecessor));
  }
  std::string remove_controller(const std::string& name) {
    v1::RemoveControllerRequest request;
    request.set_name(name);
    return send_change("RemoveController", request);
  }
  std::string set_pinned(const std::string& site, bool is_pinned) {
    v1::SetQuorumPinnedRequest request;
    request.set_site(site);
    request.set_is_pinned(is_pinned);
    return send_change("SetQuorumPinned", request);
  }
  std::string set_south_draining(bool is_draining) {
    v1::SetDrainingRequest request;
    request.set_site("south");
    request.set_is_draining(is_draining);
    return send_change("SetDraining", request);
  }

  // As an operator would.
  [[nodiscard]] bool wait_for_votes() {
    const auto is_complete = [&] {
      const Result<v1::GetStatusResponse> status = get_scenario().get_status();
      return status && !status->is_map_unconfirmed() &&
             std::ranges::count(status->findings(), "CONTROLLERS_CHANGING", &v1::HealthFinding::code) == 0;
    };
    return get_scenario().require_by_polling("the controllers kept changing", is_complete,
                                             kFailoverTimeout) &&
           get_voters() == list_intended_voters(get_settings());
  }

  std::vector<std::string> list_fault_codes() {
    std::vector<std::string> codes;
    const v1::GetStatusResponse status = get_scenario().get_status().value();
    for (const v1::HealthFinding& finding : status.findings()) {
      if (finding.health() != v1::HEALTH_OK) codes.push_back(finding.code());
    }
    return codes;
  }

 private:
  Client* administrator_ = nullptr;
};

bool is_pin_change(const Message& message) { return message.admin_call().method() == "SetQuorumPinned"; }

// U16: the duplicate of a change arrived after the operator had reverted it.
TEST_F(WitnessTest, DuplicatedChangeAppliesOnce) {
  start_with_witnesses(3);
  const FaultId fault = get_network().add_fault({.sources = get_cluster().list_peers(),
                                                 .targets = get_cluster().list_peers(),
                                                 .selector = is_pin_change,
                                                 .duplicate_probability = 1});
  ASSERT_EQ(set_pinned("north", true), "");
  get_network().remove_fault(fault);
  run_for(5s);
  EXPECT_EQ(std::ranges::count(get_cluster().get_map().get_events(), "QUORUM_PINNED", &wire::Event::code), 1);
  ASSERT_EQ(set_pinned("north", false), "");
}

TEST_F(WitnessTest, ChangeDoesNotStartAfterItsCallerHasTimedOut) {
  start_with_witnesses(3);
  const FaultId fault = hold_selected_messages(is_pin_change);
  EXPECT_THAT(set_pinned("north", true), HasSubstr("unknown"));
  get_network().remove_fault(fault);
  run_for(5s);
  EXPECT_FALSE(get_settings().has_quorum_pin());
}

TEST_F(WitnessTest, OneWitnessKeepsTheLeadership) {
  start_with_witnesses(3);
  const PeerId leader = get_leader();
  EXPECT_FALSE(wait_until([&] { return get_leader() != leader; }));
}

TEST_F(WitnessTest, LeadingWitnessThatLosesASiteYieldsToAnother) {
  start_with_witnesses(3);
  const PeerId leader = get_leader();
  const std::vector<Epoch> epochs = list_epochs();
  cut({leader}, get_cluster().list_peers(kSouth));
  ASSERT_TRUE(wait_until([&] { return get_leader() != leader; }));
  EXPECT_GE(get_leader(), kWitness);
  EXPECT_EQ(list_epochs(), epochs);
}

class WitnessOrderTest : public WitnessTest, public testing::WithParamInterface<int> {};

// The parameter is the number of seconds by which the site fails after the witness.
TEST_P(WitnessOrderTest, SiteAndLeadingWitnessFail) {
  start_with_witnesses(3);
  start_workload();
  const Duration delay = 1s * GetParam();
  if (delay < 0s) cut_power(get_cluster().list_peers(kNorth));
  run_for(std::max<Duration>(-delay, 0s));
  cut_power({get_leader()});
  run_for(std::max<Duration>(delay, 0s));
  if (delay > 0s) EXPECT_TRUE(get_scenario().get_status()->is_failover_ready());
  cut_power(get_cluster().list_peers(kNorth));
  get_scenario().require_progress(kMaxGap);
  get_cluster().get_disk(get_owner()).fail();
  get_scenario().require_progress(kMaxGap);
}

INSTANTIATE_TEST_SUITE_P(Delays, WitnessOrderTest, testing::Values(-5, 0, 5));

TEST_F(WitnessTest, OneSiteWinsALinkCutInWhichTheWitnessesReachDifferentSites) {
  start_with_witnesses(3);
  start_workload();
  std::vector<PeerId> others = get_cluster().list_witnesses();
  const PeerId leader = get_leader();
  std::erase(others, leader);
  // The leader is left with the site that is not preferred.
  cut({leader}, get_cluster().list_peers(kNorth));
  cut({others[0]}, get_cluster().list_peers(kSouth));
  cut_link();
  get_scenario().require_progress(kMaxGap);
  ASSERT_TRUE(get_settings().has_winner_site());
  const SiteId winner = get_settings().winner_site();
  EXPECT_FALSE(wait_until([&] { return get_settings().winner_site() != winner; }));
  get_scenario().require_progress(1s);
}

class LinkCutElectionTest : public WitnessTest, public testing::WithParamInterface<uint64_t> {};

// The new leader may be a site's controller, to which the other site's reports have yet to be relayed.
TEST_P(LinkCutElectionTest, PreferredSiteWinsWhicheverControllerIsElected) {
  start_cluster({.seed = GetParam(), .witness_count = 3});
  run_for(3s);
  cut_power({get_leader()});
  cut_link();
  ASSERT_TRUE(wait_until([&] { return get_settings().has_winner_site(); }));
  EXPECT_EQ(get_settings().winner_site(), get_settings().preferred_site());
}

INSTANTIATE_TEST_SUITE_P(Seeds, LinkCutElectionTest, testing::Range<uint64_t>(1, 13));

TEST_F(WitnessTest, TwoMissingWitnessesEndFailoverReadiness) {
  start_with_witnesses(3);
  cut_power({kWitness, kWitness + 1});
  run_for(5s);
  EXPECT_THAT(get_scenario().get_status()->sites(0).takeover_obstacles(),
              ElementsAre("3 of 7 controllers would vote, which is no quorum"));
}

TEST_F(WitnessTest, GrownClusterSurvivesASiteAndItsFirstWitness) {
  start_with_witnesses(1, 2);
  start_workload();
  cut_power({kWitness + 1});
  ASSERT_EQ(add_witness(kWitness + 1), "");
  run_for(2s);
  // A witness that has never run does not raise the quorum.
  EXPECT_THAT(list_fault_codes(), ElementsAre("CONTROLLERS_DOWN", "CONTROLLERS_CHANGING"));
  EXPECT_TRUE(get_scenario().get_status()->is_failover_ready());
  EXPECT_THAT(remove_controller("witness"), HasSubstr("2 of 4 controllers"));
  restart({kWitness + 1});
  ASSERT_EQ(add_witness(kWitness + 2), "");
  ASSERT_TRUE(wait_for_votes());
  cut_power({kWitness});
  cut_power(get_cluster().list_peers(kNorth));
  get_scenario().require_progress(kMaxGap);
}

// None of the controllers in their files is left to send them the map.
TEST_F(WitnessTest, RestartedNodesReportToTheControllersOfTheirLastMap) {
  start_with_witnesses(1, 2);
  for (const PeerId id : {kWitness + 1, kWitness + 2}) ASSERT_EQ(add_witness(id), "");
  ASSERT_TRUE(wait_for_votes());
  run_for(2s);
  std::vector<PeerId> first_controllers = {kNorth1, kNorth2, kSouth1, kSouth2, kWitness};
  cut(first_controllers, get_cluster().list_nodes());
  cut_power(get_cluster().list_nodes());
  restart(get_cluster().list_nodes());
  get_scenario().require_progress(kFailoverTimeout);
}

TEST_F(WitnessTest, MovedWitnessVotesUntilItsSuccessorDoes) {
  start_with_witnesses(1, 2);
  cut_power({kWitness + 1});
  ASSERT_EQ(add_witness(kWitness + 1, "witness"), "");
  EXPECT_EQ(add_witness(kWitness + 1, "witness"), "");
  EXPECT_THAT(add_witness(kWitness + 2, "witness"), HasSubstr("unfinished move"));
  run_for(5s);
  EXPECT_TRUE(get_voters().contains(kWitness));
  restart({kWitness + 1});
  ASSERT_TRUE(wait_for_votes());
  EXPECT_THAT(get_voters(), ElementsAre(kNorth1, kNorth2, kSouth1, kSouth2, kWitness + 1));
  EXPECT_THAT(add_witness(kWitness), HasSubstr("earlier addition"));
  run_for(3s);
  cut_power(get_cluster().list_peers(kNorth));
  get_scenario().require_progress(kMaxGap);
}

TEST_F(WitnessTest, RemovalOfTheSuccessorCancelsAMove) {
  start_with_witnesses(1, 1);
  cut_power({kWitness + 1});
  ASSERT_EQ(add_witness(kWitness + 1, "witness"), "");
  ASSERT_EQ(remove_controller("witness-2"), "");
  ASSERT_TRUE(wait_for_votes());
  EXPECT_THAT(get_voters(), ElementsAre(kNorth1, kNorth2, kSouth1, kSouth2, kWitness));
}

TEST_F(WitnessTest, ChangesThatWouldLoseTheQuorumAreRefused) {
  start_with_witnesses(3, 1);
  EXPECT_THAT(add_witness(kWitness + 3), HasSubstr("its limit"));
  EXPECT_THAT(add_witness(kWitness + 3, "north-c0"), testing::IsEmpty());
  ASSERT_TRUE(wait_for_votes());
  EXPECT_THAT(remove_controller("north-c1"), HasSubstr("would have no controller"));
  EXPECT_THAT(remove_controller("nobody"), HasSubstr("no controller \"nobody\""));
  cut_power({kWitness, kWitness + 1, kWitness + 2});
  run_for(5s);
  EXPECT_THAT(remove_controller("witness-4"), HasSubstr("3 of the 6 remaining voters"));
  EXPECT_EQ(remove_controller("witness"), "");
}

class PinnedSiteTest : public WitnessTest, public testing::WithParamInterface<SiteId> {};

TEST_P(PinnedSiteTest, ServesThroughALinkCutWithoutTheWitness) {
  start_with_witnesses(1);
  start_workload();
  const std::string site = get_settings().site_names(static_cast<int>(GetParam()));
  ASSERT_EQ(set_pinned(site, true), "");
  ASSERT_TRUE(wait_for_votes());
  run_for(3s);
  EXPECT_THAT(list_fault_codes(), ElementsAre("QUORUM_PINNED"));
  EXPECT_FALSE(get_scenario().get_status()->is_failover_ready());
  // The witness still relays the other site's reports, and stops after the cut.
  cut_link();
  get_scenario().require_progress(kMaxGap);
  EXPECT_EQ(get_settings().winner_site(), GetParam());
  cut_power({kWitness});
  get_cluster().get_disk(get_owner()).fail();
  get_scenario().require_progress(kMaxGap);
  get_cluster().heal();
  ASSERT_EQ(set_pinned(site, false), "");
}

INSTANTIATE_TEST_SUITE_P(Sites, PinnedSiteTest, testing::Values(kNorth, kSouth));

TEST_F(WitnessTest, PinDuringASiteOutageLetsAnyControllerFail) {
  start_with_witnesses(1);
  cut_power(get_cluster().list_peers(kNorth));
  run_for(3s);
  EXPECT_THAT(set_pinned("north", true), HasSubstr("all of them running"));
  ASSERT_EQ(set_pinned("south", true), "");
  ASSERT_TRUE(wait_for_votes());
  EXPECT_THAT(get_voters(), ElementsAre(kSouth1, kSouth2, kWitness));
  cut_power({kSouth1});
  get_cluster().get_disk(get_owner()).fail();
  get_scenario().require_progress(kMaxGap);
  get_cluster().heal();
  ASSERT_EQ(set_pinned("south", false), "");
}

TEST_F(WitnessTest, DrainPinsTheQuorumOnlyWhileTheWitnessIsAway) {
  start_with_witnesses(1);
  ASSERT_EQ(set_south_draining(true), "");
  EXPECT_FALSE(wait_until([&] { return get_settings().has_quorum_pin(); }));
  for (const bool does_witness_return : {true, false}) {
    cut_power({kWitness});
    ASSERT_TRUE(wait_until([&] { return get_voters().size() == 3; }));
    cut_link();
    get_scenario().require_progress(kMaxGap);
    get_network().remove_all_faults();
    if (does_witness_return) {
      restart({kWitness});
    } else {
      ASSERT_EQ(set_south_draining(false), "");
    }
    ASSERT_TRUE(wait_until([&] { return !get_settings().has_quorum_pin(); }));
    ASSERT_TRUE(wait_until([&] { return get_voters().size() == (does_witness_return ? 5 : 4); }));
  }
}

}  // namespace
}  // namespace twinstore::sim
