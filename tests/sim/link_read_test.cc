// Large reads across the link get what mirroring leaves of it, in fair shares.
#include <gmock/gmock.h>

#include "tests/sim/scenario_test.h"

namespace twinstore::sim {
namespace {

constexpr int64_t kLinkBytesPerSecond = 10'000'000;
constexpr size_t kPhotoBytes = 500'000;
constexpr Duration kLoadDuration = 10s;
// What the link carries in that time.
constexpr int kMaxPhotoCount = kLinkBytesPerSecond * (kLoadDuration / 1s) / kPhotoBytes;

// The calls of one office, which start at a fixed rate.
struct Traffic {
  using Finish = std::function<void(const Error*)>;

  Duration interval{};
  std::function<void(const Finish&)> start_call;
  int started_count = 0;
  int succeeded_count = 0;
  Duration max_latency{};
  std::vector<std::string> errors_other_than_busy = {};
};

class LinkReadTest : public ScenarioTest {
 protected:
  void SetUp() override {
    start_cluster({.scrub_interval = 24h, .network = {.link_bytes_per_second = kLinkBytesPerSecond}});
    ASSERT_TRUE(put_text(std::string(kPhotoBytes, 'p'), "north/photo"));
    ASSERT_TRUE(put_text(std::string(20'000, 'd'), "north/document"));
    run_for(2s);
  }

  // Each is another office. All use one node, which therefore cannot tell them apart by its own id.
  Client& add_client_at_south_node() {
    return get_scenario().add_client({get_cluster().list_nodes(kSouth).front()}).get_client();
  }

  Client& add_south_client() {
    return get_scenario().add_client(get_cluster().list_nodes(kSouth)).get_client();
  }

  Traffic& add_gets(Duration interval, const std::vector<std::string>& keys, CallOptions options = {}) {
    v1::GetRequest request;
    request.mutable_keys()->Assign(keys.begin(), keys.end());
    return add_traffic(interval, [&client = add_south_client(), request, options](const auto& finish) {
      client.get(request, options,
                 [finish](const auto& result) { finish(result ? nullptr : &result.error()); });
    });
  }

  Traffic& add_scans(Duration interval, const std::string& prefix, Client& client, CallOptions options = {}) {
    v1::ScanRequest request;
    request.set_prefix(prefix);
    return add_traffic(interval, [&client, request, options](const auto& finish) {
      client.scan(request, options,
                  [finish](const auto& result) { finish(result ? nullptr : &result.error()); });
    });
  }

  Traffic& add_feed_reads(Duration interval, const v1::ReadChangesRequest& request,
                          CallOptions options = {}) {
    return add_traffic(
        interval, [&client = add_client_at_south_node(), request, options](const auto& finish) {
          client.read_changes(request, options,
                              [finish](const auto& result) { finish(result ? nullptr : &result.error()); });
        });
  }

  void run_traffic(Duration drain_duration = 15s) {
    for (Duration time{}; time < kLoadDuration; time += 1ms) {
      for (Traffic& traffic : traffic_) {
        if (time % traffic.interval == 0ns) start_call(traffic);
      }
      run_for(1ms);
    }
    run_for(drain_duration);
  }

  // Runs the added traffic beside other offices' commits and small reads, which must not suffer.
  void run_beside_counters() {
    const Traffic& commits = add_traffic(10ms, [this,
                                                &client = get_scenario().add_client()](const auto& finish) {
      const std::string id = fmt::format("commit-{}", ++commit_count_);
      client.commit(make_put(id, fmt::format("north/{}", commit_count_ % 100), fmt::format("{:-<500}", id)),
                    {}, [finish](const auto& result) { finish(result ? nullptr : &result.error()); });
    });
    const Traffic& small_reads = add_gets(100ms, {"north/document"});
    const std::vector<Epoch> epochs = list_epochs();
    run_traffic();
    EXPECT_EQ(list_epochs(), epochs);
    for (const Traffic* traffic : {&commits, &small_reads}) {
      EXPECT_EQ(traffic->succeeded_count, traffic->started_count);
      EXPECT_LT(traffic->max_latency, 400ms);
    }
    EXPECT_LT(commits.max_latency, 100ms);
    for (const Traffic& traffic : traffic_) EXPECT_THAT(traffic.errors_other_than_busy, testing::IsEmpty());
  }

 private:
  Traffic& add_traffic(Duration interval, std::function<void(const Traffic::Finish&)> start) {
    return traffic_.emplace_back(Traffic{interval, std::move(start)});
  }

  void start_call(Traffic& traffic) {
    ++traffic.started_count;
    World& world = get_scenario().get_world();
    traffic.start_call([&traffic, &world, start_time = world.now()](const Error* error) {
      traffic.max_latency = std::max(traffic.max_latency, world.now() - start_time);
      if (error == nullptr) return static_cast<void>(++traffic.succeeded_count);
      if (error->code != ErrorCode::kResourceExhausted)
        traffic.errors_other_than_busy.push_back(error->message);
    });
  }

  std::deque<Traffic> traffic_;
  int commit_count_ = 0;
};

class SlowLinkOfManyNodesTest : public LinkReadTest {
 protected:
  static constexpr uint32_t kNodeCount = 8;

  void SetUp() override {
    start_cluster({.nodes_per_site = kNodeCount,
                   .keyspaces = {{"north", kNorth, 2 * kNodeCount}},
                   .scrub_interval = 24h,
                   .network = {.link_bytes_per_second = 1'875'000}});
    ASSERT_TRUE(put_text(std::string(2000, 'd'), "north/document"));
  }
};

// OT14
TEST_F(SlowLinkOfManyNodesTest, LargeGetsFromEveryNodeDelayCommitsLittle) {
  std::vector<const Traffic*> floods;
  for (uint32_t index = 0; index < 3 * kNodeCount; ++index) {
    const std::string key = fmt::format("north/photo/{}", index);
    ASSERT_TRUE(put_text(std::string(200'000, 'p'), key));
    floods.push_back(&add_gets(2s + index * 50ms, {key}, {.timeout = 10s}));
  }
  run_beside_counters();
  for (const Traffic* flood : floods) EXPECT_GT(flood->succeeded_count, 0);
}

class LinkReadOfManyVolumesTest : public LinkReadTest {
 protected:
  static constexpr int kPhotoCount = 6;

  void SetUp() override {
    start_cluster({.keyspaces = {{"north", kNorth, 3}},
                   .scrub_interval = 24h,
                   .network = {.link_bytes_per_second = kLinkBytesPerSecond}});
    feed_request.set_prefix("north/photo/");
    const auto opening = get_scenario().wait_for_call<v1::ReadChangesResponse>(
        [&](auto done) { add_south_client().read_changes(feed_request, {}, std::move(done)); });
    feed_request.set_token(opening.value().next_token());
    for (int index = 0; index < kPhotoCount; ++index) {
      photo_keys.push_back(fmt::format("north/photo/{}", index));
      ASSERT_TRUE(put_text(std::string(kPhotoBytes, 'p'), photo_keys.back()));
    }
    ASSERT_TRUE(put_text(std::string(20'000, 'd'), "north/document"));
    run_for(2s);
  }

  // Runs the added traffic, whose timeout is 500 ms. Nothing may cross the link for it afterwards.
  void expect_idle_link_after_traffic() {
    const auto fragment_count = count_messages(&Message::has_message_fragment);
    run_traffic(1s);
    const int count = *fragment_count;
    EXPECT_GT(count, 0);
    run_for(5s);
    EXPECT_EQ(*fragment_count, count);
  }

  std::vector<std::string> photo_keys;
  // Its next page has all photos.
  v1::ReadChangesRequest feed_request;
};

// Each owner accepts or refuses its part by itself.
TEST_F(LinkReadOfManyVolumesTest, PartsOfRefusedGetsDoNotTakeTheLink) {
  const Traffic& flood = add_gets(100ms, photo_keys);
  run_traffic();
  EXPECT_GT(flood.succeeded_count * kPhotoCount, kMaxPhotoCount * 3 / 4);
}

// IS8
TEST_F(LinkReadOfManyVolumesTest, RepliesToTimedOutScansAreDropped) {
  add_scans(50ms, "north/photo/", add_client_at_south_node(), {.timeout = 500ms});
  expect_idle_link_after_traffic();
}

TEST_F(LinkReadOfManyVolumesTest, RepliesToTimedOutFeedReadsAreDropped) {
  add_feed_reads(50ms, feed_request, {.timeout = 500ms});
  expect_idle_link_after_traffic();
}

// IS7
TEST_F(LinkReadTest, OfficesThatScanThroughOneNodeHaveEqualShares) {
  add_scans(25ms, "north/photo", add_client_at_south_node());
  const Traffic& other_office = add_scans(1s, "north/photo", add_client_at_south_node());
  run_beside_counters();
  EXPECT_EQ(other_office.succeeded_count, other_office.started_count);
  EXPECT_LT(other_office.max_latency, 400ms);
}

TEST_F(LinkReadTest, FloodOfLargeGetsUsesOnlyItsShare) {
  const Traffic& flood = add_gets(25ms, {"north/photo"});
  const Traffic& other_office = add_gets(1s, {"north/photo"});
  run_beside_counters();
  EXPECT_EQ(other_office.succeeded_count, other_office.started_count);
  EXPECT_LT(other_office.max_latency, 400ms);
  EXPECT_GT(flood.succeeded_count, kMaxPhotoCount * 3 / 4);
  EXPECT_LT(flood.succeeded_count, flood.started_count);
}

TEST_F(LinkReadTest, FloodOfLargeScansSuspendsNoSite) {
  const Traffic& flood = add_scans(25ms, "north/photo", add_south_client());
  run_beside_counters();
  EXPECT_GT(flood.succeeded_count, kMaxPhotoCount * 3 / 4);
  EXPECT_LT(flood.succeeded_count, flood.started_count);
}

TEST_F(LinkReadTest, ReportsWithManyKeysSuspendNoSite) {
  std::vector<std::string> keys;
  keys.reserve(10'000);
  for (int index = 0; index < 10'000; ++index) keys.push_back(fmt::format("north/{:k<990}", index * 10 + 1));
  const Traffic& reports = add_gets(1s, keys, {WorkClass::kReport, 10s});
  run_beside_counters();
  EXPECT_GT(reports.succeeded_count, reports.started_count / 2);
}

TEST_F(LinkReadTest, LargeReadsOfCountersPassThoseOfReports) {
  const Traffic& reports =
      add_gets(500ms, std::vector<std::string>(10, "north/photo"), {WorkClass::kReport, 10s});
  const Traffic& counters = add_gets(250ms, {"north/photo"});
  run_beside_counters();
  EXPECT_EQ(counters.succeeded_count, counters.started_count);
  EXPECT_LT(counters.max_latency, 200ms);
  EXPECT_GT(reports.succeeded_count, 0);
}

TEST_F(LinkReadTest, LargeGetsUseTheLinkAfterItsLatencyRises) {
  v1::GetRequest request;
  request.add_keys("north/photo");
  add_south_client().get(request, {}, [](const auto&) {});
  run_for(1s);
  get_network().add_fault({.sources = get_cluster().list_nodes(kNorth),
                           .targets = get_cluster().list_nodes(kSouth),
                           .extra_latency = 20ms});
  const Traffic& flood = add_gets(25ms, {"north/photo"});
  run_traffic();
  EXPECT_GT(flood.succeeded_count, kMaxPhotoCount / 2);
}

TEST_F(LinkReadTest, ReplyThatLosesAFragmentIsSentAgain) {
  for (const Message::KindCase kind : {Message::kMessageFragment, Message::kMessageFragmentAck}) {
    const auto lost_count =
        count_messages([kind](const Message& message) { return message.kind_case() == kind; });
    const FaultId fault = drop_messages(kind);
    std::optional<Result<v1::GetResponse>> result;
    v1::GetRequest request;
    request.add_keys("north/photo");
    add_south_client().get(request, {.timeout = 10s}, [&](auto response) { result = std::move(response); });
    ASSERT_TRUE(wait_until([&] { return *lost_count > 0; }));
    get_network().remove_fault(fault);
    run_for(10s);
    ASSERT_TRUE(result && *result);
    EXPECT_TRUE((*result)->records(0).value().text() == std::string(kPhotoBytes, 'p'));
  }
}

}  // namespace
}  // namespace twinstore::sim
