// Snapshots that several scans share, aggregates, and the renewal of a snapshot.
#include <gmock/gmock.h>

#include <thread>

#include "common/page_token.h"
#include "sim/blocking_process.h"
#include "tests/sim/scenario_test.h"

namespace twinstore::sim {
namespace {

using testing::HasSubstr;

v1::ScanRequest make_scan(const std::string& prefix, const std::string& token = "", uint32_t limit = 0) {
  v1::ScanRequest request;
  request.set_prefix(prefix);
  request.set_page_token(token);
  request.set_limit(limit);
  return request;
}

class SharedSnapshotTest : public ScenarioTest {
 protected:
  void start_volumes(uint32_t volume_count = 2) {
    start_cluster(
        {.keyspaces = {{"north", kNorth, volume_count}, {"south", kSouth, 1}, {"state", std::nullopt, 1}}});
    client_ = &get_cluster().add_client(kSouth);
  }

  // Adds 5 to each.
  void add_to_records(const std::string& prefix, int count) {
    std::vector<std::string> keys(count);
    for (int index = 0; index < count; ++index) keys[index] = prefix + std::to_string(index);
    ASSERT_TRUE(is_committed(get_scenario().commit(make_increments("", keys), 10s)));
  }

  Result<v1::ScanResponse> read_page(const v1::ScanRequest& request) {
    return get_scenario().wait_for_call<v1::ScanResponse>(
        [&](auto done) { client_->scan(request, {.timeout = 10s}, done); });
  }

  Result<v1::ScanResponse> open_snapshot(const std::vector<std::string>& prefixes) {
    v1::ScanRequest request;
    request.mutable_snapshot_prefixes()->Assign(prefixes.begin(), prefixes.end());
    return read_page(request);
  }

  // Returns "RECORDS INTEGERS SUM", or the error's message.
  std::string describe_totals(v1::ScanRequest request, const Task& between_pages = [] {}) {
    request.set_aggregate(true);
    while (true) {
      const Result<v1::ScanResponse> page = read_page(request);
      if (!page) return page.error().message;
      EXPECT_EQ(page->has_totals(), page->next_page_token().empty());
      const v1::Totals& totals = page->totals();
      if (page->has_totals())
        return fmt::format("{} {} {}", totals.record_count(), totals.integer_count(), totals.sum());
      request.set_page_token(page->next_page_token());
      between_pages();
    }
  }

  void run_program(const std::function<void(BlockingClient&)>& program) {
    process_.emplace(get_cluster(), "report", kSouth, [=](Client& core) {
      BlockingClient client(core);
      program(client);
    });
    ASSERT_TRUE(get_cluster().get_world().run_until([&] { return !process_->is_running(); }, 10min));
  }

