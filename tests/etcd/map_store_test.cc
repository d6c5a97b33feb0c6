#include <algorithm>
#include <boost/json.hpp>

#include "net/cluster_directory.h"
#include "tests/etcd/etcd_cluster.h"

namespace twinstore {
namespace {

class MapStoreTest : public EtcdClusterTest {
 protected:
  void SetUp() override { start_cluster(); }

  Result<> compact_map(Revision compacted_revision) {
    wire::MapUpdate complete;
    complete.set_revision(compacted_revision);
    complete.set_is_complete(true);
    return await_with_retries(
        [&](Completion<> done) { get_supervisor(kWitness).compact(complete, std::move(done)); });
  }

  Result<HttpResponse> send_request(const TlsFiles& files, const std::string& origin,
                                    const HttpRequest& request) {
    const std::unique_ptr<HttpClient> http = make_client(files);
    return await_result<HttpResponse>([&](auto done) { http->send(origin, request, 30s, std::move(done)); });
  }

  boost::json::value call_witness_member(const std::string& target, const std::string& body = "{}") {
    const ProcessConfig& config = get_config(kWitness);
    const auto response =
        send_request(get_tls_files(config.directory), get_etcd_client_url(get_controller_spec(config)),
                     {.target = target, .body = body});
    return boost::json::parse(response.value().body);
  }

  std::string read_status_field(std::string_view name) {
    return std::string(call_witness_member("/v3/maintenance/status").at(name).as_string());
  }
  std::string read_raft_term() { return read_status_field("raftTerm"); }

