// Scans that outlast every copy that has pinned their snapshot.
#include "tests/sim/scenario_test.h"
#include "transaction/snapshot/scratch_cells.h"

namespace twinstore::sim {
namespace {

constexpr int kKeyCount = 900;

// The parameter is the seed. From 5 on, the disks trim their logs at once. The history checker does not know
// these records.
class SnapshotTransferTest : public ScenarioTest, public testing::WithParamInterface<uint64_t> {
 protected:
  void SetUp() override {
    start_cluster({.seed = GetParam(),
                   .copies_per_site = static_cast<uint32_t>(1 + GetParam() % 2),
                   .keyspaces = {{"north", kNorth, 2}, {"south", kSouth, 1}, {"state", std::nullopt, 1}},
                   .disk = {.trim_probability = GetParam() >= 5 ? 1.0 : 0.0,
                            .full_trim_probability = 1,
                            .short_read_probability = 0.3}});
    client_ = &get_cluster().add_client(kNorth);
    write_records(3);
    // The snapshot opens among writes.
    for (int index = 0; index < 5; ++index) client_->commit(make_writes(), {}, [](const auto&) {});
    request_.set_prefix("north/scan/");
    request_.set_partition_count(1);
    request_.set_page_token(read_page().value().partition_tokens(0));
    request_.clear_partition_count();
    expected_records_ = read_snapshot();
    ASSERT_GT(expected_records_.size(), 100);
  }

