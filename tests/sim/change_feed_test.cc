// The change feed under random faults.
#include <absl/strings/escaping.h>
#include <gmock/gmock.h>

#include "controller/feed_retention.h"
#include "sim/fault_injector.h"
#include "sim/split_operator.h"
#include "tests/sim/feed_checker.h"
#include "tests/sim/scenario_test.h"
#include "twinstore/wire/change.pb.h"

namespace twinstore::sim {
namespace {

constexpr int kWriterCount = 4;
constexpr int kKeysPerKeyspace = 3;

class ChangeFeedTest : public ScenarioTest, public testing::WithParamInterface<uint64_t> {
 protected:
  // The history checker does not know these transactions, so they use keys of their own.
  void commit_next(Client& client) {
    v1::CommitRequest request;
    request.set_transaction_id(fmt::format("feed-{}", ++transaction_count_));
    senders_[request.transaction_id()] = &client;
    Random& random = get_scenario().get_world().get_random();
    const auto draw_key = [&](const char* keyspace, const char* kind) {
      return fmt::format("{}/feed/{}{}", keyspace, kind, random.draw_index(kKeysPerKeyspace));
    };
    add_increment(request, draw_key("north", "sum"), random.draw_integer(1, 9));
    add_increment(request, draw_key("south", "sum"), random.draw_integer(1, 9));
    add_put(request, draw_key("state", "text"), request.transaction_id());
    if (random.draw_chance(0.2)) request.mutable_mutations(2)->mutable_delete_();
    client.commit(
        request, {}, lifetime_.bind([this, &client, request](const Result<v1::CommitResponse>& response) {
          if (is_committed(response)) acknowledged_.emplace_back(request, response->version());
          if (!is_stopped_)
            client.get_runtime().schedule(30ms, lifetime_.bind([this, &client] { commit_next(client); }));
        }));
  }

  // A position expires if the copies that have its entries are destroyed or evicted.
  void read_page(Client& client) {
    v1::ReadChangesRequest request;
    request.set_token(feed_.token);
    const auto page = get_scenario().wait_for_call<v1::ReadChangesResponse>(
        [&](auto done) { client.read_changes(request, {}, std::move(done)); });
    if (page) feed_.add_page(*page);
    if (!page && page.error().code == ErrorCode::kAborted) {
      feed_ = {};
      ++expiry_count_;
    }
    run_for(150ms);
  }

  Client& add_client(SiteId site) {
    const std::string actor = get_cluster().make_client_config(site).actor;
    Client& client = get_cluster().add_client(site);
    actors_[&client] = actor;
    return client;
  }

  void start_load() {
    start_cluster({.seed = GetParam(),
                   .copies_per_site = static_cast<uint32_t>(1 + GetParam() % 2),
                   .keyspaces = {{"north", kNorth, 2}, {"south", kSouth, 1}, {"state", std::nullopt, 2}},
                   .has_actors = true,
                   .disk = {.short_read_probability = 0.3}});
    for (SiteId site : {kNorth, kSouth}) readers_.push_back(&add_client(site));
    while (feed_.token.empty()) read_page(*readers_[0]);
    for (int index = 0; index < kWriterCount; ++index) commit_next(add_client(index % 2));
  }

  void read_for(Duration duration) {
    World& world = get_scenario().get_world();
    for (const Time end = world.now() + duration; world.now() < end && !world.get_violation();)
      read_page(*readers_[world.get_random().draw_index(2)]);
  }

  void check_feed() {
    get_scenario().heal_cluster();
    read_for(1s);
    is_stopped_ = true;
    read_for(5s);
    get_scenario().require_recovery();
    // A position that expired after the load had stopped must deliver changes again.
    read_for(1s);
    commit_next(*readers_[0]);
    read_for(10s);
    ASSERT_FALSE(acknowledged_.empty());
    for (const auto& [request, version] : acknowledged_) {
      ASSERT_LE(version, feed_.complete_version);
      if (version <= feed_.start_version) continue;
      for (const v1::Mutation& mutation : request.mutations())
        EXPECT_EQ((feed_.versions[{request.transaction_id(), mutation.key()}]), version)
            << request.transaction_id();
    }
    for (const auto& [id, actors] : feed_.actors) {
      if (senders_.contains(id)) EXPECT_THAT(actors, testing::ElementsAre(actors_.at(senders_[id]))) << id;
    }
    v1::GetRequest request;
    for (const auto& [key, record] : feed_.records) {
      if (key.find("/feed/") != std::string::npos) request.add_keys(key);
    }
    const auto stored = get_scenario().wait_for_call<v1::GetResponse>(
        [&](auto done) { readers_[0]->get(request, {}, std::move(done)); });
    for (const v1::Record& record : stored.value().records())
      EXPECT_EQ(record.ShortDebugString(), feed_.records[record.key()].ShortDebugString());
  }

