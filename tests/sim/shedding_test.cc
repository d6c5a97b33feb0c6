// What admission control sheds, by counts.
#include <gmock/gmock.h>

#include "tests/sim/scenario_test.h"

namespace twinstore::sim {
namespace {

// Calls that one class starts at a fixed rate, whatever their outcome.
struct Traffic {
  WorkClass priority = WorkClass::kCounter;
  Duration interval{};
  size_t value_bytes = 0;
  RecordingClient* client = nullptr;
  int started_count = 0;
  int succeeded_count = 0;
  int refused_count = 0;
  std::vector<std::string> other_errors = {};
};

class SheddingTest : public ScenarioTest {
 protected:
  void start_traffic_cluster(int64_t link_bytes_per_second, AdmissionLaw admission = AdmissionLaw::kWindow) {
    start_cluster({.control = {.admission = admission},
                   .scrub_interval = 24h,
                   .network = {.link_bytes_per_second = link_bytes_per_second}});
    ASSERT_TRUE(put_text(std::string(reports.value_bytes, 'r'), "south/report"));
    for (Traffic* traffic : {&counters, &batch, &reports}) traffic->client = &get_scenario().add_client();
  }

  // Reports read a record of the other site. The other classes write.
  static void start_call(Traffic& traffic) {
    const auto count_result = [&traffic](const auto& result) {
      if (result) return static_cast<void>(++traffic.succeeded_count);
      if (result.error().code == ErrorCode::kResourceExhausted)
        return static_cast<void>(++traffic.refused_count);
      traffic.other_errors.push_back(result.error().message);
    };
    const CallOptions options{traffic.priority, traffic.priority == WorkClass::kCounter ? 3s : 10s};
    const std::string id = fmt::format("{}-{}", static_cast<int>(traffic.priority), ++traffic.started_count);
    if (traffic.priority == WorkClass::kReport)
      return traffic.client->get({"south/report"}, options, count_result);
    const std::string key =
        fmt::format("north/{}/{}", static_cast<int>(traffic.priority), traffic.started_count % 20);
    traffic.client->commit(make_put(id, key, fmt::format("{:-<{}}", id, traffic.value_bytes)), options,
                           count_result);
  }

  void run_traffic(Duration duration) {
    for (Duration time{}; time < duration; time += 1ms) {
      for (Traffic* traffic : {&counters, &batch, &reports}) {
        if (time % traffic->interval == 0ns) start_call(*traffic);
      }
      run_for(1ms);
    }
  }

  void expect_result_or_refusal() {
    run_for(10s);
    for (const Traffic* traffic : {&batch, &reports}) {
      EXPECT_THAT(traffic->other_errors, testing::IsEmpty());
      EXPECT_EQ(traffic->succeeded_count + traffic->refused_count, traffic->started_count);
    }
  }

  void expect_all_served(const Traffic& traffic) {
    EXPECT_EQ(traffic.succeeded_count, traffic.started_count);
    EXPECT_EQ(traffic.client->get_client().get_statistics().busy_reply_count, 0U);
  }

  Traffic counters{WorkClass::kCounter, 5ms, 500};
  Traffic batch{WorkClass::kBatch, 25ms, 40'000};
  Traffic reports{WorkClass::kReport, 100ms, 20'000};
};

constexpr int64_t kSlowLinkBytesPerSecond = 1'000'000;
constexpr int64_t kFastLinkBytesPerSecond = 1'250'000'000;

TEST_F(SheddingTest, FullLinkShedsBatchWorkAndNoCounter) {
  start_traffic_cluster(kSlowLinkBytesPerSecond);
  const std::vector<Epoch> epochs = list_epochs();
  run_traffic(15s);
  EXPECT_EQ(list_epochs(), epochs);
  expect_result_or_refusal();
  expect_all_served(counters);
  EXPECT_GT(batch.refused_count, batch.started_count / 4);
  EXPECT_GT(batch.succeeded_count, batch.started_count / 10);
  EXPECT_GT(reports.succeeded_count, 0);
}

TEST_F(SheddingTest, FullLinkSuspendsMirroringWithoutAdmissionControl) {
  start_traffic_cluster(kSlowLinkBytesPerSecond, AdmissionLaw::kOff);
  run_traffic(15s);
  EXPECT_EQ(get_cluster().get_map().get_settings().mirroring_suspension().cause(),
            wire::MirroringSuspension::CAUSE_LINK);
  run_for(10s);
}

TEST_F(SheddingTest, StoppedVolumeShedsNoWorkOnOtherVolumes) {
  start_cluster({.copies_per_site = 1, .scrub_interval = 24h});
  ASSERT_TRUE(put_text("stored"));
  wait_for_volume_logs();
  std::vector<PeerId> nodes;
  for (const wire::Member& member : get_volume().config().members()) nodes.push_back(member.disk());
  const NodeId node = std::ranges::count(nodes, 1) == 0 ? 1 : 2;
  cut_power(nodes);
  run_for(3s);
  restart({nodes.front()});
  run_for(3s);
  ASSERT_TRUE(put_text("stored", "state/x"));
  ASSERT_FALSE(get_scenario().get(kKey, 1s));

  Client& blocked_client = get_scenario().add_client({node}).get_client();
  RecordingClient& client = get_scenario().add_client({node});
  v1::GetRequest blocked_get;
  blocked_get.add_keys(kKey);
  for (int step = 0; step < 150; ++step) {
    for (const WorkClass priority : {WorkClass::kCounter, WorkClass::kBatch}) {
      if (step % 10 == 0) blocked_client.get(blocked_get, {priority, 3s}, [](const auto&) {});
    }
    client.get({"state/x"}, {WorkClass::kBatch, 3s},
               [this](const auto& result) { batch.succeeded_count += result ? 1 : 0; });
    run_for(100ms);
  }
  EXPECT_EQ(batch.succeeded_count, 150);
  EXPECT_EQ(client.get_client().get_statistics().busy_reply_count, 0U);
  run_for(3s);
}

TEST_F(SheddingTest, LongerRouteShedsNothing) {
  start_traffic_cluster(kFastLinkBytesPerSecond);
  run_traffic(5s);
  get_network().add_fault({.sources = get_cluster().list_peers(kNorth),
                           .targets = get_cluster().list_peers(kSouth),
                           .extra_latency = 25ms});
  run_traffic(15s);
  run_for(10s);
  for (const Traffic* traffic : {&counters, &batch, &reports}) expect_all_served(*traffic);
}

TEST_F(SheddingTest, SiteLossGivesBackgroundWorkAResultOrARefusal) {
  start_traffic_cluster(kFastLinkBytesPerSecond);
  run_traffic(3s);
  cut_power(get_cluster().list_peers(kNorth));
  run_traffic(8s);
  expect_result_or_refusal();
  expect_all_served(counters);
}

TEST_F(SheddingTest, LinkCutGivesBackgroundWorkAResultOrARefusal) {
  start_traffic_cluster(kFastLinkBytesPerSecond);
  run_traffic(3s);
  cut(get_cluster().list_peers(kNorth), get_cluster().list_peers(kSouth));
  run_traffic(8s);
  expect_result_or_refusal();
  expect_all_served(counters);
}

}  // namespace
}  // namespace twinstore::sim
