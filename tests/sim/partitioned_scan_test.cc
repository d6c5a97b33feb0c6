// Scans that read one snapshot in partitions.
#include <gmock/gmock.h>

#include "tests/sim/scenario_test.h"

namespace twinstore::sim {
namespace {

class PartitionedScanTest : public ScenarioTest {
 protected:
  void SetUp() override {
    start_cluster(1);
    for (const std::string& key : keys) ASSERT_TRUE(put_text("old", key));
  }

  Result<v1::ScanResponse> scan_page(const std::string& page_token, uint32_t partition_count = 0) {
    v1::ScanRequest request;
    request.set_limit(1);
    request.set_page_token(page_token);
    request.set_partition_count(partition_count);
    return get_scenario().wait_for_call<v1::ScanResponse>([&](auto done) {
      get_cluster().add_client(kSouth).scan(request, {.timeout = 10s}, std::move(done));
    });
  }

  // Appends the keys of one partition, whose values must be those of the snapshot.
  void scan_partition(std::string page_token, std::vector<std::string>& scanned_keys) {
    while (!page_token.empty()) {
      const v1::ScanResponse page = scan_page(page_token).value();
      for (const v1::Record& record : page.records()) {
        EXPECT_EQ(record.value().text(), "old");
        scanned_keys.push_back(record.key());
      }
      page_token = page.next_page_token();
    }
  }

  const std::vector<std::string> keys = {"north/a", "north/b", "south/a", "south/b", "state/a", "state/b"};
};

TEST_F(PartitionedScanTest, SnapshotOutlastsAFinishedPartitionAndASiteFailure) {
  const v1::ScanResponse opened = scan_page("", 2).value();
  ASSERT_EQ(opened.partition_tokens_size(), 2);
  for (const std::string& key : keys) ASSERT_TRUE(put_text("new", key));
  std::vector<std::string> scanned_keys;
  scan_partition(opened.partition_tokens(0), scanned_keys);
  cut_power(get_cluster().list_peers(kNorth));
  run_for(50s);
  scan_partition(opened.partition_tokens(1), scanned_keys);
  EXPECT_THAT(scanned_keys, testing::UnorderedElementsAreArray(keys));
}

TEST_F(PartitionedScanTest, SnapshotExpiresAMinuteAfterTheLastPage) {
  const std::string page_token =
      scan_page(scan_page("", 1).value().partition_tokens(0)).value().next_page_token();
  run_for(67s);
  EXPECT_EQ(scan_page(page_token).error().code, ErrorCode::kAborted);
}

TEST_F(PartitionedScanTest, PartitionCountIsBounded) {
  const v1::ScanResponse opened = scan_page("", 256).value();
  EXPECT_EQ(opened.partition_tokens_size(), 3);
  EXPECT_EQ(scan_page("", 257).error().code, ErrorCode::kInvalidArgument);
  EXPECT_EQ(scan_page(opened.partition_tokens(0), 2).error().code, ErrorCode::kInvalidArgument);
}

}  // namespace
}  // namespace twinstore::sim
