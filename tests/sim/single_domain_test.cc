// Reads while only one disk works.

#include "tests/sim/scenario_test.h"

namespace twinstore::sim {
namespace {

class SingleDomainTest : public ScenarioTest {
 protected:
  // Two disks in each site, so that each holds every volume and commit log.
  void SetUp() override {
    start_cluster(ClusterOptions{.nodes_per_site = 2, .groups_per_site = 2, .copies_per_site = 2});
    former_owner_ = get_owner();
    survivor_ = get_south_member();
  }

  void fail_other_disks(DiskId survivor) {
    for (const DiskId disk : list_other_nodes(survivor)) get_cluster().get_disk(disk).fail();
    ASSERT_TRUE(wait_until([&] { return get_volume().config().members_size() == 1; }));
    ASSERT_EQ(get_owner(), survivor);
    run_for(3s);
  }

  DiskId former_owner_ = 0;
  DiskId survivor_ = 0;
};

TEST_F(SingleDomainTest, NewOwnerServesReads) {
  ASSERT_TRUE(put_text("x"));
  run_for(2s);
  fail_other_disks(survivor_);
  const auto record = get_scenario().get(kKey);
  ASSERT_TRUE(record) << record.error().message;
  EXPECT_EQ(record->value().text(), "x");
}

TEST_F(SingleDomainTest, L17KeyInACommitLogIsNotReadFromTheAppliedRecords) {
  ASSERT_TRUE(put_text("old"));
  run_for(2s);
  drop_messages(Message::kDecision);
  ASSERT_TRUE(put_text("new"));
  fail_other_disks(survivor_);
  EXPECT_FALSE(get_scenario().get(kKey));
  EXPECT_TRUE(get_scenario().get("north/other"));
}

TEST_F(SingleDomainTest, L17KeyInAnUnappliedEntryIsNotReadFromTheAppliedRecords) {
  ASSERT_TRUE(put_text("old"));
  run_for(2s);
  // The survivor does not learn that the entry has committed, but the commit log releases its record.
  hold_selected_messages([](const Message& message) {
    return message.has_append() && message.append().volume() == 1 && message.append().entries().empty();
  });
  ASSERT_TRUE(put_text("new"));
  run_for(2s);
  fail_other_disks(survivor_);
  EXPECT_FALSE(get_scenario().get(kKey));
  EXPECT_TRUE(get_scenario().get("north/other"));
}

TEST_F(SingleDomainTest, ScanOfSeveralPagesStaysOnTheOwner) {
  for (const char* key : {"north/a", "north/b", "north/c"}) ASSERT_TRUE(put_text("x", key));
  run_for(2s);
  fail_other_disks(former_owner_);
  Client& client = get_cluster().add_client(kNorth);
  v1::ScanRequest request;
  request.set_prefix("north/");
  request.set_limit(2);
  int record_count = 0;
  do {
    std::optional<Result<v1::ScanResponse>> page;
    client.scan(request, {.priority = WorkClass::kBatch}, [&](auto response) { page = std::move(response); });
    ASSERT_TRUE(wait_until([&] { return page.has_value(); }));
    ASSERT_TRUE(*page) << page->error().message;
    record_count += (*page)->records_size();
    request.set_page_token((*page)->next_page_token());
  } while (!request.page_token().empty());
  EXPECT_GE(record_count, 3);
}

}  // namespace
}  // namespace twinstore::sim
