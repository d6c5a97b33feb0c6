#include "node/request_monitor.h"

#include <gmock/gmock.h>

#include <random>

#include "node/load_profile.h"
#include "tests/api/manual_runtime.h"

namespace twinstore {
namespace {

using testing::ElementsAre;

TEST(HeavyHittersTest, SumsAreLowerBoundsAndFindTheHeavyNamesAmongAMillion) {
  HeavyHitters sketch;
  std::mt19937_64 generator(7);  // NOLINT(bugprone-random-generator-seed): tests must replay.
  std::map<std::string, uint64_t> weights;
  constexpr int kAddCount = 300'000;
  for (int index = 0; index < kAddCount; ++index) {
    // Each of ten names has 0.2% of the additions, which span two periods.
    const std::string name = generator() % 50 == 0 ? fmt::format("heavy{}", generator() % 10)
                                                   : std::to_string(generator() % 1'000'000);
    const uint64_t weight = 1 + generator() % 3;
    weights[name] += weight;
    sketch.add_weight(name, weight, {1}, 1h + index * 30us);
  }
  const std::vector<HeavyHitters::Entry> entries = sketch.list_heaviest(10, 1h + 9s);
  ASSERT_EQ(entries.size(), 10);
  for (const auto& [name, weight, counts] : entries) {
    EXPECT_THAT(name, testing::StartsWith("heavy"));
    EXPECT_LE(weight, weights[name]);
    EXPECT_GE(weight, weights[name] * 6 / 10);
  }
  EXPECT_EQ(sketch.get_totals(1h + 9s)[0], kAddCount);
  EXPECT_LT(sketch.get_totals(1h + 10s)[0], kAddCount / 2);
  EXPECT_THAT(sketch.list_heaviest(10, 1h + 15s), testing::IsEmpty());
}

TEST(LogLimiterTest, FloodHidesNoOtherSourceAndTheTotalIsBounded) {
  LogLimiter limiter;
  int line_count = 0;
  for (int index = 0; index < 1000; ++index) line_count += limiter.try_add_line("flood", 1h) ? 1 : 0;
  EXPECT_EQ(line_count, LogLimiter::kMaxLinesPerSource);
  EXPECT_EQ(limiter.try_add_line("other", 1h), 1000 - line_count++);
  for (int index = 0; index < 1000; ++index)
    line_count += limiter.try_add_line(std::to_string(index), 1h) ? 1 : 0;
  EXPECT_EQ(line_count, LogLimiter::kMaxLineCount);
  EXPECT_TRUE(limiter.try_add_line("flood", 1h + LogLimiter::kPeriod));
}

TEST(ActorTest, IsPercentEncodedTextWithoutControlCharacters) {
  for (const std::string& actor : {std::string("Zoë 100% <b>+"), std::string(kMaxActorBytes, '%')})
    EXPECT_EQ(decode_actor(encode_actor(actor)).value_or(""), actor);
  for (const char* value : {"%", "a%4", "%4g", "%-1", "%00", "%0a", "%7F", "%C2%9B", "%FF", "\xff"})
    EXPECT_FALSE(decode_actor(value)) << value;
  EXPECT_FALSE(decode_actor(std::string(kMaxActorBytes + 1, 'a')));
}

class RequestMonitorTest : public testing::Test {
 protected:
  RequestMonitor::Trace start_call(const std::string& office) {
    const HttpRequest head{.headers = {{"twinstore-office", office}}};
    RequestMonitor::Trace trace = monitor.start_trace(head, "Commit", true);
    Credential credential;
    credential.set_name("shared");
    EXPECT_TRUE(RequestMonitor::identify_caller(head.headers, credential, *trace));
    return trace;
  }

  void fail_condition(const std::string& office, const std::string& key) {
    const RequestMonitor::Trace trace = start_call(office);
    v1::CommitRequest request;
    request.add_conditions()->set_key(key);
    monitor.record_keys(request, *trace);
    v1::CommitResponse response;
    response.set_outcome(v1::OUTCOME_CONDITION_FAILED);
    response.add_conflicts()->set_key(key);
    monitor.observe_outcome(*trace, [](const auto&) {})(response);
    monitor.finish_trace(*trace, {});
  }

  ManualRuntime runtime;
  ClusterMap map;
  RequestMonitor monitor{7, runtime, map};
};

TEST_F(RequestMonitorTest, SlowReplyHasItsStagesAndEveryReplyItsOwnId) {
  const RequestMonitor::Trace trace = start_call("17");
  const HttpResponse fast = monitor.finish_trace(*start_call("17"), {});
  EXPECT_EQ(find_header(fast.headers, "server-timing"), std::nullopt);
  trace->body_time = runtime.now() + 1ms;
  trace->start_time = runtime.now() + 21ms;
  runtime.advance_time(150ms);
  const auto get_timing = [&] {
    return std::string(*find_header(monitor.finish_trace(*trace, {}).headers, "server-timing"));
  };
  EXPECT_EQ(get_timing(), "receive;dur=1.0, queue;dur=20.0, execute;dur=129.0");
  trace->lock_duration = 100ms;
  trace->result_time = runtime.now() - 4ms;
  EXPECT_EQ(get_timing(), "receive;dur=1.0, queue;dur=20.0, lock;dur=100.0, commit;dur=25.0, reply;dur=4.0");
  EXPECT_EQ(trace->id.format(), "7-d693a400");
  EXPECT_EQ(find_header(fast.headers, kRequestIdHeader), "7-d693a401");
}

TEST_F(RequestMonitorTest, NodesAreSummedAndATokenSeesOnlyItsKeys) {
  for (int count = 0; count < 10; ++count) fail_condition("\xff", "north/office9/plate");
  for (int count = 0; count < 5; ++count) fail_condition("17", "north/office17/plate");
  v1::GetStatisticsResponse response;
  for (int count = 0; count < 2; ++count) monitor.fill_statistics(*response.add_nodes());
  merge_load_profiles(response);
  EXPECT_FALSE(response.nodes(0).has_load());
  EXPECT_EQ(response.load().conflicts_per_second(), 6);
  EXPECT_EQ(response.load().offices(0).office(), R"("\377")");
  EXPECT_EQ(response.load().contended_keys(0).conflicts_per_second(), 4);
  const auto list_keys = [&](wire::Role role, const std::string& prefix) {
    Credential credential;
    credential.set_role(role);
    if (!prefix.empty()) credential.add_prefixes(prefix);
    v1::LoadProfile load = response.load();
    hide_unreadable_keys(credential, load);
    EXPECT_EQ(load.hot_keys(1).key(), load.contended_keys(1).key());
    return std::vector{load.hot_keys(0).key(), load.hot_keys(1).key()};
  };
  EXPECT_THAT(list_keys(wire::ROLE_READER, ""), ElementsAre("north/office9/plate", "north/office17/plate"));
  EXPECT_THAT(list_keys(wire::ROLE_WRITER, "north/office17/"), ElementsAre("", "north/office17/plate"));
  EXPECT_THAT(list_keys(wire::ROLE_MONITOR, ""), ElementsAre("", ""));
}

}  // namespace
}  // namespace twinstore
