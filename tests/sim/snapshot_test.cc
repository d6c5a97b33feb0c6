#include "tests/sim/scenario_test.h"

namespace twinstore::sim {
namespace {

class SnapshotInstallTest : public ScenarioTest {
 protected:
  // Returns once the member has the snapshot's state, and waits for its cells.
  FaultId hold_chunks_of_wiped_member() {
    const auto chunk_fetch_count = count_messages([](const Message& message) {
      return message.fetch().volume() == 1 && message.fetch().snapshot().max_version() != 0;
    });
    const FaultId hold = get_network().add_fault(
        {.sources = get_cluster().list_peers(),
         .targets = get_cluster().list_peers(),
         .selector = [](const Message& message) { return message.fetch().snapshot().max_version() != 0; },
         .is_buffering = true});
    const DiskId disk = get_south_member();
    cut_power({disk});
    get_cluster().get_disk(disk).wipe();
    restart({disk});
    EXPECT_TRUE(wait_until([&] { return *chunk_fetch_count > 0; }));
    return hold;
  }
};

TEST_F(SnapshotInstallTest, SnapshotOmitsRecordsWrittenAfterItsState) {
  start_cluster(1);
  ASSERT_TRUE(put_text("kept", "north/a"));
  ASSERT_TRUE(put_text("replaced", "north/b"));
  run_for(1s);
  const auto count_cells = [&](const std::string& text) {
    return count_messages([text](const Message& message) {
      return message.fetch_reply().fragment().data().find(text) != std::string::npos;
    });
  };
  const auto old_cell_count = count_cells("kept");
  const auto new_cell_count = count_cells("logged");
  const FaultId hold = hold_chunks_of_wiped_member();
  ASSERT_TRUE(put_text("logged", "north/b"));
  run_for(500ms);
  get_network().remove_fault(hold);
  ASSERT_TRUE(wait_for_full_redundancy());
  EXPECT_EQ(*old_cell_count, 1);
  EXPECT_EQ(*new_cell_count, 0);

  cut_power({get_owner()});
  EXPECT_EQ(read_value("north/a").text(), "kept");
  EXPECT_EQ(read_value("north/b").text(), "logged");
}

TEST_F(SnapshotInstallTest, ReplayAfterSnapshotIsPacedAndEndsUnderLoad) {
  start_cluster(1, {.read_latency = 20ms});
  // The pacer reports the copies that hold or await a permit. The snapshot crosses the link; a replay does
  // not.
  const auto replay_report_count = count_messages([](const Message& message) {
    return std::ranges::any_of(message.node_report().repairs().copies(), [](const auto& copy) {
      return copy.volume() == 1 && !copy.has_link_priority() && copy.remaining_bytes() > 0;
    });
  });
  ASSERT_TRUE(put_text("old"));
  const FaultId hold = hold_chunks_of_wiped_member();
  for (int index = 0; index < 100; ++index) {
    ASSERT_TRUE(put_text(std::string(32 << 10, 'x'), fmt::format("north/{}", index)));
    wait_for_volume_logs();
  }
  start_workload();
  get_network().remove_fault(hold);
  ASSERT_TRUE(wait_for_full_redundancy());
  EXPECT_GT(*replay_report_count, 0);
}

TEST_F(SnapshotInstallTest, ReplayOutrunsWritesThatFillEachRead) {
  start_cluster(1, {.background_read_delay = 200ms});
  ASSERT_TRUE(put_text("old"));
  const FaultId hold = hold_chunks_of_wiped_member();
  // Five times what reads of the initial size replay.
  const std::string value(40 << 10, 'x');
  for (int index = 0; index < 400 && !is_in_sync(get_south_member()); ++index) {
    if (index == 40) get_network().remove_fault(hold);
    ASSERT_TRUE(put_text(fmt::format("{} {}", index, value)));
    run_for(40ms);
  }
  EXPECT_TRUE(is_in_sync(get_south_member()));
}

// The link's queue is unbounded, so an unpaced reply would hold up the heartbeats behind it.
TEST_F(SnapshotInstallTest, RepairOfVolumesAndCommitLogsDoesNotEvictAcrossASlowLink) {
  start_cluster({.network = {.link_bytes_per_second = 1'000'000}});
  for (int index = 0; index < 200; ++index)
    ASSERT_TRUE(put_text(std::string(30 << 10, 'x'), fmt::format("north/{}", index)));
  cut_power({4, 5, 6});
  run_for(2s);
  for (const DiskId disk : {4, 5, 6}) get_cluster().get_disk(disk).wipe();
  restart({4, 5, 6});
  const auto count_up_disks = [&] {
    return std::ranges::count(std::views::values(get_cluster().get_map().get_disks()), wire::DISK_STATE_UP,
                              &wire::DiskInfo::state);
  };
  ASSERT_TRUE(wait_until([&] { return count_up_disks() == 6; }));
  for (int step = 0; step < 3000 && !get_cluster().is_fully_redundant(); ++step) {
    run_for(10ms);
    ASSERT_EQ(count_up_disks(), 6);
  }
  EXPECT_TRUE(get_cluster().is_fully_redundant());
}

}  // namespace
}  // namespace twinstore::sim
