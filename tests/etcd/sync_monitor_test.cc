#include "controller/etcd/sync_monitor.h"

#include <gtest/gtest.h>

#include "tests/cluster/cluster_fakes.h"

namespace twinstore {
namespace {

// Acts as an idle etcd member, which syncs once for each request other than for its metrics.
class SyncMonitorTest : public testing::Test, public HttpClient {
 public:
  void send(const std::string& /*origin*/, HttpRequest request, Duration /*timeout*/,
            Completion<HttpResponse> done) override {
    if (request.target != "/metrics") return add_sync(probe_seconds);
    ++metrics_request_count;
    const HttpResponse response{.body = fmt::format("{0}_sum {1}\n{0}_count {2}\n",
                                                    "etcd_disk_wal_fsync_duration_seconds", totals.seconds,
                                                    totals.count)};
    runtime.post([=] { done(response); });
  }

 protected:
  void add_sync(double seconds) {
    ++totals.count;
    totals.seconds += seconds;
  }

  // Returns in how many of these seconds the member counted as slow.
  int count_slow_seconds(int second_count) {
    int slow_count = 0;
    for (int second = 0; second < second_count; ++second) {
      monitor.sample_syncs(static_cast<uint64_t>(totals.count));
      runtime.run_for(1s);
      slow_count += monitor.is_slow() ? 1 : 0;
    }
    return slow_count;
  }

  ManualRuntime runtime;
  EtcdClient client{*this, ""};
  SyncMonitor monitor{runtime, client};
  EtcdSyncTotals totals;
  double probe_seconds = 0.001;
  int metrics_request_count = 0;
};

TEST_F(SyncMonitorTest, SingleSlowSyncIsIgnored) {
  add_sync(3);
  EXPECT_EQ(count_slow_seconds(20), 0);
}

TEST_F(SyncMonitorTest, MetricsAreReadOnlyAfterANewEntry) {
  add_sync(0.001);
  EXPECT_EQ(count_slow_seconds(20), 0);
  EXPECT_EQ(metrics_request_count, 1);
}

TEST_F(SyncMonitorTest, IdleMemberIsSlowUntilAProbeIsFast) {
  probe_seconds = 1.2;
  add_sync(probe_seconds);
  EXPECT_EQ(count_slow_seconds(20), 19);
  probe_seconds = 0.001;
  EXPECT_LE(count_slow_seconds(20), 5);
  EXPECT_FALSE(monitor.is_slow());
}

}  // namespace
}  // namespace twinstore
