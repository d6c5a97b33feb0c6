// South is lost for good while North holds an old copy, a gap, and the writes since its return.
#include <gtest/gtest.h>

#include "node/node.h"
#include "replication/fetch_server.h"
#include "sim/requests.h"
#include "sim/scenario.h"
#include "tests/sim/decision_selector.h"

namespace twinstore::sim {
namespace {

constexpr int kKeyCount = 40;
constexpr std::array kKeyspaces = {"north", "south", "state"};

// The parameter is the seed. It also selects the copies per site, whether North needs snapshots, and whether
// its commit logs catch up.
class SalvageTest : public testing::TestWithParam<uint64_t> {
 protected:
  explicit SalvageTest(Duration scrub_interval = ClusterOptions().scrub_interval,
                       double full_trim_probability = 0.7)
      : scenario({.seed = GetParam(),
                  .copies_per_site = 1 + static_cast<uint32_t>(GetParam() % 2),
                  .scrub_interval = scrub_interval,
                  .disk = {.flush_interval = 100ms,
                           .trim_probability = needs_snapshots() ? 1.0 : 0.0,
                           .full_trim_probability = full_trim_probability,
                           .short_read_probability = 0.8,
                           .max_page_bytes = 100}}) {}

  static bool needs_snapshots() { return GetParam() / 2 % 2 == 1; }
  static bool do_commit_logs_catch_up() { return GetParam() / 4 % 2 == 1; }

  void wait_until(const std::function<bool()>& condition) {
    ASSERT_TRUE(world.run_until(condition, kRecoveryTimeout)) << world.get_violation().value_or("") << "\n"
                                                              << cluster.describe_volume(1);
  }

  template <typename Response>
  Response retry_call(const std::function<void(Completion<Response>)>& start_call) {
    Result<Response> response = make_error(ErrorCode::kAborted, "no call was made");
    for (const Time deadline = world.now() + kFailoverTimeout; !response && world.now() < deadline;) {
      world.run_for(1ms);
      response = scenario.wait_for_call<Response>(start_call);
      if (world.get_violation()) break;
    }
    EXPECT_TRUE(response) << response.error().message;
    return response.value_or(Response());
  }

  v1::Value read_value(const std::string& key) {
    v1::GetRequest request;
    request.add_keys(key);
    const auto response =
        retry_call<v1::GetResponse>([&](auto done) { client.get(request, {.timeout = 3s}, done); });
    return response.records().empty() ? v1::Value() : response.records(0).value();
  }

  v1::CommitResponse commit(const v1::CommitRequest& request) {
    return retry_call<v1::CommitResponse>([&](auto done) { client.commit(request, {.timeout = 3s}, done); });
  }

  // Commits what `add_mutations` adds for each keyspace, which it receives as a key prefix.
  v1::CommitResponse commit_in_keyspaces(
      const std::string& transaction_id,
      const std::function<void(v1::CommitRequest&, const std::string&)>& add_mutations) {
    v1::CommitRequest request;
    request.set_transaction_id(transaction_id);
    for (const char* keyspace : kKeyspaces) add_mutations(request, fmt::format("{}/", keyspace));
    return commit(request);
  }

  // Writes the keys from `first_index` on.
  void write_keys(const std::string& text, int first_index) {
    for (int index = first_index; index < kKeyCount; ++index) {
      commit_in_keyspaces(fmt::format("{}-{}", text, index), [&](auto& request, const std::string& prefix) {
        add_put(request, fmt::format("{}{:02}", prefix, index), text);
      });
    }
  }

  // Adds 1 to a total in each volume and overwrites one key, until `is_depositing` is cleared.
  void run_deposits(int id) {
    v1::CommitRequest request;
    request.set_transaction_id(fmt::format("deposit-{}", id));
    for (const char* keyspace : kKeyspaces) add_increment(request, fmt::format("{}/total", keyspace), 1);
    if (id % 2 == 0) add_put(request, "state/latest", request.transaction_id());
    client.commit(request, {.timeout = 1s}, [this, id](const Result<v1::CommitResponse>& response) {
      if (response) ++finished_count;
      if (response && !is_depositing) return;
      world.schedule(5ms, [this, next_id = response ? started_count++ : id] { run_deposits(next_id); });
    });
  }

