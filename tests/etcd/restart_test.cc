#include <csignal>

#include "cluster/generation.h"
#include "common/files.h"
#include "controller/etcd/control_socket.h"
#include "net/tcp_listener.h"
#include "tests/etcd/etcd_cluster.h"

namespace twinstore {
namespace {

using testing::HasSubstr;
using Request = wire::ControlRequest;

const std::vector kAll(kAllControllers.begin(), kAllControllers.end());
// For a scenario that must be set up again if a stall of etcd causes an election.
constexpr int kMaxAttemptCount = 10;

class RestartTest : public EtcdClusterTest {
 protected:
  void SetUp() override { start_cluster(); }

  // These members serve every committed revision, and accept the next one.
  void expect_map_survives(const std::vector<ControllerIndex>& indexes) {
    ASSERT_TRUE(wait_for_quorum(indexes));
    for (const ControllerIndex index : indexes) EXPECT_EQ(load_updates(index, 0).back().revision(), revision);
    commit_next(indexes.back());
  }

  // A new generation on these members continues from the last committed revision, and reuses none after it.
  void expect_map_is_recovered(const std::vector<ControllerIndex>& indexes) {
    ASSERT_TRUE(wait_for_quorum(indexes));
    recovered_map = load_updates(indexes.front(), 0).back();
    EXPECT_EQ(recovered_map.previous_hash(), make_next_update().previous_hash());
    EXPECT_GE(recovered_map.revision(), revision + kMinGenerationGap);
    revision = recovered_map.revision();
    expect_map_survives(indexes);
  }

  // Restarts only South's controllers, and returns the one that accepts a forced recovery.
  ControllerIndex restart_south_alone() {
    kill_controllers(kAll);
    start_controllers({kSouth1, kSouth2});
    expect_stopped({kSouth1, kSouth2}, "2 reachable members hold data");
    Request request;
    request.set_action(Request::ACTION_RECOVER);
    return get_supervisor(kSouth1).handle_control_request(request).refusal().empty() ? kSouth1 : kSouth2;
  }

  uint64_t get_member_id(ControllerIndex index) { return get_supervisor(index).make_status().member_id(); }

  uint64_t get_term(ControllerIndex index) { return get_supervisor(index).make_status().term(); }

  // All five controllers must be running.
  bool is_quorum_lost() {
    return std::ranges::none_of(
        kAll, [&](ControllerIndex index) { return get_supervisor(index).make_status().has_quorum(); });
  }

  std::filesystem::path get_etcd_path(ControllerIndex index) {
    return get_data_directory(get_config(index)) / "etcd";
  }