  FeedChecker feed_;
  std::vector<Client*> readers_;
  std::map<const Client*, std::string> actors_;
  // By transaction id.
  std::map<std::string, const Client*> senders_;
  std::vector<std::pair<v1::CommitRequest, Timestamp>> acknowledged_;
  std::optional<FaultInjector> injector_;
  int transaction_count_ = 0;
  int expiry_count_ = 0;
  bool is_stopped_ = false;
  Lifetime lifetime_;
};

TEST_P(ChangeFeedTest, SurvivesTheLossOfEitherSite) {
  start_load();
  for (const SiteId site : {kNorth, kSouth}) {
    read_for(2s);
    cut_power(get_cluster().list_peers(site));
    read_for(5s);
    restart(get_cluster().list_peers(site));
    ASSERT_TRUE(wait_for_full_redundancy());
  }
  check_feed();
  EXPECT_EQ(expiry_count_, 0);
}

TEST_P(ChangeFeedTest, IsExactOrExpiresUnderRandomFaults) {
  start_load();
  injector_.emplace(get_cluster(), FaultOptions{.interval = 600ms});
  read_for(10s);
  injector_->stop();
  if (injector_->may_have_lost_data()) return end_without_recovery();
  check_feed();
}

INSTANTIATE_TEST_SUITE_P(Seeds, ChangeFeedTest, testing::Range<uint64_t>(1, 21));

using SplitChangeFeedTest = ChangeFeedTest;

TEST_P(SplitChangeFeedTest, IsExactOrExpiresUnderRandomFaults) {
  start_load();
  const SplitOperator split_operator(get_cluster());
  read_for(2s);
  EXPECT_EQ(expiry_count_, 0);
  injector_.emplace(get_cluster(), FaultOptions{.interval = 1500ms, .follow_up_probability = 0.1});
  read_for(8s);
  injector_->stop();
  if (injector_->may_have_lost_data()) return end_without_recovery();
  check_feed();
}

INSTANTIATE_TEST_SUITE_P(Seeds, SplitChangeFeedTest, testing::Range<uint64_t>(1, 9));

// The parameter is the step of all wall clocks before the adds.
class AbortedAddTest : public ScenarioTest, public testing::WithParamInterface<Duration> {};

INSTANTIATE_TEST_SUITE_P(Steps, AbortedAddTest, testing::Values<Duration>(0s, -60s));

TEST_P(AbortedAddTest, FeedWithholdsNoChangeAfterAConcurrentAddTimesOut) {
  // A partner's Locks would not cross the link.
  start_cluster({.keyspaces = {{"north", kNorth, 8}, {"south", kSouth, 1}},
                 .commit_limits = {.max_partner_bytes = 0},
                 .scrub_interval = 24h});
  Client& client = get_cluster().add_client(kNorth);
  v1::ReadChangesRequest read;
  read.set_prefix("north/");
  const auto read_page = [&] {
    return get_scenario()
        .wait_for_call<v1::ReadChangesResponse>(
            [&](auto done) { client.read_changes(read, {}, std::move(done)); })
        .value();
  };
  read.set_token(read_page().next_token());
  for (const PeerId peer : get_cluster().list_peers())
    get_cluster().get_machine(peer).set_wall_clock_skew(GetParam());
  run_for(100ms);
  const FaultId lost_locks = get_cluster().get_network().add_fault(
      {.sources = get_cluster().list_nodes(kNorth),
       .targets = get_cluster().list_nodes(kSouth),
       .selector = [](const wire::PeerMessage& message) { return message.has_lock(); },
       .loss_probability = 1});
  for (const bool should_fail : {true, false}) {
    v1::CommitRequest request;
    request.set_transaction_id(fmt::format("add-{}", should_fail));
    add_increment(request, "north/sum", 1);
    if (should_fail) add_condition(request, "south/absent", 1);
    client.commit(request, {.timeout = 500ms}, [](const auto&) {});
    run_for(50ms);
  }
  run_for(100ms);
  const v1::ReadChangesResponse withheld = read_page();
  EXPECT_EQ(withheld.changes_size(), 0);
  EXPECT_FALSE(withheld.is_caught_up());
  EXPECT_FALSE(withheld.has_unavailable_volume());
  run_for(1s);
  get_cluster().get_network().remove_fault(lost_locks);
  EXPECT_EQ(read_page().changes_size(), 1);
}

class ChangeFeedExpiryTest : public ScenarioTest {
 protected:
  Result<v1::ReadChangesResponse> read_page() {
    return get_scenario().wait_for_call<v1::ReadChangesResponse>(
        [&](auto done) { reader_->read_changes(request_, {}, std::move(done)); });
  }