  void accept_loss() {
    v1::AcceptLossRequest request;
    for (const VolumeId volume : {1, 2, 3}) request.add_volumes(volume);
    const auto call = [&](auto done) {
      client.call_admin<v1::ChangeResponse>("AcceptLoss", request, {}, done);
    };
    request.set_is_dry_run(true);
    request.set_confirmation_code(retry_call<v1::ChangeResponse>(call).confirmation_code());
    request.set_is_dry_run(false);
    retry_call<v1::ChangeResponse>(call);
  }

  FaultId drop_messages(std::function<bool(const wire::PeerMessage&)> selector) {
    return cluster.get_network().add_fault({.sources = cluster.list_peers(),
                                            .targets = cluster.list_peers(),
                                            .selector = std::move(selector),
                                            .loss_probability = 1});
  }

  // Commits `request` to the keyspace `south`. Its owner never receives the decision, and keeps the locks.
  v1::CommitResponse commit_undelivered(const v1::CommitRequest& request) {
    dropped_decisions = drop_messages(make_decision_selector(request.transaction_id()));
    std::vector<NodeId> nodes = cluster.list_nodes(kSouth);
    std::erase(nodes, cluster.get_map().find_owner_node(2));
    Client& other_client = cluster.add_client(kSouth, nodes);
    return retry_call<v1::CommitResponse>([&](auto done) { other_client.commit(request, {}, done); });
  }

  // A commit log's fetch that waited for its timeout would keep a fetch slot from the volumes (L15).
  void refuse_fetch(const wire::Fetch& fetch) {
    world.schedule(1ms, [this, fetch] {
      if (!cluster.get_disk(fetch.target_disk()).is_open()) return;
      wire::PeerMessage reply = make_fetch_reply(fetch, wire::FetchReply::STATUS_UNAVAILABLE);
      cluster.get_node(fetch.target_disk()).handle_message(fetch.source_disk(), reply);
    });
  }

  // No volume closes its gap. A snapshot stops within the keys that only the gap writes.
  FaultId limit_resynchronization(bool repairs_commit_logs) {
    const auto is_dropped = [this, repairs_commit_logs](const wire::PeerMessage& message) {
      const std::string& key = message.fetch().snapshot().start_key();
      const size_t separator = key.find('/');
      const bool is_beyond_limit = separator != std::string::npos && key.substr(separator + 1) > "15";
      if (is_commit_log(message.fetch().volume())) {
        if (!repairs_commit_logs) refuse_fetch(message.fetch());
        return !repairs_commit_logs;
      }
      if (!message.has_fetch() || (needs_snapshots() && !is_beyond_limit)) return false;
      stopped_volumes.insert(message.fetch().volume());
      return true;
    };
    return cluster.get_network().add_fault({.sources = cluster.list_nodes(kNorth),
                                            .targets = cluster.list_nodes(kSouth),
                                            .is_symmetric = false,
                                            .selector = is_dropped,
                                            .loss_probability = 1});
  }

  FaultId start_north_with_gaps() {
    const FaultId resynchronization = limit_resynchronization(true);
    stopped_volumes.clear();
    for (const NodeId node : cluster.list_nodes(kNorth)) cluster.start(node);
    wait_until([&] { return stopped_volumes.size() == 3; });
    return resynchronization;
  }

  void lose_south(FaultId resynchronization) {
    for (const NodeId node : cluster.list_nodes(kSouth)) cluster.cut_power(node);
    cluster.get_network().remove_fault(resynchronization);
    world.run_for(3s);
    retry_call<v1::ChangeResponse>([&](auto done) { declare_lost(client, {"south"}, done); });
    ASSERT_EQ(world.get_violation(), std::nullopt);
    // The invariants assume that no committed entry is lost.
    world.ignore_violations();
    accept_loss();
    restart_north_at_random();
  }

