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

  // Volume 1 takes `volume_percent` of its members' disks, which are `used_percent` full.
  void set_volume_size(uint32_t volume_percent, uint32_t used_percent) {
    for (const wire::Member& member : get_volume().config().members()) {
      get_cluster().get_disk(member.disk()).set_volume_percent(1, volume_percent);
      get_cluster().get_disk(member.disk()).set_used_percent(used_percent);
    }
    run_for(1s);
  }

  DiskId get_north_spare() { return is_member(1) ? (is_member(2) ? 3 : 2) : 1; }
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

TEST_F(FullDiskTest, ResendGetsItsStoredOutcomeWhilePutsAreRefused) {
  start_cluster(1);
  const v1::CommitRequest committed = make_increments("committed", {kKey});
  v1::CommitRequest failed = make_increments("failed", {kKey});
  add_condition(failed, kKey, 0);
  const Timestamp version = get_scenario().commit(committed).value().version();
  ASSERT_EQ(get_scenario().commit(failed).value().outcome(), v1::OUTCOME_CONDITION_FAILED);
  set_north_used_percent(80);
  set_north_used_percent(96);
  EXPECT_THAT(get_scenario().commit(make_increments("new", {kKey})).error().message,
              testing::HasSubstr("is full"));
  const Result<v1::CommitResponse> resent = get_scenario().commit(committed);
  ASSERT_TRUE(resent) << resent.error().message;
  EXPECT_EQ(resent->version(), version);
  EXPECT_EQ(get_scenario().commit(failed).value().outcome(), v1::OUTCOME_CONDITION_FAILED);
  EXPECT_EQ(read_value().integer(), 5);
}

TEST_F(FullDiskTest, VolumeOfHalfADiskRefusesOnlyItsOwnPuts) {
  start_cluster(2);
  const std::vector<Epoch> epochs = list_epochs();
  set_volume_size(30, 40);
  EXPECT_EQ(get_volume().size(), wire::VOLUME_SIZE_LARGE);
  EXPECT_TRUE(is_committed(get_scenario().put(kKey, "old")));

  set_volume_size(51, 61);
  const Result<v1::CommitResponse> refused = get_scenario().put(kKey, "new");
  ASSERT_FALSE(refused);
  EXPECT_THAT(refused.error().message, testing::HasSubstr("too large"));
  EXPECT_EQ(read_value().text(), "old");
  for (const char* key : {"south/x", "state/x"}) EXPECT_TRUE(is_committed(get_scenario().put(key, "new")));

  set_volume_size(40, 50);
  EXPECT_TRUE(is_committed(get_scenario().put(kKey, "new")));
  EXPECT_EQ(list_epochs(), epochs);
}

TEST_F(FullDiskTest, LargeVolumeStaysOnItsFullDisks) {
  start_cluster(2);
  for (DiskId disk = 1; disk <= 6; ++disk) get_cluster().get_disk(disk).set_used_percent(50);
  const Epoch epoch = get_volume().config().epoch();
  for (const uint32_t used_percent : {86, 96}) {
    set_volume_size(40, used_percent);
    run_for(10s);
    EXPECT_EQ(get_volume().size(), wire::VOLUME_SIZE_FULL);
    EXPECT_EQ(get_volume().config().epoch(), epoch);
  }
  set_volume_size(0, 0);
}

TEST_F(FullDiskTest, LargeVolumeIsRebuiltOnlyOnADiskThatItFits) {
  start_cluster(2);
  const DiskId spare = get_north_spare();
  get_cluster().get_disk(spare).set_used_percent(60);
  set_volume_size(40, 50);
  get_cluster().get_disk(get_owner()).fail();
  run_for(10s);
  EXPECT_FALSE(is_member(spare));
  get_cluster().get_disk(spare).set_used_percent(50);
  EXPECT_TRUE(wait_until([&] { return is_in_sync(spare); }));
}

}  // namespace
}  // namespace twinstore::sim
