// Transactions whose results take up to 10 MB, and whose outcome is stored in many keyspaces.
#include "common/keys.h"
#include "tests/sim/commit_log_test.h"

namespace twinstore::sim {
namespace {

constexpr int kKeyspaceCount = 12;

class LargeOutcomeTest : public CommitLogTest {
 protected:
  void SetUp() override {
    std::vector<KeyspaceSpec> keyspaces;
    keyspaces.reserve(kKeyspaceCount);
    for (int index = 0; index < kKeyspaceCount; ++index)
      keyspaces.push_back({fmt::format("office{}", index), kNorth, 1});
    start_cluster({.copies_per_site = 1,
                   .keyspaces = keyspaces,
                   .control = {.admission = AdmissionLaw::kOff},
                   .scrub_interval = 24h,
                   .network = {.link_bytes_per_second = 1'250'000'000}});
    client_ = &get_scenario().add_client({find_coordinator(1, kSouth)}).get_client();
  }

  void TearDown() override {
    // A large checkpoint is replaced late.
    get_scenario().heal_cluster();
    run_for(1min);
    CommitLogTest::TearDown();
  }

  // The longest keys, with the maximum of operations.
  static v1::CommitRequest make_request(int keyspace_count) {
    v1::CommitRequest request;
    request.set_transaction_id("large");
    for (int index = 0; std::cmp_less(index, kMaxOperationCount); ++index) {
      const std::string name = fmt::format("office{}/{}", index % keyspace_count, index);
      add_increment(request, fmt::format("{:x<{}}", name, kMaxKeyBytes), index + 1, true);
    }
    return request;
  }

  // Bypasses the history, whose final check reads every key in one request.
  Result<v1::CommitResponse> commit(const v1::CommitRequest& request,
                                    WorkClass priority = WorkClass::kCounter) {
    return get_scenario().wait_for_call<v1::CommitResponse>([&](auto done) {
      client_->commit(request, {.priority = priority, .timeout = 20s}, std::move(done));
    });
  }

  void expect_stored_outcome(const v1::CommitRequest& request, const v1::CommitResponse& expected) {
    ASSERT_EQ(expected.results_size(), request.mutations_size());
    v1::GetTransactionRequest lookup;
    lookup.set_transaction_id(request.transaction_id());
    lookup.set_key(request.mutations(1).key());
    const auto stored = get_scenario().wait_for_call<v1::CommitResponse>(
        [&](auto done) { client_->get_transaction(lookup, {.timeout = 20s}, std::move(done)); });
    EXPECT_TRUE(stored.value().SerializeAsString() == expected.SerializeAsString());
    EXPECT_TRUE(commit(request).value().SerializeAsString() == expected.SerializeAsString());
  }

  // The total size of the messages of `kind` that are sent from now on.
  std::shared_ptr<const size_t> measure_messages(Message::KindCase kind) {
    const auto byte_count = std::make_shared<size_t>(0);
    get_network().add_observer([byte_count, kind](PeerId, PeerId, const Message& message) {
      if (message.kind_case() == kind) *byte_count += message.ByteSizeLong();
    });
    return byte_count;
  }

 private:
  Client* client_ = nullptr;
};

TEST_F(LargeOutcomeTest, DecisionsHoldEachResultOnce) {
  const auto decision_bytes = measure_messages(Message::kDecision);
  const v1::CommitRequest request = make_request(kKeyspaceCount);
  const v1::CommitResponse response = commit(request).value();
  run_for(3s);
  EXPECT_LT(*decision_bytes, 2 * response.ByteSizeLong());
  expect_stored_outcome(request, response);
}

TEST_F(LargeOutcomeTest, LookupReadsAnOutcomeOnce) {
  const v1::CommitRequest request = make_request(1);
  expect_stored_outcome(request, commit(request).value());
}

TEST_F(LargeOutcomeTest, BarrierRepliesHoldEachResultOnce) {
  const FaultId decisions = drop_messages(Message::kDecision);
  const v1::CommitRequest request = make_request(kKeyspaceCount);
  const v1::CommitResponse response = commit(request).value();
  const auto reply_bytes = measure_messages(Message::kBarrierReply);
  cut_power(get_cluster().list_nodes(kNorth));
  get_network().remove_fault(decisions);
  get_scenario().require_progress(kFailoverTimeout);
  // The keys are in the mutations, and in the results.
  EXPECT_LT(*reply_bytes, 3 * response.ByteSizeLong());
  expect_stored_outcome(request, response);
}

TEST_F(LargeOutcomeTest, AppliedOutcomeIsNotSentAgainWhileItsRecordIsRetained) {
  const std::vector<NodeId> south = get_cluster().list_nodes(kSouth);
  drop_selected_messages([](const Message& message) { return message.append().volume() == 1; }, south);
  ASSERT_TRUE(wait_for_commit(start_single_call(make_request(1), find_coordinator(), 10s)));
  cut_power(south);
  run_for(10s);
  const auto decision_bytes = measure_messages(Message::kDecision);
  run_for(3s);
  EXPECT_GT(*decision_bytes, 0);
  EXPECT_LT(*decision_bytes, kMaxKeyBytes);
}

TEST_F(LargeOutcomeTest, LargestBatchRequestCommitsWhileTheLogHoldsOtherRecords) {
  const FaultId reports = drop_messages(Message::kApplied);
  ASSERT_TRUE(is_committed(commit(make_increments("small", {"office5/sum"}))));
  v1::CommitRequest request = make_request(2);
  request.mutable_mutations(0)->mutable_put()->set_data("");
  request.mutable_mutations(0)->mutable_put()->mutable_data()->resize(kMaxRequestBytes -
                                                                      request.ByteSizeLong() - 16);
  EXPECT_TRUE(is_committed(commit(request, WorkClass::kBatch)));
  get_network().remove_fault(reports);
}

}  // namespace
}  // namespace twinstore::sim