  void write_after_token() {
    start_cluster(1);
    reader_ = &get_cluster().add_client(kNorth, get_cluster().list_nodes(kNorth));
    ASSERT_TRUE(put_text("before"));
    run_for(1s);
    request_.set_prefix("north/");
    request_.set_token(read_page().value().next_token());
    ASSERT_TRUE(put_text("after"));
    run_for(1s);
  }

  // Leaves the change after the token in the southern member's log only.
  void rebuild_northern_copy_after_write() {
    write_after_token();
    rebuild_copy(get_owner());
  }

  ptrdiff_t count_in_sync_members() {
    return std::ranges::count_if(get_volume().config().members(), &wire::Member::is_in_sync);
  }

  // Returns the failed disks.
  std::vector<DiskId> fail_every_member_after_write() {
    write_after_token();
    const std::vector<DiskId> originals{get_owner(), get_south_member()};
    for (const DiskId disk : originals) {
      get_cluster().get_disk(disk).fail();
      EXPECT_TRUE(
          wait_until([&] { return !is_member(disk) && count_in_sync_members() == 2 && is_activated(); }));
      run_for(2s);
    }
    return originals;
  }

  void rebuild_copy(DiskId disk) {
    cut_power({disk});
    ASSERT_TRUE(wait_until([&] { return !is_in_sync(disk); }));
    get_cluster().get_disk(disk).restore_image({});
    restart({disk});
    run_for(5s);
    ASSERT_TRUE(wait_for_full_redundancy());
  }

  void expect_change() {
    const auto page = read_page();
    ASSERT_TRUE(page) << page.error().message;
    ASSERT_EQ(page->changes_size(), 1);
    EXPECT_EQ(page->changes(0).record().value().text(), "after");
  }

