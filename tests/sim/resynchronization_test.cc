// What a snapshot sends, how its steps overlap, and the order and the targets of repairs.
#include <gmock/gmock.h>

#include "tests/sim/scenario_test.h"

namespace twinstore::sim {
namespace {

constexpr size_t kValueBytes = 300;
constexpr int kRecordsPerCommit = 50;

class ResynchronizationTest : public ScenarioTest {
 protected:
  static std::string make_key(int index, const std::string& keyspace = "north") {
    return fmt::format("{}/{:05}", keyspace, index);
  }

  void write_records(int count, const std::string& keyspace = "north") {
    for (int first = 0; first < count; first += kRecordsPerCommit) {
      v1::CommitRequest request;
      for (int index = first; index < first + kRecordsPerCommit; ++index)
        add_put(request, make_key(index, keyspace), fmt::format("{:-<{}}", index, kValueBytes));
      ASSERT_TRUE(is_committed(get_scenario().commit(request)));
    }
    run_for(3s);
  }

  // The bytes of fetch replies about volume 1 that North receives from now on.
  std::shared_ptr<const size_t> count_fetched_bytes() {
    const auto bytes = std::make_shared<size_t>(0);
    get_network().add_observer([this, bytes](PeerId, PeerId receiver, const Message& message) {
      if (message.fetch_reply().volume() == 1 && get_cluster().get_machine(receiver).get_site() == kNorth)
        *bytes += message.ByteSizeLong();
    });
    return bytes;
  }