  wire::MapUpdate make_incompressible_update(size_t byte_count) {
    wire::MapUpdate update = make_next_update();
    std::string& bytes = *update.mutable_settings()->add_tokens()->mutable_hash();
    std::generate_n(std::back_inserter(bytes), byte_count,
                    [this] { return static_cast<char>(loop.generate_random()); });
    return update;
  }
};

TEST_F(MapStoreTest, CommitsOnlyTheSuccessorOfTheHead) {
  const auto commit_on_north = [&](const wire::MapUpdate& update) {
    return await_with_retries(
        [&](Completion<> done) { get_supervisor(kNorth1).commit(update, std::move(done)); });
  };
  wire::MapUpdate forked = make_next_update();
  forked.set_previous_hash(1);
  EXPECT_EQ(commit_on_north(forked).error().code, ErrorCode::kAborted);
  wire::MapUpdate second_first;
  second_first.set_revision(1);
  EXPECT_EQ(commit_on_north(second_first).error().code, ErrorCode::kAborted);
  ASSERT_THAT(load_updates(kNorth1, 1), testing::IsEmpty());

  std::vector<uint64_t> committed_hashes;
  // An election can drop all five proposals. A success or an abort implies that one has committed.
  const Time deadline = loop.now() + 60s;
  for (bool is_decided = false; !is_decided;) {
    ASSERT_LT(loop.now(), deadline);
    size_t completed_count = 0;
    for (const ControllerIndex index : kAllControllers) {
      wire::MapUpdate update = make_next_update();
      update.set_hash(index);
      get_supervisor(index).commit(update, [&, index](const Result<>& result) {
        if (result) committed_hashes.push_back(index);
        is_decided |= result || result.error().code == ErrorCode::kAborted;
        ++completed_count;
      });
    }
    ASSERT_TRUE(wait_until([&] { return completed_count == kAllControllers.size(); }));
  }
  const std::vector<wire::MapUpdate> updates = load_updates(kSouth2, 1);
  ASSERT_EQ(updates.size(), 1);
  EXPECT_LE(committed_hashes.size(), 1);
  EXPECT_THAT(committed_hashes, testing::Each(updates[0].hash()));
}

TEST_F(MapStoreTest, CompactionDiscardsUpdatesAndEtcdHistory) {
  while (revision < 40) ASSERT_NO_FATAL_FAILURE(commit_next(kWitness));
  EXPECT_EQ(load_updates(kNorth1, 0).size(), 40);
  EXPECT_THAT(load_updates(kNorth1, 40), testing::IsEmpty());

  std::string term = read_raft_term();
  Time last_check_time = loop.now();
  ASSERT_TRUE(compact_map(38));
  ASSERT_TRUE(compact_map(20));
  const std::vector<wire::MapUpdate> updates = load_updates(kNorth1, 3);
  ASSERT_EQ(updates.size(), 3);
  EXPECT_TRUE(updates[0].is_complete());
  EXPECT_EQ(updates[0].revision(), 38);
  commit_next(kSouth1);

  // The store compacts etcd's history in the background, and does not repeat a request that an election
  // drops or that times out after 2 s. Without an election or a stall, one compaction must suffice.
  const Time deadline = loop.now() + 60s;
  while (boost::json::serialize(call_witness_member("/v3/kv/range", R"({"key": "YQ==", "revision": "30"})"))
             .find("compacted") == std::string::npos) {
    const Time now = loop.now();
    ASSERT_LT(now, deadline) << "etcd revision 30 was not compacted";
    const bool has_stalled = now - std::exchange(last_check_time, now) >= 1s;
    const std::string previous_term = std::exchange(term, read_raft_term());
    if (has_stalled || term != previous_term) ASSERT_TRUE(compact_map(38));
  }
}

TEST_F(MapStoreTest, StoresLargeUpdatesAndRefusesOversizedOnes) {
  EXPECT_EQ(commit_update(kWitness, make_incompressible_update(kMaxEtcdRequestBytes)).error().code,
            ErrorCode::kInvalidArgument);
  const wire::MapUpdate update = make_incompressible_update(kMaxEtcdRequestBytes - 8192);
  const std::string term = read_raft_term();
  unknown_commit_durations.clear();
  ASSERT_NO_FATAL_FAILURE(commit_with_retries(kWitness, update));
  // An entry of this size can delay heartbeats enough for an election, which leaves the outcome unknown.
  // Otherwise no attempt may fail before etcd's own request timeout, which a slow machine can reach.
  if (read_raft_term() == term) EXPECT_THAT(unknown_commit_durations, testing::Each(testing::Ge(6s)));
  EXPECT_TRUE(load_updates(kNorth1, revision - 1).at(0).SerializeAsString() == update.SerializeAsString());
}

TEST_F(MapStoreTest, SpaceAlarmOfAFormerMemberIsDisarmed) {
  const Time deadline = loop.now() + 60s;
  boost::json::value raised;
  // An election can drop the proposal.
  do {
    raised = call_witness_member("/v3/maintenance/alarm",
                                 R"({"action": "ACTIVATE", "alarm": "NOSPACE", "memberID": "7"})");
  } while (raised.as_object().contains("error") && loop.now() < deadline);
  ASSERT_EQ(raised.at("alarms").as_array().size(), 1);
  commit_next(kWitness);
}

TEST_F(MapStoreTest, FileShrinksAfterACompaction) {
  constexpr size_t kUpdateBytes = size_t{1} << 20;
  while (revision < 36)
    ASSERT_NO_FATAL_FAILURE(commit_with_retries(kWitness, make_incompressible_update(kUpdateBytes)));
  ASSERT_GT(std::stoull(read_status_field("dbSize")), 32 * kUpdateBytes);
  const Time deadline = loop.now() + 120s;
  while (std::stoull(read_status_field("dbSize")) > 8 * kUpdateBytes) {
    ASSERT_LT(loop.now(), deadline);
    // etcd counts pages as free only after later writes.
    commit_next(kWitness);
    std::ignore = compact_map(revision);
    std::ignore = wait_until([] { return false; }, 200ms);
  }
  commit_next(kWitness);
}

TEST_F(MapStoreTest, EtcdRequiresACertificateAndRefusesNodesAndRevokedControllersAsPeers) {
  const ControllerSpec& witness = get_controller_spec(get_config(kWitness));
  const auto is_accepted = [&](const TlsFiles& files, const std::string& origin) {
    return send_request(files, origin, {.method = "GET", .target = "/version"}).has_value();
  };
  const TlsFiles controller = get_tls_files(get_config(kNorth1).directory);
  EXPECT_TRUE(is_accepted(controller, get_etcd_client_url(witness)));
  EXPECT_FALSE(is_accepted({.ca_file = controller.ca_file}, get_etcd_client_url(witness)));
  EXPECT_TRUE(is_accepted(controller, get_etcd_peer_url(witness)));
  EXPECT_FALSE(is_accepted(get_tls_files(root / "node-0"), get_etcd_peer_url(witness)));

  const std::filesystem::path copy = root / "revoked";
  std::filesystem::create_directory(copy);
  for (const auto& path :
       {controller.ca_file, controller.certificate_file, controller.key_file, controller.crl_file})
    std::filesystem::copy(path, copy);
  ASSERT_TRUE(revoke_certificates(root, get_config(kNorth1).name, false));
  get_supervisor(kWitness).reload_credentials();
  EXPECT_FALSE(is_accepted(get_tls_files(copy), get_etcd_peer_url(witness)));
  EXPECT_TRUE(is_accepted(controller, get_etcd_peer_url(witness)));
}

TEST_F(MapStoreTest, EtcdKeepsItsCredentialsIfTheNewOnesAreInvalid) {
  const TlsFiles witness = get_tls_files(get_config(kWitness).directory);
  const TlsFiles north = get_tls_files(get_config(kNorth1).directory);
  const std::string origin = get_etcd_peer_url(get_controller_spec(get_config(kWitness)));
  const auto is_serving_after_reload = [&] {
    get_supervisor(kWitness).reload_credentials();
    return send_request(north, origin, {.method = "GET", .target = "/version"}).has_value();
  };
  std::filesystem::copy(north.certificate_file, witness.certificate_file,
                        std::filesystem::copy_options::overwrite_existing);
  EXPECT_TRUE(is_serving_after_reload());
  ASSERT_TRUE(renew_certificates(root, {get_config(kWitness).name}, -1));
  EXPECT_TRUE(is_serving_after_reload());
  ASSERT_TRUE(renew_certificates(root, {get_config(kWitness).name}, 30));
  std::filesystem::resize_file(witness.crl_file, 50);
  EXPECT_TRUE(is_serving_after_reload());
}

TEST_F(MapStoreTest, EtcdReportsItsSyncs) {
  const ProcessConfig& config = get_config(kWitness);
  const auto http = make_client(get_tls_files(config.directory));
  EtcdClient client(*http, get_etcd_client_url(get_controller_spec(config)));
  const auto totals = await_with_retries<EtcdSyncTotals>([&](auto done) { client.get_sync_totals(done); });
  ASSERT_TRUE(totals) << totals.error().message;
  EXPECT_GT(totals->count, 0);
  EXPECT_GT(totals->seconds, 0);
}

TEST_F(MapStoreTest, LeadershipMovesAndASubstituteActsForASilentController) {
  ASSERT_NO_FATAL_FAILURE(move_leadership(kWitness));
  ASSERT_NO_FATAL_FAILURE(move_leadership(kNorth2));
  silent_controller = kNorth2;
  EXPECT_TRUE(wait_until([&] { return get_supervisor(kWitness).is_leader(); }));
}

}  // namespace
}  // namespace twinstore