 private:
  Client* client_ = nullptr;
  std::optional<BlockingProcess> process_;
};

TEST_F(SharedSnapshotTest, TotalsAreExactBeyond64BitsAndCountOtherValues) {
  start_volumes();
  v1::CommitRequest request;
  for (const char* key : {"north/high/1", "north/high/2", "north/high/3"})
    add_increment(request, key, INT64_MAX);
  for (const char* key : {"south/low/1", "south/low/2"}) add_increment(request, key, INT64_MIN);
  add_put(request, "north/high/text", std::string(40'000, 'x'));
  ASSERT_TRUE(is_committed(get_scenario().commit(request)));
  // First from the buffered writes, and then from the store.
  for (int round = 0; round < 2; ++round, run_for(10s)) {
    EXPECT_EQ(describe_totals(make_scan("north/high/")), "4 3 27670116110564327421");
    EXPECT_EQ(describe_totals(make_scan("south/", "", 1)), "2 2 -18446744073709551616");
    EXPECT_EQ(describe_totals(make_scan("")), "6 5 9223372036854775805");
    EXPECT_EQ(describe_totals(make_scan("north/{none}")), "0 0 0");
    EXPECT_EQ(describe_totals(make_scan("west")), "0 0 0");
  }
}

TEST_F(SharedSnapshotTest, TotalsMergeManyBufferedWritesWithTheStoredRecords) {
  start_volumes(1);
  add_to_records("north/r", 3000);
  run_for(10s);
  add_to_records("north/r", 1500);
  v1::CommitRequest request;
  add_delete(request, "north/r2999");
  add_put(request, "north/r0new", "x");
  ASSERT_TRUE(is_committed(get_scenario().commit(request)));
  for (const uint32_t limit : {0, 700})
    EXPECT_EQ(describe_totals(make_scan("north/", "", limit)), "3000 2999 22495");
}

TEST_F(SharedSnapshotTest, AggregateOfManyVolumesContinuesInTheOtherSite) {
  start_volumes(kMaxAggregateCursorCount + 6);
  add_to_records("north/r", 600);
  int page_count = 0;
  EXPECT_EQ(describe_totals(make_scan("north/", "", 2),
                            [&] {
                              if (++page_count != 2) return;
                              add_to_records("north/r", 700);
                              cut_power(get_cluster().list_peers(kSouth));
                            }),
            "600 600 3000");
  EXPECT_GT(page_count, 2);
}

TEST_F(SharedSnapshotTest, PrefixesOfSeveralKeyspacesKeepOneStateThroughASiteLoss) {
  start_volumes();
  add_to_records("north/receipt/", 10);
  add_to_records("south/{l}/", 3);
  const v1::ScanResponse snapshot = open_snapshot({"north/receipt/", "south/{l}/"}).value();
  const std::string& token = snapshot.snapshot_token();
  EXPECT_GT(get_scenario().put("south/{l}/later", "x").value().version(), snapshot.snapshot_version());
  add_to_records("north/receipt/", 20);
  EXPECT_EQ(describe_totals(make_scan("north/receipt/", token)), "10 10 50");

  // Neither the end nor the release of one scan releases the snapshot.
  v1::ScanRequest scan = make_scan("north/receipt/", token, 1);
  scan.set_page_token(read_page(scan).value().next_page_token());
  scan.set_release_snapshot(true);
  ASSERT_TRUE(read_page(scan));
  scan.set_page_token(token);
  ASSERT_TRUE(read_page(scan));
  cut_power(get_cluster().list_peers(kNorth));
  for (int round = 0; round < 2; ++round, run_for(40s))
    EXPECT_EQ(read_page(make_scan("south/{l}/", token)).value().records_size(), 3);
  EXPECT_EQ(describe_totals(make_scan("north/receipt/1", token)), "1 1 5");

  EXPECT_THAT(describe_totals(make_scan("north/", token)), HasSubstr("not within the snapshotPrefixes"));
  v1::ScanRequest release = make_scan("", token);
  release.set_release_snapshot(true);
  ASSERT_TRUE(read_page(release));
  run_for(1s);
  EXPECT_THAT(describe_totals(make_scan("south/{l}/", token)), HasSubstr("snapshot has expired"));
}

TEST_F(SharedSnapshotTest, ReportRunsWithOneFailureDomainLeft) {
  start_cluster({.nodes_per_site = 2, .groups_per_site = 2});
  ASSERT_TRUE(is_committed(get_scenario().commit(make_increments("", {"north/a", "north/b", "south/a"}))));
  run_for(2s);
  cut_power({1, 2, 3});
  run_for(5s);
  run_program([](BlockingClient& client) {
    const Result<> result =
        client.read_snapshot({"north/", "south/"}, [&](const Snapshot& snapshot) -> Result<> {
          EXPECT_EQ(client.aggregate(make_scan("north/", snapshot.token, 1)).value().sum(), "10");
          std::this_thread::sleep_for(100s);
          EXPECT_EQ(client.aggregate(make_scan("south/", snapshot.token)).value().sum(), "5");
          return {};
        });
    EXPECT_TRUE(result) << result.error().message;
    EXPECT_EQ(client.aggregate(make_scan("north/", "", 1)).value().sum(), "10");
  });
}

TEST_F(SharedSnapshotTest, SlowLoopKeepsItsScan) {
  start_volumes();
  add_to_records("north/r", 4);
  run_program([](BlockingClient& client) {
    int record_count = 0;
    const auto handle_page = [&](const v1::ScanResponse& page) -> Result<> {
      record_count += page.records_size();
      if (record_count == 2) std::this_thread::sleep_for(100s);
      return {};
    };
    EXPECT_TRUE(client.scan(make_scan("north/", "", 2), handle_page, {.priority = WorkClass::kBatch}));
    EXPECT_EQ(record_count, 4);
  });
}

TEST_F(SharedSnapshotTest, InvalidRequestsAreRefused) {
  start_volumes();
  EXPECT_THAT(open_snapshot({"north/", "sou"}).error().message, HasSubstr("an existing keyspace"));
  EXPECT_THAT(open_snapshot({"north/" + std::string(5000, 'x')}).error().message, HasSubstr("4096 bytes"));
  add_to_records("north/r", 20);
  add_to_records("north/hidden", 1);
  v1::ScanRequest request = make_scan("north/r", "", 1);
  request.set_aggregate(true);
  const std::string token = read_page(request).value().next_page_token();
  EXPECT_THAT(read_page(make_scan("north/r", token)).error().message, HasSubstr("belongs to an aggregate"));
  wire::ScanPosition forged = parse_page_token(token).value();
  forged.mutable_aggregate()->mutable_cursors(0)->set_next_key("north/");
  EXPECT_THAT(describe_totals(make_scan("north/r", format_page_token(forged))),
              HasSubstr("belongs to an aggregate"));
  EXPECT_EQ(describe_totals(make_scan("north/r", token)), "20 20 100");
  request.set_single_page(true);
  EXPECT_THAT(read_page(request).error().message, HasSubstr("aggregate excludes"));
  request.clear_aggregate();
  request.set_nearest_copy(true);
  EXPECT_THAT(read_page(request).error().message, HasSubstr("a whole {tag}"));
  run_for(70s);
}

}  // namespace
}  // namespace twinstore::sim
