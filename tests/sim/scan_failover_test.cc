// Scans that are in progress when the link is cut.
#include "tests/sim/scenario_test.h"

namespace twinstore::sim {
namespace {

using ScanFailoverTest = ScenarioTest;

TEST_F(ScanFailoverTest, BatchScanContinuesThroughTheSiteThatWinsALinkCut) {
  start_cluster(2);
  constexpr int kRecordCount = 30;
  for (int index = 0; index < kRecordCount; ++index)
    ASSERT_TRUE(put_text("text", fmt::format("south/{}", index)));
  Client& client = get_cluster().add_client(kSouth);
  v1::ScanRequest request;
  request.set_prefix("south/");
  request.set_limit(1);
  int record_count = 0;
  do {
    const auto page = get_scenario().wait_for_call<v1::ScanResponse>([&](auto done) {
      client.scan(request, {.priority = WorkClass::kBatch, .timeout = 10s, .node_affinity = 0},
                  std::move(done));
    });
    ASSERT_TRUE(page) << page.error().message;
    request.set_page_token(page->next_page_token());
    record_count += page->records_size();
    if (record_count == 1) {
      cut(get_cluster().list_peers(kNorth), get_cluster().list_peers(kSouth));
      run_for(5s);
    }
  } while (!request.page_token().empty());
  EXPECT_EQ(record_count, kRecordCount);
}

}  // namespace
}  // namespace twinstore::sim