  Client* reader_ = nullptr;
  v1::ReadChangesRequest request_;
};

TEST_F(ChangeFeedExpiryTest, IsUnavailableWhileAnEvictedCopyMayHaveTheEntries) {
  rebuild_northern_copy_after_write();
  const DiskId member = get_south_member();
  cut_power(get_cluster().list_nodes(kSouth));
  ASSERT_TRUE(wait_until([&] { return !is_in_sync(member) && is_activated(); }));
  const auto page = read_page();
  ASSERT_FALSE(page);
  EXPECT_EQ(page.error().code, ErrorCode::kUnavailable) << page.error().message;
  restart(get_cluster().list_nodes(kSouth));
  ASSERT_TRUE(wait_for_full_redundancy());
  expect_change();
}

TEST_F(ChangeFeedExpiryTest, ExpiresOnceTheEvictedCopyIsDeclaredLost) {
  rebuild_northern_copy_after_write();
  const DiskId member = get_south_member();
  cut_power(get_cluster().list_nodes(kSouth));
  ASSERT_TRUE(wait_until([&] { return !is_in_sync(member) && is_activated(); }));
  run_for(5s);
  for (const DiskId disk : get_cluster().list_nodes(kSouth)) ASSERT_TRUE(declare_disk_lost(disk));
  run_for(1s);
  const auto page = read_page();
  ASSERT_FALSE(page);
  EXPECT_EQ(page.error().code, ErrorCode::kAborted) << page.error().message;
  end_without_recovery();
}

TEST_F(ChangeFeedExpiryTest, DeposedOwnerAcceptsATokenAtAnEntryThatItsSuccessorCommitted) {
  start_cluster(1);
  const NodeId former_owner = get_owner();
  reader_ = &get_cluster().add_client(kSouth, get_cluster().list_nodes(kSouth));
  request_.set_prefix("north/");
  request_.set_token(read_page().value().next_token());
  run_for(1s);
  const FaultId hold = hold_selected_messages(
      [](const Message& message) { return message.has_append_ack() && message.append_ack().volume() == 1; });
  ASSERT_TRUE(put_text("after"));
  wait_for_volume_logs();
  isolate(former_owner);
  get_network().remove_fault(hold);
  ASSERT_TRUE(wait_until([&] { return get_owner() != former_owner && is_activated(); }));
  // A page ends with an epoch.
  while (true) {
    const v1::ReadChangesResponse page = read_page().value();
    request_.set_token(page.next_token());
    if (!page.changes().empty()) break;
  }
  reader_ = &get_cluster().add_client(kNorth, {former_owner});
  const auto page = read_page();
  EXPECT_TRUE(page || page.error().code != ErrorCode::kAborted) << page.error().message;
}

TEST_F(ChangeFeedExpiryTest, CutOffNodeNeverReportsThatItIsCaughtUp) {
  start_cluster(1);
  request_.set_prefix("north/");
  for (const bool is_owner : {false, true}) {
    const NodeId node = is_owner ? get_owner() : get_south_member();
    reader_ = &get_cluster().add_client(kNorth, {node});
    request_.clear_token();
    request_.set_token(read_page().value().next_token());
    ASSERT_TRUE(put_text(fmt::format("with-{}", node)));
    run_for(1s);
    const FaultId fault = isolate(node);
    ASSERT_TRUE(put_text(fmt::format("without-{}", node)));
    const v1::ReadChangesResponse first_page = read_page().value();
    EXPECT_EQ(first_page.changes_size(), 1);
    EXPECT_FALSE(first_page.is_caught_up());
    request_.set_token(first_page.next_token());
    const auto page = read_page();
    ASSERT_FALSE(page) << page->is_caught_up();
    EXPECT_EQ(page.error().code, ErrorCode::kUnavailable) << page.error().message;
    get_network().remove_fault(fault);
    run_for(5s);
    ASSERT_TRUE(wait_for_full_redundancy());
  }
}

TEST_F(ChangeFeedExpiryTest, ClientLeavesTheLoserOfALinkCutWithinASecond) {
  // More volumes than a page reads at once.
  start_cluster({.copies_per_site = 1, .keyspaces = {{"north", kNorth, 100}, {"south", kSouth, 100}}});
  reader_ = &get_cluster().add_client(kNorth);
  const std::string token = read_page().value().next_token();
  const FaultId fault = cut(get_cluster().list_peers(kNorth), get_cluster().list_peers(kSouth));
  run_for(10s);
  ASSERT_TRUE(put_text("during the cut"));
  run_for(1s);
  const wire::ClusterSettings settings = get_cluster().get_map().get_settings();
  ASSERT_TRUE(settings.has_winner_site());
  Client& client = get_cluster().add_client(settings.winner_site() == kNorth ? kSouth : kNorth);
  for (const bool is_opening : {true, false}) {
    SCOPED_TRACE(is_opening);
    request_.set_token(is_opening ? "" : token);
    const Time start_time = client.get_runtime().now();
    const auto page = get_scenario().wait_for_call<v1::ReadChangesResponse>(
        [&](auto done) { client.read_changes(request_, {.timeout = 10s}, std::move(done)); });
    EXPECT_TRUE(page) << page.error().message;
    EXPECT_LT((client.get_runtime().now() - start_time) / 1ms, 1000);
  }
  get_network().remove_fault(fault);
}

TEST_F(ChangeFeedExpiryTest, PageWithChangesReportsAnUnavailableVolume) {
  start_cluster({.copies_per_site = 1, .keyspaces = {{"north", kNorth, 8}}});
  reader_ = &get_cluster().add_client(kNorth);
  request_.set_token(read_page().value().next_token());
  v1::CommitRequest commit;
  commit.set_transaction_id("many-volumes");
  for (int index = 0; index < 32; ++index) add_put(commit, fmt::format("north/feed/{}", index), "text");
  ASSERT_TRUE(is_committed(get_scenario().wait_for_call<v1::CommitResponse>(
      [&](auto done) { reader_->commit(commit, {}, std::move(done)); })));
  run_for(1s);
  EXPECT_FALSE(read_page().value().has_unavailable_volume());
  const std::vector<NodeId> copy_nodes = {get_owner(), get_south_member()};
  cut_power(copy_nodes);
  run_for(2s);
  const v1::ReadChangesResponse page = read_page().value();
  EXPECT_GT(page.changes_size(), 0);
  EXPECT_TRUE(page.has_unavailable_volume());
  restart(copy_nodes);
}

TEST_F(ChangeFeedExpiryTest, PageWaitsForRepliesThatTakeLongerThanTheReadTimeout) {
  start_cluster(1);
  reader_ = &get_cluster().add_client(kNorth);
  request_.set_prefix("north/");
  request_.set_token(read_page().value().next_token());
  ASSERT_TRUE(put_text("after"));
  run_for(1s);
  std::vector<NodeId> nodes = get_cluster().list_nodes();
  std::erase_if(nodes, [&](NodeId node) { return is_member(node); });
  reader_ = &get_cluster().add_client(kNorth, nodes);
  std::optional<Result<v1::ReadChangesResponse>> page;
  const auto read_count = count_messages(&Message::has_change_read);
  const FaultId replies = hold_messages(Message::kChangeReadReply);
  reader_->read_changes(request_, {.timeout = 10s}, [&](auto response) { page = std::move(response); });
  ASSERT_TRUE(wait_until([&] { return *read_count == 2; }));
  run_for(100ms);
  drop_messages(Message::kChangeRead);
  run_for(3s);
  get_network().remove_fault(replies);
  ASSERT_TRUE(wait_until([&] { return page.has_value(); }));
  ASSERT_TRUE(*page) << page->error().message;
  EXPECT_EQ((*page)->changes_size(), 1);
}

// Two clusters stand for one before and after a rollback to a copy: they have the same epochs and indexes.
TEST_F(ChangeFeedExpiryTest, ExpiresInAnotherHistoryWithTheSameEpochs) {
  std::vector<wire::ChangePosition> tokens;
  for (const uint64_t seed : {1, 2}) {
    start_cluster({.seed = seed, .keyspaces = {{"north", kNorth, 1}}});
    reader_ = &get_cluster().add_client(kNorth);
    for (uint64_t count = 0; count < 3 * seed; ++count) {
      ASSERT_TRUE(put_text(fmt::format("{}-{}", seed, count)));
      run_for(1s);
    }
    std::string bytes;
    ASSERT_TRUE(absl::WebSafeBase64Unescape(read_page().value().next_token(), &bytes));
    ASSERT_TRUE(tokens.emplace_back().ParseFromString(bytes));
  }
  ASSERT_EQ(tokens[0].epochs(0), tokens[1].epochs(0));
  ASSERT_LT(tokens[0].indexes(0), tokens[1].indexes(0));
  tokens[0].set_feed_hash(tokens[1].feed_hash());
  request_.set_token(absl::WebSafeBase64Escape(tokens[0].SerializeAsString()));
  const auto page = read_page();
  ASSERT_FALSE(page);
  EXPECT_THAT(page.error().message, testing::HasSubstr("has another history"));
}

// C87: no disk loses anything, but all members are new.
TEST_F(ChangeFeedExpiryTest, SurvivesTheReplacementOfEveryMember) {
  const std::vector<DiskId> originals = fail_every_member_after_write();
  get_scenario().heal_cluster();
  ASSERT_TRUE(wait_for_full_redundancy());
  run_for(5s);
  ASSERT_TRUE(std::ranges::none_of(originals, [&](DiskId disk) { return is_member(disk); }));
  expect_change();
  EXPECT_EQ(get_volume().stale_size(), 1);
  for (const PeerId peer : get_cluster().list_peers())
    get_cluster().get_machine(peer).set_wall_clock_skew(kMinFeedRetention);
  EXPECT_TRUE(wait_until([&] { return get_volume().stale().empty(); }));
}

TEST_F(ChangeFeedExpiryTest, WaitsForAFormerCopyWhoseDiskHasFailed) {
  fail_every_member_after_write();
  const auto page = read_page();
  ASSERT_FALSE(page);
  EXPECT_EQ(page.error().code, ErrorCode::kUnavailable) << page.error().message;
  get_scenario().heal_cluster();
  ASSERT_TRUE(wait_for_full_redundancy());
  expect_change();
}

TEST_F(ChangeFeedExpiryTest, KeepsNoCopyOnADiskThatAnOperatorReplaces) {
  fail_every_member_after_write();
  ASSERT_EQ(get_volume().stale_size(), 1);
  v1::ReplaceDiskRequest request;
  request.set_disk(get_cluster().get_map().get_disk(get_volume().stale(0).disk()).name());
  ASSERT_TRUE(get_scenario().wait_for_call<v1::ChangeResponse>([&](auto done) {
    reader_->call_admin<v1::ChangeResponse>("ReplaceDisk", request, {}, std::move(done));
  }));
  run_for(2s);
  EXPECT_EQ(get_volume().stale_size(), 0);
}

TEST_F(ChangeFeedExpiryTest, ExpiresOnceEveryCopyLacksTheEntries) {
  rebuild_northern_copy_after_write();
  expect_change();
  rebuild_copy(get_south_member());
  const auto page = read_page();
  ASSERT_FALSE(page);
  EXPECT_EQ(page.error().code, ErrorCode::kAborted) << page.error().message;
}

}  // namespace
}  // namespace twinstore::sim