  // North misses one in 100 records being overwritten or deleted, and the logs no longer have that.
  void change_records_without_north() {
    start_cluster({.copies_per_site = 1,
                   .scrub_interval = 24h,
                   .disk = {.trim_probability = 1,
                            .full_trim_probability = 1,
                            .collision_probability = 0,
                            .max_page_bytes = 10'000}});
    write_records(kRecordCount);
    run_for(5s);
    stale_disk_ = get_owner();
    cut_power(get_north_nodes());
    ASSERT_TRUE(put_text("new", make_key(1)));
    v1::CommitRequest request;
    for (int index = 50; index < kRecordCount; index += 200) {
      add_put(request, make_key(index), fmt::format("{:+<{}}", index, kValueBytes));
      add_delete(request, make_key(index + 107));
    }
    ASSERT_TRUE(is_committed(get_scenario().commit(request)));
    run_for(8s);
  }

  // Returns the chunks that North asked for.
  int restart_north() {
    const auto chunk_count = count_messages([](const Message& message) {
      return message.fetch().volume() == 1 && message.fetch().snapshot().max_version() != 0;
    });
    restart(get_north_nodes());
    EXPECT_TRUE(wait_for_full_redundancy());
    return *chunk_count;
  }

  std::vector<PeerId> get_north_nodes() { return get_cluster().list_nodes(kNorth); }

  void empty_north() {
    cut_power(get_north_nodes());
    for (const DiskId disk : get_cluster().get_map().get_disks() | std::views::keys) {
      if (get_cluster().get_map().get_disk_site(disk) == kNorth) get_cluster().get_disk(disk).wipe();
    }
    run_for(5s);
  }

  bool has_north_copy(VolumeId volume) {
    return std::ranges::any_of(get_volume(volume).config().members(), [&](const wire::Member& member) {
      return member.is_in_sync() && get_cluster().get_map().get_disk_site(member.disk()) == kNorth;
    });
  }

  // Runs until full redundancy, and returns how long that took.
  Duration measure_repair() {
    World& world = get_scenario().get_world();
    const Time start_time = world.now();
    EXPECT_TRUE(world.run_until([&] { return get_cluster().is_fully_redundant(); }, kRecoveryTimeout));
    return world.now() - start_time;
  }

  Result<v1::ChangeResponse> set_priority(const std::string& keyspace, v1::RepairPriority priority) {
    v1::SetRepairPriorityRequest request;
    request.set_keyspace(keyspace);
    request.set_priority(priority);
    Client& client = get_cluster().add_client(kSouth);
    return get_scenario().wait_for_call<v1::ChangeResponse>(
        [&](auto done) { client.call_admin<v1::ChangeResponse>("SetRepairPriority", request, {}, done); });
  }

  static constexpr int kRecordCount = 2000;
  DiskId stale_disk_ = 0;
};

TEST_F(ResynchronizationTest, TrimmedLogCostsAFractionOfTheVolume) {
  ASSERT_NO_FATAL_FAILURE(change_records_without_north());
  const auto fetched_bytes = count_fetched_bytes();
  EXPECT_GT(restart_north(), 50);
  EXPECT_TRUE(is_in_sync(stale_disk_));
  EXPECT_LT(*fetched_bytes, kRecordCount * kValueBytes / 15);
}

TEST_F(ResynchronizationTest, C15CellsThatTheBaseShouldHaveAreFetchedIfItDiffers) {
  ASSERT_NO_FATAL_FAILURE(change_records_without_north());
  Disk& disk = get_cluster().get_disk(stale_disk_);
  DiskImage image = disk.get_image();
  const VolumeCells stored = *image.cells.find_volume(1);
  const auto& [generation, cells] = *stored.generations.begin();
  const CellMap damage{{make_key(300), std::nullopt},
                       {make_key(900), cells.at(make_key(900)) + "x"},
                       {make_key(kRecordCount - 1), std::nullopt}};
  image.cells.apply(StoreBatch{.space = {1, generation},
                               .cells = make_cell_list(damage),
                               .header = stored.header,
                               .applied_index = stored.applied_index});
  disk.restore_image(image);
  const auto fetched_bytes = count_fetched_bytes();
  restart_north();
  EXPECT_TRUE(is_in_sync(stale_disk_));
  EXPECT_LT(*fetched_bytes, kRecordCount * kValueBytes / 5);
  run_for(2s);
  EXPECT_EQ(get_cluster().find_unsettled_replica(), std::nullopt);
}

TEST_F(ResynchronizationTest, ReadingSendingAndStoringOverlap) {
  constexpr Duration kStepTime = 30ms;
  start_cluster({.copies_per_site = 1,
                 .scrub_interval = 24h,
                 .network = {.link_latency = kStepTime / 2},
                 .disk = {.export_delay = kStepTime, .trim_probability = 1, .max_page_bytes = 1000}});
  write_records(500);
  empty_north();
  for (const NodeId node : get_north_nodes()) get_cluster().get_disk(node).delay_ingestion(kStepTime);
  std::vector<Time> fetch_times;
  const auto is_observing = std::make_shared<bool>(true);
  get_network().add_observer([&, is_observing](PeerId sender, PeerId, const Message& message) {
    if (*is_observing && message.fetch().volume() == 1 && message.fetch().snapshot().max_version() != 0 &&
        get_cluster().get_machine(sender).get_site() == kNorth)
      fetch_times.push_back(get_scenario().get_world().now());
  });
  restart(get_north_nodes());
  measure_repair();
  *is_observing = false;
  ASSERT_GT(fetch_times.size(), 100);
  // One after another, the steps take 3 times as long, and any two of them twice.
  EXPECT_LT((fetch_times.back() - fetch_times.front()) / fetch_times.size(), 1.6 * kStepTime);
}

TEST_F(ResynchronizationTest, KeyspacesAreMirroredInTheOrderOfTheirRepairPriorities) {
  constexpr uint32_t kVolumeCount = 6;
  start_cluster({.copies_per_site = 1,
                 .keyspaces = {{"images", kSouth, kVolumeCount},
                               {"vehicles", kSouth, kVolumeCount},
                               {"licences", kSouth, kVolumeCount}},
                 .scrub_interval = 24h,
                 .disk = {.trim_probability = 1, .max_page_bytes = 50'000}});
  ASSERT_TRUE(set_priority("images", v1::REPAIR_PRIORITY_LOW));
  ASSERT_TRUE(set_priority("licences", v1::REPAIR_PRIORITY_HIGH));
  EXPECT_EQ(set_priority("photos", v1::REPAIR_PRIORITY_LOW).error().code, ErrorCode::kNotFound);
  EXPECT_EQ(set_priority("images", v1::REPAIR_PRIORITY_UNSPECIFIED).error().code,
            ErrorCode::kInvalidArgument);
  for (const char* keyspace : {"images", "vehicles", "licences"}) write_records(3000, keyspace);
  empty_north();
  ASSERT_TRUE(put_text("after the failover", "licences/x"));
  run_for(10s);
  get_network().set_link_rate(400'000);
  restart(get_north_nodes());
  const auto count_mirrored = [&](int keyspace_index) {
    int count = 0;
    for (VolumeId volume = 1; volume <= kVolumeCount; ++volume)
      count += has_north_copy((keyspace_index * kVolumeCount) + volume) ? 1 : 0;
    return count;
  };
  ASSERT_TRUE(wait_until([&] { return count_mirrored(2) == kVolumeCount; }));
  EXPECT_LE(count_mirrored(1), kVolumeCount / 2);
  EXPECT_EQ(count_mirrored(0), 0);
  ASSERT_TRUE(wait_until([&] { return count_mirrored(1) == kVolumeCount; }));
  EXPECT_LE(count_mirrored(0), kVolumeCount / 2);
  EXPECT_EQ(get_scenario().get_status().value().volumes(0).repair_priority(), v1::REPAIR_PRIORITY_LOW);
}

// An empty North, and volumes of about 250 KB each.
class SiteRebuildTest : public ResynchronizationTest {
 protected:
  static constexpr uint32_t kVolumeCount = 36;

  void start_rebuild(size_t chunk_bytes = 20'000) {
    start_cluster(
        {.disks_per_node = 4,
         .keyspaces = {{"images", kSouth, kVolumeCount / 2}, {"licences", kSouth, kVolumeCount / 2}},
         .scrub_interval = 24h,
         .disk = {.trim_probability = 1, .max_page_bytes = chunk_bytes}});
    for (const char* keyspace : {"images", "licences"}) write_records(13'500, keyspace);
    empty_north();
    run_for(10s);
    get_network().set_link_rate(1'000'000);
    restart(get_north_nodes());
  }

  int count_first_copies(VolumeId first = 1, VolumeId last = kVolumeCount) {
    int count = 0;
    for (VolumeId volume = first; volume <= last; ++volume) count += has_north_copy(volume) ? 1 : 0;
    return count;
  }
};

TEST_F(SiteRebuildTest, FirstCopiesFinishOneAfterAnotherSoThatSecondCopiesOverlapThem) {
  start_rebuild();
  const auto link_bytes = std::make_shared<size_t>(0);
  get_network().add_observer([this, link_bytes](PeerId sender, PeerId, const Message& message) {
    if (message.has_fetch_reply() && get_cluster().get_machine(sender).get_site() == kSouth)
      *link_bytes += message.fetch_reply().fragment().data().size();
  });
  ASSERT_TRUE(wait_until([&] { return count_first_copies() >= int{kVolumeCount / 3}; }));
  const size_t early_bytes = *link_bytes;
  measure_repair();
  // With equal shares of each source, 78% of the bytes have crossed by then.
  EXPECT_LT(early_bytes, 0.6 * *link_bytes);
}

TEST_F(SiteRebuildTest, RaisedPriorityAppliesToFetchesThatAlreadyWait) {
  constexpr int kHalfCount = kVolumeCount / 2;
  start_rebuild();
  get_network().set_link_rate(300'000);
  ASSERT_TRUE(wait_until([&] { return count_first_copies() > 0; }));
  ASSERT_TRUE(set_priority("licences", v1::REPAIR_PRIORITY_HIGH));
  ASSERT_TRUE(get_scenario().get_world().run_until(
      [&] { return count_first_copies(kHalfCount + 1) >= kHalfCount / 3; }, kRecoveryTimeout));
  EXPECT_LE(count_first_copies(1, kHalfCount), kHalfCount / 3);
}

TEST_F(SiteRebuildTest, F28FetchesLeaveASourceThatReadsSlowly) {
  start_rebuild();
  const ClusterMap& map = get_cluster().get_map();
  for (const auto& [id, disk] : map.get_disks()) {
    if (disk.node() == get_cluster().list_nodes(kSouth).front()) get_cluster().get_disk(id).delay_export(4s);
  }
  // It takes 60 s if the source reports only its queue.
  EXPECT_LT(measure_repair(), 30s);
}

TEST_F(SiteRebuildTest, F28FetchesLeaveASourceThatHardlySends) {
  start_rebuild(250'000);
  // As with a window that has collapsed, the notices that keep the fetches from timing out still arrive.
  get_network().add_fault({.sources = get_north_nodes(),
                           .targets = {get_cluster().list_nodes(kSouth).front()},
                           .is_symmetric = false,
                           .selector = [](const Message& message) { return message.has_fetch_reply(); },
                           .extra_latency = 2s});
  // It takes 44 s if fetches wait for their first source.
  EXPECT_LT(measure_repair(), 30s);
}

// The parameters are the copies per site, and whether one node stores ten times as slowly as the others.
class LaggingNodeTest : public ResynchronizationTest,
                        public testing::WithParamInterface<std::tuple<uint32_t, bool>> {};

TEST_P(LaggingNodeTest, GivesUpItsPendingCopiesOnlyIfItIsSlowerThanTheOthers) {
  constexpr Duration kChunkTime = 40ms;
  constexpr uint32_t kNodeCount = 6;
  const auto [copies_per_site, has_slow_node] = GetParam();
  start_cluster({.nodes_per_site = kNodeCount,
                 .groups_per_site = kNodeCount,
                 .copies_per_site = copies_per_site,
                 .keyspaces = {{"north", kNorth, 96 / copies_per_site}},
                 .scrub_interval = 24h,
                 .disk = {.trim_probability = 1, .max_page_bytes = 1200}});
  write_records(6000 / static_cast<int>(copies_per_site));
  empty_north();
  run_for(10s);
  for (const NodeId node : get_north_nodes())
    get_cluster().get_disk(node).delay_ingestion(node == 1 && has_slow_node ? 10 * kChunkTime : kChunkTime);
  const auto fetchers = std::make_shared<std::set<std::pair<VolumeId, DiskId>>>();
  get_network().add_observer([=](PeerId sender, PeerId, const Message& message) {
    if (sender <= kNodeCount && message.fetch().has_snapshot() && !is_commit_log(message.fetch().volume()))
      fetchers->emplace(message.fetch().volume(), sender);
  });
  restart(get_north_nodes());
  const Duration duration = measure_repair();
  fmt::print("{:.1f} s, {} moves\n", duration / 1.0s, fetchers->size() - 96);
  if (has_slow_node) {
    // Without moves it takes over 100 s, and with equal nodes 14 s.
    EXPECT_LT(duration, 50s);
  } else {
    EXPECT_EQ(fetchers->size(), 96);
  }
}

INSTANTIATE_TEST_SUITE_P(Clusters, LaggingNodeTest, testing::Combine(testing::Values(1, 2), testing::Bool()));

}  // namespace
}  // namespace twinstore::sim