  void restart_north_at_random() {
    Random& random = world.get_random();
    const std::vector<NodeId> nodes = cluster.list_nodes(kNorth);
    for (int64_t count = random.draw_integer(0, 4); count > 0; --count) {
      world.run_for(random.draw_logarithmic_duration(5ms, 1500ms));
      const NodeId node = random.choose(nodes);
      cluster.cut_power(node);
      cluster.start(node);
    }
  }

  Scenario scenario;
  Cluster& cluster = scenario.get_cluster();
  World& world = scenario.get_world();
  Client& client = cluster.add_client(kSouth);
  std::set<VolumeId> stopped_volumes;
  // Of the latest commit_undelivered().
  FaultId dropped_decisions{};
  bool is_depositing = true;
  int started_count = 0;
  int finished_count = 0;
};

TEST_P(SalvageTest, KeepsEveryWriteThatAWorkingDiskHolds) {
  write_keys("before", 0);
  while (started_count < 4) run_deposits(started_count++);
  world.run_for(300ms);
  for (const NodeId node : cluster.list_nodes(kNorth)) cluster.cut_power(node);
  const uint64_t gap_start_micros = client.get_runtime().get_wall_micros();
  write_keys("gap", kKeyCount / 4);
  world.run_for(3s);

  const FaultId resynchronization = limit_resynchronization(do_commit_logs_catch_up());
  for (const NodeId node : cluster.list_nodes(kNorth)) cluster.start(node);
  scenario.require_progress(kFailoverTimeout, v1::DURABILITY_TWO_SITES);
  const uint64_t gap_end_micros = client.get_runtime().get_wall_micros();
  write_keys("after", kKeyCount / 2);
  is_depositing = false;
  wait_until([&] { return finished_count == started_count && stopped_volumes.size() == 3; });
  const std::string latest = read_value("state/latest").text();

  ASSERT_NO_FATAL_FAILURE(lose_south(resynchronization));

  for (const char* keyspace : kKeyspaces) {
    EXPECT_EQ(read_value(fmt::format("{}/total", keyspace)).integer(), finished_count) << keyspace;
    for (int index = 0; index < kKeyCount; ++index) {
      const std::string text = read_value(fmt::format("{}/{:02}", keyspace, index)).text();
      if (index >= kKeyCount / 2) {
        EXPECT_EQ(text, "after") << keyspace << index;
      } else if (index < kKeyCount / 4 || !needs_snapshots()) {
        EXPECT_EQ(text, "before") << keyspace << index;
      } else if (index < 15) {
        EXPECT_EQ(text, "gap") << keyspace << index;
      }
    }
  }
  EXPECT_EQ(read_value("state/latest").text(), latest);

  for (const NodeId node : cluster.list_nodes(kSouth)) cluster.get_disk(node).wipe();
  cluster.heal();
  wait_until([&] { return cluster.is_fully_redundant(); });
  world.run_for(5s);
  EXPECT_EQ(cluster.find_unsettled_replica(), std::nullopt);
  for (const auto& [id, volume] : cluster.get_map().get_volumes()) {
    EXPECT_LE(volume.lost_period().start_micros(), gap_start_micros + 100'000);
    EXPECT_GE(volume.lost_period().start_micros(), gap_start_micros - 1'000'000);
    EXPECT_GE(volume.lost_period().end_micros(), gap_start_micros + 3'000'000);
    // The first entry after the gap holds the commits of one lazy flush.
    EXPECT_LE(volume.lost_period().end_micros(), gap_end_micros + 100'000);
  }
}

// Only a commit log has these transactions in North, and the volumes' later entries say that they were
// applied.
TEST_P(SalvageTest, AppliesCommitLogRecordsThatLieInTheGap) {
  write_keys("before", 0);
  world.run_for(300ms);
  const FaultId appends = cluster.get_network().add_fault(
      {.sources = cluster.list_nodes(kNorth),
       .targets = cluster.list_nodes(kSouth),
       .selector =
           [](const auto& message) {
             return message.has_append() && !is_commit_log(message.append().volume());
           },
       .loss_probability = 1});
  const auto add_retained_mutations = [](v1::CommitRequest& request, const std::string& prefix) {
    for (const char* name : {"kept", "overwritten", "deleted"}) add_put(request, prefix + name, "retained");
    add_delete(request, prefix + "20");
    add_delete(request, prefix + "21");
    // An unfinished snapshot includes the first of these.
    for (const char* name : {"00-total", "idle-total", "busy-total"})
      add_increment(request, prefix + name, 1);
  };
  const v1::CommitResponse retained = commit_in_keyspaces("retained", add_retained_mutations);
  ASSERT_EQ(retained.durability(), v1::DURABILITY_TWO_SITES);
  for (const NodeId node : cluster.list_nodes(kNorth)) cluster.cut_power(node);
  cluster.get_network().remove_fault(appends);
  write_keys("gap", kKeyCount * 3 / 4);
  world.run_for(3s);

  const FaultId resynchronization = limit_resynchronization(do_commit_logs_catch_up());
  for (const NodeId node : cluster.list_nodes(kNorth)) cluster.start(node);
  scenario.require_progress(kFailoverTimeout, v1::DURABILITY_TWO_SITES);
  write_keys("after", kKeyCount * 3 / 4);
  commit_in_keyspaces("later", [](v1::CommitRequest& request, const std::string& prefix) {
    add_put(request, prefix + "overwritten", "later");
    add_put(request, prefix + "21", "later");
    add_delete(request, prefix + "deleted");
    add_increment(request, prefix + "busy-total", 10);
  });
  wait_until([&] { return stopped_volumes.size() == 3; });
  world.run_for(GetParam() / 8 % 2 * 3s);
  ASSERT_NO_FATAL_FAILURE(lose_south(resynchronization));

  const auto check_records = [&] {
    for (const std::string keyspace : kKeyspaces) {
      SCOPED_TRACE(keyspace);
      EXPECT_EQ(read_value(keyspace + "/kept").text(), "retained");
      EXPECT_EQ(read_value(keyspace + "/overwritten").text(), "later");
      EXPECT_EQ(read_value(keyspace + "/deleted").text(), "");
      EXPECT_EQ(read_value(keyspace + "/20").text(), "");
      EXPECT_EQ(read_value(keyspace + "/21").text(), "later");
      EXPECT_EQ(read_value(keyspace + "/00-total").integer(), 1);
      EXPECT_EQ(read_value(keyspace + "/idle-total").integer(), 1);
      EXPECT_EQ(read_value(keyspace + "/busy-total").integer(), 11);
    }
  };
  check_records();
  restart_north_at_random();
  EXPECT_EQ(commit_in_keyspaces("retained", add_retained_mutations).version(), retained.version());
  check_records();
}

// The snapshot of a scrub would make later adds wait for an undelivered one.
class UndeliveredRecordTest : public SalvageTest {
 protected:
  // After a partial trim, a copy could close from the log the gap that these tests need.
  UndeliveredRecordTest() : SalvageTest(24h, 1) {}
};

// No volume ever logs this transaction, so the later sums and the unfinished snapshots lack its writes.
TEST_P(UndeliveredRecordTest, SalvageAppliesRecordsThatStayUndeliveredThroughTheOutage) {
  write_keys("before", 0);
  const auto add_to_totals = [this](const std::string& transaction_id, int delta) {
    commit_in_keyspaces(transaction_id, [&](v1::CommitRequest& request, const std::string& prefix) {
      for (const char* name : {"00-total", "busy-total"}) add_increment(request, prefix + name, delta);
    });
  };
  add_to_totals("first", 1);
  world.run_for(300ms);
  v1::CommitRequest undelivered;
  undelivered.set_transaction_id("undelivered");
  for (const char* key : {"south/00-total", "south/busy-total"}) add_increment(undelivered, key, 10);
  add_put(undelivered, "south/01", "undelivered");
  ASSERT_EQ(commit_undelivered(undelivered).durability(), v1::DURABILITY_TWO_SITES);
  for (const NodeId node : cluster.list_nodes(kNorth)) cluster.cut_power(node);
  write_keys("gap", kKeyCount * 3 / 4);
  world.run_for(3s);

  const FaultId resynchronization = limit_resynchronization(do_commit_logs_catch_up());
  for (const NodeId node : cluster.list_nodes(kNorth)) cluster.start(node);
  scenario.require_progress(kFailoverTimeout, v1::DURABILITY_TWO_SITES);
  wait_until([&] { return stopped_volumes.size() == 3; });
  commit_in_keyspaces("later", [](v1::CommitRequest& request, const std::string& prefix) {
    add_increment(request, prefix + "busy-total", 100);
  });
  world.run_for(300ms);
  ASSERT_NO_FATAL_FAILURE(lose_south(resynchronization));

  EXPECT_EQ(read_value("south/00-total").integer(), 11);
  EXPECT_EQ(read_value("south/busy-total").integer(), 111);
  EXPECT_EQ(read_value("south/01").text(), "undelivered");
}

// North's commit logs get their snapshots, which end with their state, and no entry by a fetch.
TEST_P(UndeliveredRecordTest, SalvageAppliesRecordsThatOnlyASnapshotOfACommitLogHolds) {
  write_keys("before", 0);
  world.run_for(300ms);
  for (const NodeId node : cluster.list_nodes(kNorth)) cluster.cut_power(node);
  write_keys("gap", kKeyCount * 3 / 4);
  std::set<VolumeId> copied_logs;
  const FaultId fetches = drop_messages([&](const wire::PeerMessage& message) {
    const wire::Fetch& fetch = message.fetch();
    if (!is_commit_log(fetch.volume())) return message.has_fetch();
    if (fetch.snapshot().needs_state()) copied_logs.insert(fetch.volume());
    return !fetch.snapshot().needs_state();
  });
  v1::CommitRequest staged;
  staged.set_transaction_id("staged");
  add_put(staged, "south/01", "staged");
  commit_undelivered(staged);
  for (const NodeId node : cluster.list_nodes(kNorth)) cluster.start(node);
  wait_until([&] { return copied_logs.size() == cluster.get_map().get_commit_logs().size(); });
  world.run_for(3s);
  ASSERT_NO_FATAL_FAILURE(lose_south(fetches));
  EXPECT_EQ(read_value("south/01").text(), "staged");
}

// The takeover adds the delta to a total that lacks the gap's add.
TEST_P(UndeliveredRecordTest, LostPeriodCoversAnAddThatIsReplayedOnAnOutdatedTotal) {
  write_keys("before", 0);
  world.run_for(300ms);
  for (const NodeId node : cluster.list_nodes(kNorth)) cluster.cut_power(node);
  write_keys("gap", kKeyCount * 3 / 4);
  commit_in_keyspaces(
      "gap", [](auto& request, const std::string& prefix) { add_increment(request, prefix + "total", 100); });
  world.run_for(3s);
  const FaultId resynchronization = start_north_with_gaps();
  write_keys("after", kKeyCount * 3 / 4);
  world.run_for(1s);
  v1::CommitRequest undelivered;
  undelivered.set_transaction_id("undelivered");
  add_increment(undelivered, "south/total", 1);
  const Timestamp version = commit_undelivered(undelivered).version();
  ASSERT_NO_FATAL_FAILURE(lose_south(resynchronization));

  const int64_t total = read_value("south/total").integer();
  world.run_for(1s);
  EXPECT_TRUE(total == 101 || version < cluster.get_map().get_volume(2).lost_period().end_micros()) << total;
}

TEST_P(UndeliveredRecordTest, LostPeriodCoversCommitsThatAreLoggedOutOfVersionOrder) {
  const auto make_request = [](const std::string& name) {
    v1::CommitRequest request;
    request.set_transaction_id(name);
    add_put(request, "south/" + name, name);
    return request;
  };
  write_keys("before", 0);
  world.run_for(300ms);
  const Timestamp first_version = commit_undelivered(make_request("first-in-gap")).version();
  commit(make_request("last-before-gap"));
  world.run_for(300ms);
  for (const NodeId node : cluster.list_nodes(kNorth)) cluster.cut_power(node);
  cluster.get_network().remove_fault(dropped_decisions);
  write_keys("gap", kKeyCount * 3 / 4);
  commit_undelivered(make_request("first-after-gap"));
  const Timestamp last_version = commit(make_request("last-in-gap")).version();
  world.run_for(3s);
  const FaultId resynchronization = start_north_with_gaps();
  cluster.get_network().remove_fault(dropped_decisions);
  world.run_for(2s);
  ASSERT_NO_FATAL_FAILURE(lose_south(resynchronization));

  EXPECT_EQ(read_value("south/last-in-gap").text(), "");
  world.run_for(1s);
  const wire::LostPeriod& period = cluster.get_map().get_volume(2).lost_period();
  EXPECT_LE(period.start_micros(), first_version);
  EXPECT_GE(period.end_micros(), last_version);
}

// No entry follows the unfinished snapshots, so their cells are newer than every applied command.
TEST_P(UndeliveredRecordTest, RebuiltCopiesHaveTheCellsOfAnUnfinishedSnapshot) {
  write_keys("before", 0);
  world.run_for(300ms);
  for (const NodeId node : cluster.list_nodes(kNorth)) cluster.cut_power(node);
  write_keys("gap", 0);
  world.run_for(3s);
  const FaultId resynchronization = start_north_with_gaps();
  ASSERT_NO_FATAL_FAILURE(lose_south(resynchronization));
  for (const NodeId node : cluster.list_nodes(kSouth)) cluster.get_disk(node).wipe();
  cluster.heal();
  wait_until([&] { return cluster.is_fully_redundant(); });
  world.run_for(5s);
  EXPECT_EQ(cluster.find_unsettled_replica(), std::nullopt);
}

// The resumed snapshot's chunks would omit the keys that North missed in its second outage.
TEST_P(UndeliveredRecordTest, ResumedSnapshotDoesNotReplaceTheBaseWithoutTheEntriesAfterIt) {
  write_keys("before", 0);
  world.run_for(3s);
  const std::vector<NodeId> north = cluster.list_nodes(kNorth);
  for (const NodeId node : north) cluster.cut_power(node);
  write_keys("gap", kKeyCount * 3 / 4);
  world.run_for(3s);
  const FaultId first_limit = start_north_with_gaps();
  world.run_for(1s);
  for (const NodeId node : north) cluster.cut_power(node);
  cluster.get_network().remove_fault(first_limit);
  write_keys("missed", kKeyCount / 2);
  world.run_for(3s);

  const FaultId new_snapshots = drop_messages([](const wire::PeerMessage& message) {
    return message.fetch().snapshot().needs_state() && !is_commit_log(message.fetch().volume());
  });
  const FaultId entries = drop_messages([](const wire::PeerMessage& message) {
    return !needs_snapshots() && message.fetch().has_entries() && !is_commit_log(message.fetch().volume());
  });
  for (const NodeId node : north) cluster.start(node);
  world.run_for(20s);
  for (const NodeId node : cluster.list_nodes(kSouth)) cluster.cut_power(node);
  cluster.get_network().remove_fault(entries);
  ASSERT_NO_FATAL_FAILURE(lose_south(new_snapshots));
  for (int index = 0; index < kKeyCount; ++index)
    EXPECT_NE(read_value(fmt::format("north/{:02}", index)).text(), "") << index;
}

INSTANTIATE_TEST_SUITE_P(Seeds, SalvageTest, testing::Range<uint64_t>(0, 64));
INSTANTIATE_TEST_SUITE_P(Seeds, UndeliveredRecordTest, testing::Range<uint64_t>(0, 32));

}  // namespace
}  // namespace twinstore::sim
