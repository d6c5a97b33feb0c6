// Volume 1 votes, but its log commits nothing, so no record that names it is released.
#include "tests/sim/commit_log_test.h"

namespace twinstore::sim {
namespace {

class CommitLogSpace : public CommitLogTest, public testing::WithParamInterface<std::string> {
 protected:
  void SetUp() override {
    CommitLogTest::SetUp();
    coordinator = find_coordinator();
    stall = hold_selected_messages([](const Message& message) { return message.append_ack().volume() == 1; });
  }

  void TearDown() override {
    get_network().remove_fault(stall);
    // A large checkpoint is replaced late.
    run_for(1min);
    CommitLogTest::TearDown();
  }

  // A put of 1 MiB.
  v1::CommitRequest make_large_put(const std::string& keyspace) {
    ++request_count;
    return make_put(fmt::format("large-{}", request_count), fmt::format("{}/large", keyspace),
                    std::string(1 << 20, '.'));
  }

  Result<v1::CommitResponse> commit(const v1::CommitRequest& request, const std::string& priority) {
    return wait_for_commit(start_single_call(request, coordinator, 1s, priority));
  }

  // Until one is refused, or more than a commit log holds have committed.
  void commit_until_refused(const std::function<v1::CommitRequest()>& make_request) {
    Result<v1::CommitResponse> response;
    for (int count = 0; count < 60 && response; ++count) response = commit(make_request(), GetParam());
    ASSERT_FALSE(response);
    EXPECT_EQ(response.error().code, ErrorCode::kResourceExhausted) << response.error().message;
  }

  void expect_other_volumes_to_commit() {
    for (const char* priority : {"counter", "batch"}) {
      const Result<v1::CommitResponse> response = commit(make_large_put("south"), priority);
      EXPECT_TRUE(response) << response.error().message;
    }
  }

  void queue_writes_for_credit() {
    commit_until_refused([&] { return make_large_put("north"); });
    coordinator = find_coordinator(1, kSouth);
    for (int count = 0; count < 50; ++count)
      start_single_call(make_large_put("north"), coordinator, 10s, GetParam());
    run_for(1s);
  }

  NodeId coordinator = 0;
  FaultId stall = 0;
  int request_count = 0;
};

TEST_P(CommitLogSpace, L11OnlyTheWritesOfAStalledVolumeAreRefused) {
  commit_until_refused([&] { return make_large_put("north"); });
  expect_other_volumes_to_commit();
  EXPECT_EQ(commit(make_insert("small"), "counter").has_value(), GetParam() != "counter");
  get_network().remove_fault(stall);
  run_for(1s);
  EXPECT_TRUE(commit(make_large_put("north"), GetParam()).has_value());
}

TEST_P(CommitLogSpace, L11CreditOfAVolumeIsSharedByAllLogs) {
  int committed_count = 0;
  for (const NodeId node : get_cluster().list_nodes()) {
    coordinator = node;
    for (int count = 0; count < 3; ++count)
      committed_count += commit(make_large_put("north"), GetParam()) ? 1 : 0;
  }
  EXPECT_EQ(committed_count, GetParam() == "counter" ? 12 : 4);
}

TEST_P(CommitLogSpace, L11LargeRecordsWithASmallPartInAStalledVolumeDoNotFillTheLog) {
  commit_until_refused([&] {
    v1::CommitRequest request = make_large_put("south");
    add_condition(request, kKey, 0);
    return request;
  });
  expect_other_volumes_to_commit();
}

TEST_P(CommitLogSpace, L11WritesThatWaitForCreditDoNotFillTheLog) {
  queue_writes_for_credit();
  expect_other_volumes_to_commit();
}

TEST_P(CommitLogSpace, L11ResultsAreChargedBeforeTheirRecordIsAppended) {
  // The keys take 9 MB in the mutations, and again in the results, which exceeds a volume's limit.
  v1::CommitRequest request;
  request.set_transaction_id("results");
  for (int index = 0; index < 9000; ++index)
    add_increment(request, fmt::format("south/{:01000}", index), 1, true);
  const FaultId votes = hold_messages(Message::kVote);
  const auto lock_count = count_messages(&Message::has_lock);
  start_single_call(request, coordinator, 10s, GetParam());
  run_for(100ms);
  start_single_call(make_large_put("south"), coordinator, 10s, GetParam());
  run_for(100ms);
  EXPECT_EQ(*lock_count, 1);
  get_network().remove_fault(votes);
}

INSTANTIATE_TEST_SUITE_P(Classes, CommitLogSpace, testing::Values("counter", "batch"));

// Admission control holds most of these writes back before they reach the log's own limit.
class CommitLogSpaceWithoutAdmission : public CommitLogSpace {
 protected:
  [[nodiscard]] AdmissionLaw get_admission_law() const override { return AdmissionLaw::kOff; }
};

TEST_P(CommitLogSpaceWithoutAdmission, L11WritesThatWaitForCreditDoNotFillTheLog) {
  queue_writes_for_credit();
  expect_other_volumes_to_commit();
}

INSTANTIATE_TEST_SUITE_P(Classes, CommitLogSpaceWithoutAdmission, testing::Values("counter", "batch"));

constexpr size_t kMebibyte = size_t{1} << 20;

using RetainedRecordTest = ScenarioTest;

// N5: the log retains a record that was acknowledged in two sites until its volume has it in both.
TEST_F(RetainedRecordTest, LeaveRoomForBatchCommitsAndCounters) {
  start_cluster({.copies_per_site = 1,
                 .keyspaces = {{"north", kNorth, 8}},
                 .commit_limits = kLimitsWithoutStaging,
                 .scrub_interval = 24h,
                 .network = {.link_bytes_per_second = 1'250'000'000}});
  const auto put_at_node = [&](NodeId node, const std::string& key, size_t value_bytes, WorkClass priority) {
    Client& client = get_cluster().add_client(kNorth, {node}, {.route_to_owners = false});
    return get_scenario().wait_for_call<v1::CommitResponse>([&](auto done) {
      client.commit(make_put(key, key, std::string(value_bytes, 'x')), {.priority = priority, .timeout = 10s},
                    done);
    });
  };
  const std::vector<NodeId> south = get_cluster().list_nodes(kSouth);
  const auto is_volume_append = [](const Message& message) {
    return message.has_append() && !is_commit_log(message.append().volume());
  };
  get_network().add_fault({.sources = get_cluster().list_nodes(kNorth),
                           .targets = south,
                           .selector = is_volume_append,
                           .loss_probability = 1});
  for (int index = 0; index < 38; ++index) {
    const auto response = put_at_node(1, fmt::format("north/{}", index), kMebibyte, WorkClass::kCounter);
    ASSERT_EQ(response.value().durability(), v1::DURABILITY_TWO_SITES);
  }
  cut_power(south);
  run_for(kFailoverTimeout);
  ASSERT_TRUE(put_at_node(2, "north/control", 1, WorkClass::kBatch));
  EXPECT_TRUE(put_at_node(1, "north/batch", 4 * kMebibyte, WorkClass::kBatch));
  EXPECT_TRUE(put_at_node(1, "north/counter", 4 * kMebibyte, WorkClass::kCounter));

  get_scenario().heal_cluster();
  ASSERT_TRUE(wait_for_full_redundancy());
  ASSERT_TRUE(put_at_node(1, "north/later", 1, WorkClass::kBatch));
  // TearDown() reads the log's stored checkpoints, whose interval grows with their size.
  run_for(kRecoveryTimeout);
}

}  // namespace
}  // namespace twinstore::sim
