// Disks that are nearly full.
#include <gmock/gmock.h>

#include "tests/sim/scenario_test.h"

namespace twinstore::sim {
namespace {

class FullDiskTest : public ScenarioTest {
 protected:
  void set_north_used_percent(uint32_t percent) {
    for (const DiskId disk : {1, 2, 3}) get_cluster().get_disk(disk).set_used_percent(percent);
    run_for(1s);
  }
};

TEST_F(FullDiskTest, DiskIsReplacedAtOnceIfItsSiteHasRoom) {
  start_cluster(2);
  ASSERT_TRUE(put_text("old"));
  const DiskId disk = get_owner();
  get_cluster().get_disk(disk).set_used_percent(96);
  run_for(500ms);
  EXPECT_FALSE(is_member(disk));
  EXPECT_TRUE(is_committed(get_scenario().put(kKey, "new")));
  // The replacement is not log-only, so the full disk may delete its stale copy.
  EXPECT_TRUE(wait_until([&] { return get_volume().stale().empty(); }));
}

TEST_F(FullDiskTest, SiteWithoutRoomRefusesPutsAndServesReadsAndDeletions) {
  start_cluster(1);
  ASSERT_TRUE(put_text("old"));
  const std::vector<Epoch> epochs = list_epochs();
  set_north_used_percent(80);
  set_north_used_percent(96);
  const Result<v1::CommitResponse> refused = get_scenario().put(kKey, "new");
  ASSERT_FALSE(refused);
  EXPECT_EQ(refused.error().code, ErrorCode::kResourceExhausted);
  EXPECT_THAT(refused.error().message, testing::HasSubstr("is full"));
  EXPECT_EQ(read_value().text(), "old");

  v1::CommitRequest deletion = make_put("deletion", kKey, "");
  deletion.mutable_mutations(0)->mutable_delete_();
  EXPECT_TRUE(is_committed(get_scenario().commit(deletion)));

  set_north_used_percent(92);
  EXPECT_FALSE(get_scenario().put(kKey, "new"));
  set_north_used_percent(89);
  EXPECT_TRUE(is_committed(get_scenario().put(kKey, "new")));
  EXPECT_EQ(list_epochs(), epochs);
}

}  // namespace
}  // namespace twinstore::sim
