// Counter transactions that all write one key.
#include <ranges>

#include "tests/sim/scenario_test.h"

namespace twinstore::sim {
namespace {

class HotKeyTest : public ScenarioTest {
 protected:
  void SetUp() override { start_cluster(2); }

  // Commits a put of kKey and of a key in the other site through each node of `site` in turn.
  std::vector<Duration> measure_overwrites(SiteId site, int count, Duration interval) {
    std::vector<RecordingClient*> clients;
    for (const NodeId node : get_cluster().list_nodes(site))
      clients.push_back(&get_scenario().add_client({node}, site));
    World& world = get_scenario().get_world();
    std::vector<Duration> latencies;
    for (int index = 0; index < count; ++index) {
      const std::string text = fmt::format("put{}", ++transaction_count_);
      v1::CommitRequest request = make_put(text, kKey, text);
      add_put(request, "south/" + text, text);
      clients[index % clients.size()]->commit(request, {}, [&, start = world.now()](const auto& response) {
        latencies.push_back(is_committed(response) ? world.now() - start : Duration::max());
      });
      run_for(interval);
    }
    EXPECT_TRUE(wait_until([&] { return std::ssize(latencies) == count; }));
    return latencies;
  }

  // Replaces kKey on the condition that it has `version`, and after each reply again with the version in
  // that. Each commit also puts `other_key`.
  void replace_until(RecordingClient& client, Timestamp version, Time end, const std::string& other_key) {
    World& world = get_scenario().get_world();
    if (world.now() >= end) return void(++finished_client_count);
    const std::string text = fmt::format("replace{}", ++transaction_count_);
    v1::CommitRequest request = make_put(text, kKey, text);
    add_put(request, other_key, text);
    add_condition(request, kKey, version);
    client.commit(request, {}, [=, this, &client](const Result<v1::CommitResponse>& response) {
      ASSERT_TRUE(response) << response.error().message;
      ++(is_committed(response) ? commit_count : conflict_count);
      if (!is_committed(response))
        return replace_until(client, response->conflicts(0).version(), end, other_key);
      // Without a pause, this client would always be first with the new version.
      get_scenario().get_world().schedule(
          20ms, [=, this, &client] { replace_until(client, response->version(), end, other_key); });
    });
  }

  int commit_count = 0;
  int conflict_count = 0;
  int finished_client_count = 0;

 private:
  int transaction_count_ = 0;
};

// The link's round trip takes 3 to 4.5 ms.
TEST_F(HotKeyTest, OverwritesFromEitherSiteExceedOnePerLinkRoundTrip) {
  for (const SiteId site : {kNorth, kSouth}) {
    const std::vector<Duration> latencies = measure_overwrites(site, 600, 500us);
    EXPECT_LT(std::ranges::max(latencies | std::views::drop(400)), 20ms) << site;
  }
}

TEST_F(HotKeyTest, KeyGetsAPartnerAgainOnceItIsNoLongerContended) {
  measure_overwrites(kNorth, 200, 1ms);
  measure_overwrites(kNorth, 25, 100ms);
  const auto pending_result_count = count_messages(&Message::has_pending_result);
  measure_overwrites(kNorth, 6, 100ms);
  EXPECT_EQ(*pending_result_count, 6);
}

TEST_F(HotKeyTest, IS9RetriesOnAHotKeyLeaveTheirOtherKeysUnlocked) {
  constexpr int kClientCount = 100;
  World& world = get_scenario().get_world();
  const Time end = world.now() + 2s;
  for (int index = 0; index < kClientCount; ++index)
    replace_until(get_scenario().add_client({}, index % 2), 0, end,
                  fmt::format("south/ledger{}", index % 20));
  int read_count = 0;
  for (; world.now() < end; ++read_count)
    ASSERT_TRUE(get_scenario().get(fmt::format("south/ledger{}", read_count % 20)));
  ASSERT_TRUE(wait_until([&] { return finished_client_count == kClientCount; }));
  EXPECT_GT(read_count, 460);
  EXPECT_GT(commit_count, 150);
  EXPECT_LT(conflict_count, 5 * commit_count);
}

TEST_F(HotKeyTest, FailuresOnAKeyThatNobodyWritesAreNotDelayed) {
  for (int count = 0; count < 10; ++count) ASSERT_TRUE(put_text(fmt::format("taken{}", count)));
  run_for(2s);
  const Time start = get_scenario().get_world().now();
  for (int index = 0; index < 8; ++index) {
    for (const NodeId node : get_cluster().list_nodes())
      replace_until(get_scenario().add_client({node}), 1, start + 1ns,
                    fmt::format("south/{}/{}", index, node));
  }
  ASSERT_TRUE(wait_until([&] { return finished_client_count == 48; }));
  EXPECT_LT(get_scenario().get_world().now() - start, 40ms);
}

// kKey has been written, and its owner receives no further decision until release_decisions().
class UndecidedHolderTest : public ScenarioTest {
 protected:
  void SetUp() override {
    start_cluster(2);
    former_version = get_scenario().put(kKey, "former").value().version();
    ASSERT_TRUE(put_text("applied"));
    wait_for_volume_logs();
    hold_ = hold_messages(Message::kDecision, {get_owner()});
  }

  // Returns the version. The entry node is not the owner, because no fault holds a node's messages to itself.
  Timestamp commit_undecided(const v1::CommitRequest& request) {
    return wait_for_commit(start_commit(request, list_other_nodes(get_owner()).front())).value().version();
  }

  // Also puts "south/y".
  PendingCommit start_conditional_put(Timestamp version) {
    v1::CommitRequest request = make_put("conditional", kKey, "conditional");
    add_put(request, "south/y", "conditional");
    add_condition(request, kKey, version);
    const PendingCommit pending = start_commit(request, get_owner(2));
    run_for(30ms);
    return pending;
  }

  void release_decisions() { get_network().remove_fault(hold_); }

  Timestamp former_version = 0;

 private:
  FaultId hold_ = 0;
};

TEST_F(UndecidedHolderTest, OutdatedConditionKeepsNoOtherKeyLockedAndReportsTheAcknowledgedWrite) {
  const Timestamp version = commit_undecided(make_put("holder", kKey, "acknowledged"));
  const PendingCommit pending = start_conditional_put(former_version);
  EXPECT_TRUE(get_scenario().get("south/y", 100ms));
  release_decisions();
  const v1::CommitResponse response = wait_for_commit(pending).value();
  ASSERT_EQ(response.conflicts_size(), 1);
  EXPECT_EQ(response.conflicts(0).version(), version);
  EXPECT_EQ(response.conflicts(0).value().text(), "acknowledged");
}

TEST_F(UndecidedHolderTest, H2ConditionOnAnAcknowledgedPutHolds) {
  const PendingCommit pending =
      start_conditional_put(commit_undecided(make_put("holder", kKey, "acknowledged")));
  release_decisions();
  EXPECT_TRUE(is_committed(wait_for_commit(pending)));
}

TEST_F(UndecidedHolderTest, H2ConditionOnAnAcknowledgedDeleteHolds) {
  v1::CommitRequest deletion;
  add_delete(deletion, kKey);
  deletion.set_transaction_id("holder");
  commit_undecided(deletion);
  const PendingCommit pending = start_conditional_put(0);
  release_decisions();
  EXPECT_TRUE(is_committed(wait_for_commit(pending)));
}

}  // namespace
}  // namespace twinstore::sim
