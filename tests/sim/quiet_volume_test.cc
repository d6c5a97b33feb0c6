// Volumes that have more epochs than a pruned lineage has rows, on disks that do not flush meanwhile.
#include "common/stored_message.h"
#include "replication/lineage.h"
#include "tests/sim/scenario_test.h"

namespace twinstore::sim {
namespace {

constexpr Epoch kEpochCount = kMinLineageRowCount + 10;

// The parameter is the seed. It also selects the copies per site, and whether the disks have ever flushed.
class QuietVolumeTest : public ScenarioTest, public testing::WithParamInterface<uint64_t> {
 protected:
  void SetUp() override {
    start_cluster(
        {.seed = GetParam(),
         .copies_per_site = 1 + static_cast<uint32_t>(GetParam() % 2),
         .disk = {.flush_interval = GetParam() / 2 % 2 == 1 ? Duration(100ms) : 24h, .trim_probability = 1}});
    ASSERT_TRUE(put_text("flushed"));
    run_for(3s);
    for (Disk& disk : get_cluster().get_disks()) disk.disable_background_flush();
  }

  // Leaves the lineages as release 0.2.0 stored them.
  void prune_stored_lineages() {
    for (Disk& disk : get_cluster().get_disks()) {
      DiskImage image = disk.get_image();
      for (auto& [volume, log] : image.logs) {
        if (volume == kOutlineVolumeId) continue;
        auto lineage = parse_stored<wire::Lineage>(log.metadata);
        prune_lineage(lineage, *lineage.first_indexes().rbegin() - 1);
        log.metadata = lineage.SerializeAsString();
      }
      disk.restore_image(std::move(image));
    }
  }

  void stop_nodes() {
    for (Disk& disk : get_cluster().get_disks()) disk.discard_unsynced_writes();
    cut_power(get_cluster().list_nodes());
  }

  std::optional<Workload> load_;
};

TEST_P(QuietVolumeTest, ServesAfterARestart) {
  ASSERT_TRUE(put_text("logged"));
  get_scenario().advance_epochs(kEpochCount);
  stop_nodes();
  restart(get_cluster().list_nodes());
  EXPECT_EQ(read_value().text(), "logged");
}

TEST_P(QuietVolumeTest, RestartedCopyNeedsNoSnapshot) {
  get_scenario().advance_epochs(kEpochCount);
  const DiskId member = get_south_member();
  const auto fetch_count = count_messages([member](const Message& message) {
    const wire::Fetch& fetch = message.fetch();
    return fetch.has_snapshot() && fetch.volume() == 1 && fetch.target_disk() == member;
  });
  get_cluster().get_disk(member).discard_unsynced_writes();
  restart({member});
  run_for(5s);
  ASSERT_TRUE(wait_for_full_redundancy());
  EXPECT_EQ(*fetch_count, 0);
}

TEST_P(QuietVolumeTest, FeedTokenLastsWhileItsEntriesAreRetained) {
  Client& reader = get_cluster().add_client(kNorth);
  v1::ReadChangesRequest request;
  request.set_prefix("north/");
  const auto read_page = [&] {
    return get_scenario().wait_for_call<v1::ReadChangesResponse>(
        [&](auto done) { reader.read_changes(request, {}, std::move(done)); });
  };
  request.set_token(read_page().value().next_token());
  ASSERT_TRUE(put_text("logged"));
  get_scenario().advance_epochs(kEpochCount);
  const auto page = read_page();
  ASSERT_TRUE(page) << page.error().message;
  ASSERT_EQ(page->changes_size(), 1);
  EXPECT_EQ(page->changes(0).record().value().text(), "logged");
}

TEST_P(QuietVolumeTest, RecoversFromLineagesThatLackTheDurableBase) {
  // The cuts leave entries of abandoned epochs in the logs.
  load_.emplace(get_cluster(), get_scenario().get_history(),
                WorkloadOptions{.client_count = 2, .max_think_time = 200ms});
  for (int cut_count = 0; cut_count < 4; ++cut_count) {
    const FaultId link = cut(get_cluster().list_peers(kNorth), get_cluster().list_peers(kSouth));
    run_for(2s);
    get_network().remove_fault(link);
    ASSERT_TRUE(wait_for_full_redundancy());
    get_scenario().advance_epochs(2);
  }
  load_->stop();
  ASSERT_TRUE(put_text("logged"));
  get_scenario().advance_epochs(kEpochCount);
  stop_nodes();
  prune_stored_lineages();
  restart(get_cluster().list_nodes());
  EXPECT_EQ(read_value().text(), "logged");
}

INSTANTIATE_TEST_SUITE_P(Seeds, QuietVolumeTest, testing::Range<uint64_t>(0, 4));

TEST_F(ScenarioTest, LineageStaysBoundedWhileLogsAreTrimmed) {
  start_cluster(1, {.flush_interval = 100ms, .trim_probability = 1});
  get_scenario().advance_epochs(kEpochCount + 20);
  run_for(5s);
  get_scenario().advance_epochs(2);
  const auto lineage =
      parse_stored<wire::Lineage>(get_cluster().get_disk(get_owner()).get_image().logs.at(1).metadata);
  EXPECT_LT(lineage.epochs_size(), kEpochCount);
}

}  // namespace
}  // namespace twinstore::sim
