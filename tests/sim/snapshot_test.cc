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

  // Of the fetch replies for commit logs that crossed the link.
  size_t paced_bytes = 0;
  size_t max_unpaced_bytes = 0;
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
  start_cluster(1, {.read_latency = 80ms, .cache_miss_probability = 0});
  ASSERT_TRUE(put_text("old"));
  const FaultId hold = hold_chunks_of_wiped_member();
  const DiskId member = get_south_member();
  // Each entry alone fills a read of the initial size, and several arrive during one.
  const std::string value(40 << 10, 'x');
  for (int index = 0; index < 400; ++index) {
    if (index == 100) {
      ASSERT_FALSE(is_in_sync(member));
      get_network().remove_fault(hold);
    }
    ASSERT_TRUE(put_text(fmt::format("{} {}", index, value)));
  }
  EXPECT_TRUE(is_in_sync(member));
}

TEST_F(SnapshotInstallTest, RepairOfVolumesAndCommitLogsDoesNotEvictAcrossASlowLink) {
  start_cluster({.network = {.link_bytes_per_second = 1'000'000}});
  for (int index = 0; index < 200; ++index)
    ASSERT_TRUE(put_text(std::string(30 << 10, 'x'), fmt::format("north/{}", index)));
  cut_power({4, 5, 6});
  run_for(2s);
  const auto suspicion_count =
      count_messages([](const Message& message) { return !message.node_report().silent_nodes().empty(); });
  for (const DiskId disk : {4, 5, 6}) get_cluster().get_disk(disk).wipe();
  restart({4, 5, 6});
  run_for(300ms);
  const int initial_count = *suspicion_count;
  ASSERT_TRUE(wait_for_full_redundancy());
  EXPECT_EQ(*suspicion_count, initial_count);
}

// The link's queue is unbounded, so an unpaced reply would hold up the heartbeats behind it.
TEST_F(SnapshotInstallTest, RepairOfLargeCommitLogsDoesNotEvictAcrossASlowLink) {
  start_cluster({.commit_limits = kLimitsWithoutStaging, .network = {.link_bytes_per_second = 1'000'000}});
  cut_power({4, 5, 6});
  run_for(2s);
  // The commit logs keep these records, because volume 1 cannot store them.
  const FaultId hold = get_network().add_fault(
      {.sources = get_cluster().list_peers(),
       .targets = get_cluster().list_peers(),
       .selector = [](const Message& message) { return message.append().volume() == 1; },
       .loss_probability = 1});
  for (int index = 0; index < 10; ++index) {
    std::string value(300 << 10, 'x');
    for (char& letter : value)
      letter = static_cast<char>('a' + get_scenario().get_world().get_random().draw_integer(0, 25));
    ASSERT_TRUE(put_text(value, fmt::format("north/{}", index)));
  }
  get_network().add_observer([this](PeerId sender, PeerId receiver, const Message& message) {
    const wire::FetchReply& reply = message.fetch_reply();
    if (sender > 3 || receiver <= 3 || !is_commit_log(reply.volume())) return;
    paced_bytes += reply.fragment().data().size();
    if (!reply.has_fragment()) max_unpaced_bytes = std::max(max_unpaced_bytes, reply.ByteSizeLong());
  });
  for (const DiskId disk : {4, 5, 6}) get_cluster().get_disk(disk).wipe();
  restart({4, 5, 6});
  const auto count_up_disks = [&] {
    return std::ranges::count(std::views::values(get_cluster().get_map().get_disks()), wire::DISK_STATE_UP,
                              &wire::DiskInfo::state);
  };
  ASSERT_TRUE(wait_until([&] { return count_up_disks() == 6; }));
  for (int step = 0; step < 1000; ++step) {
    run_for(10ms);
    ASSERT_EQ(count_up_disks(), 6) << step;
  }
  for (const auto& [id, log] : get_cluster().get_map().get_commit_logs()) {
    EXPECT_EQ(std::ranges::count_if(log.config().members(), &wire::Member::is_in_sync), 4) << id;
  }
  EXPECT_GT(paced_bytes, 1'000'000);
  EXPECT_LE(max_unpaced_bytes, 16 << 10);
  get_network().remove_fault(hold);
}

}  // namespace
}  // namespace twinstore::sim