  // Puts, adds and deletes, with more keys than one page of a transfer has.
  v1::CommitRequest make_writes() {
    Random& random = get_scenario().get_world().get_random();
    v1::CommitRequest request;
    request.set_transaction_id(fmt::format("writes-{}", ++transaction_count_));
    for (int index = 0; index < kKeyCount; ++index) {
      if (!random.draw_chance(transaction_count_ % 4 == 0 ? 0.7 : 0.1)) continue;
      const std::string key = fmt::format("north/scan/{:03}", index);
      if (index % 3 == 0) {
        add_increment(request, key, 1);
        continue;
      }
      add_put(request, key, request.transaction_id() + std::string(index % 100 == 1 ? 100'000 : 0, '.'));
      if (random.draw_chance(0.3)) request.mutable_mutations()->rbegin()->mutable_delete_();
    }
    return request;
  }

  void write_records(int transaction_count) {
    for (int index = 0; index < transaction_count; ++index) {
      ASSERT_TRUE(is_committed(get_scenario().wait_for_call<v1::CommitResponse>(
          [&](auto done) { client_->commit(make_writes(), {.timeout = 30s}, std::move(done)); })));
    }
  }

  Result<v1::ScanResponse> read_page(const std::string& page_token = "") {
    v1::ScanRequest request = request_;
    if (!page_token.empty()) request.set_page_token(page_token);
    request.set_limit(50);
    return get_scenario().wait_for_call<v1::ScanResponse>([&](auto done) {
      client_->scan(request, {.priority = WorkClass::kBatch, .timeout = 10s}, std::move(done));
    });
  }

  // It omits the last page, which would end the scan.
  std::vector<std::string> read_snapshot() {
    std::vector<std::string> records;
    for (std::string token; records.size() < 200;) {
      const Result<v1::ScanResponse> page = read_page(token);
      if (!page) return {page.error().message};
      for (const v1::Record& record : page->records())
        records.push_back(record.ShortDebugString().substr(0, 200));
      token = page->next_page_token();
    }
    return records;
  }

  void replace_every_copy(const std::function<void(NodeId)>& interrupt_node) {
    for (const NodeId node : get_cluster().list_nodes()) {
      write_records(1);
      interrupt_node(node);
      write_records(1);
      ASSERT_TRUE(wait_for_full_redundancy());
      run_for(4s);
      ASSERT_EQ(read_snapshot(), expected_records_) << "after node " << node;
    }
  }

  void restart_node(NodeId node) {
    cut_power({node});
    run_for(1s);
    write_records(1);
    restart({node});
    run_for(2s);
  }

  size_t count_scratch_volumes() {
    size_t count = 0;
    for (const DiskId disk : get_cluster().list_nodes())
      count += std::ranges::count_if(
          get_cluster().get_disk(disk).get_image().cells.get_volumes() | std::views::keys, is_scratch_volume);
    return count;
  }

 private:
  Client* client_ = nullptr;
  v1::ScanRequest request_;
  std::vector<std::string> expected_records_;
  int transaction_count_ = 0;
};

// In the second round, every holder has received the snapshot itself.
TEST_P(SnapshotTransferTest, ScanSurvivesTwoRollingRestarts) {
  for (int round = 0; round < 2; ++round)
    ASSERT_NO_FATAL_FAILURE(replace_every_copy([&](NodeId node) { restart_node(node); }));
  run_for(50s);
  EXPECT_GT(count_scratch_volumes(), 0);
  run_for(90s);
  EXPECT_EQ(count_scratch_volumes(), 0);
}

TEST_P(SnapshotTransferTest, ScanSurvivesTheMoveOfEveryCopy) {
  const auto set_draining = [&](NodeId node, bool is_draining) {
    v1::SetDrainingRequest request;
    request.set_node(get_cluster().get_map().get_node(node).name());
    request.set_is_draining(is_draining);
    ASSERT_TRUE(get_scenario().wait_for_call<v1::ChangeResponse>([&](auto done) {
      get_cluster().add_client(kNorth).call_admin<v1::ChangeResponse>("SetDraining", request, {}, done);
    }));
  };
  replace_every_copy([&](NodeId node) {
    set_draining(node, true);
    ASSERT_TRUE(wait_until([&] {
      return !get_copy_disks(get_volume(1)).contains(node) && !get_copy_disks(get_volume(2)).contains(node);
    }));
    set_draining(node, false);
  });
}

class SnapshotOfferTest : public ScenarioTest {};

TEST_F(SnapshotOfferTest, StatusIsHealthyOnlyOnceAReturnedSiteHasTheSnapshots) {
  constexpr int kScanCount = 40;
  start_cluster({.copies_per_site = 2, .scrub_interval = 24h});
  Client& client = get_cluster().add_client(kSouth);
  const auto read_page = [&](const v1::ScanRequest& request) {
    return get_scenario().wait_for_call<v1::ScanResponse>([&](auto done) {
      client.scan(request, {.priority = WorkClass::kBatch, .timeout = 10s}, std::move(done));
    });
  };
  std::vector<v1::ScanRequest> requests(kScanCount);
  for (int index = 0; index < kScanCount; ++index) {
    ASSERT_TRUE(put_text(std::to_string(index)));
    requests[index].set_prefix("north/");
    requests[index].set_partition_count(1);
    requests[index].set_page_token(read_page(requests[index]).value().partition_tokens(0));
    requests[index].clear_partition_count();
  }
  const auto is_healthy = [&] { return get_scenario().get_status().value().health() == v1::HEALTH_OK; };
  const FaultId fault = drop_messages(Message::kSnapshotTransfer);
  restart(get_cluster().list_nodes(kNorth));
  run_for(2s);
  ASSERT_TRUE(wait_for_full_redundancy());
  run_for(10s);
  const v1::GetStatusResponse status = get_scenario().get_status().value();
  ASSERT_EQ(status.health(), v1::HEALTH_DEGRADED);
  EXPECT_EQ(status.findings(0).code(), "SNAPSHOTS_SYNCING");
  get_network().remove_fault(fault);
  // Far less than one offer interval for each snapshot.
  for (int count = 0; !is_healthy(); ++count, run_for(100ms)) ASSERT_LT(count, 50);
  cut_power(get_cluster().list_nodes(kSouth));
  run_for(5s);
  for (int index = 0; index < kScanCount; ++index)
    EXPECT_EQ(read_page(requests[index]).value().records(0).value().text(), std::to_string(index));
}

TEST_F(SnapshotOfferTest, TransferDoesNotReadALogThatIsLongerThanTheVolume) {
  constexpr int kWriteCount = 400;
  start_cluster({.copies_per_site = 1, .scrub_interval = 24h});
  // Only a disk with a capacity measures its volumes.
  for (Disk& disk : get_cluster().get_disks()) disk.set_capacity(uint64_t{1} << 30);
  Client& client = get_cluster().add_client(kNorth);
  v1::ScanRequest request;
  const auto read_page = [&] {
    return get_scenario().wait_for_call<v1::ScanResponse>([&](auto done) {
      client.scan(request, {.priority = WorkClass::kBatch, .timeout = 10s}, std::move(done));
    });
  };
  ASSERT_TRUE(put_text("old"));
  request.set_prefix("north/");
  request.set_partition_count(1);
  request.set_page_token(read_page().value().partition_tokens(0));
  request.clear_partition_count();
  for (int index = 0; index < kWriteCount; ++index) ASSERT_TRUE(put_text(fmt::format("{:.<20000}", index)));
  const auto page_count =
      count_messages([](const Message& message) { return message.snapshot_transfer().has_page(); });
  restart({get_south_member()});
  run_for(10s);
  EXPECT_LT(*page_count, 8);
  cut_power(get_cluster().list_nodes(kNorth));
  run_for(5s);
  EXPECT_EQ(read_page().value().records(0).value().text(), "old");
}

TEST_F(SnapshotOfferTest, LeasesOfAFailoverDoNotGrowWithTheVolumes) {
  constexpr int kPartitionCount = 64;
  start_cluster(
      {.copies_per_site = 2, .keyspaces = {{"north", kNorth, kPartitionCount}}, .scrub_interval = 24h});
  v1::ScanRequest request;
  request.set_prefix("north/");
  request.set_partition_count(kPartitionCount);
  Client& client = get_cluster().add_client(kSouth);
  const auto read_page = [&] {
    return get_scenario().wait_for_call<v1::ScanResponse>([&](auto done) {
      client.scan(request, {.priority = WorkClass::kReport, .timeout = 10s}, std::move(done));
    });
  };
  request.set_page_token(read_page().value().partition_tokens(0));
  request.clear_partition_count();
  const auto offer_count =
      count_messages([](const Message& message) { return message.snapshot_transfer().has_offer(); });
  const auto lease_list_count = count_messages(
      [](const Message& message) { return message.snapshot_transfer().offer().leases_size() > 0; });
  cut_power(get_cluster().list_nodes(kNorth));
  run_for(5s);
  EXPECT_GE(*offer_count, kPartitionCount);
  // One for each pair of nodes, in each of two rounds.
  const auto node_count = std::ssize(get_cluster().list_nodes(kSouth));
  EXPECT_LE(*lease_list_count, 2 * node_count * (node_count - 1));
  EXPECT_TRUE(read_page());
}

INSTANTIATE_TEST_SUITE_P(Seeds, SnapshotTransferTest, testing::Range<uint64_t>(1, 9));

}  // namespace
}  // namespace twinstore::sim