  void start_and_wait_for_process(ControllerIndex index) {
    start_controllers({index});
    ASSERT_TRUE(wait_until([&] { return get_supervisor(index).get_member_pid() != 0; }));
  }
};

TEST_F(RestartTest, KilledOrHungMemberKeepsItsIdentity) {
  const uint64_t member_id = get_member_id(kNorth1);
  for (const int signal_number : {SIGKILL, SIGSTOP}) {
    const pid_t pid = get_supervisor(kNorth1).get_member_pid();
    ASSERT_EQ(kill(pid, signal_number), 0);
    ASSERT_TRUE(wait_until([&] { return get_supervisor(kNorth1).get_member_pid() != pid; }));
    ASSERT_NO_FATAL_FAILURE(expect_map_survives(kAll));
    EXPECT_EQ(get_member_id(kNorth1), member_id);
  }
}

TEST_F(RestartTest, MemberRolledBackToAnEarlierTermStartsInTheCurrentTerm) {
  const uint64_t member_id = get_member_id(kWitness);
  bool has_joined = false;
  for (int attempt = 0; !has_joined; ++attempt) {
    ASSERT_LT(attempt, kMaxAttemptCount);
    ASSERT_NO_FATAL_FAILURE(move_leadership(kWitness));
    save_image(kWitness);
    commit_next(kWitness);
    kill_controllers({kWitness});
    // Any pause can elect another leader before the kill, which would require the witness's later entries.
    // At least one of these two is elected after it.
    for (const ControllerIndex index : {kNorth1, kNorth2}) ASSERT_NO_FATAL_FAILURE(move_leadership(index));
    restore_image(kWitness);
    const EtcdWalSummary image = read_etcd_wal(get_etcd_path(kWitness));
    start_controllers({kWitness});
    bool has_lost_quorum = false;
    ASSERT_TRUE(wait_until([&] {
      has_lost_quorum |= is_quorum_lost();
      return get_supervisor(kWitness).get_member_pid() != 0;
    }));
    // If the quorum stalls, the member resumes by itself, with its own vote.
    has_joined = get_supervisor(kWitness).make_status().phase() == wire::MEMBER_PHASE_JOINING;
    ASSERT_TRUE(has_joined || has_lost_quorum) << "the member resumed although a quorum was alive";
    kill_controllers({kWitness});
    const EtcdWalSummary started = read_etcd_wal(get_etcd_path(kWitness));
    EXPECT_GT(started.term, image.term);
    if (has_joined) EXPECT_THAT(started.vote, testing::Not(testing::AnyOf(0, member_id)));

    start_controllers({kWitness});
    ASSERT_NO_FATAL_FAILURE(expect_map_survives(kAll));
    EXPECT_EQ(get_member_id(kWitness), member_id);
  }
}

TEST_F(RestartTest, MemberRestartsOnALogWithATornRecord) {
  const uint64_t member_id = get_member_id(kNorth1);
  EXPECT_EQ(raise_etcd_term(get_etcd_path(kNorth1), 100, member_id).error().code, ErrorCode::kAborted);
  kill_controllers({kNorth1});
  const uint64_t log_index = read_etcd_wal(get_etcd_path(kNorth1)).log_index;
  const auto path = get_etcd_path(kNorth1) / "member/wal/0000000000000000-0000000000000000.wal";
  std::string segment = read_file(path).value();
  // A frame of 64 bytes whose record parses as an entry with index 127, and has the wrong checksum.
  const std::string frame =
      std::string("\x40\0\0\0\0\0\0\0\x08\x02\x1a\x3c\x18\x7f\x22\x38", 16) + std::string(56, 'x');
  size_t offset = 0;
  while (const uint32_t length = *reinterpret_cast<const uint32_t*>(&segment[offset]))
    offset += 8 + (length + 7) / 8 * 8;
  ASSERT_TRUE(write_file_atomically(path, segment.replace(offset, frame.size(), frame)));
  EXPECT_EQ(read_etcd_wal(get_etcd_path(kNorth1)).log_index, log_index);

  start_controllers({kNorth1});
  ASSERT_NO_FATAL_FAILURE(expect_map_survives(kAll));
  EXPECT_EQ(get_member_id(kNorth1), member_id);
}

TEST_F(RestartTest, LiveQuorumReplacesDamagedEmptiedAndRolledBackMembers) {
  ASSERT_NO_FATAL_FAILURE(move_leadership(kNorth2));
  const uint64_t damaged_id = get_member_id(kNorth1);
  kill_controllers({kNorth1});
  ASSERT_TRUE(write_file_atomically(get_etcd_path(kNorth1) / "member/snap/db", std::string(65536, 'x')));
  start_controllers({kNorth1});
  ASSERT_NO_FATAL_FAILURE(expect_map_survives(kAll));
  EXPECT_NE(get_member_id(kNorth1), damaged_id);

  const uint64_t rolled_back_id = get_member_id(kSouth1);
  for (int attempt = 0; get_member_id(kSouth1) == rolled_back_id; ++attempt) {
    ASSERT_LT(attempt, kMaxAttemptCount);
    ASSERT_NO_FATAL_FAILURE(move_leadership(kNorth2));
    const uint64_t term = get_term(kNorth2);
    save_image(kSouth1);
    commit_next(kSouth1);
    commit_next(kSouth1);
    kill_controllers({kSouth1, kWitness});
    restore_image(kSouth1);
    wipe_controller(kWitness);
    commit_next(kNorth1);
    start_controllers({kSouth1});
    ASSERT_NO_FATAL_FAILURE(expect_map_survives({kSouth1}));
    // The leader of a later term has not matched the lost entries, so it may restart the member.
    if (get_term(kSouth1) == term) ASSERT_NE(get_member_id(kSouth1), rolled_back_id);
    start_controllers({kWitness});
    ASSERT_NO_FATAL_FAILURE(expect_map_survives(kAll));
  }

  // The three replacements are voters: they are a quorum by themselves.
  kill_controllers({kNorth2, kSouth2});
  commit_next(kWitness);
}

TEST_F(RestartTest, QuorumSurvivesSiteLossBeforeAStartedMemberHasCaughtUp) {
  for (const auto& [index, is_emptied] :
       {std::pair(kNorth1, false), {kWitness, false}, {kNorth1, true}, {kWitness, true}}) {
    ASSERT_NO_FATAL_FAILURE(move_leadership(index == kWitness ? kSouth1 : kWitness));
    kill_controllers({index});
    if (is_emptied) wipe_controller(index);
    ASSERT_NO_FATAL_FAILURE(start_and_wait_for_process(index));
    kill_controllers({kSouth1, kSouth2});
    ASSERT_NO_FATAL_FAILURE(expect_map_survives({kNorth1, kNorth2, kWitness}));
    start_controllers({kSouth1, kSouth2});
    ASSERT_NO_FATAL_FAILURE(expect_map_survives(kAll));
  }
}

TEST_F(RestartTest, QuorumReturnsAlthoughTheFirstMemberToResumeWasRemoved) {
  ASSERT_NO_FATAL_FAILURE(move_leadership(kNorth1));
  kill_controllers({kSouth2});
  save_image(kWitness);
  commit_next(kSouth1);
  const uint64_t removed_id = get_member_id(kSouth1);
  kill_controllers({kSouth1});
  const ProcessConfig& config = get_config(kNorth1);
  const auto http = make_client(get_tls_files(config.directory));
  EtcdClient client(*http, get_etcd_client_url(get_controller_spec(config)));
  // A removal that timed out may have committed, and then etcd refuses its repetition.
  for (int attempt = 0; !await_result([&](auto done) { client.remove_member(removed_id, done); });
       ++attempt) {
    ASSERT_LT(attempt, kMaxAttemptCount);
    load_updates(kNorth1, 0);
    const auto members =
        await_with_retries<std::vector<EtcdMember>>([&](auto done) { client.list_members(done); });
    if (std::ranges::count(members.value(), removed_id, &EtcdMember::id) == 0) break;
  }
  kill_controllers({kWitness});
  restore_image(kWitness);
  ASSERT_TRUE(wait_until([&] { return !get_supervisor(kNorth1).make_status().has_quorum(); }));
  start_controllers({kSouth1, kSouth2, kWitness});
  expect_map_survives(kAll);
}

TEST_F(RestartTest, ReplacementJoinsFromASnapshotAndResumesOnIt) {
  // etcd keeps 5,000 entries behind its latest snapshot. Each compaction of the map writes up to two.
  const wire::MapUpdate first = load_updates(kWitness, 0).front();
  int completed_count = 0;
  for (int batch_end = 50; get_supervisor(kWitness).make_status().applied_index() < 7000; batch_end += 50) {
    ASSERT_TRUE(wait_for_quorum({kWitness}));
    for (int index = 0; index < 50; ++index) {
      get_supervisor(kWitness).compact(first, [&](const Result<>&) { ++completed_count; });
    }
    ASSERT_TRUE(wait_until([&] { return completed_count == batch_end; }));
  }
  kill_controllers({kNorth1});
  wipe_controller(kNorth1);
  start_controllers({kNorth1});
  ASSERT_NO_FATAL_FAILURE(expect_map_survives({kNorth1}));
  EXPECT_THAT(read_file(get_etcd_log_path(get_config(kNorth1))).value(), HasSubstr("applied snapshot"));

  kill_controllers(kAll);
  start_controllers(kAll);
  EXPECT_GT(get_supervisor(kNorth1).make_status().log_index(), 6000);
  expect_map_survives(kAll);
}

TEST_F(RestartTest, MemberIsRestartedAndReplacedDuringALinkCut) {
  ASSERT_NO_FATAL_FAILURE(move_leadership(kWitness));
  // Only the witness reaches all members during the cut.
  preferred_leader = kWitness;
  set_link_cut(true);
  for (const bool is_emptied : {false, true}) {
    kill_controllers({kSouth1});
    if (is_emptied) wipe_controller(kSouth1);
    start_controllers({kSouth1});
    ASSERT_NO_FATAL_FAILURE(expect_map_survives(kAll));
  }
}

// South's members last saw North recorded as down, and missed what North and the witness committed next.
TEST_F(RestartTest, RolledBackWitnessDoesNotResumeWithTheFormerWinner) {
  commit_next(kWitness, kSouthSite);
  for (const ControllerIndex index : kAll) {
    ASSERT_TRUE(wait_until([&] { return get_supervisor(index).make_status().state().has_winner_site(); }));
  }
  save_image(kWitness);
  kill_controllers({kSouth1, kSouth2});
  commit_next(kWitness);
  kill_controllers(kAll);
  restore_image(kWitness);
  start_controllers({kSouth1, kSouth2, kWitness});
  expect_stopped({kSouth1, kSouth2, kWitness}, "confirm-restart");
  start_controllers({kNorth1});
  expect_map_survives({kNorth1, kSouth1, kSouth2, kWitness});
}

TEST_F(RestartTest, MemberRolledBackUnderItsRunningControllerIsNotTrusted) {
  save_image(kWitness);
  kill_controllers({kNorth1, kNorth2});
  commit_next(kWitness);
  // The event loop does not run meanwhile, so the supervisor finds only the result.
  ASSERT_EQ(kill(get_supervisor(kWitness).get_member_pid(), SIGKILL), 0);
  rename(get_etcd_path(kWitness), root / "replaced");
  rename(get_config(kWitness).directory / "image/etcd", get_etcd_path(kWitness));
  ASSERT_TRUE(wait_until([&] { return get_supervisor(kWitness).get_member_pid() == 0; }));
  ASSERT_FALSE(get_supervisor(kWitness).make_status().is_log_trusted());
  expect_stopped({kWitness}, "confirm-restart");
  start_controllers({kNorth1, kNorth2});
  expect_map_survives(kAll);
}

TEST_F(RestartTest, BusyPortIsNotTakenForDamage) {
  const uint64_t member_id = get_member_id(kNorth1);
  kill_controllers({kNorth1});
  {
    TcpListener listener(loop, [](AcceptedSocket) {});
    ASSERT_TRUE(listener.listen(get_controller_spec(get_config(kNorth1)).etcd_client_address));
    start_controllers({kNorth1});
    expect_stopped({kNorth1}, "Address already in use");
  }
  ASSERT_NO_FATAL_FAILURE(expect_map_survives(kAll));
  EXPECT_EQ(get_member_id(kNorth1), member_id);
}

TEST_F(RestartTest, UnsupportedOrDowngradedEtcdLeavesTheLogUnchanged) {
  const uint64_t member_id = get_member_id(kNorth1);
  kill_controllers({kNorth1});
  const auto wal_path = get_etcd_path(kNorth1) / "member/wal/0000000000000000-0000000000000000.wal";
  const std::string wal = read_file(wal_path).value();
  const auto marker_path = get_etcd_path(kNorth1).parent_path() / "has-run-etcd-3.5";
  ASSERT_TRUE(write_file_atomically(marker_path, ""));
  // NOLINTBEGIN(concurrency-mt-unsafe): no other thread reads the environment.
  const std::string search_path = std::getenv("PATH");
  setenv("PATH", root.c_str(), 1);
  for (const char* version : {"3.5.2", "3.6.0", "3.4.23"}) {
    kill_controllers({kNorth1});
    ASSERT_TRUE(
        write_file_atomically(root / "etcd", fmt::format("#!/bin/sh\necho 'etcd Version: {}'\n", version)));
    std::filesystem::permissions(root / "etcd", std::filesystem::perms::owner_all);
    start_controllers({kNorth1});
    expect_stopped({kNorth1}, version);
  }
  std::filesystem::remove(marker_path);
  kill_controllers({kNorth1});
  setenv("PATH", search_path.c_str(), 1);
  // NOLINTEND(concurrency-mt-unsafe)
  EXPECT_TRUE(read_file(wal_path).value() == wal);
  start_controllers({kNorth1});
  ASSERT_NO_FATAL_FAILURE(expect_map_survives(kAll));
  EXPECT_EQ(get_member_id(kNorth1), member_id);
}

TEST_F(RestartTest, DataDirectoryOfAnotherClusterOrControllerIsRefused) {
  kill_controllers({kNorth1, kNorth2});
  ProcessConfig foreign = get_config(kNorth1);
  foreign.cluster_id = "other";
  EXPECT_THAT(MemberDirectory::open(foreign).error().message, HasSubstr(get_config(kNorth1).cluster_id));
  ProcessConfig neighbor = get_config(kNorth2);
  neighbor.directory = get_config(kNorth1).directory;
  EXPECT_THAT(MemberDirectory::open(neighbor).error().message, HasSubstr(get_config(kNorth1).name));
}

TEST_F(RestartTest, BlackoutLosesNothingWithOneRolledBackAndTwoLaggingMembers) {
  save_image(kWitness);
  kill_controllers({kNorth1, kNorth2});
  commit_next(kWitness);
  kill_controllers(kAll);
  restore_image(kWitness);
  start_controllers({kNorth1, kNorth2, kWitness});
  expect_stopped({kNorth1, kNorth2, kWitness}, "confirm-restart");
  start_controllers({kSouth2});
  expect_map_survives({kNorth1, kNorth2, kWitness, kSouth2});
}

TEST_F(RestartTest, ResumedMembersDoNotReuseATermThatOnlyAStoppedMemberRemembers) {
  kill_controllers({kNorth1});
  commit_next(kWitness);
  ASSERT_TRUE(wait_for_quorum({kNorth2, kSouth1, kWitness}));
  const uint64_t absent_id = get_member_id(kSouth2);
  kill_controllers(kAll);
  // As if kNorth1 and a member that was then rolled back had elected kSouth2.
  const uint64_t used_term = read_etcd_wal(get_etcd_path(kWitness)).term + 100;
  ASSERT_TRUE(raise_etcd_term(get_etcd_path(kNorth1), used_term, absent_id));
  start_controllers({kNorth1, kNorth2, kSouth1, kWitness});
  ASSERT_TRUE(wait_until([&] { return get_supervisor(kWitness).get_member_pid() != 0; }));
  EXPECT_GT(read_etcd_wal(get_etcd_path(kWitness)).term, used_term);
  expect_map_survives({kNorth1, kNorth2, kSouth1, kWitness});
}

TEST_F(RestartTest, RolledBackWitnessDoesNotForkTheMapDuringALinkCut) {
  save_image(kWitness);
  // South must lead throughout: North's members then receive nothing during the cut.
  for (int attempt = 0;; ++attempt) {
    ASSERT_LT(attempt, kMaxAttemptCount);
    ASSERT_NO_FATAL_FAILURE(move_leadership(kSouth1));
    const uint64_t term = get_term(kSouth1);
    set_link_cut(true);
    // The witness is in every quorum, whichever member leads.
    commit_next(kWitness, kSouthSite);
    ASSERT_TRUE(wait_until([&] {
      return get_term(kWitness) > term ||
             std::ranges::all_of(std::array{kSouth1, kSouth2, kWitness}, [&](ControllerIndex index) {
               const wire::SupervisorStatus status = get_supervisor(index).make_status();
               return status.has_quorum() && status.state().map_revision() >= revision;
             });
    }));
    kill_controllers({kWitness});
    if (read_etcd_wal(get_etcd_path(kWitness)).term == term) break;
    set_link_cut(false);
    start_controllers({kWitness});
    ASSERT_NO_FATAL_FAILURE(expect_map_survives(kAll));
  }
  restore_image(kWitness);
  start_controllers({kWitness});
  expect_stopped({kWitness}, "lacks log entries");
  set_link_cut(false);
  expect_map_survives(kAll);
}

TEST_F(RestartTest, WitnessRestartsDuringALinkCut) {
  set_link_cut(true);
  commit_next(kWitness, kSouthSite);
  kill_controllers({kWitness});
  start_controllers({kWitness});
  ASSERT_NO_FATAL_FAILURE(expect_map_survives({kWitness}));
  set_link_cut(false);
  expect_map_survives(kAll);
}

TEST_F(RestartTest, QuorumReturnsDuringALinkCutAfterTheWitnessAndOthersRestart) {
  for (const std::vector<ControllerIndex>& indexes :
       {std::vector{kWitness, kSouth1}, {kWitness, kNorth1, kSouth1}, kAll}) {
    ASSERT_NO_FATAL_FAILURE(move_leadership(kWitness));
    preferred_leader = kWitness;
    set_link_cut(true);
    commit_next(kWitness);
    ASSERT_TRUE(wait_for_quorum(kAll));
    preferred_leader.reset();
    kill_controllers(indexes);
    start_controllers(indexes);
    ASSERT_NO_FATAL_FAILURE(expect_map_survives({kWitness}));
    set_link_cut(false);
    ASSERT_NO_FATAL_FAILURE(expect_map_survives(kAll));
  }
}

TEST_F(RestartTest, EmptiedControllersRecoverTheMapFromNodesInsteadOfBootstrapping) {
  commit_next(kWitness);
  node_map = load_updates(kWitness, 0).back();
  node_map.set_is_complete(true);
  node_map.mutable_settings()->set_cluster_id(std::string(10000, 'a'));
  kill_controllers(kAll);
  for (const ControllerIndex index : kAll) wipe_controller(index);
  start_controllers(kAll);
  expect_stopped(kAll, "nodes hold map revision 2");
  ASSERT_EQ(confirm_action(kSouth1, Request::ACTION_RECOVER), "");
  expect_map_is_recovered(kAll);
}

TEST_F(RestartTest, ForcedRecoveryWithoutTheLatestMapChangesNothing) {
  ASSERT_TRUE(wait_for_quorum(kAll));
  kill_controllers({kSouth1, kSouth2});
  commit_next(kWitness);
  persisted_node_revision = revision;
  const ControllerIndex survivor = restart_south_alone();
  ASSERT_EQ(confirm_action(survivor, Request::ACTION_RECOVER), "");
  ASSERT_TRUE(wait_until([&] {
    const wire::SupervisorStatus status = get_supervisor(survivor).make_status();
    return status.state().generation() > 1 ||
           status.reason().find("revision 2 is needed") != std::string::npos;
  }));
  ASSERT_EQ(get_supervisor(survivor).make_status().state().generation(), 1);
  start_controllers({kNorth1, kWitness});
  expect_map_survives({kNorth1, kSouth1, kSouth2, kWitness});
}

TEST_F(RestartTest, ForcedRecoveryOnADamagedDatabaseUsesTheMapOfANode) {
  ASSERT_TRUE(wait_for_quorum(kAll));
  node_map = load_updates(kWitness, 0).back();
  const ControllerIndex survivor = restart_south_alone();
  const std::filesystem::path database = get_etcd_path(survivor) / "member/snap/db";
  const uintmax_t size = file_size(database);
  resize_file(database, 8192);
  resize_file(database, size);
  ASSERT_EQ(confirm_action(survivor, Request::ACTION_RECOVER), "");
  expect_map_is_recovered({kSouth1, kSouth2});
}

TEST_F(RestartTest, ForcedRecoveryFencesTheLostMembers) {
  ASSERT_TRUE(wait_for_quorum({kSouth1}));
  EXPECT_THAT(confirm_action(kSouth1, Request::ACTION_RECOVER), HasSubstr("quorum is alive"));
  commit_next(kSouth1);
  // No node supplies the last revision here, and etcd persists a commit index only with a later entry.
  const wire::MapUpdate first = load_updates(kSouth1, 0).front();
  ASSERT_TRUE(await_with_retries(
      [&](Completion<> done) { get_supervisor(kSouth1).compact(first, std::move(done)); }));
  ASSERT_TRUE(wait_for_quorum(kAll));
  kill_controllers({kNorth1, kNorth2, kWitness, kSouth2});
  start_controllers({kSouth2});
  expect_stopped({kSouth2}, "recover");
  // Only the survivor with the latest log accepts.
  ASSERT_TRUE(confirm_action(kSouth1, Request::ACTION_RECOVER).empty() ||
              confirm_action(kSouth2, Request::ACTION_RECOVER).empty());
  ASSERT_TRUE(wait_until([&] { return get_supervisor(kSouth2).make_status().state().generation() > 1; }));
  ASSERT_NO_FATAL_FAILURE(expect_map_is_recovered({kSouth1, kSouth2}));

  // The two survivors are the whole cluster now, and resume without an operator.
  kill_controllers({kSouth1, kSouth2});
  start_controllers({kSouth1, kSouth2});
  ASSERT_NO_FATAL_FAILURE(expect_map_survives({kSouth1, kSouth2}));

  start_controllers({kNorth1, kNorth2, kWitness});
  ASSERT_NO_FATAL_FAILURE(expect_map_survives(kAll));
  for (const ControllerIndex index : kAll)
    EXPECT_GT(get_supervisor(index).make_status().state().voter_record_index(), 0);
  const uint64_t generation = get_supervisor(kNorth1).make_status().state().generation();
  EXPECT_TRUE(exists(get_data_directory(get_config(kNorth1)) / fmt::format("etcd.fenced-{}", generation)));
}

TEST_F(RestartTest, OperatorReplacesAMemberThroughTheControlSocket) {
  const std::filesystem::path directory = get_data_directory(get_config(kNorth1));
  EXPECT_THAT(MemberDirectory::open(get_config(kNorth1)).error().message, HasSubstr("another controller"));
  EXPECT_EQ(send_control_request(directory, {}).error().code, ErrorCode::kUnavailable);
  const auto server = ControlServer::start(
      loop, directory, std::bind_front(&EtcdSupervisor::handle_control_request, &get_supervisor(kNorth1)));
  Request request;
  request.set_action(Request::ACTION_REPLACE);
  const auto send_request = [&] {
    auto reply = std::async(std::launch::async, send_control_request, directory, request);
    EXPECT_TRUE(wait_until([&] { return reply.wait_for(0s) == std::future_status::ready; }));
    return reply.get().value();
  };

  // A stall of etcd between the requests interrupts the quorum. Nothing else excuses a refusal.
  const auto has_quorum_of_others = [](const wire::ControlReply& reply) {
    return std::ranges::count_if(reply.controllers(), [](const wire::SupervisorStatus& status) {
             return status.has_quorum() && status.controller() != kFirstControllerId + kNorth1;
           }) >= 3;
  };
  const uint64_t old_member_id = get_member_id(kNorth1);
  wire::ControlReply reply;
  for (int attempt = 0; !has_quorum_of_others(reply); ++attempt) {
    ASSERT_LT(attempt, kMaxAttemptCount);
    request.clear_evidence_code();
    // The other supervisors' statuses arrive periodically.
    ASSERT_TRUE(wait_until(
        [&] { return get_supervisor(kNorth1).handle_control_request(request).refusal().empty(); }));
    reply = send_request();
    EXPECT_EQ(get_member_id(kNorth1), old_member_id);
    if (!has_quorum_of_others(reply)) continue;
    request.set_evidence_code(reply.evidence_code());
    reply = send_request();
  }
  ASSERT_EQ(reply.refusal(), "");
  expect_map_survives(kAll);
  EXPECT_NE(get_member_id(kNorth1), old_member_id);
}

}  // namespace
}  // namespace twinstore
