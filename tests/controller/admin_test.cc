#include <gmock/gmock.h>

#include "tests/controller/controller_fixture.h"

namespace twinstore {
namespace {

v1::SetDrainingRequest make_node_drain(const std::string& node) {
  v1::SetDrainingRequest request;
  request.set_node(node);
  request.set_is_draining(true);
  return request;
}

TEST_F(ControllerTest, DrainRebuildsAnAbsentDiskWithoutTheDelay) {
  start_cluster();
  cluster->hung_disks = {1};
  cluster->runtime.run_for(5s);
  const auto count_log_only_members = [&] { return count_members(&wire::Member::is_log_only); };
  ASSERT_GT(count_log_only_members(), 0);
  EXPECT_FALSE(cluster->call_admin("SetDraining", make_node_drain("n1")).has_error_code());
  EXPECT_LT(cluster->wait_until([&] { return count_log_only_members() == 0; }), 5s);
}

// P45
TEST_F(ControllerTest, DrainedDiskShowsTheCopiesThatUnactivatedVolumesMayNeed) {
  start_cluster();
  const v1::DiskStatus initial_status = cluster->get_status().disks(0);
  ASSERT_GT(initial_status.commit_log_replica_count(), 0);
  ASSERT_GT(initial_status.replica_count(), initial_status.commit_log_replica_count());
  cluster->edit_report = [](wire::NodeReport& report) { report.clear_volumes(); };
  cluster->hung_disks = {1};
  cluster->runtime.run_for(5s);
  ASSERT_FALSE(cluster->call_admin("SetDraining", make_node_drain("n1")).has_error_code());
  ASSERT_EQ(count_disk_members(1), 0);
  const v1::DiskStatus status = cluster->get_status().disks(0);
  EXPECT_EQ(status.replica_count(), initial_status.replica_count());
  EXPECT_EQ(status.commit_log_replica_count(), initial_status.commit_log_replica_count());

  cluster->edit_report = [](wire::NodeReport&) {};
  EXPECT_LT(cluster->wait_until([&] { return cluster->get_status().disks(0).replica_count() == 0; }), 20s);
}

TEST_F(ControllerTest, DrainEmptiesNodeWithoutLosingRedundancy) {
  start_cluster();
  v1::SetDrainingRequest request = make_node_drain("n1");
  request.set_is_dry_run(true);
  EXPECT_FALSE(cluster->call_admin("SetDraining", request).has_error_code());
  EXPECT_FALSE(get_map().get_disk(1).is_draining());
  EXPECT_FALSE(cluster->call_admin("SetDraining", make_node_drain("n1")).has_error_code());
  const auto is_drained = [&] {
    for (const auto& [id, volume] : get_map().get_volumes()) EXPECT_EQ(volume.degraded_since_seconds(), 0);
    return count_disk_members(1) + count_disk_members(2) == 0;
  };
  EXPECT_LT(cluster->wait_until(is_drained), 20s);

  cluster->leader = kFirstControllerId + 2;
  cluster->runtime.run_for(200ms);
  v1::ListEventsRequest audit;
  audit.set_is_audit_only(true);
  v1::ListEventsResponse events;
  ASSERT_TRUE(events.ParseFromString(cluster->call_admin("ListEvents", audit).response()));
  ASSERT_EQ(events.events_size(), 1);
  EXPECT_EQ(events.events(0).token_name(), "operator");
}

TEST_F(ControllerTest, DrainWithoutTargetIsRefusedWithVolumesNamed) {
  start_cluster({.nodes_per_site = 3, .disks_per_node = 1, .volume_count = 3});
  EXPECT_FALSE(cluster->call_admin("SetDraining", make_node_drain("n1")).has_error_code());
  const wire::AdminReply reply = cluster->call_admin("SetDraining", make_node_drain("n2"));
  EXPECT_EQ(static_cast<ErrorCode>(reply.error_code()), ErrorCode::kFailedPrecondition);
  EXPECT_THAT(reply.error_message(), testing::ContainsRegex("volumes .*: [123]"));
}

TEST_F(ControllerTest, DrainIsRefusedUnlessAllItsCopiesFitTogether) {
  start_cluster({.nodes_per_site = 3, .disks_per_node = 1, .volume_count = 30});
  v1::SetDrainingRequest request = make_node_drain("n1");
  request.set_is_dry_run(true);
  for (const uint64_t used_percent : {50, 70}) {
    for (auto& [id, disk] : cluster->disks) disk.set_used_bytes(disk.capacity_bytes() * used_percent / 100);
    cluster->runtime.run_for(1s);
    EXPECT_EQ(cluster->call_admin("SetDraining", request).has_error_code(), used_percent == 70);
  }
}

TEST_F(ControllerTest, RepairAdvancesWhileAuditCallsKeepArriving) {
  start_cluster();
  v1::AuditTransferRequest request;
  request.set_kind(v1::AuditTransferRequest::KIND_EXPORT);
  request.set_is_dry_run(true);
  for (int index = 0; index < 1000; ++index) {
    if (index == 10) cluster->restart_node(1);
    cluster->send_admin_call("AuditTransfer", request);
    cluster->runtime.run_for(5ms);
  }
  EXPECT_EQ(cluster->get_status().health(), v1::HEALTH_OK);
}

TEST_F(ControllerTest, ConcurrentAuditCallsAllLeaveEvents) {
  start_cluster();
  v1::AuditTransferRequest request;
  request.set_kind(v1::AuditTransferRequest::KIND_EXPORT);
  for (int index = 0; index < 190; ++index) cluster->send_admin_call("AuditTransfer", request);
  cluster->runtime.run_for(1s);
  EXPECT_EQ(std::ranges::count(get_map().get_events(), "TRANSFER_EXPORT", &wire::Event::code), 190);
}

TEST_F(ControllerTest, StatusNamesTheSiteThatIsCutOffFromTheWitness) {
  start_cluster();
  ASSERT_TRUE(cluster->get_status().is_failover_ready());
  cluster->is_cut = [this](PeerId from, PeerId to) {
    return std::max(from, to) == ModelCluster::kWitness && cluster->get_site(std::min(from, to)) == 0;
  };
  cluster->runtime.run_for(20s);
  const v1::GetStatusResponse status = cluster->get_status();
  EXPECT_FALSE(status.is_failover_ready());
  EXPECT_THAT(status.sites(0).takeover_obstacles(), testing::ElementsAre(testing::HasSubstr("witness")));
  EXPECT_THAT(status.sites(1).takeover_obstacles(), testing::IsEmpty());
}

TEST_F(ControllerTest, OnlyOneSiteCanBeDrained) {
  start_cluster();
  v1::SetDrainingRequest request;
  request.set_site("north");
  request.set_is_draining(true);
  EXPECT_FALSE(cluster->call_admin("SetDraining", request).has_error_code());
  EXPECT_LT(cluster->wait_until([&] { return cluster->get_status().sites(0).owned_volume_count() == 0; }),
            5s);
  request.set_site("south");
  EXPECT_TRUE(cluster->call_admin("SetDraining", request).has_error_code());
}

TEST_F(ControllerTest, LastAdminTokenCannotBeRevoked) {
  start_cluster();
  v1::CreateTokenRequest creation;
  creation.mutable_token()->set_role("admin");
  creation.mutable_token()->set_highest_priority("counter");
  for (const std::string name : {"a", "b"}) {
    creation.mutable_token()->set_name(name);
    creation.set_hash(std::string(32, name[0]));
    EXPECT_FALSE(cluster->call_admin("CreateToken", creation).has_error_code());
  }
  EXPECT_EQ(static_cast<ErrorCode>(cluster->call_admin("CreateToken", creation).error_code()),
            ErrorCode::kAlreadyExists);
  v1::RevokeTokenRequest revocation;
  revocation.set_name("a");
  EXPECT_FALSE(cluster->call_admin("RevokeToken", revocation).has_error_code());
  revocation.set_name("b");
  EXPECT_TRUE(cluster->call_admin("RevokeToken", revocation).has_error_code());
  EXPECT_EQ(get_map().get_settings().tokens_size(), 1);
}

TEST_F(ControllerTest, RevokedSecretIsNeverAcceptedAgain) {
  start_cluster();
  v1::CreateTokenRequest creation;
  creation.mutable_token()->set_name("office");
  creation.mutable_token()->set_role("writer");
  creation.mutable_token()->set_highest_priority("counter");
  creation.set_hash(std::string(32, 'a'));
  ASSERT_FALSE(cluster->call_admin("CreateToken", creation).has_error_code());
  v1::RevokeTokenRequest revocation;
  revocation.set_name("office");
  ASSERT_FALSE(cluster->call_admin("RevokeToken", revocation).has_error_code());
  EXPECT_TRUE(cluster->call_admin("CreateToken", creation).has_error_code());
  creation.set_hash(std::string(32, 'b'));
  EXPECT_FALSE(cluster->call_admin("CreateToken", creation).has_error_code());
}

TEST_F(ControllerTest, AddedKeyspaceGetsVolumesAtItsHomeSite) {
  start_cluster();
  v1::AddKeyspaceRequest request;
  request.set_name("a/b");
  request.set_home_site("south");
  request.set_volume_count(4);
  EXPECT_EQ(static_cast<ErrorCode>(cluster->call_admin("AddKeyspace", request).error_code()),
            ErrorCode::kInvalidArgument);
  request.set_name("plates");
  EXPECT_FALSE(cluster->call_admin("AddKeyspace", request).has_error_code());
  ASSERT_LT(cluster->wait_until([&] { return get_map().find_key_volume("plates/1") != 0; }), 1s);
  EXPECT_EQ(cluster->get_site(get_map().find_owner_node(get_map().find_key_volume("plates/1"))), 1);
}

TEST_F(ControllerTest, KeyspaceAndItsVolumesAreAddedAtomicallyWhileANodeIsDown) {
  start_cluster();
  isolate_peers([](PeerId peer) { return peer == 2; });
  cluster->runtime.run_for(2s);
  v1::AddKeyspaceRequest request;
  request.set_name("plates");
  request.set_volume_count(4);
  ASSERT_FALSE(cluster->call_admin("AddKeyspace", request).has_error_code());
  EXPECT_NE(get_map().find_volume(get_map().find_keyspace("plates")->first_volume()), nullptr);
}

TEST_F(ControllerTest, KeyspaceIsRefusedWithoutTwoIndependentDisks) {
  start_cluster();
  for (const auto& [id, disk] : get_map().get_disks()) {
    if (disk.group() != get_map().get_disk(1).group()) cluster->hung_disks.insert(id);
  }
  cluster->runtime.run_for(30s);
  v1::AddKeyspaceRequest request;
  request.set_name("plates");
  request.set_volume_count(4);
  EXPECT_EQ(static_cast<ErrorCode>(cluster->call_admin("AddKeyspace", request).error_code()),
            ErrorCode::kFailedPrecondition);
  EXPECT_EQ(get_map().find_keyspace("plates"), nullptr);
}

}  // namespace
}  // namespace twinstore
